# Revocations as a log

## Problem

Each revocation replaced one list in a register, and sent it to every node: 41 MB at 40,000 entries and 20 nodes (B264).
A read whose barrier revealed the new version waited until its node had merged and synced that list.
[The manual](../docs/revocations.md) has the resulting rules.

## Options

Only the last one was built.

| Option | Result |
| --- | --- |
| A log per node, with cursors | It needs no consensus, but a frame would carry a vector, or each pair of nodes would poll after each revocation. |
| A register per batch | A million registers exceed `max_refs_size`, and only five nodes have them anyway. |
| The log inside the membership state | Each change of that state rebuilds the view and requests heartbeats to all peers, which is quadratic in the nodes. |
| A sequence number without an id | A recovery or a divergence creates branches, whose entries a delta would skip. |
| One register with the latest batch, and a set with recent batches on each node | Chosen. The register may drop a batch once three voters of group 0 have it, and seat copies carry the set. |

A copy is assembled in memory, and then brought to an exact position by batches. Merging each page at once would leave entries beyond the
node's position after an interruption. After a recovery they would pass as committed, and never reach the other nodes.

A sweep prunes the set, because an index by expiry would double its memory, and an entry needs both its deadline and its expiry to pass.

## Figures

The method is that of the manual. Each cell has three alternating runs, in ms. Without revocations, both versions were equal.

| At 20,000 revocations an hour | List (383bd410) | Log (668eed5b) |
| --- | --- | --- |
| Push p99, near | 24.6, 24.1, 26.6 | 10.9, 11.3, 11.1 |
| Push p99, far | 118, 120, 120 | 106, 106, 106 |
| Ref read p99, near | 16.1, 15.0, 17.3 | 2.85, 2.88, 2.83 |
| Ref read p99, far | 50.7, 53.3, 55.6 | 37.6, 28.8, 28.5 |
| Revocation p50 | 142, 151, 145 | 41, 41, 40 |

Far reads take 27.4 ms without revocations, so an effect remains. Its cause was not isolated. One candidate is a frame that announces a
batch before the offer arrives, for example because the offer needs a new connection.

A revocation sent 4.4 KB on 5 nodes, with 2,000 entries and with a million, and 12 KB on 20 nodes, both in a development build.
On 100 nodes it sent 46 KB. That includes the anti-entropy polls that any log record causes in an idle cluster, at about one poll per node
and revocation. A lone revocation in an idle cluster would be followed by more of them.

## Entries without a usable deadline

Admin tokens are signed offline, and restored tokens have the deadline of another cluster. The plan was to prune them by the time of the first
batch plus the running time. That fails if the clocks were ahead from the start: after their return, the summary would reject every new admin token.
No summary by expiry can separate the two, so these entries stay. They no longer add to any message, and that time only ends their listing.
Moving them to disk would save their memory at the price of a disk read in a token check, and was not built.

## Requests with an unknown outcome

A node used to add such tokens to its own list, and commit them with its own authority. A cut-off node could thus revoke tokens for an admin token
that was itself revoked. It now stores the request with its credential. Version 6 has no key for that, so there it only checks its own list.

## Review

The size limit of a repository counts the growth of each register, and not what the same transaction frees. With a list above half of
`max_refs_size`, such as 150,000 entries at 8 MiB, the first batch was refused, and so was every revocation after `cluster upgrade`.
That batch is now exempt from the limit.
