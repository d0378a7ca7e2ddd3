//! The names and values of the internal registers, and the stored form of all registers.

pub(crate) mod catalog;
pub(crate) mod fork_sources;
pub(crate) mod horizon;
pub(crate) mod protected_refs;
pub(crate) mod receipts;
pub(crate) mod records;
pub(crate) mod version_horizon;

use std::sync::LazyLock;

use refquorum_types::RefName;

/// The lock of large updates. No ref has this name, because a component of a ref name cannot start with a period.
pub(crate) static LOCK_NAME: LazyLock<RefName> = LazyLock::new(|| RefName::from_trusted("refs/.lock"));

/// It never has a value, so no update makes its deletion stale. See `GuardedSnapshot::build_request`.
pub(crate) static GUARD_NAME: LazyLock<RefName> = LazyLock::new(|| RefName::from_trusted("refs/.guard"));
