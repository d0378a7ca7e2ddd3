//! This node's copy of the cluster map, and the seats in which it votes. `docs/membership.md` states the rules.
//!
//! A node votes in a seat only if its storage is the one that the map names, no mark proves that storage
//! rolled back, and the copy for the seat's current occupancy is durably complete.

mod administration;
mod data_directory;
mod history_copy;
mod marks;
mod peers;
mod rebalancer;
mod recovery;
mod registration;
mod revocation;
mod seat_copy;
mod seat_export;
mod seats;
mod state;
mod synchronization;
#[cfg(test)]
mod tests;
mod throttle;
mod view;

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use foldhash::quality::FixedState;
use refquorum_placement::ClusterMap;
use refquorum_types::{Epoch, Group, GroupId, LogPosition, NodeId, QUORUM_SIZE};
use tokio::sync::watch;

pub(crate) use administration::DescribeNode;
pub use administration::{ClusterStatus, DedicatedGroup, NodeCommand, NodeReport, NodeStatus};
pub use data_directory::initialize_node;
pub(crate) use data_directory::{measure_disk_space, open_storage};
pub(crate) use history_copy::ExportHistory;
use marks::Marks;
pub(crate) use marks::RunPosition;
use peers::Peers;
pub(crate) use peers::Report;
pub(crate) use recovery::ListOccupancies;
pub use recovery::{RecoveredGroup, RecoveryReport};
pub(crate) use registration::RegisterNode;
pub(crate) use seat_export::{ExportPacks, ExportSeat};
use state::QueuedEdit;
pub(crate) use synchronization::{FetchState, OfferState};
pub(crate) use throttle::MeteredReader;
use throttle::Throttle;
use view::View;

use crate::Cluster;

pub(crate) struct Membership {
    node_id: NodeId,
    view: ArcSwap<View>,
    /// Serializes the changes of `view`, each of which waits for the log.
    update_lock: tokio::sync::Mutex<()>,
    queued_edits: parking_lot::Mutex<Vec<QueuedEdit>>,
    view_changes: watch::Sender<()>,
    /// The peer that last showed a newer map or revocation list.
    newer_peer: watch::Sender<Option<NodeId>>,
    marks: Marks,
    peers: Peers,
    /// The index holds every vote that this node cast under a map older than this version.
    indexed_map_version: AtomicU64,
    copy_throttle: Throttle,
    /// Whether the first map of this process had another address for this node than its configuration.
    has_new_address: OnceLock<bool>,
}

impl Membership {
    /// Returns a number that changes whenever the result of [`Self::get_voting_group`] may.
    pub fn get_revision(&self) -> u64 {
        self.view.load().revision
    }

    /// Returns the durably adopted map, or `None` before the node has joined.
    pub fn get_map(&self) -> Option<Arc<ClusterMap>> {
        self.view.load().state.map.clone()
    }

    /// Identifies this node's disk, and with it the meaning of its log positions.
    pub fn get_storage_id(&self) -> u64 {
        self.view.load().state.identity.storage_id
    }

    /// Returns whether the node votes in the seats that it has finished copying.
    pub fn can_vote(&self) -> bool {
        self.view.load().can_vote()
    }

    /// Returns the seats of `group` if this node votes in it.
    pub fn get_voting_group(&self, group: GroupId) -> Option<Group> {
        self.view.load().get_voting_group(group).copied()
    }

    /// Returns the groups in which this node votes, sorted, with their epochs.
    pub fn list_voting_groups(&self) -> Vec<(GroupId, Epoch)> {
        let view = self.view.load();
        view.voting_groups.iterate_groups().filter_map(|id| Some((id, view.get_group(id)?.epoch))).collect()
    }

    /// Returns the number of seats that this node holds and has not finished copying.
    pub fn count_joining_seats(&self) -> usize {
        self.view.load().joining_groups.count_groups()
    }

    /// Returns whether a pending move will take this node's seat in `group`. An update that the node coordinates
    /// at that moment has to start again, so the other replicas should coordinate them.
    pub fn is_leaving_seat(&self, group: GroupId) -> bool {
        self.view.load().get_pending_move(group).is_some_and(|pending| pending.from == self.node_id)
    }

    /// Returns whether `epoch` is newer than the adopted epoch of `group`.
    pub fn is_future_epoch(&self, group: GroupId, epoch: Epoch) -> bool {
        self.view.load().get_group(group).is_some_and(|group| group.epoch < epoch)
    }

    /// Asks `peer` for its map, and returns once this node has adopted `epoch`.
    pub async fn wait_for_epoch(&self, peer: NodeId, group: GroupId, epoch: Epoch) {
        self.newer_peer.send_replace(Some(peer));
        self.view_changes.subscribe().wait_for(|()| !self.is_future_epoch(group, epoch)).await.ok();
    }

    /// Records outside the data directory that the log is durable up to `position`. It must precede
    /// every message that relies on that position.
    pub fn advance_mark(&self, position: LogPosition) {
        self.marks.advance_position(position);
    }

    /// Returns the durable log position that the mark file has received.
    pub fn get_marked_position(&self) -> LogPosition {
        self.marks.get_position()
    }

    pub fn get_run_position(&self) -> RunPosition {
        self.marks.get_mark(self.get_storage_id()).get_run_position()
    }
}

impl Cluster {
    pub(crate) fn start_membership(self: &Arc<Self>) {
        self.update_peer_list();
        tokio::spawn(self.clone().run_verification());
        tokio::spawn(self.clone().run_mark_sync());
        tokio::spawn(self.clone().run_registration());
        tokio::spawn(self.clone().run_state_fetches());
        tokio::spawn(self.clone().run_state_offers());
        tokio::spawn(self.clone().run_register_polls());
        tokio::spawn(self.clone().run_seat_tasks());
        tokio::spawn(self.clone().run_rebalancer());
    }

    /// Returns whether the node votes in every seat that it holds, and reaches a majority of each group.
    pub fn is_ready(&self) -> bool {
        let view = self.shared.membership.view.load_full();
        let has_majority = |group| self.list_responsive_replicas(group).len() + 1 >= QUORUM_SIZE;
        view.can_vote()
            && view.joining_groups.is_empty()
            && view.voting_groups.iterate_groups().all(has_majority)
    }

    pub(crate) fn is_node_responsive(&self, node: NodeId) -> bool {
        node == self.shared.node_id || self.shared.transport.get_round_trip(node).is_some()
    }

    pub(crate) fn count_unresponsive_peers(&self) -> usize {
        let Some(map) = self.shared.membership.get_map() else { return 0 };
        map.nodes.iter().filter(|node| !self.is_node_responsive(node.id)).count()
    }

    /// Returns the other responsive replicas of `group` that vote in it, nearest first, except that one
    /// which is about to lose its seat comes last.
    ///
    /// Those of this node's site come in an order that depends on the group and on this node. Their round trips differ
    /// only by noise, which would otherwise send all proxied requests to the same nodes.
    pub(crate) fn list_responsive_replicas(&self, group: GroupId) -> Vec<NodeId> {
        let membership = &self.shared.membership;
        let view = membership.view.load();
        let seats = view.get_group(group).map(|group| group.seats);
        let leaving_node = view.get_pending_move(group).map(|pending| pending.from);
        let peers = seats.into_iter().flatten().map(|seat| seat.node);
        let voters =
            peers.filter(|node| membership.peers.test_report(*node, |report| report.is_voting(group)));
        let mut voters: Vec<_> =
            voters.filter_map(|node| Some((self.shared.transport.get_round_trip(node)?, node))).collect();
        voters.sort_unstable_by_key(|&(round_trip, node)| {
            let member = view.state.map.as_ref().and_then(|map| map.get_node(node));
            let is_local = member.is_some_and(|member| member.site == self.shared.config.site);
            let hash = FixedState::default().hash_one((group, self.shared.node_id, node));
            (Some(node) == leaving_node, if is_local { Duration::ZERO } else { round_trip }, hash)
        });
        voters.into_iter().map(|(_, node)| node).collect()
    }
}
