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

## Remembered clones

The sparse list failed an agent that clones again while its scope still has a ref from an earlier clone. In the
integration test, a full clone 2,000 commits behind sent 42,507 bytes instead of about 500, and a depth-1 clone would send
its whole tree. Sending the dense list always would cost 209 KB per push. Choosing it by `User-Agent` would only have
kept the benchmark's advertisements small.

Each replica now remembers the last 8 commits that a write scope has cloned, and adds those that are in the dense list.
The node that serves a clone tells the other four. Incremental fetches were left out at first, because there are 400 per
second. A branch that starts at a fetched commit needs them too, so fetches of the default branch have 8 slots of their own,
and a node sends its records in one call per peer and 50 ms.
In `scoped_push_far_behind_main_sends_only_new_objects`, all nine pushes from full, single-branch and depth-1 clones have
487 to 550 bytes, and the advertisement stays under 5,000 bytes.

`refquorum bench --dir D --git-clients 2 --read-rate 4000`, three runs on an idle machine: the median `git push` took 33.0 to
35.3 ms at the near sites, 1.16 to 1.20 times the time against a server that does no work. At the far site it took 82 to
84 ms, because of its two round trips of 25 ms. With `dev up --far-rtt 200ms`, a `git push` there took 2.2 round trips for a
new or an existing branch, after a push through another node, and after a 2 s `pre-push` hook, 2.3 with an unscoped token, 3.3
with `push.negotiate`, 6.3 with a pack of 200 KB and 7.1 with one of 2 MB.

## Any base, at any distance (B258, B259)

Remembered commits counted only with the sparse list, and only among the default branch's last 4,096. That filter was meant to keep garbage
out of advertisements. They are now advertised whenever the replica stores them, like `base_oid`. A collection between the two requests
can then reject the push for a missing object, and its repetition succeeds.

| case | choice | rejected |
| --- | --- | --- |
| Many tokens share a scope, and evict each other's clones | Clones are also recorded per token | Only per token: a renewed token would lose its clone |
| A clone or fetch of several branches | 16 further tips, by the fewest siblings | All tips: 1 MB per advertisement for 20,000 branches |
| A push follows a small clone within the 50 ms of a batch | A clone's record is sent at once | |
| The node has restarted since the clone | It asks two peers beside the barrier, if the scope has no ref | Asking for every unknown token: four calls for most pushes of agents that never clone. A table on disk: a write per fetch |

A token whose scope has a ref from an earlier task still uploads its tree through a node that has restarted since its clone.

## The whole history

Each segment stores a sample of its commits in the manifest, so the lines for old commits cost no walk, also after a restart or a
copy of the packs. Before, a full clone that was more than 4,096 commits behind uploaded its whole history.

| Option | Result |
| --- | --- |
| A background walk per node | Not built: it repeats after each restart and idle period, and the push that triggers it gains nothing. |
| Only the segments' tips | Not built: up to 524,288 extra objects. |
| A constant gap | Not built: the manifest and the advertisement grow linearly. |
| Gaps of 128 commits or 1/512 of the distance | Chosen: under 2,800 commits for a million. |

Measured with Git 2.47 on `refquorum bench --large --commits 110000 --files 30000 --seed 1` (877,283 objects), through a restarted
node. Each push adds one file to a full clone that is 100,248 to 100,384 commits behind.

| Token | Advertisement | Extra objects |
| --- | --- | --- |
| Scope without a ref, ten bases | 241,209 bytes | 42 to 898 |
| Scope with only a ref that the clone lacks | 5.3 KB | 73,034 |
| The same with `base_oid` | 5.3 KB | 0 |

The second row misses the target of 2,500. No list of 5 KB can meet it at every distance.

The test found that packing could examine a large push before its transaction, and then leave the history unpacked for
`packing.delay`. The examination now repeats with a backoff.
