# B141: a proxied commit got 504 although it was known to have committed

- **Finder:** an independent tester (a model).
- **Symptom:** 504 after the coordinator was killed, with the commit on the ref.
- **Cause:** A settled claim gave only the names of refs, and the answer needs the commit and its tree.
- **Fix:** It gives the new values, and the proxying node reads the tree from a replica.
- **Cost:** One read after a failover. If that fails too, the answer is still 504, and names the commit.
- **Test:** `outcomes::acknowledges_a_settled_commit`.
