# B974: a landing does not recognize every edit without a record

- **Status:** open.
- **Finder:** a model, while it fixed B972, B973 and B975.
- **Symptom:** A commit without a record lands although the branch has made its edit. The landing restores a reverted edit, or in the last case has the edit twice. The result is that of a three-way merge.

| Case | Cause | Expected failure in `merge::landed_commits` |
| --- | --- | --- |
| The source renames the file. | Only the renames of the branch are followed. | `rejects_an_undone_edit_of_a_file_that_the_source_renames` |
| The edit is under an intermediate name, whose next rename is ambiguous or takes two commits. | No single commit links the names. | `rejects_an_edit_undone_under_an_intermediate_name_before_a_rename_in_two_commits` |
| Only a merge commit has made the edit. | The index has the paths of commits with one parent. | `rejects_an_undone_edit_that_only_a_merge_commit_has_made` |
| A diff aligns the edit differently, and the branch's commit has more edits in that file. | Neither test of B972 holds. | `recognizes_a_cherry_pick_of_a_part_of_a_commit` |

- **Failed attempts:** None was made. To follow the source's renames needs a search for renames for each commit that edits a file which the tip lacks, which is any file that the source has added.
- **Workaround:** Rebase on the client, and review the result.
