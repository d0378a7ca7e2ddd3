# B466: `/servingz` judged by 15 fixed groups

- **Finder:** an independent tester (a model).
- **Symptom:** With three of eight nodes down, 199 of 256 groups answered, but every node failed `/servingz`.
- **Cause:** All nodes sampled the same 15 groups, of which eight had stopped. So did `lacks_majority` in heartbeats.
- **Fix:** Both count all groups. The result is cached until the view, the responsive peers or their votes change.
- **Rejected options:** A larger or random sample is still wrong near one half.
- **Failed attempt:** Counting no voter with a stalled disk made every node fail `/servingz` beside two dead nodes and one stalled, although reads worked.
- **Cost:** One pass over the groups after each such change. It was not measured.
- **Tests:** `node_health::serving_probe_counts_all_groups` and `serving_probe_counts_a_stalled_voter`.
