//! Records the refs that an import leaves, because the ref history shows a later push only for `retention`.

use std::time::Instant;

use anyhow::{Result, ensure};
use refquorum_types::RepositoryName;
use serde::Deserialize;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_128;

use super::generation::compute_refs_checksum;
use crate::client::{Client, ImportCheckpoint, RefMap, RepositoryDescription};

/// See `WriteVersions` of `refquorum-cluster`.
#[derive(Deserialize)]
struct WriteVersions {
    root: u64,
    latest: u64,
    next_root: u64,
}

/// What a repository tells about its writes since the last import.
#[derive(Deserialize)]
pub(super) struct CheckpointState {
    import_checkpoint: ImportCheckpoint,
    write_versions: WriteVersions,
}

/// The values alone would not show the pushes that have changed refs and returned them to those values.
fn compute_checksum(refs_checksum: &str, version: u64) -> String {
    format!("{:032x}", xxh3_128(format!("{refs_checksum} {version}").as_bytes()))
}

impl CheckpointState {
    /// Returns `None` if the cluster version of `description` is below 8.
    pub fn read_state(
        client: &Client,
        name: &RepositoryName,
        description: &RepositoryDescription,
    ) -> Result<Option<Self>> {
        let read_state = |_| client.get_json(&format!("repos/{name}?write_versions=true"));
        description.import_checkpoint.as_ref().map(read_state).transpose()
    }

    /// Returns false if no ref has been written twice, as in an import that has created the repository.
    pub fn may_have_reverted_push(&self) -> bool {
        self.write_versions.latest > 1
    }

    /// Returns whether the checkpoint is the last write, and has the refs with `refs_checksum`.
    fn is_current(&self, refs_checksum: &str) -> bool {
        self.import_checkpoint.refs_checksum
            == Some(compute_checksum(refs_checksum, self.write_versions.latest))
    }

    /// Fails if a push since the last import may have left the ref history.
    pub fn check_history_coverage(&self, remote_refs: &RefMap) -> Result<()> {
        let is_unchanged = match &self.import_checkpoint.refs_checksum {
            Some(_) => self.is_current(&compute_refs_checksum(remote_refs)),
            None => remote_refs.is_empty() && self.write_versions.latest == self.write_versions.root,
        };
        ensure!(
            is_unchanged || self.import_checkpoint.is_within_retention,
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
}

impl Checkpoint {
    pub fn new(refs: &RefMap, listed_at: Instant) -> Self {
        Self { refs_checksum: compute_refs_checksum(refs), listed_at }
    }

    pub fn is_recorded(&self, state: &CheckpointState) -> bool {
        state.is_current(&self.refs_checksum)
    }

    /// Returns the field `import_checkpoint` of a `PATCH` that directly follows the read of `state`.
    pub fn build_field(&self, state: &CheckpointState) -> Value {
        json!({
            "refs_checksum": compute_checksum(&self.refs_checksum, state.write_versions.next_root),
            "age_milliseconds": self.listed_at.elapsed().as_millis() as u64,
        })
    }
}
