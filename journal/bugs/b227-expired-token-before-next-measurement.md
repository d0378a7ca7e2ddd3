# B227: a resumed node accepted expired tokens until its next measurement

- **Finder:** an independent tester (a model), as the remainder of [B213](b213-expired-token-after-suspension.md).
- **Symptom:** after a suspension of 8 s, an isolated node answered `GET /cluster` to an expired admin token. A connected node whose time of day had stopped too answered a read, and issued a token that expired 8 s early.
- **Cause:** a later time than the measurement needed both the local clock and two peers. Either alone was ignored.
- **Fix:** if either alone has passed the expiry, an arriving request waits for a new measurement, and gets 503 without one. The local clock counts only by its jump since the measurement, so a constant error costs nothing.
  Of concurrent measurements, the one that has started last is kept.
- **Not chosen:** 401 by the local clock, which is [K51](k051-token-expiry-by-one-clock.md).
- **Left:** [B229](b229-clock-without-majority.md).
- **Cost:** after its clock has jumped past the expiry of a valid token, a node delays that token's request by one measurement. If it reaches no two peers, it refuses the request after 1.5 s, even for the status. With correct clocks, only expired tokens are affected.
- **Test:** `token_validity::isolated_node_accepts_no_token_that_has_expired_during_its_suspension`.
