//! Compares the history entries of version 0.1.0 with each peer once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{RepositoryId, SEAT_COUNT};
use tokio::time::Instant;

use crate::context::{read_metadata, write_metadata};
use crate::divergence::Divergences;
use crate::divergence::history_comparison::{PAGE_SIZE, scan_changes};
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::rpc::Service;

const COMPLETION_KEY: &[u8] = b"has_compared_histories";

/// Each round is followed by a pause of its own duration, and of at least this.
const MIN_PAUSE: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_mins(1);
pub(super) const HISTORY_MIGRATION_JOB: JobSpec =
    JobSpec::new("history_migration").with_retry(RETRY_DELAY, "cannot list the histories to compare");

impl Divergences {
    pub(super) async fn compare_histories(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let context = self.get_context();
        if read_metadata(&context.storage, COMPLETION_KEY)? == Some(true) {
            return Ok(NextStep::Never);
        }
        // Each repository has the peers that have compared its changes.
        let mut pending: Vec<_> =
            self.list_changed_repositories().await?.into_iter().map(|id| (id, Vec::new())).collect();
        let repository_count = pending.len();
        while !pending.is_empty() {
            let started_at = Instant::now();
            for (repository, compared_peers) in &mut pending {
                for peer in context.list_responsive_replicas(repository.group) {
                    if !compared_peers.contains(&peer) && self.send_changes(repository, peer).await.is_ok() {
                        compared_peers.push(peer);
                    }
                }
            }
            pending.retain(|(_, compared_peers)| compared_peers.len() < SEAT_COUNT - 1);
            if !pending.is_empty() {
                tokio::time::sleep(started_at.elapsed().max(MIN_PAUSE)).await;
            }
        }
        write_metadata(&context.storage, COMPLETION_KEY, &true).await;
        if repository_count > 0 {
            tracing::info!(repository_count, "compared the histories of version 0.1.0");
        }
        Ok(NextStep::Never)
    }

    async fn list_changed_repositories(&self) -> io::Result<Vec<RepositoryId>> {
        let (context, mut repositories, mut start_after) = (self.get_context(), Vec::new(), None);
        loop {
            let page = context.storage.list_all_repositories(start_after.as_ref(), PAGE_SIZE)?;
            let Some(last) = page.last() else { return Ok(repositories) };
            start_after = Some(last.clone());
            let storage = context.storage.clone();
            let select_changed = move || -> io::Result<_> {
                let (pacer, mut changed) = (storage.create_pacer(), Vec::new());
                for repository in page {
                    pacer.pace_task();
                    if !scan_changes(&storage, &repository, &mut None)?.is_empty() {
                        changed.push(repository);
                    }
                }
                Ok(changed)
            };
            repositories.extend(context.run_blocking(select_changed).await?);
        }
    }
}
