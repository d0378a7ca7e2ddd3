# Three fresh clocks decide the expiry of a token

## Problem

Each node judged tokens by an estimate of the median clock that was up to 5 s old. [B229](bugs/b229-clock-without-majority.md) lists what no such estimate can
get right. The same estimate pruned the revocation list, and every token that expires before a pruned entry counts as revoked. One revocation while
all clocks were ahead therefore rejected valid tokens after the clocks had returned.

## What makes a reading fresh

| Option | Result |
| --- | --- |
| It arrived after the request, by the monotonic clock | Not built. A heartbeat that waited in a socket during a suspension would count. |
| It answers a message that was numbered after the request arrived | Chosen. A barrier reply already has that number. Any other message that echoes a sequence of the node can carry a reading too. |
| The same, compared with the arrival alone | Wrong for a request with two barriers: two readings of the first outvote the second. The simulation's `readings_of_an_earlier_barrier_accept_no_token` fails with it. |

Only the node with the barrier has readings, so a proxy leaves the check to the replica. A push has no barrier until its pack has arrived. An upload that lasts
50 ms therefore queries the clocks meanwhile, and may then outlast its token.

Wrong guess: that no site holds three seats, so that two clocks per site always suffice. Placement also allows 5 and 3+2. Every test with tokens had three sites and passed;
the benchmark below ran on one site, and got 503.

The price is availability. With one node down, two wrong clocks cause 503 on the correct nodes too, for the tokens on which the pairs disagree.

## Cost

Medians of nine runs of 20,000 calls on one thread, in the optimized dev profile, on a shared Xeon with 32 busy cores. The first two rows alternated three times.
No end-to-end comparison was made.

| Step | Before | After |
| --- | --- | --- |
| Both expiry checks of a read, by the estimate | 1,371, 1,404 and 1,366 ns | |
| The same, by fresh clocks | | 172, 150 and 152 ns |
| Encoding and decoding one envelope | 370 ns, 30 bytes | 766 ns, 47 bytes |
| Taking and recording one reading | | 319 ns |

A request saves 1.2 µs, and a barrier reply costs 0.7 µs. A busy repository sends one barrier per 0.5 to 1 ms. A read with a barrier of its own and three replies costs about 1 µs more.

## Pruning revocations

| Option | Result |
| --- | --- |
| Prune once an entry's observed age exceeds its token's TTL | Not built. A revocation has only an expiry, and a pruned token that was issued during a jump would be valid again after it. |
| A time that advances only with running time | Not built. Each downtime would delay all later pruning for good, until the list overflows. |
| The same, but it follows a step that has lasted for 24 hours of running time | Chosen at first, as the settled time. [Deadlines](revocation-deadlines.md) replace it. |

Three clocks that are ahead for longer, or throughout a node's first hour, could still prune early. No revoked token became valid then, but valid ones were rejected.
Entries that only the clocks call expired do not count towards the limit of 50,000, so a late pruning refuses no revocation below 150,000 entries.

## Checks

With acceptance by the local clock, or pruning by the time of day, the whole-node simulation fails in its second schedule with clock faults.

Seed 10386 failed the liveness check because the simulated operator repeated `cluster recover --accept-data-loss` every 4 s, which restarted the seat copies, and at a
`copy_rate` of 64 KiB/s the system group needed 6.6 s to regain its majority. That is [B960](bugs/b960-repeated-recovery-restarts-copies.md).
