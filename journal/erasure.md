# Erasing a leaked secret

## Decision

An erasure runs two rounds on every node of the cluster. The first collects. The second collects again, rewrites the data files that
may hold dead bytes of the repository, and overwrites the log with zeros. It stores nothing extra, and costs the push path one
atomic load per log frame.

## Problem

`repo gc --retention 0s` collected on one replica per URL and reported success. A search of the data directories for the stored bytes
of a force-pushed blob still found them. They survive a collection in these locations:

| Location | Why |
| --- | --- |
| Shared data files | Compaction ignores less than 64 KiB of dead bytes. |
| Further data files | A duplicate is written with its pack but gets no index entry, so the collector never learns its file. |
| Log segments | They are recycled without being cleared, and an idle node never overwrites them. |
| Base packs | Unlinked files, which only a search of the open descriptors finds. |
| Former replicas | The removal of a group leaves dead bytes like a collection. |

## Options

These were compared by reasoning; only the chosen ones were built.

| Finding the data files | Objection |
| --- | --- |
| Those of the garbage of this collection | Misses duplicates and earlier collections, so the repetition after a failure would erase nothing. |
| An index from repository to files with dead bytes | A write per duplicate and deletion, and a pass over all files of 0.1.0. |
| **Scan the extents of the files that have dead bytes** | Time in proportion to the node, and it also rewrites files whose dead bytes belong to other repositories. |

| Clearing the log | Objection |
| --- | --- |
| Overwrite only the secret's frames | Breaks the checksums of frames that recovery needs. |
| Delete the segments and create new ones | Needs free space, and a busy writer would wait for the new segment. |
| **Zero the free segments, move the writer to one, checkpoint, zero the rest** | Writes up to the size of the log. |

A busy repository always has unreachable objects that a push in progress pins, so "no pinned garbage" is no usable condition for
success. The collection repeats until no object that was pinned garbage in its first pass has been so in every later pass.

A former replica that still retains the group is not changed: its successor may need that copy whole. The erasure waits 10 s for its
removal and then fails.

`POST .../gc` without `erase` is unchanged, because load generators call it every 400 ms while replicas are down.
