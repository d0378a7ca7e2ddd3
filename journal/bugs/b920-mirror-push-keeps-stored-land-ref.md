# B920: `git push --mirror` kept a stored ref under `refs/land/`

- **Status:** fixed by a rejection. The fix of B414 caused it, and no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** The push exited with 0 and did not delete that ref, so a later erasure kept a secret that it reaches. Such a ref exists only after a push that Git reported as "stored, not landed", an import, or a write through the API.
- **Cause:** The push advertisement hid the name, so the client sent no command.
- **Why it cannot have the name:** It precedes the push options, so an admin token's mirror push and its landing with `-o method` get the same one. With the name, the landing prints "Everything up-to-date" without having landed (B414).
- **Fix:** It lists the ref as `NAME/refquorum-stored-ref`. No ref can be in the directory of a stored one, so the deletion of that alias is stale on every release. The rejection names the stored ref and the API.
- **Rejected option, not built:** To delete the ref for its alias. Git also prunes the alias if the client has the ref itself, or excludes it by a negative refspec.
- **Cost:** A mirror push exits with 1 until the API has deleted the ref. It updates its other refs, unless it is atomic. A negative refspec must match the alias, as `^refs/land/*` does.
- **Tests:** `landing::rejects_a_mirror_push_that_would_keep_a_stored_ref`.
