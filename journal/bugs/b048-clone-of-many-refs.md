# B48: A repository within the ref limit could not be cloned

- **Finder:** an independent tester (a model).
- **Symptom:** A clone or export of 460,000 SHA-256 refs exceeded `max_request_size`.
- **Cause:** Git sends one `want` line per ref, and the limits of requests and of refs were unrelated.
- **Fix:** The `want` lines count towards `max_refs_size` instead. Each is shorter than what its ref counts.
- **Cost:** A fetch request can have 224 MiB by default, which is charged to the memory budget four times. `shallow` lines still count towards `max_request_size`.
- **Tests:** `git_limits::clones_more_refs_than_max_request_size_has_room_for`.
