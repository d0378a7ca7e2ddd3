# B1181: an erasure in a fork that has lost its sources does not name them

- **Status:** open, for the forks that release 0.7.0 has created.
- **Finder:** a developer (a model), as the limit of [B505](b505-recovery-hides-fork.md).
- **Symptom:** A recovery has lost the register `fork-sources` of a fork. The purge of that fork succeeds and names no relative, although its source has the erased objects.
- **Cause:** Without that register, `read_origins` takes the fork for its own origin. Only the opposite direction has a fallback.
- **Option, not tried:** The source is in the fork's group, so such an erasure could name every repository of that group.
- **Test:** The expected failure is `forks::tests::erasure_in_a_fork_that_has_lost_its_sources_names_them`. It deletes the register instead of running a recovery.
