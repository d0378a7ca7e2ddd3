# B494: the tokens of a revoked admin token stayed valid

- **Finder:** an independent tester (a model).
- **Symptom:** The holder of a leaked admin token issued a service token for ten years. It read and deleted after the admin token's revocation, and a token that it issued during a rotation survived that too.
- **Cause:** Only a service token was recorded as an issuer.
- **Fix:** From cluster version 8 on, a token has the `admin_id` of the admin token from which it descends, and `has_revocation` checks it. The entry of an admin token lasts for the longest TTL beyond its expiry.
- **Rejected options, none built:** Limiting a token to the expiry of its admin token would end long-lived service tokens with each 30-day admin token. Reusing `issuer_id` holds only one ancestor, and a node of 0.7.0 would take an expired admin token below its pruning bound for a revoked one.
- **Cost:** A token grows by about 32 characters, and a peer message that checks it by about 24 bytes. Tokens from before the upgrade record no admin token, so the changelog has a step for them. Revoking an admin token merely to replace it now ends its tokens.
- **Tests:** `revocation::revocation_of_an_admin_token_ends_the_tokens_that_descend_from_it`; the simulation's `two_nodes_that_have_missed_the_revocation_of_the_admin_token_store_no_pack`.
