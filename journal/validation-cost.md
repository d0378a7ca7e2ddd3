# The cost of validation

## A long thin pack

`check_connectivity` was [88% of the validation](generator-over-https.md) of 200,000 commits. To find the links that the stored parent implies, it compared
the tree of each new commit with the parent's, oldest first, and so read every new tree again through its delta chain. One link that no parent implies made it read all.

| Option | Result |
| --- | --- |
| Compare the tips first. They replace almost every tree that their ancestors replace. | Chosen |
| Stop after 1,024 trees without a result, plus one per unchecked link, and look the rest up | Chosen. Those links become prerequisites. |
| Look up every link | Not built. Each becomes a prerequisite, which five replicas look up and pin. |
| Several threads | Not built. The work itself was avoidable. |

`cargo run --release -p refquorum-git --example measure -- packs base.pack thin.pack` validates Git's thin pack of 20,000 commits (148,058 objects) on
the large repository's 300,000 files. Three times alternately on an idle 32-core VM, it took 2.64, 2.41 and 2.41 s before, and 1.57, 1.63 and 1.66 s after.
The pack of 200,000 commits was not measured again.

From 512 KiB on, the trailer's checksum also runs on a second thread. The base pack of 362,382 objects, which has no external link, took 2.23, 2.31 and 2.52 s
before and 2.16, 2.17 and 2.40 s after, which is within the noise. The wrong guess was that a SHA-1 without collision detection would help: `sha1dc`
already uses the SHA instructions, and documents a loss of only a fifth.

## A small push

Samples of 1 ms in `validate_pack` on five nodes, for about 3,000 pushes of `bench --large --files 30000 --commits 20000 --branches 1000 --push-rate 300`.
One run each of a development build at a load average of 30, so only the shares are reliable.

| Part | Before | After |
| --- | --- | --- |
| Inflating and hashing the pack, which is the floor | 494 | 508 |
| Stored bases: lookups in the young tier | 160 | 168 |
| Stored bases: lookups in the packs | 124 | 61 |
| Stored bases: reading and inflating | 192 | 177 |
| All, with the deltas, their hashes and the checks | 1,289 | 1,234 |

Each young delta in a base's chain was also searched in the packs, to rule out a cycle among duplicates. The first attempt now omits that search.
That saves about 20 µs of 430, and the goal of 150 µs is missed. The rest is the chains, which only a [lower depth](delta-depth.md) shortens, at a cost in stored bytes.
