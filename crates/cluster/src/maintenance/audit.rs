//! Re-encodes the deltas that are too short or too deep, and repeats the audits whose findings are outdated.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{RepositoryId, RepositoryKey};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::context::{read_metadata, write_metadata};
use crate::encoding::decode_value;
use crate::environment::BlockingPool;
use crate::repository::audit::{AUDIT_VERSION, FINDINGS_KEY_PREFIX, UnclonableRef};
use crate::tables::registers::records::read_stored_value;
use crate::{Error, Repositories, Result};

const PROGRESS_KEY: &[u8] = b"audit_progress";
const PAGE_SIZE: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Each background step is followed by a pause of its own duration, up to this.
const MAX_PAUSE: Duration = Duration::from_secs(60);

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    last_repository: Option<RepositoryId>,
    is_complete: bool,
    #[serde(with = "refquorum_types::added_field")]
    audit_version: u8,
}

#[cfg(test)]
refquorum_golden::register_type!("audit-progress", Progress);

impl Repositories {
    async fn reencode_deltas(&self, repository: &RepositoryId) -> Result<()> {
        let store = self.context.storage.open_objects(repository);
        let task = self.context.run_in_pool(BlockingPool::NormalPriority, move || store.reencode_deltas());
        if let delta_count @ 1.. = task.await? {
            tracing::info!(?repository, delta_count, "re-encoded short or deep deltas");
        }
        Ok(())
    }

    async fn audit_replica(self: &Arc<Self>, repository: &RepositoryId) -> Result<()> {
        if self.context.incomplete_replicas.contains_replica(repository) {
            return Err(Error::Overloaded("the replica lacks objects because of low disk space".into()));
        }
        self.audit_refs(self.replicas.open_replica(repository).await?).await.map(drop)
    }

    pub(crate) async fn run_audits(self: Arc<Self>) {
        loop {
            match self.run_audit_round().await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => tracing::warn!(%error, "cannot list the repositories to audit"),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether more repositories await their first audit.
    async fn run_audit_round(self: &Arc<Self>) -> io::Result<bool> {
        let storage = &self.context.storage;
        if let Some(repository) = storage.take_reencoding_request() {
            run_paced_step(&repository, self.reencode_deltas(&repository)).await;
        }
        for (key, value) in storage.scan_metadata(FINDINGS_KEY_PREFIX)? {
            let repository = decode_value(&key[FINDINGS_KEY_PREFIX.len()..])?;
            let has_changed = |finding: &UnclonableRef| {
                let value = read_stored_value(storage, &repository, &finding.name);
                value.is_ok_and(|value| value.and_then(|value| value.get_oid()) != Some(finding.oid))
            };
            if decode_value::<Vec<UnclonableRef>>(&value)?.iter().any(has_changed) {
                run_paced_step(&repository, self.audit_replica(&repository)).await;
            }
        }
        let progress: Option<Progress> = read_metadata(storage, PROGRESS_KEY)?;
        let progress =
            progress.filter(|progress| progress.audit_version == AUDIT_VERSION).unwrap_or_default();
        if progress.is_complete {
            return Ok(false);
        }
        let page = storage.list_all_repositories(progress.last_repository.as_ref(), PAGE_SIZE)?;
        for repository in page.iter().filter(|repository| matches!(repository.key, RepositoryKey::Git { .. }))
        {
            let audit =
                async { self.reencode_deltas(repository).await.and(self.audit_replica(repository).await) };
            run_paced_step(repository, audit).await;
        }
        let progress = Progress {
            is_complete: page.len() < PAGE_SIZE,
            last_repository: page.last().cloned(),
            audit_version: AUDIT_VERSION,
        };
        write_metadata(storage, PROGRESS_KEY, &progress).await;
        if progress.is_complete && !page.is_empty() {
            tracing::info!("audited all repositories");
        }
        Ok(!progress.is_complete)
    }
}

async fn run_paced_step(repository: &RepositoryId, step: impl Future<Output = Result<()>>) {
    let started_at = Instant::now();
    if let Err(error) = step.await {
        tracing::warn!(?repository, %error, "cannot audit a repository");
    }
    tokio::time::sleep(started_at.elapsed().min(MAX_PAUSE)).await;
}
