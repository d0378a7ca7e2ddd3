# B1186: the copy of an update's objects ignores a replica that returns during it

- **Status:** open.
- **Finder:** a developer (a model), as the remainder of [B1090](b1090-purge-ignores-returned-replica.md).
- **Symptom:** A large push begins while two replicas are down, and one of them returns. If another replica then stops, the push is refused. If its copy stalls, the push waits, by the code for 2 hours. Three healthy replicas run in both cases.
- **Cause:** `replicate_objects` lists the responsive replicas once.
- **Erasures:** Their steps do the same in `call_voters`. That breaks no promise, because an erasure needs every node, and must be repeated if one has stopped or stalled.
- **Option, not tried:** Add the peers that become responsive, as `read_on_majority` does.
- **Tests:** The expected failures are `sequences::availability::push_uses_a_returned_replica_instead_of_a_stopped_one` and `push_uses_a_returned_replica_instead_of_a_stalled_one`.
