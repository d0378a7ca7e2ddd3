# B1212: a restore omitted the last exported state beside a generation under a third name

- **Status:** fixed. It was a regression by the fix of [B959](b959-restore-duplicates-moved-repository.md), and in no release.
- **Finder:** an independent tester (a model).
- **Symptom:** As in [B1210](b1210-restore-selects-earlier-state-after-move-back.md), but the last move is to a third owner without an export. The restore created only the second owner's outdated generation.
- **Cause:** Any later generation of the same id superseded a renamed one.
- **Fix:** The `new_name` of the tombstone must have a later generation too.
- **Cost:** After two moves, a restore creates two names until the first owner's run has found the current name, and that name has an export.
- **Test:** `former_names::restore_keeps_the_last_exported_refs_beside_a_later_generation_under_a_third_name`.
