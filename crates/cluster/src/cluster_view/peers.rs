//! The latest reports, marks and addresses of the peers.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use refquorum_membership::{Mark, PeerContact, PeerObserver, Report, ReportClass, RunPosition};
use refquorum_storage::Storage;
use refquorum_types::{ClusterVersion, NodeId};
use tokio::time::Instant;

use super::Membership;
use crate::context::{NodeContext, read_metadata};

pub(crate) const PEER_MARKS_KEY: &[u8] = b"peer_marks";
/// How long a foreign peer is counted after its last heartbeat or offer.
const FOREIGN_PEER_LIFETIME: Duration = Duration::from_secs(10);

pub(crate) struct Peers {
    pub(crate) reports: RwLock<HashMap<NodeId, (Report, ReportClass)>>,
    /// Rises with each change of `reports` that affects the groups in which a peer votes.
    pub(crate) vote_revision: AtomicU64,
    /// The continuity id in the latest report of each peer, with the time of that report.
    pub(crate) continuity_ids: Mutex<BTreeMap<NodeId, (u64, Instant)>>,
    pub(crate) marks: Mutex<BTreeMap<NodeId, Mark>>,
    /// Its lock also orders the updates of the transport's peer list.
    pub(crate) address_overrides: Mutex<BTreeMap<NodeId, AddressOverride>>,
    /// Keeps the lookup of a `ReportClass` off the path of frames.
    pub(crate) has_seen_foreign_peer: AtomicBool,
    /// The time of the last contact with each foreign peer, which need not be in the map.
    foreign_contact_times: Mutex<BTreeMap<NodeId, Instant>>,
}

impl Peers {
    pub fn load_stored(storage: &Storage) -> io::Result<Self> {
        Ok(Self {
            reports: RwLock::default(),
            vote_revision: AtomicU64::new(0),
            continuity_ids: Mutex::default(),
            marks: Mutex::new(read_metadata(storage, PEER_MARKS_KEY)?.unwrap_or_default()),
            address_overrides: Mutex::default(),
            has_seen_foreign_peer: AtomicBool::new(false),
            foreign_contact_times: Mutex::default(),
        })
    }

    pub fn record_report(&self, peer: NodeId, report: Report, class: ReportClass) {
        let mut reports = self.reports.write();
        let is_unchanged =
            |(old, old_class): &(Report, _)| old.has_same_votes(&report) && *old_class == class;
        if !reports.get(&peer).is_some_and(is_unchanged) {
            self.vote_revision.fetch_add(1, Ordering::Release);
        }
        reports.insert(peer, (report, class));
    }

    /// Returns whether `node` is a peer in this cluster whose latest report satisfies `predicate`.
    pub fn test_report(&self, node: NodeId, predicate: impl FnOnce(&Report) -> bool) -> bool {
        let reports = self.reports.read();
        reports
            .get(&node)
            .is_some_and(|(report, class)| *class != ReportClass::ForeignCluster && predicate(report))
    }

    pub fn list_contacts(&self) -> BTreeMap<NodeId, PeerContact> {
        let ids = self.continuity_ids.lock();
        ids.iter()
            .map(|(&peer, &(continuity_id, time))| (peer, PeerContact { continuity_id, age: time.elapsed() }))
            .collect()
    }

    pub fn get_supported_version(&self, node: NodeId) -> Option<ClusterVersion> {
        self.reports.read().get(&node).map(|(report, _)| report.supported_version)
    }

    fn get_report_class(&self, node: NodeId) -> Option<ReportClass> {
        self.reports.read().get(&node).map(|(_, class)| *class)
    }
}

/// The address in a peer's latest heartbeat. It applies until the map has another address for the peer.
#[derive(PartialEq, Eq)]
pub(crate) struct AddressOverride {
    pub(crate) map_address: String,
    pub(crate) advertised_address: String,
}

impl Membership {
    pub fn is_foreign_peer(&self, node: NodeId) -> bool {
        self.peers.has_seen_foreign_peer.load(Ordering::Relaxed)
            && self.peers.get_report_class(node) == Some(ReportClass::ForeignCluster)
    }

    pub(crate) fn record_foreign_peer(&self, peer: NodeId) {
        let previous_time = self.peers.foreign_contact_times.lock().insert(peer, Instant::now());
        if previous_time.is_none_or(|time| time.elapsed() >= FOREIGN_PEER_LIFETIME) {
            tracing::error!(
                %peer,
                "refusing a peer that belongs to another cluster or to an independent recovery of group 0; compare \
                 `refquorum cluster status` on both nodes before erasing either"
            );
        }
    }

    pub fn count_foreign_peers(&self) -> usize {
        let contact_times = self.peers.foreign_contact_times.lock();
        contact_times.values().filter(|time| time.elapsed() < FOREIGN_PEER_LIFETIME).count()
    }

    /// Raises the mark of `peer` that heartbeats have delivered.
    pub fn raise_peer_mark(&self, peer: NodeId, position: RunPosition) {
        self.peers.marks.lock().entry(peer).and_modify(|mark| mark.raise_position(position));
    }

    pub fn build_report(&self, receiver: NodeId) -> Report {
        // The position counts for the seats of a view that was current after its sync.
        let revocation_position = self.revocations.get_durable_position();
        let view = self.view.load();
        let is_checked = self.peers.get_report_class(receiver) == Some(ReportClass::Consistent);
        let own_mark = is_checked.then(|| self.marks.get_mark(view.state.identity.storage_id));
        let mut report =
            view.build_report(receiver, own_mark, self.peers.marks.lock().get(&receiver).copied());
        report.revocation_position = revocation_position;
        report
    }
}

impl PeerObserver for NodeContext {
    fn test_peer(&self, node: NodeId, predicate: impl FnOnce(&Report) -> bool) -> bool {
        self.is_node_available(node) && self.membership.peers.test_report(node, predicate)
    }
}
