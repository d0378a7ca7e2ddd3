# B12: `gc` dropped the history of another repository

- **Finder:** an independent tester (a model).
- **Symptom:** 404 for a name that was just renamed, and its former owner had lost its history.
- **Cause:** The horizon was committed through a cached name before any read had checked the root.
- **Fix:** `Call::open_repository` confirms the root, and a collection reads before it purges. Only the dispatcher and pushes open a cached name, and their results pass `confirm_answer`.
- **Cost:** None beyond one barrier.
- **Test:** `cached_names::collection_keeps_the_history_of_the_earlier_owner`.
