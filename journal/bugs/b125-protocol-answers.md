# B125: Two answers differed from those of stock Git

- **Finder:** an independent tester (a model).
- **Symptom:** A lost race lacked the words `cannot lock ref`, and a version 2 request with an unknown capability got a listing.
- **Cause:** The reason had its own wording, and the parser ignored unknown capability lines.
- **Fix:** The reason is `stale ref: cannot lock ref: ...`, and a capability that was not advertised is an error.
- **Cost:** None.
- **Tests:** `invalid_push::rejects_stale_old_oids`, and `fetch::answers_protocol_edge_cases` in `refquorum-git`.
