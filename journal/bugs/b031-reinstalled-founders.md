# B31: reinstalled founders created an empty cluster

- **Finder:** an independent tester (a model).
- **Symptom:** with the later members paused, reinstalled founders created a second cluster, which answered 404 and acknowledged writes.
- **Cause:** `init` on all founders sufficed for a founding, and every reinstallation repeats it. Nothing on a reinstalled machine differs from a new one.
- **Fix:** the founding also needs `refquorum create-cluster`, once, on the first founder. Its request is a file in the data directory, which a reinstallation erases.
- **Failed attempts:** earlier releases waited `founding_delay` for a member, which helps only while one runs.
- **Cost:** a first deployment needs one more command. Existing clusters and `dev up` are unaffected. An operator who repeats `create-cluster` on reinstalled founders still gets a new cluster.
- **Tests:** `refquorum-cluster-simulation`, `sequences::seats::reinstalled_founders_wait_for_the_later_members`.
