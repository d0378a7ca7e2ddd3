# Exports without a clone, and restores as one pack

## Problem

An export cloned each changed repository in full, and packed it again. A restore indexed each bundle with Git, and packed it again.
The target is 150 MB/s per node, and a second export that reads at most twice the new bytes from the cluster.

## Decision

An export lists the refs, sends one thin fetch with the chain's values as haves, and streams the pack into the bundle. It then concatenates
the chain's packs, and runs the cluster's own `index_pack` on them with an empty store. A restore into a repository without refs pushes one pack.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Verification | Every hash and link of the chain, in the process | Only the pack's checksum, as in the draft 280ae9d0: a node that omits an object would produce a valid file that cannot be restored. `git index-pack` and `rev-list`, which need a process per bundle. |
| Bases and links of an increment | Index the chain again | An index file per generation. It would make the verification proportional to the changes, but is a new format, with an estimated 60 bytes per object where the objects of a history have 140. Not built. |
| An increment that fails the verification | A new chain | A failure, which would repeat in every run if the old chain is the cause |
| Unreachable objects in a restore | Mark from the refs, copy the marked entries, and encode a delta whole if its base is unmarked | The plain concatenation of the draft, which makes a discarded commit fetchable again. Git for every longer chain. |
| Open files | A copy of the chain in one file | All bundles open, which is 2,048 descriptors for 8 jobs |
| Consistency of refs and settings | Read the settings before and after the listing | A check after the transfer, which needed a second token, and failed a long export for a change that it did not include |

The export of a first generation checks that it has no unreachable object, so its restore sends the bundle unparsed. The cluster validates it.

## Figures

`scripts/measure_backups.sh`, release builds, five nodes with TLS and the client on one 32-core AMD EPYC machine. Three alternating runs, in seconds.

| Data | Step | 559d3663 | e7deda84 | MB/s, median |
| --- | --- | --- | --- | --- |
| 1 MiB blobs, 252 MB | export | 4.47, 4.65, 4.39 | 1.44, 1.23, 1.15 | 56 to 205 |
| | restore | 4.99, 4.64, 4.69 | 2.64, 2.62, 2.79 | 54 to 95 |
| 8 repositories of 20 KB blobs, 258 MB | export | 1.20, 1.12, 1.25 | 0.56, 0.50, 0.50 | 215 to 517 |
| | restore | 1.95, 1.74, 1.90 | 1.23, 1.07, 1.26 | 136 to 210 |
| 10,000 commits of 300-byte files, 20 MB | export | 4.31, 4.17, 4.83 | 2.76, 2.64, 2.84 | 4.6 to 7.1 |
| | export after 100 commits | 1.87, 1.92, 1.87 | 0.67, 0.66, 0.66 | |
| | restore of generation 1 | 3.24, 3.30, 3.20 | 1.14, 1.08, 1.13 | 6.1 to 17 |
| | restore of generation 2 | 3.23, 3.30, 3.33 | 2.79, 2.66, 2.62 | 6.0 to 7.5 |
| 100 repositories, 5.5 MB | export | 1.82, 2.00, 2.02 | 0.43, 0.50, 0.53 | 2.8 to 11 |
| | restore | 1.30, 1.47, 1.45 | 0.99, 0.96, 1.00 | 3.8 to 5.6 |

The second export fetched what it wrote, 196 KB instead of 20 MB. Git's thin pack of those commits has 315 KB. For 100 merges of this project, it wrote 4.1 MB, against Git's 3.6.

## Limits

- **Small objects miss the target by far.** Their cost is per object: an estimated 140,000 objects are resolved and hashed in the 0.66 s of the second export, which bounds
  any verified copy of that history at about 30 MB/s per job. Marking and rewriting are single-threaded, and by subtraction add about 0.9 s to the restore of generation 2.
  Recording in `index_pack` which objects are linked would replace the marking of an export, because a graph without cycles is reachable from its unlinked objects.
- **One large repository restores at 95 MB/s.** Five replicas wrote to the same disk here. The split between the upload, the validation and the writes was not profiled.
- **Every export still reads its whole current chain** from the export directory for the checksums, and asks the cluster about every repository.
  An export that follows the event feed must not take an empty page for its end.
- A repeated import of a URL clones it in full, also with `--fast-forward`.

## Settings

The manifest, the comparison for `unchanged` and the restore each listed the settings by hand, and all three lacked `allow_fsck_errors`. They now share `RecordedSettings`,
and the patterns from `MutableSettings` to the restore are exhaustive. The one step without a type, the JSON between node and client, has a test that reads the settings from the OpenAPI document.

## Wrong guesses

- Concatenating the packs of a chain seemed a complete restore. It is one only while no ref has been forced or deleted.
- Git seemed needed to verify the objects that `index_pack` rejects. The only such objects that Git can clone have a mode above 177777, which a node rejects at every check level.
