# Peer transport

A push takes three peer round trips within a 10 ms budget, so the frame path must add little latency, and a paused or
partitioned peer must cost the others neither memory nor time.

Figures are provisional: they come from a 32-core AMD EPYC VM that ran other builds at the same time.

    cargo run --release -p refquorum-transport --example measure_transport

## Which thread writes

Both options are in the code. `send` wakes a writer task. `enqueue` and `flush` encrypt and write on the calling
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

A direct write saves 40 to 80 µs per paced round trip, and costs the caller about 25 µs per peer. It is the default
for replies: the reader flushes after each batch. `send` stays for a thread whose own time is the bottleneck.

Not measured separately: records are encrypted directly from the shared buffers, and a 64 KiB buffer under rustls
replaces its 4 KiB reads. The decoder copies each part into an allocation of its own, so a retained attachment keeps
no read buffer alive.

## Failure detection

- Silence is counted in observed timer ticks. With elapsed time, a process that resumes would see every peer as
  failed and refuse requests until the next echo.
- The echo returns on the connection that carried the heartbeat. Attaching it to the peer's own heartbeats would halve
  the packets, but a joining node gets no heartbeats, and it would not show which direction failed.
- A heartbeat can wait behind a frame of tens of MB. The receiver therefore also echoes progress without a timestamp.
  Otherwise the sender would reconnect and lose that frame every time on a slow link.
- A silent connection stays open beside one new attempt. The handshake timeout of that attempt doubles from 1 s to
  16 s, so a paused peer collects one socket per 16 s from each node. The cost: if TCP connects and the path then loses
  that connection without a reset, recovery can take 16 s, unless the peer connects first.

In single test runs, the first frame arrived 20 ms after a restart and 20 ms after a 5 s pause. When the old connection
never recovered, it arrived 0.86 s after the round trip became unknown.

## Heartbeat cost

The first guess was that a heartbeat to every peer each 50 ms is cheap. With 80 fully connected nodes it cost each node
126-128 ms of CPU per second. Responsive peers now get a heartbeat every `ceil(peers / 25)` intervals, which costs
45-46 ms. Detection at 100 peers takes up to 150 ms longer. Clusters of up to 26 nodes are unaffected.

## Defects that the tests found

- A wake-up permit left by an earlier inbound connection restarted a handshake with a paused peer.
- The last step of a CA rotation closed connections at once, because they still carried the peer's old certificate.
  They now get 1 s for a successor to open.
