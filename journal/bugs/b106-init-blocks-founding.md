# B106: an interrupted or repeated `init` blocked the founding

- **Finder:** an independent tester (a model).
- **Symptom:** After an error in the first `init`, each further one reported damage and changed nothing. An `init` after a crash during the founding left a cluster that needed a recovery.
- **Cause:** A partly created directory looked like one that has lost `FORMAT`. `init` also overwrote a founding promise.
- **Fix:** A creation first writes `FORMAT.new`, and ends by renaming it. A directory with only that file is created again. `init` keeps a promise.
- **Failed attempts:** None. A partial directory of an earlier release cannot be told from a damaged one, and has to be erased.
- **Cost:** Two more syncs when a directory is created.
- **Tests:** `refquorum-cluster`, `membership::founding::tests::{init_succeeds_after_an_interrupted_creation_of_the_directory, init_keeps_a_founding_promise}`.
