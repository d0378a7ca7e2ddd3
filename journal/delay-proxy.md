# The delay proxy

## Problem

Every latency figure of a local cluster depends on the injected round trips, 1 ms and 25 ms, so they must be
accurate to 0.2 ms, also under load. The nodes must not know about the delay, and the cluster must run without
root, which rules out `tc netem`. Tokio's timer has a resolution of 1 ms, so it was not tried.

## Design

One listener per destination; the cleartext preamble names the source. Worker threads own whole connections. Each
has an edge-triggered epoll set, a sorted set of deadlines and one timerfd. A direction of a connection is a byte
ring with a list of (deadline, length), bounded at 400 MB/s times its delay. A partition stops delivery and keeps
the bytes, as TCP retransmission would, so a stream cannot be corrupted.

## Measurements

`cargo run --release -p refquorum-dev --example measure_proxy`, 3 s per phase, on a 32-core AMD EPYC VM while
other builds ran, so every figure is provisional. The load is 200,000 messages/s of 200 bytes on 20 links.

The first probe timed a round trip to an echo thread. Single runs, p50 / p99 in µs:

| Version | Near, idle | Far, idle | Near, load | Far, load | Cores, load |
| --- | --- | --- | --- | --- | --- |
| 4 threads, deadline from the time of the read, 60 µs compensation | 1,307 / 1,787 | 25,676 / 26,369 | 2,012 / 4,383 | 25,868 / 28,852 | 3.9 (saturated) |
| 8 threads | 1,348 / 1,698 | 25,580 / 25,965 | 1,405 / 2,638 | 25,408 / 25,990 | 6.5 |
| Deadline from the kernel's receive timestamp | 1,303 / 1,714 | 25,560 / 26,051 | 1,207 / 1,775 | 25,287 / 25,774 | 7.0 |

That probe was wrong: without any proxy it measured 107 to 162 µs, the time to wake its own two threads, which a
real network adds too. The second probe ends each leg at the receiver's kernel timestamp, and measures about 10 µs
without the proxy. With 40 µs compensation:

| Version | Near, idle | Far, idle | Near, load | Far, load |
| --- | --- | --- | --- | --- |
| One timer per deadline | 1,038 / 1,293 | 25,425 / 26,054 | 1,047 / 1,802 | 25,038 / 25,559 |
| Wake 180 µs early, then sleep the rest | 1,049 / 1,289 | 25,128 / 25,646 | 1,036 / 1,575 | 25,058 / 25,830 |

The far link was less accurate idle than under load, so no constant compensates both. The likely cause is that a
virtual core that has been idle for milliseconds wakes slowly. The early wake-up gains nothing on the near link,
so it now applies only to sleeps over 1 ms, and the compensation is 50 µs. `docs/dev-cluster.md` has the figures
of that version.

## Wrong guesses and open costs

- Four threads were expected to carry 200,000 messages/s easily. A message costs about 20 µs of CPU in a
  saturated thread and about 30 µs in one that sleeps between messages. This was not profiled; each message is one
  read, one loopback write and the wake-up of its receiver. Messages that a sender writes together cost one write.
- A full mesh of 100 nodes needs 19,800 proxy sockets for frames alone, and the hard descriptor limit was 20,000
  per process. Large clusters therefore divide the listeners among several proxy processes.
- A link inside a site has no delay from which to subtract the proxy's cost, so it measures about 0.12 ms.
