# Protected refs and the default branch live in the root register

**Conclusion.** Both are fields of the root, which every read covers and every transaction has as its guard. They need no
message, round trip or cache invalidation of their own.

## Problem

A token for `main` could replace it with an orphan commit. The default branch was part of the catalog entry, which nodes cache
without a quorum read, so it could not change.

## Options

| option | result |
| --- | --- |
| Check protection in the HTTP handlers | Rejected: three handlers, and a replica that has missed the `PATCH` lets a rewrite through. |
| Check it in the commit loop, against the snapshot from which the transaction is built | Chosen. A changed root fails the guard, and the loop checks again. Only a rejection needs a barrier. |
| Rewrite the catalog entry for a new default branch, as a rename does | Rejected: two writes, and it would interact with the fencing of renames and undeletions. |
| Override the entry's default branch in the root | Chosen. A request keeps the branch that it saw when it opened the replica. A read or update that finds another one starts again, so `HEAD` and the listed refs are always of one moment. |

## Details

- A read must select the default branch before its barrier, so the name cannot simply come from the snapshot: the value of the new
  branch would not be current. That is why the request starts again. A long poll keeps its deadline.
- The root was decoded at each check, two or three times per request. With up to 64 patterns that would cost too much, so a request
  decodes it once and later compares the bytes.
- One new commit on a protected ref is recognized on the event loop from its parents. Anything else walks the commit graph on a thread.
- Git protects only branches from rewrites. Here, replacing an annotated tag is a rewrite even if the new one tags a descendant.
- Each replica requests a packing when it applies a new default branch, which handles it like a forced update of the old one.

## Cost of a change

A write of the root overlaps every ref, so the repository's reads and updates wait for it, as for a rename. With 20,000 branches, 400 pushes/s and 8,000 reads/s
on ten cores of a busy machine, a `PATCH` took 0.23 to 0.35 s. With one every 1.3 s, the near read p99 rose from 47 to 436 ms, and no answer was wrong. These are
single runs in which the generator sent late. Settings change rarely, so this was left.

## Tags outside a token's scope

`git push --follow-tags` asks to create every reachable annotated tag that is not advertised. Advertising all tags would make each
push of a scoped token cost time in proportion to their number. Instead, a command outside the scope succeeds without a write if a
read shows that the ref has that value. Git then prints `[new tag]` for it, each time.
