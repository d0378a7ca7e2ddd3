# B60: a revoked admin token ran a recovery, and recoveries undid revocations

- **Finder:** an independent tester (a model).
- **Symptom:** An acknowledged commit was lost, and the token was valid again.
- **Cause:** `recover` and `declare-lost` trusted the local list, and a list with a higher version replaced any other.
- **Fix:** Both need a signature of the path and body by a token key. A node adopts the union of two lists, and commits the entries that the register lacks. After a bypass of the register, versions continue above the bypass, so that none is used twice.
- **Cost:** Operators pass `--token-key-file`, and API clients send `Refquorum-Signature`. The list has two added fields. A revocation that only absent nodes have takes effect again when one of them returns.
- **Test:** `token_validity::bearer_token_alone_neither_recovers_nor_declares`, `token_validity::recovery_keeps_the_revocations_of_returning_nodes`.
