//! Ends the retention of deleted repositories.
//!
//! Expiry is a compare-and-swap of the root, like an undeletion, so only one of the two commits, and no replica
//! collects the objects before that. It is proposed once three replicas have each observed that the deletion has reached
//! `retention`.

mod version_6;

use std::sync::Arc;

use refquorum_replication::Value;
use refquorum_types::RepositoryId;

pub(crate) use self::version_6::CheckExpiry;
use super::resolution::ObservedRoot;
use crate::tables::registers::catalog::{ROOT_NAME, RepositoryState, RootRecord};
use crate::{Credential, Repositories, Result};

impl Repositories {
    /// Permanently deletes `repository` if its retention has ended.
    pub(crate) async fn expire_repository(self: &Arc<Self>, repository: &RepositoryId) -> Result<()> {
        self.expire_if_due(Credential::for_node(), &self.read_root(repository).await?).await.map(drop)
    }

    /// Returns whether the retention has ended, in which case `root` is outdated afterwards.
    pub(super) async fn expire_if_due(
        self: &Arc<Self>,
        credential: Credential,
        root: &ObservedRoot,
    ) -> Result<bool> {
        let Some(record @ RootRecord { entry, .. }) = root.value.get_retained_record() else {
            return Ok(false);
        };
        // Until then, no undeletion can precede the expiry.
        self.confirm_name_check().await?;
        let is_expired = if self.context.uses_running_time() {
            let registers =
                root.bytes.iter().map(|data| (ROOT_NAME.clone(), Value::Data(data.clone()))).collect();
            let retention = self.context.config.retention;
            !self.collector.select_expired_registers(&root.repository, registers, retention).await.is_empty()
        } else {
            self.context.config.retention.is_zero()
        };
        if !is_expired {
            return Ok(false);
        }
        // An undeletion looks only at the top of the stack, so the predecessor expires first.
        let predecessor = self.read_deleted(&entry.name, entry.predecessor.as_ref()).await?;
        if predecessor.is_some_and(|(_, record)| record.state == RepositoryState::Retained) {
            return Ok(false);
        }
        // The record stays until a purge has erased the bytes of this repository and of its predecessors.
        if self
            .swap_record(credential, root, RootRecord { state: RepositoryState::Purged, ..record.clone() })
            .await?
        {
            tracing::info!(name = %entry.name, "the retention of a deleted repository has ended");
        }
        Ok(true)
    }
}
