# B1035: a landing restored a reverted edit if the source had changed an adjacent block

- **Status:** fixed. Release 0.7.0 has it, and the result equalled that of `git rebase`.
- **Finder:** an independent tester (a model).
- **Symptom:** The branch added a test and reverted it. The source deleted the adjacent test, and its next commit added the same test. The rebase landed instead of getting a conflict.
- **Cause:** The edit was compared with the branch's commit by a merge from the edit's own old version. The deletion made that merge a conflict, which counted as an absent edit.
- **Fix:** If that merge is a conflict, the commit has made the edit if it adds and removes the lines that only one version of the edit has, of which up to 16 per version are compared. The first of them must be at the same position ([B1220](b1220-equal-line-elsewhere-is-a-conflict.md)). For an edit without a new line, the change of the size must be equal too, because any larger replacement removes the same lines.
- **Limit:** An edit that only changes the counts of lines has no such line. It counts as new beside a changed line, like an edit at another position. [B1151](b1151-partly-made-edit-is-restored.md) has that rule.
- **Cost:** One more read and usually one more search of the file for each candidate that lacks the edit. Candidates are rare unless their commits exceed the index of lines.
- **Tests:** `merge::cherry_picks::rejects_an_undone_edit_whose_adjacent_block_the_source_has_changed`, and against false conflicts `lands_another_edit_at_the_position_of_an_undone_one`.
