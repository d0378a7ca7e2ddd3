//! The coordinator's side. Each stream reads the spool file at its own rate, so no peer delays the upload.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use http::Request;
use http_body_util::StreamBody;
use hyper::body::Frame;
use parking_lot::Mutex;
use refquorum_git::{IndexedPack, SpoolContent, SpooledPeerPack};
use refquorum_transport::ShortRequest;
use refquorum_transport::body::{box_body, create_full_body};
use refquorum_types::{NodeId, ObjectId, QUORUM_SIZE};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use super::{
    AnnounceStream, MAX_PART_SIZE, Message, PACK_STREAM_PATH, StreamConditions, StreamEnd, StreamId,
    StreamStart,
};
use crate::NodeContext;
use crate::encoding::encode_value;
use crate::environment::KEEPALIVE_INTERVAL;
use crate::object_transfer::{ObjectTransfer, TransferTarget};
use crate::rpc::{Rpc, RpcResult, read_value};

/// Bounds the connections and descriptors that slow uploads or one slow peer hold.
const MAX_STREAM_COUNT_PER_PEER: usize = 16;
/// The streams get new bytes in steps of at least this size.
const MIN_STEP_SIZE: u64 = 64 << 10;
/// Each step copies the checksums of the whole spool file, so it also adds at least this fraction of the file.
const MIN_STEP_DIVISOR: u64 = 64;
/// Bounds the time from the manifest to the response.
const COMPLETION_TIMEOUT: Duration = Duration::from_hours(2);

/// Has a permit for each further stream that a peer may get.
#[derive(Default)]
pub(crate) struct OutgoingStreams(Mutex<HashMap<NodeId, Arc<Semaphore>>>);

impl OutgoingStreams {
    fn try_acquire_permit(&self, peer: NodeId) -> Option<OwnedSemaphorePermit> {
        let create_permits = || Arc::new(Semaphore::new(MAX_STREAM_COUNT_PER_PEER));
        self.0.lock().entry(peer).or_insert_with(create_permits).clone().try_acquire_owned().ok()
    }
}

struct CompletePack {
    /// Its data starts with the uploaded bytes.
    content: SpooledPeerPack,
    end: StreamEnd,
}

/// What the streams of one pack may send.
#[derive(Clone, Default)]
struct Progress {
    upload: Option<SpoolContent>,
    pack: Option<Arc<CompletePack>>,
}

impl Progress {
    fn get_uploaded_size(&self) -> u64 {
        self.upload.as_ref().map_or(0, SpoolContent::get_size)
    }
}

/// The streams of one upload. They fail if this is dropped before they have a manifest, and continue otherwise.
pub struct PackStreams {
    transfer: Arc<ObjectTransfer>,
    pub(crate) start: StreamStart,
    progress: watch::Sender<Progress>,
    pack: OnceLock<Arc<CompletePack>>,
    /// Each becomes true once the peer has stored the pack, and closes at the end of its stream.
    outcomes: Vec<(NodeId, watch::Receiver<bool>)>,
}

impl ObjectTransfer {
    /// Starts a stream to each responsive replica with disk space once `confirmation` has returned true.
    /// Returns `None` if they and this node are no majority.
    pub(crate) fn start_pack_streams(
        self: &Arc<Self>,
        target: &TransferTarget,
        conditions: Option<StreamConditions>,
        confirmation: impl Future<Output = bool> + Send + 'static,
    ) -> Option<PackStreams> {
        let mut peers = self.context.list_responsive_replicas(target.id.group);
        peers.retain(|peer| self.find_low_disk(*peer).is_none());
        let acquire_permit = |peer| Some((peer, self.outgoing_streams.try_acquire_permit(peer)?));
        let permits: Vec<_> = peers.into_iter().filter_map(acquire_permit).collect();
        if 1 + permits.len() < QUORUM_SIZE {
            return None;
        }
        let start = StreamStart {
            id: StreamId(self.context.environment.generate_random()),
            repository: target.id.clone(),
            erasure_count: target.gate.get_erasure_count(),
            conditions,
        };
        let (progress, confirmation) = (watch::Sender::default(), confirmation.boxed().shared());
        let start_stream = |(peer, permit)| {
            let (context, start, confirmation) = (self.context.clone(), start.clone(), confirmation.clone());
            let (progress, (sender, outcome)) = (progress.subscribe(), watch::channel(false));
            self.context.spawn_task(async move {
                let _permit = permit;
                sender.send_replace(confirmation.await && run_stream(&context, peer, start, progress).await);
            });
            (peer, outcome)
        };
        let outcomes = permits.into_iter().map(start_stream).collect();
        Some(PackStreams { transfer: self.clone(), start, progress, pack: OnceLock::new(), outcomes })
    }
}

impl PackStreams {
    /// Lets the streams send `content`, which is the spool file so far.
    pub fn record_upload(&self, content: &SpoolContent) {
        let size = self.progress.borrow().get_uploaded_size();
        if content.get_size() >= size + MIN_STEP_SIZE.max(size / MIN_STEP_DIVISOR) {
            self.send_upload(content);
        }
    }

    pub(crate) fn send_upload(&self, content: &SpoolContent) {
        self.progress.send_modify(|progress| progress.upload = Some(content.clone()));
    }

    /// Returns whether the receivers confirm the request with their own barriers.
    pub(crate) fn has_conditions(&self) -> bool {
        self.start.conditions.is_some()
    }

    /// Encodes the manifest of `pack`, which is the validated upload, and sends nothing. Blocks.
    pub(crate) fn prepare_manifest(&self, pack: &IndexedPack, end: StreamEnd) -> refquorum_git::Result<()> {
        let content = SpooledPeerPack::from_pack(pack, &self.transfer.pack_limits.temporary_directory)?;
        self.pack.get_or_init(|| Arc::new(CompletePack { content, end }));
        Ok(())
    }

    /// Makes the peers store the pack. Returns false if no manifest is prepared. A second call has no effect.
    pub(crate) fn send_manifest(&self) -> bool {
        self.progress.send_modify(|progress| progress.pack = self.pack.get().cloned());
        self.pack.get().is_some()
    }

    /// Returns whether all `oids` are new ref values in the pack.
    pub(crate) fn has_tips(&self, oids: &[ObjectId]) -> bool {
        let tips: HashSet<_> = self.pack.get().iter().flat_map(|pack| &pack.end.tips).collect();
        oids.iter().all(|oid| tips.contains(oid))
    }

    /// Returns whether `peer` has stored the pack. Must follow [`Self::send_manifest`].
    pub(crate) async fn wait_for_outcome(&self, peer: NodeId) -> bool {
        let Some((_, outcome)) = self.outcomes.iter().find(|(other, _)| *other == peer) else { return false };
        outcome.clone().wait_for(|is_stored| *is_stored).await.is_ok()
    }
}

/// Returns whether `peer` has stored the pack.
async fn run_stream(
    context: &Arc<NodeContext>,
    peer: NodeId,
    start: StreamStart,
    mut progress: watch::Receiver<Progress>,
) -> bool {
    let (id, repository) = (start.id, start.repository.clone());
    let cursor = Cursor { context: context.clone(), progress: progress.clone(), offsets: Offsets::default() };
    let start = stream::iter([Ok(vec![Message::Start(start).encode_message()])]);
    let frames = start
        .chain(stream::try_unfold(cursor, Cursor::read_parts))
        .map_ok(|parts| stream::iter(parts.into_iter().map(|part| RpcResult::Ok(Frame::data(part)))))
        .try_flatten();
    let request = Request::post(PACK_STREAM_PATH).body(box_body(StreamBody::new(frames)));
    let send_stream = async { read_value(context.post_request(peer, request?).await?).await };
    // The Accept can overtake a stream, and would then make the peer fetch the same objects.
    let announce_stream = async {
        let pack = progress.wait_for(|progress| progress.pack.is_some()).await.ok()?.pack.clone()?;
        let body = create_full_body(encode_value(&AnnounceStream { id, tips: pack.end.tips.clone() }));
        let request = Request::post(AnnounceStream::PATH).extension(ShortRequest).body(body).ok()?;
        tokio::time::timeout(AnnounceStream::TIMEOUT, context.post_request(peer, request)).await.ok();
        tokio::time::sleep(COMPLETION_TIMEOUT).await;
        Some(Err(format!("no response within {COMPLETION_TIMEOUT:?}").into()))
    };
    let result: Option<RpcResult<bool>> = tokio::select! {
        biased;
        result = announce_stream => result,
        result = send_stream => Some(result),
    };
    // `None` means that the push has ended without a valid pack.
    if let Some(Err(error)) = &result {
        context.counters.failed_pack_streams.inc();
        tracing::debug!(?repository, %peer, %error, "cannot stream a pushed pack");
    }
    matches!(result, Some(Ok(true)))
}

/// The sent bytes of one stream.
#[derive(Clone, Copy, Default)]
struct Offsets {
    data: u64,
    manifest: u64,
    has_ended: bool,
}

/// Produces the body of one stream after its start.
struct Cursor {
    context: Arc<NodeContext>,
    progress: watch::Receiver<Progress>,
    offsets: Offsets,
}

impl Cursor {
    /// Waits for the next messages. Fails if the push ends without a manifest.
    async fn read_parts(mut self) -> RpcResult<Option<(Vec<Bytes>, Self)>> {
        let mut offsets = self.offsets;
        if offsets.has_ended {
            return Ok(None);
        }
        let has_bytes =
            |progress: &Progress| progress.pack.is_some() || progress.get_uploaded_size() > offsets.data;
        let wait = async { self.progress.wait_for(has_bytes).await.map(|progress| progress.clone()) };
        let Ok(progress) = tokio::time::timeout(KEEPALIVE_INTERVAL, wait).await else {
            return Ok(Some((vec![Message::Keepalive.encode_message()], self)));
        };
        let progress = progress?;
        let read_parts = move || offsets.read_parts(&progress).map(|parts| (parts, offsets));
        let (parts, offsets) = self.context.run_blocking(read_parts).await?;
        Ok(Some((parts, Self { offsets, ..self })))
    }
}

impl Offsets {
    /// Returns the messages for up to [`MAX_PART_SIZE`] further bytes. Blocks.
    fn read_parts(&mut self, progress: &Progress) -> io::Result<Vec<Bytes>> {
        let (mut parts, mut max_size) = (Vec::new(), MAX_PART_SIZE as u64);
        let data = match (&progress.pack, &progress.upload) {
            (Some(pack), _) => pack.content.read_data(self.data, max_size)?,
            (None, Some(upload)) => {
                upload.read_range(self.data..upload.get_size().min(self.data + max_size))?
            }
            (None, None) => Bytes::new(),
        };
        self.data += data.len() as u64;
        max_size -= data.len() as u64;
        if !data.is_empty() {
            parts.extend([Message::Data { size: data.len() as u32 }.encode_message(), data]);
        }
        if let Some(pack) = progress.pack.as_ref().filter(|_| max_size > 0) {
            let manifest = pack.content.read_manifest(self.manifest, max_size)?;
            self.manifest += manifest.len() as u64;
            self.has_ended = (manifest.len() as u64) < max_size;
            parts.extend([Message::Manifest { size: manifest.len() as u32 }.encode_message(), manifest]);
            parts.extend(self.has_ended.then(|| Message::End(pack.end.clone()).encode_message()));
        }
        Ok(parts)
    }
}
