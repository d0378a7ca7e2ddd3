//! The version of the rules, stored data and peer messages that all nodes of a cluster use.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    pub const V6: Self = Self(6);
    pub const V7: Self = Self(7);
    pub const V8: Self = Self(8);
    /// The version of a new cluster.
    pub const NEWEST: Self = Self::V8;
}

/// Release 0.6.0 neither stores nor sends a cluster version.
impl Default for ClusterVersion {
    fn default() -> Self {
        Self::V6
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
