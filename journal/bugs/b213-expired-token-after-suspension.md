# B213: a node accepted expired tokens after a suspension

- **Finder:** an independent tester (a model).
- **Symptom:** For up to 5 s after a suspension, a node with a correct time of day committed a write with an expired token, and issued expired tokens.
- **Cause:** Tokens followed the last measurement, which the monotonic clock advances. That clock does not count a suspension.
- **Fix:** They also follow a later time that both the local clock and two peers have reached. The barrier of a request brings the peers' times. Neither one wrong clock nor two wrong peers can expire a token that way.
- **Left:** An isolated node, and one whose time of day has stopped too: see [B227](b227-expired-token-before-next-measurement.md).
- **Cost:** None was measured.
- **Test:** `cluster_clock::tests::dates_a_change_by_the_peers_after_a_suspension_of_its_coordinator` in `refquorum-cluster`.
