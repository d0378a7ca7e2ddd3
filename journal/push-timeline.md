# The timeline of a whole push

A near push beside 40,000 reads/s takes about 5.6 ms at the median and 7.6 at p99, against a limit of 2.4 and targets of 4 and 6. **No change was adopted, and the
targets are still missed.** Commit 235248df has the instrumentation, every experiment, `scripts/compare_experiments.sh` and `scripts/push_timeline.py`.

All runs use release builds based on 559d3663, with a new cluster each, on a 32-core AMD EPYC VM: `bench --duration 6s --warm-up 1s --files 1000 --commits 50`.
The large repository was not traced.

## Timeline

The generator and the nodes recorded each step on one clock. A cell is the median in µs, and then the mean in the pushes between p97 and p99.8. Each column is one run,
of 1,364 and 1,522 near pushes up to 64 KB. The steps on a peer are those of the first voter in the other near site.

| step | runs in | HTTP | HTTPS |
| --- | --- | --- | --- |
| From `connect` to the node's first read, twice | Generator, kernel, node | 364, 948 | 627, 1,195 |
| Answering the ClientHello, twice | Node | | 550, 796 |
| Key agreement and certificate check, twice | Generator | | 1,062, 1,394 |
| From there to the parsed request, with the session tickets, twice | Both | | 381, 1,113 |
| Advertisement: route and token | Node | 34, 56 | 23, 56 |
| Building and writing the Prepare and the barrier | Node | 123, 182 | 108, 152 |
| Their round trip of 1,000, and the worker's wakeup | Proxy, peers, node | 1,381, 1,852 | 1,412, 2,084 |
| POST: token, commands, and the flush of the response headers | Node | 110, 251 | 88, 195 |
| Validation | Node | 268, 547 | 272, 453 |
| Building the transaction | Node | 51, 114 | 56, 135 |
| The Accept's delay of 500 | Node, proxy, peer | 718, 869 | 703, 976 |
| The endorsement of the peer's neighbor | Proxy, peers | 203, 236 | 213, 284 |
| Storing the pack, and the vote | Peer | 51, 94 | 56, 91 |
| Waking the log thread, or its previous sync | Peer | 55, 163 | 56, 99 |
| `pwrite` and `fdatasync` | Disk | 354, 444 | 366, 421 |
| The vote's delay of 500 | Peer, proxy, node | 649, 784 | 644, 988 |
| The third vote, and the commit | Node | 175, 399 | 192, 562 |
| Waking the worker, and building both responses | Node | 151, 254 | 170, 303 |
| Writing and receiving both responses | Kernel, generator | 156, 258 | 165, 389 |
| Median and p99 of the total, without the send lag | | 5,533, 7,672 | 8,269, 11,811 |

The HTTP medians add up to 4.84 ms, and the skew of the steps accounts for the other 0.7. Of the 4.84, the limit is 2.35. The remainder is 1.0 in the nodes' own steps, 0.75 in the four
delayed hops beyond their delay, 0.5 in client connections and 0.2 in the endorsement. The trace does not separate the proxy's part of a hop from the wakeups at its ends.

**The path has no timer, batching window, extra sync or extra round trip between sites.** No step exceeds its limit by more than 0.4 ms, and the slow pushes are slower in nearly every step.
The workers' profile is flat too. Of what HTTPS adds, about half runs in the generator.

## Experiments

Times are the near median/p99 in ms. The two series ran on different VMs. In runs marked *, the host withheld 2 to 17 CPU-seconds, and in the others at most 1.

| series | variant, with its letters in the script | HTTP | node cores | HTTPS | node cores |
| --- | --- | --- | --- | --- | --- |
| 1 | Unchanged | 5.63/8.38, 5.57/7.78, 5.44/7.36, 5.76/7.78, 5.57/7.52 | 6.1 to 6.5 | 8.00/10.4, 8.38/11.4 | 8.2, 8.8 |
| | One frame thread instead of two (f) | 5.31/7.33, 5.38/7.49 | 5.7, 5.6 | | |
| | Two workers instead of six (w) | 5.44/7.52 | 6.1 | 7.65/10.2 | 8.8 |
| | Workers at nice -10 (n) | 5.44/7.01, 5.41/7.42 | 6.3, 6.1 | 8.16/10.6 | 8.8 |
| | Frames go first to the peer on the critical path (o) | 5.54/7.33, 5.63/7.46 | 6.1, 6.1 | | |
| | The SHA-256 cipher suite of 3191b877 (c) | | | 7.90/10.5 | 8.3 |
| | No session tickets (t) | | | 8.16/11.7 | 8.4 |
| | All of these; the second run with the trace | 5.28/7.04, 5.28/7.42 | 5.7, 5.7 | 7.04/9.02, 7.04/9.09 | 7.9, 7.6 |
| 2 | Unchanged | 5.50/9.09, 5.44/7.29, 5.41/7.26, 6.21/9.28* | 6.3, 6.0, 6.0, 6.9* | 7.84/13.8, 7.81/10.6, 8.77/12.4*, 9.09/13.3* | 8.4, 8.1, 8.9*, 9.1* |
| | c | | | 7.78/10.2, 7.84/10.4, 8.26/11.8*, 9.47/15.4* | 8.3, 8.5, 9.2*, 9.1* |
| | Idle frame threads are suspended (F); over HTTPS with c | 5.31/7.42, 5.25/7.10, 5.18/7.23, 5.79/8.32* | 5.7, 5.6, 5.5, 6.0* | 7.65/10.2, 7.29/9.92, 9.66/17.2* | 7.5, 7.3, 8.4* |
| | The same, and a worker wakes another before it computes (e) | 5.02/6.88, 5.34/7.23, 6.05/9.41* | 5.3, 5.7, 6.2* | 7.42/9.86, 7.33/9.86, 9.02/15.7* | 7.4, 7.3, 8.7* |

Only the number of frame threads gains by itself beyond the spread between runs: 0.2 ms of the median and 0.5 cores over HTTP, and no clear gain at p99.

| option | why it is not adopted |
| --- | --- |
| Always one frame thread | It halves the threads that run the replicas of many repositories. That cost was not measured. |
| Suspending frame threads while the others are idle enough | A task blocks the spare thread, which depends on how Tokio uses its LIFO slot and passes on its I/O driver. **One of its 15 runs made no progress** for 39 s, with almost no CPU time, until its timeout, and left no log. No run without it did that. The cause is unknown. Two runtimes, between which the link tasks move, would need no such assumption. |
| The cipher suite | The traced answer to a ClientHello fell from 275 to about 200 µs in a run with all of series 1, but by itself it changed no whole push. It would move every client to AES-128. |
| No tickets | The step from Finished to the request fell from about 110 to 35 µs in that run, but a client that resumes would pay a full handshake on its second connection. |

With all changes together, the p99 was still 7 ms over HTTP and 9 over HTTPS. The targets need fewer steps: the second connection, which `single_connection` tokens omit, or validation beside the Accept.

## POSTs into one repository

Of 14,000 offered POSTs/s, 13,124 were answered, on 21.9 cores. At that cost, 25,000/s need 42 cores for the nodes alone, so a faster replica thread cannot reach the target on this machine.
In that thread's profile, serializing `ObjectId` is the largest function with 6.9%, followed by a `drop` with 4.7% and `advance_transaction` with 4.2%. None was changed.

## Wrong guesses

- That the 3 ms above the limit have one large cause, such as a read round that delays the advertisement's barrier.
- That the order of a message's four writes matters, although they take about 0.1 ms.
- That pushes in the tail wait because no worker polls the sockets during a validation or handshake. Waking another one first changed nothing beyond the spread.
