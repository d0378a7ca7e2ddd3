# B771: a mixed cluster rejects a scoped `--follow-tags`

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** Behind a load balancer, the advertisement of 0.7.0 omits a tag that Git then creates, and a node of 0.8.0 rejects that. With `--atomic`, the branch is not pushed.
- **Cause:** The fix of B457 rejects a creation whose old value does not match, and relies on its own advertisement.
- **Options, none built:** Accepting that creation until version 8 keeps the wrong answer of B457, which is worse than a rejection that a repetition can avoid.
- **Tests:** `tests/known_bugs/run B771`.
