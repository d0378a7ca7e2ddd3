# B962: machines that boot over 5 minutes before the others discard their shutdown tickets

- **Status:** open. It is the cost of the fix of [B511](b511-pending-tickets-block-complete-groups.md).
- **Finder:** a review of the code (by a model).
- **Symptom:** A cluster is shut down in order, and one node stays absent. The members of group 0 boot over 5 minutes before the others. Groups of the absent node then wait for it or for `declare-lost`, as after a power loss. Nothing is lost.
- **Cause:** The first machines discard their tickets to serve the groups whose members all run. Their new continuity ids refuse the tickets of the later ones.
- **Why no timeout fixes it:** The first machines have the same state whether the others boot later or never. Without a discard, they refuse for ever the groups that a power loss would restore, which is B511.
- **Rejected option:** Granting under the previous continuity id lets an image redeem twice ([B512](b512-late-nodes-cannot-redeem.md)).
- **Tests:** the expected failure `boot_order_tests::first_machines_keep_their_tickets_after_the_long_timeout`.
