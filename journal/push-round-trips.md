# Round trips of a push

## Problem

Clients choose a node at random, so the node that receives a push holds the ref's ballot one time in five.
The others need a Prepare first. With the advertisement's barrier, a whole push is three quorum round trips:
75 ms at the far site, or anywhere with a near site lost, against a target of 60 ms.

## Options

The figures in this table are computed from the site delays (1 ms and 25 ms), not measured.

| option | near | far | near site lost | other cost |
| --- | --- | --- | --- | --- |
| Held ballots only | 3 ms | 75 ms | 75 ms | |
| Forward to the ballot's holder | 3 ms, or 27 ms if the far node holds it | 51 ms | 50 ms, or 75 ms across sites | A paused holder stalls pushes and makes their outcome unknown |
| Far node forwards to a near one | 3 ms | 52 ms | 75 ms near, 100 ms far | The same |
| A fast round without Prepare | 2 ms | 50 ms | impossible | Needs four votes, so one paused near replica makes the far one set the pace |
| Prepare with the advertisement | 2 ms | 50 ms | 50 ms | A Prepare per advertisement, which may void another node's ballot |

## Decision

The advertisement of a scoped token sends a Prepare for the scope. It is the only option that meets the target
with a near site lost, and it adds no dependency on a second node. Forwarding was not built.

The ref is not known when the advertisement is requested, only the pattern `refs/heads/agents/42/*`. So a ballot
covers a directory: every name that overlaps `a/b` also overlaps `a`, which makes a promise on `a` at least as
strong as one on `a/b`.

A speculative Prepare must not starve real updates, because 2,000 racers on `main` send far more advertisements
than pushes. Prepares carry a priority, and an acceptor refuses a speculative one while it has an undecided vote
or a recent normal promise on an overlapping name. The same mechanism lets a rename, a deletion or a tombstone
purge win against a stream of pushes, and lets a starved node reserve a turn.

An unscoped push at the far site still takes three round trips.
