//! In cluster version 6, each replica stores the time of day at which it has applied a deletion.

use std::io;
use std::time::SystemTime;

use refquorum_storage::{StateBatch, Storage};
use refquorum_types::RepositoryId;
use serde::{Deserialize, Serialize};

use crate::NodeContext;
use crate::encoding::{decode_value, encode_value};
use crate::tables::keys::DELETION_DATE_KEY;

/// Exists while the local root is that of a retained repository.
#[derive(Serialize, Deserialize)]
pub(crate) struct LocalDeletion {
    /// Tells the deletions of one repository apart.
    pub undelete_count: u64,
    pub applied_at: SystemTime,
}

#[cfg(test)]
refquorum_golden::register_type!("local-deletion", LocalDeletion);

pub(crate) fn read_local_deletion(
    storage: &Storage,
    repository: &RepositoryId,
) -> io::Result<Option<LocalDeletion>> {
    storage.get_state(repository, DELETION_DATE_KEY)?.map(|bytes| decode_value(&bytes)).transpose()
}

/// Returns when the retention of `repository` ends by this node's clock, or `None` if it is not retained.
pub(super) fn read_expiry_time(
    context: &NodeContext,
    repository: &RepositoryId,
) -> io::Result<Option<SystemTime>> {
    let deletion = read_local_deletion(&context.storage, repository)?;
    Ok(deletion.map(|deletion| deletion.applied_at + context.config.retention))
}

pub(super) fn record_deletion(batch: &mut StateBatch, undelete_count: u64, applied_at: SystemTime) {
    batch.put_key(DELETION_DATE_KEY, &encode_value(&LocalDeletion { undelete_count, applied_at }));
}
