//! Reacts to damaged or failing storage: replaces a damaged object from a peer, or ends the process.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use refquorum_git::{
    CacheKey, EntryHeader, EntrySource, IndexedPack, ObjectReader, PackData, PackEntry, PackManifest,
};
use refquorum_storage::{Corruption, StorageOptions};
use refquorum_types::{NodeId, ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use super::ObjectTransfer;
use crate::rpc::{Rpc, RpcResult, Service};

/// Further damaged objects are ignored until a read or the scrub reports them again.
const MAX_QUEUE_LENGTH: usize = 65_536;
/// An object that a peer may have is attempted again after this delay.
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Set for the whole process, because the index can fail before the node has started.
static IS_INDEX_DAMAGED: LazyLock<watch::Sender<bool>> = LazyLock::new(|| watch::Sender::new(false));

/// Returns once the index has failed a check. The caller must restart the process, which then moves the
/// storage aside and rebuilds it from the peers.
pub async fn wait_for_index_damage() {
    IS_INDEX_DAMAGED.subscribe().wait_for(|is_damaged| *is_damaged).await.ok();
}

/// The objects that await a repair.
#[derive(Default)]
pub(crate) struct RepairQueue {
    objects: Mutex<BTreeSet<(RepositoryId, ObjectId)>>,
    /// Keeps the lock off the path of requests.
    has_objects: AtomicBool,
    additions: Notify,
}

impl RepairQueue {
    pub fn install_callbacks(self: &Arc<Self>, options: StorageOptions) -> StorageOptions {
        let (queue, data_directory) = (self.clone(), options.data_directory.clone());
        let on_fatal_error = move |error: &std::io::Error| {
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
        let Corruption::Object { repository, oid } = corruption.clone() else {
            tracing::error!(%corruption, "the node must be rebuilt from its peers");
            IS_INDEX_DAMAGED.send_replace(true);
            return;
        };
        let mut objects = self.objects.lock();
        if objects.len() < MAX_QUEUE_LENGTH && objects.insert((repository, oid)) {
            tracing::error!(%corruption, "repairing an object from a peer");
            self.has_objects.store(true, Ordering::Relaxed);
            self.additions.notify_one();
        }
    }

    fn remove_object(&self, object: &(RepositoryId, ObjectId)) {
        let mut objects = self.objects.lock();
        objects.remove(object);
        self.has_objects.store(!objects.is_empty(), Ordering::Relaxed);
    }

    pub fn is_damaged(&self, repository: &RepositoryId) -> bool {
        self.has_objects.load(Ordering::Relaxed) && {
            let start = (repository.clone(), ObjectId::null(repository.get_object_format().to_hash_kind()));
            self.objects.lock().range(start..).next().is_some_and(|(other, _)| other == repository)
        }
    }
}

/// Asks for one object as a whole entry. The response is `None` if the receiver does not have it.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadEntry(RepositoryId, ObjectId);

impl Rpc for ReadEntry {
    const PATH: &'static str = "/read-entry";
    const TIMEOUT: Duration = Duration::from_mins(5);
    type Service = ObjectTransfer;
    type Response = Option<(EntryHeader, Bytes)>;

    async fn execute(self, transfer: &Arc<ObjectTransfer>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (Self(repository, oid), source) = (self, transfer.clone());
        let read_entry = move || {
            let objects = source.context.storage.open_objects(&repository);
            let _pin = objects.pin_objects(&[oid])?;
            let Some(entry) = objects.find_entry(&oid)? else { return Ok(None) };
            if entry.header.delta.is_some() {
                let reader = ObjectReader::new(
                    &*objects,
                    &source.object_cache,
                    CacheKey::from_repository(&repository),
                );
                let (header, stream) = reader.encode_whole_entry(&entry)?;
                return Ok(Some((header, stream.into())));
            }
            let mut stream = vec![0; usize::try_from(entry.header.compressed_size)?];
            objects.read_entry(&entry, 0, &mut stream)?;
            if crc32fast::hash(&stream) != entry.header.crc32 {
                objects.report_corruption(&entry);
                return Err(format!("the copy of {oid} is damaged as well").into());
            }
            Ok(Some((entry.header, stream.into())))
        };
        transfer.context.run_blocking(read_entry).await
    }
}

impl ObjectTransfer {
    pub(crate) async fn run_repairs(self: Arc<Self>) {
        loop {
            let objects = self.repairs.objects.lock().clone();
            for object in &objects {
                match self.repair_object(object.0.clone(), object.1).await {
                    Ok(()) => self.repairs.remove_object(object),
                    Err(error) => tracing::debug!(?object, %error, "cannot repair an object yet"),
                }
            }
            let addition = self.repairs.additions.notified();
            if objects.is_empty() {
                addition.await;
            } else {
                _ = tokio::time::timeout(RETRY_DELAY, addition).await;
            }
        }
    }

    /// Also succeeds if the object needs no repair: a majority lacks it, so nothing committed reaches it.
    async fn repair_object(self: &Arc<Self>, repository: RepositoryId, oid: ObjectId) -> RpcResult<()> {
        let (mut absence_count, mut last_error) = (0, "too few replicas are reachable".into());
        for peer in self.context.list_responsive_replicas(repository.group) {
            match self.call_node(peer, ReadEntry(repository.clone(), oid)).await {
                Ok(Some((header, stream))) => {
                    let manifest = PackManifest {
                        entries: vec![PackEntry { oid, header, offset: 0 }],
                        prerequisites: Vec::new(),
                    };
                    let pack = IndexedPack { manifest, data: PackData::Memory(stream) };
                    let objects = self.context.storage.open_objects(&repository);
                    let repaired_count = self.context.run_blocking(move || objects.repair_pack(pack)).await?;
                    self.context.counters.repaired_objects.inc_by(repaired_count);
                    return Ok(());
                }
                Ok(None) => absence_count += 1,
                Err(error) => last_error = error.into(),
            }
        }
        if absence_count >= refquorum_types::QUORUM_SIZE { Ok(()) } else { Err(last_error) }
    }
}
