# Landing changes on a busy branch

One near replica applies the queued changes to the tip in memory, and commits each batch like one push, with a compare-and-swap of
the branch and its receipts. The target of 2,000 changes per second at a p99 of 100 ms has not been shown.

## Problem

Of the agents that race for `main`, one wins per round. Fifty of them needed 831 attempts.

## Options

Only the chosen ones were built here. Commit 8122040 has those that are marked "prototype".

| Question | Chosen | Rejected |
| --- | --- | --- |
| Receipts | A register with the latest batch, and the existing archive for the rest. A majority is searched while the batch is built. | Pages in registers with an index in memory (prototype): a second store, and too large for keys that last a day |
| Validation of a small pack | On the landing replica | On the receiving one (prototype): a far client waits for one more barrier. |
| Replication | The batch's pack includes the new objects of its sources. | A peer fetch per batch (prototype) |
| Merge bases | A set of recent ancestors that is closed under children, and has only committed ones | A walk from the tip per change: 20,000 commits after 10 s at the target rate |
| File contents | The histogram diff of `gix-imara-diff`, and a merge of its hunks | Unique lines as anchors (prototype): 66% of Git's random merges, against 91% now. `gix-merge`: its text merge is the same algorithm, but it depends on crates for commands, filters and working trees. |
| Order of the stages | Read, build, validate and commit, one batch at a time | Building on an uncommitted batch (prototype) needs a rollback of the ancestors and receipts. It is the next step for throughput. |

## Comparison with Git

[The manual](../docs/landing.md#comparison-with-git) has the final figures. Its random seeds were first run after the last change of the file and tree merge.

| Finding | Change |
| --- | --- |
| Git 2.47 rejected 6 of 13,712 landed random merges. The diff library matches the lines of a shifted hunk again, which that Git does not. | Edits within that many lines of each other are a conflict. It costs 3 of 1,373 merges. |
| One of 200 random sequences had another result in a batch than alone. With an empty cache, only descendants of the base were searched for a rebased copy. | The cache takes the whole range since the base. |

About 0.5% of the landed random changes differ from `git rebase` because the branch has a copy of one of their commits. In those that were
examined, Git applied that commit again or reported a conflict.

## Throughput

`bench land --large --landing-rate 1500`, single runs of the dev profile over HTTP on a shared machine at a load of about 30, before the search
for receipts ran beside the build. No change was refused or lost.

| Files | Landed per second | p50 | p99 |
| --- | --- | --- | --- |
| 60,000 | 1,450 | 124 ms | 330 ms |
| 300,000 | 753 | 5.7 s | 10.1 s |

Both runs had batches of 90 changes or more. A batch above 128 KiB is validated on the low-priority pool, and the replicas fetch one above
256 KiB. The validation also hashes every object a second time.

## Wrong guesses

- **A library that follows Git agrees with every Git.** See above.
- **The errors of an update can cross the wire.** `RefError` has static strings and grows with each rule, so a landing has its own result type.

## A rejection for an object of the landing's own pack

One of 442 new whole-node seeds, 17995139290430, rejected a spooled landing because its own commit was missing. Only the called node pins a staged pack,
and the landing replica could not fetch it, probably after a collection. That answer is now a refusal, and the seed is a test.
