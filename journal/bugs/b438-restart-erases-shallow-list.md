# B438: a version 0 `--unshallow` across a rolling restart corrupted the clone

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** After a collection and a rolling restart between its two requests, the fetch exited with 0, and the clone lacked parents.
- **Cause:** The record of the shallow list is in memory, and a restarted node answered that it had no conflict.
- **Fix:** For 10 minutes after a restart, a node still stores lists and reports conflicts, but otherwise answers a pack request with an error. It then does not count for the majority. A node of 0.7.0 obeys that as a caller, but still counts after its own restart.
- **Rejected options:** None was built. Counting a restarted node as a conflict refuses after every single restart. Durable records would make a read depend on free disk space.
- **Cost:** For 10 minutes after a restart of three replicas, version 0 gets 503 for `--unshallow` or `--deepen` with a shallow commit that the repository lacks. A node on a new disk or in a new seat counts at once, so the replacement of every recording replica between two requests of one command still loses the record ([B940](b940-lost-shallow-list-record.md)).
- **Tests:** `unreachable_objects::refuses_the_pack_after_a_rolling_restart_has_erased_the_record_of_its_list`, and `rules_out_no_conflict_until_the_records_before_a_restart_have_expired`.
