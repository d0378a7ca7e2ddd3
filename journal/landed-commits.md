# Deciding which commits have landed

A commit that a rebase or a squash creates names its source in a header. Without such a record, the landing compares patches, and answers a
conflict where the branch has made and undone the same edit. [The manual](../docs/landing.md#commits-that-have-landed-before) has the rules.

## Problem

An agent continues its local branch after a landing, so its next source has commits that the branch has had. Release 0.7.0 searched for them by
author line and message. That dropped new commits (B410) and applied old ones twice (B411, B412).

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Location of the record | A commit header, which follows resets, forks, exports and mirrors, and never expires | Receipts expire, and survive a reset. A trailer changes the message. |
| Commits without a record | A three-way merge onto the parent of a similar commit of the branch, which must give its tree | Git's patch id depends on the context lines, and misses a squash. |
| A match without a record, whose edit is undone | A conflict | Git skips it, which omits a new change that equals a reverted one. |
| Search for similar commits | An index of changed paths in the cache of ancestors, then hashes of pairs of lines | A comparison with each commit since the base, for each change |

A token that may land can forge a record for the commit of another agent. It could also land that commit and revert it.

## What it cannot see

- A squash names only its last 100 commits. A source that is stacked on an earlier one is compared by its patches.
- A squash without an effect creates no commit, and thus no record.
- A squash or a merge does not notice that its source has undone an edit which was dropped as empty. It gives Git's result, which keeps that edit.
- A commit without a record is compared only at its own paths. If 0.7.0 has landed it across a rename and the branch has reverted it, it is applied again, as in Git.

## Cost

Each commit that the branch gains is compared with its parent once, and so is each commit since an older base. The throughput was not measured again.

## Random sequences

In 680 further seeds of `merge::continued_branches`, `git rebase` or `git merge` agreed with the model on 12,808 landings. Of those, 12,628 landed and the rest were rejected.
Earlier runs of these seeds found two gaps, which have tests now: a squash that repeats an undone edit beside a new one, and a source that is stacked on the middle of a squash.
