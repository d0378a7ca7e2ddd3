# B1221: a squash conflicted after both sides had replaced a new directory by a file

- **Status:** fixed. The fix of B1033 caused it, so no release has it.
- **Finder:** an independent reviewer (a model).
- **Symptom:** Both sides added `p/q`, and then replaced it by the file `p`. A squash or a merge got 409.
- **Cause:** The corrected base omits shared removals, so it got the directory instead of the file.
- **Fix:** It gets the file if both sides have it.
- **Test:** `merge::cherry_picks::merges_sides_that_have_both_added_a_directory_and_replaced_it_by_a_file`.
