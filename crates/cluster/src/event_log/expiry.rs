//! The stamps up to which this node and its peers have observed the events to be older than their retention. One
//! monotonic clock proves no age, so a deletion needs the stamps of a majority.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_placement::ClusterMap;
use refquorum_storage::Storage;
use refquorum_types::{Group, NodeId, QUORUM_SIZE, RepositoryId, SEAT_COUNT};

use super::clock::Stamp;
use crate::NodeContext;
use crate::context::read_metadata;
use crate::encoding::encode_value;
use crate::retention::RunningTime;

const SAMPLES_KEY: &[u8] = b"event_stamp_samples";
/// The number of samples within the maximum age of an event.
const SAMPLE_COUNT: u32 = 64;

/// Stamps of this node's clock, each with a running time after its allocation. Sorted by stamp.
type Samples = Vec<(Stamp, RunningTime)>;

#[cfg(test)]
refquorum_golden::register_type!("event-stamp-samples", Samples);

pub(crate) struct ExpiredStamps {
    /// They date the stamps for which this node has no event.
    samples: Mutex<Samples>,
    /// The latest one of this node and of each peer.
    stamps: Mutex<BTreeMap<NodeId, Stamp>>,
}

impl ExpiredStamps {
    pub(super) fn load_stored(storage: &Storage) -> io::Result<Self> {
        let samples = read_metadata(storage, SAMPLES_KEY)?.unwrap_or_default();
        Ok(Self { samples: Mutex::new(samples), stamps: Mutex::default() })
    }

    /// Returns 0 for a node that has reported none, such as one of release 0.7.0.
    pub fn get_stamp(&self, node: NodeId) -> Stamp {
        self.stamps.lock().get(&node).copied().unwrap_or_default()
    }

    pub fn set_stamp(&self, node: NodeId, stamp: Stamp) {
        self.stamps.lock().insert(node, stamp);
    }

    /// Returns the stamp that has expired on a majority of each group of `node`, because its pruned stamp applies to all
    /// of them. The system group always counts, so that a node without a seat needs a majority too.
    pub fn compute_proven_stamp(&self, map: &ClusterMap, node: NodeId) -> Stamp {
        let stamps = self.stamps.lock().clone();
        let compute_majority_stamp = |group: &Group| {
            let mut seat_stamps = group.seats.map(|seat| stamps.get(&seat.node).copied().unwrap_or_default());
            *seat_stamps.select_nth_unstable(SEAT_COUNT - QUORUM_SIZE).1
        };
        map.iterate_groups()
            .filter(|(id, group)| *id == RepositoryId::SYSTEM.group || group.find_seat(node).is_some())
            .map(|(_, group)| compute_majority_stamp(group))
            .min()
            .unwrap_or_default()
    }
}

impl NodeContext {
    /// Logs a sample of the event clock if one is due. Returns the newest sample that is older than `max_age`, or 0.
    pub(crate) fn sample_event_clock(&self, max_age: Duration) -> Stamp {
        let (mut samples, now) = (self.event_log.expired_stamps.samples.lock(), self.get_running_time());
        let expired_index = samples.iter().rposition(|(_, time)| time.compute_age(now) > max_age);
        let expired_stamp = expired_index.map(|index| samples[index].0).unwrap_or_default();
        if samples.last().is_none_or(|(_, time)| time.compute_age(now) >= max_age / SAMPLE_COUNT) {
            samples.drain(..expired_index.unwrap_or(0));
            // The allocation logs a ceiling, so the clock does not restart below the sample.
            samples.push((self.event_log.clock.allocate_stamps(1), self.get_running_time()));
            self.storage.put_metadata(SAMPLES_KEY, Some(&encode_value(&*samples)));
        }
        expired_stamp
    }
}
