# B881: small bursts of fast reads slowed all catch-up

- **Status:** fixed. The fix of B401 caused it, so no release has it.
- **Finder:** an independent tester (a model).
- **Symptom:** With 60 reads every 3 s at the far node, each answered in about 40 ms, a returning site caught up on 43 repositories a second instead of over 2,000.
- **Cause:** Congestion was inferred from the reads in progress and the recent successes. After idleness there are no successes, so any 33 concurrent reads counted as 5 s of congestion.
- **Fix:** A node reports congestion only when one of those reads has taken over 100 ms, or when its limit refuses one.
- **Cost:** Two readings of the clock per read with a permit. The report comes one slow read later.
- **Tests:** `replica_host::client_reads::tests::reports_congestion_for_a_burst_only_once_a_read_has_been_slow`.
