# B1273: a squash conflicts although the source has replaced the reverted edit

- **Status:** open, without an attempt. The fix of B1033 caused it, and release 0.7.0 lands it.
- **Finder:** an independent reviewer (a model).
- **Symptom:** Both sides make one edit. The branch reverts it, and the source replaces all of its lines. A squash or a merge gets 409, although Git's result has nothing of the reverted edit.
- **Cause:** The corrected base has the shared edit, so the revert and the replacement change the same lines. The server cannot tell a replacement from a refinement, which would restore the edit.
- **Workaround:** Rebase the source on the client.
- **Expected failure:** `merge::cherry_picks::squashes_a_source_that_replaces_all_lines_of_an_undone_edit` in `refquorum-git`.
