//! Sends a large protocol message as a request. As a frame, it would delay the heartbeats and the messages of all
//! other repositories, or exceed the frame limit.
//!
//! The replica's later messages to that peer wait until the peer has processed it, because a barrier reply that
//! overtakes another one is discarded.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use http::Request;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use refquorum_git::{Reservation, ShortagePolicy};
use refquorum_replication::Message;
use refquorum_transport::body::create_full_body;
use refquorum_transport::{Body, Frame};
use refquorum_types::{Epoch, NodeId};

use super::frames::Envelope;
use super::{ReplicaHandle, ReplicaHost};
use crate::NodeContext;
use crate::encoding::decode_value;
use crate::environment::BlockingPool;
use crate::rpc::RpcResult;

pub(super) const LARGE_MESSAGE_PATH: &str = "/large-message";
const SEND_TIMEOUT: Duration = Duration::from_mins(2);
/// Such a frame has at most about 2 MiB.
const MAX_FRAME_WEIGHT: usize = 16_384;
/// Limits on the queue of one replica and peer. Further messages are dropped.
const MAX_QUEUE_LENGTH: usize = 4096;
const MAX_QUEUED_LARGE_COUNT: usize = 4;

type LazyHeader = Arc<LazyLock<Bytes, Box<dyn FnOnce() -> Bytes + Send>>>;

/// An encoded message. It charges the memory budget for itself and for the decoded message.
struct ChargedBytes {
    bytes: Vec<u8>,
    reservation: Reservation,
}

impl ChargedBytes {
    fn new(context: &NodeContext, bytes: Vec<u8>) -> Self {
        let charged =
            Self { bytes, reservation: context.memory_budget.create_reservation(ShortagePolicy::Exceed) };
        charged.charge_length(charged.bytes.len());
        charged
    }

    fn append_chunk(&mut self, chunk: &[u8]) {
        self.charge_length(chunk.len());
        self.bytes.extend_from_slice(chunk);
    }

    fn charge_length(&self, length: usize) {
        self.reservation.charge_bytes(2 * length).expect("the reservation may exceed the budget");
    }
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[derive(Clone)]
enum QueuedMessage {
    Small(Frame),
    /// Encoded once for all peers, on a blocking thread.
    Large(LazyHeader),
}

/// Has an entry for each peer to which a large message of one replica is in transit.
#[derive(Default)]
pub(super) struct SendQueues(Mutex<BTreeMap<NodeId, VecDeque<QueuedMessage>>>);

impl SendQueues {
    pub fn contains_peer(&self, peer: NodeId) -> bool {
        self.0.lock().contains_key(&peer)
    }
}

pub(super) fn is_large_message(message: &Message) -> bool {
    message.compute_weight() > MAX_FRAME_WEIGHT
}

impl ReplicaHost {
    /// The body is the header of a frame. The response means that the replica has processed or dropped it.
    pub(super) async fn receive_large_message(
        self: Arc<Self>,
        sender: NodeId,
        mut body: Body,
    ) -> RpcResult<Body> {
        let mut header = ChargedBytes::new(&self.context, Vec::new());
        while let Some(frame) = body.frame().await {
            header.append_chunk(&frame?.into_data().unwrap_or_default());
        }
        let ChargedBytes { bytes, reservation: _reservation } = header;
        let decode_header = move || decode_value::<Envelope>(&bytes);
        let mut envelope = self.context.run_in_pool(BlockingPool::NormalPriority, decode_header).await?;
        let handle = self.open_voting_replica(&envelope.repository).await?;
        let attachment = std::mem::take(&mut envelope.attachment);
        self.receive_envelope(sender, envelope, attachment)?;
        self.context.transport.flush();
        self.call_replica(&handle, 0, |_| ()).await;
        Ok(create_full_body(Bytes::new()))
    }

    pub(super) fn send_message(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        peers: &[NodeId],
        epoch: Epoch,
        message: Message,
        attachment: Bytes,
    ) {
        super::frames::trace_message("send", self.context.node_id, &message);
        let mut peers = smallvec::SmallVec::<[NodeId; 5]>::from(peers);
        if refquorum_types::trace::has_experiment('o') && peers.len() > 1 {
            peers.sort_by_key(|peer| self.context.transport.get_round_trip(*peer).unwrap_or(Duration::MAX));
            if peers.len() > 2 && !matches!(message, Message::Endorsements(_)) {
                peers[..3].rotate_left(1);
            }
        }
        let peers = &peers[..];
        let message = if !is_large_message(&message) {
            let header = self.encode_envelope(handle, epoch, message, Bytes::new());
            QueuedMessage::Small(Frame { header, attachment })
        } else {
            let (replicas, handle) = (self.clone(), handle.clone());
            let encode_header = move || {
                let bytes = replicas.encode_envelope(&handle, epoch, message, attachment).into();
                Bytes::from_owner(ChargedBytes::new(&replicas.context, bytes))
            };
            QueuedMessage::Large(Arc::new(LazyLock::new(Box::new(encode_header))))
        };
        let is_large = |message: &&QueuedMessage| matches!(message, QueuedMessage::Large(_));
        let mut queues = handle.send_queues.0.lock();
        for &peer in peers {
            if let Some(queue) = queues.get_mut(&peer) {
                let is_full = queue.len() >= MAX_QUEUE_LENGTH
                    || (is_large(&&message)
                        && queue.iter().filter(is_large).count() >= MAX_QUEUED_LARGE_COUNT);
                queue.extend((!is_full).then(|| message.clone()));
            } else if let QueuedMessage::Small(frame) = &message {
                self.context.transport.enqueue_frame(peer, frame.clone());
            } else {
                queues.insert(peer, VecDeque::from([message.clone()]));
                self.context.spawn_task(self.clone().run_send_queue(handle.clone(), peer));
            }
        }
    }

    async fn run_send_queue(self: Arc<Self>, handle: Arc<ReplicaHandle>, peer: NodeId) {
        while let Some(header) = self.send_small_messages(&handle, peer) {
            let header =
                self.context.run_in_pool(BlockingPool::NormalPriority, move || Bytes::clone(&header)).await;
            self.context.counters.large_message_bytes.inc_by(header.len() as u64);
            let request =
                Request::post(LARGE_MESSAGE_PATH).body(create_full_body(header)).expect("the path is valid");
            let result =
                tokio::time::timeout(SEND_TIMEOUT, self.context.transport.send_request(peer, request)).await;
            if !result.is_ok_and(|result| result.is_ok_and(|response| response.status().is_success())) {
                tracing::debug!(%peer, repository = ?handle.id, "dropped a large message");
            }
        }
    }

    /// Sends the queued frames before the next large message and returns that, or else removes the queue.
    fn send_small_messages(&self, handle: &ReplicaHandle, peer: NodeId) -> Option<LazyHeader> {
        let mut queues = handle.send_queues.0.lock();
        let next = loop {
            match queues.get_mut(&peer).and_then(VecDeque::pop_front) {
                Some(QueuedMessage::Small(frame)) => _ = self.context.transport.enqueue_frame(peer, frame),
                Some(QueuedMessage::Large(header)) => break Some(header),
                None => {
                    queues.remove(&peer);
                    break None;
                }
            }
        };
        drop(queues);
        self.context.transport.flush();
        next
    }
}
