# B261: a repository is not packed during its collection

- **Status:** partly fixed. The rest is open, and was not attempted.
- **Finder:** an independent tester (a model).
- **Symptom:** The clones of a repository become slower during its collection. A collection that began between two steps of its packing also delayed the packing of all other repositories.
- **Cause:** A collection holds `maintenance_lock` throughout, and one task packs all repositories of a node.
- **Fix:** That task only tries the lock before each step. If another task has it, the packing ends and stays due.
- **Remainder:** The marks of a collection are ranks in a census of the young tier and positions in packs, and a packing changes both. Running them together needs another design of the collector. The delay loses no data and gives no wrong answer.
- **Cost:** A postponed packing lists its commits again.
- **Tests:** `packs::postpones_a_due_packing_if_a_collection_begins_between_its_steps`. The expected failure is `packs_a_repository_during_its_collection`.
