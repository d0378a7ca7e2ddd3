# B142: three false rejections of the JSON API

- **Finder:** an independent tester (a model).
- **Symptom:** `missing_object` for a stale and unknown `old_oid`; "does not exist" for a file that is deleted with its directory; "invalid owner" for a percent-encoded one.
- **Cause:** The parent was looked up before the ref; the directory was removed before its file was checked; the owner was not decoded.
- **Fix:** A missing parent is reported only if the ref matches, a deletion is checked against the parent commit, and the owner is decoded.
- **Cost:** None.
- **Test:** `outcomes::names_the_cause_of_a_failed_commit`, `outcomes::lists_a_repository_once_during_its_renames`.
