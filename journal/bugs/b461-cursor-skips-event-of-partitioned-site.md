# B461: a cursor skipped an event after a long partition and the loss of one disk

- **Finder:** an independent tester (a model), on release 0.7.0.
- **Symptom:** Two holders of a commit were cut off for longer than the maximum lag, and the third voter could not decide its vote. After that voter's disk was replaced, the consumer got the branch's deletion, but never its creation.
- **Cause:** The position of an absent node followed the majority at a fixed distance, on the assumption that the majority had recorded the same changes by then.
- **Fix:** Each node reports the stamp before which it has settled all votes, and an absent position stays before that of a majority. A repository's feed reads all refs when its cursor has a lagging position.
- **Rejected option, not measured:** Never moving an absent position would expire cursors that are in use, because a new occupancy is read from the lowest position.
- **Cost:** While a vote stays undecided, or a majority runs 0.7.0, the positions of absent nodes do not advance. A long poll of a repository with an absent replica reads all refs first.
- **Tests:** `events::tests::moves_no_absent_position_past_the_settled_stamp`; the simulated sequence `cursor_keeps_the_positions_of_a_partitioned_site_while_a_vote_is_undecided`.
