# B28: a node that took another seat copied no history

- **Finder:** an independent tester (a model).
- **Symptom:** After seat moves and two lost disks, no node had a retained value.
- **Cause:** The copy skipped repositories with equal digests, and was otherwise incremental. Both assume that the local history is that of the new seat, but a catch-up copies no history, so the histories of seats differ.
- **Fix:** An occupancy records its seat, and forgets it when a copy for another seat begins. Data of another or an unknown seat imports the whole history of every repository.
- **Failed attempts:** None.
- **Cost:** Such a copy reads every repository, and starts again after a crash, though without fetching objects twice. Occupancies of earlier releases have no seat, so the first merge after the upgrade, as after a reboot, is of this kind; that also restores a missing holder. Added stored field.
- **Tests:** `refquorum-cluster-simulation`, `sequences::seats::node_that_takes_another_seat_copies_the_history_of_that_seat`.
