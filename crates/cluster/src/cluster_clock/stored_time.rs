//! Stores a recent measurement, with which the next start detects a local clock that is behind.

use std::time::{Duration, SystemTime};

use refquorum_types::ClusterVersion;

use crate::NodeContext;
use crate::encoding::encode_value;

pub(super) const MEASURED_TIME_KEY: &[u8] = b"measured_time";
/// The stored value is rewritten once the clocks have advanced this far beyond it.
pub(super) const STORE_INTERVAL: Duration = Duration::from_mins(10);

#[cfg(test)]
refquorum_golden::register_type!("measured-time", SystemTime);

impl NodeContext {
    /// Records a measurement in which three clocks have reached `time`.
    pub(super) fn update_stored_time(&self, time: SystemTime) {
        if !self.has_version(ClusterVersion::V7) {
            return;
        }
        let mut stored_time = self.cluster_clock.stored_time.write();
        if !stored_time.is_some_and(|stored| (stored..stored + STORE_INTERVAL).contains(&time)) {
            self.storage.put_metadata(MEASURED_TIME_KEY, Some(&encode_value(&time)));
            *stored_time = Some(time);
        }
    }
}
