# B64: a revocation that got 504 never took effect

- **Finder:** an independent tester (a model).
- **Symptom:** The token stayed valid on all nodes.
- **Cause:** The relay or coordinator stopped before it proposed anything.
- **Fix:** Before it answers 504, the called node durably adds the token to its own list, and commits that once it reaches a majority. If a relay has failed, only the called node's list has vouched for the admin token.
- **Not chosen:** A retry on another node does not help when the relay was the only one.
- **Cost:** One sync before the 504.
- **Test:** `token_validity::revocation_with_an_unknown_outcome_takes_effect`.
