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

The register is written in the ref's transaction, so the ordinary protocol serializes duplicates, and the first attempt needs
no further round trip. It is under `refs/`, so that the repository's root register guards and deletes it.

A register outlives its ref, because a deletion is one way to return to `old_oid`. Register names are hashes, so the eight
that follow a new one are a random sample, and its transaction deletes those that have expired.

The search of the branch stays for busy refs, where 32 keyed commits take seconds.
