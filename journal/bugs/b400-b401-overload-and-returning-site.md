# B400 and B401: repeated barriers under overload, and refusals when a site returns

- **Finder:** [the run of 100 nodes](../hundred-nodes.md). An independent tester (a model) wrote the scripts. No answer was wrong, there or here.
- **Status:** Both are fixed. The sections from "Method" on describe the first attempt (5755342a), a backoff alone, which showed no gain.

## The fix of B400

- **Symptom:** With 8,000 clients and peers that run a tenth of the time, a node answered no read at all.
- **Cause:** A node measured only its own executors. It sent a barrier for every read and repeated it every 40 ms, so every reply was too late. Once the peers appeared unresponsive, it relayed 4,096 reads through one of them.
- **Fix:** The first read of a reading request takes a permit of a `RequestLimit` (see [B490](b490-catalog-requests-without-admission.md)) with a target of 250 ms. The reads of one replica share a permit, so a blocked repository takes only one.
  Reads without a responsive majority, local or relayed, have a second limit. A barrier is repeated once its age has doubled, and after 320 ms at the latest. No safety rule changes.
- **Failed attempt:** With a target of 500 ms, a backoff of half the age, and no limit on reads without a responsive majority, the script still failed: the relayed reads kept the peers overloaded.
- **Result:** With a debug build on a loaded machine, about 370 reads a second were answered with 8,000 clients, and about 440 with 50. 3 to 4% of the results were `no_quorum`, and most others `overloaded`.
  The script failed once, with only timeouts of its client, at a load average near 180 on 32 cores.
- **Cost:** Three short locks per read of a replica that has no other in progress. After lost messages, a read can wait 320 ms instead of 40 for its retry. 64 repositories whose reads are all blocked delay the others.
  The effect on the peak rate of reads was not measured.
- **Tests:** `replica_host::client_reads`, `admission::request_limit`, and `repeats_an_unanswered_barrier_with_a_backoff` in the simulation. Only the script covers the limit on relayed reads.

## The fix of B401

- **Cause:** Anti-entropy merged 64 repositories per peer at once, without a rate limit, and the peers answer on threads that have priority over their clients.
- **Fix:** A node whose reads are congested says so in its heartbeats for 5 s. Each node then merges at most 50 repositories a second in the groups that it shares with it, and skips those that another peer has supplied meanwhile.
- **Cost:** During a lasting overload, catch-up is slow, so the missed updates have fewer than five copies for longer. A node of release 0.7.0 neither reports nor yields.
- **Tests:** `anti_entropy::pacing`. The first script calibrated a rate against the machine's speed, and was unreliable. Its replacement saturates the healthy nodes by pausing them, and counts the repositories:
  about 400 a second without the fix, which is all of them, and under 40 with it.
- **Doubt:** In 13 runs on 0.8.0, the first script passed 3 times, failed 5 times with 5 to 88% of the reads missed, and ended 5 times because it missed 25 to 69% before its trigger. The machine was busy in each failure.
  The only result on a nearly idle one was a pass. So that script neither confirms nor refutes the fix.

## Method

Ten processes in sites of 4, 4 and 2, loaded by `bench fleet`. Commits 94bc9c13 (without the backoff) and 6ea8a64d (with it) count messages by kind, and barriers by their cause; `measure/run.py` in them is the script.

- **Starved:** a debug build with 20,000 repositories, on 5 or 6 cores of a machine with a load average of about 60. Single runs.
- **Quiet:** an optimized build with 30,000 repositories and one core per node, on an idle 32-core AMD EPYC VM. Three alternating runs of each commit.

## B400

**Cause.** A barrier without a majority went to all four peers again every 40 ms and two round trips, and each copy was answered. A read that waited 1.5 s thus cost 17 barriers per peer in the simulation, where an overdue peer counts as far.
The reads of a fleet rarely share a barrier, so the retries grew with the queue that caused them. On the starved machine, at 12,000 reads a second, the worst 2 s had 60,138 retries a second beside 16,566 first barriers.
The suspected hedge after 5 ms was only 2,500 of them. Prepares rose too, from 1,612 to 4,296 a second, but already have a backoff.

**The backoff.** Each retry waits as long as the barrier has waited, between 40 and 320 ms. The timeouts of reads are checked as often as before. No safety rule changes.
The test `backs_off_the_retries_of_a_barrier_without_delaying_its_timeout` allows 9 barriers per peer. The cost: after lost messages, a read can wait 320 ms instead of 40 for its retry, unless a later read sends a barrier.

**No gain in throughput was measured.** On the quiet machine the retries were under 0.1% of the messages even without the backoff, because the nodes' own client queues filled first:

| reads/s offered to the east, half of them lookups | lookups answered per second, without the backoff | with it |
| --- | --- | --- |
| 25,000 | 5,430, 5,857, 6,064 | 4,953, 5,617, 5,176 |
| 50,000 | 4,576, 5,110, 5,329 | 4,433, 5,080, 5,393 |

So few retries cannot explain the differences. On the starved machine, a second pair of runs peaked at 36,490 retries a second without the backoff and 34,866 with it, and the run with it missed more lookups: 24% against 6%.
The other load of that machine varied between the runs, so they show neither a gain nor a loss.

**Left by that attempt.** At 50,000 reads a second, about 45% of the lookups failed and only about 10% were refused. `QueueDelay` measures the node's own executors, not the time that barriers wait.

## B401

The east got 8,000 reads and 800 pushes a second, which nearly saturates it, and the west 8,000 reads. The west shut down for 8 s. Figures are of the quiet machine.

| | without the backoff | with it |
| --- | --- | --- |
| Missed eastern lookups of 8,000 in the first 2 s, before the shutdown | 0, 263, 612 | 0, 0, 0 |
| Missed eastern lookups of 40,000 in the 10 s after the start | 2,369, 3,730, 842 | 360, 1,266, 326 |
| Messages per second that the east sends before the shutdown, in thousands | 53, 52, 51 | 53, 55, 57 |
| The same after the start | 65, 63, 65 | 69, 69, 69 |
| Of those, retries of barriers | 1.1, 0.5, 0.7 | 0.3, 0.7, 0.4 |
| Barriers per second of `request_changes` in the west after the start, in thousands | 7.1, 10.2, 7.7 | 9.8, 9.8, 10.2 |

**It reproduces in all six runs, so the ranking of replicas and the backoff do not fix it.** Most refusals were "overloaded", not "no quorum" as on 100 nodes. The runs with the backoff missed less, but they also did before the shutdown, and retries are about 1% of the messages.

**Cause, as far as traced.** The east sends about a quarter more messages than in normal operation, and also serves the west's object fetches. The largest new source is `request_changes`: a replica that is behind asks all four peers, as often as
once per 3 ms and a round trip. The west sent about as many of those as barriers for reads, and seven times as many as its anti-entropy. Nothing limits them per node. The east's own anti-entropy also rises, from about 100 to between 600 and 1,700 barriers a second.
Which caller of `request_changes` dominates, and the CPU time of the fetches, were not measured.

**Not tried:** asking one peer first, a backoff in `request_changes`, and a limit on the replicas of a node that catch up at once. Each delays votes and blocked reads, so it needs measurements of its own.
