# B763: the resolution of a name left a repository without one

- **Status:** fixed.
- **Finder:** an independent tester (a model).
- **Symptom:** One side of a divergence of 0.1.0 renames a repository to a name that the other creates. After the operator kept the second, no listing or undeletion reached the first. Keeping the first lost the refs of the created one.
- **Cause:** The names were repaired only after a recovery.
- **Fix:** Each replica that has ever stored a divergence checks the names once it has merged the resolution, and records that. It repairs the renamed repositories whose roots have the diverged name, a diverged repository itself, and those of the group that have refs but no creation. That also covers the resolutions of earlier releases.
- **Rejected option:** A record of the discarded entries on the resolving node would be lost with its disk, and earlier resolutions have none.
- **Cost:** One scan of the roots of all nodes per resolved name and replica, and one lookup in the metadata per second. A discarded creation that never had a ref gets no name.
- **Tests:** `discarded_names::tests::names_the_repository_of_a_discarded_rename_or_creation`.
