# Idempotent commit creation

## Problem

The key was only a trailer of the commit message, and was looked for after the compare-and-swap had failed. If another
write had returned the ref to `old_oid`, a retry passed the compare-and-swap and committed a second time.

## Options

The sizes are computed, not measured.

| option | why not, or cost |
| --- | --- |
| Search the ref's history before the update | The history is local. A replica that caught up over A, B, A has no entry for B, and the search is not atomic with the update. |
| A transaction id derived from the key | A register keeps only the id of its last write. |
| One register per key | Exact for any time window, but all registers of a loaded repository are in memory: 1.4 million for one hour at 400 commits/s. |
| A fixed number of registers, by the hash of the key | Unrelated refs conflict, and a register grows with the repository's rate. |
| Chosen: one register per ref with its 32 newest receipts | About 70 bytes per receipt, so at most 2.3 KB per ref and per keyed commit. The window is bounded by a count as well as a time. |

The register is written in the ref's transaction, so the ordinary protocol serializes duplicates. A
[rejection](bugs/b452-rejected-keyed-deletion.md) is stored outside the registers. It is under `refs/`, so that the repository's root register guards and deletes it.

A register outlives its ref, because a deletion is one way to return to `old_oid`. The transaction that creates a register
deletes the expired ones among eight others, which a cursor per replica selects in round-robin order.

## One scope's share

Receipts count against `max_scope_percent` of their ref, so a register is named after its ref. Version 0.1.0 named it by a hash, which no scope
could be charged for: an agent that created and deleted refs with keyed commits could make the keyed commits of all others fail for 24 hours.

| option | why not, or cost |
| --- | --- |
| Evict the oldest receipts at the limit | Breaks the promise of 24 hours, for other agents too. |
| Keep the hash, and store the ref's name in the value | Measuring one scope reads all receipts of the repository. |
| Chosen: `refs/.receipts/REF:` | A scope is a prefix scan. The followers of a name are no longer a random sample, hence the cursor. A full scope deletes its own expired receipts. |

Hashed registers cannot be renamed, because their refs may be deleted. They are read until they expire. A lagging replica may lack one when a
request starts, so it is compared again in the snapshot from which the transaction is built.

On a busy ref, 32 keyed commits take seconds. The evicted receipts are [kept on disk](bugs/b009-evicted-receipts.md).
