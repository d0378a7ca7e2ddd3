# Protocol trade-offs, measured

Commit `ef37f7e` selects each alternative with an environment variable. Each ran the main job (400 pushes/s,
40,000 reads/s) for 6 s, three times in turn, on an otherwise idle 32-core AMD EPYC VM with one disk. The table has
the three runs, in ms. In the first run the host withheld 129 s of CPU, against 2 to 3 s in the others; the first two
rows show it most.

| variant | push p50, east | push p99, east | push p99, far | lookup p99, east | cores of `east-1` |
| --- | --- | --- | --- | --- | --- |
| Barriers every 250 µs, all else as shipped | 7.8, 4.7, 4.7 | 19.6, 6.6, 7.0 | 65.5, 55.3, 55.0 | 10.1, 2.6, 2.6 | 2.00, 2.14, 2.15 |
| Barriers every 500 µs | 10.9, 5.1, 4.9 | 35.3, 6.7, 6.5 | 79.9, 56.1, 56.8 | 655, 2.9, 2.8 | 1.74, 1.89, 1.75 |
| Barriers every 1 ms | 5.7, 5.4, 5.2 | 8.7, 7.6, 7.4 | 57.3, 55.6, 55.3 | 3.8, 3.4, 3.2 | 1.58, 1.51, 1.43 |
| Votes always broadcast | 5.7, 4.8, 4.8 | 11.0, 6.7, 6.7 | 58.6, 56.1, 55.0 | 4.7, 2.7, 2.7 | 2.17, 2.14, 2.14 |
| Commit alone | 4.9, 4.9, 4.7 | 20.2, 21.1, 22.0 | 55.3, 59.9, 56.8 | 11.2, 12.0, 11.7 | 2.17, 2.18, 2.09 |
| No Prepare with the advertisement | 6.1, 6.1, 5.8 | 8.1, 8.1, 7.7 | 83.5, 80.9, 80.4 | 2.8, 2.7, 2.5 | 2.09, 2.20, 2.12 |
| Each promise synced | 5.0, 5.0, 4.7 | 8.3, 9.2, 7.7 | 79.4, 79.9, 79.4 | 31.9, 2.9, 2.6 | 2.24, 2.23, 2.14 |
| Each sync waits 300 µs for a batch | 5.2, 5.1, 5.2 | 6.9, 6.8, 6.8 | 55.8, 56.6, 56.3 | 2.7, 2.7, 2.7 | 2.13, 2.15, 2.19 |

## Decisions

- **Barriers every 500 µs.** Against 250 µs it saves about 15% of a node's CPU and adds 0.2 to 0.3 ms at the median and
  nothing measurable at p99. At 1 ms the p99 rises.
- **Votes are broadcast only when the coordinator's majority is far.** With Commit alone, a far push to `main` stays
  undecided at the near replicas for 25 ms, every advertisement covers `main`, and the near p99 triples. Broadcasting
  every vote gains nothing more at this load, and costs 20 messages per push instead of 4.
- **The advertisement prepares a ballot.** It saves one quorum round trip: 1.1 ms near and 25 ms far.
- **Promises stay in memory under a ceiling.** The guess was that a synced promise would cost one fsync at the median.
  It costs almost nothing there, because it overlaps the client's turnaround. The cost is in the tail: when the POST
  arrives before the promises do, the push sends its own Prepare, which is 25 ms more at the far site.
- **A sync does not wait.** A batch forms by itself while the previous sync runs.

`push-round-trips.md` compares holding a ballot with forwarding to its holder.
