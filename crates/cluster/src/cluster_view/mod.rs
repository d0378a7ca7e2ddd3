//! What this node knows of the cluster: the adopted map and revocations, its marks, and the reports of its peers.
//! The module `membership` changes it.

pub(crate) mod health;
pub(crate) mod isolation;
pub(crate) mod marks;
pub(crate) mod peer_load;
pub(crate) mod peers;
pub(crate) mod reachability;
pub(crate) mod relays;
pub(crate) mod revocation;
pub(crate) mod state;
pub(crate) mod ticket_file;
pub(crate) mod version_gate;
pub(crate) mod witness;

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use refquorum_membership::{RunPosition, Versions, View};
use refquorum_placement::ClusterMap;
use refquorum_types::{ClusterVersion, Epoch, Group, GroupId, LogPosition, NodeId, RepositoryId};
use tokio::sync::watch;
use tokio::time::Instant;

use self::marks::Marks;
use self::peers::Peers;
use self::state::QueuedEdit;

pub(crate) const MAP_REGISTER: &str = "map";
pub(crate) const REVOCATION_REGISTER: &str = "revocations";

pub(crate) struct Membership {
    node_id: NodeId,
    pub(crate) view: Arc<ArcSwap<View>>,
    /// Serializes the changes of `view`, each of which waits for the log.
    pub(crate) update_lock: tokio::sync::Mutex<()>,
    pub(crate) queued_edits: parking_lot::Mutex<Vec<QueuedEdit>>,
    /// The storage id that a peer's mark has disproved. The lock orders the replacements of `view`.
    pub(crate) suspended_storage_id: parking_lot::Mutex<Option<u64>>,
    pub(crate) view_changes: watch::Sender<()>,
    /// The peer that last showed a newer map or revocation list.
    pub(crate) newer_peer: watch::Sender<Option<NodeId>>,
    /// The retained groups whose removal an erasure waits for. The node does not keep them for a return of their seats.
    pub(crate) requested_removals: parking_lot::Mutex<std::collections::BTreeSet<GroupId>>,
    pub(crate) marks: Marks,
    pub(crate) peers: Peers,
    pub(crate) peer_versions: Arc<version_gate::PeerVersions>,
    /// The index holds every vote that this node cast under a map older than this version.
    pub(crate) indexed_map_version: AtomicU64,
    /// Whether the first map of this process had another address for this node than its configuration.
    pub(crate) has_new_address: OnceLock<bool>,
    /// The last result of `NodeContext::list_awaited_nodes`, with its time.
    awaited_nodes: parking_lot::Mutex<Option<(Instant, Vec<String>)>>,
    pub(crate) revocations: revocation::RevocationStore,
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

    /// Returns the active version of the adopted map, or the oldest version before the node has joined.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.get_versions().active
    }

    pub fn get_versions(&self) -> Versions {
        self.view.load().state.get_versions()
    }

    pub fn get_view(&self) -> Arc<View> {
        self.view.load_full()
    }

    /// Returns a value that changes with each recovery of any group.
    pub fn get_recovery_epoch(&self) -> Option<Epoch> {
        self.view.load().recovery_epoch
    }

    /// Returns the generation of the latest recovery of `group`, or 0.
    pub fn get_generation(&self, group: GroupId) -> u64 {
        let view = self.view.load();
        view.state.map.as_ref().and_then(|map| map.recoveries.get(&group)).map_or(0, |last| last.generation)
    }

    /// Identifies this node's disk, and with it the meaning of its log positions.
    pub fn get_storage_id(&self) -> u64 {
        self.view.load().state.identity.storage_id
    }

    /// Returns whether the node votes in the seats that it has finished copying.
    pub fn can_vote(&self) -> bool {
        self.view.load().can_vote()
    }

    /// Returns whether the node holds or copies data of `group`.
    pub fn has_group_data(&self, group: GroupId) -> bool {
        self.view.load().state.occupancies.contains_key(&group)
    }

    /// Returns the seats of `group` if this node votes in it.
    pub fn get_voting_group(&self, group: GroupId) -> Option<Group> {
        self.view.load().get_voting_group(group).copied()
    }

    /// Like [`Self::get_voting_group`], but `None` for a repository that the seat copy could not read.
    pub fn get_voting_seats(&self, repository: &RepositoryId) -> Option<Group> {
        self.view.load().get_voting_seats(repository).copied()
    }

    pub fn get_acceptor_seats(&self, repository: &RepositoryId) -> Option<Group> {
        self.view.load().get_acceptor_seats(repository).copied()
    }

    pub fn count_missing_repositories(&self) -> usize {
        self.view.load().iterate_missing_repositories().count()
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
