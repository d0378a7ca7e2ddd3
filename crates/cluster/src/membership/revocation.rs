//! The list of revoked tokens: a system register of which every node keeps a durable copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use refquorum_types::{GroupId, NodeId, QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::synchronization::REVOCATION_REGISTER;
use super::view::View;
use super::{Membership, MembershipDriver};
use crate::encoding::UnknownFields;
use crate::replica_host::revocation::CONFIRMATION_LIFETIME;
use crate::{Error, NodeContext, Result};

const MAX_REVOCATION_COUNT: usize = 50_000;
/// An entry outlives its token by this many seconds, so that clock skew does not make it valid again.
const EXPIRY_MARGIN_SECONDS: u64 = 3600;
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Revocations {
    pub version: u64,
    /// The Unix time at which each token expires.
    expiry_times: BTreeMap<u128, u64>,
    unknown_fields: UnknownFields,
}

impl Revocations {
    /// Returns the next version without the expired entries, or `None` if the token is already revoked.
    fn add_token(&self, id: u128, expires_at: u64, now: u64) -> Result<Option<Self>> {
        if self.expiry_times.get(&id).is_some_and(|time| *time >= expires_at) {
            return Ok(None);
        }
        let mut expiry_times = self.expiry_times.clone();
        expiry_times.retain(|_, time| time.saturating_add(EXPIRY_MARGIN_SECONDS) >= now);
        expiry_times.insert(id, expires_at);
        if expiry_times.len() > MAX_REVOCATION_COUNT {
            return Err(Error::InvalidRequest(format!(
                "{MAX_REVOCATION_COUNT} unexpired tokens are already revoked; rotate the token key instead"
            )));
        }
        Ok(Some(Self { version: self.version + 1, expiry_times, unknown_fields: UnknownFields::default() }))
    }
}

impl MembershipDriver {
    /// Revokes the token `id`, which expires at the Unix time `expires_at`. After a success, no node serves a
    /// new request with it. After an unknown outcome, heartbeats may still spread the revocation.
    pub async fn revoke_token(self: &Arc<Self>, id: u128, expires_at: u64) -> Result<()> {
        let now = self
            .context
            .get_system_time()
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs();
        let add_token = |list: &Revocations| list.add_token(id, expires_at, now);
        let adopted = self.context.membership.view.load().state.revocations.clone();
        let revocations =
            self.update_system_register(REVOCATION_REGISTER, adopted, |list| list.version, add_token).await?;
        let version = revocations.version;
        self.broadcast_update(None, Some(revocations)).await?;
        self.wait_until_enforced(version).await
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
                self.has_revocations(view, seat.node, version) && self.is_confirmed_voter(view, id, seat.node)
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
    pub fn is_token_revoked(&self, id: u128) -> bool {
        self.membership.view.load().state.revocations.expiry_times.contains_key(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prunes_an_entry_only_after_the_margin() {
        let list = Revocations::default().add_token(1, 100, 0).unwrap().unwrap();
        assert!(list.add_token(1, 100, 0).unwrap().is_none());
        for (now, expected) in [(100 + EXPIRY_MARGIN_SECONDS, true), (101 + EXPIRY_MARGIN_SECONDS, false)] {
            let next = list.add_token(2, u64::MAX, now).unwrap().unwrap();
            assert_eq!((next.version, next.expiry_times.contains_key(&1)), (2, expected), "now={now}");
        }
    }
}
