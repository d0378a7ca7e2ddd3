//! Version 6 has no `refs/.guard`.

use refquorum_types::{ClusterVersion, RefName};

use crate::NodeContext;
use crate::tables::registers::{GUARD_NAME, LOCK_NAME};

/// Returns the register whose write orders a transaction with the root. Unlike [`GUARD_NAME`], [`LOCK_NAME`]
/// conflicts with every large update.
pub(super) fn select_guard_name(context: &NodeContext) -> &'static RefName {
    if context.has_version(ClusterVersion::V7) { &GUARD_NAME } else { &LOCK_NAME }
}
