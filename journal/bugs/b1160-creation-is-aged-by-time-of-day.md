# B1160: clocks that are set back to a repository's creation let its first import undo a deletion

- **Status:** open. It is the remainder of [B1060](b1060-checkpoint-is-aged-by-time-of-day.md).
- **Finder:** a review of the code.
- **Symptom:** A repository has no checkpoint, and a deletion has left its history. While clocks that were set back show a time within `retention` after its creation, an import creates the ref again.
- **Cause:** A creation writes only the catalog entry, so the replicas of the repository have no running time for it.
- **Partial fix:** A creation that is dated over 5 s in the future counts as old.
- **Rejected options, not built:** The age of the entry is on other nodes than the history, and a rename resets it. Never trusting the creation would refuse the resumption of a first import that has deleted a staging ref.
- **Test:** The expected failure is `backups_0_8/first_import_undoes_deletion_after_clocks_are_set_back`.
