//! Sends this node's registration to a peer, and commits those of others.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use refquorum_membership::{Registration, SYSTEM_GROUP, State};
use refquorum_placement::{ClusterMap, NodeDescription};
use refquorum_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::MembershipDriver;
use crate::Credential;
use crate::data_directory::list_quarantine_directories;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::rpc::{Rpc, RpcResult, Service};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
pub(super) const REGISTRATION_JOB: JobSpec = JobSpec::new("registration");

/// After a power loss all nodes register at once, so concurrent requests share one write of the map.
#[derive(Default)]
pub(super) struct RegistrationQueue {
    registrations: parking_lot::Mutex<Vec<Registration>>,
    write_lock: tokio::sync::Mutex<()>,
}

/// Asks the receiver to commit a map that describes the caller. The caller repeats it until it has adopted one.
#[derive(Serialize, Deserialize)]
pub(crate) struct RegisterNode(Registration);

impl Rpc for RegisterNode {
    const PATH: &'static str = "/register-node";
    type Service = MembershipDriver;
    type Response = ();

    async fn execute(self, driver: &Arc<MembershipDriver>, caller: NodeId) -> RpcResult<()> {
        let (queue, name) = (&driver.registrations, &self.0.description.name);
        if NodeId::from_name(name) != caller {
            return Err(format!("the certificate of the caller does not name node {name:?}").into());
        }
        self.0.edit_map(&*driver.context.require_map()?)?;
        queue.registrations.lock().push(self.0);
        let _guard = queue.write_lock.lock().await;
        let batch = std::mem::take(&mut *queue.registrations.lock());
        let register_nodes = |map: &ClusterMap| {
            Ok(batch.iter().fold(None, |next, registration| {
                registration.edit_map(next.as_ref().unwrap_or(map)).ok().flatten().or(next)
            }))
        };
        if !batch.is_empty() {
            driver.update_map(Credential::for_node(), register_nodes).await?;
        }
        Ok(())
    }
}

impl MembershipDriver {
    /// Returns the request that this node has to make in `state`, if any.
    pub(crate) fn build_registration(&self, state: &State) -> Option<Registration> {
        let config = &self.context.config;
        let description = NodeDescription {
            name: config.name.clone(),
            site: config.site.clone(),
            peer_address: config.peer_network.advertised_address.clone(),
            weight: config.find_own_peer_entry().map_or(config.weight, |peer| peer.weight),
        };
        state.build_registration(description, self.has_damaged_files())
    }

    fn find_registration(&self) -> Option<Registration> {
        self.build_registration(&self.context.membership.view.load().state)
    }

    /// The state is the time of the last warning. A failure is no error of the step, because a change of the view must end
    /// the delay before the next attempt.
    pub(super) async fn run_registration(self: &Arc<Self>, job: &mut Job<Option<Instant>>) -> JobResult {
        let (context, membership) = (&self.context, &self.context.membership);
        let (mut view_changes, warned_at) =
            (membership.view_changes.subscribe(), *job.state.get_or_insert_with(Instant::now));
        let is_unregistered = membership.get_map().is_none() || self.find_registration().is_some();
        let peers: Vec<_> = self.list_peers().iter().map(|peer| NodeId::from_name(&peer.name)).collect();
        // Peers send no heartbeats to a node that their map does not list, so it has to ask.
        if is_unregistered || !peers.iter().any(|peer| context.is_node_responsive(*peer)) {
            let voter = context.list_responsive_replicas(SYSTEM_GROUP).first().copied();
            let peer = voter.or_else(|| peers.choose(&mut context.create_generator()).copied());
            if let Some(peer) = peer
                && let Err(error) = self.register_through_peer(peer).await
            {
                job.count_failure();
                if is_unregistered && warned_at.elapsed() >= WARNING_INTERVAL {
                    match membership.get_map() {
                        Some(_) => tracing::warn!(%error, "cannot register in the cluster map yet"),
                        None => {
                            tracing::warn!(%error, "no peer has a map yet; a new cluster needs `refquorum init`")
                        }
                    }
                    job.state = Some(Instant::now());
                }
            }
        }
        let interval = if is_unregistered { RETRY_INTERVAL } else { IDLE_INTERVAL };
        tokio::time::timeout(interval, view_changes.changed()).await.ok();
        Ok(NextStep::Immediately)
    }

    async fn register_through_peer(self: &Arc<Self>, peer: NodeId) -> RpcResult<()> {
        self.fetch_state(peer).await?;
        if let Some(registration) = self.find_registration() {
            self.call_node(peer, RegisterNode(registration)).await?;
            self.fetch_state(peer).await?;
        }
        Ok(())
    }

    pub(crate) fn has_damaged_files(&self) -> bool {
        !list_quarantine_directories(&self.context.config.data_directory).is_ok_and(|paths| paths.is_empty())
    }
}
