//! Sends a pack that is too large for an Accept to the other replicas, while it is uploaded and validated.
//!
//! Each peer's stream reads the spool file at its own pace, so a slow peer delays neither the client nor the other peers.
//! A peer stores nothing without the manifest, which follows once this node has validated and stored the pack.

use std::fs::File;
use std::io::{self, BufRead, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashSet;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use parking_lot::Mutex;
use refquorum_git::pack_stream::{END_OF_SECTION, encode_chunk, read_manifest, read_section};
use refquorum_git::{Content, IndexedPack, PackData, Reservation, ShortagePolicy};
use refquorum_scheduler::{Phase, start_phase};
use refquorum_transport::Body;
use refquorum_transport::body::box_body;
use refquorum_types::{NodeId, ObjectId, QUORUM_SIZE, RepositoryId};
use tempfile::NamedTempFile;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::Instant;

use super::ObjectTransfer;
use super::fetch::{MAX_LOGGED_PACK_SIZE, PackRequest, Purpose};
use crate::encoding::{decode_value, encode_value};
use crate::environment::TaskHandle;
use crate::rpc::{RpcResult, read_value};
use crate::{Error, NodeContext, Result};

pub(crate) const PACK_STREAM_PATH: &str = "/pack-stream";
const CHUNK_SIZE: u64 = 256 << 10;
/// A stream occupies a thread of each peer for as long as the client takes. Further packs are sent after their validation.
const MAX_UPLOAD_STREAM_COUNT: usize = 16;
/// A peer with more unfinished streams gets no more of a pack once a majority has it, and catches up by fetches.
const MAX_LAGGING_STREAM_COUNT: usize = 16;
/// A peer's request for the objects can cross the response that reports their storage.
const DELIVERY_RETENTION: Duration = Duration::from_millis(200);

/// What the streams of one pack may send.
#[derive(Clone)]
struct Progress {
    data: Arc<Content>,
    uploaded_size: u64,
    is_upload_complete: bool,
    /// Once it is set, `data` has its final size.
    manifest: Option<Arc<Content>>,
}

/// The stream of one stored pack to one peer.
#[derive(Clone)]
struct Delivery {
    peer: NodeId,
    repository: RepositoryId,
    tips: Arc<HashSet<ObjectId>>,
    outcome: Outcome,
}

/// Becomes true when the peer has stored the pack, and closes when the stream has ended.
type Outcome = watch::Receiver<bool>;

pub(crate) struct PackStreams {
    upload_permits: Arc<Semaphore>,
    deliveries: Mutex<Vec<Delivery>>,
}

impl Default for PackStreams {
    fn default() -> Self {
        Self {
            upload_permits: Arc::new(Semaphore::new(MAX_UPLOAD_STREAM_COUNT)),
            deliveries: Mutex::default(),
        }
    }
}

impl PackStreams {
    /// Waits for the streams that carry wants of `request` to `peer`, and makes haves of those that arrive.
    pub async fn omit_streamed_wants(&self, peer: NodeId, request: &mut PackRequest) {
        let is_relevant = |delivery: &&Delivery| {
            (delivery.peer, &delivery.repository) == (peer, &request.repository)
                && request.wants.iter().any(|oid| delivery.tips.contains(oid))
        };
        let deliveries: Vec<_> = self.deliveries.lock().iter().filter(is_relevant).cloned().collect();
        for Delivery { tips, outcome, .. } in deliveries {
            if wait_until_stored(outcome).await {
                request.haves.extend(request.wants.extract_if(.., |oid| tips.contains(oid)));
            }
        }
    }

    fn count_unfinished(&self, peer: NodeId) -> usize {
        let deliveries = self.deliveries.lock();
        deliveries.iter().filter(|delivery| delivery.peer == peer && !*delivery.outcome.borrow()).count()
    }
}

async fn wait_until_stored(mut outcome: Outcome) -> bool {
    outcome.wait_for(|is_stored| *is_stored).await.is_ok()
}

/// The streams of one pack. They fail if it is dropped before [`Self::finish_pack`].
pub struct PackStream {
    transfer: Arc<ObjectTransfer>,
    repository: RepositoryId,
    progress: watch::Sender<Progress>,
    outcomes: Vec<(NodeId, Outcome)>,
    upload_permit: Option<OwnedSemaphorePermit>,
}

/// A validated pack in the form in which it is sent.
pub(crate) struct StreamedPack {
    pub data: Content,
    pub manifest: Content,
    /// The new ref values that are in the pack.
    pub tips: HashSet<ObjectId>,
}

impl PackStream {
    /// Starts to send `file`, which an upload is about to fill. Returns `None` while too many uploads are streamed.
    pub(crate) fn start_upload(
        transfer: &Arc<ObjectTransfer>,
        repository: &RepositoryId,
        file: File,
    ) -> Option<Self> {
        let upload_permit = Some(transfer.pack_streams.upload_permits.clone().try_acquire_owned().ok()?);
        let mut stream =
            Self { upload_permit, ..Self::new(transfer, repository, Content::File { file, size: 0 }) };
        stream.start_missing_streams();
        Some(stream)
    }

    /// The streams start with [`Self::finish_pack`].
    pub(crate) fn from_repository(transfer: &Arc<ObjectTransfer>, repository: &RepositoryId) -> Self {
        Self::new(transfer, repository, Content::Memory(Bytes::new()))
    }

    fn new(transfer: &Arc<ObjectTransfer>, repository: &RepositoryId, data: Content) -> Self {
        let progress =
            Progress { data: data.into(), uploaded_size: 0, is_upload_complete: false, manifest: None };
        Self {
            transfer: transfer.clone(),
            repository: repository.clone(),
            progress: watch::Sender::new(progress),
            outcomes: Vec::new(),
            upload_permit: None,
        }
    }

    pub(crate) fn get_repository(&self) -> &RepositoryId {
        &self.repository
    }

    /// Reports that the file has the first `size` bytes of the upload.
    pub fn set_uploaded_size(&self, size: u64) {
        self.progress.send_modify(|progress| progress.uploaded_size = size);
    }

    /// Lets the peers sync their copies while this node validates the pack.
    pub fn end_upload(&mut self) {
        self.upload_permit = None;
        self.progress.send_modify(|progress| progress.is_upload_complete = true);
    }

    /// Starts a stream to each responsive replica that has none, or whose stream has failed.
    fn start_missing_streams(&mut self) {
        self.outcomes.retain(|(_, outcome)| outcome.has_changed().is_ok());
        for peer in self.transfer.context.list_responsive_replicas(self.repository.group) {
            if self.outcomes.iter().all(|(other, _)| *other != peer) {
                let (sender, outcome) = watch::channel(false);
                let (transfer, repository) = (self.transfer.clone(), self.repository.clone());
                self.transfer.context.spawn_task(transfer.send_pack(
                    peer,
                    repository,
                    self.progress.subscribe(),
                    sender,
                ));
                self.outcomes.push((peer, outcome));
            }
        }
    }

    /// Sends the rest of `pack`, which this node has stored, and waits until a majority has it.
    /// The transaction that follows is then undecided, and blocks readers, for one round trip only.
    pub(crate) async fn finish_pack(mut self, pack: StreamedPack) -> Result<()> {
        let _timer = start_phase(Phase::PeerTransfer);
        let (started_at, tips) = (Instant::now(), Arc::new(pack.tips));
        self.progress.send_modify(|progress| {
            (progress.data, progress.manifest) = (pack.data.into(), Some(pack.manifest.into()));
            progress.is_upload_complete = true;
        });
        self.start_missing_streams();
        let build_delivery = |(peer, outcome): &(NodeId, Outcome)| Delivery {
            peer: *peer,
            repository: self.repository.clone(),
            tips: tips.clone(),
            outcome: outcome.clone(),
        };
        self.transfer.pack_streams.deliveries.lock().extend(self.outcomes.iter().map(build_delivery));

        let wait_for_peer = |(_, outcome): &(NodeId, Outcome)| wait_until_stored(outcome.clone());
        let mut results: FuturesUnordered<_> = self.outcomes.iter().map(wait_for_peer).collect();
        let mut copy_count = 1;
        while copy_count < QUORUM_SIZE {
            let build_error = || {
                Error::NoQuorum(format!(
                    "{copy_count} of the required {QUORUM_SIZE} replicas stored the pack"
                ))
            };
            copy_count += usize::from(results.next().await.ok_or_else(build_error)?);
        }
        // A replica that is still receiving at the commit has to delay or proxy its reads of the ref.
        let timeout = started_at.elapsed() / 2;
        let can_respond = |(peer, _): &&(NodeId, Outcome)| {
            self.transfer
                .context
                .transport
                .get_round_trip(*peer)
                .is_some_and(|round_trip| round_trip < timeout)
        };
        let results: FuturesUnordered<_> =
            self.outcomes.iter().filter(can_respond).map(wait_for_peer).collect();
        tokio::time::timeout(timeout, results.count()).await.ok();
        Ok(())
    }
}

/// The part of the stream that a sender has reached.
#[derive(Clone, Copy)]
enum Part {
    Upload,
    Appendix,
    Manifest,
}

/// Produces the body of one stream.
struct BodyCursor {
    context: Arc<NodeContext>,
    progress: watch::Receiver<Progress>,
    part: Part,
    offset: u64,
}

impl BodyCursor {
    /// Waits for the next bytes. Fails if the push ends before the manifest exists.
    async fn read_next(mut self) -> RpcResult<Option<(Bytes, Self)>> {
        let (part, start) = (self.part, self.offset);
        let has_bytes = |progress: &Progress| match part {
            Part::Upload => progress.is_upload_complete || progress.uploaded_size > start,
            Part::Appendix | Part::Manifest => progress.manifest.is_some(),
        };
        let Progress { data, uploaded_size, manifest, .. } = self.progress.wait_for(has_bytes).await?.clone();
        let (size, content) = match (part, manifest) {
            (Part::Manifest, Some(manifest)) => (manifest.get_size(), manifest),
            (Part::Appendix, _) => (data.get_size(), data),
            _ => (uploaded_size, data),
        };
        if start == size {
            (self.part, self.offset) = match part {
                Part::Upload => (Part::Appendix, start),
                Part::Appendix => (Part::Manifest, 0),
                Part::Manifest => return Ok(None),
            };
            return Ok(Some((Bytes::from_static(&END_OF_SECTION), self)));
        }
        self.offset = size.min(start + CHUNK_SIZE);
        let range = start..self.offset;
        let read_bytes = move || match part {
            Part::Manifest => content.read_range(range),
            Part::Upload | Part::Appendix => Ok(encode_chunk(&content.read_range(range)?).into()),
        };
        Ok(Some((self.context.run_blocking(read_bytes).await?, self)))
    }
}

/// A pack that a peer has streamed, and the memory of its manifest.
pub(crate) struct ReceivedPack {
    pub repository: RepositoryId,
    pub pack: IndexedPack,
    pub reservation: Reservation,
}

impl ObjectTransfer {
    async fn send_pack(
        self: Arc<Self>,
        peer: NodeId,
        repository: RepositoryId,
        mut progress: watch::Receiver<Progress>,
        outcome: watch::Sender<bool>,
    ) {
        let header = [&encode_chunk(&encode_value(&repository))[..], &END_OF_SECTION].concat();
        let cursor = BodyCursor {
            context: self.context.clone(),
            progress: progress.clone(),
            part: Part::Upload,
            offset: 0,
        };
        let chunks =
            stream::iter([Ok(header.into())]).chain(stream::try_unfold(cursor, BodyCursor::read_next));
        let send_body = async {
            let body = box_body(StreamBody::new(chunks.map_ok(Frame::data)));
            read_value::<()>(self.context.post_body(peer, PACK_STREAM_PATH, body).await?).await
        };
        let wait_for_cancellation = async {
            while progress.changed().await.is_ok() {}
            let is_stored_locally = progress.borrow().manifest.is_some();
            if is_stored_locally && self.pack_streams.count_unfinished(peer) <= MAX_LAGGING_STREAM_COUNT {
                std::future::pending().await
            }
        };
        let result = tokio::select! {
            biased;
            () = wait_for_cancellation => None,
            result = send_body => Some(result),
        };
        match result {
            Some(Ok(())) => {
                outcome.send_replace(true);
                // The channel stays open until the push has counted this peer.
                while progress.changed().await.is_ok() {}
                tokio::time::sleep(DELIVERY_RETENTION).await;
            }
            Some(Err(error)) => tracing::warn!(?repository, %peer, %error, "cannot stream a pushed pack"),
            None => {}
        }
        drop(outcome);
        self.pack_streams.deliveries.lock().retain(|delivery| delivery.outcome.has_changed().is_ok());
    }

    /// Reads the stream of a peer into a spool file.
    pub(crate) fn receive_pack_stream(self: &Arc<Self>, body: Body) -> TaskHandle<RpcResult<ReceivedPack>> {
        let (transfer, (sender, result)) = (self.clone(), TaskHandle::create_channel());
        let read_stream = move |input: &mut dyn BufRead| _ = sender.send(transfer.read_pack_stream(input));
        self.context.environment.consume_body(body, Box::new(read_stream));
        result
    }

    fn read_pack_stream(&self, input: impl BufRead) -> RpcResult<ReceivedPack> {
        let (input, mut header) = (&mut self.meter_reader(input, Purpose::CatchUp), Vec::new());
        read_section(input, &mut header)?;
        let file = self.context.create_spool_file()?;
        let mut output = BufWriter::with_capacity(CHUNK_SIZE as usize, file.as_file());
        for _ in [Part::Upload, Part::Appendix] {
            read_section(input, &mut output)?;
            output.flush()?;
            self.write_back_pack(file.as_file())?;
        }
        drop(output);
        let reservation = self.context.memory_budget.create_reservation(ShortagePolicy::WaitOrExceed);
        let pack = read_manifest(input, load_if_logged(file, &reservation)?, &reservation)?;
        Ok(ReceivedPack { repository: decode_value(&header)?, pack, reservation })
    }

    /// Writes a spool file to the disk unless its bytes will go into the log. Blocks.
    pub(crate) fn write_back_pack(&self, file: &File) -> io::Result<()> {
        match file.metadata()?.len() > MAX_LOGGED_PACK_SIZE as u64 {
            true => self.context.storage.write_back_spool_file(file),
            false => Ok(()),
        }
    }
}

/// Returns the bytes of `file` if they are few enough for the log, and else the file. Blocks.
pub(crate) fn load_if_logged(
    file: NamedTempFile,
    reservation: &Reservation,
) -> refquorum_git::Result<PackData> {
    let size = file.as_file().metadata()?.len() as usize;
    if size > MAX_LOGGED_PACK_SIZE {
        return Ok(PackData::File(file));
    }
    reservation.charge_bytes(size)?;
    Ok(PackData::Memory(std::fs::read(file)?.into()))
}
