# Landing changes on a busy branch

One near replica applies the queued changes to the tip in memory, and commits each batch like one push, with a compare-and-swap of
the branch and its receipts. It sustains 2,000 changes per second for 5 s, but only one of three runs had the target's p99 of 100 ms.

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

Both runs had batches of 90 changes or more. The replicas fetch a batch above 256 KiB.

### Stored streams and the priority of the validation

In a profile of a release build at 500 changes per second, the tree merge was a minor cost. Of the 206 samples in the build of the batches, 64 compressed
objects and 40 loaded them. The insertion of packs spent 81 of its 225 on hashing stored duplicates, which it needs only if the new stream differs.

1. The batch now copies the stored stream of a blob that is whole and new, or a delta on its previous version.
2. A batch above 128 KiB is validated at normal priority instead of on the low-priority pool, because every change of the branch waits for it.

`bench land --large --commits 1000 --branches 2000 --seed 2 --duration 5s` offers 2,000 changes per second. These are three alternating runs of each
commit in the `simulation` profile, over HTTP, on new clusters. The 32 cores were shared, and also compiled and ran tests. No request failed.

| Commit | Landed per second | p50 in ms | p99 in ms | p99 of the site `east` | CPU time of the nodes in s |
| --- | --- | --- | --- | --- | --- |
| 653ec5d3 | 1,560, 1,651, 1,981 | 831, 586, 51 | 1,655, 1,294, 348 | 1,499, 1,147, 160 | 75.6, 71.6, 64.1 |
| 6bb64247, with both changes | 1,982, 1,983, 1,984 | 44, 29, 25 | 231, 102, 94 | 110, 58, 50 | 61.2, 63.7, 63.9 |

The gain of each change alone, higher rates and longer runs were not measured. Both commits became faster from run to run, so the noise is large.

The limit is the sequence of read, build, validation and commit, one batch of at most 128 changes at a time: 2,000 per second need a cycle below 64 ms.
The validation hashes every object a second time. Each waiting change also occupies a peer connection, and with a backlog, opening those
took 7% of the nodes' samples on the calling side alone.

## Wrong guesses

- **A library that follows Git agrees with every Git.** See above.
- **The directory of 5,000 files makes the tree merge the largest cost.** Encoding trees had 6 of the build's 206 samples.
- **The errors of an update can cross the wire.** `RefError` has static strings and grows with each rule, so a landing has its own result type.

## A rejection for an object of the landing's own pack

One of 442 new whole-node seeds, 17995139290430, rejected a spooled landing because its own commit was missing. Only the called node pins a staged pack,
and the landing replica could not fetch it, probably after a collection. That answer is now a refusal, and the seed is a test.
