//! Delivers the protocol messages of peers to their replicas.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use refquorum_membership::RunPosition;
use refquorum_replication::Message;
use refquorum_storage::Verification;
use refquorum_types::{Epoch, NodeId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::{Event, ReplicaHandle, ReplicaHost};
use crate::encoding::{decode_value, encode_value};
use crate::environment::BlockingPool;
use crate::object_transfer::attachment::{Attachment, PinnedObjects, store_attachment, try_store_attachment};

/// How long a frame of a newer epoch waits for this node to adopt that epoch.
const EPOCH_TIMEOUT: Duration = Duration::from_millis(200);

/// Bounds the frames that wait for a large replica to load, or for their epoch. Further ones are dropped.
pub(super) const MAX_WAITING_FRAME_COUNT: usize = 1024;

/// Bounds the frames whose duplicates the blocking pool verifies. Further ones are dropped, and their senders repeat them.
pub(super) const MAX_VERIFYING_FRAME_COUNT: usize = 64;

/// The header of a frame.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub repository: RepositoryId,
    pub epoch: Epoch,
    pub message: Message,
    /// The sender's mark, if the message implies its vote.
    pub position: Option<RunPosition>,
    pub revocation_version: u64,
    /// The sender's own, without what it has observed of others.
    pub cluster_time: Option<SystemTime>,
    /// That of the sender's replica.
    #[serde(with = "refquorum_types::added_field")]
    pub erasure_count: u64,
    /// That of the sender's replica. A coordinator whose Accept is refused for its count learns the new one here.
    #[serde(rename = "purge_count")]
    #[serde(with = "refquorum_types::added_field")]
    pub truncation_count: u128,
    /// The sender's time of day, in a barrier reply. Release 0.6.0 sends none.
    #[serde(with = "refquorum_types::added_field")]
    pub clock_reading: Option<SystemTime>,
    /// The attachment of a large message, which release 0.6.0 ignores. That of a frame follows the header.
    #[serde(with = "refquorum_types::added_field")]
    pub attachment: Bytes,
}

impl ReplicaHost {
    pub(super) fn encode_envelope(
        &self,
        handle: &ReplicaHandle,
        epoch: Epoch,
        message: Message,
        attachment: Bytes,
    ) -> Bytes {
        let membership = &self.context.membership;
        let position = matches!(message, Message::Accepted { .. } | Message::Commit { .. })
            .then(|| membership.get_run_position());
        let (repository, revocation_version) = (handle.id.clone(), membership.get_revocation_version());
        let erasure_count = handle.transfer.gate.get_erasure_count();
        let truncation_count = handle.truncation_count.get_count();
        let is_reply = matches!(message, Message::BarrierReply(_));
        encode_value(&Envelope {
            clock_reading: is_reply.then(|| self.context.get_system_time()),
            repository,
            epoch,
            message,
            position,
            revocation_version,
            erasure_count,
            truncation_count,
            attachment,
            cluster_time: self.context.get_min_cluster_time(),
        })
        .into()
    }

    pub(crate) fn receive_frame(
        self: &Arc<Self>,
        sender: NodeId,
        header: &[u8],
        attachment: Bytes,
    ) -> std::io::Result<()> {
        self.receive_envelope(sender, decode_value(header)?, attachment)
    }

    pub(super) fn receive_envelope(
        self: &Arc<Self>,
        sender: NodeId,
        envelope: Envelope,
        attachment: Bytes,
    ) -> std::io::Result<()> {
        let (membership, group, epoch) =
            (&self.context.membership, envelope.repository.group, envelope.epoch);
        envelope.position.into_iter().for_each(|position| membership.raise_peer_mark(sender, position));
        let is_current = membership.get_voting_group(group).is_some_and(|group| group.epoch == epoch);
        if membership.is_foreign_peer(sender) || !(is_current || membership.is_future_epoch(group, epoch)) {
            return Ok(());
        }
        if is_current && let Some(handle) = self.try_open_replica(&envelope.repository)? {
            self.deliver_message(&handle, sender, envelope, attachment);
            return Ok(());
        }
        // The sender repeats its request, so each reply extends its timeout until the load ends. An endorsed update
        // begins with a Prepare, and every other request with a barrier.
        if is_current && matches!(envelope.message, Message::Barrier(_) | Message::Prepare { .. }) {
            let handle = self.get_or_insert_handle(&envelope.repository);
            self.send_message(&handle, &[sender], epoch, Message::Loading, Bytes::new());
            self.context.transport.flush();
        }
        if let Ok(permit) = self.waiting_frames.clone().try_acquire_owned() {
            let replicas = self.clone();
            self.context.spawn_task(async move {
                let membership = &replicas.context.membership;
                if !is_current {
                    tokio::time::timeout(EPOCH_TIMEOUT, membership.wait_for_epoch(sender, group, epoch))
                        .await
                        .ok();
                    if membership.get_voting_group(group).is_none() {
                        return;
                    }
                }
                match replicas.open_replica(&envelope.repository).await {
                    Ok(handle) => replicas.deliver_message(&handle, sender, envelope, attachment),
                    Err(error) => {
                        tracing::error!(repository = ?envelope.repository, %error, "cannot load a replica")
                    }
                }
                replicas.context.transport.flush();
                drop(permit);
            });
        }
        Ok(())
    }

    fn deliver_message(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        sender: NodeId,
        envelope: Envelope,
        attachment: Bytes,
    ) {
        handle.truncation_count.raise_count(envelope.truncation_count);
        self.context.observe_peer_time(sender, envelope.cluster_time);
        if let (Message::BarrierReply(reply), Some(time)) = (&envelope.message, envelope.clock_reading) {
            self.context.record_clock_reading(sender, reply.id, time);
        }
        let Envelope { epoch, mut message, revocation_version, erasure_count, .. } = envelope;
        self.observe_revocation_version(sender, revocation_version);
        // Each Accept has the cluster time of its coordinator, and needs promises, which it requests again.
        if matches!(message, Message::Promise(_)) && !self.context.may_date_changes() {
            return;
        }
        // A replica whose disk cannot keep up stops voting, and catches up later.
        if !attachment.is_empty() && self.context.storage.is_overloaded() {
            return;
        }
        if let Message::Unconfirmed(unconfirmed) = &mut message {
            unconfirmed.attachment = attachment;
        } else if !attachment.is_empty() {
            let attachment = Attachment::new(attachment, erasure_count);
            self.store_and_submit(handle, attachment, true, move |objects| Event::Message {
                sender,
                epoch,
                message,
                objects,
            });
            return;
        }
        self.submit_without_flush(handle, [Event::Message { sender, epoch, message, objects: None }]);
    }

    /// Stores `attachment`, on a blocking thread if it has many duplicates, and then submits the result of
    /// `build_event`. Returns whether it left frames queued. With `may_drop`, it does neither and returns `None`
    /// above [`MAX_VERIFYING_FRAME_COUNT`].
    pub(super) fn store_and_submit(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        attachment: Attachment,
        may_drop: bool,
        build_event: impl FnOnce(Option<PinnedObjects>) -> Event + Send + 'static,
    ) -> Option<bool> {
        match try_store_attachment(&handle.transfer, attachment, Verification::Bounded) {
            Ok(objects) => Some(self.submit_without_flush(handle, [build_event(objects)])),
            Err(attachment) => {
                let permit = if may_drop {
                    Some(self.verifying_frames.clone().try_acquire_owned().ok()?)
                } else {
                    None
                };
                let (replicas, handle) = (self.clone(), handle.clone());
                self.context.run_in_pool(BlockingPool::NormalPriority, move || {
                    replicas.submit_events(
                        &handle,
                        [build_event(store_attachment(&handle.transfer, attachment))],
                    );
                    drop(permit);
                });
                Some(false)
            }
        }
    }
}
