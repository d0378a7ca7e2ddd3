# B1060: after the clocks are set back, an import can undo a deletion

- **Status:** open. No fix has been attempted.
- **Finder:** a review of the code.
- **Symptom:** A client deletes a ref after an import, the deletion leaves the ref history, and the clocks are set back. An `import --fast-forward` then trusts the history, and creates the ref again.
- **Cause:** `is_checkpoint_within_retention` subtracts the time of the checkpoint, or of the creation, from the cluster time, and a negative age counts as 0. The history expires by the running time, which no clock change affects.
- **Idea:** Store the running time of the checkpoint's write, as `tables/register_ages.rs` does for a deleted repository. Refusing a negative age alone leaves a period of `retention` in which the age is too low.
- **Test:** The expected failure is `backups_0_8/import_undoes_deletion_after_clocks_are_set_back`.
