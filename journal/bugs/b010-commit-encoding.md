# B10: the commit route ignored `encoding`

- **Finder:** an independent tester (a model).
- **Symptom:** U+FFFD in the author and message of a Latin-1 commit.
- **Cause:** Every text was decoded as UTF-8.
- **Fix:** Texts are decoded by the header, and the stored bytes are returned too where they differ.
- **Cost:** The dependency `encoding_rs`. A description is charged 16 bytes of memory per stored byte instead of 12.
- **Test:** `outcomes::decodes_a_commit_by_its_encoding`.
