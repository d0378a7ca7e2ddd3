# Detecting a restored disk

## Problem

A data directory that was restored from an older copy passes every checksum, but has forgotten votes. Two integration tests
showed the effect before this work: a restored node completed a majority and answered a read with an old value.

## Options

1. **Compare the log position at the start with a mark.** The node appends at every start, and so does compaction, so a few
   restarts carry the position past the mark. Storing the first position until it is verified repairs that, but only until
   the node votes. A peer that was down at the start could never prove the rollback afterwards.
2. **Marks that name a run (chosen).** Each start appends a random run id and the position at which the previous run ended.
   A mark is `(storage id, run, position)`, and the directory can say at any time whether it contains it. There is no
   unverified state to store, and a late peer still counts. The peer must not overwrite its mark first, so a node sends
   its new mark to a peer only after it has checked that peer's old one.
3. **A mark on every vote and commit message (added later).** With heartbeats alone, a copy from the last heartbeat interval
   went unnoticed if the mark file was restored with it, as after a failover of replicated block storage. That interval
   grows with the cluster. The run id and position add about 14 bytes to these two messages, and one short lock on the
   receiver. Their cost was not measured.
4. **Rebuild whenever the mark file is missing.** Not built: a deployment with an ephemeral configuration directory would copy
   all of its seats at every restart.
5. **Merge from three other seats after every restart.** Not built. A node would not vote until it had caught up, or, to
   include undecided votes, until it had compared every repository. After option 3 it would help only if the coordinator
   is down and another acceptor is not, and anti-entropy from that acceptor repairs the same case within a poll interval.

The mark advances only with syncs that release a vote or a membership change. If it followed every record, storing a
peer's mark would move the own mark, and an idle cluster would write forever. The cost of the `pwrite` per sync was not
measured separately.

## Damaged directories

Erasing a damaged directory is wrong when a defect damages all five. Renaming its contents costs nothing, so they are kept
until the rebuild ends or needs the space.

## What failed

- Replicas compared their votes with the durable position of the log, which the log thread publishes before it runs the
  callback that writes the mark file. A busy replica could send a vote in between. They now compare with the position in the file.
- A node without a map never adopted one. The update was filtered twice; the first pass removed the empty revocation list,
  and the second then refused a first map that came without it. Every test with an erased disk failed.
- A test expected two intact nodes beside a restored one to vote. They do not, because the restored node is no witness. The
  test now asserts what matters: all three refuse reads.
- A test flipped every 97th byte of the log after a clean stop and expected a rebuild. It passed by chance: indexed records
  are never read again, so only damage to the last frame headers matters. It now flips every seventh byte.
