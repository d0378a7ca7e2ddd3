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
- **Open:** every erasure drops the fallback values, whatever its retention, because the replica cannot tell when they were replaced.
- **Open:** with two incomplete replicas and a third holder down, an update of a ref whose value they lack stays undecided. It blocks that ref and the
  root until the holder returns or a disk has space. The coordinator would have to know which replicas hold the value.
- **Cost:** a new metadata key and a new state key. A fallback value expires with `retention` or a purge of the history.
- **Tests:** `disk_space::deletes_restores_and_collects_a_repository_that_three_replicas_cannot_store`, and the fault `FillDisks` of the protocol's simulation.
