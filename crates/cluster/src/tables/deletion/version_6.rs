//! In cluster version 6, each replica stores the time of day at which it has applied a deletion, for release 0.6.0.

use std::time::SystemTime;

use refquorum_storage::StateBatch;
use serde::{Deserialize, Serialize};

use crate::encoding::encode_value;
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

pub(super) fn record_deletion(batch: &mut StateBatch, undelete_count: u64, applied_at: SystemTime) {
    batch.put_key(DELETION_DATE_KEY, &encode_value(&LocalDeletion { undelete_count, applied_at }));
}
