//! What imports, exports and restores need to know about a repository besides its refs and objects.

use std::time::{Duration, SystemTime};

use refquorum_replication::{Selector, Value};
use refquorum_types::{ClusterVersion, RefName, TransferState};

use crate::tables::registers::catalog::{FORK_SOURCES_NAME, ROOT_NAME, Root};
use crate::tables::registers::fork_sources::{Serial, find_origin, list_origins};
use crate::tables::registers::horizon::{HORIZON_NAME, Horizon};
use crate::tables::registers::version_horizon::VERSION_HORIZON_NAME;
use crate::{ImportCheckpoint, RefSnapshot, Repositories, Repository, Result};

/// A creation that is dated further in the future has an unknown age.
const MAX_CLUSTER_TIME_SKEW: Duration = Duration::from_secs(5);

/// Register versions that show whether the refs of a repository were written, also after the expiry of the ref history.
///
/// A write of a ref gets a higher version than the ref and the root had, and a write of the root a higher one than any
/// register below it had. So a write of the root is followed by no other as long as `latest` is its version.
#[derive(Clone, Copy, Debug)]
pub struct WriteVersions {
    /// 0 if the root is absent.
    pub root: u64,
    /// The highest version of the root, the refs and their tombstones.
    pub latest: u64,
    /// The highest version of the root and the tombstones. Only a write of a directory removes a tombstone, so no
    /// deletion of a ref has a higher one, unless a live ref has the name of that ref or of its directory.
    pub latest_deletion: u64,
    /// The version of a checkpoint that is written next.
    pub next_root: u64,
    /// The counted writes of the root. Each raises `latest` by at least 1, so `latest - root_write_count` never
    /// decreases. It increases with the first write of a ref after that of the root.
    pub root_write_count: u64,
}

impl Repositories {
    /// A node of version 6 would describe a repository with a `transfer_state` as complete.
    pub(super) fn check_transfer_state(&self, transfer_state: Option<TransferState>) -> Result<()> {
        transfer_state.map_or(Ok(()), |_| self.context.require_version(ClusterVersion::V7, "transfer_state"))
    }

    /// Returns the `created_at` of a new catalog entry. A node of version 7 would drop the field.
    pub(super) fn get_creation_time(&self) -> Option<SystemTime> {
        self.context.has_version(ClusterVersion::V8).then(|| self.context.estimate_cluster_time())
    }

    /// Returns the checkpoint of refs that were listed `age` ago.
    pub async fn build_import_checkpoint(
        &self,
        refs_checksum: u128,
        age: Duration,
    ) -> Result<ImportCheckpoint> {
        self.context.require_version(ClusterVersion::V8, "import_checkpoint")?;
        let time = self.context.require_cluster_time().await?.checked_sub(age);
        Ok(ImportCheckpoint {
            refs_checksum,
            time: time.unwrap_or(SystemTime::UNIX_EPOCH).max(SystemTime::UNIX_EPOCH),
            initial_age_milliseconds: age.as_millis().try_into().unwrap_or(u64::MAX),
        })
    }
}

impl Repository {
    /// Returns whether no change since `checkpoint`, or without one since the creation, has expired from the ref history.
    /// A purge records no time, so any purge counts as later. `snapshot` is from [`Self::read_root_and_erasure_version`].
    pub async fn is_checkpoint_within_retention(
        &self,
        snapshot: &RefSnapshot,
        checkpoint: Option<ImportCheckpoint>,
    ) -> Result<bool> {
        let context = &self.repositories.context;
        let is_purged =
            [HORIZON_NAME, VERSION_HORIZON_NAME].iter().any(|name| snapshot.0.get_value(name).is_some());
        let start_time = checkpoint.map(|checkpoint| checkpoint.time).or(self.entry.created_at);
        let is_recent = |time| match context.estimate_cluster_time().duration_since(time) {
            Ok(age) => age < context.config.retention,
            Err(error) => checkpoint.is_some() || error.duration() <= MAX_CLUSTER_TIME_SKEW,
        };
        if is_purged || !start_time.is_some_and(is_recent) {
            return Ok(false);
        }
        let Some(checkpoint) = checkpoint else { return Ok(true) };
        // The history expires by the running time, which no change of the clocks affects.
        let age = self.repositories.collector.observe_checkpoint_age(self.get_id(), &checkpoint).await;
        let age = age.ok_or_else(|| {
            context.build_no_quorum_error("fewer than three replicas have reported the age of the checkpoint")
        })?;
        Ok(age < context.config.retention)
    }

    /// Takes time in proportion to the number of refs.
    pub async fn read_write_versions(&self) -> Result<WriteVersions> {
        let registers = self.read_all_refs().await?.0;
        let root = registers.get_version(ROOT_NAME.as_str());
        // The write of a checkpoint includes the sources.
        let (mut latest, mut max_version) =
            (root, root.max(registers.get_version(FORK_SOURCES_NAME.as_str())));
        let mut latest_deletion = root;
        for (name, register) in registers.iterate_descendants(&ROOT_NAME) {
            max_version = max_version.max(register.version);
            // The collector writes internal registers at any time.
            if !name.as_str().starts_with("refs/.") {
                latest = latest.max(register.version);
                if register.value.is_none() {
                    latest_deletion = latest_deletion.max(register.version);
                }
            }
        }
        let root_write_count =
            Root::decode_register(registers.get_value(ROOT_NAME.as_str()))?.get_write_count();
        Ok(WriteVersions { root, latest, latest_deletion, next_root: max_version + 1, root_write_count })
    }

    /// Returns the first repository from which this one descends through forks and restores. `snapshot` is from
    /// [`Self::read_root_and_erasure_version`].
    pub fn get_origin(&self, snapshot: &RefSnapshot) -> Serial {
        find_origin(self.get_id(), snapshot.0.get_value(FORK_SOURCES_NAME.as_str()).and_then(Value::get_data))
    }

    /// Returns the origins besides that of [`Self::get_origin`], which restores have added.
    pub fn list_added_origins(&self, snapshot: &RefSnapshot) -> Vec<Serial> {
        let sources = snapshot.0.get_value(FORK_SOURCES_NAME.as_str()).and_then(Value::get_data);
        let origin = self.get_origin(snapshot);
        list_origins(self.get_id(), sources).into_iter().filter(|other| *other != origin).collect()
    }

    /// Returns a snapshot of the root, the horizons and the sources, and an opaque value that every erasure changes.
    pub async fn read_root_and_erasure_version(&self) -> Result<(RefSnapshot, String)> {
        let snapshot = self
            .read_refs([
                Selector::Prefix(HORIZON_NAME.into()),
                Selector::Name(RefName::from_trusted(VERSION_HORIZON_NAME)),
                Selector::Name(FORK_SOURCES_NAME.clone()),
            ])
            .await?;
        let erasure_count = Horizon::from_value(snapshot.0.get_value(HORIZON_NAME)).erasure_count;
        // A recovery can lower the count, so that a later erasure repeats an earlier one's.
        let recovery_epoch = self.repositories.context.membership.get_recovery_epoch();
        let epoch_number = recovery_epoch.filter(|_| erasure_count > 0).map_or(0, |epoch| epoch.0);
        Ok((snapshot, format!("{epoch_number}-{erasure_count}")))
    }
}
