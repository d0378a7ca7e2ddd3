# B974: a landing did not recognize every edit without a record

- **Status:** fixed.
- **Finder:** a model, while it fixed B972, B973 and B975.
- **Symptom:** A commit without a record landed although the branch had made its edit. The landing restored a reverted edit, or in the last case had the edit twice. Each case is a conflict now.

| Case | Fix | Test in `merge::landed_commits` |
| --- | --- | --- |
| The source renames the file. | A file that the source removes and the branch has written is followed through the source. Its edits are compared at its original path. | `rejects_an_undone_edit_of_a_file_that_the_source_renames`, `rejects_only_the_undone_edit_of_a_file_that_the_source_renames_in_any_way` |
| The edit is under an intermediate name, whose next rename is ambiguous or takes two commits. | A removed file is followed forward, to each possible name. If its commit adds none, the files that were added since it got its name count. | `rejects_an_edit_undone_under_an_intermediate_name_before_a_rename_in_two_commits`, `rejects_only_the_edit_undone_between_two_ambiguous_or_split_renames` |
| Only a merge commit has made the edit. | The index has the paths in which a merge commit differs from its first parent. It has made an edit that none of its parents has. | `rejects_an_undone_edit_that_only_a_merge_commit_has_made`, `repeats_an_edit_that_a_merge_commit_has_only_taken_from_a_parent` |
| A diff aligns the edit differently, and the branch's commit has more edits in that file. | The edit is applied to that commit's old version, and the commit has made it if its new version includes that change. | `recognizes_a_cherry_pick_of_a_part_of_a_commit` |

- **Cost:** One more comparison of trees for each commit of a source that is no fast-forward, and for each merge commit of the branch. Two more file merges for a candidate that lacks the edit and passes the filter of B854.
- **Limits:** Files are related only by Git's rules for a rename. Lines that move to a file with less than 50% of common content are a new edit. The unit of the comparison is a commit's whole edit of a file, so an edit is new if the branch has only ever had a part of it.
