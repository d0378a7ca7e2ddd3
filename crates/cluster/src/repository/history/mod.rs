//! The values that refs had within the retention period. They keep their objects, so that a forced update or a
//! deletion can be undone. Three seats hold each of them; see `docs/history.md`.

pub(crate) mod confirmed_erasures;
pub(crate) mod erased_values;
#[cfg(test)]
mod expiry_tests;
mod listing;
mod majority_read;
mod objects;
mod partial_truncation;
#[cfg(test)]
mod tests;
pub(crate) mod truncation;
pub(crate) mod version_horizon;

pub(crate) use self::listing::ListEntries;
pub use self::listing::{HistoryCursor, HistoryPage, RefChange};
pub(crate) use self::majority_read::ReadDurably;
pub(crate) use self::objects::{FindObjects, SearchScope};
pub(crate) use self::partial_truncation::ListTruncationCandidates;
pub(crate) use self::version_horizon::DeleteTruncatedEntries;
