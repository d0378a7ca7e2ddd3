# B1204: a mirror push was rejected as a landing

- **Status:** fixed. The fix of B920 caused it.
- **Finder:** an independent tester (a model).
- **Symptom:** Beside a stored ref under `refs/land/`, `git push --mirror` with a token that has a `land` pattern updated no ref, and recommended `--no-follow-tags`.
- **Cause:** `is_landing` took the deletion of the alias for a landing.
- **Fix:** That deletion is an ordinary command, whose rejection names the stored ref.
- **Tests:** `landing::mirror_push_of_a_token_with_a_land_pattern_updates_the_other_refs`.
