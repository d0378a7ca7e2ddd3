# B8: `gc` answered 401 after its effect

- **Finder:** an independent tester (a model).
- **Symptom:** 401 although the history was erased.
- **Cause:** `gc` counted as a read, whose result the final token check replaces.
- **Fix:** A route is a write if it can change stored state. Only a rejection of a write can be replaced by 401. The two listings that counted as writes are reads.
- **Cost:** A proxied `gc` whose replica stops gets 504 and is not sent again.
- **Test:** `outcomes::never_rejects_a_collection_that_has_dropped_history`.
