# B440: one fast monotonic clock and two replaced disks deleted a retained value

- **Finder:** an independent tester (a model).
- **Symptom:** Two replicas missed a forced update, the clock of one holder gained two hours, and the other holders were rebuilt. After 20 s of `retention=1h`, no node served the value.
- **Cause:** A copy took the lowest age of the sources that had the row. With one such source, its observation counted three times. Commit 711098d0 had removed this combination from the model test.
- **Fix:** A new row starts at age 0 unless three sources have it. The copy reads its sources in step, so it counts them for each key with one response per source in memory.
- **Rejected options:** The lower age of two sources fails with two fast clocks. Always starting at 0 lets regular disk replacements delay every expiry. A count for every key in memory grows with the history.
- **Cost:** A copy restarts the age of a row that fewer than three sources have, as after a recovery. Its expiry can be one retention later, and a purge with a retention can be refused for that long. Ages that 0.7.0 has inherited cannot be recognized.
- **Tests:** `retention::tests::keeps_three_holders_for_the_true_retention_and_then_deletes_the_row` has the combination again. `sequences::retention::rebuilt_nodes_do_not_inherit_the_age_of_one_fast_clock`, `row_reader::tests`.
  The test of continuous replacements now puts the row on all seats, because it asserted the inheritance from fewer than three.
  `continuous_disk_replacements_delay_the_expiry_of_a_row_on_fewer_seats_by_less_than_one_round` covers three and four seats: only the first four replacements can restart the age.
