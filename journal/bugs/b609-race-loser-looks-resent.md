# B609: the loser of a race with one token got an unknown outcome

- **Status:** fixed unless both pushes have the same commands. The fix of B456 caused it, and release 0.7.0 answers `stale`.
- **Finder:** an independent tester (a model), who reviewed the fix of B456.
- **Symptom:** Two Git processes with one token pushed the same change. The second got no report, also for its other refs.
- **Cause:** Any equal change of the token counted as an earlier copy, even that of another push or of a JSON request.
- **Fix:** The history has a digest of all commands of a push, and only an equal digest counts. A token with `single_connection` is exempt, because its resend never reaches the check.
- **Limit:** The loser of two identical pushes has the bytes of a resent one, whose rejection would be a wrong answer, and `ok` would be wrong for the loser. Its outcome stays unknown, and it has no effect. That is given up, because Git [echoes no nonce](b456-resent-push-behind-proxy.md). Two advertisements with the old value prove no second push, since one may belong to a `--dry-run`.
- **Tests:** `resent_pushes::rejects_the_loser_of_a_race_whose_winner_has_the_same_token_and_change`. The limit has an expected failure.
