# B1153: after a backport or a rename, the squash of a continued source had the conflicts of a rebase

- **Status:** fixed. The fix of B1030 caused it, so no release has it.
- **Finder:** a model, as the cost of that fix.
- **Symptom:** A continued source changed a line and changed it back, and the branch had changed that line. A squash got 409 if the branch also had a cherry-pick of the source, or had renamed one of its files.
- **Cause:** Any similar commit started the trial rebase, with the conflicts of B913 and the cost of B912.
- **Fix:** The check of [B1033](b1033-squash-loses-revert-of-changed-cherry-pick.md) runs from the last landed commit. The trial rebase runs only if a check has found a conflict.
- **Test:** `merge::cherry_picks::squashes_a_source_with_an_undone_conflicting_edit_after_a_backport_or_a_rename`. No test covers the 422.
