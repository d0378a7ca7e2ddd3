//! When a replica observes the end of the retention of a deleted repository.

pub(crate) mod version_6;

use std::io;
use std::time::SystemTime;

use refquorum_replication::Value;
use refquorum_storage::StateBatch;
use refquorum_types::RepositoryId;

use super::keys::DELETION_DATE_KEY;
use super::register_ages::read_start_time;
use super::registers::catalog::{ROOT_NAME, Root};
use super::registers::records::read_stored_value;
use crate::NodeContext;

pub(crate) fn is_retained_root(value: &Value) -> bool {
    Root::decode_register(Some(value)).is_ok_and(|root| root.get_retained_record().is_some())
}

/// Returns the time of day at which this replica observes the end of the retention of `repository`, or `None` if it is
/// not retained.
pub(crate) fn read_expiry_time(
    context: &NodeContext,
    repository: &RepositoryId,
) -> io::Result<Option<SystemTime>> {
    let root = read_stored_value(&context.storage, repository, &ROOT_NAME)?.filter(is_retained_root);
    let start_time = root
        .map(|root| {
            read_start_time(&context.storage, repository, &ROOT_NAME, &root, context.get_running_time())
        })
        .transpose()?;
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
