# B1071: an archive gets 422 under patterns with a bracket

- **Status:** open, without an attempt. It is the remainder of B910 and B944, and release 0.7.0 serves it.
- **Finder:** an independent tester (a model).
- **Symptom:** 100,000 paths under 20 patterns such as `**/[Ss]rc/main/java/**/generated07/*.java` exceed `max_traversal_cost`.
- **Cause:** `contains_literals` stops at the first bracket or escape, so each path is charged the worst case of each pattern.
- **Left to try:** Skipping a bracket expression, and searching for the literals after it.
- **Tests:** `tests/known_bugs/run B1071`.
