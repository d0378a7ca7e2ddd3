# A complete ref history without work on the push path

**Conclusion.** The three voters of a transaction already have the value that it replaces. The history lost values only because
seat copies and listings did not consult a majority, and because entries described changes, which differ between replicas. An
entry now describes one version's value. A push writes one entry as before, without the new oid. `docs/history.md` has the argument.

## Problem

- Two forced pushes while two replicas were down, a catch-up, and then disks replaced one at a time: the middle value was gone.
  A copy took the history of its nearest source only.
- A replica that missed A, B, A wrote no entry, and its listing judged its own entries complete.
- The copy dropped the pin of fetched objects before their entries were indexed.
- By reading: the second pass of a move chose its ranges from the local versions and imported first, so a retry copied nothing.
  The export did not check its role, and did not wait for the index.

## Options

| Option | Verdict |
| --- | --- |
| Catch-up copies the missed entries and their objects | Not built. It gives five copies, but a returning replica would download every discarded push while clients wait for it, and three copies suffice. |
| The history in replicated registers | Not built. Every push would write a second register, and 14 days at 400 pushes/s are 480 million of them in memory. |
| Keep `(old, new)` entries keyed by the new version, and merge more of them | Not built. A catch-up from version 1 to 500 may be a majority's only record of version 1, but sorts at 500, so a page around version 1 misses it. Two replicas also have different entries under one key. |
| Entries keyed by the replaced version | Chosen. Their union is a plain merge, and a cursor is a version. |

The history is copied before the import. Copying it afterwards needs a durable marker of unfinished work, and a merge that
compares digests would skip the repository without reading that marker. Copying it before the registers' objects would cost each
small repository two round trips of its own, so the order is objects, history, import.

## Purges

With three sources, entries that a collection had removed could return from a restored disk or a prepared move. A replicated
horizon prevents that. Two details were not in the first design. A restored replica's register can itself hold the secret, and
its catch-up would record that value with the present time; so a merge that also raises the horizon records only values for
which the replica has a vote. A replica whose clock is behind would write new entries below the horizon; so it raises their time
to it. An image taken between the vote for the forced update and its commit still brings that one value back.

## What went wrong

- Counting `copied_repository_count` at the batched import made it jump once per page, and
  `move_resumes_after_a_crash_and_survives_two_lost_disks` could no longer interrupt a pass. It now counts when the objects are present.
- The first test of 20,000 branches took 297 s for one protocol version, nearly all in `git push --mirror`. With a prepared request,
  both versions take under a minute.
