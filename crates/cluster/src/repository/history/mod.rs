//! The values that refs had within the retention period. They keep their objects, so that a forced update or a
//! deletion can be undone. Three seats hold each of them; see `docs/history.md`.

pub(crate) mod entries;
pub(crate) mod erased_values;
#[cfg(test)]
mod expiry_tests;
pub(crate) mod fallback_values;
mod listing;
mod majority_read;
mod objects;
mod partial_purge;
mod pruning;
mod purge;
mod table;
#[cfg(test)]
mod tests;
mod version_6;
mod version_horizon;

use refquorum_types::RefName;

pub(crate) use self::entries::{prune_history, visit_history_oids};
pub(crate) use self::listing::ListEntries;
pub use self::listing::{HistoryCursor, HistoryPage, RefChange};
pub(crate) use self::majority_read::ReadDurably;
pub(crate) use self::objects::{FindObjects, SearchScope};
pub(crate) use self::partial_purge::ListPurgeCandidates;
pub(crate) use self::purge::{HORIZON_NAME, Horizon, KnownPurgeCount};
pub(crate) use self::table::HistoryTable;
pub(crate) use self::version_6::FindAbsentEntries;
pub(crate) use self::version_horizon::{DeletePurgedEntries, Purges, VERSION_HORIZON_NAME};

/// Internal registers have no history.
pub(crate) fn has_history(name: &RefName) -> bool {
    name.as_str().strip_prefix("refs/").is_some_and(|rest| !rest.starts_with('.'))
}
