//! Delivers the protocol messages of peers to their replicas.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use refquorum_types::NodeId;

use super::{Envelope, Event, ReplicaHandle, ReplicaHost};
use crate::encoding::decode_value;
use crate::object_transfer::attachment::store_attachment;

/// How long a frame of a newer epoch waits for this node to adopt that epoch.
const EPOCH_TIMEOUT: Duration = Duration::from_millis(200);

/// Bounds the frames that wait for a large replica to load, or for their epoch. Further ones are dropped.
pub(super) const MAX_WAITING_FRAME_COUNT: usize = 1024;

impl ReplicaHost {
    pub(crate) fn receive_frame(
        self: &Arc<Self>,
        sender: NodeId,
        header: &[u8],
        attachment: Bytes,
    ) -> std::io::Result<()> {
        let envelope: Envelope = decode_value(header)?;
        let (membership, group, epoch) = (&self.context.membership, envelope.0.group, envelope.1);
        envelope.3.into_iter().for_each(|position| membership.raise_peer_mark(sender, position));
        let is_current = membership.get_voting_group(group).is_some_and(|group| group.epoch == epoch);
        if membership.is_foreign_peer(sender) || !(is_current || membership.is_future_epoch(group, epoch)) {
            return Ok(());
        }
        if is_current && let Some(handle) = self.try_open_replica(&envelope.0)? {
            self.deliver_message(&handle, sender, envelope, attachment);
        } else if let Ok(permit) = self.waiting_frames.clone().try_acquire_owned() {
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
                match replicas.open_replica(&envelope.0).await {
                    Ok(handle) => replicas.deliver_message(&handle, sender, envelope, attachment),
                    Err(error) => tracing::error!(repository = ?envelope.0, %error, "cannot load a replica"),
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
        let (_, epoch, message, _) = envelope;
        let objects = if attachment.is_empty() {
            None
        } else if self.context.storage.is_overloaded() {
            // A replica whose disk cannot keep up stops voting, and catches up later.
            return;
        } else {
            store_attachment(&handle.transfer, attachment, tokio::time::Instant::now())
        };
        self.submit_without_flush(handle, [Event::Message { sender, epoch, message, objects }]);
    }
}
