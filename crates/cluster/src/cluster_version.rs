//! Gates everything that a node of an earlier cluster version cannot obey. See `docs/formats.md`.

use refquorum_types::ClusterVersion;

use crate::{Error, NodeContext, Result};

impl NodeContext {
    /// Returns whether this node knows that `version` is active. Its peers can learn that earlier or later.
    pub fn has_version(&self, version: ClusterVersion) -> bool {
        self.membership.get_cluster_version() >= version
    }

    /// Rejects a request for `feature` unless `version` is active.
    pub fn require_version(&self, version: ClusterVersion, feature: &'static str) -> Result<()> {
        if self.has_version(version) { Ok(()) } else { Err(Error::UpgradeRequired { feature, version }) }
    }
}
