# B271: a long jump of three clocks left valid tokens rejected

- **Finder:** a developer (a model), as the limit of [the settled time](../fresh-clocks.md#pruning-revocations).
- **Trigger:** three clocks were ahead for more than 24 hours of a node's running time, or throughout its first hour under version 7. That node committed a revocation before they returned.
- **Symptom:** every token that expired no later than a pruned entry got 401 as revoked, including admin tokens and later tokens. No revoked token became valid.
- **Cause:** the list replaced its pruned entries by their latest expiry, and a node cannot distinguish a lasting jump from downtime.
- **Fix:** [a deadline in running time](../revocation-deadlines.md), which is part of the token's id. [The log](../revocation-log.md) removed the pruning by the clocks alone above 150,000 entries.
- **Tests:** `revocation::tests` in `refquorum-membership`, and the simulation's `revocation_list_ages_by_running_time_during_a_jump`.
