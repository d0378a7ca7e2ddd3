# B59: a waiting write committed after its token's revocation

- **Finder:** an independent tester (a model).
- **Symptom:** Commits for seconds after the 204.
- **Cause:** The token was checked once, before the queues, the validation and the lock.
- **Fix:** It is checked before the pack is stored, before each transaction, and by the replica directly before the first Accept or delegation (`UpdateRequest::authorization`). A catalog or membership write is checked by a barrier directly before its first step, and not between its steps.
- **Cost:** Three local checks per update.
- **Test:** `token_validity::proposes_no_waiting_transaction_after_the_revocation`, `access::tests::proposes_nothing_without_the_authorization`.
