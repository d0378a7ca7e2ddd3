# B800: `import --fast-forward` undid a reset and a deletion after a purge

- **Status:** fixed from cluster version 8 on.
- **Finder:** an independent tester (a model), against the fix of [B429](b429-fast-forward-undoes-pushes.md).
- **Symptom:** After `POST /REPO/gc` with `retention_seconds` and without `erase`, an import brought back a removed commit and a deleted branch.
- **Cause:** The import took the history for complete if its checkpoint was younger than `retention`. Only an erasure changes `erasure_version`.
- **Fix:** `is_within_retention` is false once the repository has a horizon, so its refs must equal the checkpoint.
- **Cost:** A purge records no time, so one before the checkpoint counts too. A mirror continues, but each other push to such a repository stops the fast-forwards until the next `git push` of the source's refs. `GET /REPO` reads one more register.
- **Tests:** `transfer::fast_forward_undoes_no_push_that_a_collection_has_purged`.
