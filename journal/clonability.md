# Accepted implies clonable

Validation has the rules of Git's parsers and of its strict fsck, and limits the total depth of trees without storing a height.
The real depth of a delta chain is not an invariant of validation: readers accept any depth, and each replica shortens its own chains.

## Problem

Stored entries are served verbatim, and 0.1.0 accepted several that Git cannot receive. One push broke a repository for every client.

| Input | Effect in 0.1.0 | Now |
| --- | --- | --- |
| The empty blob as the delta `01 00` | No clone, also of a later commit with an empty file | Stored whole. A stored one is sent whole. |
| A tag under 64 bytes | No clone | Rejected |
| Two pushes of 1,100 tree levels | No clone | Rejected |
| A ref component of 251 bytes | No fetch | Rejected |
| `refs/heads/HEAD/x` | No clone, because it conflicts with `refs/remotes/origin/HEAD` | Rejected |
| Every 49th object of a chain repeated at depth 1 | A real depth of 68,600: no clone, collection or rebuild | Depth 50 |

## Tree depth

| Option | Verdict |
| --- | --- |
| A height in each stored entry | Not built. Every encoder of entries would have to carry it, and old trees have none. |
| Exact heights in a cache | Not built. The first push to a cold repository would read all trees of its tip. |
| Bounds that follow from the invariant | Chosen |

No stored tree is higher than the limit, so one that lies `n` levels below another stored tree is at most the limit minus `n` high.
A thin pack shows those links in the entries that its deltas replace, and the check then reads nothing. A pack with whole trees is
paired with the parent commit's trees, which costs one read per changed directory. Only a directory that moves deeper is read whole.
A tree can be a delta against its own ancestor, so bases and subtrees form cycles; a tree that is reached twice gets its exact height.

A commit on top of a tree that 0.1.0 stored too deep can still be accepted. The audit reports its ref.

## Delta depth

A duplicate never replaces an entry, and validation took the depth from the discarded copy. It now uses the kept one, in the pack or
in the store. That costs one lookup per object of a pack that is a base in it, and none in a typical thin push.

It is no bound on the other replicas, which can hold a deeper entry of the same base: from a rejected push, a peer pack, or before
their own collection. Checking at each insertion would add about six index lookups per push to every vote, so it was not built. Instead:

- The reader finds cycles by comparison instead of by a maximum length, so no depth fails.
- A read through more than 100 deltas, or a peer pack with such a chain, queues the repository. A background pass computes the real
  depths and stores every 51st delta whole.

## Differential fuzzing

`crates/git/tests/integration/clonability.rs` generates nearly valid objects, zlib streams, ref names and sequences of pushes, and gives
whatever is accepted to Git 2.47. With the validation of 0.1.0, the tests of objects, names and pushes fail.

- After the rules had been compared with Git's source, a run with `FUZZ_SCALE=100` still failed at seed 156, after 780,000 inputs: `path = \r\xff-a`.
  Git reads a blob's `0xff` as the end of the file where `char` is signed, and drops it after a CR. The first fix, checking the file also up
  to that byte, was therefore wrong. The byte is now rejected after the first `[`.
- The guess that the fast inflater accepts streams that zlib rejects was not confirmed. The oracle of that test is `zlib-rs`.
- The library's check of NTFS and HFS+ aliases has none for `.gitattributes`, so all of them are now in `entry_name.rs`.
