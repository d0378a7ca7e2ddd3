# B214: two wrong clocks of four purged recent history

- **Finder:** an independent tester (a model).
- **Symptom:** With one site 25 hours ahead and another node down, `gc --retention 1h` through that site dropped changes that were seconds old.
- **Cause:** The horizon followed the cluster time. The median of four clocks can lie anywhere between the two pairs, so each node kept its own clock.
- **Fix:** The horizon follows the time that three clocks have reached, as the expiry of entries, archived receipts and revocations already did. So does [B212](b212-two-of-four-clocks-expire-receipts.md).
- **Cost:** If one of three reachable clocks is behind, or two of four, such a collection drops less than it was asked to. A retention of 0 uses no clock.
- **Left:** Purged entries do not return. A node of that site still dates its changes and checks tokens by its wrong time, and its listings omit the entries without a new value that seem expired.
- **Test:** `token_validity::two_of_four_clocks_expire_no_history_and_no_receipt`.
