# B831: a version 0 `--shallow-exclude` is refused after a rolling restart

- **Status:** open.
- **Finder:** an independent tester (a model).
- **Symptom:** Once three replicas have restarted, `git -c protocol.version=0 fetch --shallow-exclude=TAG` in a shallow clone gets 503, although no ref has moved. The refusal lasts 10 minutes. Version 2 and new clones are not affected.
- **Cause:** Since the fix of [B438](b438-restart-erases-shallow-list.md), a restarted node cannot rule out a lost record of another shallow list. The request for the pack does not show where the excluded ref was for that list.
- **Fix:** None was built. Without the refusal, a move of the ref across the restart can corrupt the clone. Records that survive a restart would end it.
- **Tests:** `tests/known_bugs/clients/restart_refuses_shallow_exclude.py`.
