# B220: a root write of a large repository hung after the loss of the majority

- **Finder:** an independent tester (a model). Version 0.5.0 fails too.
- **Symptom:** At 300,000 refs, a `PATCH` that was in progress when its node was cut off got 503 after 15 s, or 504 after 61 s. No outcome was wrong.
- **Cause:** The majority was checked only when an attempt started, and only before the first Accept. The timeouts of an attempt and of the request grow with the weight, which for an exclusive write is that of the repository.
- **Fix:** A large proposal with a caller ends after five consecutive maintenance passes without a responsive majority. It ends as at its deadline, so a proposed transaction is never refused.
  Peers send heartbeats during their long steps, and a pause or long step of the coordinator counts as one pass. No safety rule changes.
- **First attempt:** With that alone, the repository was fully available only 18 s after a partition that healed directly after the 504. The isolated node had started to settle its own vote, and waited for the timeout of the lost Prepare.
  A large pending transaction is now settled only while a majority is responsive, and three runs took 2.3 to 3.2 s.
- **Result:** The time from the partition to the answer, with five nodes on one loaded machine. No refused `PATCH` took effect.

  | Request | Before | After |
  | --- | --- | --- |
  | `PATCH`, refused after its Prepare | 14.9 to 15.1 s | 4.5 to 5.0 s |
  | `PATCH`, unknown outcome | 60.9 and 61.2 s | 4.4 to 5.3 s |
  | Transaction of 100,000 refs, refused, one run each | 10.4 s | 5.0 s |

  With all five nodes on one core and no partition, five concurrent `PATCH` requests all committed, after 19 to 55 s.
- **Cost:** A large write no longer outlasts a loss of the majority of more than about 4 s. After partitions of 7 to 22 s it got 200, and now gets 503 or 504.
- **Tests:** `ends_a_large_write_whose_coordinator_has_lost_the_majority` and `settles_an_abandoned_large_write_once_the_majority_is_responsive` in `crates/simulation/tests/exclusive_writes.rs`.
  `commits_a_slow_large_write_after_repeated_short_losses_of_the_majority` passes with and without the fix.
