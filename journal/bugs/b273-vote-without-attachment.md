# B273: A vote without the attachment counted a damaged duplicate

- **Finder:** the author of the fix of [B250](b250-damaged-duplicates.md). An independent reviewer (a model) found the large transaction, and reproduced it.
- **Symptom:** a push was acknowledged by three replicas, of which one had a copy of its blob with undetected damage. After the loss of the other two disks, no node could read the blob.
- **Cause:** only the attachment tells a replica which objects a small push has brought. Without it, the replica fetched only the objects that it lacked, and voted.

| The Accept had no attachment because | Now |
| --- | --- |
| Its weight exceeded `MAX_FRAME_WEIGHT` | The envelope of a large message carries the attachment. |
| A recovery sent it, on another node or in a later proposal of the same one | It has `is_relayed`. An acceptor that has missed the original Accept first hashes its copies of the transaction's `attached_oids`. That includes the sender's own replica. |
| A delegate sent it, and the `Delegate` message with the attachment was lost or late | The same, unless the `Delegate` message has arrived. |

The first analysis missed the third row. A damaged object is recorded, which prevents the vote until its repair.

## Options

| Option | Result |
| --- | --- |
| Replicate the pack of a large transaction like a large pack | Not built. The pack is stored before the weight of the transaction is known. |
| Keep the attachment in memory, for a second coordinator to forward | Not built. A restart loses it, and an undecided transaction must complete, so another method would still be needed. |
| Verify before each vote without an attachment | Not built. It delays every delegated push, and reads each large push again. |
| Detect a relayed Accept by the proposers of its ballot and transaction | Not built. It needs no field, but misses a node that recovers its own transaction. |
| Traverse and verify what the new values add, for a marked Accept only | Built first, in b8b5f6d7. To bound the traversal, it skipped what the old values or the default branch reach, so B250's own scenario, a second push of `main`'s commit, still committed with one intact copy. It also read a whole large push while reads of its refs waited. |
| List the pack's object ids in the transaction, and verify those for a marked Accept only | Chosen in the review (by a model). It is exact, and the size of a small pack bounds its work. |

## Cost

These follow from the code, and are not timed. A transaction grows by 21 bytes per SHA-1 object of its pack, about 100 for a one-file commit, in each vote, promise and barrier reply.
A delegated push also appends its id to a queue of at most 1,024. Neither gets a further message, lookup or read.

A replica that has missed the original Accept, or has restarted since, reads and hashes the listed objects before its vote.

## Limits

- A large pack is not listed. Three replicas have inserted it, and verified its duplicates, before its transaction starts.
- Release 0.6.0 ignores the fields, and keeps the bug.

## Tests

| Test | Covers |
| --- | --- |
| `attachment_of_a_large_transaction_replaces_a_damaged_duplicate` | 16,385 refs |
| `second_coordinator_commits_only_with_three_intact_copies` | A recovery, also of a commit that `main` reaches |
| `delegate_commits_only_with_three_intact_copies` | A lost `Delegate` message |
| The closure check of the protocol simulation, with the mutation `relayed-accept-skips-verification` | Each vote for attached objects follows its attachment or a verification. |
