//! What heartbeats say about membership: versions, seats that do not vote, and marks.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use refquorum_placement::NodeState;
use refquorum_storage::Storage;
use refquorum_transport::Peer;
use refquorum_types::{GroupId, NodeId, QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::marks::{Mark, RunPosition};
use super::state::put_value;
use super::view::{GroupSet, View};
use super::{Membership, MembershipDriver};
use crate::context::read_metadata;

const PEER_MARKS_KEY: &[u8] = b"peer_marks";
const MARK_SYNC_INTERVAL: Duration = Duration::from_secs(1);
const VERIFICATION_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// After a start, the node waits this long for the marks of more peers than a majority needs.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(1);

/// The membership part of a heartbeat.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    cluster_id: Option<u64>,
    pub(super) map_version: u64,
    pub(super) revocation_version: u64,
    is_member: bool,
    can_vote: bool,
    nonvoting_groups: GroupSet,
    pub(super) prepared_groups: GroupSet,
    pub(super) released_groups: GroupSet,
    /// Absent until the sender has checked `receiver_mark` of the opposite direction, which this replaces.
    pub(super) sender_mark: Option<Mark>,
    pub(super) receiver_mark: Option<Mark>,
}

impl Report {
    /// Returns whether the sender votes in `group`, given that it has a seat there.
    pub(super) fn is_voting(&self, group: GroupId) -> bool {
        self.can_vote && !self.nonvoting_groups.contains_group(group)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReportClass {
    /// The peer has newer state, which this node must adopt first.
    Pending,
    /// The peer has no evidence against this node's storage.
    Consistent,
    RolledBack,
    ForeignCluster,
}

pub(super) struct Peers {
    reports: RwLock<HashMap<NodeId, (Report, ReportClass)>>,
    marks: Mutex<BTreeMap<NodeId, Mark>>,
    /// Keeps the lookup of a `ReportClass` off the path of frames.
    has_seen_foreign_peer: AtomicBool,
}

impl Peers {
    pub fn load_stored(storage: &Storage) -> io::Result<Self> {
        Ok(Self {
            reports: RwLock::default(),
            marks: Mutex::new(read_metadata(storage, PEER_MARKS_KEY)?.unwrap_or_default()),
            has_seen_foreign_peer: AtomicBool::new(false),
        })
    }

    /// Returns whether `node` is a peer in this cluster whose latest report satisfies `predicate`.
    pub fn test_report(&self, node: NodeId, predicate: impl FnOnce(&Report) -> bool) -> bool {
        let reports = self.reports.read();
        reports
            .get(&node)
            .is_some_and(|(report, class)| *class != ReportClass::ForeignCluster && predicate(report))
    }

    fn get_report_class(&self, node: NodeId) -> Option<ReportClass> {
        self.reports.read().get(&node).map(|(_, class)| *class)
    }
}

impl Membership {
    pub fn is_foreign_peer(&self, node: NodeId) -> bool {
        self.peers.has_seen_foreign_peer.load(Ordering::Relaxed)
            && self.peers.get_report_class(node) == Some(ReportClass::ForeignCluster)
    }

    /// Raises the mark of `peer` that heartbeats have delivered.
    pub fn raise_peer_mark(&self, peer: NodeId, position: RunPosition) {
        self.peers.marks.lock().entry(peer).and_modify(|mark| mark.raise_position(position));
    }

    pub fn build_report(&self, receiver: NodeId) -> Report {
        let view = self.view.load();
        let is_checked =
            view.is_member && self.peers.get_report_class(receiver) == Some(ReportClass::Consistent);
        Report {
            cluster_id: view.state.map.as_ref().map(|map| map.cluster_id),
            map_version: view.state.get_map_version(),
            revocation_version: view.state.revocations.version,
            is_member: view.is_member,
            can_vote: view.can_vote(),
            nonvoting_groups: view.collect_nonvoting_groups(),
            prepared_groups: view.prepared_groups.clone(),
            released_groups: view.released_groups.clone(),
            sender_mark: is_checked.then(|| self.marks.get_mark(view.state.identity.storage_id)),
            receiver_mark: self.peers.marks.lock().get(&receiver).copied(),
        }
    }
}

impl MembershipDriver {
    fn classify_report(&self, view: &View, report: &Report) -> ReportClass {
        let own_cluster_id = view.state.map.as_ref().map(|map| map.cluster_id);
        // A mark of another storage id is either outdated, or contradicted by the peer's map.
        let mark = report.receiver_mark.filter(|mark| mark.storage_id == view.state.identity.storage_id);
        if own_cluster_id.zip(report.cluster_id).is_some_and(|(own, other)| own != other) {
            ReportClass::ForeignCluster
        } else if mark
            .is_some_and(|mark| !self.context.membership.marks.is_in_history(&mark, &self.context.storage))
        {
            ReportClass::RolledBack
        } else if report.map_version > view.state.get_map_version()
            || report.revocation_version > view.state.revocations.version
        {
            ReportClass::Pending
        } else {
            ReportClass::Consistent
        }
    }

    pub(crate) fn handle_report(self: &Arc<Self>, sender: NodeId, report: Report) {
        let membership = &self.context.membership;
        let view = membership.view.load();
        let class = self.classify_report(&view, &report);
        if let Some(mut mark) = report.sender_mark.filter(|_| class != ReportClass::ForeignCluster) {
            let mut marks = membership.peers.marks.lock();
            // A vote that was sent later may have arrived before this heartbeat.
            let previous = marks.get(&sender).map(Mark::get_run_position);
            previous.into_iter().for_each(|position| mark.raise_position(position));
            marks.insert(sender, mark);
        }
        let previous = membership.peers.reports.write().insert(sender, (report, class));
        match class {
            ReportClass::Pending => drop(membership.newer_peer.send_replace(Some(sender))),
            ReportClass::ForeignCluster if previous.is_none_or(|(_, previous)| previous != class) => {
                tracing::error!(peer = %sender, "refusing a peer that belongs to another cluster");
                membership.peers.has_seen_foreign_peer.store(true, Ordering::Relaxed);
            }
            ReportClass::RolledBack => {
                let (driver, storage_id) = (self.clone(), view.state.identity.storage_id);
                self.context.spawn_task(async move { driver.handle_rollback(sender, storage_id).await });
            }
            ReportClass::Consistent | ReportClass::ForeignCluster => {}
        }
    }

    async fn handle_rollback(self: &Arc<Self>, peer: NodeId, storage_id: u64) {
        self.update_state(move |state| {
            if state.identity.storage_id == storage_id {
                tracing::error!(%peer, "the data directory is older than a peer's mark; rebuilding from the peers");
                state.replace_identity();
            }
        })
        .await;
    }

    /// Lets the node vote once enough peers have reported their marks of it.
    pub(super) async fn run_verification(self: Arc<Self>) {
        let membership = &self.context.membership;
        let mut majority_since = None;
        while !membership.view.load().state.is_verified {
            let (member_count, is_complete) = self.count_consistent_members();
            majority_since =
                (member_count + 1 >= QUORUM_SIZE).then(|| majority_since.unwrap_or_else(Instant::now));
            if majority_since.is_some_and(|since| is_complete || since.elapsed() >= VERIFICATION_TIMEOUT) {
                return self.update_state(|state| state.is_verified = true).await;
            }
            tokio::time::sleep(VERIFICATION_POLL_INTERVAL).await;
        }
    }

    /// Returns the number of members with no evidence of a rollback, or 0 if a peer has some, and whether
    /// every peer that is not dead has reported.
    fn count_consistent_members(&self) -> (usize, bool) {
        let Some(map) = self.context.membership.get_map() else { return (0, false) };
        let reports = self.context.membership.peers.reports.read();
        let (mut member_count, mut is_complete) = (0, true);
        for node in map.nodes.iter().filter(|node| node.id != self.context.node_id) {
            match reports.get(&node.id) {
                Some((_, ReportClass::RolledBack)) => return (0, false),
                Some((report, ReportClass::Consistent)) => member_count += usize::from(report.is_member),
                _ => is_complete &= node.state == NodeState::Dead,
            }
        }
        (member_count, is_complete)
    }

    /// Makes this node's mark and its marks of the peers durable.
    pub(super) async fn run_mark_sync(self: Arc<Self>) {
        let membership = &self.context.membership;
        let mut stored_marks = membership.peers.marks.lock().clone();
        loop {
            tokio::time::sleep(MARK_SYNC_INTERVAL).await;
            let marks = membership.peers.marks.lock().clone();
            if marks != stored_marks {
                // This record does not advance the own mark, so an idle cluster stops writing.
                put_value(&self.context.storage, PEER_MARKS_KEY, Some(&marks));
                stored_marks = marks;
            }
            if membership.marks.is_dirty() {
                let context = self.context.clone();
                self.context.run_blocking(move || context.membership.marks.sync_file()).await;
            }
        }
    }

    /// Returns the nodes of the map and, until this node can vote, the other configured peers.
    /// A node with a new address prefers the configured addresses, because its peers may have new ones too,
    /// and the map cannot change until a majority is connected.
    pub(super) fn list_peers(&self) -> Vec<Peer> {
        let view = self.context.membership.view.load();
        let configured = self.context.config.peers.iter().filter(|_| !view.can_vote());
        let members = view.state.map.iter().flat_map(|map| &map.nodes);
        let (config, has_new_address) = (&self.context.config, &self.context.membership.has_new_address);
        let own_node = members.clone().find(|node| node.name == config.name);
        let prefers_configuration = own_node.is_some_and(|node| {
            *has_new_address.get_or_init(|| node.peer_address != config.peer_network.advertised_address)
        });
        let is_member = |name: &String| members.clone().any(|node| node.name == *name);
        let overrides = config.peers.iter().filter(|peer| prefers_configuration && is_member(&peer.name));
        let addresses: BTreeMap<_, _> = configured
            .map(|peer| (&peer.name, &peer.address))
            .chain(members.clone().map(|node| (&node.name, &node.peer_address)))
            .chain(overrides.map(|peer| (&peer.name, &peer.address)))
            .filter(|(name, _)| **name != self.context.config.name)
            .collect();
        addresses
            .into_iter()
            .map(|(name, address)| Peer { name: name.clone(), address: address.clone() })
            .collect()
    }

    pub(super) fn update_peer_list(&self) {
        self.context.transport.set_peers(self.list_peers());
    }

    /// Returns whether the occupant `node` is responsive, has the same map as `view`, and votes in `group`.
    pub(super) fn is_confirmed_voter(&self, view: &View, group: GroupId, node: NodeId) -> bool {
        if node == self.context.node_id {
            return view.voting_groups.contains_group(group);
        }
        let is_voting =
            |report: &Report| report.map_version == view.state.get_map_version() && report.is_voting(group);
        self.context.is_node_responsive(node) && self.context.membership.peers.test_report(node, is_voting)
    }
}
