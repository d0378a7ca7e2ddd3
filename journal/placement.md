# Placement

Seats must be balanced by capacity, a change must move few of them, and a step may change only one seat of a group.

## Decision

The map lists every seat. Rendezvous hashing or CRUSH would need no table, but each seat needs a stored epoch anyway,
and a hash changes several seats of a group at once. Neither was built.

Each site divides its seats among its nodes by the Sainte-Laguë method, in integers, so all nodes compute the same
targets. The planner keeps no state: it moves seats from nodes above their target to nodes below it.

## Measurements

4,096 groups, equal weights, sites of 40%, 40% and 20% of the nodes, default limits. Times are single runs on a shared
AMD EPYC VM and are provisional.

    cargo run --release -p refquorum-placement --example measure_placement

| nodes | seats per node | map bytes | create |
| --- | --- | --- | --- |
| 10 | 2048 to 2048 | 45401 | 3.1ms |
| 100 | 204 to 205 | 48510 | 5.0ms |
| 1000 | 20 to 21 | 99270 | 7.9ms |

| nodes | edit | moves | minimum | steps | destinations | seats per node | first plan |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | add a node | 1638 | 1638 | 52 | 1 | 1638 to 1639 | 2.9ms |
| 10 | double a site | 4096 | 4096 | 32 | 4 | 1024 to 1024 | 2.3ms |
| 10 | drain a node | 2048 | 2048 | 64 | 3 | 2730 to 2731 | 1.7ms |
| 10 | mark a node dead | 2048 | 2048 | 22 | 3 | 2730 to 2731 | 1.6ms |
| 10 | mark dead and add | 3584 | 2048 | 64 | 4 | 2048 to 2048 | 1.8ms |
| 100 | add a node | 199 | 199 | 7 | 1 | 199 to 200 | 5.0ms |
| 100 | double a site | 4080 | 4080 | 5 | 40 | 102 to 103 | 4.6ms |
| 100 | drain a node | 205 | 205 | 7 | 39 | 210 to 211 | 2.3ms |
| 100 | mark a node dead | 205 | 205 | 1 | 39 | 210 to 211 | 2.2ms |
| 100 | mark dead and add | 377 | 209 | 7 | 40 | 204 to 205 | 2.4ms |
| 1000 | add a node | 20 | 20 | 1 | 1 | 20 to 21 | 3.5ms |
| 1000 | double a site | 4000 | 4000 | 4 | 400 | 10 to 11 | 10.3ms |
| 1000 | drain a node | 21 | 21 | 1 | 21 | 20 to 21 | 3.7ms |
| 1000 | mark a node dead | 21 | 21 | 1 | 21 | 20 to 21 | 3.5ms |
| 1000 | mark dead and add | 21 | 21 | 1 | 2 | 20 to 21 | 3.5ms |

The minimum is the sum of the increases in the nodes' seat counts.

## Trade-offs and limits

- A repair does not wait for the ideal destination. When a replacement node is added at the same moment, most seats go
  to other nodes first and move again later: 1.8 times the minimum at 10 and 100 nodes. In exchange, the groups return
  to five replicas at the rate of the whole site and not of one node.
- The planner makes no chained moves. With very unequal weights, a node can stay above its target if each of its groups
  already contains every node that is below target.
- A group keeps its sites, so a site can be neither added nor retired. The number of groups is fixed too.
- The map has no latency data. Of three sites with equal total weight, each holds the single seat in a third of the
  groups. Give the far site a lower weight to fix it there.
