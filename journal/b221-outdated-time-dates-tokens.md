# B221: the outdated time of two peers dates the tokens of a node that is ahead (open)

- **Finder:** an independent tester (a model). It is a regression of the fix of [B213](b213-expired-token-after-suspension.md).
- **Symptom:** three clocks were 3 h ahead, and two were corrected during a partition. For about 9 s after its end, the third node rejected valid tokens, and issued tokens that lasted 3 h too long.
- **Cause:** the time of tokens follows two peers up to the local clock, and those two still sent their old time, as in [B204](b204-two-clocks-date-changes-late.md).
- **Why that fix stays:** B213 accepted expired tokens after a mere suspension, with all clocks correct.
- **Attempts and test:** none. A node could measure again when its peers' time exceeds its measurement.
