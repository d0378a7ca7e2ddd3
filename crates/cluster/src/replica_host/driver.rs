//! Feeds events to a replica, and carries out their effects after its lock is released.
//!
//! A thread queues its event, and an [event loop](super::loops) runs the queue in batches.
//! A large step, and the rest of its batch, moves to a blocking thread, where it delays no other repository.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::MutexGuard;
use refquorum_replication::{
    Divergence, FetchKind, MAX_SMALL_WEIGHT, Message, NodeBarrierResult, Priority, ReadError, Registers,
    Replica, Selector, UpdateOutcome, UpdateRequest,
};
use refquorum_storage::Pin;
use refquorum_types::{Epoch, LogPosition, NodeId, RefName};
use smallvec::SmallVec;
use tokio::sync::oneshot;

use super::host::{Effect, NodeHost, ReadSender};
use super::{ReplicaHandle, ReplicaHost};
use crate::environment::TaskHandle;
use crate::object_transfer::attachment::PinnedObjects;

/// Messages from peers are dropped while this many events are queued.
const MAX_QUEUE_LENGTH: usize = 32_768;

#[derive(Clone, Copy)]
pub(crate) struct ReadOptions {
    /// Whether a replica that is far behind catches up instead of failing the read.
    pub waits_while_lagging: bool,
    /// Whether the barrier may wait for further reads to share it.
    pub is_deferrable: bool,
}

impl ReadOptions {
    pub const WAITING: Self = Self { waits_while_lagging: true, is_deferrable: false };
}

/// The pins keep objects until the replica has seen the event.
pub(crate) enum Event {
    Message { sender: NodeId, epoch: Epoch, message: Message, objects: Option<PinnedObjects> },
    Read { selectors: SmallVec<[Selector; 2]>, options: ReadOptions, sender: ReadSender },
    Update { request: UpdateRequest, sender: oneshot::Sender<UpdateOutcome>, objects: Option<PinnedObjects> },
    HoldBallot(RefName, Priority),
    NodeBarrierResult(NodeBarrierResult),
    FetchEnd { kind: FetchKind, _pin: Option<Pin> },
    Sync,
    Timeout,
    Call { weight: usize, action: ReplicaAction },
}

type ReplicaAction = Box<dyn FnOnce(&mut Replica<NodeHost>) + Send>;

#[derive(Default)]
pub(super) struct EventQueue {
    events: VecDeque<Event>,
    /// Set while one thread or task is responsible for `events`.
    is_running: bool,
    /// Set while a thread runs the queue in cycles.
    retains_pins: bool,
}

impl Event {
    /// Returns whether handling the event may take milliseconds or more.
    fn is_large(&self, replica: &Replica<NodeHost>) -> bool {
        let weight = match self {
            Self::Message { sender, message, .. } => match message.compute_weight() {
                weight @ ..=MAX_SMALL_WEIGHT => weight + replica.estimate_answer_weight(*sender, message),
                weight => weight,
            },
            Self::Read { selectors, .. } => selectors.len(),
            Self::Update { request, .. } if request.is_exclusive => return true,
            Self::Update { request, .. } => request.compute_weight(),
            Self::Timeout => replica.estimate_timeout_weight(),
            Self::Call { weight, .. } => *weight,
            Self::HoldBallot(..) | Self::NodeBarrierResult(_) | Self::FetchEnd { .. } | Self::Sync => 0,
        };
        weight + replica.get_backlog_weight() > MAX_SMALL_WEIGHT
    }
}

/// What callers may know of a replica without its lock. It is current when a read or an update returns.
#[derive(Clone, Default)]
pub(super) struct ReplicaView {
    pub registers: Registers,
    pub registers_size: usize,
    pub digest: u128,
    pub divergence: Option<Divergence>,
    pub ahead_peers: Vec<NodeId>,
}

impl ReplicaView {
    pub fn new(replica: &Replica<NodeHost>) -> Self {
        Self {
            registers: replica.get_registers().clone(),
            registers_size: replica.get_registers_size(),
            digest: replica.get_digest(),
            divergence: replica.get_divergence().cloned(),
            ahead_peers: replica.list_ahead_peers(),
        }
    }
}

pub(super) struct Batch {
    pub output: Output,
    /// The first large event and those after it, for a blocking thread.
    pub remaining_events: Vec<Event>,
}

/// What remains to do for a batch once the replica's lock is released.
#[derive(Default)]
pub(super) struct Output {
    effects: Vec<Effect>,
    /// Dropping these takes time.
    _outdated_view: Option<ReplicaView>,
    _expired_pins: Vec<Pin>,
}

impl ReplicaHandle {
    pub(super) fn count_events(&self) -> usize {
        self.queue.lock().events.len()
    }

    /// Releases the queue if it is empty, and returns whether it is.
    pub(super) fn release_queue(&self) -> bool {
        let mut queue = self.queue.lock();
        queue.is_running = !queue.events.is_empty();
        !queue.is_running
    }

    pub(super) fn take_events(&self, max_count: usize) -> Vec<Event> {
        let events = &mut self.queue.lock().events;
        if events.len() > max_count {
            events.drain(..max_count).collect()
        } else {
            std::mem::take(events).into()
        }
    }
}

impl ReplicaHost {
    /// Queues `events`. An event loop runs them in order, and sends the frames that they cause.
    pub(crate) fn submit_events(&self, handle: &Arc<ReplicaHandle>, events: impl IntoIterator<Item = Event>) {
        let mut queue = handle.queue.lock();
        let is_full = queue.events.len() >= MAX_QUEUE_LENGTH;
        let is_dropped = |event: &Event| is_full && matches!(event, Event::Message { .. });
        queue.events.extend(events.into_iter().filter(|event| !is_dropped(event)));
        if !std::mem::replace(&mut queue.is_running, true) {
            drop(queue);
            self.loops.schedule_replica(handle.clone());
        }
    }

    /// Runs up to `max_count` queued events, and stops at the first large one.
    pub(super) fn run_batch(self: &Arc<Self>, handle: &Arc<ReplicaHandle>, max_count: usize) -> Batch {
        let mut events = handle.take_events(max_count).into_iter();
        let output = handle.try_lock_replica().map(|replica| {
            let event_count = events.len();
            let take_event =
                |replica: &_| (!events.as_slice().first()?.is_large(replica)).then(|| events.next())?;
            self.run_events(handle, replica, event_count, take_event, true)
        });
        Batch { output: output.unwrap_or_default(), remaining_events: events.collect() }
    }

    /// Blocks. Unless the batch `is_last` on its thread, the replica retains the pins of its events.
    pub(super) fn run_large_batch(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        events: Vec<Event>,
        is_last: bool,
    ) -> Output {
        let mut events = events.into_iter();
        self.run_events(handle, handle.lock_replica(), events.len(), |_| events.next(), is_last)
    }

    fn run_events(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        replica: MutexGuard<'_, Replica<NodeHost>>,
        event_count: usize,
        mut take_event: impl FnMut(&Replica<NodeHost>) -> Option<Event>,
        is_last: bool,
    ) -> Output {
        handle.queue.lock().retains_pins = !is_last;
        let handle_events = |replica: &mut Replica<NodeHost>| {
            let (mut has_synced, mut expects_push) = (false, false);
            replica.get_host_mut().effects.reserve(event_count);
            while let Some(event) = take_event(replica) {
                match event {
                    Event::Message { sender, epoch, message, objects } => {
                        replica.get_host_mut().recent_pins.add_objects(objects);
                        replica.handle_message(sender, epoch, message)
                    }
                    Event::Read {
                        selectors,
                        options: ReadOptions { waits_while_lagging, is_deferrable },
                        sender,
                    } => {
                        let start_read =
                            if is_deferrable { Replica::start_deferrable_read } else { Replica::start_read };
                        start_read(replica, selectors, waits_while_lagging, sender);
                    }
                    Event::Update { request, sender, objects } => {
                        replica.get_host_mut().recent_pins.add_objects(objects);
                        replica.start_update(request, sender);
                    }
                    Event::HoldBallot(name, priority) => {
                        expects_push = true;
                        replica.hold_ballot(name, priority);
                    }
                    Event::NodeBarrierResult(result) => replica.handle_node_barrier_result(result),
                    Event::FetchEnd { kind, _pin } => replica.handle_fetch_end(kind),
                    Event::Sync if std::mem::replace(&mut has_synced, true) => {}
                    Event::Call { action, .. } => action(replica),
                    Event::Sync => replica.handle_sync(),
                    Event::Timeout => {
                        // The timer may have been moved since it expired.
                        self.timers.move_deadline(
                            &handle.id,
                            replica.get_host_mut().timer_deadline.take(),
                            None,
                        );
                        replica.handle_timeout();
                    }
                }
            }
            // The barrier of a push advertisement shares the packets of its Prepare.
            if expects_push {
                replica.expedite_barrier();
            }
            replica.get_host_mut().recent_pins.take_expired(!is_last)
        };
        let (_expired_pins, output) = self.run_locked(handle, replica, handle_events);
        Output { _expired_pins, ..output }
    }

    /// Runs `action`, whose work has `weight`, after the queued events. The calling thread does not block.
    pub(crate) fn call_replica<T: Send + 'static>(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        weight: usize,
        action: impl FnOnce(&mut Replica<NodeHost>) -> T + Send + 'static,
    ) -> TaskHandle<T> {
        let (sender, result) = TaskHandle::create_channel();
        let run_action = |replica: &mut Replica<NodeHost>| {
            let value = action(replica);
            replica.get_host_mut().effects.push(Effect::CompleteCall(Box::new(|| _ = sender.send(value))));
        };
        self.submit_events(handle, [Event::Call { weight, action: Box::new(run_action) }]);
        result
    }

    /// Waits for the replica's lock and runs `action`, for background work that needs a result.
    pub(crate) fn drive_replica<T>(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        action: impl FnOnce(&mut Replica<NodeHost>) -> T,
    ) -> T {
        let (result, output) = self.run_locked(handle, handle.lock_replica(), action);
        self.perform_output(handle, output);
        self.context.transport.flush();
        result
    }

    fn run_locked<T>(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        mut replica: MutexGuard<'_, Replica<NodeHost>>,
        action: impl FnOnce(&mut Replica<NodeHost>) -> T,
    ) -> (T, Output) {
        let summarize_view = |replica: &Replica<_>| {
            (replica.get_digest(), replica.list_ahead_peers(), replica.get_divergence().cloned())
        };
        let previous_summary = summarize_view(&replica);
        let result = action(&mut replica);
        let mut outdated_view = None;
        if summarize_view(&replica) != previous_summary {
            let view = ReplicaView::new(&replica);
            outdated_view = Some(std::mem::replace(&mut *handle.view.write(), view));
        }
        let deadline = replica.get_next_deadline();
        let host = replica.get_host_mut();
        // A timer that is too early is harmless, and cheaper than moving it in every step.
        if deadline.is_some() != host.timer_deadline.is_some() || deadline < host.timer_deadline {
            self.timers.move_deadline(&handle.id, host.timer_deadline, deadline);
            host.timer_deadline = deadline;
        }
        let (effects, sync_position) = (std::mem::take(&mut host.effects), host.sync_position.take());
        drop(replica);
        if let Some(position) = sync_position {
            self.request_sync(handle, position);
        }
        (result, Output { effects, _outdated_view: outdated_view, _expired_pins: Vec::new() })
    }

    /// May leave frames queued.
    pub(super) fn perform_output(self: &Arc<Self>, handle: &Arc<ReplicaHandle>, output: Output) {
        output.effects.into_iter().for_each(|effect| self.perform_effect(handle, effect));
    }

    fn request_sync(self: &Arc<Self>, handle: &Arc<ReplicaHandle>, position: LogPosition) {
        let (replicas, handle) = (self.clone(), handle.clone());
        let callback = move || {
            replicas.context.membership.advance_mark(replicas.context.storage.get_durable_position());
            replicas.submit_events(&handle, [Event::Sync]);
        };
        self.context.storage.notify_when_durable(position, Box::new(callback));
    }

    fn perform_effect(self: &Arc<Self>, handle: &Arc<ReplicaHandle>, effect: Effect) {
        match effect {
            Effect::Send { peers, epoch, message, attachment } => {
                self.send_message(handle, &peers, epoch, message, attachment)
            }
            Effect::NodeBarrierActions => _ = self.drive_node_barriers(|_, _| ()),
            Effect::Fetch(request) => {
                let (replicas, handle) = (self.clone(), handle.clone());
                self.context.spawn_task(async move {
                    let _pin =
                        replicas.fetch_objects(&handle, request.source, request.wants, request.haves).await;
                    replicas.submit_events(&handle, [Event::FetchEnd { kind: request.kind, _pin }]);
                });
            }
            // A send fails if the client has disconnected.
            Effect::CompleteRead(sender, result) => drop(sender.send(result)),
            Effect::CompleteUpdate(sender, outcome) => drop(sender.send(outcome)),
            Effect::CompleteCall(send_result) => send_result(),
            Effect::NotifyWatchers(signal) => signal.notify_waiters(),
        }
    }

    /// Runs a linearizable read. `first_events` run before it in the same batch, and share its packets.
    /// Afterwards, this node has every revocation that was acknowledged before the call.
    pub(crate) async fn read_registers(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        selectors: SmallVec<[Selector; 2]>,
        options: ReadOptions,
        first_events: Vec<Event>,
    ) -> Result<Registers, ReadError> {
        let (started_at, (sender, receiver)) = (self.context.started_at.elapsed(), oneshot::channel());
        self.submit_events(
            handle,
            first_events.into_iter().chain([Event::Read { selectors, options, sender }]),
        );
        let registers = receiver.await.unwrap_or(Err(ReadError::NotVoter))?;
        self.adopt_revealed_revocations(handle, started_at).await?;
        Ok(registers)
    }

    pub(crate) async fn update_registers(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        request: UpdateRequest,
    ) -> UpdateOutcome {
        let (sender, receiver) = oneshot::channel();
        let retains_pins = handle.queue.lock().retains_pins;
        let objects = retains_pins.then_some(()).and_then(|()| {
            let [command] = &request.commands[..] else { return None };
            let oid = command.new.as_ref()?.get_oid()?;
            let pin = handle.objects.pin_objects(&[oid]).ok().filter(Pin::is_complete)?;
            Some(PinnedObjects { pin, oids: [oid].into() })
        });
        self.submit_events(handle, [Event::Update { request, sender, objects }]);
        receiver.await.unwrap_or(UpdateOutcome::Unknown)
    }
}

#[cfg(test)]
mod tests;
