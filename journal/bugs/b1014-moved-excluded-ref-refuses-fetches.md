# B1014: a moved excluded ref refuses the repetitions of a version 0 fetch

- **Status:** open, without an attempt.
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** The excluded branch advances between the two requests of `fetch --shallow-exclude`. That fetch gets 503, and so does each repetition, by the code for 10 minutes. Version 2 is not affected.
- **Cause:** A majority keeps the first boundary, and nothing tells the pack request of the repetition from that of the first fetch. This is the cost of [B43](b043-boundary-behind-a-merge.md). That of [B148](b148-deepen-refused-after-collection.md) is the same after a collection.
- **Options, none built:** None is known. Without the refusal, the first fetch can corrupt its clone.
- **Tests:** `tests/known_bugs/admitted_0_8/moved_excluded_ref_refuses_shallow_fetches.py`.
