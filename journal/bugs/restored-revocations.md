# A restore made revoked tokens valid again

- **Finder:** a model that read the manual.
- **Symptom:** a new cluster with the token key of the old one accepted a revoked admin token, and served the restored repositories to it. Repository tokens are bound to an id, which a restore changes.
- **Cause:** an export had no revocations.
- **Fix:** every export ends by writing `@revocations.json`, and every restore begins by revoking those of its entries that the cluster lacks.
- **Left:** a revocation after the last export is lost with the cluster, like a push. Only a new token key covers it.
- **Not chosen:** binding admin tokens to a cluster id. `keys admin-token` signs them before the cluster exists.
- **Cost:** the route `GET /tokens/revocations`, and a list in `POST /tokens/revoke`. An export fails, after it has written the repositories, if the system group has no majority.
- **Test:** `restored_revocations::restore_into_a_new_cluster_keeps_a_token_revoked`.
