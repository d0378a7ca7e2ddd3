# B501: three clocks that are ahead prolong a token

- **Status:** open. Nothing was built.
- **Finder:** an independent tester (a model).
- **Symptom:** A token of 5 s that is issued while three clocks are an hour ahead lasts for that hour after their correction.
- **Cause:** A token starts at a time that three clocks have reached.
- **Why no rule on the clocks fixes it:**
  - At the issue, three clocks that are ahead and two right ones look like three right ones and two that are behind. Refusing both would let two wrong clocks stop all issues, and dating by the earliest clock would let one shorten every token. If all five are ahead, nothing differs from a right cluster.
  - At the use, a token from the future looks like a right token under three clocks that have jumped back. Rejecting it would end valid tokens at such a jump, and it would still be valid once its start arrives.
- **Rejected option:** The [deadline](../revocation-deadlines.md) in a token's id depends on no clock, and could end it. It has a margin of an hour, so it would bound only longer prolongations, and not that of the script. It also counts the age of the issuing cluster, so an older cluster with the same key would reject valid tokens. An exact limit needs a running time on which the nodes agree to the second.
- **Remedy:** The response has `expires_at`. Revoke the tokens that were issued meanwhile, or their service token.
- **Tests:** `tests/known_bugs/erasure_0_7/three_clocks_ahead_prolong_token.py`.
