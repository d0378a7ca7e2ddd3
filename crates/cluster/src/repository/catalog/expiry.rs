//! Ends the retention of deleted repositories.
//!
//! Expiry is a compare-and-swap of the root, like an undeletion, so only one of the two commits, and no replica
//! collects the objects before that. It is proposed once three replicas have each observed that the deletion has reached
//! `retention`.

mod version_6;

use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use refquorum_replication::Value;
use refquorum_storage::StateBatch;
use refquorum_types::RepositoryId;

pub(crate) use self::version_6::CheckExpiry;
use super::ROOT_NAME;
use super::records::{RepositoryState, Root, RootRecord};
use super::resolution::ObservedRoot;
use crate::replica_host::read_stored_value;
use crate::tables::keys::DELETION_DATE_KEY;
use crate::tables::register_ages::read_start_time;
use crate::{Credential, NodeContext, Repositories, Result};

pub(crate) fn is_retained_root(value: &Value) -> bool {
    Root::decode_register(Some(value)).is_ok_and(|root| root.get_retained_record().is_some())
}

/// Returns the time of day at which this replica observes the end of the retention of `repository`, or `None` if it is
/// not retained.
pub(crate) fn read_expiry_time(
    context: &NodeContext,
    repository: &RepositoryId,
) -> io::Result<Option<SystemTime>> {
    if context.deletes_by_date() {
        return version_6::read_expiry_time(context, repository);
    }
    let root = read_stored_value(&context.storage, repository, &ROOT_NAME)?.filter(is_retained_root);
    let start_time =
        root.map(|root| read_start_time(&context.storage, repository, &ROOT_NAME, &root)).transpose()?;
    Ok(start_time.map(|start_time| context.compute_expiry_time(start_time)))
}

/// Completes the `batch` that stores a change of a root from `old` to `new`.
pub(crate) fn record_root_change(
    batch: &mut StateBatch,
    [old, new]: [Option<&Value>; 2],
    context: &NodeContext,
) {
    let (now, retention) = (context.get_system_time(), context.config.retention);
    let roots = [old, new].map(|value| Root::decode_register(value).ok());
    match roots.each_ref().map(|root| Some(root.as_ref()?.get_retained_record()?.entry.undelete_count)) {
        [old_count, new_count] if old_count == new_count => {}
        [_, Some(undelete_count)] => {
            if !context.uses_running_time() {
                version_6::record_deletion(batch, undelete_count, now);
            }
            batch.schedule_collection(now + retention);
        }
        [_, None] => batch.delete_key(DELETION_DATE_KEY),
    }
    if roots[1].as_ref().is_some_and(Root::is_permanently_deleted) {
        batch.schedule_collection(now);
    }
}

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
        let is_expired = if self.context.uses_running_time() {
            let registers =
                root.bytes.iter().map(|data| (ROOT_NAME.clone(), Value::Data(data.clone()))).collect();
            let retention = self.context.config.retention;
            !self.collector.select_expired_registers(&root.repository, registers, retention).await.is_empty()
        } else {
            self.is_expired_by_dates(&root.repository, entry.undelete_count).await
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
