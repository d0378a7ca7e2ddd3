# B911: the audit log shows a keyed duplicate after a rename as a write

- **Status:** fixed with [B454](b454-keyed-duplicate-in-later-repository.md).
- **Finder:** an independent tester (a model).
- **Symptom:** A request that was answered from the receipt of a former owner had `outcome: acknowledged` without `no_effect`.
- **Cause:** That path did not annotate the request.
- **Fix:** These answers pass `confirm_repetition`, like those from a repository's own receipts.
- **Test:** `audit_lines::line_of_a_duplicate_after_a_rename_has_no_effect`.
