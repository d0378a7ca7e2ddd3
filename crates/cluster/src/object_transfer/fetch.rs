//! Fetches objects from another replica: for large pushes, missed attachments, catch-up and seat copies.

use std::cell::Cell;
use std::io::{self, BufRead, Write};
use std::sync::Arc;

use foldhash::HashMap;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use refquorum_git::{
    CacheKey, IndexedPack, ObjectCache, ObjectReader, Reservation, ShortagePolicy, charge_peer_pack,
    list_history, read_peer_pack, write_peer_pack, write_scanned_peer_pack,
};
use refquorum_storage::{Pin, SpaceUse};
use refquorum_transport::Body;
use refquorum_types::{ClusterVersion, NodeId, ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use super::attachment::retry_attachments;
use super::pushed_pack::{PUSHED_PACK_PATH, PushedPack, PushedPackId};
use super::throttle::MeteredReader;
use super::{ObjectTransfer, TransferTarget};
use crate::NodeContext;
use crate::environment::TaskHandle;
use crate::rpc::{RpcResult, read_value};

pub(crate) const PACK_PATH: &str = "/pack";
/// Requests of one fetch that are in progress at once. Each occupies a thread on both nodes.
pub(crate) const MAX_PARALLEL_REQUEST_COUNT: usize = 8;
/// Fetches from one source that are in progress at once, so that a slow link takes bounded resources of the source.
const MAX_FETCH_COUNT_PER_SOURCE: usize = 32;
/// A fetch of at most this many commits needs one round trip.
const MAX_SHORT_HISTORY_LENGTH: usize = 16;
/// A scan of the store replaces the walk of a history if it visits at most this many objects per commit.
const MAX_SCANNED_OBJECTS_PER_NODE: u64 = 64;
/// A pack up to this size shares the next sync of the log. A larger one needs two syncs for its own file.
pub(super) const MAX_LOGGED_PACK_SIZE: usize = 512 << 10;
/// A fetch pauses while the index is this far behind the log.
const MAX_BACKLOG_BYTES: u64 = 32 << 20;
/// More oids are looked up on a blocking thread.
const MAX_INLINE_PIN_COUNT: usize = 64;

/// The objects that a replica is fetching. The channel of each closes when its fetch ends.
#[derive(Default)]
pub(crate) struct Transfers(Mutex<HashMap<ObjectId, watch::Receiver<()>>>);

impl Transfers {
    /// Makes the fetches of `oids` wait until the channel of `transfer` closes.
    pub(super) fn register_transfer(&self, oids: &[ObjectId], transfer: &watch::Receiver<()>) {
        if transfer.has_changed().is_ok() {
            self.0.lock().extend(oids.iter().map(|oid| (*oid, transfer.clone())));
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// A voter needs the objects, and clients may be waiting.
    CatchUp,
    /// A seat copy, which counts against `copy_rate` if `is_throttled`.
    Copy { is_throttled: bool },
}

/// What the requester of a pack knows about its haves.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Boundary {
    /// The requester lacks every commit between the wants and the haves.
    Exact,
    /// The requester lacks the whole history of the wants, which has `node_count` commits and tags.
    Empty { node_count: usize },
    /// The pack is empty unless a short history, or a push in progress, leads from the wants to the haves.
    Guessed,
    /// The pack omits what the haves reach, and has any size.
    Unknown,
}

/// Asks for a pack of those of `wants` that the receiver has.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PackRequest {
    pub repository: RepositoryId,
    pub wants: Vec<ObjectId>,
    pub haves: Vec<ObjectId>,
    pub boundary: Boundary,
    /// Whether the stream counts against the `copy_send_rate` of its source.
    #[serde(with = "refquorum_types::added_field")]
    pub is_throttled: bool,
}

impl PackRequest {
    /// Blocks.
    pub fn write_response(
        self,
        context: &NodeContext,
        cache: &ObjectCache,
        output: &mut dyn Write,
    ) -> RpcResult<()> {
        let Self { repository, mut wants, mut haves, boundary, .. } = self;
        let reservation = context.memory_budget.create_reservation(ShortagePolicy::WaitOrExceed);
        let storage = &context.storage;
        let objects = storage.open_objects(&repository);
        let pin = objects.pin_objects(&[&wants[..], &haves].concat())?;
        let absent: foldhash::HashSet<_> = pin.get_missing().iter().collect();
        let is_empty_replica = haves.is_empty();
        wants.retain(|oid| !absent.contains(oid));
        haves.retain(|oid| !absent.contains(oid));
        let reader = ObjectReader::new(&*objects, cache, CacheKey::from_repository(&repository))
            .with_reservation(&reservation);
        if let Boundary::Empty { node_count } = boundary
            && (cache.min_inventory_object_count..=node_count as u64 * MAX_SCANNED_OBJECTS_PER_NODE)
                .contains(&storage.get_object_usage(&repository)?.object_count)
            // A scan sees only the young tier.
            && objects.offer_packs()?.is_empty()
        {
            return Ok(write_scanned_peer_pack(&reader, &wants, output)?);
        }
        if matches!(boundary, Boundary::Guessed) {
            let nodes = list_history(&reader, &wants, &haves, usize::MAX, MAX_SHORT_HISTORY_LENGTH + 1)?;
            let has_root = nodes.iter().any(|node| node.links.is_empty());
            if nodes.len() > MAX_SHORT_HISTORY_LENGTH || (has_root && !is_empty_replica) {
                wants.clear();
            }
        }
        Ok(write_peer_pack(&reader, &wants, &haves, !matches!(boundary, Boundary::Unknown), output)?)
    }
}

impl ObjectTransfer {
    /// Waits for the permit that a call of [`Self::fetch_and_pin`] needs.
    pub(crate) async fn wait_for_fetch_permit(&self, source: NodeId) -> OwnedSemaphorePermit {
        let create_permits = || Arc::new(Semaphore::new(MAX_FETCH_COUNT_PER_SOURCE));
        let permits = self.fetch_permits.lock().entry(source).or_insert_with(create_permits).clone();
        permits.acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Fetches from `source` those of `wants` that are absent, and pins those that are present afterwards.
    /// `haves` are likely ancestors. With `is_push`, `source` may still have the pushed pack.
    pub(crate) async fn fetch_and_pin(
        self: &Arc<Self>,
        target: &Arc<TransferTarget>,
        source: NodeId,
        wants: Vec<ObjectId>,
        haves: Vec<ObjectId>,
        is_push: bool,
    ) -> RpcResult<Pin> {
        let _permit = target.gate.acquire_permit()?;
        let fetch = async {
            let initial_pin = self.pin_objects(target, wants.clone()).await?;
            let (own_fetch, receiver) = watch::channel(());
            let (mut own_wants, mut other_fetches) = (Vec::new(), Vec::new());
            for oid in initial_pin.get_missing() {
                let mut transfers = target.transfers.0.lock();
                match transfers.get(oid).filter(|other| other.has_changed().is_ok()) {
                    Some(other) => other_fetches.push(other.clone()),
                    None => {
                        transfers.insert(*oid, receiver.clone());
                        own_wants.push(*oid);
                    }
                }
            }
            let result = if own_wants.is_empty() {
                Ok(())
            } else {
                self.fetch_absent_objects(target, source, own_wants, haves, is_push).await
            };
            self.finish_transfer(target, own_fetch, result).await?;
            for mut other in other_fetches {
                other.changed().await.ok();
            }
            let pin = self.pin_objects(target, wants.clone()).await?;
            self.trace_damage(target, wants).await?;
            RpcResult::Ok(pin)
        };
        fetch.await.inspect_err(|error| self.report_failed_fetch(target, source, error))
    }

    /// Inserts the pack `id` of a push of `wants` that `source` coordinates, even if they are present, and returns
    /// a pin of `wants` from before the insertion. After the end of the push, `source` generates a pack from `haves` instead.
    pub(crate) async fn pull_pushed_pack(
        self: &Arc<Self>,
        target: &Arc<TransferTarget>,
        source: NodeId,
        id: PushedPackId,
        wants: Vec<ObjectId>,
        haves: Vec<ObjectId>,
    ) -> RpcResult<Pin> {
        let tips = wants.clone();
        let download_pack = |haves| async move {
            let request = PackRequest {
                repository: target.id.clone(),
                wants,
                haves,
                boundary: Boundary::Guessed,
                is_throttled: false,
            };
            let body = self.context.request_stream(source, PUSHED_PACK_PATH, &(id, request)).await?;
            self.download_peer_pack(body, Purpose::CatchUp).await
        };
        self.insert_pushed_pack(target, source, watch::Sender::default(), tips, haves, download_pack).await
    }

    /// Inserts the pack of a push of `wants`, after its missing prerequisites, and returns a pin of `wants` from before
    /// the insertion. `read_pack` gets the stored `haves`. Other fetches of `wants` wait for `own_fetch`.
    pub(super) async fn insert_pushed_pack<F: Future<Output = RpcResult<(IndexedPack, Reservation)>>>(
        self: &Arc<Self>,
        target: &Arc<TransferTarget>,
        source: NodeId,
        own_fetch: watch::Sender<()>,
        wants: Vec<ObjectId>,
        mut haves: Vec<ObjectId>,
        read_pack: impl FnOnce(Vec<ObjectId>) -> F,
    ) -> RpcResult<Pin> {
        let _permit = target.gate.acquire_permit()?;
        let _haves_pin = self.retain_stored_objects(target, &mut haves).await?;
        let pin = self.pin_objects(target, wants).await?;
        target.transfers.register_transfer(pin.get_missing(), &own_fetch.subscribe());
        let pull = async {
            self.wait_for_pack_capacity(&target.id).await?;
            let (pack, _reservation) = read_pack(haves.clone()).await?;
            let prerequisites = self.pin_objects(target, pack.manifest.prerequisites.clone()).await?;
            if !prerequisites.is_complete() {
                self.fetch_absent_objects(target, source, prerequisites.get_missing().to_vec(), haves, true)
                    .await?;
            }
            let objects = target.objects.clone();
            Ok(self.context.run_blocking(move || objects.insert_pack(pack).map(drop)).await?)
        };
        let result = self.finish_transfer(target, own_fetch, pull.await).await;
        result.map(|()| pin).inspect_err(|error| self.report_failed_fetch(target, source, error))
    }

    /// Wakes the fetches that wait for `own_fetch`. After a success, stores the attachments that it has made complete.
    pub(super) async fn finish_transfer(
        &self,
        target: &Arc<TransferTarget>,
        own_fetch: watch::Sender<()>,
        result: RpcResult<()>,
    ) -> RpcResult<()> {
        drop(own_fetch);
        target.transfers.0.lock().retain(|_, fetch| fetch.has_changed().is_ok());
        result?;
        if !target.deferred_attachments.is_empty() {
            let target = target.clone();
            self.context.run_blocking(move || retry_attachments(&target)).await;
        }
        Ok(())
    }

    fn report_failed_fetch(&self, target: &TransferTarget, source: NodeId, error: &dyn std::fmt::Display) {
        self.context.counters.failed_fetches.inc();
        tracing::warn!(repository = ?target.id, %source, %error, "cannot fetch objects");
    }

    /// Pins those of `oids` that are present, on a blocking thread if they are many.
    pub(crate) async fn pin_objects(&self, target: &TransferTarget, oids: Vec<ObjectId>) -> io::Result<Pin> {
        if oids.len() <= MAX_INLINE_PIN_COUNT {
            return target.objects.pin_objects(&oids);
        }
        let objects = target.objects.clone();
        self.context.run_blocking(move || objects.pin_objects(&oids)).await
    }

    /// Removes the absent objects from `oids`, and pins the others.
    async fn retain_stored_objects(
        &self,
        target: &TransferTarget,
        oids: &mut Vec<ObjectId>,
    ) -> io::Result<Pin> {
        let pin = self.pin_objects(target, oids.clone()).await?;
        let absent_oids: foldhash::HashSet<_> = pin.get_missing().iter().collect();
        oids.retain(|oid| !absent_oids.contains(oid));
        Ok(pin)
    }

    /// Fetches those of the absent `wants` that `source` has. The caller pins them.
    async fn fetch_absent_objects(
        self: &Arc<Self>,
        target: &Arc<TransferTarget>,
        source: NodeId,
        mut wants: Vec<ObjectId>,
        mut haves: Vec<ObjectId>,
        is_push: bool,
    ) -> RpcResult<()> {
        let _haves_pin = self.retain_stored_objects(target, &mut haves).await?;
        let build_request = |wants, haves, boundary| PackRequest {
            repository: target.id.clone(),
            wants,
            haves,
            boundary,
            is_throttled: false,
        };
        // A request without haves would also get the objects of the packs that a fork has just linked.
        let needs_plan = haves.is_empty() && target.objects.has_packs()?;
        if !needs_plan && (is_push || wants.len() <= MAX_SHORT_HISTORY_LENGTH) {
            let request =
                self.request_pack(source, build_request(wants.clone(), haves.clone(), Boundary::Guessed));
            // A replica runs one fetch for its votes at a time, so it does not wait for a peer that has stopped.
            let body = tokio::select! {
                biased;
                body = request => body?,
                false = self.context.probe_after_delay(source), if !is_push => return Err("the peer does not answer".into()),
            };
            self.store_fetched_pack(target, body, Vec::new(), Purpose::CatchUp).await?;
            wants = self.pin_objects(target, wants).await?.get_missing().to_vec();
            if wants.is_empty() {
                return Ok(());
            }
        }
        self.fetch_history(target, source, &wants, haves, Purpose::CatchUp).await
    }

    /// Fetches in parallel those of the absent `wants` that `source` has. The caller pins them.
    /// `haves` are likely ancestors. A failure keeps the complete packs, so the next call continues after them.
    pub(crate) async fn fetch_history(
        self: &Arc<Self>,
        target: &Arc<TransferTarget>,
        source: NodeId,
        wants: &[ObjectId],
        mut haves: Vec<ObjectId>,
        purpose: Purpose,
    ) -> RpcResult<()> {
        let _haves_pin = self.retain_stored_objects(target, &mut haves).await?;
        let (packs, _pins) = self.plan_packs(target, source, wants, &haves).await?;
        let sources = match purpose {
            Purpose::CatchUp => vec![source],
            Purpose::Copy { .. } => self.list_pack_sources(target.id.group, source),
        };
        let is_throttled = matches!(purpose, Purpose::Copy { is_throttled: true })
            && self.context.has_version(ClusterVersion::V7);
        // The channel of each pack closes when its fetch ends.
        let (senders, receivers): (Vec<_>, Vec<_>) = packs.iter().map(|_| watch::channel(())).unzip();
        let assignments = packs.into_iter().zip(senders).enumerate();
        let fetches = stream::iter(assignments).map(|(pack_index, (pack, sender))| {
            let dependencies: Vec<_> =
                pack.dependencies.iter().map(|index| receivers[*index].clone()).collect();
            let assigned_source = sources[pack_index % sources.len()];
            async move {
                let boundary = match pack.boundary.is_empty() {
                    true => Boundary::Empty { node_count: pack.node_count },
                    false => Boundary::Exact,
                };
                let fetch_pack = |node, wants| {
                    let (repository, haves) = (target.id.clone(), pack.boundary.clone());
                    self.request_pack(node, PackRequest { repository, wants, haves, boundary, is_throttled })
                        .and_then(|body| self.store_fetched_pack(target, body, dependencies.clone(), purpose))
                };
                let mut wants = pack.wants.clone();
                // Only `source` is known to have the wants, so it sends those that another replica does not.
                if assigned_source != source && fetch_pack(assigned_source, wants.clone()).await.is_ok() {
                    wants = self.pin_objects(target, wants).await?.get_missing().to_vec();
                }
                if !wants.is_empty() {
                    fetch_pack(source, wants).await?;
                }
                drop(sender);
                RpcResult::Ok(())
            }
        });
        fetches.buffer_unordered(MAX_PARALLEL_REQUEST_COUNT).try_collect().await
    }

    async fn request_pack(&self, source: NodeId, request: PackRequest) -> RpcResult<Body> {
        self.wait_for_pack_capacity(&request.repository).await?;
        self.context.request_stream(source, PACK_PATH, &request).await
    }

    /// Fails without disk space for `repository`, and waits for a long backlog of the index.
    async fn wait_for_pack_capacity(&self, repository: &RepositoryId) -> io::Result<()> {
        let storage = &self.context.storage;
        let get_use = |growth_bytes| SpaceUse::ReplicatedObjects { growth_bytes };
        storage.open_objects(repository).check_growth(storage.get_disk_space(), 0, 0, get_use)?;
        if storage.get_backlog_bytes() > MAX_BACKLOG_BYTES {
            storage.wait_until_indexed(storage.get_last_position()).await;
        }
        Ok(())
    }

    /// Downloads a pack, and stores it once the channels of `dependencies` have closed.
    async fn store_fetched_pack(
        self: &Arc<Self>,
        target: &Arc<TransferTarget>,
        body: Body,
        dependencies: Vec<watch::Receiver<()>>,
        purpose: Purpose,
    ) -> RpcResult<()> {
        let ((pack, _reservation), objects) =
            (self.download_peer_pack(body, purpose).await?, target.objects.clone());
        for mut dependency in dependencies {
            dependency.changed().await.ok();
        }
        Ok(self.context.run_blocking(move || objects.insert_pack(pack).map(drop)).await?)
    }

    /// Also returns the reservation of the pack's memory.
    async fn download_peer_pack(
        self: &Arc<Self>,
        body: Body,
        purpose: Purpose,
    ) -> RpcResult<(IndexedPack, Reservation)> {
        let (transfer, (sender, pack)) = (self.clone(), TaskHandle::create_channel());
        let reservation = self.context.memory_budget.create_reservation(ShortagePolicy::WaitOrExceed);
        let receive_pack = move |reader: &mut dyn BufRead| {
            let pack = transfer.receive_pack(charge_peer_pack(reader, &reservation)?, purpose)?;
            RpcResult::Ok((pack, reservation))
        };
        self.context
            .environment
            .consume_body(body, Box::new(move |reader| _ = sender.send(receive_pack(reader))));
        pack.await
    }

    /// Applies `copy_rate` and the disk reserve to the bytes of `reader`.
    pub(super) fn meter_reader(&self, reader: impl BufRead, purpose: Purpose) -> impl BufRead {
        let received_bytes = Cell::new(0);
        let record_bytes = move |byte_count| {
            if let Purpose::Copy { is_throttled } = purpose {
                self.context.counters.copied_bytes.inc_by(byte_count as u64);
                self.wait_for_copy_capacity(if is_throttled { byte_count } else { 0 });
            }
            received_bytes.update(|total| total + byte_count as u64);
            let space_use = SpaceUse::ReplicatedObjects { growth_bytes: received_bytes.get() };
            self.context.storage.check_write(byte_count as u64, space_use)
        };
        MeteredReader::new(reader, record_bytes)
    }

    /// Reads a peer pack. Blocks.
    pub(crate) fn receive_pack(&self, reader: impl BufRead, purpose: Purpose) -> RpcResult<IndexedPack> {
        let reader = self.meter_reader(reader, purpose);
        let pack = read_peer_pack(reader, MAX_LOGGED_PACK_SIZE, &self.pack_limits.temporary_directory)?;
        self.context.counters.fetched_packs.inc();
        self.context
            .counters
            .fetched_bytes
            .inc_by(pack.manifest.entries.iter().map(|entry| entry.header.compressed_size).sum());
        Ok(pack)
    }

    pub(super) async fn serve_pack(self: Arc<Self>, body: Body) -> RpcResult<Body> {
        let request: PackRequest = read_value(body).await?;
        let pack = self.pushed_packs.find_pack(|pack| pack.satisfies_request(&request));
        Ok(self.produce_pack(pack, request))
    }

    pub(super) async fn serve_pushed_pack(self: Arc<Self>, body: Body) -> RpcResult<Body> {
        let (id, request): (PushedPackId, PackRequest) = read_value(body).await?;
        let pack = self.pushed_packs.find_pack(|pack| pack.id == id && pack.repository == request.repository);
        Ok(self.produce_pack(pack, request))
    }

    fn produce_pack(self: Arc<Self>, pushed_pack: Option<Arc<PushedPack>>, request: PackRequest) -> Body {
        let (environment, repository) = (self.context.environment.clone(), request.repository.clone());
        environment.produce_body(Box::new(move |writer| {
            let result = match pushed_pack {
                Some(pack) => pack.data.write_pack(writer).map_err(Into::into),
                None if request.is_throttled => request.write_response(
                    &self.context,
                    &self.object_cache,
                    &mut self.send_throttle.limit_writer(writer),
                ),
                None => request.write_response(&self.context, &self.object_cache, writer),
            };
            result
                .inspect_err(|error| tracing::warn!(?repository, %error, "cannot send objects to a peer"))
                .is_ok()
        }))
    }
}
