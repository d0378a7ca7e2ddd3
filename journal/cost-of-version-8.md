# What the fixes of 0.8.0 cost

Release builds alternated on 32 AMD EPYC cores, with five nodes of `refquorum dev up` and plain HTTP. Each run was `refquorum bench --duration 12s`, and then
`refquorum bench land --branches 2000 --duration 8s` on the same cluster, with the generator of the same commit. No answer was wrong.
The candidate has the first fix of each bug, but not the corrections that followed their reviews. No fix was timed by itself.

| measure | 57290089 | 35899fe9 |
| --- | --- | --- |
| Whole push median, east, ms | 5.73, 5.70, 5.98 | 5.98, 6.08, 6.24 |
| Whole push p99, east | 8.89, 7.97, 8.57 | 8.45, 9.15, 9.02 |
| Whole push p99, far | 56.1, 55.8, 56.3 | 56.3, 56.8, 56.8 |
| Cores of the nodes | 6.55, 6.29, 6.56 | 6.36, 6.61, 7.18 |
| Changes landed per second, of 2,000 | 2,015, 1,993, 1,986 | 1,416, 1,474, 1,358 |
| Refused landings | 0, 0, 0 | 14%, 10%, 14% |
| Landing median, east, ms | 24, 25, 26 | 1,532, 1,262, 1,655 |

A push takes about 0.3 ms longer, and keeps its two round trips. The capacity of one branch for landings has fallen to about the offered load.

## Landing after the corrections

The same load, three alternating runs under `perf record`:

| measure | 57290089 | 52fde175 |
| --- | --- | --- |
| Changes landed per second | 1,980, 1,983, 1,954 | 1,785, 1,517, 1,982 |
| Refused landings | 0, 0, 0 | 0, 8%, 0 |
| Median over all sites, ms | 24, 25, 23 | 60, 1,098, 30 |
| Batches in 8 s | 781, 759, 814 | 407, 149, 582 |

The first guess was that [the comparison with the commits since the base](landed-commits.md) uses much CPU time. The profiles do not show that: the threads that merge have under 3% of the
samples in both versions, or under 6% in the slowest run. Each batch takes longer, for [the verification of its objects](bugs/b970-landings-refused-at-2000-per-second.md). The refusals are those of the limit on peer connections (B476),
which a backlog of 1,875 changes reaches.

## With the fixes of overload, proxying and repeated requests

Both loads again, three alternating runs. No answer was wrong, and no push or read was refused.

| measure | 57290089 | 11076e36 |
| --- | --- | --- |
| Whole push median, east, ms | 5.54, 5.86, 5.82 | 6.11, 6.21, 6.30 |
| Whole push p99, east | 7.90, 8.51, 8.26 | 8.70, 8.83, 8.70 |
| Whole push p99, far | 55.8, 56.1, 56.6 | 56.3, 57.1, 56.8 |
| Ref lookup p99, east | 4.00, 4.19, 4.19 | 4.42, 4.32, 4.22 |
| Cores of the nodes | 6.25, 6.41, 6.61 | 6.50, 6.64, 6.67 |
| Changes landed per second | 2,002, 1,993, 1,981 | 1,492, 1,973, 1,373 |
| Refused landings | 0, 0, 0 | 9%, 0, 15% |

## With the fixes of stalls, exports and recoveries

Both loads again, three alternating runs. No push was refused, and no landing had a wrong answer.

| measure | 57290089 | fd411878 |
| --- | --- | --- |
| Whole push median, east, ms | 5.38, 5.47, 5.73 | 5.98, 6.05, 5.98 |
| Whole push p99, east | 7.49, 7.39, 8.03 | 8.38, 8.83, 8.45 |
| Whole push p99, far | 56.1, 55.6, 55.8 | 56.1, 56.3, 56.6 |
| Ref lookup p99, east | 4.00, 3.89, 4.08 | 4.25, 4.29, 4.16 |
| Changes landed per second | 2,008, 1,966, 2,004 | 1,360, 1,425, 1,342 |
| Refused landings | 0, 0, 0 | 17%, 13%, 17% |

## With all fixes

Both loads again, three alternating runs. No push or read was refused, and no answer was wrong.

| measure | 57290089 | 2f45a182 |
| --- | --- | --- |
| Whole push median, near, ms | 5.28, 5.54, 5.38 | 5.76, 5.60, 6.01 |
| Whole push p99, near | 8.16, 7.58, 7.46 | 7.97, 7.71, 8.64 |
| Whole push p99, far | 55.3, 55.6, 55.6 | 55.8, 55.8, 56.6 |
| Ref read p99, near | 3.97, 4.00, 3.97 | 4.05, 3.97, 4.19 |
| Cores of the nodes | 5.96, 6.15, 5.97 | 6.26, 6.04, 6.71 |
| Changes landed per second | 1,980, 1,964, 1,977 | 1,377, 1,592, 1,402 |
| Refused landings | 0, 0, 0 | 16%, 6%, 15% |
| Landing median, all sites, ms | 24, 23, 24 | 1,573, 676, 1,712 |

## The three failures of the brief

Three alternating runs on one cluster each: `bench --duration 43s --fault pause:far-1@10s+30s`, `bench race` and `bench cleanup`, at their full sizes. The host withheld
76 CPU-seconds in the first run of 3a907d0c, and 481 in the second of 57290089. No answer was wrong, no push or read through a running node was missed, each round had a winner, and no node served garbage.
These are the figures of 57290089; those of 3a907d0c are in [the manual](../docs/performance.md#failures-and-capacity).

| measure, ms | 57290089 |
| --- | --- |
| Near push p99 during the far pause; healthy | 8.3, 13.5, 7.1; 9.9, 32, 11.5 |
| The losers' p99 | 87, 107, 84 |
| Near push p99 during the race | 17, 40, 18 |
| Near push p99 during the collections; healthy | 13.3, 12.6, 10.9; 8.4, 9.7, 8.3 |
