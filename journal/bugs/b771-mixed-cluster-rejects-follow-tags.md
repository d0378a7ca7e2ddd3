# B771: a mixed cluster rejects a scoped `--follow-tags`

- **Status:** given up, because the only fix breaks a promise of higher rank.
- **Finder:** an independent tester (a model).
- **Symptom:** Behind a load balancer, the advertisement of 0.7.0 omits a tag that Git then creates, and a node of 0.8.0 rejects that. With `--atomic`, the branch is not pushed.
- **Cause:** The fix of B457 rejects a creation whose old value does not match, and relies on its own advertisement.
- **Why no fix is possible:** The node of 0.7.0 sends its advertisement without asking an upgraded one. Git then [exits with 0 only if the creation gets `ok`](b710-push-of-all-branches-in-large-directory.md), which acknowledges an update whose old value does not match. That is the wrong answer of B457, even if it is limited to the time before version 8. The rejection has no effect, and ends with the last node of 0.7.0.
- **Remedy:** `--no-follow-tags`, or a balancer that passes both requests to one replica.
- **Tests:** `tests/known_bugs/run B771`.
