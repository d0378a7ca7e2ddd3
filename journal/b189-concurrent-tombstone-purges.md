# B189: concurrent tombstone purges blocked a large repository

- **Finder:** an independent tester (a model).
- **Symptom:** after the deletion of 400,000 of 700,000 refs, updates got 503 for 35 to 60 s on all nodes, also in other directories, and some got 504.
- **Cause:** one attempt takes seconds at that size, so several replicas started a purge and outbid each other. Each Prepare makes every replica list the directory. B183 prolonged that.
- **Fix:** a purge begins no attempt while another node's exclusive Prepare protects an overlapping name, so only the highest ballot continues.
- **Result:** in three runs at a load average of 50, updates in the directory were refused for 4 to 11 s, and none outside it.
- **Test:** `starts_no_second_purge_during_a_slow_one` in `crates/simulation/tests/purges.rs`.
