# The main job with endorsements

Two series compare release builds with 9690fd9, alternately, on a 32-core AMD EPYC VM with five nodes of `dev up` and the newer build's generator.
No answer was wrong. Times are median/p99 in ms, and pushes have up to 64 KB. **The host withheld much CPU time in most runs**, and in the first series more
from the newer build, so the near latencies show neither a gain nor a loss. [endorsements.md](endorsements.md#figures) has quieter runs.

## First series: 2fb5f8f3

| build and run | steal in all loads, CPU-s | load | near push | far push | near read | node cores |
| --- | --- | --- | --- | --- | --- | --- |
| 9690fd9, 1 | 231 | small | 9.0/27.5 | 81.9/115.7 | 2.4/14.1 | 9.4 |
| | | large, from 0 s | 9.9/17.2 | 82.4/109.6 | 2.2/6.1 | 14.2 |
| | | large, from 20 s | 10.0/16.5 | 82.9/110.6 | 2.2/5.1 | 14.1 |
| 9690fd9, 2 | 167 | small | 6.9/11.1 | 79.9/106.5 | 2.0/2.9 | 9.1 |
| | | large, from 0 s | 9.9/14.9 | 82.4/109.6 | 2.1/3.7 | 14.0 |
| | | large, from 20 s | 10.8/21.5 | 84.0/114.2 | 2.3/7.3 | 13.7 |
| 9690fd9, 3 | 15 | small | 6.8/10.7 | 79.4/106.0 | 2.0/2.9 | 8.9 |
| | | large, from 0 s | 9.6/14.5 | 82.4/109.6 | 2.1/3.5 | 13.4 |
| | | large, from 20 s | 9.6/15.4 | 82.4/109.6 | 2.1/3.5 | 13.6 |
| 2fb5f8f3, 1 | 295 | small | 5.4/9.5 | 53.5/56.8 | 2.0/4.0 | 9.3 |
| | | small, HTTPS | 7.8/10.4 | 56.1/59.6 | 2.1/3.2 | 10.1 |
| | | large, from 0 s | 15.4/31.4 | 63.0/84.0 | 4.7/18.8 | 12.2 |
| | | large, from 20 s | 13.7/23.3 | 61.4/71.2 | 3.9/11.8 | 11.6 |
| 2fb5f8f3, 2 | 463 | small | 5.9/17.5 | 54.0/65.3 | 2.1/9.2 | 9.7 |
| | | small, HTTPS | 9.5/20.0 | 57.6/67.1 | 2.4/7.6 | 10.9 |
| | | large, from 0 s | 14.8/46.6 | 62.7/114.2 | 4.6/57.6 | 13.0 |
| | | large, from 20 s | 14.8/26.5 | 62.5/72.7 | 4.4/15.1 | 11.8 |
| 2fb5f8f3, 3 | 478 | small | 11.6/20.9 | 59.1/68.1 | 4.4/11.3 | 10.0 |
| | | small, HTTPS | 12.2/20.1 | 60.2/66.0 | 3.3/8.5 | 11.1 |
| | | large, from 0 s | 12.8/48.4 | 60.7/95.7 | 3.5/66.6, 3 misses | 12.7 |
| | | large, from 20 s | 10.9/19.6 | 59.1/67.6 | 2.7/7.6 | 12.1 |

Small is `bench --duration 15s`, or 12 s over HTTPS. Large is `--large --commits 1000 --duration 40s --report-interval 20s` over HTTPS.
From 20 s, the near p99 of depth-1 clones was 532, 603, 435, against 4,011, 3,575, 3,373 for 9690fd9.

The faults ran on the small repository, with `--duration 20s --fault-gap 2s --fault pause:east-1@3s+4s --fault pause:far-1@9s+4s --fault kill:west-1@15s+4s`.

| near push p99 | 9690fd9 | its recovery | 2fb5f8f3 | its recovery |
| --- | --- | --- | --- | --- |
| east-1 paused | 23.4, 28.3, 11.5 | 63.0, 56.9, 28.8 | 7.8, 12.9, 40.7 | 36.0, 61.2, 33.4 |
| far-1 paused | 20.2, 20.1, 9.7 | 28.8, 27.4, 19.1 | 7.0, 12.2, 12.2 | 13.9, 18.3, 16.4 |
| west-1 killed | 27.8, 24.1, 10.6 | 37.6, 31.6, 16.7 | 7.0, 17.3, 22.5 | 13.2, 24.2, 22.1 |
| Between the faults | 113, 57, 50 | | 13.6, 40.2, 24.8 | |

2fb5f8f3 reported no miss; 9690fd9 refused a few far requests in two runs. Between the faults, the far p99 of 2fb5f8f3 was 120, 231 and 205,
so a gap of 2 s probably still includes the backlog of a resumed node, and is no healthy baseline.

## Second series: 9e9d2a26, a million commits

Both clusters were loaded at once. 9e9d2a26 took 522 s. The setup of 9690fd9 was stopped after 780 s, so its runs may include unfinished packing.
Each run restarted its cluster, which discards the clone snapshots, and used `--large --reuse DIR --report-interval 30s`.
The first run of 9690fd9 exceeded a timeout of 240 s. The time limit of the series omitted both third runs.

| build and run | steal, CPU-s | near push | far push | near read | near depth-1 clone | node cores |
| --- | --- | --- | --- | --- | --- | --- |
| 9e9d2a26, 1, from 0 s | 293 | 14.3/91.6 | 63.0/142.3 | 7.1/130.6 | 9,634/22,566 | 17.2 |
| from 30 s | | 12.8/43.0 | 61.2/105.5 | 3.3/44.5 | 631/1,593 | 12.4 |
| 9690fd9, 2, from 0 s | 52 | 15.2/63.5 | 89.1/144.4 | 6.5/73.2 | 60,555/99,572 | 20.7 |
| 9e9d2a26, 2, from 0 s | 4 | 9.7/24.6 | 57.9/78.3 | 2.6/18.4 | 5,538/19,168 | 17.7 |
| from 30 s | | 8.5/12.7 | 56.6/60.9 | 2.1/3.9 | 447/500 | 12.3 |

The first run of 9e9d2a26 refused 48 reads. Its blobless clones had medians of 7.0 to 7.5 s in every interval, probably because most were a node's first.
Three clones of 9690fd9 exceeded their timeout of 120 s.

Two loads ran once, on 9e9d2a26 alone, with 1 CPU-second of steal each:

- Small: near push 5.8/8.1, far push 54.0/55.8, near read 2.0/3.0, 9.9 cores. cbdb30bc had 5.3/7.4 and 9.3 cores on another VM.
- `--post-only --push-rate 16400 --read-rate 0 --duration 6s --prebuild 9s`: 13,211 answers/s on 22.6 cores, near 791/1,483, and 8,360 refusals, nearly all far.
  [Earlier versions](performance-of-earlier-versions.md) answered about 16,000. Without a run of 9690fd9, this does not show whether endorsements lowered the rate.

## Why the large repository's median is higher

Most of the difference is the two TLS handshakes of a whole push. These are the medians of the least disturbed run of each load, so each is one sample.

| load | whole push, near | POST, east | remainder | cores of `worker` threads |
| --- | --- | --- | --- | --- |
| 2fb5f8f3, small, HTTP | 5.4 | 3.2 | 2.2 | 0.55 |
| 2fb5f8f3, small, HTTPS | 7.8 | 3.3 | 4.5 | 1.38 |
| 9e9d2a26, small, HTTP | 5.8 | 3.5 | 2.3 | |
| 9e9d2a26, a million commits, HTTPS | 8.5 | 3.7 | 4.8 | |

HTTPS alone adds 2.4 ms, and the large repository with HTTPS 2.7. The POST, which includes validation, grows by only 0.2. The median send lag was 0.1 ms.
HTTPS adds 0.8 cores to the nodes and 0.7 to the generator, which is at most 1 ms on each side of 800 handshakes/s. The handshake was not profiled.

On the large repository with 1,000 commits, the threads of 2fb5f8f3 used these cores in all nodes: `reader` 4.4 to 4.6, `frames` 3.7 to 4.1, `worker` 1.8 to 2.1,
`blocking` 0.5 (2.8 to 3.3 in 9690fd9), `timers` 0.5 and `log-writer` 0.4.
