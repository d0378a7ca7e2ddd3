# B1060: after the clocks are set back, an import can undo a deletion

- **Status:** fixed for a repository with a checkpoint. [B1160](b1160-creation-is-aged-by-time-of-day.md) is the remainder.
- **Finder:** a review of the code.
- **Symptom:** A client deletes a ref after an import, the deletion leaves the ref history, and the clocks are set back. An `import --fast-forward` then trusted the history, and created the ref again.
- **Cause:** The checkpoint was aged by the cluster time, but the history expires by the running time.
- **Fix:** Each replica stores the running time of a checkpoint among the ages of registers, and keeps it through other writes of the root. An entry expires once three replicas have observed its age, so the highest age among any three voters must be below `retention` too.
- **Limit:** A seat copy continues with the lowest age of its sources. If three replicas have thereby got the age of one that was stopped, only the cluster time protects the checkpoint.
- **Cost:** One row per imported repository, and one round trip per read of `write_versions`. `is_within_retention` needs that parameter.
- **Test:** `transfer::fast_forward_undoes_no_expired_deletion_after_the_clocks_are_set_back`.
