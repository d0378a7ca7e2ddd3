# B144: a recovery that was repeated after the upgrade discarded the newest copy

- **Finder:** an independent tester (a model).
- **Symptom:** Version 0.1.0 began a recovery from two sources. Repeated after the upgrade, it used only the outdated one.
- **Cause:** Version 0.1.0 relabelled a source as a partial copy of the new epoch when it began to merge. The selection preferred any complete copy, and took only data of the same class.
- **Fix:** If the earlier class is selected, data with exactly that label joins it.
- **Failed attempts:** None. The source list of 0.1.0 cannot be used, because 0.2.0 has dropped it from stored maps.
- **Cost:** None.
- **Tests:** `refquorum-membership`, `tests::repeats_an_unfinished_recovery_of_the_first_release_from_all_its_sources`.
