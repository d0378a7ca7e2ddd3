# B940: a version 0 shallow fetch can corrupt the clone once the record of its list is gone

- **Status:** open. No fix was built.
- **Finder:** a model, as a limit of the fixes of B41 and B438.
- **Symptom:** `--unshallow` exits with 0, and the clone lacks parents. Between its two requests, a listed commit must be collected, and either 10 minutes must pass or every replica that has the record must be replaced. The same holds for `--deepen`, and for a move of the ref of `--shallow-exclude`. This was derived from the code, and reproduced only for the table of records.
- **Cause:** A replica without a record answers that no list conflicts.
- **Rejected options:** To require a record of the list would for ever refuse a client that asks for the list and the pack in one request. Records without an expiry would for ever refuse the repetition of a refused fetch.
- **Remedy:** Protocol version 2, the default since Git 2.26, has the list and the pack in one response.
- **Test:** The expected failure `passes_no_conflicting_pack_after_a_pause_or_a_replacement` in `refquorum-cluster`.
