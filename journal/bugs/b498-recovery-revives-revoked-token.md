# B498: a recovery revived a revoked token

- **Status:** fixed for repository and service tokens from cluster version 8 on. Open for admin tokens, until the operator replaces the key.
- **Finder:** an independent tester (a model).
- **Symptom:** Two nodes were down during a revocation, and the other three then lost their disks. After `cluster recover --accept-data-loss`, the token wrote again, and the command had not mentioned revocations.
- **Cause:** No remaining node had the revocation.
- **Fix:** If no group has three intact replicas, the recovery puts its generation into the map as `token_generation`. An issued token is valid only if it has that value. The command tells the operator to replace the key.
- **Why admin tokens remain:** They are signed without a node, so they have no generation and no time of issue. The remaining nodes have the same state whether or not one was revoked, so they can only reject all of them, which a new key does.
- **Rejected options for admin tokens:** Rejecting all of them after such a recovery, until a new key, leaves an operator with the key file but no shell on the nodes without any token. A time of issue would come from the signer's clock, which no node can check, and no existing token has one.
- **Cost:** Such a recovery ends the valid issued tokens too. Later tokens are about 15 characters longer.
- **Tests:** `ended_tokens::recovery_that_may_lose_revocations_ends_the_issued_tokens`. `token_validity::recovery_keeps_the_revocations_of_returning_nodes` asserted the revival of a repository token, and now uses an admin token. `tests/known_bugs/erasure_0_7/recovery_revives_revoked_admin_token.py` shows the remainder.
