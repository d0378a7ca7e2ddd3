# B1014: a moved excluded ref refuses the repetitions of a version 0 fetch

- **Status:** fixed for a moved ref by the fix of [B831](b831-restart-refuses-shallow-exclude.md). The variant after a collection is [B1187](b1187-collection-refuses-repeated-fetch.md).
- **Finder:** an independent tester (a model), from [an admitted case](admitted-cases.md).
- **Symptom:** The excluded branch advances between the two requests of `fetch --shallow-exclude`. That fetch gets 503, and so does each repetition, by the code for 10 minutes. Version 2 is not affected.
- **Cause:** A majority keeps the first boundary, and nothing tells the pack request of the repetition from that of the first fetch. This is the cost of [B43](b043-boundary-behind-a-merge.md). That of [B148](b148-deepen-refused-after-collection.md) is the same after a collection.
- **Tests:** The tester's script passes with that fix, whose test is `unreachable_objects::excludes_a_ref_after_a_rolling_restart_has_erased_the_records`.
