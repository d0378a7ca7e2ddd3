# B160: the replica states of a renamed repository needed a majority

- **Finder:** an independent tester (a model).
- **Symptom:** 503 for an admin's `GET /REPO/replicas` while three replicas were down.
- **Cause:** the route opened the repository. That needs no majority only on a node that has both the entry and the root.
- **Fix:** if the opening finds no majority, the node asks the replicas of the repository in the entry, without validating it.
- **Cost:** that answer follows the timeout of the opening, and can be for a name that has been deleted or renamed, as for any other repository without a majority.
- **Test:** `replica_states::every_node_lists_the_replicas_of_a_renamed_repository_without_its_majority`.
