# B831: a version 0 `--shallow-exclude` was refused after a rolling restart

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** Once three replicas had restarted, `git -c protocol.version=0 fetch --shallow-exclude=TAG` in a shallow clone got 503 for 10 minutes, although no ref had moved.
- **Cause:** Since the fix of [B438](b438-restart-erases-shallow-list.md), a restarted node cannot rule out a lost record of another shallow list. The request for the pack does not show where the excluded ref was for that list.
- **Fix:** Such a pack is never refused for its record. If a conflict is found or cannot be ruled out, the pack is safe for every list: it has the whole history. It stays exact if no merge lies between the wants and the shallow commits, because the client then detects an incomplete pack itself.
- **Rejected options, none built:** Records on disk make a read depend on free space. Copies from the peers do not cover a restart of all nodes, or peers of 0.7.0. The history of the excluded ref may be purged or disabled.
- **Cost:** Where it got 503, a clone behind a merge downloads the whole history, and Git may follow the tags in it. The response is prepared twice. A followed tag can make a later `--deepen` in version 0 fail, because it would shorten that tag. A node of 0.7.0 still refuses, also for 10 minutes after the upgrade of three replicas.
- **Test:** `unreachable_objects::excludes_a_ref_after_a_rolling_restart_has_erased_the_records`.
