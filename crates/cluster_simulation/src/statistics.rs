//! What schedules have exercised.

use std::collections::BTreeMap;
use std::ops::AddAssign;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// By the name of a fault, a command, or a request with its outcome.
    pub counts: BTreeMap<String, u64>,
    /// Covers the time and the order of all task polls, frames, heartbeats and responses to clients.
    pub trace_digest: u64,
}

impl Statistics {
    pub(crate) fn add_count(&mut self, name: impl Into<String>, count: u64) {
        *self.counts.entry(name.into()).or_default() += count;
    }
}

impl AddAssign for Statistics {
    fn add_assign(&mut self, other: Self) {
        other.counts.into_iter().for_each(|(name, count)| self.add_count(name, count));
        self.trace_digest = self.trace_digest.wrapping_add(other.trace_digest);
    }
}

/// Returns the name of the enum variant `value`.
pub fn get_variant_name(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}
