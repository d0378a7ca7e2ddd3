# B173: a divergence with the ID `system` could not be resolved

- **Finder:** an independent tester (a model). Versions 0.2.0 and 0.3.0 fail too.
- **Symptom:** After two majorities of 0.1.0 had each revoked a token, `cluster divergence list` and `resolve system` got 503 on every node, as did revocations, drains and `GET /repos`.
- **Cause:** Both routes checked their token with a barrier of the system registers, which a diverged replica refuses. The check of B172 is a second such barrier.
- **Fix:** The resolution of `system` needs a signature instead of these barriers, as `cluster recover` does. The listing then uses the called node's revocations, like the cluster status.
- **Rejected:** A barrier of another repository in group 0. Both sides' revocation lists have one version, so it would not reveal the other side's revocation.
- **Cost:** `resolve system` needs `--token-key-file`.
- **Test:** `divergence::resolves_a_divergence_of_the_system_registers_only_with_a_signature`, with the disks that `tests/fixtures/create-diverged-system` wrote.
