# B230: the API accepted an array in place of a nested object

- **Finder:** an independent tester (a model) found B219, whose fix left this case. Version 0.5.0 fails too.
- **Symptom:** A commit with `"author": ["A", "a@example.com"]` got 201, although the OpenAPI document requires an object. `committer` and the elements of `changes`, `updates` and `revocations` were parsed in the same way.
- **Cause:** Serde also reads a struct from an array of its fields. The fix of B219 checks only the first byte of the body.
- **Fix:** These five fields, which are all nested structs of requests, use `JsonObject`, which reads only an object. It serializes as its content, so the digests of keyed commits do not change.
- **Failed attempts:** None.
- **Cost:** A client that sends such an array gets 422.
- **Test:** `api::rejects_an_array_as_a_nested_object`.
