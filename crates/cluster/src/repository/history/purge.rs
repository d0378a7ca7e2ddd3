//! A collection with a shorter retention purges history. A replicated register records that, and counts the
//! erasures, because a lagging replica, a restored disk or the destination of a move can still have the data.

use std::io;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use refquorum_replication::{Command, Registers, Selector, UpdateOutcome, Value, Vote};
use refquorum_storage::Storage;
use refquorum_types::{Epoch, RefName, RepositoryId};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use super::entries::HistoryEntry;
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::replica_host::{ReadOptions, read_stored_value};
use crate::tables::{Snapshots, find_register};
use crate::{ConfirmedRepository, Credential, Error, Repositories, Repository, Result};

/// The register's value has the fields of a [`Horizon`] as big-endian numbers of 64 bits, with the low half of
/// `purge_count` before its high half. Disk format 3 has only the first.
pub(crate) const HORIZON_NAME: &str = "history-horizon";
/// A concurrent purge or change of the settings fails an attempt, and at version 6 so does a large update.
const MAX_ATTEMPT_COUNT: usize = 32;

/// The times, in nanoseconds since the Unix epoch, before which all entries of a repository are purged.
/// No field ever decreases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Horizon {
    /// For the entries of disk formats 2 and 3, in which a single clock has set both their times and this one.
    local_time: u64,
    /// For all other entries. Only cluster version 6 raises it.
    cluster_time: u64,
    pub erasure_count: u64,
    /// The purges with a retention of 0. Each removes the entries with a lower count, whatever any clock shows.
    /// The high half is the epoch of the latest one, and the low half counts those of that epoch.
    pub purge_count: u128,
}

/// The highest committed [`Horizon::purge_count`] that a replica has applied, or that a peer has reported.
#[derive(Default)]
pub(crate) struct KnownPurgeCount(Mutex<u128>);

impl KnownPurgeCount {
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

/// With `is_purged`, a part of the request has taken effect before `error`.
fn convert_error(error: Error, is_purged: bool) -> Error {
    match is_purged {
        true => Error::OutcomeUnknown(format!("a part of the history is purged, but {error}")),
        false => error,
    }
}

impl Horizon {
    fn from_data(data: Option<&Bytes>) -> Self {
        let (fields, _) = data.map_or(&[][..], |data| data).as_chunks();
        let get_field = |index| fields.get(index).copied().map_or(0, u64::from_be_bytes);
        Self {
            local_time: get_field(0),
            cluster_time: get_field(1),
            erasure_count: get_field(2),
            purge_count: u128::from(get_field(4)) << u64::BITS | u128::from(get_field(3)),
        }
    }

    fn encode_data(self) -> Bytes {
        let (low_half, high_half) = (self.purge_count as u64, (self.purge_count >> u64::BITS) as u64);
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
            purge_count: self.purge_count.max(other.purge_count),
        }
    }

    /// Returns the horizon after a purge with `retention` at the cluster time `now`.
    fn advance_times(self, now: SystemTime, retention: Duration) -> Self {
        let time = now.checked_sub(retention).map_or(0, convert_to_nanoseconds);
        self.merge_horizon(Self { local_time: time, cluster_time: time, ..self })
    }

    /// Returns the horizon after a purge with a retention of 0 in `epoch`. Its count exceeds those of all earlier
    /// epochs, because a recovery can lose a write of the register and keep entries that have its count.
    fn advance_purge_count(self, epoch: Epoch) -> Self {
        let purge_count = self.purge_count.max(u128::from(epoch.0) << u64::BITS) + 1;
        Self { local_time: u64::MAX, purge_count, ..self }
    }

    pub fn is_purged(self, entry: &HistoryEntry) -> bool {
        match entry.transaction_time {
            Some(time) => {
                entry.purge_count < self.purge_count || convert_to_nanoseconds(time) < self.cluster_time
            }
            None => convert_to_nanoseconds(entry.time) < self.local_time,
        }
    }

    /// Returns the earliest time, since the Unix epoch, of an update whose entry is not purged.
    pub fn get_unix_time(self) -> Duration {
        Duration::from_nanos(self.cluster_time)
    }

    /// Returns the date nearest to `date` that a new entry can have without being purged.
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

impl Repositories {
    /// Counts an erasure of a purged repository, so that a restored disk repeats it. Any node can call this.
    pub(crate) async fn count_erasure(
        &self,
        credential: Credential,
        repository: &RepositoryId,
    ) -> Result<()> {
        let (repository, name) = (repository.clone(), RefName::from_trusted(HORIZON_NAME));
        let read = ReadRegister { repository: repository.clone(), name: name.clone() };
        let expected = self.replicas.read_register(read).await?;
        let mut horizon = Horizon::from_data(expected.as_ref());
        horizon.erasure_count += 1;
        let new = Some(horizon.encode_data());
        let swap = SwapRegister { repository, name, expected, new, removes_descendants: false };
        // Only a concurrent purge fails the swap, and that raises the count too.
        self.replicas.swap_register(credential, swap).await.map(drop)
    }
}

impl Repository {
    /// Returns a horizon that includes every purge that was acknowledged before the call.
    pub(super) async fn read_horizon(&self) -> Result<Horizon> {
        let (repository, name) = (self.handle.id.clone(), RefName::from_trusted(HORIZON_NAME));
        let data = self.repositories.replicas.read_register(ReadRegister { repository, name }).await?;
        Ok(Horizon::from_data(data.as_ref()))
    }
}

impl ConfirmedRepository {
    /// Reads all refs. Then makes every replica, also a future one, discard the values that refs lost more than
    /// `retention` ago, and with `is_erasure` complete an erasure. Returns whether it has purged the history.
    pub(crate) async fn purge_history(&self, retention: Option<Duration>, is_erasure: bool) -> Result<bool> {
        let (context, replicas) = (&self.repositories.context, &self.repositories.replicas);
        let max_retention = context.config.retention;
        // An observed age can be far below the real one, so the regular expiry does not cover a longer retention either.
        let retention = retention.filter(|retention| {
            *retention < max_retention || (!context.deletes_by_date() && !max_retention.is_zero())
        });
        if retention.is_some() {
            // Every Prepare that follows the new horizon then finds the earlier updates applied.
            self.read_on_majority().await?;
        }
        // Unlike a client's read, this one needs no objects.
        let selectors = smallvec![Selector::Prefix("".into())];
        let read = replicas.read_registers(&self.handle, selectors, ReadOptions::WAITING, Vec::new());
        let registers = read.await.map_err(|error| context.build_no_quorum_error(error))?;
        self.check_name(&registers)?;
        let (mut min_horizon, mut is_purged) = (Horizon::from_registers(&registers), false);
        if retention == Some(Duration::ZERO) {
            // Acceptors compare with the known count, which can exceed that of the register.
            min_horizon.purge_count = min_horizon.purge_count.max(self.handle.purge_count.get_count());
            let group = context.membership.get_voting_group(self.handle.id.group);
            let group = group.ok_or_else(Error::from_refused_update)?;
            min_horizon = min_horizon.advance_purge_count(group.epoch);
        } else if let Some(retention) = retention {
            context.measure_clocks().await;
            if context.uses_running_time() {
                let result = self.purge_old_entries(retention, &mut is_purged).await;
                result.map_err(|error| convert_error(error, is_purged))?;
            } else {
                let now = context.require_confirmed_time().await?;
                context.check_purge_by_date()?;
                min_horizon = min_horizon.advance_times(now, retention);
            }
        }
        self.raise_horizon(min_horizon, is_erasure).await.map_err(|error| convert_error(error, is_purged))?;
        if retention == Some(Duration::ZERO) {
            // A majority then refuses the Accepts with a lower count, also after restarts.
            self.read_on_majority()
                .await
                .map_err(|error| Error::OutcomeUnknown(format!("the history is purged, but {error}")))?;
        }
        Ok(retention.is_some())
    }

    async fn raise_horizon(&self, min_horizon: Horizon, is_erasure: bool) -> Result<()> {
        let build_data = |old: Option<Value>| {
            let old_horizon = Horizon::from_value(old.as_ref());
            let mut horizon = old_horizon.merge_horizon(min_horizon);
            horizon.erasure_count += u64::from(is_erasure);
            std::future::ready(Ok((horizon != old_horizon).then(|| horizon.encode_data())))
        };
        self.update_horizon_register(HORIZON_NAME, build_data).await
    }

    /// Replaces the value of the register `name` by the result of `build_data`, unless that is `None`.
    pub(super) async fn update_horizon_register<F: Future<Output = Result<Option<Bytes>>>>(
        &self,
        name: &str,
        build_data: impl Fn(Option<Value>) -> F,
    ) -> Result<()> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let snapshot = self.take_snapshot()?;
            let expected = snapshot.get_registers().get_value(name).cloned();
            let Some(data) = build_data(expected.clone()).await? else { return Ok(()) };
            let commands =
                vec![Command { name: RefName::from_trusted(name), expected, new: Some(Value::Data(data)) }];
            let mut request = snapshot.build_request(commands);
            request.update.ignores_size_limit = true;
            match self.propose_update(request).await? {
                UpdateOutcome::Committed => return Ok(()),
                UpdateOutcome::Rejected(_) | UpdateOutcome::Superseded => {}
                UpdateOutcome::Refused => return Err(Error::from_refused_update()),
                UpdateOutcome::Unknown => return Err(Error::from_unknown_update()),
            }
        }
        Err(Error::Overloaded(format!(
            "other writes conflicted with the purge in max_attempt_count={MAX_ATTEMPT_COUNT} attempts"
        )))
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
    fn purges_the_whole_history_by_count_instead_of_time() {
        let horizon = Horizon::default().advance_purge_count(Epoch(0));
        assert!(horizon.is_purged(&build_entry(build_time(u32::MAX.into()))));
        assert!(!horizon.is_purged(&HistoryEntry { purge_count: 1, ..build_entry(build_time(0)) }));
    }

    #[test]
    fn purges_the_entries_with_a_lost_count_of_an_earlier_epoch() {
        let (old_epoch, new_epoch) = (Epoch(1 << 40), Epoch((1 << 40) + 1));
        let lost_horizon = Horizon::default().advance_purge_count(old_epoch).advance_purge_count(old_epoch);
        let entry = HistoryEntry { purge_count: lost_horizon.purge_count, ..build_entry(build_time(1)) };
        let horizon = Horizon::default().advance_purge_count(new_epoch);
        assert!(!lost_horizon.is_purged(&entry) && horizon.is_purged(&entry));
        assert_eq!(Horizon::from_data(Some(&horizon.encode_data())), horizon);
    }

    #[test]
    fn confines_a_future_horizon_of_format_3_to_the_entries_of_that_format() {
        let data = Bytes::copy_from_slice(&convert_to_nanoseconds(build_time(900)).to_be_bytes());
        let horizon = Horizon::from_data(Some(&data));
        let old_entry = HistoryEntry { transaction_time: None, ..build_entry(build_time(900)) };
        let new_entry = build_entry(build_time(1).max(SystemTime::UNIX_EPOCH + horizon.get_unix_time()));
        assert!(!horizon.is_purged(&old_entry) && !horizon.is_purged(&new_entry));
        assert!(horizon.advance_times(build_time(3), Duration::from_secs(1)).is_purged(&new_entry));
        assert!(horizon.advance_purge_count(Epoch(0)).is_purged(&old_entry));
    }
}
