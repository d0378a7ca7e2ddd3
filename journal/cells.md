# Cells, placement by load, and routing

**A group stays within a cell of 4 + 4 + 2 nodes, the map stores the intended layout, and load balancers can follow a routing table.** At 100 nodes, cells
cut the node triples that stop a group from 21% to 0.6%, and the read p99 by about half. With routing, the cluster serves 1.5 times the rate at the same p99, and the
monorepo's push p99 is about 1.1 times that on five nodes of its own. **The throughput targets are missed, a rebuild is slower than without cells, and the
measured build collapses past saturation.**

## Problem

Each node replicated with all 99 peers, so few messages shared a packet ([separate-machines.md](separate-machines.md)). The planner counted seats, so a hot or
large repository needed an operator, who had no metric to find it.

## Options

| question | option | result |
| --- | --- | --- |
| Cells | Strict: a cell holds what its weakest site can | Not built. One lost node would move a quarter of its cell's groups away and back: about three times its data each way. |
| | Intervals on a ring | Not built. Exact balance with few peers, but one added node shifts a quarter of its site's data. |
| | A preference, with 10% tolerance | Chosen. A cell's share is the median over the sites, so one node more or less moves only its own seats. |
| Planner | Stateless, as before | With weights and two levels, a partly applied plan need not lower any potential. |
| | A stored layout | Chosen. It changes only with an input. The map encodes only the groups that differ from it. |
| Growth | Split groups | Not built. The group is part of every repository id, index key and epoch. |
| | Keep 256 groups | Chosen: 12 or 13 seats per node at 100 nodes. Only 13 nodes then share a repair. |
| Load | Lower the weight of a saturated node | Not built. It is a feedback loop with a delay of hours. |
| | Weigh the groups by their own CPU time and size | Chosen. The measurement hardly depends on the placement, so it is no loop. |
| CPU time | Divide the process's time among the requests | Rejected: copies and packing would be charged to whatever is read meanwhile. |
| | Sample one handler in 32 | Chosen. The monorepo's 10,000 reads and 400 pushes a second measured 0.54 to 0.69 cores. |

## Layouts

    cargo run --release -p refquorum-placement --example measure_placement

100 nodes and 4,096 groups. A layout takes 12 to 20 ms. The minimum is the sum of the increases in seat counts. A triple is fatal if it holds the majority of some group.

| edit | moves | minimum | seats per node | peers: median, most | fatal triples |
| --- | --- | --- | --- | --- | --- |
| without cells | | | 204 to 205 | 99, 99 | 21.29% |
| migrate into cells | 13,153 | | 204 to 205 | 9, 9 | 0.64% |
| grow from five | 19,455 | 19,455 | 204 to 205 | 9, 9 | 0.64% |
| add a node | 163 | 163 | 163 to 205 | 9, 10 | 0.65% |
| add five | 1,335 | 960 | 162 to 214 | 9, 27 | 0.79% |
| add ten | 1,974 | 1,860 | 186 to 187 | 9, 9 | 0.53% |
| drain a node | 205 | 205 | 204 to 231 | 9, 18 | 0.78% |
| mark a node dead | 205 | 205 | 204 to 211 | 9, 44 | 1.12% |
| mark dead and add | 403 | 205 | 204 to 205 | 9, 9 | 0.64% |

With 256 groups, growth from five nodes moves 1,215 seats, the minimum. The fatal triples are 0.62% with cells and 1.57% without.
Growth to 100 nodes ran only in the planner, not on a cluster.

## 100 nodes

100 four-core VMs (40 + 40 + 20) with 4,096 groups, 3 ms between the near sites and 25 ms to the far one, plain HTTP. The builds are 177bcd3, and 6fb58f7 with the routing
table, both with thin LTO. 6fb58f7 has node barriers, and precedes the replicas' event loops. "Without cells" is that build with the cell count forced to 1.
Each row is **one run of 10 s**, with one push per 20 reads. A p99 is interpolated from the generators' percentiles.

    refquorum bench fleet --cluster cluster.json --site SITE --seed N --repositories 1000 --skip-creation --start-at T \
        --duration 10s --read-rate R --push-rate R/20 [--route]

Steal time was 0.12 to 0.16 cores on average, but 0.5 to 1.5 on the worst VM of each run, which receives over 1% of the requests. The p99s are therefore noisy, and the medians say more.

| build | reads per node | near read p50, p99 (ms) | near POST p99 | misses | cores of the process |
| --- | --- | --- | --- | --- | --- |
| 177bcd3 | 3,000 | 62, 195 (63, 153 earlier) | 238 | 0.02% | 1.07 |
| | 3,500 | 68, 287 | 281 | 0.02% | 1.15 |
| | 4,000 | 77, 283 | 308 | 0.02% | 1.19 |
| without cells* | 3,000 | 74, 284 | 310 | 1.1%, at the far site | 1.23 |
| cells | 3,000 | 47, 104 (46, 116 earlier) | 118 | 0 | 1.20 |
| | 3,500 | 60, 180 | 191 | 0 | 1.30 |
| | 4,000 | 76, miss | miss | 1.4% | 1.37 |
| without cells, routed* | 3,000 | 34, 97 | 118 | 0 | 1.01 |
| | 4,500 | 48, 198 | 235 | 0 | 1.20 |
| cells, routed | 3,000† | 16, 48 | 52 | 0 | 0.98 |
| | 4,500 | 22, 110 | 125 | 0 | 1.19 |
| | 6,000 | 55, miss | miss | 5% | 1.39 |
| | 7,000 | miss | miss | 54% | 1.57 |
| ten clusters of 10† | 3,000 | 15, 53 | 65 | 0 | 1.29 |
| | 4,500 | 19, 120 | 116 | 0.1% | 1.43 |
| ten clusters of 10, routed† | 4,500 | 13, 47 | 53 | 0 | 1.10 |
| | 5,250 | 16, 80 | 88 | 0 | 1.17 |

\* The reports of half of the 100 generators were lost. † With 50 generators, as were the earlier runs. Against 100 nodes those fell behind from 3,500 reads per node, so their higher steps were discarded.

- **2.5 times the released throughput is missed.** At a p99 of about 110 ms, 177bcd3 serves 2,000 reads per node (105 and 108 ms), cells 3,000, and cells with routing 4,500: 1.5 and 2.25 times.
  At 200 ms the ratio without routing is only 1.2.
- **90% of a 10-node cluster is missed.** At that p99 the ratio is 67% when proxied, and at most 86% when both are routed. Routed 100 nodes equal proxied clusters of 10.
- **Past saturation, this build collapses, and 177bcd3 did not up to 4,000.** Of 7,000 routed reads per node it answered 2,800, and of 4,500 proxied ones 2,800. Most errors were `no quorum` and timeouts, where 177bcd3 refuses
  early. A run at 3,500 just after a restart of all nodes lost 4%. The likely cause is that no single repository's queue grows long enough for a refusal; it was not traced.
- **Write cycles are still needed.** Limited to 2 ms, 3,000 proxied reads per node lost 1.3%. Routed, the limit changed little: a p99 of 42 against 48 ms.

### The monorepo

400 pushes and 10,000 reads a second on the small repository, from the near sites, beside 2,000 reads per node. `rebalancing_delay` was 25 s, and no command was given. Within 60 s of the start of the load, its five nodes went from 205
seats to 14 or 15, and stayed there. No request was a miss. Each range covers three to five intervals of 5 s.

| cluster | whole push p99 through any node (ms) | through its replicas |
| --- | --- | --- |
| five nodes of its own | | 31 to 44 |
| 177bcd3 | 168 to 181 | 97 to 118 |
| cells, fleet proxied | 85 to 102 | 49 to 80 |
| cells, fleet routed | 51 to 63 | 38 to 46 |

The target of 1.5 times is met with routing, and missed without: 2.4 times.

### Membership changes

3.2 GB per node on average: about 10,000 repositories with Pareto sizes from 1 to 400 MB, and 100,000 small ones. The load was 2,450 proxied reads per node, 70% of 3,500, and 1,500 during the migration.
The misses are those of **half of the generators**. No answer was wrong. The node's process was killed; clients did not call it, nor the added ones.

| event | result | misses |
| --- | --- | --- |
| 177bcd3: a node is lost and replaced | 93% of 3.2 GB after 3.8 s, and all after 15.7 s | 25 |
| Upgrade from 177bcd3, and migration | Ready 8 s after the restart. 203 GB and 99% of the moves within about 80 s; read p99 306 to 664 ms. The fullest disk went from 5.1 to 6.6 GB, although no node had over 228 seats. | 75 |
| Cells: a node is lost and replaced | The record of its duration was lost. Five of the cell's near nodes were saturated for about 9 s, and one for 16 s. | 2,851 |
| Ten nodes are added | The record of its duration was lost. Read p99 up to 249 ms. | 0 |
| The west is cut off for 20 s | The west refused until the heal. | 13 pushes in the east, and 3 requests in the west, in the 5 s after it |

**No failed request is missed** for the loss and, narrowly, for the return. A repair has 39 receivers, but only the cell's seven near nodes as sources, and nothing limits what a source sends.
At the rates above, 780 MB/s without cells and an estimated 350 MB/s with them, 15 TB take 5 and 12 hours on these VMs. A limit at the source, which yields to its clients, is the next step.

## Wrong guesses and failures

- The first layout moved the lightest groups first. They have bytes but no load, so they filled the receivers to 80%, and one simulated cluster's busiest node got busier: 40% to 51% of its cores. The most load per byte now moves first.
- Ties went to the lowest index, so a cluster that grew from five nodes became disjoint sets of five, with four peers each.
- The hysteresis compared weights with their headroom, which triples the noise of a hot group: six recordings under a constant load. It now omits the headroom, and there are at most three.
- On 20 two-core VMs, proxied pushes in the site that received a repair took up to 3 s, while reads did not. The cause was not found.
