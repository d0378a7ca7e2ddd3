# B240: a suspension of all nodes dated changes and tokens early

- **Finder:** an independent tester (a model). Version 0.5.0 fails too.
- **Symptom:** until its next measurement, within 5 s, a node dated ref changes and tokens early by the length of the suspension. A collection then removed a value that had just been replaced.
- **Cause:** the fix of [B182](b182-suspended-node-misdates-history.md) corrects a resumed node by the times of two peers. Here those had missed the suspension too.
- **Fix:** if the local clock has advanced by 1 s more than the monotonic one since the latest measurement, a node measures again before it starts an update or issues a token.
- **Left:** [B242](b242-suspension-with-stopped-clock.md).
- **Cost:** two clock reads per update. After a jump, the first requests wait for a measurement, and an update is refused if that takes more than 1.5 s.
- **Test:** `token_validity::suspension_of_all_nodes_dates_no_token_and_no_change_early`.
