# B518: a replacement joins the wrong cell

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model).
- **Symptom:** After the documented replacement, the new node is not in the cell of the failed one.
- **Cause:** The failed node still counts for its cell, so the tie goes to cell 0.
- **Options, none built:** Move a node whenever a cell cannot hold its seats within the limit.
- **Tests:** `tests/known_bugs/run B518`.
