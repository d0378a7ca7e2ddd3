# B86: a collection's memory followed the length of the history

- **Finder:** an independent tester (a model).
- **Symptom:** 62 to 72 bytes of memory per history entry, outside `memory_budget`.
- **Cause:** the roots were one vector, into which the history's own vector was copied.
- **Fix:** a collection takes a `RootSource`, and marks from each page of a scan of the history.
- **Cost:** one more scan of the history per tier, after the scan that prunes it.
- **Test:** `collection::tests::reads_the_roots_of_a_long_history_in_pages`.
