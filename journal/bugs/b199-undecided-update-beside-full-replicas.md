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
