# B973: a landing restored an undone edit that the branch had made in several commits

- **Status:** fixed.
- **Finder:** a model, as a known gap of the fix of B411.
- **Symptom:** Two commits made an edit together, and the second added only a line such as `}`. After their revert, a source with the whole edit landed.
- **Cause:** The search used only the lines that one version lacks, so it missed the commit that completed the edit.
- **Fix:** It also uses the pairs of lines that one version lacks. If a commit has those pairs without the whole edit, a second search uses all changed pairs.
- **Cost:** That second search can merge the edit with many commits of a busy file, within the work limit.
- **Tests:** `merge::landed_commits::rejects_an_undone_edit_whose_last_part_has_added_only_common_lines`.
