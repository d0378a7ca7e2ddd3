//! Schedules object collections. Each replica collects by itself.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use refquorum_storage::DueCollection;
use refquorum_types::RepositoryId;
use tokio::time::Instant;

use crate::collector::Collector;
use crate::collector::collection::CollectionMode;
use crate::environment::BlockingPool;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::tables::deletion::read_expiry_time;
use crate::{Repositories, Result};

/// A due time may exceed the end of a retention that starts now by this much before it is corrected.
const MAX_DUE_TIME_ERROR: Duration = Duration::from_hours(1);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Due collections that one poll examines. The next poll continues after them.
const PAGE_SIZE: usize = 4096;
/// After a background collection, the scheduler pauses for this multiple of its duration.
const PAUSE_FACTOR: u32 = 2;
/// A long collection has paced itself. A pause in proportion would let the garbage grow faster than it is removed.
const MAX_PAUSE: Duration = Duration::from_secs(2);
/// A repository with this many objects is collected by a second scheduler, so that it delays no small one.
const LARGE_OBJECT_COUNT: u64 = 50_000;
/// A collection costs time in proportion to the repository. It waits until a percentage of the repository
/// is new, which bounds the cost per new byte, or until it is overdue by `OVERDUE_TIME_PER_OBJECT` for
/// each object. The percentage is random, because the replicas would otherwise all collect at once.
const GROWTH_PERCENTS: RangeInclusive<u64> = 20..=40;
const OVERDUE_TIME_PER_OBJECT: Duration = Duration::from_millis(10);
/// The minimum time between two background collections of a repository that keeps changing.
const MIN_OVERDUE_TIME: Duration = Duration::from_secs(10);
/// For this long, each poll attempts a due expiry. Afterwards a collection reschedules it, because the other replicas
/// may have begun to measure the retention days later.
const EXPIRY_POLL_DURATION: Duration = Duration::from_secs(30);
pub(super) const SMALL_COLLECTION_JOB: JobSpec = JobSpec::new("small_collection")
    .with_start_delay(POLL_INTERVAL)
    .with_retry(POLL_INTERVAL, "cannot list the due collections");
pub(super) const LARGE_COLLECTION_JOB: JobSpec = JobSpec::new("large_collection")
    .with_start_delay(POLL_INTERVAL)
    .with_retry(POLL_INTERVAL, "cannot list the due collections");

#[derive(Default)]
pub(super) struct Schedule {
    cursor: Option<DueCollection>,
    /// Drawn from [`GROWTH_PERCENTS`] again after each collection.
    growth_percent: Option<u64>,
}

impl Repositories {
    pub(super) async fn collect_small_repositories(self: &Arc<Self>, job: &mut Job<Schedule>) -> JobResult {
        self.collector.run_due_collections(self, 0..=LARGE_OBJECT_COUNT - 1, job).await
    }

    pub(super) async fn collect_large_repositories(self: &Arc<Self>, job: &mut Job<Schedule>) -> JobResult {
        self.collector.run_due_collections(self, LARGE_OBJECT_COUNT..=u64::MAX, job).await
    }
}

impl Collector {
    /// Examines the next page of due collections, and runs those of the repositories in `object_counts`.
    async fn run_due_collections(
        self: &Arc<Self>,
        repositories: &Arc<Repositories>,
        object_counts: RangeInclusive<u64>,
        job: &mut Job<Schedule>,
    ) -> JobResult {
        let growth_percent = *job
            .state
            .growth_percent
            .get_or_insert_with(|| self.context.create_generator().random_range(GROWTH_PERCENTS));
        let (collector, start_after) = (self.clone(), job.state.cursor.take());
        let list_collections = move || {
            let storage = &collector.context.storage;
            if object_counts.contains(&0) {
                collector.limit_due_times()?;
            }
            let mut page = storage.list_due_collections(
                collector.context.get_system_time(),
                start_after.as_ref(),
                PAGE_SIZE,
            )?;
            let next_cursor = page.get(PAGE_SIZE - 1).cloned();
            page.retain(|collection| {
                object_counts.contains(&collection.usage.object_count)
                    && collector.should_run_collection(collection, growth_percent)
            });
            io::Result::Ok((page, next_cursor))
        };
        let page;
        (page, job.state.cursor) =
            self.context.run_in_pool(BlockingPool::NormalPriority, list_collections).await?;
        for DueCollection { repository, .. } in page {
            let started_at = Instant::now();
            if let Err(error) = self.run_background_collection(repositories, &repository, job).await {
                job.count_failure();
                tracing::warn!(?repository, %error, "background collection failed");
            }
            job.state.growth_percent = None;
            tokio::time::sleep(MAX_PAUSE.min(started_at.elapsed() * PAUSE_FACTOR)).await;
        }
        Ok(NextStep::After(POLL_INTERVAL))
    }

    async fn run_background_collection(
        self: &Arc<Self>,
        repositories: &Arc<Repositories>,
        repository: &RepositoryId,
        job: &Job<Schedule>,
    ) -> Result<()> {
        if let Some(overdue_time) = self.measure_expiry_delay(repository) {
            if let Err(error) = repositories.expire_repository(repository).await {
                job.count_failure();
                tracing::warn!(?repository, %error, "cannot commit the expiry of a deleted repository");
            }
            if overdue_time < EXPIRY_POLL_DURATION {
                return Ok(());
            }
        }
        let handle = self.replicas.open_replica(repository).await?;
        if !self.complete_missed_erasure(&handle).await? {
            self.collect_garbage(handle, None, CollectionMode::Background).await?;
        }
        Ok(())
    }

    fn should_run_collection(&self, collection: &DueCollection, growth_percent: u64) -> bool {
        let (usage, overdue_time) = (
            collection.usage,
            self.context.get_system_time().duration_since(collection.due_time).unwrap_or_default(),
        );
        let has_grown = usage.added_bytes * 100 >= usage.stored_bytes * growth_percent;
        let is_overdue =
            overdue_time >= OVERDUE_TIME_PER_OBJECT * u32::try_from(usage.object_count).unwrap_or(u32::MAX);
        (overdue_time >= MIN_OVERDUE_TIME && (has_grown || is_overdue))
            || self.is_repository_deleted(&collection.repository)
            || self.measure_expiry_delay(&collection.repository).is_some()
    }

    /// Returns the time since the retention of a deleted repository has ended by this node's clock.
    fn measure_expiry_delay(&self, repository: &RepositoryId) -> Option<Duration> {
        self.context.get_system_time().duration_since(read_expiry_time(&self.context, repository).ok()??).ok()
    }

    /// Reschedules the collections that were scheduled while the time of day was ahead, for one retention from now.
    fn limit_due_times(&self) -> io::Result<()> {
        let due_time = self.context.get_system_time() + self.context.config.retention;
        for repository in
            self.context.storage.list_collections_from(due_time + MAX_DUE_TIME_ERROR, PAGE_SIZE)?
        {
            self.schedule_collection(&repository, due_time);
        }
        Ok(())
    }
}
