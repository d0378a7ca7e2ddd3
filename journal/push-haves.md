# `.have` lines of a push advertisement

## Problem

`git push` omits only what is reachable from advertised oids that the client has. A full clone has every ancestor of
its base, so a sample of the history bounds what it sends again. A depth-1 clone has one commit: unless exactly that
commit is advertised, it uploads its whole tree. No sample can serve it.

## Measurement

Median wall time of 15 `git push` runs (Git 2.47) against a server that does no work. Load average was 30, and
differences under about 8 ms are noise. In the last column the client has at most 2,000 of the commits.

| `.have` lines | 1 | 90 | 1,024 | 2,000 | 4,096 |
| --- | --- | --- | --- | --- | --- |
| depth-1 clone | 46 ms | 40 ms | 39 ms | 39 ms | 47 ms |
| single-branch clone | 38 ms | 42 ms | 55 ms | 55 ms | 68 ms |

The guess was that unknown oids are the expensive ones. It is the reverse: the client parses each commit that it has.

## Decision

There are two lists. The dense one has the 4,096 most recent commits (209 KB), for a client with no advertised branch
of its own, which normally means its first push. The sparse one (about 4 KB) skips at most a twelfth of the distance
from the tip, for all later pushes. A depth-1 clone that is more than 4,096 commits behind, or that gets the sparse
list and has none of its branches, still uploads its whole tree.

Advertising trees as `.have` lines could shrink that upload. It was not tried.
