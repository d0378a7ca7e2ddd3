# B1223: a squash lost the revert of a cherry-picked rename

- **Status:** fixed. Release 0.7.0 has it, and the result equalled that of `git merge`.
- **Finder:** an independent reviewer (a model).
- **Symptom:** The branch edited `f` and renamed it to `g`. The source made that rename and reverted it. A squash or a merge resulted in `g`.
- **Cause:** The two versions of `g` differed, so only the removal of `f` was a shared edit, and the corrected base of B1033 omits removals.
- **Fix:** It is a conflict if both sides have removed a file that the source has again and the result lacks.
- **Cost:** It is also a conflict if both sides have restored that file, and the branch has then renamed or removed it.
- **Test:** `merge::cherry_picks::rejects_a_squash_that_would_lose_the_revert_of_a_shared_rename`.
