# 100 nodes and 4 million repositories

## Question

Does a node of 100 serve 90% of what a node of 10 serves at equal p99, with 4 million repositories? Is the monorepo's p99 within 1.5 times that on its
own nodes? What do a node's loss and a site's return cost at that load, and does listing one owner take 100 ms?

One machine cannot answer it. [The earlier runs](separate-machines.md#what-limits-a-large-cluster) found equal CPU time per operation at 10 and 100 nodes, and a loss of a
third in the packets between machines. Cells and the routing table are meant to reduce those packets, and 100 loaded nodes need about 270 cores.

## Answer

| measure | target | result |
| --- | --- | --- |
| Reads per node at a near p99 of 250 ms, clients that call a replica | 90% | **Missed:** 67% and 80%. The CPU time per request is equal. |
| The same, clients that call any node of their site | 90% | **Missed:** 100 nodes exceeded that p99 at the lowest rate, 250 reads per node. 10 nodes reached about 500. |
| The monorepo's p99 beside the fleet | 1.5 times | **Missed:** 1.5, 2.6 and 3.0 times |
| Node triples whose loss stops a repository | 3% | 2.9%, counted from the routing table |
| Listing one owner, near median | 100 ms | **Missed:** 225 to 276 ms for 20 repositories, and 650 to 860 ms for 990 |

No answer was wrong, apart from one pass that a script error made invalid. **The machines were badly disturbed,** so the latencies and rates are far worse than those of the earlier runs, and cannot be compared with them.

## Method

- **Build.** 9e1edab9: 559d3663 with the first commit of cells and repair limits (e11c3bf1), the listing change below, and three additions to `bench fleet` (`--steps`, `--routes` and histograms in its report).
  It predates the ranking of replicas by load and latency.
- **Machines.** 100 nodes with 4 AMD EPYC cores and 16 GiB, in sites of 40, 40 and 20. The least round trip is 2 ms, and 25 ms to the far site. The network is a user-space tunnel on each machine's own cores.
  50 other machines with 3 cores generate the fleet's load, and three with 4 cores the monorepo's. Clients use plain HTTP. Tokens, peer TLS and fsync are on.
- **Steal time.** The hosts withheld 0.7 of a node's 4 cores on average, over 1 core on 24 machines, and 2.4 on the worst. Those machines probably decide every p99 here.
- **Two sizes on the same machines.** Each machine ran two processes: a node of one cluster of 100, and a node of one of ten clusters of 10. The load alternated between them, so both have the same slow machines.
  All have `group_count = 4096`. The cluster of 100 has five cells, and a node shares groups with 19 peers.
- **Repositories.** The cluster of 100 had 4,013,011, nearly all with one commit. The load covered 3,480,000 of them. The clusters of 10 had 3,774,904 together, because their creation was stopped after 215 s.
  A node of 100 had a median of 232 MB of index, 235 MB of objects and 1.0 GiB of resident memory.
- **Load.** Open loop, Zipf's law over each generator's own repositories, 1% clones, and one POST per 20 reads. A step has 3 s of warm-up and 7 s of measurement, or 8 s in pass 1. A **routed** client calls one of the repository's replicas in its site,
  by `GET /cluster/routes`. The others call **any** node of their site.
- **Percentiles** are those of the merged histograms of all generators, in ms. The generators used at most 1.3 of their 3 cores. The p99 of their send lag was 1 to 2 ms for the median one, and up to 68 ms for the worst.

```sh
refquorum bench fleet --cluster SITE.json --seed N --repositories 80000 --idle 0s --routes routes.json --concurrency 80 --steps 0:0:any
refquorum bench fleet ... --skip-creation --start-at T --steps 1000:7:routed,1000:7:any    # one generator per two nodes
```

## 10 and 100 nodes

Each cell lists the passes in its row. Frames and cores are per node, from the first of them.

| clients | reads per node | nodes | passes | near read p50 | near read p99 | near POST p99 | far read p99 | misses | cores: process, machine | frames/s | write cycle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| routed | 250 | 10 | 2 | 10 | 131 | 180 | 103 | 0 | 0.42, 1.00 | 2,170 | 0.9 |
| | | 100 | 2 | 13 | 160 | 228 | 114 | 0 | 0.41, 0.99 | 2,110 | 5.3 |
| | 500 | 10 | 1, 2, 3 | 10, 11, 13 | 191, 142, 183 | 252, 173, 228 | 121, 110, 114 | 0, 0, 0 | 0.60, 1.25 | 4,400 | 1.0, 1.1, 1.2 |
| | | 100 | 2, 3 | 16, 18 | 202, 219 | 257, 301 | 180, 191 | 0, 0 | 0.59, 1.26 | 4,230 | 6.2, 9.1 |
| | 1,000 | 10 | 1, 2, 3 | 12, 12, 13 | 262, 267, 326 | 295, 301, 360 | 173, 160, 145 | 0, 3, 0 | 0.84, 1.59 | 8,970 | 1.3, 1.3, 1.5 |
| | | 100 | 2, 3 | 19, 26 | 389, 397 | 447, 474 | 242, 295 | 106, 0 | 0.84, 1.58 | 8,580 | 8.1, 11.3 |
| | 1,500 | 10 | 1 | 13 | 1,788 | miss | 465 | 8,207 | 1.05, 1.80 | 14,190 | 1.4 |
| any | 250 | 10 | 2, 3 | 13, 16 | 169, 166 | 206, 215 | 107, 110 | 0, 0 | 0.46, 1.08 | 2,380 | 1.0, 1.1 |
| | | 100 | 2, 3 | 53, 75 | 421, 651 | 602, 705 | 301, 332 | 0, 1 | 0.60, 1.22 | 3,560 | 9.2, 12.7 |
| | 500 | 10 | 1, 2, 3 | 17, 15, 18 | 912, 202, 262 | 1,047, 219, 278 | 295, 126, 136 | 534, 0, 0 | 0.70, 1.40 | 6,800 | 1.0, 1.1, 1.5 |
| | | 100 | 2, 3 | 74, 92 | 1,134, 778 | 1,588, 1,047 | 474, 651 | 0, 0 | 0.94, 1.73 | 8,500 | 11.2, 15.4 |
| | 1,000 | 10 | 1, 2 | 17, 18 | 405, 733 | 382, 763 | 332, 219 | 0, 119 | 0.92, 1.68 | 10,100 | 1.3, 1.4 |
| | | 100 | 2 | 169 | miss | miss | 2,876 | 6,954 | 1.41, 2.36 | 19,950 | 18.8 |
| | 1,500 | 10 | 1 | 30 | miss | miss | miss | 52,600 | 1.28, 2.03 | 22,930 | 1.6 |

The ratios of the routed clients interpolate between 500 and 1,000 reads per node: 628 against 932 in pass 2, and 587 against 734 in pass 3. Two passes of 7 s leave each uncertain by more than ten points.

- **With cells and routed clients, no cost per request grows with the cluster.** At 1,000 reads in pass 2, CPU time, frames, packets (8,470 and 8,340 a second) and log syncs (201 and 205) are equal within 4%. The gain of cells alone was not measured.
- **The write cycle still follows the size of the cluster.** Its limit is 0.2 ms for each of the 99 peers, although a node of a cell exchanges votes with 19. On these machines it was 5 to 11 ms instead of 1,
  and saved no packets. It probably explains the 3 to 13 ms that the median has more. A limit from the 19 peers would be 3.8 ms. That was not tried, because unrouted clients still spread a node's frames over its whole site, and the result needs another run.
- **Cells do not help clients that call any node.** 95% of their requests are proxied instead of 50%, and wait for two more write cycles. The node also sends 1.5 to 1.9 times the frames of a node of 10, of which proxying explains little.
  The rest are probably barriers, which are repeated after 5 ms and two round trips.
- **Routing is the largest gain measured:** at 100 nodes and 500 reads per node, a p99 of 202 and 219 ms instead of 1,134 and 778, with a third less CPU time.

## The monorepo

The small repository, with 400 whole pushes and 40,000 reads a second, sent to its five replicas in the cluster of 100. Its group was chosen for the least steal time. The fleet alternated between no load and 1,000 routed reads per node, in steps of 6 s.
"Its own nodes" are therefore those five while the fleet is idle. A dedication was not measured, nor the large repository.

| fleet | near whole push p50 | near whole push p99 | far whole push p99 | near read p99 | misses | worst send lag p99 |
| --- | --- | --- | --- | --- | --- | --- |
| idle | 58, 77, 40 | 252, 219, 105 | 267, 405, 346 | 119, 126, 81 | 0, 0, 0 | 3, 46, 1 |
| loaded | 110, 156, 97 | 389, 567, 319 | 272, 651, 430 | 313, 474, 346 | 0, 5, 20 | 7, 88, 51 |

The busiest node used 2.0 to 2.9 of its 4 cores without the fleet, so these nodes are too small for both loads.

## A node's loss and a site's return

One run of 168 s, with 100,000 routed reads and 5,000 pushes a second, and the monorepo at 320 pushes and 8,000 reads. No client called the destroyed node, and the west's clients kept calling the west. A p99 is that of the worst 6 s.

| event | duration | data | east: read p99, misses | west: read p99, misses | monorepo in the east: whole push p99, misses |
| --- | --- | --- | --- | --- | --- |
| None | | | 367, 0 | 237, 0 | 367, 0 |
| An eastern machine with a seat of the monorepo is destroyed, and `replace` is called 8 s later | 90% of its 204 seats were refilled 26 s after the call. | See below | 968, 161 | 346, 0 | 438, 27 |
| The west is cut off for 20 s | | | 503, 59 | All refused | miss, 2,340 |
| The west is connected again | No miss in the west from the first interval after it, 3.5 s later | The west fetched about 155 MB | 503, 45 | 438, 0 after that | 545, 66 |
| The west shuts down with tickets | | | 332, 115 | All refused | 123, 0 |
| The west starts 20 s later | All but one seat of the cluster voted after 11 s. | No seat was copied to it; it fetched 187 MB | **miss, 6,002** | miss, 20,347 | 651, 14 |

- **A returning site causes refusals in the healthy one.** In the 12 s after the start, the east missed 1.2% of its requests, mostly as "no quorum", and the far site 179. The east's nodes sent three times as many frames as
  before, and the two that sent most, 30,000 a second, had 1.6 cores of steal time. The cause was not traced. The end of the partition did not have this effect.
- **The repair copied 1.8 times the entries of the lost node:** 737,000, where a node holds about 400,000. It spreads over all 39 nodes of the site, and the seats then move back into their cell.
  It copied 1.5 GB, including the growing monorepo, where the node had held 0.8 GB. All 39 nodes failed `/readyz` at once for several seconds. The map settled 132 s after the call, with the two other faults in between.
- **The monorepo's 2,340 misses, and 599 at the far site, came from overlapping faults.** One seat was still joining 44 s after the call, when the west was cut off. The refusals name the destroyed node and a western one,
  so that seat was the monorepo's, and its group had two voters. It served again within 6 s.

## Listing an owner

`repo list OWNER` read the sorted pages, and then scanned the ids of all owners for renames. Among 4 million, that scan covered 282 of 4,096 groups in 8.2 s, so the command would take about two minutes.
The server already determines whether a rename can have hidden a repository from one page. It now reports that as `is_complete`, and the command omits the scan if the only page has it.
An owner of 1,000 names or more, and an export of several owners, still need the scan. An index of renamed repositories would remove it for all, but needs a new table and its migration.

Medians in ms on the idle cluster, of 15 calls for 20 repositories and 5 for 990. Every list was the expected one.

| repositories of the owner | `GET /repos/OWNER?limit=1000`: east, west, far | `repo list OWNER` |
| --- | --- | --- |
| 20 | 251, 256, 384 | 225, 276, 350 |
| 990 | 703, 862, 1,187 | 652, 722, 1,114 |

A listing waits for a majority of every group, and then for two reads of each name, so it follows the slowest machines. It took 13 to 32 ms for one name with ten processes on one machine, without site delays.

## What failed

- **An overloaded node did not recover while its clients retried.** The first creation ran at about 17,000 a second with 4,000 in flight. All 20 western generators then gave up after 60 s of "no quorum".
  One western node, with 1.1 cores of steal time, logged 722 of the 893 warnings, and sent 24,600 frames a second where others sent 7,500 to 13,000. The closed loops had probably collected there, as in the first series.
  Under overload, a node repeats its messages instead of refusing early. The remaining 1,080,000 repositories were created in 119 s with 880 in flight.
- **Pass 1 on 100 nodes was discarded.** The script repeated the western creations with the same seeds, which `bench fleet` rejects, and then read repositories that had never been created.
  The generators counted 2,468,436 wrong answers; the sampled ones were "not found" for those names. The west then got new seeds.
- **A rehearsal on ten other machines** had 400,000 repositories and up to 2.9 cores of steal time. At 2,000 reads per node, its near read p99 was 876 ms through any node and 295 ms routed.
  At 3,500 and 5,000 through any node it answered 2,288 and 2,578, with about 90,000 frames a second, and routed 3,286, 4,289 and, of 6,500, 5,294. A second series missed at every rate from 1,000.
  The monorepo's near whole push p99 was 112, 211 and 191 ms beside 0, 1,000 and 2,000 reads per node, and 145, 107 and 176 ms with a quarter of its reads. Listing 20 repositories took about 140 ms.
  After a western shutdown and start, the east also missed requests there, for the remaining 20 s. That rehearsal is why the two sizes share machines.

## Limits

The repositories are tiny: 4 million of them are 23 GB of objects in all copies, not 300 TB, so the repair times show coordination and not the copy rate. The steps are short, the 100-node rows have one or two passes instead of three,
and each fault ran once. Routed clients did not saturate 100 nodes. The idle process of the other size used some of each machine. Whether 90% holds on undisturbed machines is still open.
