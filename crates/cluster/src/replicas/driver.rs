//! Runs one step of a replica under its lock, and then carries out the step's effects.

use std::sync::Arc;

use bytes::Bytes;
use refquorum_replication::{Message, ReadError, Registers, Replica, Selector, UpdateOutcome, UpdateRequest};
use refquorum_transport::Frame;
use refquorum_types::{Epoch, RepositoryId};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::ReplicaHandle;
use super::host::{Effect, NodeHost};
use crate::Cluster;
use crate::rpc::encode_value;

/// The header of a frame.
pub(crate) type Envelope = (RepositoryId, Epoch, Message);

impl Cluster {
    pub(crate) fn drive_replica<T>(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        action: impl FnOnce(&mut Replica<NodeHost>) -> T,
    ) -> T {
        let (result, has_frames) = self.drive_without_flush(handle, action);
        if has_frames {
            self.shared.transport.flush();
        }
        result
    }

    /// Like [`Self::drive_replica`], but only queues the frames, and returns whether there are any.
    pub(crate) fn drive_without_flush<T>(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        action: impl FnOnce(&mut Replica<NodeHost>) -> T,
    ) -> (T, bool) {
        let mut replica = handle.lock_replica();
        let result = action(&mut replica);
        let deadline = replica.get_next_deadline();
        let host = replica.get_host_mut();
        // A timer that is too early is harmless, and cheaper than moving it in every step.
        if deadline.is_some() && (host.timer_deadline.is_none() || deadline < host.timer_deadline) {
            self.timers.move_deadline(&handle.id, host.timer_deadline, deadline);
            host.timer_deadline = deadline;
        }
        let effects = std::mem::take(&mut host.effects);
        drop(replica);
        let has_frames = effects.iter().any(|effect| matches!(effect, Effect::Send { .. }));
        for effect in effects {
            self.perform_effect(handle, effect);
        }
        (result, has_frames)
    }

    fn perform_effect(self: &Arc<Self>, handle: &Arc<ReplicaHandle>, effect: Effect) {
        match effect {
            Effect::Send { peers, epoch, message, attachment } => {
                let frame =
                    Frame { header: Bytes::from(encode_value(&(&handle.id, epoch, message))), attachment };
                for peer in peers {
                    self.shared.transport.enqueue(peer, frame.clone());
                }
            }
            Effect::Sync(position) => {
                let (cluster, handle) = (self.clone(), handle.clone());
                let callback = move || {
                    cluster.shared.membership.advance_mark(cluster.shared.storage.get_durable_position());
                    cluster.drive_replica(&handle, Replica::handle_sync);
                };
                self.shared.storage.notify_when_durable(position, Box::new(callback));
            }
            Effect::Fetch(request) => {
                let (cluster, handle) = (self.clone(), handle.clone());
                self.runtime.spawn(async move {
                    let _pins =
                        cluster.fetch_objects(&handle, request.source, request.wants, request.haves).await;
                    cluster.drive_replica(&handle, |replica| replica.handle_fetch_end(request.kind));
                });
            }
            // A send fails if the client has disconnected.
            Effect::CompleteRead(sender, result) => drop(sender.send(result)),
            Effect::CompleteUpdate(sender, outcome) => drop(sender.send(outcome)),
            Effect::NotifyWatchers(signal) => signal.notify_waiters(),
        }
    }

    pub(super) fn handle_timeout(self: &Arc<Self>, handle: &Arc<ReplicaHandle>) {
        self.drive_replica(handle, |replica| {
            // The timer may have been moved since it expired.
            self.timers.move_deadline(&handle.id, replica.get_host_mut().timer_deadline.take(), None);
            replica.handle_timeout();
        });
    }

    /// Runs a linearizable read. `prepare` runs first in the same step, so its messages share the packets.
    pub(crate) async fn read_registers(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        selectors: SmallVec<[Selector; 2]>,
        waits_while_lagging: bool,
        prepare: impl FnOnce(&mut Replica<NodeHost>),
    ) -> Result<Registers, ReadError> {
        let (sender, receiver) = oneshot::channel();
        self.drive_replica(handle, |replica| {
            prepare(replica);
            replica.start_read(selectors, waits_while_lagging, sender);
        });
        receiver.await.unwrap_or(Err(ReadError::NotVoter))
    }

    pub(crate) async fn update_registers(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        request: UpdateRequest,
    ) -> UpdateOutcome {
        let (sender, receiver) = oneshot::channel();
        self.drive_replica(handle, |replica| replica.start_update(request, sender));
        receiver.await.unwrap_or(UpdateOutcome::Unknown)
    }
}
