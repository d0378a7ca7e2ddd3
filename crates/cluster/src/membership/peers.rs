//! Exchanges reports and marks with the peers, and maintains the list of their addresses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use refquorum_membership::{Mark, Report, ReportClass};
use refquorum_transport::Peer;
use refquorum_types::NodeId;
use tokio::time::Instant;

use super::MembershipDriver;
use crate::cluster_view::peers::{AddressOverride, PEER_MARKS_KEY};
use crate::cluster_view::state::put_value;
use crate::job::{Job, JobResult, JobSpec, NextStep};

const MARK_SYNC_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const MARK_SYNC_JOB: JobSpec = JobSpec::new("mark_sync");

impl MembershipDriver {
    /// A report precedes all frames of its connection, and a rollback ends the voting before this returns.
    pub(crate) fn handle_report(self: &Arc<Self>, sender: NodeId, report: Report) {
        let (context, membership) = (&self.context, &self.context.membership);
        let view = membership.view.load();
        let class =
            view.classify_report(&report, |mark| membership.marks.is_in_history(mark, &context.storage));
        if let Some(mut mark) = report.sender_mark.filter(|_| class != ReportClass::ForeignCluster) {
            let mut marks = membership.peers.marks.lock();
            // A vote that was sent later may have arrived before this heartbeat.
            if let Some(previous) =
                marks.get(&sender).filter(|previous| previous.storage_id == mark.storage_id)
            {
                mark.raise_position(previous.get_run_position());
                mark.map_version = previous.map_version;
            }
            // Only a version of this node's own map is comparable with the versions of all its later maps.
            if mark.map_version == 0 && view.can_vote() && report.map_version == view.state.get_map_version()
            {
                mark.map_version = report.map_version;
            }
            marks.insert(sender, mark);
        }
        let versions =
            if class == ReportClass::ForeignCluster { Default::default() } else { report.versions };
        membership.peer_versions.record_report(sender, versions);
        if class != ReportClass::ForeignCluster && view.state.map.is_some() {
            membership.revocations.observe_position(sender, report.revocation_position);
        }
        if class != ReportClass::ForeignCluster {
            membership.peers.continuity_ids.lock().insert(sender, (report.continuity_id, Instant::now()));
        }
        let is_voter = report.can_vote;
        membership.peers.record_report(sender, report, class);
        match class {
            ReportClass::Newer => drop(membership.newer_peer.send_replace(Some(sender))),
            ReportClass::ForeignCluster if is_voter && view.state.can_leave_cluster() => {
                let random_id = context.environment.generate_random();
                drop(self.update_state(move |state| state.handle_foreign_voter(random_id)));
            }
            ReportClass::ForeignCluster => {
                membership.record_foreign_peer(sender);
                membership.peers.has_seen_foreign_peer.store(true, Ordering::Relaxed);
            }
            ReportClass::RolledBack { mark } => {
                tracing::error!(peer = %sender, "the data directory is older than a peer's mark; rebuilding from the peers");
                membership.suspend_voting(mark.storage_id);
                let random_id = context.environment.generate_random();
                drop(self.update_state(move |state| state.handle_rollback(&mark, random_id)));
            }
            ReportClass::Consistent => {}
        }
    }

    /// Heartbeats also arrive on a connection that `sender` has opened, but requests need its address. Without
    /// requests, the map that has the address may be neither written nor fetched.
    pub(crate) fn record_peer_address(&self, sender: NodeId, advertised_address: String) {
        let (membership, view) = (&self.context.membership, self.context.membership.view.load());
        let Some(node) = view.state.map.as_ref().and_then(|map| map.get_node(sender)) else { return };
        let new = AddressOverride { map_address: node.peer_address.clone(), advertised_address };
        let mut overrides = membership.peers.address_overrides.lock();
        if overrides.get(&sender) != Some(&new) {
            overrides.insert(sender, new);
            self.context.transport.set_peers(self.build_peer_list(&overrides));
        }
    }

    /// No heartbeat replaces the report of a node that has left the peer list, and it may return with an empty disk.
    pub(crate) fn is_foreign_caller(&self, caller: NodeId) -> bool {
        self.context.membership.is_foreign_peer(caller)
            && self.list_peers().iter().any(|peer| NodeId::from_name(&peer.name) == caller)
    }

    /// The certificate of a removed node stays valid, so only the map ends its access.
    pub(crate) fn is_removed_node(&self, node: NodeId) -> bool {
        self.context
            .membership
            .view
            .load()
            .state
            .map
            .as_ref()
            .is_some_and(|map| map.removed_nodes.contains(&node))
    }

    /// Makes this node's mark and its marks of the peers durable.
    pub(super) async fn sync_marks(
        self: &Arc<Self>,
        job: &mut Job<Option<BTreeMap<NodeId, Mark>>>,
    ) -> JobResult {
        let membership = &self.context.membership;
        let stored_marks = job.state.get_or_insert_with(|| membership.peers.marks.lock().clone());
        tokio::time::sleep(MARK_SYNC_INTERVAL).await;
        let marks = membership.peers.marks.lock().clone();
        if marks != *stored_marks {
            // This record does not advance the own mark, so an idle cluster stops writing.
            put_value(&self.context.storage, PEER_MARKS_KEY, Some(&marks));
            *stored_marks = marks;
        }
        if membership.marks.is_dirty() {
            let context = self.context.clone();
            self.context.run_blocking(move || context.membership.marks.write_file()).await;
        }
        Ok(NextStep::Immediately)
    }

    /// Returns the nodes of the map and, until this node can vote, the other configured peers.
    pub(super) fn list_peers(&self) -> Vec<Peer> {
        self.build_peer_list(&self.context.membership.peers.address_overrides.lock())
    }

    /// A node with a new address prefers the configured addresses, because its peers may have new ones too,
    /// and the map cannot change until a majority is connected.
    fn build_peer_list(&self, address_overrides: &BTreeMap<NodeId, AddressOverride>) -> Vec<Peer> {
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
        let advertised = members.clone().filter_map(|node| {
            let entry =
                address_overrides.get(&node.id).filter(|entry| entry.map_address == node.peer_address)?;
            Some((&node.name, &entry.advertised_address))
        });
        let addresses: BTreeMap<_, _> = configured
            .map(|peer| (&peer.name, &peer.address))
            .chain(members.clone().map(|node| (&node.name, &node.peer_address)))
            .chain(overrides.map(|peer| (&peer.name, &peer.address)))
            .chain(advertised)
            .filter(|(name, _)| **name != self.context.config.name)
            .collect();
        addresses
            .into_iter()
            .map(|(name, address)| Peer { name: name.clone(), address: address.clone() })
            .collect()
    }

    pub(super) fn update_peer_list(&self) {
        let overrides = self.context.membership.peers.address_overrides.lock();
        self.context.transport.set_peers(self.build_peer_list(&overrides));
    }
}
