# B954: an export wrote through another user's symbolic link

- **Status:** fixed for a link that exists when the export of a repository starts.
- **Finder:** a review of the code.
- **Symptom:** A user who could write to the export directory replaced an owner's directory by a link, and the export of root wrote its generations into the target.
- **Cause:** [B207](b207-export-follows-links.md) kept those links, which an operator may use for another volume.
- **Fix:** An export or pruning follows one only if root or its own user owns it.
- **Limit:** The later accesses use paths, so a replacement during the run still redirects them. No promise covers that: such a user can also replace every backup. The manual asks for a directory that only trusted users can write.
- **Test:** `backups::export_writes_through_no_link_of_another_user`, which needs root.
