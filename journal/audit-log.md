# The audit log shares one non-blocking queue with the other log lines

## Problem

Each write and administrative request needs one line, at no cost to the main job, and no request may wait for the log's reader.

## Output

| option | result |
| --- | --- |
| `tracing::info!` | One blocking write per push. `RUST_LOG=warn` would turn it off. |
| A thread for audit lines only | They fill a stalled pipe after about 130 writes, and the next ordinary warning then blocks its worker. |
| `tracing-appender` for all lines | An abort loses the line that explains it. |
| A file of its own | Needs rotation and a share of the disk. |
| One queue, written only while `poll` reports room; chosen | An ordinary line is written at once by its own thread, and audit lines every 20 ms. |

Only the last was built. The node that decides the outcome logs, because a proxying node would have to parse its peer's report, which a client can turn off.

## Cost

`refquorum bench --duration 15s` on the small repository, alternately with 29fddce7 and bd016e52, on a shared 32-core AMD EPYC. The second also stores the token id of each update, and wrote 26,900 lines of 513 bytes per run, including its setup.

| measure | before | after |
| --- | --- | --- |
| CPU time of the nodes, s | 147.0, 140.8, 144.9 | 144.7, 141.9, 148.0 |
| near push p50, ms | 8.1, 10.1, 7.8 | 8.2, 9.7, 10.2 |
| near push p99, ms | 26, 60, 30 | 28, 119, 24 |
| wait for the host's CPUs, s | 56, 105, 49 | 54, 108, 114 |

The CPU times overlap. The p50 follows the host's load, and the p99 is too noisy to show a small difference.

## Review

- A panic aborted without writing the queue, and its own message blocked on a full pipe. A hook now queues the message and waits at most 2 s for the reader.
- `error` had the JSON parser's message, which quotes a value of the wrong type, such as the content of a file.
