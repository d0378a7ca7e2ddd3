# Peer transport

A push takes three peer round trips within a 10 ms budget, so the frame path must add little latency, and a paused or
partitioned peer must cost the others neither memory nor time.

Figures are provisional: they come from a 32-core AMD EPYC VM that ran other builds at the same time.

    cargo run --release -p refquorum-transport --example measure_transport

## Which thread writes

Both options were built; `send` was removed in 2b56103, because nothing called it. `send` wakes a writer task. `enqueue` and `flush` encrypt and write on the calling
thread. A thread outside the runtime sent frames with a 100-byte header to four peers over loopback TLS, and each peer
replied. The table has the range of three alternating runs of 1 s.

| load | method | frames/s | round trip p50 | p99 | caller time per frame |
| --- | --- | --- | --- | --- | --- |
| paced, no attachment | `send` | 6,400 | 224-251 µs | 475-488 µs | 5 µs |
| | `enqueue`, `flush` | 5,700 | 164-177 µs | 336-461 µs | 24-29 µs |
| paced, 8 KB | `send` | 6,400 | 205-251 µs | 384-522 µs | 5 µs |
| | `enqueue`, `flush` | 5,600 | 163-200 µs | 321-480 µs | 28-30 µs |
| saturated, bursts of 16 | `send` | 1.5-1.7 M | 393-423 µs | about 1 ms | 0.2 µs |
| | `enqueue`, `flush` | 1.4-1.7 M | 142-183 µs | 0.6-1 ms | 0.6 µs |
| saturated, 64 KB | `send` | 2.7-3.8 GB/s | 837-896 µs | 3-7 ms | up to 1 µs |
| | `enqueue`, `flush` | 1.8-2.2 GB/s | 230-237 µs | 0.8-6 ms | 28-36 µs |

A direct write saves 40 to 80 µs per paced round trip, and costs the caller about 25 µs per peer. The reader
flushes its replies after each batch.

Not measured separately: records are encrypted directly from the shared buffers, and a 64 KiB buffer under rustls
replaces its 4 KiB reads. The decoder copies each part into an allocation of its own, so a retained attachment keeps
no read buffer alive.

## Failure detection

- Silence is counted in observed timer ticks. With elapsed time, a process that resumes would see every peer as
  failed and refuse requests until the next echo.
- Any data from a peer counts as a response. Heartbeats are not attached to frames: at 100 per second that would save
  2% of the packets, and the flushing thread would have to build their payload.
- A heartbeat can wait behind a frame of tens of MB. The receiver therefore also echoes progress without a timestamp.
  Otherwise the sender would reconnect and lose that frame every time on a slow link.
- A silent connection stays open beside one new attempt. The handshake timeout of that attempt doubles from 1 s to
  16 s, so a paused peer collects one socket per 16 s from each node. The cost: if TCP connects and the path then loses
  that connection without a reset, recovery can take 16 s, unless the peer connects first.

In single test runs, the first frame arrived 20 ms after a restart and 20 ms after a 5 s pause. When the old connection
never recovered, it arrived 0.86 s after the round trip became unknown.

## Packets in a large cluster

At 100 nodes a node served 40% of what a node of 10 served, although the process used the same CPU time per request. A read is
two client packets, two proxied ones and six for its barrier. In a small cluster many of them share a packet, and in a large one none does.

The table has single runs of 10 s on 100 four-core VMs, whose network is a user-space tunnel
([separate-machines.md](separate-machines.md)), with one push per 20 reads and builds without LTO. Packets are those that a node sends
and receives; latency is that of lookups at the median near generator. Rows 1 to 3 and rows 4 and 5 ran on different VMs.

| | build | 1,000 reads/s per node: packets/s, p50, p99 (ms) | 1,500 | 3,000 |
| --- | --- | --- | --- | --- |
| 1 | 6e7e423 | 39,100, 42, 262 | not run | not run |
| 2 | and one connection per pair, 100 heartbeats/s | 30,500, 18, 89 | 55,200, 81, 1,737 | 2,000 overloaded it |
| 3 | and a barrier's first retry goes only to unasked peers (d5b0bae) | 27,300, 17, 115 | 43,900, 49, 322 | not run |
| 4 | and multiplexed reads, spread over both replicas of the site | 27,100, 19, 67 | 42,600, 48, 135 | not run |
| 5 | and write cycles (2b56103) | not run | 21,300, 39, 90 | 24,900, 80, 237 |
| | ten clusters of 10 nodes at 6e7e423 | 22,800, 8, 21 | 30,100, 11, 31 | not run |
| | ten clusters of 10 nodes at 2b56103 | not run | 18,500, 11, 26 | 17,700, 15, 49 |

- **One connection per pair.** Each node used to write on a connection of its own, where the receiver had no data on which its TCP
  acknowledgement could travel. The costs are a rule for simultaneous attempts, and a TLS state that the reader shares with the writers.
  A wrong address in one direction can also go unnoticed now, until a pack is fetched.
- **Heartbeats.** The first guess was that one to every peer each 50 ms is cheap; 80 nodes each spent 127 ms of CPU per second on
  it. A period of up to 250 ms cut that to 45 ms, but still grew with the cluster. Now a node sends 100 per second in all, and probes
  a peer that owes a response. `measure_transport` gives 12, 18 and 36 ms per second for one node of 10, 100 and 1,000, in one run
  on a busy machine. The remaining growth is probably the scan of all links at each tick. Each HTTP connection also had a timer that fired five
  times a second; it now waits for a signal of its link.
- **Multiplexing** saved almost no packets by itself, because a keep-alive connection already carries its acknowledgements.
  It lets the write cycles cover proxied reads. The gain of row 4 is more likely the spread: replicas were ordered by their
  minimum round trip, so the same nodes always won, and the busiest node had 1.57 times the mean packet rate instead of 1.14.
  Writes stay on HTTP, because a multiplexed request may run twice. A long response is dropped and requested again over
  HTTP; keeping it for collection, and cancelling long polls, would have needed two more record types.
- **Write cycles.** Coalescing for 1 ms, the first idea, saves nothing at 200 frames per peer and second. A fixed packet budget
  would be tuned to one network. The cycle therefore follows the queueing delay of heartbeats. Its gain hardly matters: at 2,200
  reads per node, gains of 2 and 8 gave a p99 of 143 and 151 ms, and at 500 reads 34 and 38 ms. A read waits for four cycles at worst, so
  a saturated cluster of 100 is slower than one of 10.
- **Not built.** Without the spare barrier a read has four frames instead of six, but a paused peer would cost it 7 ms.
  A seatless node that asked a majority itself would need six frames instead of eight, but also the catch-up logic of a replica.
  Placing each node's groups on a bounded set of peers would restore the batching of a small cluster, and slow down rebuilds.

## Defects that the tests found

- A wake-up permit left by an earlier inbound connection restarted a handshake with a paused peer.
- The last step of a CA rotation closed connections at once, because they still carried the peer's old certificate.
  They now get 1 s for a successor to open.
