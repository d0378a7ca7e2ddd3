//! The revoked tokens. `docs/revocations.md` states the rules.

mod bounds;
mod copy;
mod log;
mod stored;
#[cfg(test)]
mod tests;
mod version_6;

pub use bounds::{AgeObservation, PruningBounds};
pub use copy::RevocationPage;
pub use log::{BatchPosition, RevocationBatch, RevocationLog};
pub use stored::{RevocationEntry, RevocationSummary};
pub use version_6::Revocations;

/// The id of a token, and the Unix time at which it expires.
pub type RevokedToken = (u128, u64);

/// An entry outlives its token by this many seconds, so that clock skew does not make it valid again.
const EXPIRY_MARGIN_SECONDS: u64 = 3600;
