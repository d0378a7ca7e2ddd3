//! Collects the objects of one replica, and supplies the roots.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use refquorum_storage::{RootSource, RootVisitor, StateBatch, Storage};
use refquorum_types::{ObjectId, RefName, RepositoryId};

use super::Collector;
use crate::environment::BlockingPool;
use crate::replica_host::ReplicaHandle;
use crate::tables::deletion::read_expiry_time;
use crate::tables::history::entries::{HistoryEntry, prune_history, visit_history_oids};
use crate::tables::registers::catalog::{ROOT_NAME, find_changed_default_branch, is_deletion_marker};
use crate::tables::registers::records::read_stored_value;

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

impl Collector {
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
            self.release_truncated_fallback_values(&handle.id).await?;
        }
        self.prune_receipt_archive(&handle.id, self.is_repository_deleted(&handle.id)).await?;
        self.prune_register_ages(&handle.id).await?;
        self.prune_horizon_archive(&handle.id).await?;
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
        let is_expired = |_: &HistoryEntry| !keeps_history;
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

    pub(crate) fn is_repository_deleted(&self, repository: &RepositoryId) -> bool {
        let root = read_stored_value(&self.context.storage, repository, &ROOT_NAME).ok().flatten();
        is_deletion_marker(&ROOT_NAME, root.as_ref())
    }
}

impl Collector {
    /// Returns the name and the indexed value of the default branch. The name is in the catalog, so it is a guess until
    /// this node has served a request for the repository. A wrong guess costs only time.
    pub(crate) fn find_default_branch(
        &self,
        repository: &RepositoryId,
    ) -> io::Result<Option<(RefName, ObjectId)>> {
        let (storage, handle) = (&self.context.storage, self.replicas.table.find_replica(repository));
        let root = read_stored_value(storage, repository, &ROOT_NAME)?;
        let known_name =
            find_changed_default_branch(root.as_ref()).or_else(|| handle?.default_branch.get().cloned());
        let names = match known_name.or(storage.open_objects(repository).get_packed_branch()?) {
            Some(name) => vec![name],
            None => ReplicaHandle::USUAL_DEFAULT_BRANCHES.map(RefName::from_trusted).into(),
        };
        for name in names {
            if let Some(oid) =
                read_stored_value(storage, repository, &name)?.and_then(|value| value.get_oid())
            {
                return Ok(Some((name, oid)));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use refquorum_replication::ReplacementCause;
    use refquorum_types::{ObjectFormat, RefName, RepositoryName};

    use super::*;
    use crate::tables::history::entries::{HistoryEntry, build_key, encode_entry};
    use crate::test_node::TestNode;
    use crate::{Credential, Error, RepositorySettings};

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
    async fn reports_an_unknown_outcome_if_a_collection_fails_after_its_truncation() {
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
