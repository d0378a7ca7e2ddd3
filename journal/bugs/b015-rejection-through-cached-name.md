# B15: a rejection by the object format of a deleted repository

- **Finder:** an independent tester (a model).
- **Symptom:** A cut-off node answered 422 to a valid long poll. It also listed unclonable refs under an outdated name.
- **Cause:** Each handler had to remember to confirm the name before a rejection.
- **Fix:** `confirm_answer` confirms it before every success and rejection of a repository route, unless a read of the request already has. The calls in the handlers are deleted.
- **Cost:** Without a majority, an invalid request to a repository gets 503 instead of 4xx.
- **Test:** `cached_names::isolated_node_answers_nothing_from_the_earlier_owner`.
