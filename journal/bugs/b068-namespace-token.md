# B68: one namespace token used up the refs of all agents

- **Finder:** an independent tester (a model).
- **Symptom:** Another agent's creation and keyed commit got 422.
- **Cause:** A prefix of a whole namespace had no limit below the repository's.
- **Fix:** Under such a prefix, a repository token cannot grow the registers beyond 15/16 of `max_refs_size`, nor the receipts beyond their limit less a sixteenth.
- **Cost:** Such tokens get 422 that much earlier. Above 11/16 of the limit, each of their keyed commits that adds a receipt measures all receipts.
- **Test:** `outcomes::namespace_token_leaves_room_for_narrower_scopes`. It does not cover the limit of the receipts.
