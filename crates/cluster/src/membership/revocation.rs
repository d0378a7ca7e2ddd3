//! The list of revoked tokens: a system register of which every node keeps a durable copy.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use refquorum_membership::{Revocations, SYSTEM_GROUP, View};
use refquorum_types::{GroupId, NodeId, QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::synchronization::REVOCATION_REGISTER;
use super::{Membership, MembershipDriver};
use crate::replica_host::revocation::CONFIRMATION_LIFETIME;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, NodeContext, Result};

const MAJORITY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const COMMIT_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Asks for the receiver's Unix time in seconds.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadUnixTime;

impl Rpc for ReadUnixTime {
    const PATH: &'static str = "/read-unix-time";
    const TIMEOUT: Duration = Duration::from_millis(500);
    type Service = MembershipDriver;
    type Response = u64;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<u64> {
        Ok(driver.get_unix_time())
    }
}

impl MembershipDriver {
    /// Revokes the token `id`, which expires at the Unix time `expires_at`. After a success, no node serves a
    /// new request with it. After an unknown outcome, heartbeats may still spread the revocation.
    pub async fn revoke_token(self: &Arc<Self>, id: u128, expires_at: u64) -> Result<()> {
        let version = self.commit_revocations(Some((id, expires_at))).await?;
        self.wait_until_enforced(version).await
    }

    /// Commits the entries that this node has kept through a recovery which lost them.
    pub(super) async fn run_revocation_commits(self: Arc<Self>) {
        let membership = &self.context.membership;
        let mut view_changes = membership.view_changes.subscribe();
        loop {
            view_changes
                .wait_for(|()| membership.view.load().state.revocations.has_uncommitted_entries)
                .await
                .ok();
            if let Err(error) = self.commit_revocations(None).await {
                tracing::debug!(%error, "cannot commit the merged revocation list");
            }
            tokio::time::sleep(COMMIT_RETRY_INTERVAL).await;
        }
    }

    /// Adds this node's entries and `token` to the register, broadcasts the list, and returns its version.
    async fn commit_revocations(self: &Arc<Self>, token: Option<(u128, u64)>) -> Result<u64> {
        let adopted = self.context.membership.view.load().state.revocations.clone();
        let (now, bypass_version) =
            (self.read_pruning_time(&adopted).await, self.context.require_map()?.bypass_version);
        let edit_list =
            |list: &Revocations| Ok(list.build_next_version(&adopted, token, now, bypass_version)?);
        let revocations = self
            .update_system_register(REVOCATION_REGISTER, adopted.clone(), |list| list.version, edit_list)
            .await?;
        let version = revocations.version;
        self.broadcast_update(None, Some(revocations)).await?;
        Ok(version)
    }

    fn get_unix_time(&self) -> u64 {
        self.context.get_system_time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
    }

    /// Returns a Unix time that the clocks of a majority of the system group have reached, or 0 if there is none
    /// or `list` has nothing to prune.
    async fn read_pruning_time(self: &Arc<Self>, list: &Revocations) -> u64 {
        if !list.has_expired_entry(self.get_unix_time()) {
            return 0;
        }
        let calls =
            self.context.list_coordinators(SYSTEM_GROUP).map(|node| self.call_node(node, ReadUnixTime));
        let mut times: Vec<u64> = join_all(calls).await.into_iter().flatten().collect();
        times.sort_unstable();
        times.into_iter().nth_back(QUORUM_SIZE - 1).unwrap_or(0)
    }

    async fn wait_until_enforced(&self, version: u64) -> Result<()> {
        let get_view = || self.context.membership.view.load_full();
        let deadline = Instant::now() + MAJORITY_TIMEOUT;
        while let Some(group) = self.find_group_without_revocations(&get_view(), version) {
            if Instant::now() >= deadline {
                return Err(Error::OutcomeUnknown(format!(
                    "the revocation keeps spreading, but has not reached a majority of placement group {}",
                    group.0
                )));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        // The margin covers clocks that run at different rates.
        let deadline = Instant::now() + CONFIRMATION_LIFETIME * 5 / 4;
        let has_outdated_node = |view: &View| {
            view.state
                .map
                .iter()
                .flat_map(|map| &map.nodes)
                .any(|node| !self.has_revocations(view, node.id, version))
        };
        while Instant::now() < deadline && has_outdated_node(&get_view()) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Only voters count. The previous occupant of a seat that is being copied may still be part of a majority.
    fn find_group_without_revocations(&self, view: &View, version: u64) -> Option<GroupId> {
        view.state.map.as_ref()?.iterate_groups().find_map(|(id, group)| {
            let holders = group.seats.iter().filter(|seat| {
                self.has_revocations(view, seat.node, version)
                    && view.is_confirmed_voter(&*self.context, id, seat.node)
            });
            (holders.count() < QUORUM_SIZE).then_some(id)
        })
    }

    fn has_revocations(&self, view: &View, node: NodeId, version: u64) -> bool {
        match node == self.context.node_id {
            true => view.state.revocations.version >= version,
            false => {
                self.context.membership.peers.test_report(node, |report| report.revocation_version >= version)
            }
        }
    }
}

impl Membership {
    /// Returns the version of the list that this node has durably adopted.
    pub fn get_revocation_version(&self) -> u64 {
        self.view.load().state.revocations.version
    }

    /// Asks `peer` for its list, and returns once this node has adopted `version`.
    pub async fn wait_for_revocations(&self, peer: NodeId, version: u64) {
        self.newer_peer.send_replace(Some(peer));
        self.view_changes.subscribe().wait_for(|()| self.get_revocation_version() >= version).await.ok();
    }
}

impl NodeContext {
    /// Uses this node's list, which is current after a read.
    pub fn is_token_revoked(&self, id: u128, expires_at: u64) -> bool {
        self.membership.view.load().state.revocations.contains_token(id, expires_at)
    }
}
