# B1230: a rebase restored a reverted edit of a renamed file whose path had been a directory

- **Status:** fixed.
- **Finder:** an independent tester (a model), from the code.
- **Symptom:** The source renamed `a/b` and added the file `a`, and both commits landed. The branch edited `a` and reverted that. The source renamed `a`, and one commit made that edit and changed the former `a/b`. The rebase restored the edit.
- **Cause:** The edits of renamed files are compared as one tree with their former paths. A tree cannot have both `a` and `a/b`, so it lost `a`.
- **Fix:** Such paths go into separate trees.
- **Test:** `merge::cherry_picks::rejects_an_undone_edit_of_a_renamed_file_whose_path_has_been_a_directory`.
