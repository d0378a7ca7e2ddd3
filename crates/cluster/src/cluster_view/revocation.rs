//! This node's copy of the list of revoked tokens.

use std::time::Duration;

use refquorum_types::{ClusterVersion, NodeId};

use super::Membership;
use crate::NodeContext;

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
    /// Returns the deadline for the id of a new token with `ttl`, or `None` in cluster version 6.
    pub fn compute_token_deadline(&self, ttl: Duration) -> Option<u64> {
        self.has_version(ClusterVersion::V7)
            .then(|| self.membership.view.load().state.revocations.compute_deadline(ttl))
    }

    /// Uses this node's list, which is current after a read.
    pub fn is_token_revoked(&self, id: u128, expires_at: u64) -> bool {
        self.membership.view.load().state.revocations.contains_token(id, expires_at)
    }
}
