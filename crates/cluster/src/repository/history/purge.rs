//! A collection with a shorter retention purges history. A replicated register records that, because a restored
//! disk or the destination of a move can still have the entries.

use std::io;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use refquorum_replication::{Registers, StoredState, Value};
use refquorum_storage::Storage;
use refquorum_types::{RefName, RepositoryId};

use crate::replica_host::read_stored_value;
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::{Repository, Result};

/// The register's value is a [`Horizon`] as a big-endian number.
pub(crate) const HORIZON_NAME: &str = "history-horizon";

/// The time, in nanoseconds since the Unix epoch, before which all entries of a repository are purged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Horizon(u64);

impl Horizon {
    fn from_time(time: SystemTime) -> Self {
        let elapsed = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self(elapsed.as_nanos().try_into().unwrap_or(u64::MAX))
    }

    fn from_data(data: Option<&Bytes>) -> Self {
        Self(data.and_then(|data| data.first_chunk()).map_or(0, |bytes| u64::from_be_bytes(*bytes)))
    }

    pub fn from_value(value: Option<&Value>) -> Self {
        Self::from_data(value.and_then(Value::get_data))
    }

    pub fn from_registers(registers: &Registers) -> Self {
        Self::from_value(registers.get_value(HORIZON_NAME))
    }

    pub fn from_state(state: &StoredState) -> Self {
        let entry = state.registers.iter().find(|(name, _)| name.as_str() == HORIZON_NAME);
        Self::from_value(entry.and_then(|(_, stored)| stored.register.value.as_ref()))
    }

    pub(super) fn read_stored(storage: &Storage, repository: &RepositoryId) -> io::Result<Self> {
        Ok(Self::from_value(
            read_stored_value(storage, repository, &RefName::from_trusted(HORIZON_NAME))?.as_ref(),
        ))
    }

    pub fn is_purged(self, time: SystemTime) -> bool {
        time < self.clamp_time(time)
    }

    /// Returns the time of an entry that is written at `now`. It follows the horizon even if the clock is behind.
    pub fn clamp_time(self, now: SystemTime) -> SystemTime {
        now.max(SystemTime::UNIX_EPOCH + Duration::from_nanos(self.0))
    }
}

impl Repository {
    /// Makes every replica, also a future one, discard the values that refs lost more than `retention` ago.
    pub(crate) async fn purge_history(&self, retention: Option<Duration>) -> Result<()> {
        let (context, replicas) = (&self.repositories.context, &self.repositories.replicas);
        let Some(retention) = retention.filter(|retention| *retention < context.config.retention) else {
            return Ok(());
        };
        let time = context.get_system_time().checked_sub(retention);
        let horizon = time.map(Horizon::from_time).unwrap_or_default();
        loop {
            let (repository, name) = (self.handle.id.clone(), RefName::from_trusted(HORIZON_NAME));
            let read = ReadRegister { repository: repository.clone(), name: name.clone() };
            let expected = replicas.read_register(read).await?;
            let new = Some(Bytes::copy_from_slice(&horizon.0.to_be_bytes()));
            // Only a concurrent purge fails the swap, and each raises the horizon.
            if Horizon::from_data(expected.as_ref()) >= horizon
                || replicas
                    .swap_register(SwapRegister {
                        repository,
                        name,
                        expected,
                        new,
                        removes_descendants: false,
                    })
                    .await?
            {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_a_new_entry_of_a_replica_whose_clock_is_behind() {
        let [earlier, later] = [1, 2].map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
        let horizon = Horizon::from_time(later);
        assert!(horizon.is_purged(earlier));
        assert!(!horizon.is_purged(horizon.clamp_time(earlier)));
    }
}
