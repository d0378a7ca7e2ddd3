# B1012: queued large transactions are refused 4 s apart

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** Four transactions that waited for the lock of a paused node got 503 about 5, 9, 13 and 13.5 s after their node was cut off. [The API](../../docs/api.md) states about 5 s.
- **Cause:** Each counts its own polls without a majority, and they poll one at a time. This is the remainder of [B247](b247-lock-wait-without-majority.md).
- **Options, none built:** Keep that count per repository, beside the observed nonce.
- **Tests:** `tests/known_bugs/admitted_0_8/queued_large_transactions_are_refused_late.py`.
