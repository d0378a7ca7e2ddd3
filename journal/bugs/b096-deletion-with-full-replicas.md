# B96: the repository that filled the disks could not be deleted

- **Finder:** an independent tester (a model).
- **Symptom:** with three replicas behind on different branches, a deletion got 504, and then deletions, purges and reads got 503.
- **Cause:** a write of the root reads all refs, and a replica merged refs only with their objects. For the same reason, it could not learn what was garbage.
- **Fix:** a replica whose fetch does not fit merges the registers alone, and fetches the objects later. It votes only if it has the new and the replaced
  values, so three holders of each remain. It proxies the reads of refs whose objects it lacks.
- **Rejected:** a vote for a transaction that is ahead of the replica. Recovery relies on a voter's registers covering its read set.
- **Failed attempt:** at first such a merge forgot the replaced value, so a recovery from full replicas deleted a ref that they could read, as an independent
  tester (a model) showed. The replica now keeps that register as a fallback value (`disk_space::recovery_from_full_replicas_keeps_their_last_readable_values`).
  Its guessed version for an absent name then deleted a ref of another source (`disk_space::recovery_keeps_a_ref_whose_creation_a_full_source_has_missed`).
- **Second fix:** with two incomplete replicas and a third holder down, an update of a ref whose value they lack stayed undecided, and blocked that ref and the
  root. Heartbeats now report incomplete replicas. If one runs, or a peer is in its reserve, and at most three other replicas run, the coordinator first copies the
  old and new values to a majority, which took a small push from 43 ms in a release build to 137 ms in a development build with two full near replicas (`disk_space::refuses_an_update_whose_replaced_value_no_running_majority_can_store`). The update still stays
  undecided until a holder returns if that holder fails between the copy and its vote, or before the full replicas have tried to fetch the value.
- **Failed attempt:** that copy at first counted no replica that had merged without objects after a reboot, and refused updates for which it could vote
  (`disk_space::updates_a_ref_with_the_votes_of_full_replicas_after_their_reboot`). It also made the full replicas download the missing history at each push, as an
  independent tester (a model) showed. They are now asked after 0.5 s, unless the others are no majority.
- **Cost:** a new metadata key and a new state key. A fallback value expires with `retention` or a purge of the history.
- **Tests:** `disk_space::deletes_restores_and_collects_a_repository_that_three_replicas_cannot_store`, and the fault `FillDisks` of the protocol's simulation.
