//! Detects a machine whose monotonic clock has stopped or returned to an earlier value, as after the resumption of a
//! memory snapshot. Each peer reports a lower bound for the node's clock. See `journal/continuity.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A clock runs at no less than this percentage of another one's rate. Time daemons slew by up to 8.3%.
const MIN_RATE_PERCENT: u32 = 90;
/// A shorter stop, as in a live migration, is ignored.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(1);

/// A value that the clock of one run of a node has reached under `storage_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub storage_id: u64,
    pub run_id: u64,
    pub uptime: Duration,
}

impl ClockReading {
    fn has_same_clock(&self, other: &Self) -> bool {
        (self.storage_id, self.run_id) == (other.storage_id, other.run_id)
    }

    /// Returns a lower bound for the same clock, once `elapsed_time` has passed on another one.
    pub fn extrapolate_reading(self, elapsed_time: Duration) -> Self {
        Self { uptime: self.uptime + elapsed_time * MIN_RATE_PERCENT / 100, ..self }
    }

    /// Returns whether this reading replaces `bound`. A delayed or repeated reading does not lower it.
    pub fn supersedes_bound(&self, bound: &Self) -> bool {
        !self.has_same_clock(bound) || self.uptime > bound.uptime
    }

    /// Returns whether this current reading contradicts a peer's `bound`.
    pub fn lags_behind_bound(&self, bound: &Self) -> bool {
        self.has_same_clock(bound) && self.uptime + MAX_CLOCK_LAG < bound.uptime
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_only_a_lag_of_the_same_clock_that_drift_cannot_explain() {
        let create_reading = |storage_id, run_id, seconds| ClockReading {
            storage_id,
            run_id,
            uptime: Duration::from_secs(seconds),
        };
        let bound = create_reading(1, 2, 50).extrapolate_reading(Duration::from_secs(100));
        let cases =
            [(1, 2, 150, false), (1, 2, 139, false), (1, 2, 138, true), (9, 2, 50, false), (1, 9, 0, false)];
        for (storage_id, run_id, seconds, expected) in cases {
            let reading = create_reading(storage_id, run_id, seconds);
            assert_eq!(reading.lags_behind_bound(&bound), expected, "{reading:?}");
            assert!(!(expected && reading.supersedes_bound(&bound)), "{reading:?}");
        }
    }
}
