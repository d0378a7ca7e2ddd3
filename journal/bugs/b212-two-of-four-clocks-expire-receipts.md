# B212: two wrong clocks of four expired receipts

- **Finder:** an independent tester (a model).
- **Symptom:** With one site 25 hours ahead and another node down, a keyed commit through that site let the duplicate of an earlier one commit again.
- **Cause:** A keyed commit deleted the receipts that had expired by the cluster time, which is wrong as in [B214](b214-two-of-four-clocks-purge-history.md).
- **Fix:** It uses the time that three clocks have reached.
- **Cost:** Receipts stay longer while fewer than three reachable clocks have passed their expiry.
- **Test:** `token_validity::two_of_four_clocks_expire_no_history_and_no_receipt`.
