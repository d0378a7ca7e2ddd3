//! A collection with a shorter retention truncates history. A replicated register records that, and counts the
//! erasures, because a lagging replica, a restored disk or the destination of a move can still have the data.

use std::io;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use refquorum_replication::{Registers, Value, Vote};
use refquorum_storage::Storage;
use refquorum_types::{Epoch, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::records::read_stored_value;
use crate::tables::history::entries::HistoryEntry;
use crate::tables::{Snapshots, find_register};

/// The register's value has the fields of a [`Horizon`] as big-endian numbers of 64 bits, with the low half of
/// `truncation_count` before its high half. Disk format 3 has only the first.
pub(crate) const HORIZON_NAME: &str = "history-horizon";

/// The times, in nanoseconds since the Unix epoch, before which all entries of a repository are truncated.
/// No field ever decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Horizon {
    /// For the entries of disk formats 2 and 3, in which a single clock has set both their times and this one.
    local_time: u64,
    /// For all other entries. Only earlier releases raise it, in cluster version 6.
    cluster_time: u64,
    pub erasure_count: u64,
    /// The truncations with a retention of 0. Each removes the entries with a lower count, whatever any clock shows.
    /// The high half is the epoch of the latest one, and the low half counts those of that epoch.
    #[serde(rename = "purge_count")]
    pub truncation_count: u128,
}

/// The highest committed [`Horizon::truncation_count`] that a replica has applied, or that a peer has reported.
#[derive(Default)]
pub(crate) struct KnownTruncationCount(Mutex<u128>);

impl KnownTruncationCount {
    pub fn get_count(&self) -> u128 {
        *self.0.lock()
    }

    pub fn raise_count(&self, min_count: u128) {
        let mut count = self.0.lock();
        *count = min_count.max(*count);
    }
}

fn convert_to_nanoseconds(time: SystemTime) -> u64 {
    let elapsed = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    elapsed.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Horizon {
    pub fn from_data(data: Option<&Bytes>) -> Self {
        let (fields, _) = data.map_or(&[][..], |data| data).as_chunks();
        let get_field = |index| fields.get(index).copied().map_or(0, u64::from_be_bytes);
        Self {
            local_time: get_field(0),
            cluster_time: get_field(1),
            erasure_count: get_field(2),
            truncation_count: u128::from(get_field(4)) << u64::BITS | u128::from(get_field(3)),
        }
    }

    pub fn encode_data(self) -> Bytes {
        let (low_half, high_half) =
            (self.truncation_count as u64, (self.truncation_count >> u64::BITS) as u64);
        let fields = [self.local_time, self.cluster_time, self.erasure_count, low_half, high_half];
        fields.map(u64::to_be_bytes).concat().into()
    }

    pub fn from_value(value: Option<&Value>) -> Self {
        Self::from_data(value.and_then(Value::get_data))
    }

    pub fn from_registers(registers: &Registers) -> Self {
        Self::from_value(registers.get_value(HORIZON_NAME))
    }

    pub fn from_snapshots((handle, copies): Snapshots<'_>) -> Self {
        let values = copies.iter().map(|copy| find_register(copy, HORIZON_NAME)?.value.as_ref());
        values.map(Self::from_value).fold(Self::from_registers(&handle.get_registers()), Self::merge_horizon)
    }

    pub fn read_stored(storage: &Storage, repository: &RepositoryId) -> io::Result<Self> {
        Ok(Self::from_value(
            read_stored_value(storage, repository, &RefName::from_trusted(HORIZON_NAME))?.as_ref(),
        ))
    }

    pub fn merge_horizon(self, other: Self) -> Self {
        Self {
            local_time: self.local_time.max(other.local_time),
            cluster_time: self.cluster_time.max(other.cluster_time),
            erasure_count: self.erasure_count.max(other.erasure_count),
            truncation_count: self.truncation_count.max(other.truncation_count),
        }
    }

    /// Returns the horizon after a truncation with `retention` at the cluster time `now`.
    #[cfg(test)]
    pub fn advance_times(self, now: SystemTime, retention: Duration) -> Self {
        let time = now.checked_sub(retention).map_or(0, convert_to_nanoseconds);
        self.merge_horizon(Self { local_time: time, cluster_time: time, ..self })
    }

    /// Returns the horizon after a truncation with a retention of 0 in `epoch`. Its count exceeds those of all earlier
    /// epochs, because a recovery can lose a write of the register and keep entries that have its count.
    pub fn advance_truncation_count(self, epoch: Epoch) -> Self {
        let truncation_count = self.truncation_count.max(u128::from(epoch.0) << u64::BITS) + 1;
        Self { local_time: u64::MAX, truncation_count, ..self }
    }

    pub fn is_truncated(self, entry: &HistoryEntry) -> bool {
        match entry.transaction_time {
            Some(time) => {
                entry.truncation_count < self.truncation_count
                    || convert_to_nanoseconds(time) < self.cluster_time
            }
            None => convert_to_nanoseconds(entry.time) < self.local_time,
        }
    }

    /// Returns the earliest time, since the Unix epoch, of an update whose entry is not truncated.
    pub fn get_unix_time(self) -> Duration {
        Duration::from_nanos(self.cluster_time)
    }

    /// Returns the date nearest to `date` that a new entry can have without being truncated.
    pub fn limit_date(self, date: SystemTime) -> SystemTime {
        date.max(SystemTime::UNIX_EPOCH + self.get_unix_time())
    }

    /// Returns the horizon that a vote may commit.
    pub fn from_vote(vote: &Vote) -> Self {
        // The register is the first write of its transactions.
        let write = vote.transaction.writes.first().filter(|write| write.name.as_str() == HORIZON_NAME);
        Self::from_value(write.and_then(|write| write.value.as_ref()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_time(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    fn build_entry(time: SystemTime) -> HistoryEntry {
        HistoryEntry::new(1, None, refquorum_replication::ReplacementCause::Missed, time)
    }

    #[test]
    fn truncates_the_whole_history_by_count_instead_of_time() {
        let horizon = Horizon::default().advance_truncation_count(Epoch(0));
        assert!(horizon.is_truncated(&build_entry(build_time(u32::MAX.into()))));
        assert!(!horizon.is_truncated(&HistoryEntry { truncation_count: 1, ..build_entry(build_time(0)) }));
    }

    #[test]
    fn truncates_the_entries_with_a_lost_count_of_an_earlier_epoch() {
        let (old_epoch, new_epoch) = (Epoch(1 << 40), Epoch((1 << 40) + 1));
        let lost_horizon =
            Horizon::default().advance_truncation_count(old_epoch).advance_truncation_count(old_epoch);
        let entry =
            HistoryEntry { truncation_count: lost_horizon.truncation_count, ..build_entry(build_time(1)) };
        let horizon = Horizon::default().advance_truncation_count(new_epoch);
        assert!(!lost_horizon.is_truncated(&entry) && horizon.is_truncated(&entry));
        assert_eq!(Horizon::from_data(Some(&horizon.encode_data())), horizon);
    }

    #[test]
    fn confines_a_future_horizon_of_format_3_to_the_entries_of_that_format() {
        let data = Bytes::copy_from_slice(&convert_to_nanoseconds(build_time(900)).to_be_bytes());
        let horizon = Horizon::from_data(Some(&data));
        let old_entry = HistoryEntry { transaction_time: None, ..build_entry(build_time(900)) };
        let new_entry = build_entry(build_time(1).max(SystemTime::UNIX_EPOCH + horizon.get_unix_time()));
        assert!(!horizon.is_truncated(&old_entry) && !horizon.is_truncated(&new_entry));
        assert!(horizon.advance_times(build_time(3), Duration::from_secs(1)).is_truncated(&new_entry));
        assert!(horizon.advance_truncation_count(Epoch(0)).is_truncated(&old_entry));
    }
}
