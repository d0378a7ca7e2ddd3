# B1152: random landings with a cherry-pick and its revert differed from a model

- **Status:** fixed for a new generator.
- **Finder:** an independent tester (a model).
- **Symptom:** Of 635 random landings, 50 differed from a model. 31 had the pattern of B1033, and most of the others were not examined.
- **Causes:** The new generator lets both sides make one edit among renames, refinements, deletions and empty commits, and one side revert it. After the fixes of B1033 and B1035, it found B1154 and B1155. Its first version also inserted a hunk at different positions on the two sides, which is B1151.
- **Result:** None of the 18,000 landings of 6,000 seeds loses the revert. Of the tester's 635, six still differ from its model: five equal the result of `git rebase`, and Git has a conflict in the sixth.
- **Test:** `merge::cherry_picks::keeps_the_revert_of_a_cherry_pick_among_random_edits`, with `MERGE_CASE_COUNT=6000` for that result.
