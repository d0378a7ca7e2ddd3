# B271: a long jump of three clocks leaves valid tokens rejected (open)

- **Finder:** a developer (a model), as the limit of [the settled time](../fresh-clocks.md#pruning-revocations).
- **Trigger:** three clocks are ahead for more than 24 hours of a node's running time, or throughout its first hour under version 7. That node commits a revocation before they return.
- **Symptom:** every token that expires no later than a pruned entry gets 401 as revoked, including admin tokens and later tokens. A token with a later expiry is valid. No revoked token becomes valid.
- **Cause:** the list replaces its pruned entries by their latest expiry, and a node cannot distinguish a lasting jump from downtime.
- **Not built:**
  - Lowering `pruned_until` when the clocks return makes the pruned tokens valid again.
  - Pruning only a full list narrows the trigger. But each revocation rewrites and broadcasts the list, which would usually have tens of thousands of entries.
  - A first window of 24 hours stops all pruning for a day after the upgrade. Two revocations per second would then exceed the limit of 150,000 entries.
- **Tests:** `keeps_valid_tokens_after_a_jump_of_two_windows` and `keeps_valid_tokens_after_a_jump_throughout_the_first_window` in `cluster_clock::settled_time`, which are expected to panic.
  Their control is `keeps_valid_tokens_after_a_jump_of_one_window`.
