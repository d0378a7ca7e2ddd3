//! Re-encodes the deltas that are too short or too deep, and repeats the audits whose findings are outdated or repairable.

use std::sync::Arc;
use std::time::Duration;

use refquorum_types::RepositoryId;
use tokio::time::Instant;

use crate::encoding::decode_value;
use crate::environment::BlockingPool;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::repository::audit::{FINDINGS_KEY_PREFIX, UnclonableRef, list_absent_oids};
use crate::tables::history::entries::build_key;
use crate::tables::registers::records::read_stored_value;
use crate::{Error, Repositories, Result};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Each background step is followed by a pause of its own duration, up to this.
const MAX_PAUSE: Duration = Duration::from_secs(60);
pub(super) const AUDIT_JOB: JobSpec =
    JobSpec::new("audit").with_retry(POLL_INTERVAL, "cannot list the repositories to audit");

impl Repositories {
    pub(crate) async fn reencode_deltas(&self, repository: &RepositoryId) -> Result<()> {
        let store = self.context.storage.open_objects(repository);
        let task = self.context.run_in_pool(BlockingPool::NormalPriority, move || store.reencode_deltas());
        if let delta_count @ 1.. = task.await? {
            tracing::info!(?repository, delta_count, "re-encoded short or deep deltas");
        }
        Ok(())
    }

    pub(crate) async fn audit_replica(self: &Arc<Self>, repository: &RepositoryId) -> Result<()> {
        if self.context.incomplete_replicas.contains_replica(repository) {
            return Err(Error::Overloaded("the replica lacks objects because of low disk space".into()));
        }
        self.audit_refs(self.replicas.open_replica(repository).await?).await.map(drop)
    }

    pub(super) async fn run_audit_round(self: &Arc<Self>, job: &mut Job) -> JobResult {
        let storage = &self.context.storage;
        if let Some(repository) = storage.take_reencoding_request() {
            run_paced_step(job, &repository, self.reencode_deltas(&repository)).await;
        }
        for (key, value) in storage.scan_metadata(FINDINGS_KEY_PREFIX)? {
            let repository = decode_value(&key[FINDINGS_KEY_PREFIX.len()..])?;
            let has_changed = |finding: &UnclonableRef| {
                if let Some(version) = finding.history_version {
                    let entry = storage.get_state(&repository, &build_key(&finding.name, version));
                    return entry.is_ok_and(|entry| entry.is_none());
                }
                let value = read_stored_value(storage, &repository, &finding.name);
                value.is_ok_and(|value| value.and_then(|value| value.get_oid()) != Some(finding.oid))
            };
            let findings: Vec<UnclonableRef> = decode_value(&value)?;
            if findings.iter().any(has_changed)
                || !self
                    .replicas
                    .transfer
                    .find_peer_copies(&repository, list_absent_oids(&findings))
                    .await
                    .is_empty()
            {
                run_paced_step(job, &repository, self.audit_replica(&repository)).await;
            }
        }
        Ok(NextStep::After(POLL_INTERVAL))
    }
}

pub(crate) async fn run_paced_step(
    job: &Job,
    repository: &RepositoryId,
    step: impl Future<Output = Result<()>>,
) {
    let started_at = Instant::now();
    if let Err(error) = step.await {
        job.count_failure();
        tracing::warn!(?repository, %error, "cannot audit a repository");
    }
    tokio::time::sleep(started_at.elapsed().min(MAX_PAUSE)).await;
}
