# Push capacity of one repository

The target is 16,000 POSTs/s with a p99 under 50 ms, with five nodes, the delay proxy and the generator on one 32-core VM. The rate is
reached. The near sites meet the latency in some runs with `--prebuild`, and the far site in none. Figures are from `bench --post-only --read-rate 0 --push-rate RATE` for 6 or 8 s, as root, on an
otherwise idle AMD EPYC VM, unless they say otherwise. Its host was shared: the guest lost up to 4 cores in some runs.

## The limit

| resource | per push | at 16,000/s |
| --- | --- | --- |
| Round trips | Two near ones without a held ballot, and one more to the far site | 2.4 ms near and 27.4 ms far, with a sync |
| Pack | 6.7 KB on average, of about 7 objects | 540 MB/s to the one disk; 430 MB/s through TLS and the proxy |
| Messages | 20, or 21 frames as counted | 330,000/s |
| Sequential work | Every replica runs every push on one thread | At most 62 µs per push |
| CPU | 60 to 80 µs of validation and five appends | The machine allows about 1.4 ms: threads queued for cores from 22 to 24 busy ones |

## Where the time went

Timestamps at each stage, on a loaded machine, showed replica batches of 12 to 22 ms, and a push passes through six. The replica's thread
ran for half of the time and waited for a core for a third. It was switched out 1,600 times a second, and its profile showed the object
store's lock as the main cause.

| change | effect |
| --- | --- |
| A summary of name lengths and depth omits most searches of an overlap query | Not measured alone; such searches were about 8% of all samples |
| A replica above 4,000 writes/s gets a thread and spaces its batches; a far coordinator delegates | At 8,000/s: 19.2 to 16.8 cores, near p99 36 to 22 ms. At 12,000/s: near p99 261 to 88 ms. The ceiling rose only from 11,600 to 12,400/s |
| A task encodes and sends the thread's messages; the replica keeps recent pins instead of taking the store's lock; at most 192 events per batch | With the storage's cheaper index: 14,000/s held, and the thread went from 49 to 40 µs per push |
| Spinning before blocking on the store's lock | With pinned cores, on a loaded machine: the workers' context switches fell from 50,000 to 23,000/s at 10,000 pushes/s |
| Packs are written once ([write-once.md](write-once.md)) | 790 MB/s at 16,000/s, against 1,150 MB/s at 14,000/s |

Single runs at 14,000/s compared the scheduling options:

| option | near p50 | near p99 | far p99 | cores | decision |
| --- | --- | --- | --- | --- | --- |
| None | 22 | 72 | 102 | 23.6 | A second run, on a busier host, refused 4.5% |
| Frame, replica, log, proxy and sender threads at nice -10 | 17 | 47 | 81 | 23.6 | Kept, except for the generator's senders |
| Five cores per node, and seven for the rest | 18 | 42 | 74 | 21.4 | `dev up --cores-per-node`, which pins only the nodes |
| One core for each replica thread | 19 | 53 | 89 | 23.9 | Dropped |
| `SCHED_IDLE` for builders, index and blocking threads | 23 | 93 | 131 | 23.8 | Dropped: large pushes took 2.5 s |
| 4 workers instead of 6 | 21 | 48 | 85 | 23.6 | Unchanged |
| 12 workers | 23 | 79 | 130 | 24.0 | Unchanged |

## First result

All runs at 16,000/s, in the order in which they ran, at `b752b33`. No answer was wrong.

| cores | answered/s | refused | near p50 | near p99 | far p99 | seconds that the vCPUs waited for the host |
| --- | --- | --- | --- | --- | --- | --- |
| Shared | 14,900 | 5.6% | 243 | 692 | miss | 18 |
| Five per node | 14,300 | 5.5% | 141 | 1,212 | miss | 38 |
| Shared | 15,800 | 0 | 48 | 291 | 379 | 10 |
| Five per node | 15,700 | 0 | 39 | 218 | 247 | 1.3 |
| Shared | 16,000 | 0 | 33 | 102 | 142 | 0.7 |
| Five per node | 16,000 | 0 | 26 | 126 | 101 | 0.3 |

Of 19,000/s offered, 16,400 were answered. The main job's near p99 was 6.3 ms on the same machine. A push costs 1.49 ms: workers 460 µs,
frame threads 250, the generator 280, replicas 185, the index 125, the proxy 85, the log 60, and the blocking threads 40. The profile is flat.

A far p99 under 50 ms needs a near p99 under about 20 ms, because the far site adds 25 ms and two more batches. At 8,000/s the near
p99 was 22 ms and the far p99 53 ms, before the later changes.

## What sets the p99 under the ceiling

A diagnostic build timed each stage and read every thread's `schedstat`. Each row below is one run at 16,400/s, with the two near sites'
p99 apart. At `6f4195d`, for 8 s, in the order in which they ran on a new VM:

| variant | cores lost to the host | near p50 | east, west p99 | CPU per push | workers' wait for a core, per push |
| --- | --- | --- | --- | --- | --- |
| None | 2.2 | 690 | 1,475, 1,696 | 1,404 µs | 1,075 µs |
| None | 1.4 | 66 | 202, 261 | 1,426 | 873 |
| Data directories in memory | 6.6 | 170 | 1,155, 1,393 | 1,315 | 1,020 |
| No pack above 100 KB | 0.2 | 28 | 75, 86 | 1,385 | 526 |
| `MIMALLOC_PURGE_DELAY=-1` | 0.1 | 42 | 346, 348 | 1,446 | 694 |
| `MIMALLOC_ALLOW_THP=0` | 0.1 | 190 | 844, 926 | 1,453 | 920 |
| 12,000/s | 0 | 14 | 24, 25 | 1,659 | 256 |
| Five cores per node | 0 | 26 | 88, 94 | 1,365 | 703 |
| None | 0 | 26 | 78, 69 | 1,411 | 542 |

- **The first runs on a new VM are much slower.** The likely cause is that the host backs guest memory on first use, and a run fills over
  5 GB of page cache. On another VM of this kind, zeroing new pages took 7 to 17% of all samples, and arbitrary events of the replica took 10 ms.
  Later measurements first wrote up to 90 GB to `/dev/shm` and deleted it.
- **The cores are not all busy.** Six to eight stay idle while threads wait in run queues, and a push costs less CPU time as the rate
  rises, because its batches grow. Latency is the price of that.
- **The disk is not the limit.** The two syncs of a vote took 1.2 and 0.6 ms at the median, and 5 and 3 ms at the p99.
- **The object store's lock still blocked.** At 11,000/s on a loaded machine, most context switches on locks were on the overlay's.

The changes, with CPU time per push on all five nodes from `perf record --call-graph dwarf` at 12,000/s. The two profiles ran on a loaded
machine, so differences of a few microseconds are noise.

| change | effect alone |
| --- | --- |
| `bench --prebuild`: the generator builds its packs before the load | Its builders took 216 µs. In one build and VM, the near p50 fell from 27 to 19 ms, and the workers' wait from 608 to 286 µs. The nodes used most of the freed time for smaller batches: the total fell only from 1,463 to 1,370 µs |
| Overlay slots of 32 bytes that point into their record; the indexer updates the entry cache and frees packs outside the lock | Insertion on the four other replicas 22 to 15 µs, eviction 18 to 14 µs |
| A lookup holds the overlay's lock for one probe, and takes it again only to cache a result; the pin table, the memtable and the event queue spin before they yield | Lookups of delta bases 47 to 38 µs. The effect of spinning was not measured alone |
| The duplicate check takes the index's view once per pack | None: 46 and 47 µs. Its time is cache misses in the Bloom filters |
| Batches at most 0.5 ms apart, instead of 1 ms | Near p50 from 19 to 15 ms, for about 10 µs. At 1.5 ms it was 22 ms, for 30 µs less |
| State values are serialized into a `Vec` instead of a `SmallVec` | Not measured alone; that function took 9 µs |

Scheduling options with `--prebuild` and batches 1 ms apart, for 6 s each. No push was refused, and no answer was wrong.

| option | near p50 | east, west p99 | far p99 | decision |
| --- | --- | --- | --- | --- |
| None, three runs | 19 to 20 | 143, 47; 172, 55; 39, 41 | 138, 161, 70 | |
| Hot workers at nice 0 instead of 5 | 18 | 108, 39 | 104 | Unchanged |
| Frame, replica, log, proxy and hot worker threads at nice 0 | 19 | 141, 35 | 139 | Nice -10 makes no visible difference here |
| Time slices of 100 µs for the threads at nice -10 | 20 | 354, 45 | 179 | Dropped. It halves the log's and the proxy's wait for a core |
| `SCHED_FIFO` for those threads | 16 | 31, 31 | 60 | The best run. Not adopted: it needs a privilege, and a long batch could starve the other threads |
| Batches 0.5 ms apart | 15 | 88, 37 | 139 | Kept |
| Batches 1.5 ms apart | 22 | 126, 52 | 129 | Dropped |
| Five cores per node | 19 | 41, 40 | 79 | Optional, as before |
| 4 workers instead of 6 | 20 | 53, 55 | 84 | Unchanged |

No alternating comparison of the final code with `6f4195d` was run.

In seven of the first eight runs the east's p99 was two to eight times the west's, with one replica batch of 31 to 85 ms. The cause was not found.
It is not uneven delegation, because the near nodes sent equal numbers of frames, and no tombstone purge is due in this load.

### Savings that were estimated and not built

Validation took 185 µs in these profiles: 60 to inflate and hash the pack, and about 100 to look up, read and apply its delta bases. SHA-1 with collision
detection already uses the CPU's SHA instructions, and takes about 25 µs. TLS takes about 15 µs on all nodes together.

| idea | saving | why not |
| --- | --- | --- |
| Check only a pack's leaves for duplicates: the store is closed under links, so an object that links to an absent one is absent | 35 µs | It changes the peer format, and an error would allow a delta cycle |
| Omit from barrier replies the changes that the requester already has. Each node now gets every change again from each peer | 40 µs, and events of 2 ms | It needs a change of the protocol's cursors |
| Send the response's headers together with the report | About 20 µs | libcurl would then repeat a POST whose connection closes |

## Isolation

Admission is per repository. A repository's validations use all workers but one and 12 of 16 permits for larger packs, and during a
lasting overload a push is refused without waiting. Beside a repository that was offered 20,000/s, another had no miss, but a near
whole-push p99 of 188 ms and a lookup p99 of 77 ms. The cores, the disk and the peer connections have no share per repository.

## Wrong guesses

- That fewer system calls would raise the ceiling. Spacing cut latency below it, but at the ceiling batches were already long.
- That the generator allocates a compressor per object. The library already reuses them. Compression is 45% of its time, and
  precompressed text was not tried because it would change the load.

## The delay proxy's p99

With the whole measurement under `chrt -f 1`, an idle 1 ms link had a p99 of 1.06 ms and a 25 ms link 25.12 ms. Beside a bulk transfer
they had 1.07 to 1.10 and 25.09 ms, against 1.20 and 25.6 to 25.8 ms at nice -10. At 200,000 messages/s the near p99 was still 1.49 ms.
A real-time policy was not adopted: its effect on the nodes that share the cores was not measured.

## The profile with endorsements

One profile of 6e78c259 at 7,000 POSTs/s, without LTO on a shared machine, suggests that the replica's thread limits the rate, rather than the task that inserts the packs.
The thread took 87 µs per push, and the task 42, of which insertion was 18. Of the thread's time, 19% built and appended records (6% for events), and 14% looked up registers.
