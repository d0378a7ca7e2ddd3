//! Records the refs that an import leaves, because the ref history shows a later push only for `retention`.

use std::time::Instant;

use anyhow::{Result, ensure};
use refquorum_types::RepositoryName;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use xxhash_rust::xxh3::xxh3_64;

use super::generation::{Manifest, compute_refs_checksum};
use crate::client::{Client, ImportCheckpoint, RefMap, RepositoryDescription};

const MAX_WRITE_ATTEMPT_COUNT: usize = 32;
/// A stored `refs_checksum` is the [`compute_id_hash`] and the [`compute_generation_hash`] of the last restore, or this
/// value, and then the [`compute_checksum`].
const ABSENT_HASHES: &str = "0000000000000000";
const ID_HASH_LENGTH: usize = 12;

/// Identifies the exported repository in the checkpoint of a restored one. Unlike an origin, no fork inherits it.
pub(super) fn compute_id_hash(id: &str) -> String {
    format!("{:012x}", xxh3_64(id.as_bytes()) >> 16)
}

/// Distinguishes the generations of one repository.
pub(super) fn compute_generation_hash(manifest: &Manifest) -> String {
    let time = humantime::format_rfc3339_nanos(manifest.completed_at).to_string();
    format!("{:04x}", xxh3_64(time.as_bytes()) >> 48)
}

impl ImportCheckpoint {
    /// Returns the hashes of the last restore, and the checksum.
    fn split_checksum(&self) -> Option<(&str, &str)> {
        self.refs_checksum.as_ref()?.split_at_checked(ABSENT_HASHES.len())
    }
}

impl RepositoryDescription {
    /// Returns the [`compute_id_hash`] of the other repository whose generation this one is restored from.
    pub(super) fn get_restored_id_hash(&self) -> Option<&str> {
        Some(self.split_restored_hashes()?.0)
    }

    /// Returns the [`compute_generation_hash`] of that generation.
    pub(super) fn get_restored_generation_hash(&self) -> Option<&str> {
        Some(self.split_restored_hashes()?.1)
    }

    fn split_restored_hashes(&self) -> Option<(&str, &str)> {
        let (hashes, _) = self.import_checkpoint.as_ref()?.split_checksum()?;
        hashes.split_at_checked(ID_HASH_LENGTH).filter(|_| hashes != ABSENT_HASHES)
    }
}

/// See `WriteVersions` of `refquorum-cluster`.
#[derive(Deserialize)]
struct WriteVersions {
    root: u64,
    latest: u64,
    latest_deletion: u64,
    next_root: u64,
    root_write_count: u64,
}

/// What a repository tells about its writes since the last import.
#[derive(Deserialize)]
pub(super) struct CheckpointState {
    import_checkpoint: ImportCheckpoint,
    write_versions: WriteVersions,
}

/// The values alone would not show the pushes that have changed refs and returned them to those values. A write of
/// the settings or the name raises both `version` and `root_write_count` by 1, and so leaves the result unchanged.
fn compute_checksum(refs_checksum: &str, version: u64, root_write_count: u64) -> String {
    let version_offset = version.wrapping_sub(root_write_count);
    format!("{:016x}", xxh3_64(format!("{refs_checksum} {version_offset}").as_bytes()))
}

impl CheckpointState {
    /// Returns `None` if the cluster version of `description` is below 8.
    pub fn read_state(
        client: &Client,
        name: &RepositoryName,
        description: &RepositoryDescription,
    ) -> Result<Option<Self>> {
        description.import_checkpoint.as_ref().map(|_| Self::fetch_state(client, name)).transpose()
    }

    fn fetch_state(client: &Client, name: &RepositoryName) -> Result<Self> {
        client.get_json(&format!("repos/{name}?write_versions=true"))
    }

    /// Returns false if the versions prove that an update undoes no push. A write with version 1 has replaced no value,
    /// and no ref has been written before a root whose version is its write count.
    ///
    /// Without `moves_ref`, the update only creates refs, and so can undo only a deletion. The versions of the live refs
    /// do not matter then: a large push raises them through its lock, also in an import that has created the repository.
    pub fn may_revert_push(&self, moves_ref: bool) -> bool {
        let WriteVersions { latest, latest_deletion, root_write_count, .. } = self.write_versions;
        (if moves_ref { latest } else { latest_deletion }) > root_write_count.max(1)
    }

    /// Returns whether the checkpoint has the refs with `refs_checksum`, and no write of a ref has followed it.
    fn is_current(&self, refs_checksum: &str) -> bool {
        let WriteVersions { latest, root_write_count, .. } = self.write_versions;
        let expected = compute_checksum(refs_checksum, latest, root_write_count);
        self.import_checkpoint.split_checksum().is_some_and(|(_, checksum)| checksum == expected)
    }

    /// Fails if a push since the last import may have left the ref history.
    pub fn check_history_coverage(&self, remote_refs: &RefMap) -> Result<()> {
        ensure!(
            self.is_current(&compute_refs_checksum(remote_refs))
                || self.import_checkpoint.is_within_retention,
            "the refs may have changed since the last import, and the ref history may no longer show a deletion or a forced \
             update from that period: update the refs once with `git push`, or pass --overwrite instead if only imports write to them"
        );
        Ok(())
    }
}

/// The refs that a repository has, apart from the pushes since `listed_at`.
pub(super) struct Checkpoint {
    refs_checksum: String,
    listed_at: Instant,
    /// `None` keeps the stored ones.
    restored_hashes: Option<String>,
}

impl Checkpoint {
    pub fn new(refs: &RefMap, listed_at: Instant) -> Self {
        Self { refs_checksum: compute_refs_checksum(refs), listed_at, restored_hashes: None }
    }

    pub fn with_restored_hashes(&self, restored_hashes: Option<String>) -> Self {
        Self { refs_checksum: self.refs_checksum.clone(), listed_at: self.listed_at, restored_hashes }
    }

    pub fn is_recorded(&self, state: &CheckpointState) -> bool {
        state.is_current(&self.refs_checksum)
    }

    /// Writes the checkpoint atomically with `settings`. `state` is from a read that directly precedes the call.
    ///
    /// A write of an internal register since that read, as by a collection, raises the version of the checkpoint above
    /// the one in its checksum. The write is then repeated without `settings`.
    pub fn write_with_settings(
        &self,
        client: &Client,
        name: &RepositoryName,
        mut state: CheckpointState,
        mut settings: Map<String, Value>,
    ) -> Result<()> {
        for _ in 0..MAX_WRITE_ATTEMPT_COUNT {
            let WriteVersions { next_root, root_write_count, .. } = state.write_versions;
            let stored_hashes =
                state.import_checkpoint.split_checksum().map_or(ABSENT_HASHES, |(hashes, _)| hashes);
            let checksum = self.restored_hashes.as_deref().unwrap_or(stored_hashes).to_owned()
                + &compute_checksum(&self.refs_checksum, next_root, root_write_count + 1);
            let age_milliseconds = self.listed_at.elapsed().as_millis() as u64;
            let field = json!({"refs_checksum": checksum, "age_milliseconds": age_milliseconds});
            settings.insert("import_checkpoint".into(), field);
            client.update_settings(name, &std::mem::take(&mut settings).into())?;
            state = CheckpointState::fetch_state(client, name)?;
            let WriteVersions { root, latest, .. } = state.write_versions;
            // A repetition would hide a later push, or replace the checkpoint of another import.
            let is_superseded = latest != root || state.import_checkpoint.refs_checksum != Some(checksum);
            if self.is_recorded(&state) || is_superseded {
                return Ok(());
            }
        }
        eprintln!(
            "warning: concurrent writes to {name} have outdated {MAX_WRITE_ATTEMPT_COUNT} checkpoints: repeat the command \
             within `retention`, or the next import may need --overwrite"
        );
        Ok(())
    }
}
