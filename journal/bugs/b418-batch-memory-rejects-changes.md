# B418: changes were rejected for the memory of their batch

- **Finder:** an independent tester (a model).
- **Symptom:** After a move of 10,000 files, 31 of 60 concurrent changes got 422 for `memory_budget`.
- **Cause:** The charges of each merge stayed on the reservation of the batch.
- **Fix:** The reservation covers the largest temporary memory of one merge. A shortage ends the batch, and answers only its first change.
- **Rejected options, none measured:** A reservation per change would wait for admission while the batch holds memory.
- **Cost:** None measured.
- **Tests:** `refquorum-git`, `merge::limits::releases_the_memory_of_each_change`.
