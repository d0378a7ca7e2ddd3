# B484: behind HAProxy, no review read ended with its client

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** An abandoned archive kept a core and its memory.
- **Cause:** Only long polls used the backend with `abortonclose`.
- **Fix:** The routes of `Route::is_traversal` use that backend too.
- **Rejected options:** Not built: all `GET` requests of the API in that backend would fail clients that half-close after a plain read, which the node serves.
- **Cost:** Operators must update their copy of the file.
- **Tests:** `load_balancing::haproxy_ends_the_review_read_of_a_closed_connection`.
