# B517: a returning dedicated node copies its group again

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** It deleted its data in 18 of 28 returns.
- **Cause:** A node retains a group only while it is below its target, and a dedicated node has none.
- **Options, none built:** Retain a group that is dedicated to this active node.
- **Tests:** `tests/known_bugs/run B517`.
