# B59: a waiting write committed after its token's revocation

- **Finder:** an independent tester (a model).
- **Symptom:** Commits for seconds after the 204.
- **Cause:** The token was checked once, before the queues, the validation and the lock.
- **Fix:** It is checked before the pack is stored, before each transaction, and by the replica directly before the first Accept or delegation (`UpdateRequest::authorization`). A catalog or membership write was then still checked only on arrival, although its reads can wait for seconds, and its coordinator can be another node. Each swap of such a request now carries the id of its token, which the coordinator checks in the same way, as does the purge of a history.
- **Cost:** Three local checks per update. A field in the peer request of a swap.
- **Test:** `token_validity::proposes_no_waiting_transaction_after_the_revocation`, `access::tests::proposes_nothing_without_the_authorization`, `access::tests::proposes_no_later_step_of_a_request_after_the_revocation`.
