# B96: the repository that filled the disks could not be deleted

- **Finder:** an independent tester (a model).
- **Symptom:** with three replicas behind on different branches, a deletion got 504, and then deletions, purges and reads got 503.
- **Cause:** a write of the root reads all refs, and a replica merged refs only with their objects. For the same reason, it could not learn what was garbage.
- **Fix:** a replica whose fetch does not fit merges the registers alone, and fetches the objects later. It votes only if it has the new and the replaced
  values, so three holders of each remain. It proxies the reads of refs whose objects it lacks.
- **Rejected:** a vote for a transaction that is ahead of the replica. Recovery relies on a voter's registers covering its read set.
- **Cost:** a new metadata key. If the three holders of a value are lost, which is beyond the fault model, a recovery from such a replica deletes the ref or
  returns it to a history entry, where it used to keep the older value.
- **Tests:** `disk_space::deletes_restores_and_collects_a_repository_that_three_replicas_cannot_store`, and the fault `FillDisks` of the protocol's simulation.
