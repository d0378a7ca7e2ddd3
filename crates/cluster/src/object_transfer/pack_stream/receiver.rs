//! A peer's side. A stream holds no thread while it waits, and an erasure or a shutdown ends it.

use std::io::{self, Write};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::HashMap;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use refquorum_git::{
    Content, IndexedPack, PackData, Reservation, ShortagePolicy, SpoolFile, charge_peer_pack,
};
use refquorum_storage::{Pin, SpaceUse, SpoolWriteback};
use refquorum_transport::Body;
use refquorum_types::{NodeId, ObjectId};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use super::{MAX_PART_SIZE, Message, StreamConditions, StreamEnd, StreamId, StreamStart};
use crate::NodeContext;
use crate::encoding::decode_value;
use crate::environment::TRANSFER_IDLE_TIMEOUT;
use crate::object_transfer::fetch::MAX_LOGGED_PACK_SIZE;
use crate::object_transfer::insertion_gate::InsertionPermit;
use crate::object_transfer::{ObjectTransfer, TransferTarget};
use crate::rpc::{Rpc, RpcResult};

/// Bounds the streams that a node receives at once, and so their memory and descriptors.
const MAX_STREAM_COUNT: usize = 64;
/// Bounds the bytes of all streams that a node has received and not stored yet.
const MAX_TOTAL_SIZE: usize = 4 << 30;

/// The channel closes at the end of the stream.
type StreamEntry = (Weak<TransferTarget>, watch::Receiver<()>);

pub(crate) struct IncomingStreams {
    by_id: Mutex<HashMap<StreamId, StreamEntry>>,
    /// Has one permit for each byte that streams may still take.
    capacity: Arc<Semaphore>,
    is_cancelled: watch::Sender<bool>,
}

impl Default for IncomingStreams {
    fn default() -> Self {
        Self {
            by_id: Mutex::default(),
            capacity: Arc::new(Semaphore::new(MAX_TOTAL_SIZE)),
            is_cancelled: watch::Sender::default(),
        }
    }
}

impl IncomingStreams {
    /// Counts the stream until the result is dropped.
    fn register_stream(&self, id: StreamId, target: &Arc<TransferTarget>) -> RpcResult<watch::Sender<()>> {
        let (mut by_id, (sender, receiver)) = (self.by_id.lock(), watch::channel(()));
        by_id.retain(|_, (_, stream)| stream.has_changed().is_ok());
        if by_id.len() >= MAX_STREAM_COUNT {
            return Err(format!("the node already receives {MAX_STREAM_COUNT} pack streams").into());
        }
        by_id.insert(id, (Arc::downgrade(target), receiver));
        Ok(sender)
    }
}

/// Makes the receiver's fetches of `tips` wait for the stream `id`. The pack is valid, so no client can stall them.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceStream {
    pub(super) id: StreamId,
    pub(super) tips: Vec<ObjectId>,
}

impl Rpc for AnnounceStream {
    const PATH: &'static str = "/announce-pack-stream";
    type Service = ObjectTransfer;
    type Response = ();

    async fn execute(self, transfer: &Arc<ObjectTransfer>, _caller: NodeId) -> RpcResult<()> {
        let entry = transfer.incoming_streams.by_id.lock().get(&self.id).cloned();
        if let Some((target, stream)) = entry
            && let Some(target) = target.upgrade()
        {
            target.transfers.register_transfer(&self.tips, &stream);
        }
        Ok(())
    }
}

pub(crate) struct StreamReader {
    body: Body,
    chunk: Bytes,
}

impl StreamReader {
    pub async fn open_stream(body: Body) -> RpcResult<(StreamStart, Self)> {
        let mut reader = Self { body, chunk: Bytes::new() };
        match reader.read_message().await? {
            Message::Start(start) => Ok((start, reader)),
            _ => Err("the first message of a pack stream is not its start".into()),
        }
    }

    async fn read_message(&mut self) -> RpcResult<Message> {
        let size = u32::from_le_bytes(self.read_part(4).await?[..].try_into()?);
        Ok(decode_value(&self.read_part(size).await?)?)
    }

    async fn read_part(&mut self, size: u32) -> RpcResult<Vec<u8>> {
        let size = size as usize;
        if size > MAX_PART_SIZE {
            return Err(format!("size={size} in a pack stream exceeds max_part_size={MAX_PART_SIZE}").into());
        }
        let mut part = Vec::with_capacity(size);
        while part.len() < size {
            if self.chunk.is_empty() {
                let frame = tokio::time::timeout(TRANSFER_IDLE_TIMEOUT, self.body.frame()).await?;
                self.chunk = frame.ok_or("a pack stream is truncated")??.into_data().unwrap_or_default();
            }
            part.extend_from_slice(&self.chunk.split_to(self.chunk.len().min(size - part.len())));
        }
        Ok(part)
    }
}

/// The data or the manifest of a stream. It is in memory if it fits into the log, and else in a file.
#[derive(Default)]
struct Section {
    memory: Vec<u8>,
    file: Option<(SpoolFile, SpoolWriteback)>,
}

impl Section {
    /// Blocks. Only the space above the watermark is used, so that stalled uploads refuse no other write.
    fn append_to_file(&mut self, context: &NodeContext, part: &[u8], is_data: bool) -> io::Result<()> {
        let memory = std::mem::take(&mut self.memory);
        context.storage.check_write((memory.len() + part.len()) as u64, SpaceUse::Cache)?;
        let (file, writeback) = match &mut self.file {
            Some(file) => file,
            file => file.insert((context.create_spool_file()?, SpoolWriteback::default())),
        };
        file.write_all(&memory)?;
        file.write_all(part)?;
        if is_data { writeback.write_back_content(&context.storage, file.get_content()) } else { Ok(()) }
    }

    fn into_data(self) -> PackData {
        self.file.map_or_else(|| PackData::Memory(self.memory.into()), |(file, _)| PackData::File(file))
    }
}

/// What a stream has delivered. The files precede the permit, so that they are deleted before an erasure continues.
struct Sections {
    data: Section,
    manifest: Section,
    capacity: OwnedSemaphorePermit,
    _permit: Arc<InsertionPermit>,
}

impl Sections {
    /// Also returns the reservation of the pack's memory. Blocks.
    fn into_pack(self, context: &NodeContext) -> RpcResult<(IndexedPack, Reservation)> {
        let reservation = context.memory_budget.create_reservation(ShortagePolicy::WaitOrExceed);
        let manifest = Content::open_pack(&self.manifest.into_data());
        let input = charge_peer_pack(manifest.open_range(0..manifest.get_size()), &reservation)?;
        let pack = IndexedPack::read_manifest(input, self.data.into_data())?;
        Ok((pack, reservation))
    }
}

/// A complete stream whose conditions hold. An erasure waits for it.
pub(crate) struct ConfirmedStream {
    pub end: StreamEnd,
    sections: Sections,
    permit: Arc<InsertionPermit>,
    own_transfer: watch::Sender<()>,
}

impl ObjectTransfer {
    /// Fails the incomplete incoming streams and all later ones, because clients of other nodes control their duration.
    pub(crate) fn cancel_incoming_streams(&self) {
        self.incoming_streams.is_cancelled.send_replace(true);
    }

    /// Reads the rest of a stream. `confirm_conditions` must run a barrier that begins after its call.
    pub(crate) async fn receive_pack_stream<F: Future<Output = RpcResult<()>>>(
        &self,
        target: &Arc<TransferTarget>,
        (start, mut reader): (StreamStart, StreamReader),
        confirm_conditions: impl Fn(StreamConditions) -> F,
    ) -> RpcResult<ConfirmedStream> {
        let StreamStart { id, erasure_count, mut conditions, .. } = start;
        let permit = Arc::new(target.gate.acquire_permit()?);
        let check_erasure_count = || match target.gate.get_erasure_count() {
            actual if actual > erasure_count => {
                Err(format!("the stream has erasure_count={erasure_count}, and the replica {actual}"))
            }
            _ => Ok(()),
        };
        check_erasure_count()?;
        let own_transfer = self.incoming_streams.register_stream(id, target)?;
        let acquire_capacity = |size| {
            let result = self.incoming_streams.capacity.clone().try_acquire_many_owned(size);
            result.map_err(|_| format!("the pack streams exceed max_total_size={MAX_TOTAL_SIZE}"))
        };
        let read_sections = async {
            let (data, manifest) = Default::default();
            let mut sections =
                Sections { data, manifest, capacity: acquire_capacity(0)?, _permit: permit.clone() };
            let mut end = loop {
                let (size, is_data) = match reader.read_message().await? {
                    Message::Start(_) => return Err("a pack stream has a second start".into()),
                    Message::Keepalive => continue,
                    Message::Data { size } => (size, true),
                    Message::Manifest { size } => (size, false),
                    Message::End(end) => break end,
                };
                let part = reader.read_part(size).await?;
                sections.capacity.merge(acquire_capacity(size)?);
                let get_section: fn(&mut Sections) -> &mut Section =
                    if is_data { |sections| &mut sections.data } else { |sections| &mut sections.manifest };
                let section = get_section(&mut sections);
                if section.file.is_none() && section.memory.len() + part.len() <= MAX_LOGGED_PACK_SIZE {
                    section.memory.extend(part);
                    continue;
                }
                if let Some(conditions) = conditions.take() {
                    confirm_conditions(conditions).await?;
                }
                let context = self.context.clone();
                let append_part = move || {
                    get_section(&mut sections).append_to_file(&context, &part, is_data).map(|()| sections)
                };
                sections = self.context.run_blocking(append_part).await?;
            };
            // Reading to the end lets the sender reuse its connection.
            tokio::time::timeout(TRANSFER_IDLE_TIMEOUT, reader.body.frame()).await?;
            if let Some(conditions) = end.conditions.take() {
                confirm_conditions(conditions).await?;
            }
            check_erasure_count()?;
            RpcResult::Ok((end, sections))
        };
        let mut is_cancelled = self.incoming_streams.is_cancelled.subscribe();
        let (end, sections) = tokio::select! {
            biased;
            _ = is_cancelled.wait_for(|is_cancelled| *is_cancelled) => return Err("the node is shutting down".into()),
            () = permit.wait_for_erasure() => return Err("an erasure has ended the pack stream".into()),
            result = read_sections => result?,
        };
        Ok(ConfirmedStream { end, sections, permit, own_transfer })
    }

    /// Inserts the pack of `stream`, which `source` has sent, and returns a pin of its tips from before the insertion.
    pub(crate) async fn insert_streamed_pack(
        self: &Arc<Self>,
        target: &Arc<TransferTarget>,
        source: NodeId,
        stream: ConfirmedStream,
    ) -> RpcResult<Pin> {
        let ConfirmedStream { end, sections, permit: _permit, own_transfer } = stream;
        let context = self.context.clone();
        let read_pack = |_| self.context.run_blocking(move || sections.into_pack(&context));
        let pin =
            self.insert_pushed_pack(target, source, own_transfer, end.tips, end.haves, read_pack).await?;
        self.context.counters.streamed_packs.inc();
        Ok(pin)
    }
}
