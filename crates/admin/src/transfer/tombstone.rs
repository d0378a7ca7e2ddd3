//! Records that the repository of a generation has lost its name. See `docs/backups.md`.

use std::time::SystemTime;

use anyhow::Result;
use refquorum_types::RepositoryName;
use serde::{Deserialize, Serialize};

use super::checked_json::CheckedJson;
use super::clock::rfc3339;
use super::generation::Generation;
use super::generation_store::{GenerationStore, StoreWriter};
use super::is_path_present;

/// Both files are in the directory of a generation, so that they are removed with it.
const TOMBSTONE_FILE: &str = "tombstone.json";
const CLUSTER_FILE: &str = "cluster.json";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Timestamp(#[serde(with = "rfc3339")] pub SystemTime);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tombstone {
    /// The last name that an export has seen while the generation was the repository's only current backup.
    pub new_name: Option<String>,
    /// When an export has found the repository deleted, or exported under another name.
    pub obsolete_at: Option<Timestamp>,
    /// Whether `obsolete_at` records a deletion, which an undeletion can revert.
    #[serde(default)]
    pub is_deleted: bool,
    /// The `obsolete_at` of a reverted deletion, and when an export has found the repository again.
    #[serde(default)]
    pub reverted_deletion: Option<(Timestamp, Timestamp)>,
}

impl Tombstone {
    /// `None` stands for the present.
    pub fn is_obsolete_at(&self, time: Option<SystemTime>) -> bool {
        self.obsolete_at.is_some_and(|obsolete_at| time.is_none_or(|time| obsolete_at.0 <= time))
            || self
                .reverted_deletion
                .zip(time)
                .is_some_and(|((start, end), time)| (start.0..end.0).contains(&time))
    }

    /// Returns the name under which a restore at `time` needs the generation, even if that is superseded.
    pub fn parse_required_name(&self, time: Option<SystemTime>) -> Result<Option<RepositoryName>> {
        let name = self.new_name.as_deref().filter(|_| !self.is_obsolete_at(time));
        Ok(name.map(RepositoryName::parse_str).transpose()?)
    }
}

/// Overrides the `cluster_id` of a manifest.
#[derive(Serialize, Deserialize)]
struct ClusterRecord {
    cluster_id: String,
}

impl GenerationStore<'_> {
    pub fn read_tombstone(&self, number: u64) -> Result<Option<Tombstone>> {
        let path = self.get_generation_directory(number).join(TOMBSTONE_FILE);
        is_path_present(&path)?.then(|| Ok(CheckedJson::read_file(&path)?.value)).transpose()
    }

    /// Returns whether an export has found the repository of `generation` in the cluster with `cluster_id`.
    pub fn is_from_cluster(&self, generation: &Generation, cluster_id: &str) -> bool {
        let path = self.get_generation_directory(generation.number).join(CLUSTER_FILE);
        generation.manifest.cluster_id.as_deref() == Some(cluster_id)
            || CheckedJson::<ClusterRecord>::read_file(&path)
                .is_ok_and(|record| record.value.cluster_id == cluster_id)
    }
}

impl StoreWriter<'_> {
    pub fn write_tombstone(&self, number: u64, tombstone: &Tombstone) -> Result<()> {
        self.replace_json_file(number, TOMBSTONE_FILE, tombstone)
    }

    /// Records that the cluster with `cluster_id` has the repository of `generation`.
    pub fn record_cluster(&self, generation: &Generation, cluster_id: &str) -> Result<()> {
        if self.store.is_from_cluster(generation, cluster_id) {
            return Ok(());
        }
        let record = ClusterRecord { cluster_id: cluster_id.into() };
        self.replace_json_file(generation.number, CLUSTER_FILE, &record)
    }
}
