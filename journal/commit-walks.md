# Exact walks without generation numbers

**Decision.** `CommitGraph` reads commit objects, and ends each walk on a proof by reachability. Commit times only order it. One function reads a commit, so a stored graph can replace that later.

## Problem

Protected refs, landing and logs need ancestor tests, merge bases and ranges. Any client chooses its commit times, so they must not change an answer. The prototype 8122040 was exact through the positions of its stored graph. Without them, each of its negative ancestor tests walked the whole history.

## Options

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| When is A no ancestor of D? | Once A reaches every queued ancestor of D, because no commit reaches its descendant. That holds near the merge bases. | A cutoff by date is wrong under skew. Generation numbers need a stored graph, and a walk of whatever is not packed yet. |
| When is a range complete? | Candidates come from a walk by date. Those without a candidate parent then get the test above, 63 per walk with one bit each. | Git's five extra commits can list excluded ones. |
| A tip dated 1970 | Each side of a walk has a queue, which is passed over at most eight times in a row. | With one queue, that tip waits until the other side has reached its root. |
| Cancellation | A flag in the task's `Reservation`, which every read already charges | A callback in every signature |

## Limits

The cost is the number of commits since the branch point. For 200 random merges of Git's own history up to 2018, the merge bases of the two parents took a median of 20 ms and at most 120 ms over HTTP, in a development build at a load average of 40. All equalled Git's. An unrelated root commit makes a walk read the other side's whole history.
