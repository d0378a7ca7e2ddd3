//! The refusals of membership decisions.

use refquorum_placement::PlacementError;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum MembershipError {
    /// The request cannot succeed unless an operator changes something.
    #[error("{0}")]
    Invalid(String),
    /// The state of a node differs from what the request assumes. A later attempt may succeed.
    #[error("{0}")]
    Conflict(String),
}

impl From<PlacementError> for MembershipError {
    fn from(error: PlacementError) -> Self {
        Self::Invalid(error.to_string())
    }
}
