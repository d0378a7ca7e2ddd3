# B443: a failed vote replaced the true history entry

- **Finder:** an independent tester (a model).
- **Symptom:** Two writes raced, and the answering replicas had only votes. The change had the loser's token, or disappeared when the clocks gained two hours.
- **Cause:** Of the entries of one version, listings and seat copies kept the vote with the latest time.
- **Fix:** Both keep all votes. A listing selects the one that leads to the next known value, and shows no token if several tokens voted for that value.
- **Rejected option:** A transaction id in the entry confirms a vote only while a register still has that id.
- **Cost:** An added field in the entries that a copy has merged.
- **Tests:** `listing::tests::lists_the_vote_that_leads_to_the_next_value_in_either_order`.
