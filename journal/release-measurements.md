# The measurements of 0.7.0

Release builds ran alternately on a 32-core AMD EPYC VM, with five nodes of `dev up` and the newest generator. No answer was wrong.
[The manual](../docs/performance.md) has the three runs of each measure. This entry has what it omits.

| series | commit | against | CPU-seconds that the host withheld, per run |
| --- | --- | --- | --- |
| Failures and capacity | 4f2a3a7b | 9690fd9 | 27, 63, 19; beside 21, 2, 18 |
| The main job, landing and forks | f63de4cf | 9690fd9, 48006e3 and Git | 157, 61, 3; beside 168, 115, 7 |

The first halves of the runs on 300,000 files, as median/p99 in ms:

| build | near push | far push | near read | depth-1 clone p99 | cores |
| --- | --- | --- | --- | --- | --- |
| f63de4cf, a million commits | 10.2/17.3 | 58/65 | 3.0/6.4 | 812 | 10.4 |
| f63de4cf, 1,000 commits | 8.9/13.6, 8.8/14.0, 8.3/13.4 | 57/61, 57/62, 57/61 | 2.9/5.9, 2.8/5.6, 2.8/4.8 | 3,555, 1,611, 2,992 | 10.8, 9.7, 10.0 |
| 9690fd9, 1,000 commits | 14.1/31.2, 12.4/20.9, 10.1/15.2 | 87/118, 86/113, 83/110 | 3.4/19.5, 2.8/8.0, 2.2/3.7 | 3,992, 4,458, 4,487 | 13.9, 14.4, 14.0 |

## Unexplained

- The first and third run with a million commits printed no report before their limit of 100 s, and their output was not kept. The generator's setup waits for idle nodes,
  which would explain it, but a stall is not excluded. [One experiment on the push](push-timeline.md) also made no progress once.
- The third run on the small repository had a near push p99 of 56 ms and a far one of 110, without steal time and with a read p99 of 4.2.
  The healthy phase before one partition had 52 and 110. Both are about two far round trips above the usual figures.

## Costs

- The capacity for POSTs is 7 to 12% below that of 9690fd9 in each pair of runs.
- On a quiet host, the near read p99 is 4.2 ms instead of 2.9, which [the read rounds](read-rounds.md) trade for a third of the CPU time.
- The baseline is still faster on the small repository, by about 0.9 ms in the median, with half as much CPU time again.

## Two hours of pushes

559d3663 ran `bench --duration 2h --branches 300 --push-rate 20 --main-rate 0.2 --read-rate 20 --full-listing-rate 0 --clone-rate 0 --max-push-size 4000`, with 20 s for `retention`,
`event_retention` and `packing.delay`. No push or lookup missed. Every 10 minutes, the first node had 325, 367, 432, 446, 487, 516, 537, 534, 543, 549, 541 and 540 MiB of anonymous memory.
The growth ends after about 70 minutes, but at a twentieth of the standard rate.
