# Simulating whole nodes

Whole nodes run under one seed with their real storage: its files are on a tmpfs, and its threads become coroutines. There is
no second implementation of the storage. A schedule costs about one CPU-second. The first 200 schedules on the rewritten
membership code found three permanent stalls, and each of seven faults of release 0.1.0 is found again when its fix is reverted.

## Problem

The protocol simulation takes epochs from an oracle and assumes that every rollback is detected. All wrong answers of 0.1.0 were
in the code around it: membership, recovery, `init` and the history.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Simulate only the sans-IO `membership` crate | Fastest, but it omits the seat copy, where one of the three stalls was. |
| A storage trait with an implementation in memory | The first plan. It duplicates the index and the collector, and needs further traits for the witness and the damaged directories. Erasure, the disk reserve and the packed tier were added at the same time, and each would have been written twice. With the real storage, they needed five lines of options. |
| The real storage without threads, with `sync` and `index` steps that the simulation calls | Each thread's loop needs a second form, and a collection runs as one step, so it races with nothing. |
| The real storage, with a coroutine per thread | One file, `storage/src/scheduler.rs`, wraps condition variables, sleeps, long locks and clocks. A node pays one thread-local read per wait, wakeup and log write; that cost was not measured. |

Killing a process drops its tasks, which unwinds its coroutines. The release profile aborts on a panic, hence the `simulation` profile.
An image is a copy of the directory between two task polls. Two appends in one poll would always share a frame, so under a
virtual scheduler the log cuts its first frame at a random length.

The clients record the history format of `refquorum check`, whose checker judges it. A loss beyond the fault model ends the
history, and a new one begins after the recovery, with the refs as they are then.

## Determinism

| Source | Remedy |
| --- | --- |
| `tokio::select!` starts at a random branch | Clippy forbids the function that the macro calls without `biased;`. |
| A `watch` channel wakes its receivers in a random order. Seeding tokio needs `tokio_unstable` in every build. | A small executor sorts the ready tasks and picks one by the seed. It also provides kills, pauses and stalls. |
| Hash order in `list_replicas` | 17 of 160 seeds differed between two runs; none after sorting the list. |

## Defects found

The seeds belong to earlier generators.

| Found by | Defect | Fix |
| --- | --- | --- |
| 5 of 200 schedules, of which one was traced | The history copy requested the same page for ever from a member without data. Group 0 never regained its majority. | An empty response ends that source. |
| 2 of 200 | One lost connection made a merge skip a repository, which also voided the node's intact replica of it. After three such skips it was refused for ever, and `cluster recover` listed no group. | The occupancy records that the old replica is intact, and a recovery counts per repository. |
| 1 of 200 | The only surviving node had no seat in group 0 and was in nobody's `peers`, so it never offered its map. | Any node offers it while it sees no voter of group 0. |
| 5 of 1,000 | Index damage that a start found after the storage had opened ended the process instead of restarting it. | The request to restart takes precedence. |

With the membership code of 0.1.0, patched to run here, 34 of 1,000 schedules gave wrong answers and 28 did not recover; only some were traced. Without
rollbacks and recoveries, 8 of 1,000 lost history, and none did after the history's rewrite.

## Wrong guesses

- **Independent random faults are enough.** With them, 800 schedules found neither the restored image that votes nor the backup
  that survives a recovery. The first needs a partition, an image, a commit, a restoration and a change of sides in that order.
  `episodes.rs` now has such sequences, with random nodes and timing. Seeds 5 and 22 then found the two faults.
- **mimalloc would make schedules cheaper.** The system time of 50 schedules rose from 10 to 21 s, at equal user time.
- **A schedule that takes two minutes has deadlocked.** The first such report came from a machine that was out of memory; the seed
  takes 3 s. The watchdog now counts its own ticks.
