//! Schedules object collections, and supplies their roots. Each replica collects by itself.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rand::RngExt;
use refquorum_storage::{DueCollection, RootSource, RootVisitor, StateBatch, Storage};
use refquorum_types::{ObjectId, RepositoryId};
use tokio::time::Instant;

use crate::environment::BlockingPool;
use crate::replica_host::{ReplicaHandle, ReplicaHost, read_stored_value};
use crate::repository::catalog::expiry::read_expiry_time;
use crate::repository::catalog::{ROOT_NAME, is_deletion_marker};
use crate::repository::history::entries::HistoryEntry;
use crate::repository::history::{prune_history, visit_history_oids};
use crate::{ConfirmedRepository, Error, NodeContext, Repositories, Result};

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
/// A due time may exceed the end of a retention that starts now by this much before it is corrected.
const MAX_DUE_TIME_ERROR: Duration = Duration::from_hours(1);
/// How long an exhaustive collection waits for the requests that use unreachable objects.
pub(crate) const PIN_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(crate) enum CollectionMode {
    /// Leaves the space of the removed objects to the background compaction.
    Background,
    /// Frees most of that space before it returns.
    Compacting,
    /// Waits for the requests that still use unreachable objects, and removes those too.
    Exhaustive,
}

impl ConfirmedRepository {
    /// Removes this replica's unreachable objects, frees their space and returns their count. Values that a
    /// ref had within `retention`, by default the configured one, count as reachable.
    pub async fn collect_garbage(&self, retention: Option<Duration>) -> Result<u64> {
        let is_purged = self.purge_history(retention, false).await?;
        let collector = &self.repositories.collector;
        let result =
            collector.collect_garbage(self.handle.clone(), retention, CollectionMode::Compacting).await;
        result.map_err(|error| match is_purged {
            true => {
                Error::OutcomeUnknown(format!("the history is purged, but the collection failed: {error}"))
            }
            false => error.into(),
        })
    }
}

/// The roots of a replica. Those of its history stay in the index, where only a collection deletes entries in use.
struct ReplicaRoots<'a> {
    storage: &'a Storage,
    repository: &'a RepositoryId,
    /// The values of the registers and votes, and the fallback values.
    oids: Vec<ObjectId>,
    has_history: bool,
}

impl RootSource for ReplicaRoots<'_> {
    fn get_first_root(&self) -> Option<ObjectId> {
        self.oids.get_first_root()
    }

    fn visit_roots(&self, visit_page: RootVisitor<'_>) -> io::Result<()> {
        visit_page(&self.oids)?;
        match self.has_history {
            true => visit_history_oids(self.storage, self.repository, visit_page),
            false => Ok(()),
        }
    }
}

pub(crate) struct Collector {
    pub context: Arc<NodeContext>,
    pub replicas: Arc<ReplicaHost>,
}

impl Collector {
    pub fn new(replicas: Arc<ReplicaHost>) -> Self {
        Self { context: replicas.context.clone(), replicas }
    }

    /// `retention` can only extend the configured one. A shorter one takes effect through the horizon.
    pub(crate) async fn collect_garbage(
        self: &Arc<Self>,
        handle: Arc<ReplicaHandle>,
        retention: Option<Duration>,
        mode: CollectionMode,
    ) -> io::Result<u64> {
        let (is_exhaustive, is_explicit) =
            (matches!(mode, CollectionMode::Exhaustive), !matches!(mode, CollectionMode::Background));
        let requires_answers = is_exhaustive && retention.is_some_and(|retention| !retention.is_zero());
        let (collector, retention) =
            (self.clone(), retention.unwrap_or_default().max(self.context.config.retention));
        if !self.expire_history(&handle.id, retention, is_explicit).await? && requires_answers {
            return Err(io::Error::other("not all replicas have reported which history entries they retain"));
        }
        if is_exhaustive {
            self.release_purged_fallback_values(&handle.id).await?;
        }
        self.prune_receipt_archive(&handle.id, self.is_repository_deleted(&handle.id)).await?;
        self.prune_register_ages(&handle.id).await?;
        let collect = move || {
            let (storage, get_roots) =
                (&collector.context.storage, || collector.list_roots(&handle, retention));
            let removed_count = match mode {
                CollectionMode::Compacting => storage.collect_and_compact_garbage(&handle.id, get_roots)?,
                CollectionMode::Background => storage.collect_garbage(&handle.id, get_roots)?,
                CollectionMode::Exhaustive => {
                    storage.collect_all_garbage(&handle.id, get_roots, PIN_TIMEOUT)?
                }
            };
            collector.context.counters.collections.inc();
            // A request still pins objects, or the deletion happened during the collection.
            if collector.is_repository_deleted(&handle.id)
                && storage.get_object_usage(&handle.id)?.object_count > 0
            {
                collector.schedule_collection(&handle.id, collector.context.get_system_time());
            }
            Ok(removed_count)
        };
        self.context.run_in_pool(BlockingPool::NormalPriority, collect).await
    }

    pub(crate) fn schedule_collection(&self, repository: &RepositoryId, due_time: SystemTime) {
        let mut batch = StateBatch::new();
        batch.schedule_collection(due_time);
        self.context.storage.append_batch(repository, batch);
    }

    /// Runs while the store tracks new pins, so an object that becomes a root later is traced as well.
    fn list_roots<'a>(
        &'a self,
        handle: &'a ReplicaHandle,
        retention: Duration,
    ) -> io::Result<ReplicaRoots<'a>> {
        let replica = handle.lock_replica();
        let (registers, mut roots) = (replica.get_registers().clone(), replica.collect_vote_oids());
        let (last_position, now) = (replica.get_last_position(), self.context.get_system_time());
        drop(replica);
        // The objects of a vote become garbage if its transaction fails.
        let vote_due_time = (!roots.is_empty()).then(|| now + self.context.config.retention);
        roots.extend(registers.iterate_prefix("").filter_map(|(_, register)| register.get_oid()));

        let storage = &self.context.storage;
        storage.block_until_indexed(last_position)?;
        let keeps_history =
            !retention.is_zero() && !is_deletion_marker(&ROOT_NAME, registers.get_value(ROOT_NAME.as_str()));
        let is_expired =
            |entry: &HistoryEntry| !keeps_history || entry.is_expired_by_date(&self.context, retention);
        let mut earliest_start = prune_history(storage, &handle.id, is_expired)?;
        // No other replica has a fallback value, so its local age decides.
        let running_time = self.context.get_running_time();
        let is_fallback_expired = |entry: &HistoryEntry| {
            is_expired(entry) || entry.observed_at.compute_age(running_time) >= retention
        };
        roots.extend(self.prune_fallback_values(&handle.id, is_fallback_expired, &mut earliest_start)?);
        let history_due_time = earliest_start.compute_due_time(&self.context);
        if let Some(due_time) = history_due_time.or(vote_due_time) {
            self.schedule_collection(&handle.id, due_time);
        }
        if let Some(expiry_time) = read_expiry_time(&self.context, &handle.id)? {
            // The interval between the attempts of an overdue expiry doubles.
            self.schedule_collection(
                &handle.id,
                expiry_time + 2 * now.duration_since(expiry_time).unwrap_or_default(),
            );
        }
        if let Some((_, tip)) = self.find_default_branch(&handle.id)?
            && let Some(index) = roots.iter().position(|root| *root == tip)
        {
            roots.swap(0, index);
        }
        Ok(ReplicaRoots {
            storage,
            repository: &handle.id,
            oids: roots,
            has_history: history_due_time.is_some(),
        })
    }

    pub(crate) async fn run_collections(self: Arc<Self>, repositories: Arc<Repositories>) {
        tokio::join!(
            self.run_scheduler(&repositories, 0..=LARGE_OBJECT_COUNT - 1),
            self.run_scheduler(&repositories, LARGE_OBJECT_COUNT..=u64::MAX)
        );
    }

    /// Cycles through the due collections, and runs those of the repositories in `object_counts`.
    async fn run_scheduler(
        self: &Arc<Self>,
        repositories: &Arc<Repositories>,
        object_counts: RangeInclusive<u64>,
    ) {
        let (mut cursor, mut growth_percent) =
            (None, self.context.create_generator().random_range(GROWTH_PERCENTS));
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let (collector, object_counts, start_after) =
                (self.clone(), object_counts.clone(), cursor.take());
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
            let page = match self.context.run_in_pool(BlockingPool::NormalPriority, list_collections).await {
                Ok((page, next_cursor)) => {
                    cursor = next_cursor;
                    page
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot list the due collections");
                    continue;
                }
            };
            for DueCollection { repository, .. } in page {
                let started_at = Instant::now();
                if let Err(error) = self.run_background_collection(repositories, &repository).await {
                    tracing::warn!(?repository, %error, "background collection failed");
                }
                growth_percent = self.context.create_generator().random_range(GROWTH_PERCENTS);
                tokio::time::sleep(MAX_PAUSE.min(started_at.elapsed() * PAUSE_FACTOR)).await;
            }
        }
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

    async fn run_background_collection(
        self: &Arc<Self>,
        repositories: &Arc<Repositories>,
        repository: &RepositoryId,
    ) -> Result<()> {
        if let Some(overdue_time) = self.measure_expiry_delay(repository) {
            if let Err(error) = repositories.expire_repository(repository).await {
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

    fn is_repository_deleted(&self, repository: &RepositoryId) -> bool {
        let root = read_stored_value(&self.context.storage, repository, &ROOT_NAME).ok().flatten();
        is_deletion_marker(&ROOT_NAME, root.as_ref())
    }
}

#[cfg(test)]
mod tests {
    use refquorum_replication::ReplacementCause;
    use refquorum_types::{ObjectFormat, RefName, RepositoryName};

    use super::*;
    use crate::Credential;
    use crate::RepositorySettings;
    use crate::repository::history::entries::{HistoryEntry, build_key, encode_entry};
    use crate::test_node::TestNode;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn reads_the_roots_of_a_long_history_in_pages() {
        let (nodes, name) = (TestNode::start_cluster().await, RepositoryName::parse_str("a/b").unwrap());
        let (repositories, ref_name) =
            (&nodes[0].cluster.repositories, RefName::from_trusted("refs/heads/main"));
        let settings =
            RepositorySettings { default_branch: ref_name.clone(), object_format: ObjectFormat::Sha1 };
        repositories.create_repository(Credential::for_node(), &name, settings).await.unwrap();
        let handle = repositories.open_repository(&name, 0).await.unwrap().handle;
        let (collector, mut batch, entry_count) = (repositories.collector.clone(), StateBatch::new(), 5000);
        for version in 0..entry_count {
            let (oid, time) = (ObjectId::from([1; 20]), collector.context.get_system_time());
            let entry = HistoryEntry::new(version, Some(oid), ReplacementCause::Resolved, time);
            batch.put_key(
                &build_key(&ref_name, version),
                &encode_entry(&entry, collector.context.get_running_time()),
            );
        }
        let storage = &repositories.context.storage;
        storage.wait_until_indexed(storage.append_batch(&handle.id, batch)).await;

        let list_page_lengths = move || {
            let (roots, mut lengths) = (collector.list_roots(&handle, Duration::from_hours(1))?, Vec::new());
            roots.visit_roots(&mut |page| {
                lengths.push(page.len() as u64);
                Ok(())
            })?;
            io::Result::Ok(lengths)
        };
        let lengths = repositories.context.run_blocking(list_page_lengths).await.unwrap();
        assert_eq!(lengths.iter().sum::<u64>(), entry_count);
        assert!(lengths.iter().all(|length| *length <= 1024), "lengths={lengths:?}");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn reports_an_unknown_outcome_if_a_collection_fails_after_its_purge() {
        let (nodes, name) = (TestNode::start_cluster().await, RepositoryName::parse_str("a/b").unwrap());
        let (repositories, default_branch) =
            (&nodes[0].cluster.repositories, RefName::from_trusted("refs/heads/main"));
        let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
        repositories.create_repository(Credential::for_node(), &name, settings).await.unwrap();
        let (repository, mut batch) =
            (repositories.open_repository(&name, 0).await.unwrap(), StateBatch::new());
        batch.put_key(&build_key(&RefName::from_trusted("refs/heads/a"), 1), b"");
        let storage = &repositories.context.storage;
        storage.wait_until_indexed(storage.append_batch(repository.get_id(), batch)).await;

        let result = TestNode::collect_garbage(&repository, None).await;
        assert!(matches!(result, Err(Error::Io(_))), "result={result:?}");
        let result = TestNode::collect_garbage(&repository, Some(Duration::ZERO)).await;
        assert!(matches!(result, Err(Error::OutcomeUnknown(_))), "result={result:?}");
    }
}
