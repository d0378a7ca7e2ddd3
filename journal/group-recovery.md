# Restarting a group without a majority

## Problem

A group with fewer than three intact replicas cannot fill a seat, and refused requests permanently. In a cluster of five nodes
that includes group 0, which holds the cluster map, so not even the new disks could be registered.

## Options

1. **Let the survivors vote as a smaller majority.** Not built: every quorum in the protocol would get a second size.
2. **Refill only the lost seats, from the survivors.** Not built: restored backups and the previous occupant of a seat have data
   but are no voters, and with five restored disks there is no survivor.
3. **Begin a new occupancy in all five seats, and name the sources in the map (chosen).** Each occupant merges every source
   before it votes, so all start from the same state, and the protocol is unchanged. Nobody has voted in the new epoch, so
   a late occupant has forgotten nothing.

## Details that safety needs

- A node that was no source may hold a lost update under a version that the group later uses again. The map keeps the epoch of
  the recovery, and that node deletes its older data before it copies.
- Three occupants must be reachable. A source exports only after it has adopted the new epoch, so nodes that were wrongly
  listed as lost cannot continue in the old one.
- Without group 0 the map is spread without its register. Its version rises by a random 1,000 to 16,000, beyond any that only
  lost nodes have seen, and the next change of the map starts from the adopted copy if the register is older. A change through
  a node that has not yet adopted the recovery can be acknowledged and have no effect.

The simulation does not cover recovery. `tests/integration/recovery.rs` does.
