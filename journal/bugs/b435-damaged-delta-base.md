# B435: a replica voted for a push whose delta base was damaged there

- **Finder:** an independent tester (a model).
- **Symptom:** With two replicas down, a push edited or renamed a file whose blob had undetected damage on a third. It was acknowledged, and the loss of the other two disks lost the commit.
- **Cause:** An insertion checked only that its prerequisites were present.
- **Fix:** Each insertion checks the CRCs of its prerequisites and external delta bases, with their chains, and records damage, which delays the vote until the repair. The validation lists the stored objects that a pack links at a new path, and the coordinator appends them to the prerequisites of the manifest and to the `attached_oids` of the transaction. No format changes.
- **Rejected options, none measured:** A verification only while three replicas vote needs knowledge that no voter has. A verification of each link of a new tree reads every file of a directory for each push to it. A verification of the closure costs each push a traversal. Unchanged entries, and those within a moved directory, therefore remain with the scrub.
- **Cost:** Not timed. Each replica reads the chains of the bases of a push, typically those of the trees on its paths. A small push keeps its two round trips, unless it relies on more than 32 MiB; it is then replicated before its transaction, so that no reader waits for the verification.
- **Tests:** `damaged_duplicates::vote_follows_the_repair_of_a_delta_base` and the three tests of a moved file; `refquorum-storage`, `duplicates::insertion_records_damage_in_the_chain_of_a_delta_base`.

## Still open

An independent tester (a model) lost an acknowledged value with this fix, as in release 0.7.0 (P1, P3). Two replicas are down, a blob has undetected damage on a third, and the disks of
the other two voters are then lost. The push renames the blob's directory, adds another file to that directory, or creates a tag without a pack. None of these reads the blob.

Options, none measured:

- Each voter verifies the closure of the new value. Only this covers all three cases, and it costs each push a read of the repository.
- The coordinator requests that verification only if it gets fewer than five votes. A small push then stays cheap while all replicas run, but needs a new message and a third round trip otherwise.
- A node scrubs the objects first that fewer than five replicas have. This shortens the exposure without ending it.
- Verifying the entries of each changed or moved directory covers two of the cases, but neither a tag nor a blob elsewhere in the tree.
