# Incremental exports, and transfers without Git processes

A repository above 4 MiB is exported as a bare repository that receives one pack per run. A smaller one is a bundle that the command
writes, checks and restores by itself. One commit to a 650 MB repository now writes 0.3 MB instead of all of it.

## Problem

Each changed repository was cloned and bundled again. That took two minutes for Git's own history, and 70 ms of CPU time for a
repository of three commits, nearly all of it in process starts.

## Options for a large repository

| Option | Verdict |
| --- | --- |
| Append to the bundle | The refs and the object count precede the objects, so the file cannot be extended, and not atomically. Not built. |
| A chain of bundles | `git clone NAME.bundle` would return an old state without an error, or fail. Not built. |
| A bare repository, updated by `git fetch` | Writes a file per ref, so a crash leaves no single view. Not built. |
| A bare repository with `git index-pack` and one `packed-refs` | Chosen. Git tries the suffix `.git`, so the released `git clone NAME.bundle` finds `NAME.bundle.git`. |

The first version sent only the old ref values as haves. After a forced push the cluster ignored the replaced value, and sent the
whole repository again. The request now adds 4,096 recent ancestors of the replaced values.

## Measurements

Single runs on five nodes, on 22 shared cores with a load average of 50 to 110. The wall times vary by a factor of two; compare the CPU times of the
command, which include its Git processes.

| Operation | Before: wall, CPU seconds | After: wall, CPU seconds |
| --- | --- | --- |
| Git's history (869,118 objects, 4,512 refs, 621 MB): import | 121 and 131, 25 and 19 | 87, 27 |
| First export, while the nodes pack | 116, 112 | 170, 78 |
| Export after one commit | 236, 127; writes 673 MB | 0.58, 0.14; writes 0.29 MB |
| 1,000 repositories of three commits: export | 33, 71 | 6.1, 5.0 |
| The same, unchanged | 3.2, 4.6 | 2.2, 1.2 |
| The same, restore | 21, 45 | 8.0, 3.3 |

With `--jobs 64`, the last three took 4.0, 2.1 and 6.2 s. The first export has not gained: it now downloads the pack before `git index-pack` starts.

## Imports

For Git's history, `git pack-objects` took 32 CPU seconds. 12 were a delta search that changed no byte of the pack, and 16 the traversal, on one core.
An import of a packed source now skips the search, and lists slices of the commits in up to eight processes. A clone from a URL is sent as it arrived.
Sending a local source's packs as they are would save the rest, but would also import their unreachable objects.

An import is still far from the disk's speed. The called node spends about 50 CPU seconds on this pack. It resolves the deltas on up to 16 threads instead of four,
whose own gain was not measured, but the upload, the scan of the pack and its insertion follow each other on one core. A tiny local repository still needs a clone and three more commands.
