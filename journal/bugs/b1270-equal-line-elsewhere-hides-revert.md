# B1270: an equal line at another position hid the revert of an edit

- **Status:** fixed. The fix of [B1220](b1220-equal-line-elsewhere-is-a-conflict.md) had reopened this part of [B1035](b1035-reverted-edit-restored-beside-deletion.md).
- **Finder:** an independent reviewer (a model).
- **Symptom:** The branch added a line, reverted that, and added an equal line elsewhere. The source deleted the line before the first position, and then added the reverted line. The landing restored it.
- **Cause:** The tip counted as having the edit if it had the distinct lines at any position.
- **Fix:** The first added line must be at the same position there too.
- **Test:** `merge::cherry_picks::rejects_an_undone_line_that_the_branch_has_since_added_at_another_position`.
