//! What heartbeats say about membership: versions, seats that do not vote, and marks.

use std::collections::BTreeSet;

use refquorum_types::{ClusterVersion, GroupId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{BatchPosition, Declaration, GroupSet, Mark, SYSTEM_GROUP, Versions, View};

/// The membership part of a heartbeat.
#[derive(Serialize, Deserialize)]
pub struct Report {
    cluster_id: Option<u64>,
    pub map_version: u64,
    pub revocation_version: u64,
    declarations: BTreeSet<Declaration>,
    pub can_found_cluster: bool,
    pub can_vote: bool,
    pub(crate) has_pending_restart: bool,
    /// The groups in which the sender does not vote although it has a seat, or will under a later map.
    pub nonvoting_groups: GroupSet,
    partial_groups: GroupSet,
    prepared_groups: GroupSet,
    pub(crate) released_groups: GroupSet,
    /// Absent until the sender has checked `receiver_mark` of the opposite direction, which this replaces.
    pub sender_mark: Option<Mark>,
    pub receiver_mark: Option<Mark>,
    #[serde(with = "refquorum_types::added_field")]
    lineage: Vec<u64>,
    /// The hash of the receiver's seats in the sender's map.
    #[serde(with = "refquorum_types::added_field")]
    receiver_seat_hash: u64,
    /// The highest cluster version that the sender's binary supports.
    #[serde(with = "refquorum_types::added_field")]
    pub supported_version: ClusterVersion,
    #[serde(with = "refquorum_types::added_field")]
    pub versions: Versions,
    /// The durable position of the sender's revocation log, which the host sets.
    #[serde(with = "refquorum_types::added_field")]
    pub revocation_position: BatchPosition,
    #[serde(with = "refquorum_types::added_field")]
    pub continuity_id: u64,
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) has_pending_ticket: bool,
}

impl Report {
    /// Returns whether the sender votes in `group`, given that it has a seat there.
    pub fn is_voting(&self, group: GroupId) -> bool {
        self.can_vote && !self.nonvoting_groups.contains_group(group)
    }

    /// Returns whether [`Self::is_voting`] has the same results for both reports.
    pub fn has_same_votes(&self, other: &Self) -> bool {
        (self.can_vote, &self.nonvoting_groups) == (other.can_vote, &other.nonvoting_groups)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportClass {
    /// The peer has state that this node should fetch.
    Newer,
    Consistent,
    /// The data directory lacks the peer's `mark`.
    RolledBack {
        mark: Mark,
    },
    /// The peer has another cluster id, or descends from an independent recovery of the system group.
    ForeignCluster,
}

/// What the host knows of the other nodes.
pub trait PeerObserver {
    /// Returns whether `node` is responsive, has no stalled disk, belongs to no other cluster, and its last report
    /// satisfies `predicate`.
    fn test_peer(&self, node: NodeId, predicate: impl FnOnce(&Report) -> bool) -> bool;
}

impl View {
    pub fn build_report(
        &self,
        receiver: NodeId,
        sender_mark: Option<Mark>,
        receiver_mark: Option<Mark>,
    ) -> Report {
        let nonvoting_sets = [&self.joining_groups, &self.preparing_groups, &self.prepared_groups];
        Report {
            cluster_id: self.state.map.as_ref().map(|map| map.cluster_id),
            map_version: self.state.get_map_version(),
            revocation_version: self.state.revocations.version,
            declarations: self.state.declarations.clone(),
            can_found_cluster: self.state.can_found_cluster(),
            can_vote: self.can_vote(),
            has_pending_restart: self.can_vote() && !self.can_vote_in(SYSTEM_GROUP),
            nonvoting_groups: nonvoting_sets.into_iter().flat_map(GroupSet::iterate_groups).collect(),
            partial_groups: self.partial_groups.clone(),
            prepared_groups: self.prepared_groups.clone(),
            released_groups: self.released_groups.clone(),
            // The peer keeps the mark of the previous storage until this one can have voted.
            sender_mark: sender_mark.filter(|_| self.can_vote()),
            receiver_mark,
            lineage: self.state.map.as_ref().map(|map| map.lineage.clone()).unwrap_or_default(),
            receiver_seat_hash: self.get_seat_hash(receiver),
            supported_version: ClusterVersion::NEWEST,
            versions: self.state.get_versions(),
            revocation_position: BatchPosition::default(),
            continuity_id: self.state.get_continuity_id(),
            has_pending_ticket: self.state.has_pending_ticket(),
        }
    }

    /// Returns whether a reachable peer has a later map in which this node has other seats, or other occupancies of them,
    /// or which has activated a version that this node has not prepared.
    pub fn has_outdated_seats(&self, peers: &impl PeerObserver) -> bool {
        let (version, own_hash) = (self.state.get_map_version(), self.get_seat_hash(self.node_id));
        let is_later = |report: &Report| {
            (report.map_version > version && report.receiver_seat_hash != own_hash)
                || report.versions.active > self.state.get_versions().prepared
        };
        self.state.map.iter().flat_map(|map| &map.nodes).any(|node| peers.test_peer(node.id, is_later))
    }

    /// `contains_mark` tells whether the data directory has everything that it had when a mark was taken.
    pub fn classify_report(&self, report: &Report, contains_mark: impl FnOnce(&Mark) -> bool) -> ReportClass {
        let state = &self.state;
        if report.cluster_id.is_some_and(|cluster_id| state.is_foreign_map(cluster_id, &report.lineage)) {
            ReportClass::ForeignCluster
        } else if let Some(mark) = &report.receiver_mark
            && !contains_mark(mark)
            && state.relies_on_mark(mark)
        {
            ReportClass::RolledBack { mark: *mark }
        } else if report.map_version > state.get_map_version()
            || report.versions > state.get_versions()
            || report.revocation_version > state.revocations.version
            || state.lacks_declarations(&report.declarations)
        {
            ReportClass::Newer
        } else {
            ReportClass::Consistent
        }
    }

    pub fn is_reachable(&self, peers: &impl PeerObserver, node: NodeId) -> bool {
        node == self.node_id || peers.test_peer(node, |_| true)
    }

    /// Returns whether the occupant `node` is reachable, and votes in `group` under its own map.
    pub(crate) fn is_voter(&self, peers: &impl PeerObserver, group: GroupId, node: NodeId) -> bool {
        match node == self.node_id {
            true => self.voting_groups.contains_group(group),
            false => peers.test_peer(node, |report| report.is_voting(group)),
        }
    }

    /// Returns whether the occupant `node` is reachable, and votes in `group` under the map of this view.
    pub fn is_confirmed_voter(&self, peers: &impl PeerObserver, group: GroupId, node: NodeId) -> bool {
        match node == self.node_id {
            true => self.voting_groups.contains_group(group),
            false => peers.test_peer(node, |report| self.confirms_vote(report, group)),
        }
    }

    /// Returns whether `node` is a confirmed voter for every repository of `group`.
    pub fn has_complete_copy(&self, peers: &impl PeerObserver, group: GroupId, node: NodeId) -> bool {
        match node == self.node_id {
            true => self.voting_groups.contains_group(group) && !self.partial_groups.contains_group(group),
            false => peers.test_peer(node, |report| {
                self.confirms_vote(report, group) && !report.partial_groups.contains_group(group)
            }),
        }
    }

    /// Returns whether `node` has made the first copy of `group` for a pending move.
    pub fn is_prepared(&self, peers: &impl PeerObserver, group: GroupId, node: NodeId) -> bool {
        match node == self.node_id {
            true => self.prepared_groups.contains_group(group),
            false => peers.test_peer(node, |report| report.prepared_groups.contains_group(group)),
        }
    }

    fn confirms_vote(&self, report: &Report, group: GroupId) -> bool {
        report.map_version == self.state.get_map_version() && report.is_voting(group)
    }
}
