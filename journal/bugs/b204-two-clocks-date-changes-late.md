# B204: two clocks that were ahead made correct nodes date changes late

- **Finder:** an independent tester (a model).
- **Symptom:** Both nodes of a site were three hours ahead, and reached only one other node. That node measured all five clocks, but dated its ref changes three hours late, which also prolongs their retention.
- **Cause:** Since [B182](b182-suspended-node-misdates-history.md), a node dates a change no earlier than two peers have sent. Each sent its median, and two wrong clocks decide a median of three.
- **Fix:** A node sends its previous time, limited to the range from the time that three clocks have reached to the median. Without a previous time it sends the start of that range. With four or five answers the range is one point, so nothing changes.
- **Not chosen:** Always sending the time that three clocks have reached. With two nodes down, the clock of a resumed node would be that time, and its peers would no longer correct it. An early date can lose a value, and a late one cannot.
- **Cost:** A node that has only ever measured three clocks, of which one is behind, sends that clock's time, and so corrects no suspended coordinator. No message changes.
- **Open:** If the cluster time itself was ahead, which takes three wrong clocks, two nodes that have missed its correction return with the old time. Since [B221](b221-outdated-time-dates-tokens.md), a node subtracts the error of a time that it had received before a measurement.
  A node that has never received that time, as after a restart during the partition, still dates changes late until its next measurement, within 5 s.
  Its own suspension would look the same to it. Sending no time from an old measurement would end the correction of B182 while two nodes are down, because the other two cannot measure during the suspension.
  Limiting the sent time to the sender's own clock misses senders that are still ahead, and lets one clock that is behind end that correction. Neither was built.
  Script: `tests/known_bugs/known/returning_nodes_date_change_late.py`.
- **Tests:** `token_validity::two_clocks_that_are_ahead_date_no_token_and_no_change_of_another_node`, and `cluster_clock::tests::announces_neither_two_clocks_that_are_ahead_nor_one_that_falls_behind` in `refquorum-cluster`.
