# B509: after a kill, nothing recorded the tokens of a landing batch

- **Status:** fixed from cluster version 8 on.
- **Finder:** an independent tester (a model).
- **Symptom:** Eight tokens landed changes at once, and the node was killed. Their audit lines were still in memory, and the history had no token.
- **Cause:** A transaction stored one token, and none for a batch of several.
- **Fix:** The actor of such a batch lists the tip, token and subject of each landed change. It commits with the transaction, and the history returns it as `landings`.
- **Cost:** 38 bytes and the subject per change, in the transaction and in the history. A node of 0.7.0 would drop the list, so it needs the version. Earlier batches have no record to repair.
- **Tests:** `audit_lines::history_has_the_token_of_each_change_of_a_batch`.
