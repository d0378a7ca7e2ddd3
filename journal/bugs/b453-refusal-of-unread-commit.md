# B453: the repetition of a committed keyed commit got 503

- **Finder:** an independent tester (a model).
- **Symptom:** A node that was shutting down answered 503 to a repetition whose body took 8 s.
- **Cause:** A body that was not read within 2 s counted as one without `idempotency_key`.
- **Fix:** Only a body that is known to lack the field keeps the 503.
- **Cost:** An unkeyed commit or merge whose body is not read gets 504 with `Refquorum-Attempt: refused`.
- **Test:** `idempotency::duplicate_with_only_the_body_field_is_not_refused`.
