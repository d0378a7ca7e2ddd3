# Cells

**Conclusion.** Each group stays within a cell of about 20 nodes. At 100 nodes, 2.87% of all node triples then hold a majority of some group, instead of 21%.

## Problem

With 4,096 groups spread over 100 nodes, every node shares a group with almost every other. One in five triple failures stops a repository, and no link carries enough messages to batch them.

The bound for five cells of 20 nodes is 5 × C(20, 3) ÷ C(100, 3) = 3.5%. Triples within one site hold no majority, which gives 2.9%.

## Options

| Option | Verdict |
| --- | --- |
| Fewer groups | Not built. The triples fall only with the seats per node, which balance and the parallelism of a repair need. |
| Fixed sets of five nodes | Not built. A repair would have four sources, and a site could only grow by whole sets. |
| Cells that also confine repairs | Not built. Seven nodes of a near site would write the repair, instead of 39. |
| Cells, with repairs over the whole site | Chosen. Most repaired seats move a second time, back into their cell, but with five voters. |

The map stores each node's cell. A group's cell is a function of its number and the cell count, by which an added cell takes an equal part from all others. A cell is added at 16 nodes beyond
a multiple of 20, and dissolved below 15 nodes per cell, so that a failure does not change the count.

## Results

The planner, with sites of 40, 40 and 20 nodes, has at most 19 peers and 204 or 205 seats per node. Forming the cells takes 16,416 moves, of at least 16,415. No node exceeds 1.25 times its share meanwhile.

36 processes with 128 groups were founded by 0.6.0, upgraded, and formed two cells under `refquorum check`, with 12 kills and reboots. 340 of 640 seats ended on another node,
no group spanned two cells, and 9,982 operations had no violation.

## The default group count

The count cannot change, so the default rose from 256 to 4,096, which fits 100 nodes. A small cluster pays for that per group. Five nodes with 100 repositories, in one run of a debug build on an overloaded machine:

| `group_count` | 256 | 4,096 |
| --- | --- | --- |
| Idle, cores of all nodes | 0.20 | 0.23 |
| CPU time for a new cursor of the cluster's event feed | 19 ms | 106 ms |
| Settled after a reboot of one node with a ticket | 0.3 s | 0.3 s |
| The same without a ticket | 0.3 s | 2.3 s |
| The same for all nodes | 1.2 s | 10.3 s |
