# B1220: an equal line at another position was taken for an undone edit

- **Status:** fixed. The fix of [B1035](b1035-reverted-edit-restored-beside-deletion.md) caused it, so no release has it.
- **Finder:** an independent reviewer (a model).
- **Symptom:** The source added a function, and then one line to it. The branch added an equal line to another function. Each method got 409.
- **Cause:** The comparison of distinct lines ignored their position. The edit also conflicted with each version of the branch, which counted as its revert.
- **Fix:** The first distinct line must follow the same line among those that are unique in both files. Such a match is a conflict only if the tip, or in a squash or a merge the source, no longer has the distinct lines [at that position](b1270-equal-line-elsewhere-hides-revert.md).
- **Limit:** It is still a conflict if both sides add an equal line between the same unique lines, beside a change of the source, and one of them removes it again. An edit is not recognized if each side has added an equal line at a different position, and that line is the nearest unique one before it.
- **Test:** `merge::cherry_picks::lands_a_line_of_a_new_function_that_the_branch_has_added_to_another_one`.
