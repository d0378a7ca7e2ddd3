# B199: an update stays undecided if two replicas are full and a third fails (open)

- **Finder:** a developer (a model), as the rest of B96.
- **Symptom:** reads of the ref and listings of the repository get 503 until the third replica returns or a full one has space. No answer is wrong, and other refs stay readable.
- **Cause:** replicas A, B and C have the objects, and D and E cannot store them. A and B vote, and C fails before its vote.
- **Why no rule of recovery fixes it:** A, B, D and E cannot tell this from a run in which C voted, learned the commit from the votes of A and B, answered a read, and then failed.
  So they must not abort the transaction. To commit it, D or E would have to vote without the objects, and the loss of A and B would then lose an acknowledged value:
  C's copy is neither a vote nor a root of its collections.
- **Rejected:** a second check before the Accept only moves the window. Storing the objects in the last part of the reserve helps only if they fit, and takes the space that
  deletions need. An abort by the coordinator needs a protocol in which no acceptor learns a commit by itself, and still blocks if the failed replica is the coordinator.
  None of these was implemented.
- **Test:** `tests/known_bugs/refs/full_replicas_leave_update_undecided.py`.

## Without a failed node (fixed)

- **Finder:** an independent tester (a model).
- **Symptom:** the same, with five running nodes. C has the objects, but less than 1/16 of its reserve.
- **Cause:** the coordinator required three replicas with space for the vote, and three with the objects, but not the same three.
- **Fix:** `replicate_objects` counts a copy only on a replica with 1/4 of its reserve, by its last heartbeat. The update is otherwise refused before its proposal.
  The distance to 1/16 covers what the replica writes until the Accept arrives. A disk that loses more in that time acts as the failed replica above.
- **Cost:** an update that needs the vote of a replica between 1/16 and 1/4 of its reserve used to commit, and is now refused. A purge is not affected.
- **Test:** `refuses_an_update_whose_third_copy_is_on_a_replica_without_space_for_a_vote`.

## A certificate of three copies (not implemented)

Three replicas could durably pin the objects, the transaction could name them, and D and E could then vote without the objects. That removes the cause, but replaces the rule that every voter has
the objects, which the simulation checks as closure and durability, and whose removal is its mutation `accept-skips-objects`. It needs all of these:

| Part | Why |
| --- | --- |
| A stored pin that is a root of collections | C may collect with a retention of 0 between its copy and the Accept. |
| A protocol that releases the pin | C cannot tell a transaction that was never proposed from a delayed Accept, and no timeout may decide that. It must first fence the transaction on a majority. |
| That fence in every erasure | An abandoned pin would otherwise keep a secret, or fail the erasure. |
| Pins in seat copies, in the merge after a reboot and in recoveries | They copy only the objects of registers and votes, and a majority with D and E can have just one holder. |
| A field of the transaction, gated by the cluster version | A replica of 0.7.0 would neither pin nor vote without the objects. |
| All of them in both simulations | It changes a safety rule. |

An error in any of them loses acknowledged objects, whereas the bug gives no wrong answer and needs three replicas that are full or failed.
