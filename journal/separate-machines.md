# Separate machines

The aims were to test `fsync` with real power loss, to run the main job for an hour, and to compare 10, 30 and 100 nodes.
The first series found six defects. Four were fixed here, and other work had fixed one. The [second series](#second-series)
repeated the runs after the changes that followed. The [third series](#third-series) added power loss at a high push rate and timed
faults, drove each cluster size to saturation, and has the current figures.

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

In the f2ecf1a run at 100 nodes, one generator machine was lost, and two others ended their creation after 60 s of refusals. The first guess,
that one node kept reconnecting, was a misreading: the logs of all nodes have two reconnections in all. One node logged a quarter of the
updates that timed out. The 3,200 creations of the closed loop probably collected there, and waited longer than the 1.5 s of an update. Those two then reported the repositories that they had never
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

## Second series

The same kind of VMs, with a least round trip of 2 to 3 ms. Builds have thin LTO. [transport.md](transport.md#packets-in-a-large-cluster)
has the changes that preceded the scale runs, and the gain of each.

### 10, 30 and 100 nodes

2b11654 on 100 four-core nodes and 50 four-core generators. The first series compared different machines. Here the same machines
ran one cluster of 100, three of 30 and ten of 10 nodes, so all sizes have the same processors and neighbours. Each generator
has 4,000 repositories, and each row is one run of 15 s. Rates are those of one cluster.

    refquorum bench fleet --cluster cluster.json --site SITE --seed N --repositories 4000 --concurrency 64 --idle 0s --duration 0s
    refquorum bench fleet ... --skip-creation --start-at T --duration 15s --read-rate 2R --push-rate R/10

| nodes | R, reads per node | reads/s | pushes/s | near lookup p50, p99 (ms) | near POST p99 | far p99: lookup, POST | cores: process, machine | packets/s per node | refused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 2,000 | 19,969 | 997 | 12, 30/116 | 42 | 49, 73 | 1.10, 2.26 | 19,100 | 0 |
| | 3,000 | 29,963 | 1,499 | 15, 40/127 | 57 | 55, 79 | 1.26, 2.43 | 19,800 | 0 |
| | 3,500 | 34,974 | 1,751 | 16, 51/109 | 64 | 58, 86 | 1.35, 2.53 | 19,600 | 0 |
| | 4,000 | 39,875 | 1,994 | 18, 72/176 | 94 | 63, 101 | 1.44, 2.63 | 20,200 | 0 |
| | 4,500 | 44,944 | 2,248 | 19, 108/512 | 114 | 67, 117 | 1.50, 2.71 | 21,600 | 0.01% |
| | 5,000 | 49,873 | 2,488 | 21, 110/miss | 133 | 80, 141 | 1.54, 2.75 | 23,000 | 0.04% |
| 30 | 2,000 | 59,942 | 3,010 | 22, 61/80 | 84 | 70, 109 | 1.12, 2.43 | 19,800 | 0 |
| | 3,000 | 89,744 | 4,504 | 29, 75/150 | 106 | 81, 135 | 1.29, 2.63 | 21,600 | 0 |
| | 3,500 | 104,723 | 5,244 | 34, 104/198 | 140 | 95, 146 | 1.36, 2.70 | 23,100 | 0.001% |
| | 4,000 | 119,388 | 5,973 | 42, 155/770 | 186 | 107, 170 | 1.46, 2.80 | 24,900 | 0.1% |
| | 4,500 | 132,576 | 6,695 | 57, miss | 733 | 144, 243 | 1.55, 2.88 | 27,400 | 1.2% |
| 100 | 1,000 | 99,771 | 4,976 | 28, 79/93 | 102 | 95, 139 | 0.86, 2.17 | 19,200 | 0 |
| | 2,000 | 199,058 | 9,901 | 48, 123/141 | 166 | 124, 191 | 1.10, 2.47 | 22,600 | 0 |
| | 3,000 | 298,246 | 14,885 | 64, 190/227 | 255 | 148, 255 | 1.30, 2.69 | 25,300 | 0.004% |
| | 3,000 | 298,425 | 14,948 | 65, 200/276 | 260 | 143, 253 | 1.32, 2.72 | 25,300 | 0.004% |
| | 3,500 | 346,918 | 17,333 | 77, 376/848 | 401 | 184, 340 | 1.40, 2.79 | 26,700 | 0.17% |
| | 3,500 | 347,180 | 17,374 | 73, 379/729 | 434 | 160, 303 | 1.38, 2.78 | 26,800 | 0.15% |

No answer was wrong. **The target of 80% is still missed.** At a near lookup p99 of 250 ms, a node of 100 serves at most 60% of what a node of 10
serves, and a node of 30 at most 80%; the clusters of 10 were not driven beyond 5,000. At a p99 of 125 ms the ratios are 40% and 70%.
Before the changes, 100 nodes served 1,000 reads each at a p99 of 262 ms, on other machines and without LTO.

The process uses the same CPU time per operation at all three sizes, within 5%. What remains is in the network: 1.3 times the
packets go to eleven times as many peers, and a read waits for up to four write cycles of 14 to 19 ms.

An earlier pass over 100 nodes was worse. Two machines lost 45% and 21% of their time to steal, and a node of a site of 40 receives more than
1% of its requests. The near lookup p99 was 317 ms at 2,000 reads per node, 328 ms at 3,000 and 443 to 614 ms at 3,500, and 4,000
was a miss. Both machines were replaced before all rows above; each rebuilt its empty disk in 3 s.

The monorepo ran in every cluster beside 1,000 reads per node, at 400 pushes and 2,000 reads a second. Its whole push p99 at the near
sites was 36 to 103 ms at 10 nodes, 78 to 169 ms at 30, and 197 and 651 ms at 100, in the pass with the two slow machines. It had no miss.
Creation ran at about 4,200/s on 10 nodes, 9,000/s on 30 and 17,600/s on 100, with no refusal.

### Membership changes at 100 nodes

200,000 small repositories with 14 GB of objects in all copies, 100,000 reads and 5,000 pushes a second, and the monorepo as above. The p99 is that of
the worst 10 s. The data is still small, so the times do not show the copy rate.

| event | time to five voters everywhere | moved | near p99: lookup, POST (ms) | misses |
| --- | --- | --- | --- | --- |
| none | | | 73-156, 90-223 | 0 |
| A machine is destroyed, and `replace` is called 10 s later | 2.4 s after the call | 204 seats; 141 MB, where the machine held about 130 MB | 91, 121 | 0 |
| Ten nodes are added | 24 s | 1,876 seats; 1,938 MB, 1.07 times what they then held | 113, 153 | 0 |
| The west is cut off from the other nodes for 30 s | `cluster wait` succeeded at its first call, 2 s after the heal | no seat | east: 101, 141 | none outside the west |

The west refused its clients for less than 1 s beyond the heal, and about 200 of its pushes had an unknown outcome. No generator of the fleet saw a wrong answer.
The three reports of the monorepo were lost with their machines, so its latency during these events is not known.
Two nodes that gave up seats logged 13 times that a compacted data file still had live bytes, and kept the file; that was not traced.

### The deployment guide

Five 1-core nodes and an operator's machine, with the release archive of 2b56103, HTTPS with a private authority, and `git` 2.47. The commands of
step 3 were extracted from the guide and run unchanged. The machines have no init system, so systemd 252 ran as PID 1 of a container
with only this unit, and one drop-in for its log. The guide lacked only the variables for a private authority.

Six `git push` loops and eight checked lookup loops avoided the node whose turn it was, as a load balancer would.

| procedure, on each node in turn | pushes | lookups | failures | restart and `cluster wait` |
| --- | --- | --- | --- | --- |
| Restart | 984 | 21,075 | 0 | 0.3-0.6 s |
| Downgrade to a build of 47ebaff~ | 1,240 | 26,248 | 0 | 0.6-0.7 s |
| Upgrade to the archive again | 1,265 | 26,936 | 0 | 0.4-0.7 s |
| Five reloads, on all nodes at once | 465 | 9,381 | 0 | |

The two builds are minutes apart and have the same formats. systemd restarted a node after SIGKILL. `LimitNICE` was added to the unit after this run.

### The promise check

Five 2-core nodes at 3999bfe, with the setup and command of the first series, for 300 s with seed 301. A random schedule had 7 power losses on
all five nodes, 2 on one, 14 partitions (3 one-way, 3 partial), 4 pauses and 10% packet loss. A second run of 200 s with seed 302 had 4 power losses on all five: at 60 IOPS,
2 s after two disks were erased, during a partition with a different majority after it, and alone. It also had five full disks and a clock jump of 20 h.
**The 219,478 and 138,634 operations had no violation,** and every node was ready at the end.

### One hour

1c0e29a, with the setup and command of [the long run](#the-long-run) and `--duration 60m`. Its 146.9 million requests had no miss and no wrong answer.
The scale runs used other machines of the same virtual network from minute 18 to 45, and the promise check from 45 to 55.

| from minute | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| whole push p99, east (ms) | 84 | 77 | 82 | 105 | 96 | 88 | 88 | 77 | 73 | 90 | 94 | 78 |
| west | 79 | 76 | 68 | 111 | 197 | 246 | 211 | 137 | 103 | 86 | 161 | 133 |
| far | 80 | 91 | 87 | 96 | 93 | 107 | 107 | 100 | 95 | 84 | 80 | 78 |
| longest whole push (ms) | 1,095 | 1,090 | 1,098 | 1,173 | 1,194 | 1,263 | 1,265 | 2,050 | 1,086 | 1,097 | 1,695 | 1,270 |
| longest POST (ms) | 391 | 407 | 382 | 609 | 705 | 590 | 628 | 813 | 891 | 565 | 608 | 605 |
| most resident memory of a node (MiB) | 884 | 974 | 1,244 | 1,311 | 1,436 | 1,346 | 1,570 | 1,679 | 1,615 | 1,692 | 1,756 | 1,861 |
| mean disk use (MiB) | 1,265 | 2,234 | 2,709 | 3,577 | 3,916 | 4,324 | 5,303 | 5,645 | 5,269 | 6,106 | 7,060 | 7,368 |
| mean cores of the process | 1.56 | 1.58 | 1.77 | 1.57 | 1.77 | 1.64 | 1.61 | 1.83 | 1.67 | 1.61 | 1.60 | 1.79 |

- The last interval's p99 is 0.93 times the first in the east, 0.98 at the far site and **1.68 in the west, which misses the target of 1.2.** The west's p99 rose
  and fell instead of growing, and the other sites did not follow it. That suggests its machines or their neighbours, but the cause was not traced.
- Memory stayed below 2 GB, at 1.95 GB, but **was still rising** by about 50 MiB per interval, so a longer run would probably exceed it.
- Each node completed four collections, which removed 4.6 million objects. Disk use was not compared with the live data, which grows throughout.
- The pushes of just over 1 s fit a lost SYN. No POST took that long, the generators retransmitted 791 SYNs, and no listener dropped one.

### A slow far replica

The main job on the machines of the one-hour run, at 2b56103, in intervals of 15 s. The near whole push p99 was 53 to 117 ms while healthy, 53 to 90 ms with
the far disk limited to 20 IOPS, and 38 to 61 ms with the far node's network limited to 5 Mbit/s. No near request was a miss or wrong. The far generator's report was lost.

## Third series

The same kind of VMs, with a least round trip of 3 ms.

### Power loss at 7,500 pushes a second

Two paths had never seen a power loss, because only a high rate reaches them: [write-once packs](write-once.md) and the replica thread.
Five 8-core nodes received 7,500 POSTs a second for 85 s from five generators, and `refquorum check --ignore-timing --clients-per-node 2` ran beside them.

    refquorum bench main --cluster cluster.json --site SITE --seed N --shard I/5 --start-at T --duration 85s --post-only \
        --branches 60000 --push-rate 1500 --read-rate 200 --full-listing-rate 0 --clone-rate 0 --max-push-size 100000

No metric shows either path, so a script sampled `/proc`. The `replica` thread used CPU time, and the `log-writer` thread was in a
write or sync of a data file in a third to a half of the samples. Only write-once packs cause that below 128 KiB. The load ended during the last
power loss, so that no later push could hide a lost one. Afterwards `git clone --mirror` with `transfer.fsckObjects` ran against each node, which proxied nothing.

| commit | power losses | acknowledged pushes | wrong answers | `check`: operations, violations | objects in each of five clones |
| --- | --- | --- | --- | --- | --- |
| 6f4195d | 3 on all five, 1 on one, 1 on the west | 512,720 | 0 | 37,823, 0 | 2,051,093 |
| 6f4195d | 4 on all five, one of them with a restart of only three; 1 on three | 470,634 | 0 | 28,942, 0 | 1,893,656 |
| 893b146 | 4 on all five, one of them with a restart of only three; 1 on the west | 364,695 | 0 | 24,994, 0 | 1,503,247 |
| 893b146 | The same | 442,442 | 0 | not run | 1,689,083 |

The five clones of each run had equal refs, and no node reported a corruption. `repo verify` found every repository consistent in the first three runs; in the last it was given the wrong cluster. A node
was ready 1 to 2 s after its start. In the first run the script sampled the wrong thread, so only the rate shows write-once packs there:
44 to 47 MiB/s, and about 30 before the last loss. In the second, one node had fallen to 31 MiB/s before the loss on three.

**Two nodes that returned together caught up slowly.** After 4 s without the west, its nodes answered 7 to 50% of their pushes for the remaining 15 s,
and their memory rose from 0.9 to 1.7 GB. After 7 s without the east it took 14 s. One node alone recovered at once.
516a4c9 stopped two lagging replicas from proxying to each other. **That did not remove the slow return.** In the last run the west answered a median of about 55% of its pushes, and the east 75%, until
the next power loss 20 s later, and the east needed 11 s after its 7 s. Memory stayed below 1.3 GiB.

**The isolation of repositories costs the hot one throughput.** With `check` beside it, 6f4195d answered all 7,500 pushes a second while healthy. 893b146 answered about 6,000 to 6,500, because the latency of a hot repository's
pushes limits them while another competes. That is below the rate of write-once packs, so the third run had them only at its first power loss. The fourth omits `check`, answered all 7,500, and had them on all five nodes at three of its four full losses.

### What limits a large cluster

6f4195d on 30 four-core nodes, as one cluster and as three of 10, with 15 generators, in steps of 12 s. A p99 is now that of all requests of
the near sites. It is interpolated from each generator's percentiles, because the median generator hides the small clusters that have a slow machine.

| nodes | offered reads per node | reads/s per node | near lookup p50, p99 (ms) | misses | proxied | frames/s | packets/s | MB/s | cores: process, machine, steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 2,000 | 1,995 | 11, 29 | 0 | 50% | 16,600 | 21,100 | 6.6 | 1.08, 2.37, 0.10 |
| | 3,500 | 3,497 | 15, 52 | 0 | 50% | 28,900 | 20,300 | 10.5 | 1.31, 2.60, 0.08 |
| | 4,500 | 4,487 | 20, 134 | 0 | 50% | 37,200 | 21,400 | 13.1 | 1.45, 2.74, 0.09 |
| | 5,500 | 5,446 | 37, 670 | 0.4% | 50% | 47,100 | 25,600 | 16.2 | 1.60, 2.88, 0.16 |
| | 6,500 | 6,129 | 84, miss | 3.3% | 49% | 60,300 | 30,800 | 19.8 | 1.77, 3.05, 0.21 |
| 30 | 2,000 | 1,996 | 20, 49 | 0 | 83% | 17,900 | 22,100 | 7.5 | 1.11, 2.57, 0.08 |
| | 3,500 | 3,489 | 31, 107 | 0 | 83% | 31,000 | 23,200 | 11.9 | 1.35, 2.79, 0.10 |
| | 4,500 | 4,460 | 50, 542 | 0.4% | 83% | 40,200 | 27,300 | 15.2 | 1.50, 2.91, 0.15 |
| | 5,500 | 5,119 | 128, miss | 4.9% | 82% | 49,800 | 32,100 | 18.6 | 1.65, 3.07, 0.28 |

- **Both sizes saturate at about 2.9 busy cores of 4,** as 100 nodes did in the second series. No thread used more than a third of a core. The threads waited
  for a core instead: up to 0.64 s per second, although the machine was 15 to 30% idle. The cause of those waits was not found.
- **The marginal cost is small, so a fixed cost weighs much.** Batches grow with the load, and 1,000 more reads a second cost 0.14 cores. The 0.19 cores that a node of 30 needs
  more at the same rate are therefore worth over 1,000 reads a second. Only 0.04 of them are in the process.
- **Proxying is not the main cost,** as had been guessed: two thirds more proxied requests add 3% to the process and 13% to the bytes.
- **The generators are not the limit.** The p99 of their send lag was at most 12 ms, and their machines had a core to spare.
- **Pinning the process to one core,** to leave the others to the tunnel, failed to make the network irrelevant. At 1,500, 2,500, 3,200 and 4,000 offered reads, a node
  of 10 answered 1,499, 2,390, 2,592 and 2,563, and a node of 30 answered 1,494, 1,913, 2,075 and 1,453. That is the same 80%, since the process pays for each packet's system call too.

No change was made. A read without the spare barrier would be cheaper at every size. Only a placement on a bounded set of peers would reduce the packets of a large
cluster, at the cost of slower rebuilds.

### The promise check

Each schedule ran on a cluster of five nodes with `retention = "0s"` and on one of ten (4 + 4 + 2) with `"1min"`, for 170 to 190 s of `refquorum check --cluster`.

| schedule | faults |
| --- | --- |
| Timed | Twelve of 6 s each: partitions of one node, two nodes and a site, and a one-way one; pauses of one, two and three nodes; kills of two and three; power loss on one node and twice on all |
| Disks | A disk restored from a copy; two erased disks and a power loss 2 s later; a power loss during a partition, with a different majority after it; 10% packet loss; all disks full; clock jumps of ±20 h; a power loss at 60 IOPS; three separated sites; a partial partition; an erased far disk |

After a timed run, a script appended the start and end of each fault to the history as `Fault` records, with a margin of 0.1 s for the clocks.
`check --history` could then test `Refusal`, `RefusalTime`, `Availability`, `LongPoll` and `NotificationTime`, which had never run on separate machines. The one-way partition has no such limits, and excuses
any failure. The script left out 388 fetches of the final runs that were reset on a keep-alive connection from before a power loss.

| commit | schedule | cores per node | operations on 5, 10 nodes | violations |
| --- | --- | --- | --- | --- |
| aa2aadd | Timed | 8, 4 | 127,266, 247,493 | 1 |
| 00efa6a | Disks | 2, 2 | 131,003, 200,672 | 0 |
| 893b146 | Timed | 8, 4 | 134,721, 204,686 | 0 |
| 893b146 | Disks | 8, 4 | 145,262, 255,954 | 0 |

**The one violation was of `Availability`.** Before any fault, both far nodes answered a push with an unknown outcome at the same moment, after 44 and 61 ms. One push was
uncontended, and was not applied. The first tombstone purge of `refs/heads` was due at about that time, but the cause was not traced. It did not recur, and no commit is known to fix it.

A second checker, a short script that shares no code with `check`, tested the values that only one request wrote. Its first version reported refs that the commit API writes too; those are now left out.

| promise | guarantees in `check` | the second checker on the four histories of 893b146 | violations |
| --- | --- | --- | --- |
| An acknowledged update survives | `Durability`, `Recovery`, `Convergence` | 298,640 final reads of refs that were written once | 0 |
| No read returns an older value, and a wrong old value is rejected | `Linearizability`, `Outcomes`, `NameConflicts`, `Catalog`, `Idempotency`, `LongPoll` | 5,001,876 read values, none replaced before or set by a failed write; 104,334 old values with one winner each | 0 |
| Every reachable object can be fetched | `Closure` | | 0 |
| An atomic push is visible entirely or not at all | `Atomicity` | 302,211 pairs of refs in one listing | 0 |
| Without a majority, nothing is answered wrongly | `Refusal`, `RefusalTime`; with one, `Availability` and `NotificationTime` | | 0 |

At 00efa6a the restored copy had not been synced, so the next power loss corrupted it. Both nodes rebuilt themselves a second time.

### 10, 30 and 100 nodes

893b146 on 100 four-core nodes and 50 three-core generators, as ten, three and one cluster, with the commands of the second series and steps of 12 s. No slow machine was replaced between sizes.
Pass 1 has `--size-spread`, which raised the p99 of the worst generator's send lag to 28 to 125 ms. Pass 2 lacks it, and had 4 to 25 ms. Each cell has both passes, and rates are those of one cluster.

| nodes | offered reads per node | reads/s | pushes/s | near lookup p99 (ms) | near POST p99 | far lookup p99 | misses (%) | cores of the process | of the machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 2,000 | 19,936 | 998 | 62 | 62 | 58 | 0 | 1.04 | 2.24 |
| | 3,000 | 29,965 | 1,499 | 86 | 77 | 81 | 0 | 1.25 | 2.46 |
| | 4,000 | 39,928, 39,910 | 1,986, 1,989 | 175, 135 | 133, 116 | 102, 79 | 0.001, 0 | 1.39, 1.33 | 2.61, 2.63 |
| | **4,500** | 44,833, 44,867 | 2,239, 2,240 | 193, 193 | 132, 122 | 113, 107 | 0.004, 0.002 | 1.46, 1.43 | 2.71, 2.74 |
| | 5,000 | 49,416, 49,762 | 2,483, 2,489 | 1,559, 391 | 672, 196 | 148, 136 | 0.25, 0.03 | 1.54, 1.49 | 2.80, 2.79 |
| | 5,500 | 54,080, 53,599 | 2,743, 2,729 | 3,134, miss | 763, 1,860 | 202, 288 | 0.6, 1.0 | 1.60, 1.62 | 2.88, 2.93 |
| | 6,500 | 61,675, 60,030 | 3,213, 3,164 | miss, miss | 1,200, miss | 1,488, 1,357 | 1.5, 3.2 | 1.80, 1.81 | 3.06, 3.10 |
| 30 | 2,000 | 59,894 | 3,004 | 71 | 80 | 84 | 0 | 1.06 | 2.40 |
| | 3,000 | 89,634 | 4,461 | 141 | 119 | 113 | 0 | 1.23 | 2.62 |
| | **3,500** | 104,482, 104,527 | 5,227, 5,236 | 208, 188 | 140, 146 | 130, 99 | 0.002, 0.004 | 1.31, 1.32 | 2.72, 2.79 |
| | 4,000 | 119,226, 119,098 | 5,973, 5,960 | 408, 399 | 223, 200 | 142, 171 | 0.06, 0.05 | 1.40, 1.39 | 2.81, 2.86 |
| | 4,500 | 129,109, 129,325 | 6,583, 6,695 | miss, miss | 2,471, 2,135 | 208, 478 | 2.0, 2.6 | 1.52, 1.48 | 2.94, 2.98 |
| | 5,000 | 145,214, 141,838 | 7,393, 7,321 | miss, miss | 775, 3,437 | 291, 1,108 | 0.9, 2.2 | 1.55, 1.55 | 2.96, 2.99 |
| | 5,500 | 149,159, 148,674 | 7,930, 7,988 | miss, miss | miss, miss | 485, miss | 5.4, 4.3 | 1.65, 1.68 | 3.04, 3.08 |
| 100 | 1,000 | 99,745 | 4,985 | 85 | 100 | 90 | 0 | 0.81 | 2.13 |
| | 2,000 | 198,979 | 9,949 | 128 | 159 | 126 | 0 | 1.03 | 2.45 |
| | 2,500 | 248,467 | 12,446 | 164 | 192 | 136 | 0 | 1.11 | 2.54 |
| | **3,000** | 297,721, 297,848 | 14,886, 14,912 | 243, 218 | 237, 219 | 184, 175 | 0.000, 0.000 | 1.22, 1.21 | 2.68, 2.68 |
| | 3,500 | 346,850, 345,625 | 17,357, 17,243 | 381, 853 | 310, 707 | 221, 195 | 0.006, 0.17 | 1.31, 1.28 | 2.78, 2.76 |
| | 4,000 | 390,759, 389,357 | 19,697, 19,569 | 2,740, miss | 866, 1,607 | 269, 312 | 0.6, 1.0 | 1.42, 1.37 | 2.88, 2.85 |
| | 4,500 | 426,574, 423,215 | 21,879, 21,871 | miss, miss | 3,411, 2,762 | 306, 743 | 2.3, 3.0 | 1.47, 1.47 | 2.94, 2.95 |

No answer was wrong. The bold rows are the highest with a near lookup p99 under 250 ms, in both passes. **The target of 80% is missed:** a node of 100 serves 66% of what a node of 10 serves,
and a node of 30 serves 78%. The steps are 500 reads apart, so each ratio is uncertain by about ten points. At the highest offered rates, the ratios were 69 to 71% and 81 to 83%.
The process needs no more CPU time per operation at 100 nodes than at 10; it has 25,000 packets a second instead of 17,500 at 3,000 reads.

The monorepo ran in every cluster of pass 1 at 400 pushes and 2,000 reads a second, beside 2,000 reads per node. Neither had a miss.

| nodes | fleet: near lookup, POST p99 (ms) | monorepo: near lookup, whole push p99 | far whole push p99 |
| --- | --- | --- | --- |
| 10 | 73, 77 | 82, 140; the worst cluster had 324, 532 | 130 |
| 30 | 82, 96 | 83, 140 | 187 |
| 100 | 138, 175 | 129, 260 | 195 |

The 200,000 repositories of 100 nodes were created in 14 to 15 s. The first attempt at pass 2 on 100 nodes was discarded: the script initialized nodes while their old peers still ran, as in the first series.

### Membership changes at 100 nodes

893b146, with the repositories of pass 1 and 3,000 more of 10 MB each: 1.6 GB per node. The load was 200,000 reads and 10,000 pushes a second, and the monorepo as above. By mistake, a `repo verify` of all
repositories ran beside it until the cluster was stopped; it found none diverged. A p99 is that of the worse near site in the worst 10 s.

| event | time to five voters everywhere | moved | fleet p99: lookup, POST (ms) | monorepo p99: lookup, whole push | misses: fleet, monorepo |
| --- | --- | --- | --- | --- | --- |
| none | | | 135-170, 158-217 | 160-314, 260-485 | 0, 0 |
| A machine with a seat of the monorepo is destroyed, and `replace` is called 6 s later | 202 of 205 seats 4.5 s after the call, and all after 16 s | 1,721 MB, 1.10 times what it held | 324, 238 | 1,677, 650 | 227, 36 |
| Ten nodes are added | 28 s, at about 80 MB/s per new node | 1,876 seats; 15,405 MB, 1.01 times what they then held | 216, 209 | 385, 506 | 107, 2 |
| The west is cut off for 30 s; the east's clients meanwhile | | | 140, 164 | 130, 228 | 0, 0 |
| The west returns; its own clients | It voted within 2 s, and had fetched 95% after 14 s | About 450 MB, where the east had stored about 420 MB | 1,151, 1,058 | miss, miss; 1,066, 812 in the next 10 s | 5,831, 980 |

No answer was wrong, and all 3,000 large repositories were cloned afterwards. Clients did not call the destroyed node, nor the added ones. The misses of the return include the last second of the partition.

- **The monorepo recovers more slowly than the fleet.** 394 of its requests timed out, probably in the 10 s after the west's return. The last seat of the replacement was probably its own. One of its western
  replicas had 0.25 to 0.41 cores of steal time, so the west's p99 was higher throughout.
- The misses of the first two events were probably reads that an overloaded node refused: 0.01% of the fleet's in the worst 10 s.

A rehearsal at aa2aadd on ten four-core nodes had 0.5 GB per node, 10,000 reads and 500 pushes a second, and the monorepo. `replace` took 19 s, of which one seat took the last 10, and the p99 of the three receiving nodes rose from 35 to 512 ms.
Adding three nodes took 17 s. After a partition of 10 s, the monorepo's whole push p99 in the west was 1,411 ms. Nothing was wrong, and only the partition caused misses.

### The return of one node

On one machine, the second in which a node returns has a whole push p99 of 15 to 30 ms. The question was whether the shared disk and cores cause that. Five 8-core nodes ran the main job,
each generator with a fifth of it through one node. Four ran on their node's machine, and the fifth called the faulted near node from another. Each fault lasted 5 s, and ran three times.

The figures are per-second p99s in ms through the other three near nodes, each of about 80 pushes. A return is the worst of its two or three seconds, so it compares with the healthy column, which is the worse of two.

| commit | healthy: median, p90 | during a pause, kill, partition: median | return from a pause: median (range) | from a kill | from a partition |
| --- | --- | --- | --- | --- | --- |
| aa2aadd | 14, 21 | 16, 15, not run | 26 (22-51) | 18 (13-26) | not run |
| 893b146, beside the scale runs | 25, 41 | 32, 34, 27 | 42 (25-82) | 30 (27-58) | 37 (22-55) |
| 893b146 | 21, 30 | 23, 22, 16 | 50 (28-66) | 24 (13-27) | 20 (12-25) |

No request through those nodes was a miss. **The return from a pause is 1.7 to 2.4 times the healthy figure on separate machines too,** so the shared machine is not its only cause. The returns from a kill and from a
partition were at most 1.3 times in the two undisturbed runs.

The higher healthy figures of 893b146 suggested a regression, but those machines had up to 1.4 cores of steal time. On the last run's machines, alternating runs of 22 s gave a near whole push p99 of 20 to 25 and 28 to 36 ms
for 6f4195d, and 23 to 24 and 24 to 34 ms for 893b146. An earlier attempt was discarded, because the script started a node before its predecessor had released its port.
