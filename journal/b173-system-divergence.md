# B173: a divergence with the ID `system` cannot be resolved (open)

- **Finder:** an independent tester (a model). Versions 0.2.0 and 0.3.0 fail too.
- **Symptom:** After two majorities of 0.1.0 have each revoked a token, `cluster divergence list` and `resolve system` get 503 on every node, as do revocations, drains and `GET /repos`.
- **Cause:** Both routes check their token with a barrier of the system registers, which a diverged replica refuses. The check of B172 is a second such barrier.
- **Not tried:** Both could require a signature in that case, as `cluster recover` does.
- **Test:** `tests/known_bugs/run B173`.
