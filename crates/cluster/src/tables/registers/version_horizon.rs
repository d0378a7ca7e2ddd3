//! The result of the truncations with a retention above 0: for each ref, the version below which its entries are
//! truncated.
//!
//! The register has a bounded size. The replicas [archive](crate::tables::history::horizon_archive) the refs that it
//! drops. Three have deleted their truncated entries before that.

use std::collections::BTreeMap;
use std::io;

use refquorum_replication::{Registers, Value};
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{Epoch, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::horizon::Horizon;
use super::records::read_stored_value;
use crate::encoding::decode_value;
use crate::tables::history::entries::{HistoryEntry, build_key, build_key_prefix, decode_entry};
use crate::tables::history::horizon_archive::read_archived_horizon;
use crate::tables::{ReplicaView, Snapshots, find_newest_register};

/// It is in the directory of the root, so that a purge of the repository removes the names in it.
pub(crate) const VERSION_HORIZON_NAME: &str = "refs/.version-horizon";
/// Keeps a write of the register below the size of a large transaction.
pub(crate) const MAX_HORIZON_SIZE: usize = 32 << 10;
/// An upper bound of the encoded size of one ref, without its name.
const REF_OVERHEAD_SIZE: usize = 24;
const PAGE_SIZE: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RefHorizon {
    /// A later recovery can return the ref to an earlier version, so the entries that follow one are not truncated.
    pub recovery_epoch: Option<Epoch>,
    pub end_version: u64,
}

#[cfg(test)]
refquorum_golden::register_type!("ref-horizon", RefHorizon);

impl RefHorizon {
    pub fn is_truncated(self, entry: &HistoryEntry) -> bool {
        entry.version < self.end_version && entry.recovery_epoch <= self.recovery_epoch
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct VersionHorizon {
    /// Random for each write of the register, and `None` before the first.
    #[serde(rename = "purge_id")]
    pub truncation_id: Option<u64>,
    pub refs: BTreeMap<RefName, RefHorizon>,
}

#[cfg(test)]
refquorum_golden::register_type!("version-horizon", VersionHorizon);

pub(crate) fn estimate_ref_size(name: &RefName) -> usize {
    name.as_str().len() + REF_OVERHEAD_SIZE
}

impl VersionHorizon {
    pub fn from_value(value: Option<&Value>) -> io::Result<Self> {
        value.and_then(Value::get_data).map_or_else(|| Ok(Self::default()), |data| decode_value(data))
    }

    pub fn get_ref_horizon(&self, name: &RefName) -> RefHorizon {
        self.refs.get(name).copied().unwrap_or_default()
    }

    /// Blocks until the deletions are durable.
    pub fn delete_truncated_entries(&self, replica: &ReplicaView<'_>) -> io::Result<()> {
        let ReplicaView { storage, repository, .. } = *replica;
        for (name, horizon) in &self.refs {
            let (prefix, mut start_after) =
                (build_key_prefix(name), Some(build_key(name, horizon.end_version)));
            while let Some(key) = start_after {
                let page = storage.scan_state(repository, &prefix, Some(&key), PAGE_SIZE)?;
                let mut batch = StateBatch::new();
                for (key, value) in &page {
                    if horizon.is_truncated(&decode_entry(key, value)?) {
                        batch.delete_key(key);
                    }
                }
                start_after = page.get(PAGE_SIZE - 1).map(|(key, _)| key.clone());
                let position = storage.append_batch(repository, batch);
                if start_after.is_some() {
                    storage.block_until_indexed(position)?;
                }
            }
        }
        storage.block_until_indexed(storage.get_last_position())
    }
}

/// All truncations of a repository that a replica knows of.
#[derive(Default)]
pub(crate) struct Truncations {
    pub horizon: Horizon,
    pub versions: VersionHorizon,
}

impl Truncations {
    pub fn from_registers(registers: &Registers) -> io::Result<Self> {
        let versions = VersionHorizon::from_value(registers.get_value(VERSION_HORIZON_NAME))?;
        Ok(Self { horizon: Horizon::from_registers(registers), versions })
    }

    pub fn from_snapshots(snapshots: Snapshots<'_>) -> io::Result<Self> {
        let value = find_newest_register(snapshots, VERSION_HORIZON_NAME).and_then(|register| register.value);
        Ok(Self {
            horizon: Horizon::from_snapshots(snapshots),
            versions: VersionHorizon::from_value(value.as_ref())?,
        })
    }

    pub fn read_stored(storage: &Storage, repository: &RepositoryId) -> io::Result<Self> {
        let horizon = Horizon::read_stored(storage, repository)?;
        let value = read_stored_value(storage, repository, &RefName::from_trusted(VERSION_HORIZON_NAME))?;
        Ok(Self { horizon, versions: VersionHorizon::from_value(value.as_ref())? })
    }

    pub fn is_truncated(&self, name: &RefName, entry: &HistoryEntry) -> bool {
        self.horizon.is_truncated(entry) || self.versions.get_ref_horizon(name).is_truncated(entry)
    }

    /// Like [`Self::is_truncated`], but includes the horizons that this replica has archived. Blocks.
    pub fn has_truncated_entry(
        &self,
        storage: &Storage,
        repository: &RepositoryId,
        name: &RefName,
        entry: &HistoryEntry,
    ) -> io::Result<bool> {
        Ok(self.is_truncated(name, entry)
            || self.read_archived_horizon(storage, repository, name)?.is_truncated(entry))
    }

    /// Reads no row before the first write of the register.
    pub fn read_archived_horizon(
        &self,
        storage: &Storage,
        repository: &RepositoryId,
        name: &RefName,
    ) -> io::Result<RefHorizon> {
        match self.versions.truncation_id {
            Some(_) => read_archived_horizon(storage, repository, name),
            None => Ok(RefHorizon::default()),
        }
    }

    /// Identifies the latest truncation with a retention above 0. Only such a truncation relies on the deletion of
    /// orphaned entries.
    pub fn get_partial_truncation_id(&self) -> Option<u64> {
        self.versions
            .truncation_id
            .or(Some(self.horizon.get_unix_time().as_secs()).filter(|seconds| *seconds > 0))
    }
}
