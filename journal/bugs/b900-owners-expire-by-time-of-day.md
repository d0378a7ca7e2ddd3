# B900: after a jump of the time of day, a keyed duplicate commits again in a later repository

- **Status:** fixed. It needed cluster version 8.
- **Finder:** an independent tester (a model).
- **Symptom:** A keyed commit got 201, and its repository was renamed and replaced. After all clocks had jumped by 26 hours, the duplicate committed in the new repository.
- **Cause:** The former owners of a name and their receipts expired by the cluster time. The time of day also decided whether a keyed 404 renewed its entry in that list.
- **Fix:** The list has a register age. An owner is dropped once three replicas have had the list's value for 25 hours of running time. A receipt is ignored once the same holds for its register. The dates only select when to ask for these proofs. Every keyed 404 changes the list.
- **Cost:** Each change of the list restarts the age of all its owners, so a name that changes its repository daily keeps 15 former ones, and each keyed write searches them all. A purge restarts the age of the receipts that it archives, so an old key binds the next repository for about 25 more hours. A keyed 404 takes two catalog writes. A node reads a list with former owners again every 10 minutes.
- **Tests:** The simulation `keyed_write_keeps_its_outcome_after_a_jump_of_all_clocks`, and `receipt_owners::tests`.
- **Also suspected:** A delayed attempt in a deleted repository could end the present owner. [B454](b454-keyed-duplicate-in-later-repository.md) had fixed that, and `delayed_attempt_does_not_end_a_later_owner` now tests it.
