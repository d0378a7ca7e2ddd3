# B114: a long poll stayed on a replica without a majority

Found by an independent tester (a model).

- **Symptom.** A proxied poll missed a change, and got 503 at its deadline.
- **Cause.** The poll waited only for local changes.
- **Fix.** It checks the connectivity every 500 ms. A direct poll moves to a relay. A proxied one reads again, and after the refusal its sender continues on the next replica.
- **Regression.** A poll then stayed on its relay after the partition had healed, and got 503 when that node stopped. A second tester found that. After a refusal, the first node now routes a poll again.
- **Cost.** One timer per waiting poll every 500 ms.
- **Test.** `proxied_requests::long_poll_leaves_replicas_that_lose_their_majority`, `long_poll_returns_from_a_relay_that_stops`.
