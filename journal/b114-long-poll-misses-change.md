# B114: a long poll stayed on a replica without a majority

Found by an independent tester (a model).

- **Symptom.** A proxied poll missed a change, and got 503 at its deadline.
- **Cause.** The poll waited only for local changes.
- **Fix.** It checks the connectivity every 500 ms. A direct poll moves to a relay. A proxied one reads again, and after the refusal its sender continues on the next replica.
- **Cost.** One timer per waiting poll every 500 ms.
- **Test.** `proxied_requests::long_poll_leaves_replicas_that_lose_their_majority`.
