# Push capacity of one repository

The target is 16,000 POSTs/s with a p99 under 50 ms, with five nodes, the delay proxy and the generator on one 32-core VM. The rate is
reached and the latency is not. Figures are from `bench --post-only --read-rate 0 --push-rate RATE` for 6 or 8 s, as root, on an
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

## Result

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
