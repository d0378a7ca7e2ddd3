# B221: the outdated time of two peers dated the tokens of a node that was ahead

- **Finder:** an independent tester (a model). It is a regression of the fix of [B213](b213-expired-token-after-suspension.md).
- **Symptom:** three clocks were 3 h ahead, and two were corrected during a partition. For about 9 s after its end, the third node rejected valid tokens, and issued tokens that lasted 3 h too long.
- **Cause:** the time of tokens followed two peers up to the local clock, and those two still sent their old time, as in [B204](b204-two-clocks-date-changes-late.md).
- **Fix:** a suspension makes a peer's time jump against the receiver's monotonic clock, and an outdated time does not jump. So if a measurement finds three clocks behind a time that a peer had sent before it,
  the node subtracts that error from the peer's later times. A time that is nearer to the measurement counts unchanged, because the peer has then corrected it. Two wrong clocks cannot refute a correct time.
  Also, only a measurement rejects a token. The peers' times cause a new measurement or a 503.
- **Not chosen:** only measuring again, because a peer may keep sending its time. Ignoring a refuted peer, because it must still reveal a suspension ([B182](b182-suspended-node-misdates-history.md)).
- **Cost:** one map lookup per received message, not measured. If a peer corrects its error during a suspension of the receiver that is longer than half of that error, the receiver underestimates the suspension until its next measurement.
- **Tests:** `token_validity::outdated_time_of_two_peers_dates_no_token_and_no_change`, and `cluster_clock::tests::detects_a_suspension_through_peers_with_an_outdated_time` in `refquorum-cluster`.
