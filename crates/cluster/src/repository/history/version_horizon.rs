//! The result of the purges with a retention above 0: for each ref, the version below which its entries are purged.
//!
//! The register has a bounded size. It drops refs only after three replicas have deleted their purged entries, which are
//! then orphaned on every other replica.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use refquorum_replication::{Registers, Value};
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{Epoch, NodeId, QUORUM_SIZE, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Horizon;
use super::entries::{HistoryEntry, build_key, build_key_prefix, decode_entry};
use crate::encoding::{decode_for_update, decode_value, encode_value};
use crate::replica_host::read_stored_value;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::{ReplicaView, Snapshots, find_newest_register};
use crate::{ConfirmedRepository, Repositories, Result};

/// It is in the directory of the root, so that a purge of the repository removes the names in it.
pub(crate) const VERSION_HORIZON_NAME: &str = "refs/.version-horizon";
/// Keeps a write of the register below the size of a large transaction.
pub(super) const MAX_HORIZON_SIZE: usize = 32 << 10;
/// An upper bound of the encoded size of one ref, without its name.
const REF_OVERHEAD_SIZE: usize = 24;
const PAGE_SIZE: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RefHorizon {
    /// A later recovery can return the ref to an earlier version, so the entries that follow one are not purged.
    pub recovery_epoch: Option<Epoch>,
    pub end_version: u64,
}

impl RefHorizon {
    pub fn is_purged(self, entry: &HistoryEntry) -> bool {
        entry.version < self.end_version && entry.recovery_epoch <= self.recovery_epoch
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct VersionHorizon {
    /// Random for each write of the register, and `None` before the first.
    pub purge_id: Option<u64>,
    refs: BTreeMap<RefName, RefHorizon>,
}

#[cfg(test)]
refquorum_golden::register_type!("version-horizon", VersionHorizon);

pub(super) fn estimate_ref_size(name: &RefName) -> usize {
    name.as_str().len() + REF_OVERHEAD_SIZE
}

impl VersionHorizon {
    fn from_value(value: Option<&Value>) -> io::Result<Self> {
        value.and_then(Value::get_data).map_or_else(|| Ok(Self::default()), |data| decode_value(data))
    }

    pub fn get_ref_horizon(&self, name: &RefName) -> RefHorizon {
        self.refs.get(name).copied().unwrap_or_default()
    }

    /// Blocks until the deletions are durable.
    fn delete_purged_entries(&self, replica: &ReplicaView<'_>) -> io::Result<()> {
        let ReplicaView { storage, repository, .. } = *replica;
        for (name, horizon) in &self.refs {
            let (prefix, mut start_after) =
                (build_key_prefix(name), Some(build_key(name, horizon.end_version)));
            while let Some(key) = start_after {
                let page = storage.scan_state(repository, &prefix, Some(&key), PAGE_SIZE)?;
                let mut batch = StateBatch::new();
                for (key, value) in &page {
                    if horizon.is_purged(&decode_entry(key, value)?) {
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

/// All purges of a repository that a replica knows of.
#[derive(Default)]
pub(crate) struct Purges {
    pub horizon: Horizon,
    pub versions: VersionHorizon,
}

impl Purges {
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

    pub fn is_purged(&self, name: &RefName, entry: &HistoryEntry) -> bool {
        self.horizon.is_purged(entry) || self.versions.get_ref_horizon(name).is_purged(entry)
    }

    /// Identifies the latest purge with a retention above 0. Only such a purge relies on the deletion of orphaned entries.
    pub fn get_partial_purge_id(&self) -> Option<u64> {
        self.versions.purge_id.or(Some(self.horizon.get_unix_time().as_secs()).filter(|seconds| *seconds > 0))
    }
}

/// Makes a voter durably delete the entries that a committed horizon purges.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DeletePurgedEntries(RepositoryId, VersionHorizon);

impl Rpc for DeletePurgedEntries {
    const PATH: &'static str = "/delete-purged-entries";
    const TIMEOUT: Duration = Duration::from_hours(1);
    type Service = Repositories;
    type Response = ();

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<()> {
        let Self(repository, horizon) = self;
        repositories
            .replicas
            .read_as_voter(&repository, move |replica| horizon.delete_purged_entries(replica))
            .await
    }
}

impl ConfirmedRepository {
    /// Commits the horizons of `refs`, whose size is at most [`MAX_HORIZON_SIZE`].
    pub(super) async fn raise_version_horizon(&self, refs: &BTreeMap<RefName, RefHorizon>) -> Result<()> {
        let (repositories, repository) = (&self.repositories, &self.handle.id);
        let build_value = |old: Option<Value>| async move {
            let old_data = old.as_ref().and_then(Value::get_data);
            let old_horizon: VersionHorizon =
                old_data.map(|data| decode_for_update(data)).transpose()?.unwrap_or_default();
            let mut merged_refs = old_horizon.refs.clone();
            for (name, horizon) in refs {
                merged_refs.insert(name.clone(), old_horizon.get_ref_horizon(name).max(*horizon));
            }
            if merged_refs.keys().map(estimate_ref_size).sum::<usize>() > MAX_HORIZON_SIZE {
                let request = DeletePurgedEntries(repository.clone(), old_horizon);
                let count = repositories.call_all_voters(repository.group, request).count().await;
                if count < QUORUM_SIZE {
                    let cause =
                        format!("{count} of the required {QUORUM_SIZE} replicas deleted purged entries");
                    return Err(repositories.context.build_no_quorum_error(cause));
                }
                merged_refs.clone_from(refs);
            }
            let purge_id = Some(repositories.context.environment.generate_random());
            Ok(Some(encode_value(&VersionHorizon { purge_id, refs: merged_refs }).into()))
        };
        self.update_horizon_register(VERSION_HORIZON_NAME, build_value).await
    }
}
