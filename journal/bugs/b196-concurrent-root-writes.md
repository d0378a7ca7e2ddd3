# B196: concurrent writes of the root blocked a large repository

- **Finder:** an independent tester (a model), who tested the fixes of B183 and B189. Version 0.4.0 fails too.
- **Symptom:** Five simultaneous `PATCH` requests through five nodes took up to 40 s at 150,000 refs. Updates waited up to 18 s or got 503, and one run had 504s.
- **Cause:** An exclusive Prepare replaces the protection of another node's, and each makes every replica list all registers. The outbid node retried after milliseconds, and outbid the other in turn.
- **Fix:** An exclusive proposal starts no retry while another node has the highest protected exclusive ballot on an overlapping name. Every 40 ms it checks that this node is responsive and still has its proposal.
  That only delays Prepares, and changes no safety rule.
- **Options:** Each has one run. Two clients, at a near and at the far site, changed the settings in a loop for 10 s at 30,000 refs.

  | A first attempt waits | Slowest of five changes at 150,000 refs | Commits of the near and the far client |
  | --- | --- | --- |
  | Before the fix | 23.1 s | 49 and 1 |
  | Always | 6.9 s | 47 and 1 |
  | If a large transaction is pending | 5.9 s | 42 and 2 |
  | Never (chosen) | 6.5 s | 26 and 16 |

- **Limit:** If clients of all five nodes change the settings in a loop, the far one still wins rarely, and can get 503 after 16 attempts.
- **Cost:** A retry starts up to 40 ms after the other node has released its protection.
- **Tests:** `defers_the_retry_of_an_exclusive_write_until_the_higher_ballot_has_committed` and `resumes_a_deferred_exclusive_write_after_the_other_coordinator_has_stopped` in `crates/simulation/tests/exclusive_writes.rs`.
