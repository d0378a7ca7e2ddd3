# B37: one clock expired history

Found by an independent tester (a model).

- **Symptom.** A node whose clock was ahead dropped its entries, and still counted as a holder. Listings lacked changes, and a retained commit got 404.
- **Cause.** `list_roots` pruned by the local clock.
- **Fix.** An entry expires by a time that three clocks have reached, and is dated by the cluster time.
- **Cost.** A node that has not read three clocks since its start expires nothing.
- **Test.** `history_purges::expiry_ignores_one_wrong_clock`.
