# Where the time of the main job goes

A near push takes 9.4 ms at the median and 16 at p99, against a limit of 3. **The nodes mostly wait:** for two TLS handshakes, two round trips between
sites, and the wakeups of threads. No node is saturated, and none is a straggler.

## Method

The main job at full size: 300,000 files, a million commits, 20,000 branches, 400 pushes and 40,000 reads a second, over HTTPS. Five nodes of `refquorum dev up --tls`, the
delay proxy and the generator shared one 32-core AMD EPYC VM and its disk, so this shows no separate machines and no real network. The build is 52fde175.
Each of three runs restarted the nodes, and then ran:

```sh
scripts/measure_time_shares.py target/release/refquorum cluster --large --reuse data --warm-up 20s --duration 30s
```

No request was refused or failed, and no answer was wrong. The host withheld at most 0.2 cores. A cell is the range over the runs, and for `near` over both sites.

## The table

Times are in ms. A limit counts the round trips to a majority, 1 ms near and 25 far, and 0.4 for a sync. That of a near push over HTTPS is from [the manual](../docs/performance.md#the-main-job).

| request | limit | median | p90 | p99 | last | what the time is spent on |
| --- | --- | --- | --- | --- | --- | --- |
| Whole push, near | 3 | 9.3-9.6 | 11.7-12.5 | 15.0-17.2 | 22-44 | The POST, and about 5 for two connections and the advertisement |
| Its POST | 1.4 | 4.3 | 5.6-5.9 | 7.8-8.9 | 12-19 | One round trip, a sync, validation, and wakeups |
| Whole push, far | 50.4 | 57.9 | 59.9-60.9 | 63.5-66.0 | 67-85 | Two round trips of 25, and the same excess as near |
| Ref lookup, near | 1 | 2.8 | 3.7-3.8 | 5.2-6.2 | 15-35 | One round trip, and the wait for a shared [read round](read-rounds.md) |
| Ref lookup, far | 25 | 27.3-27.4 | 28.3-28.5 | 30.5-31.9 | 46-159 | The same |
| Depth-1 clone, 30 per run | not counted | 430-492 | 461-600 | | 487-4,274 | Not traced |
| Blobless clone, 3 per run | not counted | 6,193-6,980 | | | 6,665-7,254 | Not traced |

The last column follows from [the trace of a push](push-timeline.md), which is of 0.7.0 and the small repository. These are the seconds per second that
all threads of a kind spent in the five nodes, over all requests. The time in the kernel includes sending 450 to 540 MB/s over the loopback interface.

| threads | count | computing | in the kernel | waiting for a core | waiting for the disk | waiting for a message or timer |
| --- | --- | --- | --- | --- | --- | --- |
| `worker`: connections, TLS, pushes | 45-46 | 1.3-1.4 | 0.7-0.8 | 1.3-1.4 | 0.02 | 92% |
| `reader`: lookups | 15 | 1.5-1.8 | 1.2-1.4 | 0.3-0.9 | 0 | 73-80% |
| `frames`: replication | 10 | 1.5-1.8 | 1.3-1.7 | 0.8-0.9 | 0.02 | 57-63% |
| `log-writer`: syncs | 5 | 0.1 | 0.3 | 0.35 | 0.4 | 77-78% |
| `blocking`: validation, clones | 68-79 | 1.0-1.2 | 0.3 | 0.3-0.4 | 0.01 | 97-98% |

## Why the last ones are last

- The far site is last because of its distance: 48 of its extra 48.5 ms are the two round trips.
- No node is slower. Each used 1.7 to 2.7 cores, the busiest differed between runs, and 13 to 16 cores were idle.
- The threads waited for a core for 3.5 to 4.4 seconds per second although cores were idle. That is the latency of wakeups, of which a push has many.
  The earlier trace agrees: its slow pushes were slower in nearly every step. Single slow requests of these runs were not traced.
- One depth-1 clone took 4.3 s, in the first run after the setup. It probably built its node's snapshot.

## What stands in the way

A near push is at three times its limit at the median, and five at p99. Faster code would gain little, because no step dominates. Getting within twice the limit needs
fewer steps: one connection instead of two, and fewer handoffs between threads. None of that was tried here, and the limits of load were not pushed further.
