# B273: A vote without the attachment counted a damaged duplicate

- **Finder:** the author of the fix of [B250](b250-damaged-duplicates.md). An independent reviewer (a model) found the large transaction, and reproduced it.
- **Symptom:** a push was acknowledged by three replicas, of which one had a copy of its blob with undetected damage. After the loss of the other two disks, no node could read the blob.
- **Cause:** only the attachment tells a replica which objects a small push has brought. Without it, the replica fetched only the objects that it lacked, and voted.

| The Accept had no attachment because | Now |
| --- | --- |
| Its weight exceeded `MAX_FRAME_WEIGHT` | The envelope of a large message carries the attachment. |
| A recovery sent it, on another node or in a later proposal of the same one | It has `is_relayed`. An acceptor that has missed the original Accept first hashes the stored objects that the new values add. That includes the sender's own replica. |
| A delegate sent it, and the `Delegate` message with the attachment was lost or late | The same, unless the `Delegate` message has arrived. |

The first analysis missed the third row. A damaged object is recorded, which prevents the vote until its repair.

## Options

| Option | Result |
| --- | --- |
| Replicate the pack of a large transaction like a large pack | Not built. The pack is stored before the weight of the transaction is known. |
| Store the manifest with the vote | Not built. It is exact, but enlarges each vote, promise and barrier reply of every push. |
| Keep the attachment in memory, for a second coordinator to forward | Not built. A restart loses it, and an undecided transaction must complete, so the traversal would still be needed. |
| Verify before each vote without an attachment | Not built. It delays every delegated push, and reads each large push again. |
| Detect a relayed Accept by the proposers of its ballot and transaction | Not built. It needs no field, but misses a node that recovers its own transaction. |
| Verify the objects that the new values add, for a marked Accept only | Chosen. |

The traversal ends at the history of the old values and of `list_common_tips`, so a new branch does not read the whole history.

## Cost

These follow from the code, and are not timed. Both new fields are added fields, which take no byte at their defaults. An ordinary push sets and tests one flag.
A delegated push also appends its id to a queue of at most 1,024. Neither gets a further message, lookup or read.

A replica that has missed the original Accept, or has restarted since, reads all that the push adds. Meanwhile the transaction stays undecided if it needs that vote,
and blocks the reads of its refs. For a large push, or a new ref far from the default branch, that time is proportional to the added history.

## Limits

- A relayed vote does not verify an object that the pack had although the old values or the common tips reach it, unless a new commit adds it again.
  It is treated like an object that the push only links to: an earlier push has brought it, and the scrub verifies it.
- Cluster version 6 sends neither field, and keeps the bug.

## Tests

| Test | Covers |
| --- | --- |
| `attachment_of_a_large_transaction_replaces_a_damaged_duplicate` | 16,385 refs |
| `second_coordinator_commits_only_with_three_intact_copies` | A recovery |
| `delegate_commits_only_with_three_intact_copies` | A lost `Delegate` message |
| The closure check of the protocol simulation, with the mutation `relayed-accept-skips-verification` | Each vote for a new value follows its attachment or a verification. |
