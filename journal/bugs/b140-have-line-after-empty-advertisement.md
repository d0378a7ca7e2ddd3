# B140: a token with `base_oid` could not push without an advertised ref

- **Finder:** an independent tester (a model).
- **Symptom:** `git push` ended with `protocol error: unexpected 'OID .have'` while the default branch and the token's refs were absent.
- **Cause:** the `.have` line followed the `capabilities^{}` placeholder, after which Git accepts none.
- **Fix:** that `.have` line carries the capabilities, and the placeholder is omitted.
- **Cost:** none.
- **Test:** `push_answers::pushes_with_a_base_oid_while_no_ref_is_advertised`.
