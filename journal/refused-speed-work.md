# The speed and feature work that was taken back

Commit 8122040 holds work on top of the release 8affc08 that failed CI in two membership tests, and whose diff nobody had reviewed. Commit 6480e96
restores the released tree. The commit has its own journal entries. These figures are from its authors' notes: mostly single runs on a loaded machine, without LTO.

| Tried | Measured |
| --- | --- |
| A scheduler and event loops | Near push p99 7.3 to 7.6 ms against 7.5 to 7.7; node CPU 7.8 cores against 10.2. One repository's push capacity fell by 19%, and the remedy was not measured. |
| A commit graph and background base packs | On a million commits, a full clone of `main` took 1.7 CPU-s against Git's 11. A clone of all 20,000 branches took 18 against 8.2. |
| Streamed large packs | A 1 MB push took 24 ms near instead of 46, and 95 far instead of 208. |
| Cells, placement by load, node-pair barriers | At 100 nodes, 1.5 times the release's throughput, but 2,851 missed requests at a node loss against 25. Creating a repository took 2 to 3 times the CPU of 0.1.0. |
| An event feed, server-side landing, settings, service tokens | Event delay p99 30 to 47 ms. Landing throughput was never measured. |

Its notes named these defects that the release has too: a damaged last copy that never settles (B105), a resumed snapshot (B33), a write while both clocks stop (B66),
too-deep trees (B49), a long read whose entry moves (B46), an exceeded `max_stored_size` (B120), and an erasure that fails beside a former holder of the group.
