//! The position of a consumer in the log of each node, and the rules by which it moves. This module has no I/O.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use refquorum_types::Epoch;
use serde::{Deserialize, Serialize};

use super::topology::{OccupancyHash, Topology};
use crate::encoding::{decode_value, encode_value};
use crate::event_log::clock::Stamp;

/// The first position in the log of an unreachable node precedes the others by this much, because its clock may lag.
const UNREACHABLE_START_MARGIN: Duration = Duration::from_secs(5);

/// The fields that a cursor has once, and not for each node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Bounds {
    /// The consumer has read the logs of a majority of every group up to here.
    majority_stamp: Stamp,
    /// A position may have passed an event up to here without delivering it.
    skipped_stamp: Stamp,
    /// The `majority_stamp` before a recovery, until a majority has been read up to it again.
    recovered_stamp: Stamp,
    /// The topology version under which the consumer has reached `recovered_stamp`.
    #[serde(with = "refquorum_types::added_field")]
    recovered_version: u64,
}

/// Opaque to clients. Its text has at most 4 KiB for up to 250 nodes, with any number of groups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventCursor {
    pub(super) feed_id: u64,
    pub(super) topology_version: u64,
    bounds: Bounds,
    /// At most the lowest position, including that of the seats which the topology omits.
    min_position: Stamp,
    /// The distance of each position from `min_position`.
    offsets: BTreeMap<OccupancyHash, u64>,
}

impl EventCursor {
    /// Returns whether a position is at least `max_lag` behind that of the majorities.
    pub(super) fn is_lagging(&self, max_lag: Duration) -> bool {
        self.min_position.add_duration(max_lag) <= self.bounds.majority_stamp
    }
}

impl fmt::Display for EventCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = encode_value(self);
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        formatter.write_str(&URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for EventCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        let parts = bytes.split_last_chunk();
        let parts = parts.filter(|(content, checksum)| crc32fast::hash(content).to_le_bytes() == **checksum);
        parts
            .and_then(|(content, _)| decode_value(content).ok())
            .ok_or("expected the next_cursor of a page of events")
    }
}

/// A cursor under one topology.
#[derive(Clone, Debug)]
pub(super) struct Positions {
    bounds: Bounds,
    /// For each source of the topology, the stamp up to which its log is read.
    stamps: Vec<Stamp>,
    /// The position of the seats that the topology omits, if it omits any. No read advances it.
    omitted_position: Option<Stamp>,
}

impl Positions {
    /// `ends` has the end of each source's log, or `None` if the source is unreachable.
    pub fn from_ends(topology: &Topology, ends: &[Option<Stamp>]) -> Self {
        let min_end = ends.iter().flatten().min().copied().unwrap_or_default();
        let skipped_stamp = min_end.subtract_duration(UNREACHABLE_START_MARGIN);
        let stamps: Vec<_> = ends.iter().map(|end| end.unwrap_or(skipped_stamp)).collect();
        let majority_stamp = topology.compute_majority_value(|index| stamps[index]);
        let omitted_position = (!topology.copy_epochs.is_empty()).then_some(skipped_stamp);
        Self {
            bounds: Bounds { majority_stamp, skipped_stamp, ..Bounds::default() },
            stamps,
            omitted_position,
        }
    }

    /// `topology` is at least as new as that of `cursor`.
    ///
    /// A new occupancy may have copies of events from any log, under their stamps there, so it is read from the lowest
    /// position. A recovery can set the clocks back, so the occupancies after one are read from their start.
    pub fn from_cursor(topology: &Topology, cursor: &EventCursor) -> Self {
        let (mut bounds, mut start) = (cursor.bounds, cursor.min_position);
        if topology.recovery_version > cursor.topology_version {
            let (recovered_stamp, recovered_version) = match bounds.majority_stamp {
                Stamp(0) => (bounds.recovered_stamp, bounds.recovered_version),
                majority_stamp => (majority_stamp, cursor.topology_version),
            };
            (bounds, start) = (Bounds { recovered_stamp, recovered_version, ..Bounds::default() }, Stamp(0));
        }
        let mut stamps = Vec::new();
        for source in &topology.sources {
            let offset = cursor.offsets.get(&source.occupancy_hash);
            stamps.push(offset.map_or(start, |offset| Stamp(cursor.min_position.0.saturating_add(*offset))));
            if offset.is_none() {
                bounds.skipped_stamp = bounds.skipped_stamp.max(start);
            }
        }
        Self { bounds, stamps, omitted_position: (!topology.copy_epochs.is_empty()).then_some(start) }
    }

    pub fn build_cursor(&self, topology: &Topology) -> EventCursor {
        let min_position =
            self.stamps.iter().chain(&self.omitted_position).min().copied().unwrap_or_default();
        let positions = topology.sources.iter().zip(&self.stamps);
        EventCursor {
            feed_id: topology.feed_id,
            topology_version: topology.version,
            bounds: self.bounds,
            min_position,
            offsets: positions
                .map(|(source, stamp)| (source.occupancy_hash, stamp.0 - min_position.0))
                .collect(),
        }
    }

    pub fn get_position(&self, source_index: usize) -> Stamp {
        self.stamps[source_index]
    }

    /// Returns whether the event that a source has under `stamp` was delivered, or precedes the first cursor.
    pub fn has_delivered(&self, source_index: usize, stamp: Stamp) -> bool {
        self.bounds.skipped_stamp < stamp && stamp <= self.stamps[source_index]
    }

    /// Returns whether a source with `pruned_stamp` and `pruned_epoch` may have deleted an event that the consumer has not
    /// read. `recovered_stamp` does not apply to the events of a later recovery, whose stamps can be lower.
    pub fn is_pruned(&self, source_index: usize, pruned_stamp: Stamp, pruned_epoch: Epoch) -> bool {
        let Bounds { recovered_stamp, recovered_version, .. } = self.bounds;
        pruned_stamp > self.stamps[source_index]
            && (pruned_stamp > recovered_stamp || pruned_epoch.0 > recovered_version)
    }

    /// Returns whether the consumer has read no majority up to `expired_stamp`, up to which a node has observed the expiry.
    pub fn is_expired(&self, expired_stamp: Stamp) -> bool {
        expired_stamp > self.bounds.majority_stamp.max(self.bounds.recovered_stamp)
    }

    /// Moves the position of each source index of `ends` to its stamp.
    ///
    /// The other positions follow at `max_lag` behind that of the majorities, because an absent node would otherwise expire
    /// the positions of all new occupancies. They stay before `settled_stamp`, with a margin for a lagging clock: a later
    /// change may have only an undecided vote on the replicas that were read.
    pub fn advance_positions(
        &mut self,
        topology: &Topology,
        ends: impl IntoIterator<Item = (usize, Stamp)>,
        max_lag: Duration,
        settled_stamp: Stamp,
    ) {
        let Self { bounds, stamps, omitted_position } = self;
        ends.into_iter().for_each(|(index, end)| stamps[index] = stamps[index].max(end));
        let majority_stamp = topology.compute_majority_value(|index| stamps[index]);
        bounds.majority_stamp = bounds.majority_stamp.max(majority_stamp);
        if bounds.majority_stamp >= bounds.recovered_stamp {
            (bounds.recovered_stamp, bounds.recovered_version) = (Stamp(0), 0);
        }
        let min_position = bounds
            .majority_stamp
            .subtract_duration(max_lag)
            .min(settled_stamp.subtract_duration(max_lag / 4));
        for stamp in stamps.iter_mut().chain(omitted_position).filter(|stamp| **stamp < min_position) {
            (*stamp, bounds.skipped_stamp) = (min_position, bounds.skipped_stamp.max(min_position));
        }
    }
}
