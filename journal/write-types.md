# Types for the invariants of a write

## Problem

A write route had to remember its token recheck, its name check and its erasure permit, and each omission compiled. The recheck was a closure that only a POST
installed, or a task-local that a spawned task lost. Neither could travel to another node, which endorsements and a landing queue need. B253 was such an
omission: the history horizon was written without a root guard.

## Decisions

No option was timed. The constraint was that a push gains no allocation, lock or round trip, which was checked by reading the path.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does a credential name its key? | 8 bytes of SHA-256 over the secret and the id | The id alone: a new secret under an old id must end the tokens. The token itself: up to 6 KB in every Accept, and a secret. |
| What do the swaps of the catalog and the map check? | The revocation only, as before | The expiry would stop a purge between its steps. The key would fail an admin's request at a coordinator that has not reloaded its keys. |
| When is a repository confirmed? | Inside the update, after the admission | Before the update: the loser of a race would wait for two barriers, one for the name and one for its ref. Today the second serves both. |
| How long is the erasure permit held? | During the insertion | For the life of a `ConfirmedRepository`: an erasure waits for every permit, so for long validations and for its own request. |
| Do validation and storage of a large pack use two tasks? | One task calls both stages | With two, a validated pack holds its memory while it waits for a thread, whose holders may wait for memory. |

## Guarding a register outside `refs/` (B253)

The first guess was to give the horizon's request the usual guard. A guard is only checked against the coordinator's registers. It binds the other
replicas because a ref's transaction has the root in its read set, and `history-horizon` is not in the root's directory. A delayed Accept would still commit
after the rename: with the guard alone, both sequences of `cluster_simulation/src/sequences/renames.rs` lose the history.

| option | cost |
| --- | --- |
| Move the horizon under `refs/` | A migration, and older nodes would not find it. Each read of all refs would cover it. |
| Rewrite the root unchanged | The transaction overlaps every ref, and stops all pushes meanwhile. |
| **Delete the absent register `refs/.guard`** | A stored key that version 6 does not have. |
| Rewrite `refs/.lock` unchanged; **used at version 6** | Each change of the lock makes the purge stale. |

`GuardedSnapshot::build_request` adds that write to every request without a name under `refs/`, so a later register gets it too.

The lock was the first choice for all versions, on the wrong guess that it would only make a large update repeat its transaction. With three clients that sent
transactions of 250 refs without pause, a node 70 ms away refused 10 of 10 purges after 32 attempts each. Release 0.6.0 refused 0 of 10.

The second write must be exempt from the disk reserve, like the horizon. Exempting every write after the horizon also exempted the receipts and tombstones of a
seat copy, which lists the horizon first.

## Settings during a push (B257)

A changed default branch made every request open the repository again, and a spooled pack can be used only once. Keeping the pack for a second attempt would
repeat its validation, and three changes would still refuse the push. An update now checks only the name, and takes the settings from the snapshot of each
transaction. Reads still start again, because they select the default branch before their barrier.

A lowered `max_stored_size` is compared with `stored_bytes` after the insertion. That also rejects a concurrent pack whose objects were all stored already.
