# B419: files of 0.6.0 in a copied export directory superseded all generations

- **Finder:** an independent tester (a model).
- **Symptom:** A copy without deletions kept `NAME.json` and `NAME.bundle` after their move into generation 0. A restore returned them, and a pruning deleted every later generation.
- **Cause:** Any such file beside generations counted as an export after a downgrade, and got the next number.
- **Fix:** The files are ignored if a generation has the same metadata, and are the newest generation if the modification times prove that. If both hold, they are ignored if the newest generation has the same state. Otherwise, and if neither holds, the repository fails. The move records the original time in `export.time`. Exports and prunings remove ignored files. `--at` rejects a moved export that is dated before its predecessor, as 0.7.0 has stored them.
- **Failed attempt:** A review found two defects in the first fix. It failed every unchanged repository that 0.6.0 had exported again, because those files are both equal and newer, which was a regression. And it trusted the time of generation 0, which a copy resets.
- **Rejected options, none measured:** Dates alone fail for a copy that resets them. Content alone fails once generation 0 is pruned.
- **Cost:** An undecidable case needs the operator. That includes a new export by 0.6.0 of a changed repository whose newest generation 0.7.0 has moved, because that has no `export.time`.
- **Tests:** `export_generations::files_of_release_0_6_in_a_copy_without_deletions_supersede_no_generation`, `repeated_export_of_release_0_6_blocks_no_backup_of_an_unchanged_repository` and `files_of_release_0_6_supersede_generation_0_only_if_it_has_its_original_time`.
