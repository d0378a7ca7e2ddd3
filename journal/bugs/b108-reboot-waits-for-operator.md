# B108: after reboots, intact replicas wait for an operator

Open for a power loss, because no safe fix exists without state outside the restored image. After an orderly shutdown,
[the peers hold such state](../shutdown-tickets.md). A second tester checked the argument.

- **Finder:** an independent tester (a model).
- **Symptom:** with two nodes down and a third rebooted, or with one down and four rebooted, the group refuses requests until the absent nodes return or are declared lost.
- **Cause:** a rebooted node cannot tell its disk from a restored image of the whole machine.
- **Why no rule of the nodes can fix it:** take the nodes A to E, of which E is down and the others have rebooted.
  1. In one execution nothing else has happened, and the fix would have to answer a read.
  2. In another, images of A and B are taken at that same state, with C and D off. A, B and E acknowledge an update, E stops, and A and B are restored.

  A to D have the same bytes and receive the same messages in both, so they give the same answer. In the second it is stale, with only two replicas lost,
  which breaks the promises of durability and of current reads. With D and E down and only A rebooted, one restored image of A is enough: A, D and E acknowledge the update.
- **Rejected:** declaring the absent node lost after a timeout gives that stale answer. A durable witness needs a monotonic counter outside the image,
  such as a TPM's, which a virtual machine's snapshot can restore too. A setting that trusts the disk is the operator's declaration made in advance.
- **Also rejected:** trusting a record of an orderly shutdown in `mark_file`. A machine is usually imaged while it is shut down, and an image of the whole machine
  includes that file with the record. In execution 2, let the images follow an orderly shutdown: the later start clears the record, the restoration brings it back, and the node
  votes without the update. A node cannot tell whether its `mark_file` was left out of the image, and by default it lies beside the configuration. Today an included file only
  weakens a detection beyond the fault model; with this rule, one restored image would give a stale answer.
- **Change:** the `Recovery` guarantee now says when a rebooted replica counts as intact, as the fault table and `docs/membership.md` already did.
