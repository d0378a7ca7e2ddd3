# B228: two wrong clocks of four decided the expiry of tokens

- **Finder:** an independent tester (a model), with [B212](b212-two-of-four-clocks-expire-receipts.md).
- **Symptom:** with one node down, two nodes whose clocks were ahead answered valid tokens with 401.
- **Cause:** between the two middle clocks of four, the cluster time is the node's own clock.
- **Fix:** 401 needs the earlier middle clock. A token that has expired only by the cluster time or by two peers gets 503.
- **Left:** [B229](b229-clock-without-majority.md).
- **Cost:** four clocks do not tell whether two are ahead or two are behind. With two behind, the correct nodes answer an expired token with 503 in place of 401.
- **Test:** `token_validity::two_of_four_clocks_expire_no_token`. `two_of_four_clocks_expire_no_history_and_no_receipt` used the wrong 401 to show that its offset takes effect, and now uses the expiry of a new token.
