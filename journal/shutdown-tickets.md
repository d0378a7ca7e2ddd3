# Shutdown tickets

**Problem.** A rebooted node cannot tell its disk from an older image ([B108](bugs/b108-reboot-waits-for-operator.md)), so it merges from three voters or
from all members. The reboot of a site beside one dead node leaves neither, and those groups waited for an operator.
[The manual](../docs/membership.md#shutdown-tickets) has the rules that replace this.

**Cost.** One file and two syncs at the shutdown. At the start, two round trips to each peer, one synced record on each, and two on the node. Nothing
depends on the number of repositories: no digest is compared, no epoch rises and no anti-entropy cursor is reset. No latency was measured.

## Options

The first model had one group, so it did not show that the witness and the storage id belong to the whole node.

| Question | Options | Choice |
| --- | --- | --- |
| Scope of a ticket | Per group: a node would vote in some groups, and lose that when another group needs a new storage id. Per node, with a quorum in every group: a group that can only merge and a group that can only redeem block each other. Per node, with a quorum in any group: unsafe, because two redemptions can use disjoint peers. | Per node, with a quorum in more than half of its groups. Two redemptions then share a group. |
| Scope of a continuity id | Per occupancy, replaced by each merge: hundreds of ids in heartbeats. | Per node, replaced by each unverified start and redemption. An unverified peer then grants nothing, and a late node can miss the grants of peers that rebooted with it. |
| Location of the ticket | A log record: a vote of a local coordinator can still follow it. | A file, written after the log is closed, with the mark of its end. Its id is the continuity id, so one log record ends it. |
| Witness of a redeeming process | Not writing one: every path to the witness would need a check. | The ticket is copied into the log before the witness is written, and overrides it. |

Three interactions were not in the model, because every reboot used to change the storage id:

- A recovery names its sources by storage id, which all images with a ticket share. A map with a new recovery therefore discards a pending ticket.
- A node could promise a restart of group 0, be restored, redeem and vote. It now promises nothing while its ticket is pending.
- A revocation counted a peer's earlier acknowledgement until the map changed. The first fix removed it at a heartbeat with a new continuity id, which a partitioned sequencer
  never receives. Now only a voter acknowledges a batch: it has ended every earlier ticket, and a later ticket follows the batch in its log.

## Simulation

`crates/membership/src/tickets/tests.rs` runs the production state on 5, 6 and 12 nodes with 1, 3 and 6 groups and no marks. It requires that a voter
has every vote of its storage id. Eight mutations each cause a stale vote. A scripted case covers grantors that are restored between the rounds.

Wrong guess: with 8 nodes and 70% of the peers reachable, 5,000 schedules did not detect redemption by a single group. With 12 nodes and rounds that
reach 40%, they do.

`boot_order_tests.rs` checks which groups serve after every boot order.

The whole-node simulation has the faults `OrderlyReboot` and `TicketReuse`, and five scripted sequences. The `ExecStop` line has [run under systemd](bugs/admitted-cases.md) only in a container.

## Unfinished

Commit 3ccc2a07 drafts `tolerated_rollback_count` and `cluster configure`. Its sequence with four members, of which one is empty or restored, fails
by liveness. The cause is not established.
