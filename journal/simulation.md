# Simulating the replication protocol

## Problem

The protocol was written without running it, and it changes seven rules of the starting design, whose own model had twice failed only
after a million schedules.

## The checker

The usual method records client histories and searches for a linearization. That sees an error only if a client later observes it, so
it was not built. Instead the simulation watches the disks. A transaction enters a reference model when three votes under one ballot
are durable, and a read must return at least what the model had when the read began. This is stricter than linearizability, needs no
search, and reports a conflicting choice when it happens, even if no replica applies it.

## Defects found

No schedule violated a safety property of the unmodified protocol. All defects were in liveness and latency. The seeds belong to the
first commit of the simulation; the generator has changed since. Times are virtual.

| Found by | Defect | Fix | Effect |
| --- | --- | --- | --- |
| Seeds 8, 104, 348 | No purge started if the first tombstone was the directory's own, and the timer ran forever. | The name itself is a candidate directory. | |
| Reading the code, after seed 7403 showed refusals of the highest ballot | A protected Prepare whose proposal had ended without a write refused all updates of its names until the timeout. For a purge that is 200 ms plus 50 µs per ref. | An exclusive proposal sends `Release` when it ends. | |
| Reading the code | An update that a purge or rename superseded could end as unknown, because its name moved beyond its version. | Each change resolves the local transactions at once. If it applied another transaction, they were not applied. | No unknown outcome in 67,000 pushes beside 80 renames. |
| Continuous race | After two refusals a near coordinator waited for the far replica. | It ends the attempt when no near majority remains. | Near p99 from 47 to 11 ms. The slowest answer in a single race rose from 7.6 to 12.4 ms. |
| Pushes without an attachment | A fetch waited 3 ms, and for 13 ms after any earlier fetch, even a successful one. | It starts at once, and the retry delay is per transaction. | From 18.8 to 2.8 ms. |
| Reservation by the far node | The commit of an update in flight ended the reservation, and recovery failed when another ballot committed the recovered transaction. | Only the holder's write ends it. Recovery accepts any proof of the commit. | With both: the far node wins 36 of 50 races instead of 2, and a far rename takes 61 ms at the median instead of 138. |

Seeds 6539 and 12480 were the simulation's error: a timeout that began before healing included the old, long round trips.

Left as they are, with 30% jitter on all delays:

- Without a reservation the far node won none of 656 continuous races.
- A reservation still loses if a near node outbids it between its arrivals at two acceptors. It can also leave a near transaction with
  a minority of votes, which blocks reads of that ref until it is settled. Near pushes of the ref then waited up to 137 ms.
- A rename by the far node held up near pushes for up to 103 ms.
- A listing waits 88 ms if a coordinator dies during an Accept, because of `settle_timeout`.
- The far replica refuses most reads as lagging while one ref gets a push without an attachment every 3 ms.

Wrong guesses: jitter that reorders one link made far reads look three times slower than they are over TCP, so the latency tests keep
each link in order. A test demanded 20 wins per second for each near node in a race, which nothing promises; the holder of the ballot
has an advantage, one node got 11, and the test now demands only that none starves.

## Changed rules

1. **Ballots order by epoch, and a new occupant copies no promises.** A promise exists to refuse lower ballots. The occupant ignores
   messages of older epochs, and the previous occupant made no promise in the new one. Its three sources refuse the old epoch, so
   nothing can commit there that their copies do not show.
2. **Promises stay in memory.** Refusing is always safe. The floor is at least every forgotten round, so the acceptor refuses all that
   the promises would have refused. The ceiling is durable before the promise is sent, so it is a valid floor after a restart.
3. **A prepared name covers its directory.** Whatever overlaps a covered name also overlaps the prepared name, so the promise refuses it
   and the reply reports it. Mere overlap is still not enough: preparing `a/b` says nothing about `a/c`, which conflicts with `a`.
4. **A write covers its directory.** The transaction conflicts with every write in the directory and reads all of it, so lifting is an
   ordinary atomic write. No register is older than an ancestor, so a merge treats a lower version as deleted.
5. **Replies are incremental.** Contiguous ranges after one complete reply list every register and vote that a complete reply would.
   A vote that the peer has dropped stays pending until it is superseded, which can only delay a read. With equal digests the
   requester had all the peer's registers, but only in that load, so replies to an earlier load are discarded.
6. **A register's transaction id proves a commit.** Registers change only by committed transactions. The mark merely allows the
   application, which still waits for readiness and objects. Recovery uses the same proof: every later conflicting transaction reads
   the committed one's writes, so its voters report the versions that supersede it, and two live votes never share a ballot.
7. **Transactions carry no pack.** A vote needs its objects in the log before it, and is a root of the collector. So a committed
   transaction's objects are on three disks, from which the others fetch them.

## Mutations

The count is the lowest failing seed plus one. Only the last two count a liveness violation.

| Mutation | Schedules to detection | Violated property |
| --- | --- | --- |
| recovery-does-not-widen | 1,760 | agreement |
| recovery-widens-by-overlap | 4,733 | agreement |
| accept-skips-ready-check | 54 | durability |
| commit-skips-ready-check | 60 | agreement |
| accept-skips-objects | 1 | closure |
| attachment-skips-prerequisites | 50 | closure |
| accept-checks-ballot-before-fetch | 91 | agreement |
| repeated-vote-keeps-old-ballot | 4,342 | agreement |
| ballot-reused-after-timeout | 32 | agreement |
| ballot-held-before-recovery-ends | 11 | agreement |
| locks-ignore-overlap | none in 300,000, as expected | |
| promise-precedes-ceiling-sync | 15,560 | agreement |
| vote-precedes-sync | 18 | outcome |
| vote-does-not-sync-earlier-changes | 11 | catch-up |
| reader-ignores-votes | 10 | linearizability |
| reader-ignores-own-votes | 10 | linearizability |
| promise-reads-registers-before-votes | 279 | agreement |
| barrier-reads-registers-before-votes | 1 | catch-up |
| rejection-skips-barrier | 1 | linearizability |
| rejection-barrier-ignores-descendants | 327 | linearizability |
| superseded-reported-as-refused | 978 | outcome |
| other-id-means-not-applied | 978 | outcome |
| merge-copies-single-refs | 8 | atomic visibility |
| cursor-advances-before-merge | 1,019 | catch-up |
| reply-from-before-restart-is-merged | 4,765 | catch-up |
| collector-deletes-before-sync | 91 | closure |
| merge-does-not-pin | 6,143 | closure |
| occupant-copies-two-seats | 357 | durability |
| occupant-resolves-conflicts-before-merge | 2,845 | linearizability |
| occupant-reuses-epoch | 1,403 | atomic visibility |
| older-epoch-accepted | 9,789 | durability |
| own-update-precedes-recovery | script `update-during-recovery` | agreement |
| ballot-kept-after-supersession | script `update-after-supersession` | agreement |
| delayed-delta-after-restart | script `reply-after-restart` | linearizability |
| ballots-order-by-round | script `low-round-in-new-epoch` | agreement |
| occupant-copies-from-older-epoch | 739 | durability |
| occupant-skips-votes | 357 | durability |
| restart-sets-no-floor | 4,174 | durability |
| unload-sets-no-floor | 6,850 | agreement |
| expiry-sets-no-floor | 2,132 | agreement |
| promise-ignores-directories | 43 | agreement |
| promise-ignores-descendants | 131 | agreement |
| ballot-stays-held-while-in-use | 1,621 | agreement |
| write-does-not-lift-descendants | 4 | agreement |
| absent-name-has-version-zero | 29 | atomic visibility |
| write-keeps-obsolete-descendants | 4 | atomic visibility |
| reply-after-gap-is-merged | 137 | catch-up |
| incremental-reply-needs-no-complete-one | script `vote-before-cursor` | linearizability |
| digest-ignores-versions | 319 | linearizability |
| equal-digest-omits-votes | 10 | linearizability |
| cursor-outlives-occupant | 466 | linearizability |
| merge-reported-before-it-ends | 54 | catch-up |
| reported-vote-marks-commit | 1 | agreement |
| votes-are-not-roots | 36 | closure |
| commit-skips-objects | 1 | closure |
| merge-skips-objects | 15 | closure |
| maintenance-does-not-settle | 4 | liveness |
| vacuum-skips-own-directory | 225 | liveness |

Faults of the starting design that have no direct counterpart:

- *Locks ignore overlap* is harmless. Each Prepare has its own ballot, and a held ballot is removed while a transaction uses it
  (`ballot-stays-held-while-in-use`), so two local updates race like those of two nodes.
- *A new occupant skips promises* is rule 1. Its counterpart is `ballots-order-by-round`.
- *A promise is not durable* is rule 2. Its counterparts are `promise-precedes-ceiling-sync` and the three missing floors.
- *A vote does not sync earlier changes* cannot happen with one log, so that mutation changes the simulated disk.

The first generator needed more than 40,000 schedules for `older-epoch-accepted`, `occupant-copies-from-older-epoch` and
`unload-sets-no-floor`. Delaying epochs for half of the nodes, unloading several replicas at once and enabling fewer kinds of fault
per seed brought each below 10,000. It missed `ballots-order-by-round` and `incremental-reply-needs-no-complete-one` in 60,000, so
they have scripts. The first two versions of `reply-after-restart` passed with the fault in place, because a later complete reply
repaired the state: a script proves nothing until its mutation fails it.

## Scripts can lose their effect

After barriers began to track overdue peers, `mutate` no longer detected two scripted faults, although both scripts still passed. In
one, the coordinator now broadcast its votes, so two more nodes learned a commit that the script meant to hide. In the other, the
first incremental barrier now came after the script's end. The scripts now drop those votes and start a second read. Only `mutate`
shows such a loss, so it has to run after every change of timing, not only of the safety rules.
