//! Ends the retention of deleted repositories.
//!
//! Expiry is a compare-and-swap of the root, like an undeletion, so only one of the two commits, and no replica
//! collects the objects before that. Clocks decide only when it is proposed: each replica measures `retention` from
//! the moment at which it applied the deletion, and a majority must agree that it has elapsed.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use refquorum_replication::Value;
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};

use super::records::{RepositoryState, Root, RootRecord};
use super::resolution::ObservedRoot;
use crate::encoding::{decode_value, encode_value};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Credential, NodeContext, Repositories, Result};

/// The state key of a [`LocalDeletion`]. It exists while the local root is that of a retained repository.
const DELETION_KEY: &[u8] = b"deletion";

#[derive(Serialize, Deserialize)]
struct LocalDeletion {
    /// Tells the deletions of one repository apart.
    undelete_count: u64,
    applied_at: SystemTime,
}

#[cfg(test)]
refquorum_golden::register_type!("local-deletion", LocalDeletion);

fn read_local_deletion(storage: &Storage, repository: &RepositoryId) -> io::Result<Option<LocalDeletion>> {
    storage.get_state(repository, DELETION_KEY)?.map(|bytes| decode_value(&bytes)).transpose()
}

/// Returns when the retention of `repository` ends by this node's clock, or `None` if it is not retained.
pub(crate) fn read_expiry_time(
    context: &NodeContext,
    repository: &RepositoryId,
) -> io::Result<Option<SystemTime>> {
    let deletion = read_local_deletion(&context.storage, repository)?;
    Ok(deletion.map(|deletion| deletion.applied_at + context.config.retention))
}

/// Completes the `batch` that stores a change of a root from `old` to `new`.
pub(crate) fn record_root_change(
    batch: &mut StateBatch,
    [old, new]: [Option<&Value>; 2],
    now: SystemTime,
    retention: Duration,
) {
    let roots = [old, new].map(|value| Root::decode_register(value).ok());
    match roots.each_ref().map(|root| Some(root.as_ref()?.get_retained_record()?.entry.undelete_count)) {
        [old_count, new_count] if old_count == new_count => {}
        [_, Some(undelete_count)] => {
            batch.put_key(DELETION_KEY, &encode_value(&LocalDeletion { undelete_count, applied_at: now }));
            batch.schedule_collection(now + retention);
        }
        [_, None] => batch.delete_key(DELETION_KEY),
    }
    if roots[1].as_ref().is_some_and(Root::is_permanently_deleted) {
        batch.schedule_collection(now);
    }
}

/// Asks whether `retention` has elapsed since the receiver applied a deletion.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CheckExpiry {
    repository: RepositoryId,
    undelete_count: u64,
}

impl Rpc for CheckExpiry {
    const PATH: &'static str = "/check-expiry";
    const TIMEOUT: Duration = Duration::from_millis(500);
    type Service = Repositories;
    type Response = bool;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<bool> {
        let context = &repositories.context;
        Ok(read_local_deletion(&context.storage, &self.repository)?.is_some_and(|deletion| {
            deletion.undelete_count == self.undelete_count
                && deletion.applied_at + context.config.retention <= context.get_system_time()
        }))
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
        let request =
            CheckExpiry { repository: root.repository.clone(), undelete_count: entry.undelete_count };
        let voters = self.context.list_coordinators(root.repository.group);
        let responses = join_all(voters.map(|node| self.call_node(node, request.clone()))).await;
        if responses.iter().filter(|response| matches!(response, Ok(true))).count() < QUORUM_SIZE {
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
