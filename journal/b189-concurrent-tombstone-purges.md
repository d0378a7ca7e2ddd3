# B189: concurrent tombstone purges blocked a large repository

- **Finder:** an independent tester (a model).
- **Symptom:** after the deletion of 400,000 of 700,000 refs, updates got 503 for 35 to 60 s on all nodes, also in other directories, and some got 504.
- **Cause:** one attempt takes seconds at that size, so several replicas started a purge and outbid each other. Each Prepare makes every replica list the directory. B183 prolonged that.
- **Fix:** a purge begins no attempt while another node's exclusive Prepare protects an overlapping name, so only the highest ballot continues.
- **First attempt:** that alone left one 504 in two of eight runs. The long steps of the purge delayed the votes for an update of another directory, whose deadline grew only behind an overlapping transaction.
  Extending it during any large transaction left one in eight, directly after the commit of the last deletion, so it now also grows while such a commit is recent.
- **Cost:** none beyond B183. Updates in the directory still wait for the purge, or are refused: for 4 to 18 s in those runs, on an overloaded machine.
- **Tests:** `starts_no_second_purge_during_a_slow_one` and `awaits_the_outcome_of_an_update_beside_a_large_transaction_of_other_names` in `crates/simulation/tests`.
