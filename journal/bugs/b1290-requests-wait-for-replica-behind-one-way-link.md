# B1290: requests wait for a replica that receives from a majority, but not from their node

- **Status:** open, without an attempt.
- **Finder:** the author of the fix of B1072, by the code. An independent tester (a model) reproduced it.
- **Symptom:** Reads that the node has proxied to that replica at the start of the fault wait until it ends, 12 s in the test. No answer was wrong.
- **Cause,** by the code: The replica's own traffic answers the only probe, and `IsolatedPeers` requires that it lacks a majority.
- **Tests:** `tests/known_bugs/run B1290`.
