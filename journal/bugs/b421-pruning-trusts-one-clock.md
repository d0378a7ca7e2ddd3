# B421: one wrong clock pruned recent backups

- **Finder:** an independent tester (a model).
- **Symptom:** With one clock 40 days ahead, `--keep 30d` deleted chains that were seconds old, through an isolated node or one of 0.6.0.
- **Cause:** `unix_time` was the node's own clock before its first measurement. An export without a cluster time stored the local one as `earliest_completed_at`. The pruning counted both as a second clock.
- **Fix:** `GET /cluster` has `confirmed_unix_milliseconds`, and no time before a measurement. A pruning uses only that field, or its copy in a manifest with a checksum.
- **Rejected options, none measured:** A corrected `unix_time` cannot be told from that of a node of 0.7.0. The `Date` header is one clock.
- **Cost:** Through a node of 0.7.0 or earlier, only `--keep 0s` deletes anything until an export has recorded a confirmed time.
- **Tests:** `export_generations::pruning_trusts_no_time_from_a_node_of_an_earlier_release`, `node_reports_no_time_before_it_has_read_three_clocks`.
