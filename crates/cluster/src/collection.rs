//! Schedules object collections, and supplies their roots. Each replica collects by itself.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use refquorum_storage::{DueCollection, StateBatch};
use refquorum_types::ObjectId;

use crate::catalog::{ROOT_NAME, is_deletion_marker};
use crate::history::prune_history;
use crate::replicas::{ReplicaHandle, read_stored_value};
use crate::{Cluster, Repository, Result};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const PAGE_SIZE: usize = 1024;
/// After a background collection, the scheduler pauses for this multiple of its duration.
const PAUSE_FACTOR: u32 = 4;
/// A collection costs time in proportion to the repository. It waits until the repository has grown by
/// this fraction, or until it is overdue by `OVERDUE_TIME_PER_OBJECT` for each object.
const GROWTH_DIVISOR: u64 = 4;
const OVERDUE_TIME_PER_OBJECT: Duration = Duration::from_millis(10);
/// The minimum time between two background collections of a repository that keeps changing.
const MIN_OVERDUE_TIME: Duration = Duration::from_secs(10);

impl Repository {
    /// Removes this replica's unreachable objects, and returns their count. Values that a ref had within
    /// `retention`, by default the configured one, count as reachable.
    pub async fn collect_garbage(&self, retention: Option<Duration>) -> Result<u64> {
        self.run_read([crate::Selector::Prefix("".into())].into_iter().collect(), &[], true).await?;
        let retention = retention.unwrap_or(self.cluster.shared.config.retention);
        Ok(self.cluster.collect_garbage(self.handle.clone(), retention).await?)
    }
}

impl Cluster {
    async fn collect_garbage(
        self: &Arc<Self>,
        handle: Arc<ReplicaHandle>,
        retention: Duration,
    ) -> io::Result<u64> {
        let cluster = self.clone();
        let collect = move || {
            cluster.shared.storage.collect_garbage(&handle.id, || cluster.list_roots(&handle, retention))
        };
        let removed_count = self.run_blocking(collect).await?;
        self.counters.collections.inc();
        Ok(removed_count)
    }

    /// Runs while the store tracks new pins, so an object that becomes a root later is traced as well.
    fn list_roots(&self, handle: &ReplicaHandle, retention: Duration) -> io::Result<Vec<ObjectId>> {
        let replica = handle.lock_replica();
        let (registers, mut roots) = (replica.get_registers().clone(), replica.collect_vote_oids());
        let (last_position, now) = (replica.get_last_position(), SystemTime::now());
        drop(replica);
        roots.extend(registers.iterate_prefix("").filter_map(|(_, register)| register.get_oid()));

        let storage = &self.shared.storage;
        storage.block_until_indexed(last_position)?;
        let keeps_history =
            !retention.is_zero() && !is_deletion_marker(&ROOT_NAME, registers.get_value(ROOT_NAME.as_str()));
        let is_expired = |time| !keeps_history || now.duration_since(time).is_ok_and(|age| age >= retention);
        let history = prune_history(storage, &handle.id, is_expired)?;
        if let Some(oldest_time) = history.oldest_time {
            let mut batch = StateBatch::new();
            batch.schedule_collection(oldest_time + self.shared.config.retention);
            storage.append(&handle.id, batch);
        }
        roots.extend(history.oids);
        Ok(roots)
    }

    pub(crate) async fn run_collections(self: Arc<Self>) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Err(error) = self.run_due_collections().await {
                tracing::warn!(%error, "background collection failed");
            }
        }
    }

    async fn run_due_collections(self: &Arc<Self>) -> io::Result<()> {
        let cluster = self.clone();
        let list_collections = move || {
            let mut collections =
                cluster.shared.storage.list_due_collections(SystemTime::now(), PAGE_SIZE)?;
            collections.retain(|collection| cluster.is_collection_worthwhile(collection));
            io::Result::Ok(collections)
        };
        for collection in self.run_blocking(list_collections).await? {
            let started_at = Instant::now();
            self.collect_garbage(
                self.open_replica(&collection.repository).await?,
                self.shared.config.retention,
            )
            .await?;
            tokio::time::sleep(started_at.elapsed() * PAUSE_FACTOR).await;
        }
        Ok(())
    }

    fn is_collection_worthwhile(&self, collection: &DueCollection) -> bool {
        let (usage, overdue_time) = (collection.usage, collection.due_time.elapsed().unwrap_or_default());
        let has_grown = usage.added_bytes >= usage.stored_bytes / GROWTH_DIVISOR;
        let is_overdue =
            overdue_time >= OVERDUE_TIME_PER_OBJECT * u32::try_from(usage.object_count).unwrap_or(u32::MAX);
        let root = read_stored_value(&self.shared.storage, &collection.repository, &ROOT_NAME).ok().flatten();
        (overdue_time >= MIN_OVERDUE_TIME && (has_grown || is_overdue))
            || is_deletion_marker(&ROOT_NAME, root.as_ref())
    }
}
