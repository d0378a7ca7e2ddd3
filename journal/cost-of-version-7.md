# What the fixes and types of version 7 cost

Observed ages, clock readings in barrier replies, the version gate, verified duplicates and the typed write path all touch pushes or reads.
An unoptimized build on a busy machine had suggested 2.6% more CPU time per push for the ages alone. Release builds on a quiet machine do not show it.

The small main job over HTTP, 15 s per run, alternately, with one generator for both, on 32 AMD EPYC cores. The host was busy during the first pair.

| measure | 9690fd9 | b0a2559 |
| --- | --- | --- |
| Near push median, ms | 7.71, 6.97, 6.82 | 7.68, 6.85, 6.94 |
| Near push p99 | 16.6, 11.1, 10.9 | 13.3, 10.9, 11.1 |
| Far push p99 | 109.6, 106.0, 106.0 | 107.5, 106.5, 106.0 |
| Near read p99 | 6.66, 2.96, 2.83 | 4.80, 2.86, 2.85 |
| Cores of the nodes | 9.69, 9.21, 9.07 | 9.59, 9.06, 9.22 |

Four earlier pairs with 035d9f7 had 9.17 to 9.65 cores before and 9.32 to 9.63 after. No difference exceeds the range of the runs, so the changes were not timed separately.
Their own entries have the costs outside this load: pushes of duplicates, imports, restores and explicit collections.
