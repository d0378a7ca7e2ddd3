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

A push takes about 0.3 ms longer, and keeps its two round trips. The capacity of one branch for landings has fallen below the offered load. The likely cause, which was
not profiled, is [the comparison of each change with the commits since its base](landed-commits.md); all changes of this load have one base.
