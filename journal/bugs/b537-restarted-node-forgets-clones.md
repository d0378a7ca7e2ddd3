# B537: a restarted node forgets the clones of a write scope

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** A push through it uploads the whole tree.
- **Cause:** It copies only the records of the token from its peers, and not those of the scope.
- **Options, none built:** Query both hashes.
- **Tests:** `tests/known_bugs/run B537`.
