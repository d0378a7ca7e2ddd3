# B435: a replica voted for a push whose delta base was damaged there

- **Status:** fixed for the objects that a push reads or moves, and given up for the rest of its closure.
- **Finder:** an independent tester (a model).
- **Symptom:** With two replicas down, a push edited or renamed a file whose blob had undetected damage on a third. It was acknowledged, and the loss of the other two disks lost the commit.
- **Cause:** An insertion checked only that its prerequisites were present.
- **Fix:** Each insertion checks the CRCs of its prerequisites and external delta bases, with their chains, and records damage, which delays the vote until the repair. The validation lists the stored objects that a pack links at a new path, and the coordinator appends them to the prerequisites of the manifest and to the `attached_oids` of the transaction. No format changes.
- **Rejected options, none measured:** A verification only while three replicas vote needs knowledge that no voter has. A verification of each link of a new tree reads every file of a directory for each push to it. A verification of the closure costs each push a traversal. Unchanged entries, and those within a moved directory, therefore remain with the scrub.
- **Cost:** Not timed. Each replica reads the chains of the bases of a push, typically those of the trees on its paths. A small push keeps its two round trips, unless it relies on more than 32 MiB; it is then replicated before its transaction, so that no reader waits for the verification.
- **Tests:** `damaged_duplicates::vote_follows_the_repair_of_a_delta_base` and the three tests of a moved file; `refquorum-storage`, `duplicates::insertion_records_damage_in_the_chain_of_a_delta_base`.

## Given up

An independent tester (a model) lost an acknowledged value with this fix, as in release 0.7.0 (P1, P3). Two replicas are down, a blob has undetected damage on a third, and the disks of
the other two voters are then lost. The push renames the blob's directory, adds another file to that directory, or creates a tag without a pack. None of these reads the blob.

No vote can prove three readable copies. Damage that follows a voter's last read of the blob and precedes the acknowledgement leaves every message unchanged, and gives the same loss. A verification only
moves that moment, and the loss needs faults on three of the five replicas: the push that added the blob is lost with it, and its vote was correct.

The nearest approximation is a read of the whole closure before each vote, since the damage may follow any earlier read. With two replicas down, that read took 207 to 466 ms for 5,000 files of 100 MB in
all, from the page cache, against 3 to 4 ms for a commit after the first (`unclonable-refs?audit=true`, five runs on a loaded machine). It grows with the repository, so it would exceed a transaction's 1.5 s at less than 1 GB. Ahead of
the transaction it would have no such timeout, but would still cost each push to such a repository seconds while two replicas are down. It was not built into the vote. Neither were these, which leave the bug:

- Verifying only the objects that the absent replicas lack. That set grows throughout an outage, and each push would read it again.
- Verifying the entries of each changed or moved directory. It covers neither a tag nor a blob elsewhere in the tree.
- Scrubbing those objects first. It shortens the exposure without ending it.

An independent review (a model) found the first argument sound for damage after a voter's last read. The script's damage precedes the push, so a read could detect it: that case is given up for its cost.
The expected failure is `objects_0_8/push_relies_on_damaged_unchanged_blob`.
