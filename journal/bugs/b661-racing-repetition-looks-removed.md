# B661: a racing repetition of a landing was rejected as removed

- **Status:** fixed. The fix of B413 caused it, so no release has it.
- **Finder:** `refquorum check`, in `guarantees::keeps_the_guarantees_under_faults` and in 2 of 12 runs of its command.
- **Symptom:** Two nodes got the same unkeyed landing at once. One landed it, and the other answered that a later update had removed it from the branch, which still had it.
- **Cause:** The search of the archive follows the read of the branch. If another replica commits two batches in between, it finds a receipt whose commit that older tip does not reach.
- **Fix:** Before a batch fails a repetition, it reads the branch again, and starts anew if another batch has committed. A repetition whose source was rejected reads the tip after the search.
- **Cost:** One more read in those two cases.
- **Tests:** `landing::repetition_tests`, for the batch. The case of a rejected source has none.
