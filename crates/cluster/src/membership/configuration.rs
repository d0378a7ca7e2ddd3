//! Changes the settings that the cluster map holds.

use std::sync::Arc;

use refquorum_placement::{ClusterMap, MAX_ROLLBACK_COUNT};
use refquorum_types::ClusterVersion;

use super::MembershipDriver;
use crate::{Credential, Error, Result};

impl MembershipDriver {
    /// Returns the new version of the map.
    pub async fn set_tolerated_rollback_count(
        self: &Arc<Self>,
        credential: Credential,
        count: usize,
    ) -> Result<u64> {
        self.context.require_version(ClusterVersion::V7, "tolerated_rollback_count")?;
        let omissible_member_count = MAX_ROLLBACK_COUNT.checked_sub(count).ok_or_else(|| {
            Error::InvalidRequest(format!("tolerated_rollback_count={count} exceeds {MAX_ROLLBACK_COUNT}"))
        })?;
        let edit = |map: &ClusterMap| Ok(Some(map.set_omissible_member_count(omissible_member_count)));
        self.update_map(credential, edit).await
    }
}
