//! Gates everything that a node of an earlier cluster version cannot obey. See `docs/formats.md`.

use refquorum_placement::Node;
use refquorum_types::{ClusterVersion, NodeId};

use crate::{Error, NodeContext, Result};

impl NodeContext {
    /// Returns whether this node knows that `version` is active. Its peers can learn that earlier or later.
    pub fn has_version(&self, version: ClusterVersion) -> bool {
        self.membership.get_cluster_version() >= version
    }

    /// Returns whether another node may have activated `version`, and may have stopped following the earlier rules.
    pub fn has_prepared_version(&self, version: ClusterVersion) -> bool {
        self.membership.get_versions().prepared >= version
    }

    /// Returns whether the latest heartbeat of the peer `node` shows a release that has `version`.
    pub fn supports_version(&self, node: NodeId, version: ClusterVersion) -> bool {
        self.membership.peers.get_supported_version(node) >= Some(version)
    }

    /// Returns whether `node` has reported that its release does not support `version`.
    pub(crate) fn lacks_peer_support(&self, node: NodeId, version: ClusterVersion) -> bool {
        !self.has_version(version)
            && self.membership.peers.test_report(node, |report| report.supported_version < version)
    }

    /// Returns whether the newest version is not active, although no node is known to lack support for it.
    pub(crate) fn is_upgrade_pending(&self) -> bool {
        let is_supported = |node: &Node| !self.lacks_peer_support(node.id, ClusterVersion::NEWEST);
        !self.has_version(ClusterVersion::NEWEST)
            && self.membership.get_map().is_some_and(|map| map.nodes.iter().all(is_supported))
    }

    /// Rejects a request for `feature` unless `version` is active.
    pub fn require_version(&self, version: ClusterVersion, feature: &'static str) -> Result<()> {
        if self.has_version(version) { Ok(()) } else { Err(Error::UpgradeRequired { feature, version }) }
    }
}
