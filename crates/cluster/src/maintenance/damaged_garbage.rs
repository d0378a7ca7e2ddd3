//! Collects the repositories with a damaged object that no peer could supply, because it may be garbage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::RepositoryId;
use tokio::time::Instant;

use crate::collector::Collector;
use crate::collector::collection::CollectionMode;
use crate::job::{Job, JobResult, JobSpec, NextStep};

/// The pause between two collections of a repository doubles within these bounds while its damage remains.
const MIN_DELAY: Duration = Duration::from_millis(500);
const MAX_DELAY: Duration = Duration::from_secs(30);
/// The pause is also at least this multiple of the collection's duration.
const PAUSE_FACTOR: u32 = 10;
pub(super) const DAMAGE_COLLECTION_JOB: JobSpec = JobSpec::new("damage_collection");

impl Collector {
    /// The state has the time of the next attempt at each repository, and the delay that follows it.
    pub(super) async fn collect_damaged_repositories(
        self: &Arc<Self>,
        job: &mut Job<BTreeMap<RepositoryId, (Instant, Duration)>>,
    ) -> JobResult {
        let repositories = self.replicas.transfer.repairs.wait_for_unrepaired_repositories().await;
        job.state.retain(|repository, _| self.context.storage.has_damaged_objects(repository));
        for repository in repositories {
            let started_at = Instant::now();
            let (due_at, delay) = job.state.get(&repository).copied().unwrap_or((started_at, MIN_DELAY));
            if started_at < due_at {
                continue;
            }
            let collection = async {
                let handle = self.replicas.open_replica(&repository).await?;
                crate::Result::<_>::Ok(self.collect_garbage(handle, None, CollectionMode::Background).await?)
            };
            if let Err(error) = collection.await {
                job.count_failure();
                tracing::warn!(?repository, %error, "cannot collect a repository with damaged objects");
            }
            let due_at = Instant::now() + delay.max(started_at.elapsed() * PAUSE_FACTOR);
            if self.context.storage.has_damaged_objects(&repository) {
                job.state.insert(repository, (due_at, MAX_DELAY.min(2 * delay)));
            }
        }
        Ok(NextStep::Immediately)
    }
}
