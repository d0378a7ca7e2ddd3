# B442: a purged history came back, and for good after a rebuild

- **Finder:** an independent tester (a model).
- **Symptom:** A collection with a retention purged 1,500 refs while two replicas were down. When they returned and another node stopped, the changes were listed again, and so was a failed write. A rebuild gave them three holders.
- **Cause:** The horizon register drops refs beyond 32 KiB. Their entries then counted as purged only while the same three replicas answered that they lack them.
- **Fix:** A replica archives each dropped horizon in the log record of the register's change. The voters of that change had the horizon, so every majority and every seat copy includes it. One such answer hides and deletes an entry.
- **Rejected options:** Refusing a listing with an undecided entry would refuse retained values whenever two replicas are down. More registers would keep every purged name in memory. The absence of an entry on one up-to-date replica proves nothing, because it may have missed the update.
- **Cost:** Cluster version 8. One row per dropped ref until the repository is purged. After a purge with a retention, each listing reads three voters. The horizons that 0.7.0 has dropped are gone, so such a purge must be repeated.
- **Tests:** `sequences::retention::truncation_of_more_refs_than_the_register_holds_applies_to_every_majority`.
