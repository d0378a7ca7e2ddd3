//! Reacts to damaged or failing storage: replaces a damaged object from a peer, or ends the process.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use refquorum_git::{
    CacheKey, EntryHeader, EntrySource, IndexedPack, ObjectReader, PackData, PackEntry, PackManifest,
};
use refquorum_storage::{Corruption, StorageOptions};
use refquorum_types::{GroupId, NodeId, ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::{ObjectTransfer, TransferTarget};
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::rpc::{Rpc, RpcResult, Service};

/// An object that a peer may have is attempted again after this delay.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// That delay is also at least this multiple of the duration of the failed attempts.
const PAUSE_FACTOR: u32 = 4;
/// The objects about which one request asks a peer.
const MAX_BATCH_LENGTH: usize = 1024;
pub(super) const OBJECT_REPAIR_JOB: JobSpec = JobSpec::new("object_repair");

/// Set for the whole process, because the index can fail before the node has started.
static IS_INDEX_DAMAGED: LazyLock<watch::Sender<bool>> = LazyLock::new(|| watch::Sender::new(false));

/// Returns once the index has failed a check. The caller must restart the process, which then moves the
/// storage aside and rebuilds it from the peers.
pub async fn wait_for_index_damage() {
    IS_INDEX_DAMAGED.subscribe().wait_for(|is_damaged| *is_damaged).await.ok();
}

/// Wakes the tasks that work on the damaged objects, which the storage lists.
#[derive(Default)]
pub(crate) struct RepairQueue {
    additions: Notify,
    /// The repositories with a damaged object that no peer has supplied.
    unrepaired_repositories: Mutex<BTreeSet<RepositoryId>>,
    failures: Notify,
}

impl RepairQueue {
    pub fn install_callbacks(self: &Arc<Self>, options: StorageOptions) -> StorageOptions {
        let (queue, data_directory) = (self.clone(), options.data_directory.clone());
        let on_fatal_error = move |error: &io::Error| {
            if !*IS_INDEX_DAMAGED.borrow() {
                tracing::error!(
                    data_directory = %data_directory.display(),
                    %error,
                    "stopping because the storage cannot write; free space or replace the disk, then start the node"
                );
                std::process::exit(1);
            }
        };
        StorageOptions {
            on_corruption: Arc::new(move |corruption| queue.handle_corruption(corruption)),
            on_fatal_error: Arc::new(on_fatal_error),
            ..options
        }
    }

    fn handle_corruption(&self, corruption: Corruption) {
        if matches!(corruption, Corruption::Object { .. }) {
            self.additions.notify_one();
        } else {
            tracing::error!(%corruption, "the node must be rebuilt from its peers");
            IS_INDEX_DAMAGED.send_replace(true);
        }
    }

    /// Returns the repositories in which a repair has failed since the last call.
    pub async fn wait_for_unrepaired_repositories(&self) -> BTreeSet<RepositoryId> {
        self.failures.notified().await;
        std::mem::take(&mut self.unrepaired_repositories.lock())
    }
}

/// Asks for one object as a whole entry. The response is `None` if the receiver has no intact copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadEntry(RepositoryId, ObjectId);

impl Rpc for ReadEntry {
    const PATH: &'static str = "/read-entry";
    const TIMEOUT: Duration = Duration::from_mins(5);
    type Service = ObjectTransfer;
    type Response = Option<(EntryHeader, Bytes)>;

    async fn execute(self, transfer: &Arc<ObjectTransfer>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (Self(repository, oid), source) = (self, transfer.clone());
        let read_intact_entry = move || {
            let objects = source.context.storage.open_objects(&repository);
            let _pin = objects.pin_objects(&[oid])?;
            let Some(entry) = objects.find_entry(&oid)? else { return Ok(None) };
            let reader =
                ObjectReader::new(&*objects, &source.object_cache, CacheKey::from_repository(&repository));
            let read_entry = || {
                if !reader.verify_hash(&entry)? {
                    objects.report_corruption(&entry);
                }
                if entry.header.delta.is_some() {
                    return Ok(reader.encode_whole_entry(&entry)?);
                }
                let mut stream = vec![0; usize::try_from(entry.header.compressed_size)?];
                objects.read_entry(&entry, 0, &mut stream)?;
                RpcResult::Ok((entry.header, stream))
            };
            let result = read_entry();
            if objects.has_damaged_chain(entry)? {
                return Ok(None);
            }
            result.map(|(header, stream)| Some((header, stream.into())))
        };
        transfer.context.run_blocking(read_intact_entry).await
    }
}

/// Asks which of the objects the receiver stores.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindCopies(RepositoryId, Vec<ObjectId>);

impl Rpc for FindCopies {
    const PATH: &'static str = "/find-copies";
    type Service = ObjectTransfer;
    type Response = BTreeSet<ObjectId>;

    async fn execute(self, transfer: &Arc<ObjectTransfer>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (objects, oids) = (transfer.context.storage.open_objects(&self.0), self.1);
        let find_copies = move || {
            let mut copies = BTreeSet::new();
            for oid in oids {
                copies.extend(objects.find_entry(&oid)?.map(|entry| entry.oid));
            }
            Ok(copies)
        };
        transfer.context.run_blocking(find_copies).await
    }
}

impl ObjectTransfer {
    pub(super) async fn repair_damaged_objects(self: &Arc<Self>, job: &mut Job) -> JobResult {
        let (storage, repairs) = (&self.context.storage, &self.repairs);
        let mut failure_time = None;
        for repository in storage.list_damaged_repositories() {
            let started_at = Instant::now();
            let result = self.repair_objects(&repository, &self.list_repair_sources(repository.group)).await;
            if storage.has_damaged_objects(&repository) {
                job.count_failure();
                tracing::debug!(?repository, error = ?result.err(), "cannot repair all objects yet");
                *failure_time.get_or_insert(Duration::ZERO) += started_at.elapsed();
                repairs.unrepaired_repositories.lock().insert(repository);
                repairs.failures.notify_one();
            }
        }
        let addition = repairs.additions.notified();
        match failure_time {
            Some(time) => _ = tokio::time::timeout(RETRY_DELAY.max(time * PAUSE_FACTOR), addition).await,
            None => addition.await,
        }
        Ok(NextStep::Immediately)
    }

    /// Returns the voters of `group`, then its other reachable members. The hash of a copy proves it, wherever it is from.
    fn list_repair_sources(&self, group: GroupId) -> Vec<NodeId> {
        let context = &self.context;
        let mut sources = context.list_responsive_replicas(group);
        for node in context.require_map().iter().flat_map(|map| map.list_members(group)) {
            if node != context.node_id
                && !sources.contains(&node)
                && context.transport.get_round_trip(node).is_some()
            {
                sources.push(node);
            }
        }
        sources
    }

    /// Replaces the damaged objects that one of `peers` has. After a success, none of them has any of the others.
    pub(crate) async fn repair_objects(
        self: &Arc<Self>,
        repository: &RepositoryId,
        peers: &[NodeId],
    ) -> RpcResult<()> {
        let (objects, mut result) = (self.context.storage.open_objects(repository), Ok(()));
        for oids in objects.list_damaged_objects().chunks(MAX_BATCH_LENGTH) {
            let (local, oids) = (objects.clone(), oids.to_vec());
            let confirm_damage = move || {
                let results = oids.into_iter().map(|oid| Ok(local.confirm_damage(&oid)?.then_some(oid)));
                results.filter_map(Result::transpose).partition::<Vec<io::Result<_>>, _>(Result::is_ok)
            };
            let (confirmed, errors) = self.context.run_blocking(confirm_damage).await;
            errors.into_iter().filter_map(Result::err).for_each(|error| result = Err(error.into()));
            let mut oids: Vec<_> = confirmed.into_iter().flatten().collect();
            for &peer in peers {
                if !oids.is_empty() {
                    result = result.and(self.repair_from_peer(repository, &mut oids, peer).await);
                }
            }
        }
        result
    }

    /// Removes from `oids` the objects that it has replaced. Continues after the failure of one.
    async fn repair_from_peer(
        self: &Arc<Self>,
        repository: &RepositoryId,
        oids: &mut Vec<ObjectId>,
        peer: NodeId,
    ) -> RpcResult<()> {
        let mut result = Ok(());
        for oid in self.call_node(peer, FindCopies(repository.clone(), oids.clone())).await? {
            match self.repair_object(repository, oid, peer).await {
                Ok(is_repaired) => oids.retain(|other| !is_repaired || *other != oid),
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Returns false if `peer` has no intact copy.
    async fn repair_object(
        self: &Arc<Self>,
        repository: &RepositoryId,
        oid: ObjectId,
        peer: NodeId,
    ) -> RpcResult<bool> {
        let Some(pack) = self.download_copy(repository, oid, peer).await? else { return Ok(false) };
        let objects = self.context.storage.open_objects(repository);
        let repaired_count = self.context.run_blocking(move || objects.repair_pack(pack)).await?;
        self.context.counters.repaired_objects.inc_by(repaired_count);
        Ok(true)
    }

    /// Returns a pack with the whole object, or `None` if `peer` has no intact copy.
    async fn download_copy(
        self: &Arc<Self>,
        repository: &RepositoryId,
        oid: ObjectId,
        peer: NodeId,
    ) -> RpcResult<Option<IndexedPack>> {
        let Some((header, stream)) = self.call_node(peer, ReadEntry(repository.clone(), oid)).await? else {
            return Ok(None);
        };
        if header.delta.is_some() || crc32fast::hash(&stream) != header.crc32 {
            return Err(
                format!("the copy of object {oid} from node {peer} is not a valid whole entry").into()
            );
        }
        let manifest =
            PackManifest { entries: vec![PackEntry { oid, header, offset: 0 }], prerequisites: Vec::new() };
        Ok(Some(IndexedPack { manifest, data: PackData::Memory(stream) }))
    }

    /// Returns each of `oids` with the reachable members that store it.
    pub(crate) async fn find_peer_copies(
        self: &Arc<Self>,
        repository: &RepositoryId,
        oids: Vec<ObjectId>,
    ) -> BTreeSet<(ObjectId, NodeId)> {
        let mut copies = BTreeSet::new();
        for peer in self.list_repair_sources(repository.group).into_iter().filter(|_| !oids.is_empty()) {
            let result = self.call_node(peer, FindCopies(repository.clone(), oids.clone())).await;
            copies.extend(result.into_iter().flatten().map(|oid| (oid, peer)));
        }
        copies
    }

    /// Copies the absent `oids`, which a ref reached at `erasure_count`, and returns whether a peer has supplied any.
    pub(crate) async fn restore_absent_objects(
        self: &Arc<Self>,
        target: &TransferTarget,
        oids: Vec<ObjectId>,
        erasure_count: u64,
    ) -> bool {
        let mut restored_oids = BTreeSet::new();
        for (oid, peer) in self.find_peer_copies(&target.id, oids).await {
            let restore_object = async {
                let permit = target.gate.acquire_permit()?;
                if permit.erasure_count != erasure_count || restored_oids.contains(&oid) {
                    return Ok(false);
                }
                let Some(pack) = self.download_copy(&target.id, oid, peer).await? else { return Ok(false) };
                let objects = target.objects.clone();
                self.context.run_blocking(move || (objects.restore_absent_objects(pack), permit).0).await?;
                RpcResult::Ok(true)
            };
            match restore_object.await {
                Ok(is_restored) => restored_oids.extend(is_restored.then_some(oid)),
                Err(error) => {
                    tracing::warn!(repository = ?target.id, %oid, %peer, %error, "cannot restore an absent object")
                }
            }
        }
        self.context.counters.repaired_objects.inc_by(restored_oids.len() as u64);
        !restored_oids.is_empty()
    }

    /// Lets the replica vote for those of `oids` that reach no damaged object.
    pub(super) async fn trace_damage(&self, target: &TransferTarget, oids: Vec<ObjectId>) -> io::Result<()> {
        if !target.objects.has_damaged_objects() {
            return Ok(());
        }
        let objects = target.objects.clone();
        self.context.run_blocking(move || objects.trace_damage(&oids)).await
    }
}
