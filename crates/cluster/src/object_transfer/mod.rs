//! Moves objects between replicas: attachments, pack streams, peer fetches and repairs. It knows nothing of refs.

pub(crate) mod attachment;
pub(crate) mod disk_space;
pub(crate) mod division;
pub(crate) mod fetch;
pub(crate) mod fork_objects;
pub(crate) mod insertion_gate;
mod pack_copy;
pub(crate) mod pack_stream;
mod plan;
pub(crate) mod pushed_pack;
pub(crate) mod repair;
mod throttle;
mod version_6;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_git::{CacheKey, IndexedPack, Limits, ObjectCache, ObjectReader, SnapshotOptions, SpaceCheck};
use refquorum_storage::{ObjectStore, SpaceUse};
use refquorum_types::{GroupId, NodeId, ObjectId, RepositoryId};
use tokio::sync::Semaphore;

use self::attachment::{DeferredAttachments, MAX_DEFERRED_BYTES};
use self::fetch::{PACK_PATH, Transfers};
use self::insertion_gate::InsertionGate;
use self::pushed_pack::{PushedPack, PushedPackId, PushedPacks};
use self::repair::RepairQueue;
use self::throttle::Throttle;
use crate::NodeContext;
use crate::rpc::{Router, Service};

const MIN_SNAPSHOT_OBJECT_COUNT: usize = 4096;
const SNAPSHOT_MEMORY_DIVISOR: u64 = 16;
/// Sources whose round trips differ by less than this share the load evenly.
pub(crate) const ROUND_TRIP_RESOLUTION: Duration = Duration::from_millis(5);
/// A seat copy pauses while more bytes than this wait for the index, so that it never causes an overload.
const MAX_COPY_BACKLOG_BYTES: u64 = 16 << 20;

pub(crate) struct ObjectTransfer {
    pub context: Arc<NodeContext>,
    pub object_cache: ObjectCache,
    pub pack_limits: Limits,
    pushed_packs: PushedPacks,
    outgoing_streams: pack_stream::OutgoingStreams,
    incoming_streams: pack_stream::IncomingStreams,
    pub repairs: Arc<RepairQueue>,
    copy_throttle: Throttle,
    /// Applies `copy_send_rate`.
    pub send_throttle: Throttle,
    fetch_permits: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
    low_disks: disk_space::LowDisks,
    /// Has one permit for each byte that deferred attachments may still take.
    deferred_bytes: Arc<Semaphore>,
    shared_copy_locks: fork_objects::SharedCopyLocks,
}

/// The objects of one repository, and those on their way to it.
pub(crate) struct TransferTarget {
    id: RepositoryId,
    objects: Arc<ObjectStore>,
    cache_key: CacheKey,
    transfers: Transfers,
    pub deferred_attachments: DeferredAttachments,
    pub gate: InsertionGate,
    pub fork_permits: Semaphore,
    /// Exclusive while a fork gets the objects of its local source, and shared while it installs a peer's pack.
    staging_lock: tokio::sync::RwLock<()>,
}

impl Service for ObjectTransfer {
    fn get_context(&self) -> &NodeContext {
        &self.context
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_route(PACK_PATH, self, |transfer, _caller, body| transfer.serve_pack(body));
        router.add_route(pushed_pack::PUSHED_PACK_PATH, self, |transfer, _caller, body| {
            transfer.serve_pushed_pack(body)
        });
        router.add_route(pack_copy::PACK_FILES_PATH, self, |transfer, _caller, body| {
            transfer.serve_pack_files(body)
        });
        router.add_rpc::<pack_copy::OfferPacks>(self);
        router.add_rpc::<pack_stream::AnnounceStream>(self);
        router.add_rpc::<plan::ListHistory>(self);
        router.add_rpc::<repair::FindCopies>(self);
        router.add_rpc::<repair::ReadEntry>(self);
    }
}

impl ObjectTransfer {
    pub fn new(context: Arc<NodeContext>, repairs: Arc<RepairQueue>) -> io::Result<Self> {
        let (config, spool_file) = (&context.config, context.create_spool_file()?);
        let create_check = |space_use| {
            let storage = context.storage.clone();
            SpaceCheck::new(move |byte_count| storage.check_write(byte_count, space_use))
        };
        let pack_limits = Limits {
            max_pack_size: config.limits.max_pack_size,
            max_object_count: config.limits.max_object_count.into(),
            max_blob_size: config.limits.max_object_size,
            temporary_directory: spool_file.get_directory().unwrap_or(&config.data_directory).into(),
            space_check: create_check(SpaceUse::TemporaryFile),
            ..Limits::default()
        };
        let snapshot_options = SnapshotOptions {
            directory: pack_limits.temporary_directory.clone(),
            // The snapshots stop growing like a repository that has grown by their capacity.
            space_check: create_check(SpaceUse::PushedObjects { growth_bytes: config.cache.clone_disk_size }),
            disk_capacity_bytes: config.cache.clone_disk_size,
            memory_capacity_bytes: config.cache.clone_disk_size / SNAPSHOT_MEMORY_DIVISOR,
            min_object_count: MIN_SNAPSHOT_OBJECT_COUNT,
        };
        Ok(Self {
            object_cache: ObjectCache::new(config.cache.object_size).enable_snapshots(snapshot_options),
            pack_limits,
            pushed_packs: PushedPacks::default(),
            outgoing_streams: Default::default(),
            incoming_streams: Default::default(),
            repairs,
            fetch_permits: Mutex::default(),
            low_disks: Default::default(),
            copy_throttle: Throttle::new(config.copy_rate),
            send_throttle: Throttle::new(config.get_copy_send_rate()),
            deferred_bytes: Arc::new(Semaphore::new(MAX_DEFERRED_BYTES)),
            shared_copy_locks: Default::default(),
            context,
        })
    }

    pub fn create_target(&self, repository: &RepositoryId) -> Arc<TransferTarget> {
        Arc::new(TransferTarget {
            id: repository.clone(),
            objects: self.context.storage.open_objects(repository),
            cache_key: CacheKey::from_repository(repository),
            transfers: Transfers::default(),
            deferred_attachments: DeferredAttachments::new(self.deferred_bytes.clone()),
            gate: InsertionGate::default(),
            fork_permits: Semaphore::new(fork_objects::MAX_CONCURRENT_FORK_COUNT),
            staging_lock: Default::default(),
        })
    }

    /// Offers the pack of a push of `new_oids` to the replicas until the result is dropped.
    pub fn offer_pushed_pack(
        &self,
        repository: &RepositoryId,
        pack: &IndexedPack,
        new_oids: &[ObjectId],
    ) -> refquorum_git::Result<Arc<PushedPack>> {
        let id = PushedPackId(self.context.environment.generate_random());
        self.pushed_packs.register_pack(id, repository, pack, new_oids, &self.pack_limits.temporary_directory)
    }

    pub fn build_reader<'a>(&'a self, target: &'a TransferTarget) -> ObjectReader<'a> {
        ObjectReader::new(&*target.objects, &self.object_cache, target.cache_key)
    }

    /// Returns `source`, and the other voters of `group` that are about as near.
    pub(crate) fn list_pack_sources(&self, group: GroupId, source: NodeId) -> Vec<NodeId> {
        let get_round_trip = |node| self.context.transport.get_round_trip(node);
        let max_round_trip = get_round_trip(source).unwrap_or_default() + ROUND_TRIP_RESOLUTION;
        let mut sources = self.context.list_responsive_replicas(group);
        sources.retain(|node| *node != source && get_round_trip(*node) <= Some(max_round_trip));
        sources.insert(0, source);
        sources
    }

    /// Blocks until `copy_rate` permits `byte_count` more bytes, and the index has no long backlog.
    pub(crate) fn wait_for_copy_capacity(&self, byte_count: usize) {
        let storage = &self.context.storage;
        if byte_count > 0 {
            self.copy_throttle.consume_bytes(byte_count);
        }
        if storage.get_backlog_bytes() > MAX_COPY_BACKLOG_BYTES {
            // A failed storage ends the process.
            storage.block_until_indexed(storage.get_last_position()).ok();
        }
    }
}

pub(crate) fn start_jobs(transfer: &Arc<ObjectTransfer>) {
    transfer.context.spawn_job(repair::OBJECT_REPAIR_JOB, transfer, ObjectTransfer::repair_damaged_objects);
}
