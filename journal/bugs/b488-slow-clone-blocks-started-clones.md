# B488: one slow clone blocked the other started ones

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** With an exhausted budget, two of six depth-1 clones got only keepalives for 60 s.
- **Cause:** A clone kept the memory of its snapshot update, and the only permit to exceed the budget, until its client had read the pack. A waiting clone kept the memory of its failed step, and had no timeout.
- **Fix:** An update, a compaction and a failed step return their memory to the budget. Another clone takes over the permit once the budget is no longer exceeded. The wait ends after 30 s.
- **Cost:** If other requests exhaust the budget for 30 s, a started clone is refused on side-band 3.
- **Tests:** `refquorum-git`, `snapshot::updates_a_snapshot_beside_slow_clones_that_have_exceeded_the_budget` and `refuses_a_started_clone_after_the_timeout_of_its_wait`.
