# B631 (open): a keyed ref transaction takes effect after its repetition got 409

- **Finder:** an independent tester (a model).
- **Symptom:** The first attempt of a deletion waits in a paused node, and its repetition gets 409 because the branch is absent. After the creation of the branch, the first attempt deletes it.
- **Cause:** The rejection of a ref write leaves no receipt. B452 made only those of catalog requests final.
- **Options, none tried:** A receipt of the rejection in the register of the ref would fail the delayed attempt. But each loser of a race would then write that register, fail the transaction of the next winner, and evict the receipts of committed requests.
- **Workaround:** After a timeout or 504, take a rejection as the result of that attempt alone.
