# B538: a stored malformed tag failed a scoped `--follow-tags`

- **Finder:** an independent tester (a model).
- **Symptom:** Git sent the imported tag again, and the whole pack was rejected.
- **Cause:** The advertisement omitted the tag.
- **Fix:** It has all tags, as for B457.
- **Test:** `follow_tags::sends_no_stored_malformed_tag_again`.
