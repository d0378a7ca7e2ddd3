# Performance of earlier versions

These figures were not repeated on the current version. [`docs/performance.md`](../docs/performance.md) has the current ones.

Every figure has fsync, tokens, peer TLS and the site delays on, and every answer checked. Latency runs from the scheduled
send time, in ms. A list of values has one per run, in order; a single value is a single run. A near figure is that of the slower near
site. [benchmarks.md](../docs/benchmarks.md) defines the load. The commands below follow `refquorum bench`, and end in `--dir DIR` for the cluster
of `refquorum dev up`. The nodes ran as root, so their frame and log threads had nice -10, as under the systemd unit; without that, the
main job's figures were the same. Clients use plain HTTP unless HTTPS is stated.

The first five rows of the main job are from version 0.3.0, and [the large tree](#a-large-tree) is from 0.2.0. The other figures, stock Git's in the first table
included, are from 0.1.0 with half of the default index cache, or from before it if they are marked †. **Those of the earlier versions were not measured again**, and 0.3.0 is slower in three ways:

- Every write has one more barrier. In alternating runs of the main job, the median push went from 4.8, 4.9 and 4.6 ms in 0.2.0 to 6.7, 6.7 and 6.6 near, and from 53 to 79 far.
- Git opens a second connection for a push, which the generator's figures do not show.
- A base pack serves only its exact tree, so the figures of repeated depth-1 clones hold only while the branch does not move.

| machine | description |
| --- | --- |
| A | An otherwise idle 32-core AMD EPYC VM with one disk, for five nodes, the delay proxy and the generator. Its host is shared. For the lists of three, 24 to 40 GB were first written to `/dev/shm` and deleted, because the first use of a VM's memory is slow. |
| B | Separate VMs with a tunnelled network, which adds 2 ms or more and takes about half of each machine's CPU time. |

Stock Git is 2.47 with `http-backend` and reftable, unreplicated and without delays (`--stock-git DIR`).

## The main job

`--duration 15s` on A: 400 pushes/s and 40,000 reads/s on 20,000 branches. Stock Git got 40 pushes/s and 400 reads/s.

| measure | target | measured | limit | stock Git | |
| --- | --- | --- | --- | --- | --- |
| Whole push p99, near | 4.5 | 9.3, 8.5, 8.5 | 3.4: three round trips and a sync | 209, 210, 204 | **missed** |
| Whole push p99, far | 60 | 81.4, 81.4, 80.9 | 75.4 | | **missed** |
| POST p99, far | 35 | 54.3, 54.5, 54.3 | 50.4 | 158, 158, 159 | **missed** |
| Ref read p99, near | 5 | 2.8, 2.8, 2.7 | 1 | 10, 10, 10 | met |
| Ref read p99, far | 30 | 27.5, 27.3, 27.3 | 25 | | met |
| Whole push p99, 25 ms between all sites (`dev up --near-rtt 25ms`) | 60 | 55.3, 54.8, 55.0 | 50.4 | | met |
| Whole push p99, near, `--unscoped` | 25 | 22.5, 22.4, 23.4 | 3.4, and 1.5 MB of refs | | met |
| Real `git push`, near, against a server that does no work (`--git-clients 2`) | 1.3 times | 1.16, 1.12, 1.14 times | 1 | | met |
| The same, far | 1.3 times | 2.6, 2.7, 2.7 times | 2.5 to 2.6: two far round trips | | **missed** |

In 0.2.0 a node uses 1.8 cores and about 450 MiB. An unscoped push at the far site has a median of 64
and a p99 of 77 to 79. The generator inflates and checks all 20,000 refs within that time.

A scoped push has a near median of 4.1, 3.8 and 4.0 ms at 100, 20,000 and 1,000,000 refs, and a p99 of 5.8, 4.7 and 6.9
(`api --parts ref-counts`)†. For its p99 beside clones and large pushes, see [Isolation](#isolation).

## A large tree

`--large --commits 40000 --warm-up 20s --duration 20s` on A over HTTPS: the main job on 300,000 files, with a depth-1 clone per second and a blobless one every 10 s.
The host withheld 0.5 to 1.4 cores on average. The generator sent late by 18 to 93 ms at the 99th percentile, and had no free connection for 17,000 to 41,000 requests per run.

| measure | target | measured | |
| --- | --- | --- | --- |
| Whole push p99, near | 6 | 15.5, 13.6, 17.4 | **missed** |
| Whole push p99, far | 55 | 64, 60, 68 | **missed** |
| Ref read p99, near | 5 | 123, 34, 225 | **missed** |
| Slowest of 17 to 19 depth-1 clones, after a node's first | 1,000 | 878, 585, 968 | met |

A node's CPU seconds per clone with about 600,000 commits, over HTTPS, in one run on a busy machine. Stock Git had bitmaps and a commit graph, and wrote to `/dev/null`.

| clone | size | target | measured | stock Git | |
| --- | --- | --- | --- | --- | --- |
| Full | 806 MB | Half of Git's | 9.4 | 4.7 | **missed** |
| Blobless | 339 MB | The same | 2.8 | 5.2 | **missed** |
| Treeless | 117 MB | The same | 0.54 | 0.80 | **missed** |
| Depth 1, a node's first | 286 MB | | 29 | 133 | |
| Depth 1, repeated | 286 MB | A twentieth of Git's | 0.63 | 133 | met |

## Faults

Whole push p99 through the other nodes, on A, from `--duration 40s --fault-gap 2s --fault pause:west-1@2s+5s --fault kill:east-2@10s+5s
--fault partition:west-2@18s+4s --fault partition:west@25s+7s --fault pause:far-1@35s+4s`. No push through them was refused.

| fault | target | near | far | slowest | |
| --- | --- | --- | --- | --- | --- |
| A near node is paused | 1.5 times healthy; none above 250 | 7.4, 6.9, 8.3 | 55, 54, 56 | 57 | met |
| A near node is killed | The same | 6.3, 6.2, 7.0 | 54, 54, 55 | 59 | met |
| A near node is cut off | The same | 6.4, 6.9, 6.9 | 56, 54, 55 | 67 | met |
| The far node is paused | 1.2 times healthy | 5.9, 6.0, 6.2 | | 9 | met |
| The 0.03 to 0.4 s in which one of them returns | 1.5 times healthy | 6 to 22 | 54 to 149 | 149 | **missed** |
| A near site is cut off, from the first moment | 60 | 54.5, 54.8, 72.2 | 57.6, 55.6, 55.3 | 181 | met far, and near in two runs of three |

A returning node runs all requests that queued for it at once, and proxies them while it catches up; a restarted one also reads its log from
the shared disk. Such a window has too few pushes for a percentile, so its figure is the slowest push. Pushes through the returned node itself take
up to 248 ms until it has caught up. On B, the return from a pause has 1.7 to 2.4 times the healthy p99, and the other returns at most 1.3 times. At 7,500 pushes/s
on B, a site that returns answers only 55 to 75% of its pushes for 20 s or more. [`returning-replicas.md`](returning-replicas.md) has the traces and the changes.

![Push latency per site and second while each node is paused, killed and cut off in turn](faults.svg)

The plot is one run of `--fault-each pause,kill,partition --fault-length 4s --fault-gap 3s` on A. While a node was down, the near p99 through
the other nodes was 5.4 to 14.4 ms, and above 10 in three of the 15 faults. The slowest push took 200 ms, and none was refused.

| scenario | target | measured | |
| --- | --- | --- | --- |
| Far pause of 30 s: near p99 | 1.2 times healthy | 6.3, 6.1, 6.1 | met |
| The same: time until the replica answers from its own copy | 2 s | 0.8, 0.9, 0.7 s† | met |
| Far pause of 10 minutes: near p99; peak memory of a near node; the same time† | 1.2 times healthy; bounded | 6.5; 891 MiB; 5.3 s, during which it proxies | met |
| An erased node is ready again (`--fault erase:NODE...`) | | 1.9 s near, 2.7 s far†; 11.5 and 14.4 s at 7,000 pushes/s† | |
| `race --rounds 40`: losers' p99 | 250 | near 28, 29, 29; far 83, 82, 80 | met |
| `race`: other refs' near p99 | 25 | 12.2, 11.7, 12.5 | met |
| `race`: wins of east, west and far; peak memory | Every site; bounded | 13 to 23, 10 to 20, 7; 518 MiB | met |
| `cleanup`: loss, garbage | None; removed | None; removed on every node | met |
| `cleanup`: near p99 | 2 times healthy | 1.4, 1.6, 1.2 times | met |

A requested collection is paced, so the phase of `cleanup` lasts about twice as long as its 10,000 resumed pushes.

`churn` creates and deletes a million names in 47 s. A node's memory levels off at about 460 MiB, and a full listing takes 2 to 3 ms before and after. Each purge of
tombstones delays the writes in its directory, so its deletions have a p99 of 210 to 220 ms, and take at most 453.

## One hour

One run of `--duration 1h --report-interval 5m --collect-afterwards` on A, after `dev up --set retention=1m`. Each node finished 16 or 17 collections,
and none of the 147 million requests was a miss. The index cache had 128 MiB; the default of 256 MiB adds an estimated 170 MiB of memory.

| measure | target | measured | |
| --- | --- | --- | --- |
| Near whole push p99 of the last five minutes against the first | 1.2 times | 7.6 against 14.3 | met |
| Resident memory per node | 2 GB | At most 1,306 MiB, and 1,262 after half an hour | met |
| Disk per node against the live data | Proportional | 4.0 to 4.3 GB against 2.6 to 2.7 | met |

The host was busy in the first five minutes. In the six intervals in which it withheld at most 0.1 cores, the p99 was 6.5 to 7.6, so the last is 1.17 times the best.
In three of the other six it exceeded 10. [`long-run.md`](long-run.md) has each interval.

## Capacity

Runs of 10 s on A. The read rates come with 400 pushes/s, whose near p99 was 10 to 13 ms.

| measure | target | answers/s | near p99 | far p99 | |
| --- | --- | --- | --- | --- | --- |
| JSON lookups (`--read-rate 400000 --read-mix lookup=1`) | 400,000 | 407,500, 402,600, 400,100 | 360, 301, 67 | 151, 132, 79 | met |
| The same for 8 s, on a faster host | | 400,000, 400,200, 400,000 | 28, 17, 12 | 56, 45, 38 | |
| `ls-refs` (`--read-mix no-op=1`) | 400,000 | 399,100, 399,800, 398,400 | 389, 462, 366 | 888, 1,056, 933 | all answered, with a standing queue |
| POSTs into one repository (`--post-only --read-rate 0 --push-rate 16400`) | 16,000 at a p99 of 50 | 16,040, 15,950, 15,630 | 223, 239, 561 | 214, 237, misses | p99 **missed** |
| The same with `--prebuild 13s` | | 16,140, 16,280, 16,200 | 72, 103, 208 | 117, 124, 141 | p99 **missed** |
| The same, also with `dev up --cores-per-node 5` | | 16,190, 16,210, 16,260 | 179, 74, 71 | 129, 95, 93 | p99 **missed** |
| The same, against stock Git's 122, 122, 127 | 100 times | 123 times or more | | | met |

The POST rates leave out the pushes above 64 KB, about 1.5% of those offered. With `--prebuild`, their near median is 20 to 30 ms. At 12,000/s the near
p99 was 25 ms†. No read rate here keeps the main job's read p99 of 5 ms.

Both capacities end at the machine's CPU. At 400,000 reads/s the nodes use 15 to 16 cores for lookups and 17 for `ls-refs`, and the generator 8. More than
half of that is the kernel's TCP work, and the limit is 10 to 16 µs per read against 39 measured. The reader threads are then over 80% busy, so the tail depends on the host.
A push costs 1.4 ms on five nodes and the generator, against a limit of 80 µs and five appends. The profile is flat, and the latency is time spent waiting for a core.
[`read-capacity.md`](read-capacity.md) and [`push-capacity.md`](push-capacity.md) have the profiles and the attempts.

## Fetch

Fetches per second of server CPU, from `fetch --duration 2s --branches 2000 --pushes 300 --rounds 5` on A†. The first two columns are just after 300 pushes.
The others follow a collection and restart, or Git's repack with bitmaps.

| fetch | target | pushed | stock Git | compacted | stock Git | |
| --- | --- | --- | --- | --- | --- | --- |
| No-op | | 2,700, 2,690, 2,720 | 219, 229, 234 | 2,620, 2,650, 2,550 | 229, 232, 221 | |
| One commit | 20 times | 3,650, 3,280, 3,500 | 84, 85, 83 | 3,320, 3,350, 3,080 | 101, 104, 100 | met |
| Depth 1 | 2 times | 80, 87, 89 | 0.59, 0.51, 0.54 | 84, 87, 78 | 1.9, 2.0, 1.5 | met |
| Full clone, repeated | 1 time | 78, 81, 80 | 0.84, 0.81, 0.78 | 75, 79, 59 | 11.0, 11.1, 10.8 | met |
| Full clone, a node's first | 1 time | 13.2, 15.2, 16.1 | 0.89, 0.89, 0.89 | 11.9, 12.5, 13.5 | 14.3, 11.1, 12.5 | met in two runs of three |
| All 2,000 branches | 1 time | 16.7, 14.3, 15.6 | 0.87, 0.86, 0.83 | 14.3, 13.2, 11.9 | 10.0, 7.1, 8.3 | met |
| 200 clients, one new commit | | 4,760, 4,550, 5,000 | 100, 101, 100 | 5,260, 5,560, 5,000 | 97, 95, 97 | |

The 200 clients have a p99 of 7.3 to 8.5 ms near and 31 ms far, against Git's 83 to 93. Clone packs are 0.98 to 1.11 times the size of Git's. One-commit packs are 0.82 to 0.98
times when compacted and 1.05 to 1.36 times when pushed, but the two sides had different seeds.

A repository of 74 MB had one run of `fetch --duration 1s --branches 500 --files 40000 --commits 4000 --pushes 200 --rounds 3 --seed 7` on each side. As multiples of Git's:

| state | no-op | one commit | depth 1 | first full | repeated full | 200 clients | pack sizes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Pushed | 12 | 37 | 9.3 | 3.5 | 9.3 | 51 | 1.00 to 1.04 |
| Compacted | 12 | 31 | 6.5 | 1.2 | 3.4 | 56 | 0.53 to 1.01 |

A node's first clone of curl (`--import PATH`, on a loaded machine) runs at 0.47 to 0.50 against Git's 0.72 to 0.76, which **misses** the target. It has to traverse
the history, where Git has bitmaps; see [`inventory-clones.md`](inventory-clones.md).

A 1 GB push of a million objects adds 167 to 188 MB to a node, and its clone 208 to 230 MB, at a target of 256 MB
(`BLOB_COUNT=1000000 cargo test --test integration one_gigabyte -- --ignored`, three runs).

## Isolation

`isolation --branches 5000 --files 1000 --commits 50 --large-pushes 4 --duration 3s --warm-up 1s` on A: the main job's near p99 beside a load on another repository.

| other load | whole push | ref read |
| --- | --- | --- |
| None | 6.2, 6.4, 6.3 | 2.9, 2.7, 2.7 |
| Pushes of 50 MB in a row | 7.8, 7.7, 7.1 | 3.6, 3.2, 3.2 |
| 16 clones of 50 MB at a time | 18, 17, 17 | 130, 153, 136 |
| 700,000 lookups/s offered | 18, 14, 13 | 305, 278, 147 |
| 30,000 POSTs/s offered, of which 8,600 to 10,700 were answered | 97, 125, 58 | 173, 487, 454 |

No request of the main job was refused. Large pushes add about 1 ms, and the continuous clones **miss** the target of no effect. The last three loads saturate the machine, and at
40,000 reads/s the main job counts as [hot](../docs/api.md#overload) itself, so its reads share their threads with the other hot repository's.

A lighter repository, with 200 pushes/s and 4,000 reads/s, on nodes with two cores each that the other load saturates ([command](../docs/benchmarks.md#scenarios)). None of its requests was a miss.

| other load | whole push | ref read | the other repository's answers/s |
| --- | --- | --- | --- |
| None | 5.0, 5.0, 5.1 | 2.4, 2.4, 2.6 | |
| 16 clones of 50 MB at a time | 14, 13, 15 | 11, 6.2, 6.5 | |
| 300,000 lookups/s offered | 9.2, 9.3, 8.1 | 3.2, 3.6, 3.1 | 199,000 to 211,000 |
| 14,000 POSTs/s offered | 36, 34, 32 | 21, 17, 20 | 7,600 to 8,000 |

A repository with hot writes pays for this with 10 to 20% of its throughput while any other has requests.

## JSON routes

Medians from `api` on A†.

| route | near | far |
| --- | --- | --- |
| Small file, small tree, commit, history, token | 1.4 to 1.7 | 26 |
| File of 4 MB; tree of 5,000 entries | 6.7; 4.7 | 31; 29 |
| Transaction of one ref; of 5,000 refs | 2.2; 326 | 28; 387 |
| Small commit creation; its retry; a push's POST | 2.8; 1.8; 2.4 | 28; 26; 28 |
| Repository creation; rename; deletion | 3.4; 15; 6.7 | 52; 212; 105 |
| Listing of 10 repositories; of 1,000 | 9; 54 | 81; 266 |
| From an acknowledgement to the last of about 20,000 long polls | 19 to 36 at any site | |

## Many repositories and nodes

`fleet --restart --idle 90s` on A: 4 million repositories on five nodes, in two runs on a busy host. Only the last row had the default index cache; the others had half of it.

| measure | target | measured | |
| --- | --- | --- | --- |
| Creations with a first push, per second | 5,000 | 9,550, 9,490 | met |
| Disk per repository and node | | 1.81 KB | |
| Resident memory per node | None per idle repository | 1.6 GiB at the end of the creation; about 255 MiB after a restart | met |
| Restart to ready, with a warm page cache | 5 s | 2.0, 3.9 s | met |
| Near lookup p99, cold against warm | Within 5 ms | 5.4 against 2.9; 4.7 against 3.0 | met |
| CPU without requests† | None per repository | 1.1 cores for a minute after the creation, then 0.02 | met |
| Zipf traffic of 1,000 POSTs/s and 20,000 reads/s, near p99 | | POST 9 to 10, lookup 5 to 6 | |

With half of the default index cache, that traffic [overloads the nodes](long-run.md#the-smaller-index-cache-was-a-mistake). With `--size-spread`, 4 million repositories do not fit the disk of A.
400,000 were created at 7,970/s and took 7.2 KB each. Their cold lookups had a near p99 of 13.7 against 3.1 warm, and the Zipf traffic 8.9 for POSTs and 7.5 for lookups.

Five idle nodes exchange 250 KB/s, whether they are empty or hold 1.2 million repositories.

On B, with the same 100 four-core machines for each size, and `fleet` traffic of one push per 20 reads, in two passes. Each row is the highest rate that had a near
lookup p99 under 250 ms. The rates rose in steps of 500 reads/s per node, so each ratio is uncertain by about ten points.

| nodes | reads/s | pushes/s | near lookup p99 | cores of a node's process | per node, against 10 nodes | the monorepo's near push p99, beside 2,000 reads/s per node |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 44,850 | 2,240 | 193, 193 | 1.45 | | 140 |
| 30 | 104,500 | 5,230 | 208, 188 | 1.3 | 78% | 140 |
| 100 | 297,800 | 14,900 | 243, 218 | 1.2 | 66%; the target of 80% is **missed** | 260 |

The process uses the same CPU time per operation at each size. In a large cluster the packets go to more peers and are batched less, and these machines' tunnel
charges for each.

The events below ran once at 100 nodes with 1.6 GB each, 200,000 reads/s, 10,000 pushes/s and the monorepo. A `repo verify` of all repositories ran beside them.
The p99 is that of lookups and pushes in the worst 10 s. No answer was wrong.

| event | full redundancy after | moved, against the minimum | fleet p99 | monorepo p99 | misses: fleet, monorepo |
| --- | --- | --- | --- | --- | --- |
| None | | | 170, 217 | 314, 485 | 0, 0 |
| A node is lost and replaced | 16 s from the `replace` call | 1.10 times | 324, 238 | 1,677, 650 | 227, 36 |
| Ten nodes are added | 28 s | 1.01 times | 216, 209 | 385, 506 | 107, 2 |
| A near site is cut off for 30 s: the other's clients | | | 140, 164 | 130, 228 | 0, 0 |
| It returns: its own clients | It votes within 2 s, and has 95% after 14 s | About 1.1 times | 1,151, 1,058 | misses | 5,831, 980 |

With ten nodes on A, the monorepo's near push p99 in the worst second was 14 ms while a node was added, 53 ms during a drain, and 73 ms while all of its
seats moved to dedicated nodes†.

At 1,000 nodes the cluster map has about 100 KB, planning a change takes at most 14 ms, and heartbeats take 0.04 cores per node. The commands and all runs on B are in
[`separate-machines.md`](separate-machines.md).

## Commit 853a03f, shortly before 0.6.0

Three runs of the main job alternated with 0.2.0. A whole push had a median of 6.9 ms near and 79 to 80 far, against 4.7 to 4.9 and 53.
Its p99 was 11 to 12 and 106, against 6.2 to 9.3 and 55 to 61. The p99 of a near read was 3.0, 2.9 and 50, against 2.8 to 3.2.
