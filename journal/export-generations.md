# Exports as chains of immutable generations

## Problem

An export replaced `OWNER/NAME.bundle`, so each way in which the cluster's state could be worse than the backup's needed its own rule:
a reused name (B51), an overlapping export (B190), an unfinished restore (B185, B245, B248). B249 had no possible rule: after a lossy recovery, a
repository looks like one after a forced push, and the next export overwrote the only copy of the lost commits.

## Decision

An export only adds, and only `repo prune-exports` deletes. [backups.md](../docs/backups.md) has the format.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Commit point | The rename of a synced directory | A manifest beside its files, which leaves files without an owner |
| Key | The name, with the id in each manifest | The id: `--at` asks what a name meant at a time, and every restore changes the id. A rename therefore costs a full generation. |
| Refs | A file of changes | All refs in each generation: about 1.5 MB for 20,000 branches. The bundle's header alone, which cannot express a deletion. |
| Objects | A list of bundles, whose headers the export writes | `git bundle create`, which drops a new ref to an old commit. Bare packs, which `git clone` cannot read. |
| End of a chain | 256 generations, or increments larger than the first generation and 1 MiB | Merging generations in the pruning, which would rewrite the only copy |
| Erasure | An opaque `erasure_version` of the repository | The erasure count alone: a recovery can lower it, and the next erasure repeats the value. A new chain at each forced push, which agents cause all the time. |
| Files of 0.6.0 | Linked unparsed into a generation, and then unlinked | Renames, which need a reader for each intermediate state. A conversion, which fails for damaged files. A kill between the two steps yields a duplicate generation. |

A bundle is a text header before a pack, and a manifest lists any number of them with checksums. An export that copies a node's segments can therefore write one bundle per segment
in this format. Further lists of files, such as LFS objects, fit beside `bundles`.

## Clocks

Numbers order generations, but `--keep` needs times. With only the local clock, an export dated a year early makes all earlier generations look superseded for a year, and a pruning that
runs a year ahead deletes everything but the newest chain. Clamping each time to its predecessor's fixes neither, and one time in the future would spread to all later generations. Measuring from the
newest generation is safe, but never prunes an idle repository, so it is only the rule without a cluster. With one, an export takes the later of two clocks and a pruning the earlier.

## Wrong guesses

- Excluding the parent's ref values seemed enough. After a forced update of the only branch, the clone has none of them, and a test's increment had 101,302 bytes instead of under 3,000. The export now excludes every
  value of the chain that the clone has. If a forced update leaves none reachable, the increment still has the whole history.
- The first bundles listed every excluded commit as a prerequisite, which is 43 bytes per branch in each generation. They now list the boundary.

An independent review (a model) found three more:

- A name without a generation at `--at` seemed not to have existed then. A pruning produces the same state, and the restore exited with 0 without that repository. The lowest number cannot
  reveal a pruned generation 0, so the manifest has `has_predecessor`.
- A generation without a parent seemed to have only reachable objects. An interrupted export of 0.6.0 leaves two bundles, and the erasure procedure kept the unlisted one in an `unchanged` generation 0.
- The commands for stock Git were tested with `sh -e` and unpadded numbers. With `last=00000010`, the shell searched from generation 8 and restored a deleted branch. A missing generation gave an empty repository and exit status 0.

## Cost

This project's history (948 commits, 16 MB), a local five-node cluster, and a busy 32-core machine. The commands of 0.6.0 (release build) and of this change (optimized debug build) ran alternately against one cluster.

| Seconds | 0.6.0 | Generations |
| --- | --- | --- |
| First export | 0.93, 1.14, 1.03 | 1.13, 1.04, 1.19 |
| Export after one commit | 0.85, 0.92, 0.92; writes 16 MB | 0.75, 0.77, 0.78; writes 5 KB |
| Unchanged export | 0.04, 0.06, 0.06 | 0.08, 0.07, 0.10 |
| Restore | 1.26, 1.38, 1.52 | 1.47, 1.51, 1.61 |
| Import, now with the search for LFS pointers | 1.08, 1.10, 1.29 | 1.35, 1.25, 1.59 |

Each run reads the cluster's status once, for its time. A changed repository is still cloned in full, and every export reads its whole current chain.
