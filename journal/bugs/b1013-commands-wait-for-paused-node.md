# B1013: three commands wait for a paused node without a timeout

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** With a paused node as the first URL, `repo gc --retention`, `repo purge` and `cluster recover` still ran after 65 s, when `repo show` had ended. A purge also hung with that node as its second URL, where it goes after the 504 that the node causes.
- **Cause:** Those requests may take hours, so `crates/admin/src/repository.rs` and `recovery.rs` pass no timeout, and nothing tells a paused node from a busy one.
- **Options, none built:** Poll `/healthz` of the called node during such a request, and fail it or continue on the next URL.
- **Tests:** `tests/known_bugs/admitted_0_8/commands_wait_for_paused_first_url.py`.
