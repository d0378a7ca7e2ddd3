//! The rows that record the replaced values of refs. See `docs/history.md`.

pub(crate) mod entries;
pub(crate) mod erasure_candidates;
pub(crate) mod fallback_values;
pub(crate) mod horizon_archive;
pub(crate) mod table;

use refquorum_types::RefName;

/// Internal registers have no history.
pub(crate) fn has_history(name: &RefName) -> bool {
    name.as_str().strip_prefix("refs/").is_some_and(|rest| !rest.starts_with('.'))
}
