# B764: after a recovery, an undeletion selected an older repository

- **Status:** fixed, unless both deletions precede cluster version 8. No record orders those ([B965](b965-undeletion-order-before-version-8.md)).
- **Finder:** an independent tester (a model).
- **Symptom:** Two deletions of a name are lost with their group, each before a surviving one. `repo undelete` then restored an older repository for 10 and 7 of 16 names.
- **Cause:** No record ordered two deletions, so `find_insertion_index` guessed.
- **Fix:** A deletion stores its position in the root: the epoch of the latest recovery of the name's group, and the version of the name's entry. The repair inserts by that position. A deletion without one is the older.
- **Rejected option:** A counter in the entry would need a read of the predecessor, and would start again after a recovery or an expiry. Release 0.7.0 refuses to change a root with an unknown field, so the position needs version 8.
- **Cost:** About 15 bytes per deleted repository, and no further read.
- **Tests:** `sequences::recovery::recovery_keeps_the_order_of_deletions_that_lost_deletions_separate`.
