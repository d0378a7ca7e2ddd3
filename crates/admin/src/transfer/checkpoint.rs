//! Records the refs that an import leaves, because the ref history shows a later push only for `retention`.

use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::generation::compute_refs_checksum;
use crate::client::{RefMap, RepositoryDescription};

/// The refs that a repository has, apart from the pushes since `listed_at`.
pub(super) struct Checkpoint {
    refs_checksum: String,
    listed_at: Instant,
}

impl Checkpoint {
    pub fn new(refs: &RefMap, listed_at: Instant) -> Self {
        Self { refs_checksum: compute_refs_checksum(refs), listed_at }
    }

    pub fn is_recorded(&self, description: &RepositoryDescription) -> bool {
        description.import_checkpoint.as_ref().and_then(|recorded| recorded.refs_checksum.as_ref())
            == Some(&self.refs_checksum)
    }

    /// Returns the field `import_checkpoint` of a `PATCH`, or `None` if the cluster version is below 8.
    pub fn build_field(&self, description: &RepositoryDescription) -> Option<Value> {
        let age_milliseconds = self.listed_at.elapsed().as_millis() as u64;
        (description.import_checkpoint.as_ref())
            .map(|_| json!({"refs_checksum": self.refs_checksum, "age_milliseconds": age_milliseconds}))
    }
}

/// Fails if a push since the last import has changed `remote_refs`, and may have left the ref history.
pub(super) fn check_history_coverage(
    description: &RepositoryDescription,
    remote_refs: &RefMap,
) -> Result<()> {
    let Some(checkpoint) = &description.import_checkpoint else { return Ok(()) };
    let is_unchanged = match &checkpoint.refs_checksum {
        Some(refs_checksum) => *refs_checksum == compute_refs_checksum(remote_refs),
        None => remote_refs.is_empty(),
    };
    ensure!(
        is_unchanged || checkpoint.is_within_retention,
        "the refs may have changed since the last import, and the ref history may no longer show a deletion or a forced \
         update from that period: update the refs once with `git push`, or pass --overwrite instead if only imports write to them"
    );
    Ok(())
}
