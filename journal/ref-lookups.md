# A million reads a second

**Conclusion.** `POST .../ref-lookups` reads many refs in one request. Five nodes answer a million refs a second, beside 400 pushes/s,
at a near p99 of 4 ms and with less CPU time than 40,000 single reads take. Single lookups still saturate the machine near 400,000/s.

## Problem

A single lookup is two system calls on each side, and over half of its time is TCP ([read-capacity.md](read-capacity.md)).

## Options

| Option | Verdict |
| --- | --- |
| HTTP/2 | Not built. It shares packets, but keeps a request's headers, token, routing and task. Those took 14 µs of user time in the earlier profile, so a million requests need 14 cores on the nodes before any framing, and a generator of similar size. The shipped load balancers also speak HTTP/1.1 to the nodes. |
| A batch route | Chosen. It needs a client that has several names of one repository at once. |

The answer lists one value per name, in order and with repetitions, so the generator counts no read that the node has not made.

## Measurements

Three runs of 3 s on an idle 32-core VM, over HTTP, on a repository of 5,000 branches, with 400 pushes/s. The node's cores include the pushes.
The batches arrive complete, so the latency omits the time in which a client would collect one.

| Load | Near read p99, ms | Near push p99, ms | Node cores |
| --- | --- | --- | --- |
| The standard load, with 40,000 reads/s | 3.0, 3.1, 2.9 | 6.8, 7.0, 6.7 | 9.3 to 9.7 |
| 400,000 single lookups/s | 514, 672, 473; the generator was late | 52, 61, 62 | 17.3 to 17.7 |
| 1,000,000 refs/s, 50 per request | 3.9, 3.9, 4.1 | 6.8, 6.7, 6.8 | 7.4 to 7.7 |

Later changes of the [scheduler](scheduler.md) improved the second row.

The generator first chose its threads by the request rate, and one thread could not draw and check 400,000 refs a second.
