//! Audits and re-encodes each repository once, because version 0.1.0 accepted unclonable refs and short or deep deltas.

use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{RepositoryId, RepositoryKey};
use serde::{Deserialize, Serialize};

use crate::Repositories;
use crate::context::{read_metadata, write_metadata};
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::maintenance::audit::run_paced_step;
use crate::repository::audit::AUDIT_VERSION;

const PROGRESS_KEY: &[u8] = b"audit_progress";

const PAGE_SIZE: usize = 256;
const RETRY_DELAY: Duration = Duration::from_secs(2);
pub(super) const AUDIT_MIGRATION_JOB: JobSpec =
    JobSpec::new("audit_migration").with_retry(RETRY_DELAY, "cannot list the repositories to audit");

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
    /// Continues after the stored [`Progress`].
    pub(super) async fn audit_next_page(self: &Arc<Self>, job: &mut Job) -> JobResult {
        let storage = &self.context.storage;
        let progress: Option<Progress> = read_metadata(storage, PROGRESS_KEY)?;
        let progress =
            progress.filter(|progress| progress.audit_version == AUDIT_VERSION).unwrap_or_default();
        if progress.is_complete {
            return Ok(NextStep::Never);
        }
        let page = storage.list_all_repositories(progress.last_repository.as_ref(), PAGE_SIZE)?;
        for repository in page.iter().filter(|repository| matches!(repository.key, RepositoryKey::Git { .. }))
        {
            let audit =
                async { self.reencode_deltas(repository).await.and(self.audit_replica(repository).await) };
            run_paced_step(job, repository, audit).await;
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
        Ok(if progress.is_complete { NextStep::Never } else { NextStep::Immediately })
    }
}
