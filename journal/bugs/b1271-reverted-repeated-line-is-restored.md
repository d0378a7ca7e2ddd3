# B1271: a landing restores a reverted edit whose lines the file has elsewhere

- **Status:** open, without an attempt. Release 0.7.0 has it too, and the results that were compared equal those of `git rebase`.
- **Finder:** an independent reviewer (a model), as a limit of [B1035](b1035-reverted-edit-restored-beside-deletion.md).
- **Symptom:** The branch adds a line `}` and reverts that. The source deletes the line before it, and then adds the same `}`. The landing restores it instead of getting a conflict.
- **Cause:** An edit whose merge with the branch's commit is a conflict is recognized only by the lines that one of its versions lacks. This edit has none. That comparison also misses an edit if the branch already had one of those lines, or if a deletion shares its commit with other edits of the file.
- **Frequency:** Of 350 random reverts with a source that had added an adjacent line, 195 were restored, and 13 of the 104 whose files had distinct values. Without an adjacent edit it was 13 of 1,781, all in files of equal blocks, which a diff can align in several ways.
- **Expected failure:** `merge::cherry_picks::rejects_an_undone_line_that_the_file_has_elsewhere_beside_a_deleted_line` in `refquorum-git`.
