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
| A match without a record, whose lines have changed since | Skipped only if the author line and the message are equal too, and the branch has no revert | Git skips each match, which omits the new change of another agent. |
| A match without a record, whose edit is undone | A conflict | Git skips it, which omits a new change that equals a reverted one. |
| A merge whose sides have both made an edit | It must give the same tree from a base that has this edit ([B1033](bugs/b1033-squash-loses-revert-of-changed-cherry-pick.md)). | A trial rebase has conflicts in intermediate states (B1153). |
| Search for similar commits | An index of changed paths in the cache of ancestors, then hashes of lines, then a search for the new pairs of lines. An equal author line and message also selects a candidate. | A comparison with each commit since the base, for each change |

A token that may land can forge a record for the commit of another agent. It could also land that commit and revert it.

## Regressions of the first version

An independent tester (a model) found these before a release. The tests are in `merge::landed_commits` and `merge::limits` of `refquorum-git`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A commit that 0.7.0 had landed was applied twice. | A diff aligned repeated lines differently, so the search missed its copy. | The author line and the message select candidates, which a merge verifies. |
| Such a commit undid a revert after a rename. | Only equal paths were compared. | The same, and a second search with the paths of the result |
| A rebase skipped a commit whose edit the branch never had. | A squash recorded a commit that its source had undone. | A part of a squash is skipped only if the squash has its edits. |
| A rebase skipped a new commit that equalled a reverted one. | A conflict and an equal patch counted as proof. | It also needs an equal author line and message, and no revert. |
| A rebase in a busy file exceeded its work limit. | Lines such as `}` made all commits similar. | The search prefers the lines that one version lacks. |
| 1,000 commits of 4,000 paths blocked all older bases. | The index had each path. | It has 32 entries per commit. A larger directory counts as replaced. |
| A stacked source with a resolved merge could not be squashed. | A trial rebase omitted the resolution. | Such a source is checked file by file. |
| A renamed file caused a conflict for a commit without a record. | The rename counted as a revert. | The check follows renames. |
| A repeated `git push --mirror` failed for a ref under `refs/land/`. | Git creates a hidden ref again. | None. Accepting that creation broke the check of the old value (B760). |

Four wrong results of 0.7.0 became conflicts too: a squash after a pull restored a reverted commit; a squash omitted the revert of a dropped commit;
a revert after a rename was undone; and a source that was stacked before the last 100 commits of a squash restored what the squash had deleted.

A first fix skipped a commit if the tip had the edits of its copy. Random sequences showed that a copy can have fewer edits than its original.

## What it cannot see

A file is followed only across the renames that Git's similarity of 50% finds. [B974](bugs/b974-unrecognized-edits-without-record.md) has the rules and their limits.

## Cost

Each rebased commit has two more comparisons of trees. Each commit that the branch gains is compared with its parent once, and so is each commit since an older base. [The cost of version 8](cost-of-version-8.md) has the throughput.

## Random sequences

In 600 further seeds of `merge::continued_branches`, `git rebase` or `git merge` agreed with the model on 11,378 landings. Of those, 11,217 landed and the rest were rejected.
Earlier runs found two gaps, which have tests now: a squash that repeats an undone edit beside a new one, and a source that is stacked on the middle of a squash.

Release 0.7.0 landed a commit on each of 1,246 random branches, and half of those were reverted. After an upgrade, no next landing had a wrong result:
the 623 without a revert landed, and 622 of the others were conflicts.
