# B424: `restore --at` selected a wrong generation

- **Finder:** an independent tester (a model).
- **Symptom:** After a killed pruning it restored an older generation. With the exporting clock behind, it restored a later one.
- **Cause:** Only a deletion before the oldest number was detected. The date was the cluster's time in whole seconds, less a tolerance of 5 s.
- **Fix:** The selected generation must be the last, or be followed by the next number. An export dates by the later of the local time and the cluster's in milliseconds. `--at` fails between two dates that its clocks have given a generation, also one of 0.7.0.
- **Rejected options, none measured:** The cluster's time alone would let one wrong time server date a generation early, and so expire its predecessor.
- **Cost:** Such times need `--generation`.
- **Tests:** `export_generations::restore_by_time_fails_if_the_next_generation_is_deleted`, `restore_by_time_selects_no_wrong_generation_after_a_wrong_local_clock`.
