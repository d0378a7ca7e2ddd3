# B154: A stopped coordinator of a large transaction blocked its repository

- **Finder:** an independent tester (a model).
- **Symptom:** With 200,000 refs, all requests were refused for 10 s after a node was killed during a write of the root. After a kill during a transaction of
  100,000 refs, listings failed for 3 to 5 s.
- **Cause:** An undecided transaction was settled only after a time in proportion to its size, whether or not its coordinator still ran. Reads timed out after 1.5 s whatever they waited for.
- **Fix:** Barrier replies tell whether their sender has a large proposal. If no responsive replica has one, a large transaction is settled at once, and the protection
  of an exclusive promise ends. A pending large transaction postpones the timeout of reads. All of this affects speed only.
- **Rejected:** Checking only whether the sender of the Accept is responsive, which misses a coordinator that restarts within a second. At first a refused
  settler tried again. Four of them then outbid each other for over 40 s, because each attempt takes a second. Now only the highest ballot continues.
- **Cost:** One field in a peer message. A read behind a large transaction waits up to 30 s longer, instead of being refused.
- **Tests:** `reads_soon_after_the_coordinator_of_a_large_transaction_has_stopped` and `leaves_the_settlement_of_a_large_transaction_to_the_highest_ballot` in `crates/simulation/tests/rounds.rs`.
