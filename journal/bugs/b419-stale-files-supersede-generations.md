# B419: files of 0.6.0 in a copied export directory superseded all generations

- **Finder:** an independent tester (a model).
- **Symptom:** A copy without deletions kept `NAME.json` and `NAME.bundle` after their move into generation 0. A restore returned them, and a pruning deleted every later generation.
- **Cause:** Any such file beside generations counted as an export after a downgrade, and got the next number.
- **Fix:** The files are ignored if a generation has the same metadata, and are the newest generation if the modification times prove that. If both or neither hold, the repository fails. Exports and prunings remove ignored files. `--at` rejects a moved export that is dated before its predecessor, as 0.7.0 has stored them.
- **Rejected options, none measured:** Dates alone fail for a copy that resets them. Content alone fails once generation 0 is pruned.
- **Cost:** An undecidable case needs the operator.
- **Tests:** `export_generations::files_of_release_0_6_in_a_copy_without_deletions_supersede_no_generation`.
