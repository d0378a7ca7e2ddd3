# Separate machines

The aims were to test `fsync` with real power loss, to run the main job for an hour, and to compare 10, 30 and 100 nodes.
The runs found six defects. Four were fixed here, and other work had fixed one.

## Setup

Virtual machines with AMD EPYC processors, 4 GiB per core and Linux 7.3. Processor speed and steal time vary between them.
Their network is a user-space tunnel that runs on each machine's own cores.

- The least round trip was about 2 ms, also within a site, so the 1 ms of the targets was not available. The far site is 25 ms away.
- About 25,000 packets a second saturate a 2-core machine. refquorum then has 0.5 to 0.7 cores, and the tunnel, the
  kernel and steal time have the rest. **The figures therefore mostly measure packets per request.**
- Every row is one run. A p99 is that of the median generator in the named sites, and "a/b" adds the worst generator.
- A commit marked `~` was built before a rebase, and lacks a few of its present ancestors.

## The promise check

Five 2-core nodes, `retention = "0s"`, the mark file on another volume. A power loss kills the process and drops the
unsynced writes of the data directory's volume. A script started the processes again, as a service manager would.

    refquorum check --cluster cluster.json --duration 330s --seed N --ignore-timing

The recorder does not know external faults, so it cannot check refusal time and availability. A script listed the
unanswered requests of run 1 instead: refusals during partitions took at most 1.6 s, and ended within 0.4 s of the heal.

| run | commit | operations | faults | violations |
| --- | --- | --- | --- | --- |
| 1 | 78df79d | 253,472 | six partitions (two one-way, one partial), pauses of one and five nodes, clock jumps of +1 day and -1 h, power loss on one, two and four times on all five, 20 IOPS, a full disk | 238 |
| 2 | fb91a66 | 220,482 | clock jumps of ±20 h, power loss on all five with a different majority after it, 10% packet loss, a destroyed and replaced machine, two erased disks and a power loss 2 s later, five full disks | 2 |
| 3 | 69bcdd0~ | 223,488 | a random schedule: 9 power losses on all five and 7 on one, 13 times five full disks, pauses, 30 IOPS | 0 |
| 4 | f2ecf1a | 124,717 | 200 s with most faults of run 2, a one-way partition and a pause | 0 |

No run lost an acknowledged update or returned an old value, and every node recovered without an operator.

- Run 1: seven violations were renames that the recorder sent to the wrong route. The other 231 were `401` answers of the node
  whose clock was a day ahead, which is the lifetime of the check's tokens. Expiry follows the time of day by design, so later runs
  jumped by 20 h. Without those answers the history has no violation.
- Run 2: **a full disk answered a large push with `ng REF I/O error`**, which a client takes as a final rejection. It is now
  a refusal (69bcdd0).

## The long run

Five 4-core nodes with `retention = "5m"`, and one 4-core generator per site. Together they send 400 pushes and 40,000 reads a second.

    refquorum bench main --cluster cluster.json --site SITE --seed 3 --shard I/3 --start-at T \
        --push-rate 160 --read-rate 16000 --full-listing-rate 0.8 --clone-rate 0.4 \
        --duration 45m --report-interval 5m            # the far site sends half

**The first attempt (78df79d) collapsed in minute 22 and did not recover.** The whole push p99 in the west had gone from 69 ms
through 88 and 95 to 259 ms. One node's CPU use rose first, while it collected or compacted. The nodes then proxied reads, each
concurrent one opened a TLS connection, and P-384 handshakes took most of the CPU time of all five. bb38bf5 and b63c5f2 had
already made handshakes cheaper and limited them. The time left for a second attempt was 45 minutes.

One generator of that attempt reported a single wrong answer, "repository not found". It was still sending its backlog 19 s after
the nodes had been erased and created again for the second attempt, which is the probable cause. The report has no time for that answer.

The second attempt (69bcdd0~) had no miss and no wrong answer.

| from minute | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| whole push p99, east (ms) | 80 | 79 | 86 | 85 | 77 | 81 | 92 | 71 | 101 |
| west | 53 | 65 | 85 | 89 | 76 | 91 | 82 | 99 | 65 |
| far | 78 | 89 | 104 | 91 | 103 | 116 | 122 | 90 | 101 |
| most resident memory of a node (MiB) | 763 | 893 | 1,143 | 1,287 | 1,356 | 1,437 | 1,556 | 1,511 | 1,614 |
| mean disk use (MiB) | 1,243 | 2,189 | 2,631 | 2,804 | 3,520 | 3,672 | 3,910 | 4,350 | 4,207 |

The last interval's p99 is 1.22 to 1.30 times the first, so **the target of 1.2 is missed**. Memory stayed below 2 GB, but was still rising
by about 70 MiB per interval. Each interval had a push that took about 1.1 s; the cause was not traced.

## 10, 30 and 100 nodes

2-core nodes in the ratio 2:2:1, `group_count = 4096`, and one 2-core generator per two nodes. Each generator has 10,000
repositories of its own, so the number of hot repositories grows with the cluster. There is one push per 20 reads.

    refquorum bench fleet --cluster cluster.json --site SITE --seed N --repositories 10000 --concurrency 64 --idle 0s --duration 0s
    refquorum bench fleet ... --skip-creation --start-at T --duration 15s --read-rate R --push-rate R/20

The rows with 200 reads per node also have the monorepo, at 40 pushes and 1,000 reads a second. Its full load would
saturate five such machines.

| nodes | commit | offered reads per node | reads/s | pushes/s | near p99: lookup, POST (ms) | far p99 | cores per node: process, machine | misses |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | f2ecf1a | 200 | 1,989 | 97 | 30, 50 | 39, 68 | 0.35, 1.04 | 0 |
| | | 400 | 3,966 | 198 | 36, 61 | 56, 85 | 0.42, 1.26 | 0 |
| | | 500 | 5,006 | 246 | 53, 100 | 88, 128 | 0.45, 1.40 | 0 |
| | | 600 | 6,011 | 303 | 313, 508 | 111, 163 | 0.52, 1.61 | 0 |
| 30 | f2ecf1a | 200 | 5,592 | 277 | 50, 72 | 41, 79 | 0.36, 1.10 | 0 |
| | | 300 | 8,386 | 415 | 53, 66 | 44, 81 | 0.38, 1.22 | 0 |
| | | 400 | 11,178 | 558 | 311, 279 | 65, 110 | 0.44, 1.48 | 0 |
| | | 500 | 13,949 | 700 | 297, 410 | 184, 285 | 0.47, 1.65 | 0 |
| 100 | f2ecf1a | 200 | 18,987 | 948 | 338, 510 | 103, 162 | 0.36, 1.34 | see below |
| | | 250 | 23,814 | 1,185 | 424, 660 | 121, 185 | 0.39, 1.54 | see below |
| | | 300 | 28,272 | 1,420 | 3,899, 4,424 | 486, 643 | 0.46, 1.80 | 0.3%, and see below |
| 10 | d4ef843~ | 200 | 1,991 | 102 | 46, 84 | 121, 235 | 0.40, 1.23 | 0 |
| | | 500 | 4,967 | 242 | 589, 1,006 | 324, 533 | 0.53, 1.61 | 0 |
| | | 700 | 4,775 | 187 | miss | miss | 0.69, 1.93 | 26% |
| 100 | d4ef843~ | 200 | 20,033 | 993 | 148, 267 | 105, 197 | 0.36, 1.34 | 0 |
| | | 250 | 24,874 | 1,242 | 717, 999 | 218, 371 | 0.40, 1.59 | 1 push |
| | | 300 | 29,255 | 1,438 | miss | 965, 1,311 | 0.47, 1.87 | 1.3% |
| | | 400 | 31,063 | 1,420 | miss | miss | 0.51, 1.96 | 14% |

**The target of 80% is missed.** At a similar p99, a node of 100 served 40% (f2ecf1a) and 50% (d4ef843~) of what a node of 10 served,
and a node of 30 served 78%. At the peaks of d4ef843~ the ratio was 63%. At 200 reads per node, the process used the same CPU time in
all three clusters. Three costs grow with the cluster, and were not separated:

- 95% of the requests are proxied instead of 50%.
- A node's messages are spread over 99 connections, so fewer share a packet.
- Heartbeats alone are 3,000 packets a second: 0.06 cores in the process, and 0.4 in the machine.

The monorepo's whole push p99 was 116 and 154 ms at 10 nodes, 463 ms at 30, and 852 and 1,630 ms at 100. Creation ran at 1,200 to 1,440/s on 10
nodes, 2,860/s on 30 and 4,540 to 6,090/s on 100. Past saturation, most requests time out instead of being refused early.

In the f2ecf1a run at 100 nodes, one generator machine was lost, and two others ended their creation after 60 s of refusals. Every peer had
to reconnect to one node of their site; the cause is unknown. Those two then reported the repositories that they had never
created as wrong answers. The other 47 reported none. A lost generator machine is also missing from the rows of 30 nodes, and from a
step of 700 reads per node at 10 nodes, whose lookup p99 was 3 s.

### Defects

| defect | evidence | fix and its gain |
| --- | --- | --- |
| Proxying collapsed in a large cluster. | At 250 reads per node, 100 nodes answered 15% of the requests, and at 350 each opened 800 connections a second. A probe needed a handshake and timed out; the request was cancelled, which closed its connection, and was repeated on the next replica. | 32d6181 probes with a heartbeat. d4ef843 divides the handshake limit among the peers, and keeps the handshake of a cancelled request. Together: 3,793 to 24,874 reads/s. They were not measured apart. |
| The rebalancer drained healthy nodes. | 46 map versions and 282,000 copied entries while 100 nodes were saturated. A node that was unresponsive at one check and voting at the next counted as draining. | 1ac11df. The map stayed at version 1 under the same load. |
| A seatless node with a cached name resolved it on every request. | 12 of 50 repositories took 88 ms at the far site instead of 30 ms, every time. The first guesses, a cold replica and a repeated barrier, did not explain why the same ones stayed slow. | f2ecf1a. Far lookup p99 at 10 nodes: 121 to 39 ms. |
| An index change kept the format version. | After an upgrade in place across 9e94c4e, existing refs read as absent: 75,000 wrong answers in four runs, which were discarded. | None; no release has the older format. |

Other discarded runs: 10 nodes at 1,000 reads each collapsed with P-384 handshakes (78fd1bf) and with a probe per request (fb91a66).
One cluster never became ready, because nodes were initialized again while their old peers still ran, and took their marks as proof of a rollback.

### Membership changes at 100 nodes

d4ef843~, 500,000 small repositories, 12,500 reads and 625 pushes a second, and the monorepo. No answer was wrong. The data is small, so
the times show the overhead of coordination and not the copy rate. An entry is a repository or a name.

| event | time to five voters everywhere | moved | near p99 in the worst 10 s: lookup, POST | misses |
| --- | --- | --- | --- | --- |
| none | | | 28, 45 ms | 0 |
| A machine is destroyed, and `replace` is called 10 s later | under 2 s after the call | 205 seats, the minimum: 50,480 entries, 32 MB | 28, 44 ms | 0 |
| Ten nodes are added | 21 s | 473,596 entries, 1.03 times the expected minimum; 447 MB | 117, 214 ms | 1 unknown push |
| The west is cut off for 30 s | not measured | not measured | east: 157, 184 ms in the first 10 s, then 86, 160 ms | east and far: 1 unknown push. The west refused. |

Clients did not call the destroyed node. In the 10 s after the heal, the lookup p99 was 181 ms in the east and 1.5 s in the west.
The monorepo's whole push p99 was 63 to 91 ms before the addition, up to 1,540 ms in the 30 s after it began, and 1,049 ms after
the heal. It had one refused and one unknown request.

## Capacity

Five 8-core nodes and five generators, 12 s per run, with 400 pushes a second beside the reads. "Local" generators run on the nodes'
machines and call only that node, which keeps client traffic out of the tunnel. "Remote" ones have 4 cores each.

    refquorum bench main --cluster cluster.json --site SITE --seed N --shard I/5 --start-at T --duration 12s \
        --push-rate 80 --read-rate 80000 --read-mix lookup=1     # or no-op=1, or --post-only --read-rate 0

| load | generators | commit | answers/s | near p99 (ms) | far p99 | misses |
| --- | --- | --- | --- | --- | --- | --- |
| main job, whole push | local | f2ecf1a | 391 | 16/27 | 63 | 0 |
| | remote | d4ef843~ | 405 | 41/44 | 116 | 0 |
| 300,000 lookups | local | d4ef843~ | 300,079 | 22/58 | 41 | 0 |
| | local | f2ecf1a | 300,192 | 41/57 | 48 | 0 |
| 400,000 lookups | local | d4ef843~ | 399,953 | 103/200 | 70 | 0 |
| | local | f2ecf1a | 370,456 | 386/miss | 754 | 3.5% |
| 300,000 `ls-refs` | local | d4ef843~ | 300,047 | 26/60 | 37 | 0 |
| 400,000 `ls-refs` | local | d4ef843~ | 400,049 | 112/131 | 125 | 0 |
| | local | f2ecf1a | 349,960 | 1,733/miss | 1,999 | 2.5% |
| 100,000 lookups | remote | d4ef843~ | 100,051 | 18/19 | 90 | 0 |
| 100,000 `ls-refs` | remote | d4ef843~ | 99,994 | 20/22 | 61 | 0 |
| 150,000 lookups | remote | d4ef843~ | 150,033 | 34/50 | 106 | 0 |
| 200,000 lookups | remote | d4ef843~ | 195,635 | 33/43 | 2,015 | 0 |
| 6,000 POSTs | local | f2ecf1a | 5,955 | 31/89 | 67 | 0 |
| | remote | d4ef843~ | 5,929 | 36/38 | 114 | 0 |
| 8,000 POSTs | local | d4ef843~ | 7,964 | 44/74 | 77 | 0 |
| | local | f2ecf1a | 7,154 | 145/miss | 107 | 9% refused |
| | remote | d4ef843~ | 7,885 | 310/504 | 375 | 0 |
| 16,000 POSTs | local | d4ef843~ | 10,333 | miss | miss | refused |
| | local | f2ecf1a | 8,978 | miss | miss | refused |
| 4,000 whole pushes | remote | d4ef843~ | 3,939 | 82/95 | 113 | 0 |
| 8,000 whole pushes | local | d4ef843~ | 7,909 | 107/170 | 186 | 0 |
| | local | f2ecf1a | 7,180 | 248/miss | 238 | 5% refused |

400,000 reads a second were reached in one of two runs, with no margin. **16,000 pushes a second are missed:** the ceiling was about 10,000.
The f2ecf1a runs had more steal time, up to 2 cores on one machine; they do not show whether the code became slower.

In an earlier attempt, each generator could open more connections than a node accepts (half its descriptor limit, here 10,000).
Idle keep-alive connections then held every slot, and whole pushes, which need a new one, timed out. The runs above limit the
generators to 7,000 descriptors. A node does not close idle connections to admit new ones.

## 25 ms between all sites

The main job for 30 s on the five 8-core nodes, at f2ecf1a, with no miss. Each range runs from the median generator or the far one to the worst.

| generators | whole push p50 | whole push p99 | POST p99 | lookup p99 |
| --- | --- | --- | --- | --- |
| local | 51 ms | 57-71 ms | 30-36 ms | 29-37 ms |
| remote, two runs | 61-64 ms | 82-100 ms | 39-47 ms | 38-48 ms |
