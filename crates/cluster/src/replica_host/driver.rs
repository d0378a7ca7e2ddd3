//! Feeds events to a replica, and carries out their effects after its lock is released.
//!
//! No thread waits for the lock on a hot path. It queues its event, and runs the queue itself only if no
//! other thread does. An idle replica thus answers on the calling thread, and a busy one works in batches
//! that share their system calls. A replica with thousands of writes per second gets a thread of its own.
//! A large step, and the rest of its batch, moves to a blocking thread, where it delays no other repository.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use refquorum_replication::{
    Divergence, FetchKind, MAX_SMALL_WEIGHT, Message, Priority, ReadError, ReadOptions, Registers, Replica,
    Selector, TransactionId, UpdateOutcome, UpdateRequest,
};
use refquorum_storage::Pin;
use refquorum_types::{Epoch, LogPosition, NodeId, RefName};
use smallvec::SmallVec;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::host::{Effect, NodeHost, ReadSender};
use super::pacing::Pacing;
use super::{ReplicaHandle, ReplicaHost};
use crate::environment::{BlockingPool, Executor, TaskHandle};
use crate::object_transfer::attachment::PinnedObjects;

/// Batches that a thread runs before it leaves the queue to a task and returns to its own work.
const MAX_INLINE_BATCH_COUNT: usize = 2;
/// A longer backlog runs in several batches, so that the peers can work on the messages of the first.
const MAX_PACED_BATCH_LENGTH: usize = 192;
/// Batches by which the thread of a replica may be ahead of their effects.
const MAX_QUEUED_OUTPUT_COUNT: usize = 16;
/// Messages from peers are dropped while this many events are queued.
const MAX_QUEUE_LENGTH: usize = 32_768;

/// The pins keep objects until the replica has seen the event.
pub(crate) enum Event {
    Message { sender: NodeId, epoch: Epoch, message: Message, objects: Option<PinnedObjects> },
    Read { selectors: SmallVec<[Selector; 2]>, options: ReadOptions, sender: ReadSender },
    Update { request: UpdateRequest, sender: oneshot::Sender<UpdateOutcome>, objects: Option<PinnedObjects> },
    HoldBallot(RefName, Priority),
    FetchEnd { kind: FetchKind, _pin: Option<Pin> },
    StoreEnd { id: TransactionId, is_dropped: bool, objects: Option<PinnedObjects> },
    Sync,
    Timeout,
    Call { weight: usize, action: ReplicaAction },
}

type ReplicaAction = Box<dyn FnOnce(&mut Replica<NodeHost>) + Send>;

#[derive(Default)]
pub(super) struct EventQueue {
    events: Vec<Event>,
    /// The number of `events` that are writes.
    write_count: usize,
    /// Set while one thread or task is responsible for `events`.
    is_running: bool,
    pacing: Pacing,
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
            Self::HoldBallot(..) | Self::FetchEnd { .. } | Self::StoreEnd { .. } | Self::Sync => 0,
        };
        weight + replica.get_backlog_weight() > MAX_SMALL_WEIGHT
    }

    /// Each replica sees one such event per update of the repository.
    fn is_write(&self) -> bool {
        matches!(
            self,
            Self::Update { .. }
                | Self::Message {
                    message: Message::Accept { .. } | Message::Delegate { .. } | Message::Unconfirmed(_),
                    ..
                }
        )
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
    pub is_far_behind: bool,
    pub is_lagging: bool,
}

impl ReplicaView {
    pub fn new(replica: &Replica<NodeHost>) -> Self {
        Self {
            registers: replica.get_registers().clone(),
            registers_size: replica.get_registers_size(),
            digest: replica.get_digest(),
            divergence: replica.get_divergence().cloned(),
            ahead_peers: replica.list_ahead_peers(),
            is_far_behind: replica.is_far_behind(),
            is_lagging: replica.is_lagging(),
        }
    }
}

/// The result of running a batch on a thread that other repositories share.
struct BatchResult {
    has_frames: bool,
    /// Set if a blocking thread is now responsible for the queue.
    is_moved: bool,
}

/// What remains to do for a batch once the replica's lock is released.
struct Output {
    effects: Vec<Effect>,
    /// Dropping these takes time.
    _outdated_view: Option<ReplicaView>,
    _expired_pins: Vec<Pin>,
}

impl ReplicaHost {
    /// Queues `events`, and sends the frames that they cause.
    pub(crate) fn submit_events(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        events: impl IntoIterator<Item = Event>,
    ) {
        if self.submit_without_flush(handle, events) {
            self.context.transport.flush();
        }
    }

    /// Like [`Self::submit_events`], but may leave frames queued, and returns whether it did.
    pub(crate) fn submit_without_flush(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        events: impl IntoIterator<Item = Event>,
    ) -> bool {
        let mut queue = handle.queue.lock();
        let is_full = queue.events.len() >= MAX_QUEUE_LENGTH;
        for event in events.into_iter().filter(|event| !(is_full && matches!(event, Event::Message { .. }))) {
            queue.write_count += usize::from(event.is_write());
            queue.events.push(event);
        }
        if std::mem::replace(&mut queue.is_running, true) {
            return false;
        }
        let inline_batch_count =
            if queue.pacing.get_interval().is_some() { 0 } else { MAX_INLINE_BATCH_COUNT };
        drop(queue);
        let mut has_frames = false;
        for _ in 0..inline_batch_count {
            let result = self.run_batch(handle);
            has_frames |= result.has_frames;
            if result.is_moved || release_queue(handle) {
                return has_frames;
            }
        }
        self.context
            .environment
            .spawn_task(Executor::Frames, Box::pin(self.clone().run_busy_queue(handle.clone())));
        has_frames
    }

    async fn run_busy_queue(self: Arc<Self>, handle: Arc<ReplicaHandle>) {
        while !self.start_paced_thread(&handle) {
            let BatchResult { has_frames, is_moved } = self.run_batch(&handle);
            if has_frames {
                self.context.transport.flush();
            }
            if is_moved {
                return;
            }
            tokio::task::yield_now().await;
            if release_queue(&handle) {
                return;
            }
        }
    }

    /// Passes the queue to a new thread if its batches are to be spaced, and returns whether it did.
    #[allow(
        clippy::disallowed_methods,
        reason = "a simulation stays below the write rate that starts the thread"
    )]
    fn start_paced_thread(self: &Arc<Self>, handle: &Arc<ReplicaHandle>) -> bool {
        get_batch_interval(handle).is_some() && {
            let (replicas, handle) = (self.clone(), handle.clone());
            let builder = std::thread::Builder::new().name("replica".into());
            builder.spawn(move || replicas.run_paced_queue(handle)).is_ok()
        }
    }

    /// The replica's state stays in the caches of one core, and a new event needs no wakeup.
    /// Encoding, encryption and writes would take a third of this thread's time, so a task does them.
    #[allow(
        clippy::disallowed_methods,
        reason = "a simulation stays below the write rate that starts the thread"
    )]
    fn run_paced_queue(self: Arc<Self>, handle: Arc<ReplicaHandle>) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_OUTPUT_COUNT);
        self.context
            .environment
            .spawn_task(Executor::Frames, Box::pin(self.clone().run_output_queue(handle.clone(), receiver)));
        while let Some(interval) = get_batch_interval(&handle) {
            let started_at = Instant::now();
            let (events, is_paced) = self.take_events(&handle);
            let mut events = events.into_iter();
            loop {
                let mut batch = events.by_ref().take(MAX_PACED_BATCH_LENGTH);
                let output =
                    self.run_events(&handle, handle.lock_replica(), batch.len(), |_| batch.next(), is_paced);
                if sender.blocking_send(output).is_err() {
                    return;
                } else if events.len() == 0 {
                    break;
                }
            }
            std::thread::sleep(interval.saturating_sub(started_at.elapsed()));
        }
    }

    /// Performs the outputs of the replica's thread in order, and takes over the queue when that ends.
    async fn run_output_queue(
        self: Arc<Self>,
        handle: Arc<ReplicaHandle>,
        mut receiver: mpsc::Receiver<Output>,
    ) {
        while let Some(output) = receiver.recv().await {
            self.perform_output(&handle, output);
            if receiver.is_empty() {
                self.context.transport.flush();
            }
        }
        self.run_busy_queue(handle).await;
    }

    /// Runs the queued events and their effects, up to the first large one.
    fn run_batch(self: &Arc<Self>, handle: &Arc<ReplicaHandle>) -> BatchResult {
        let (events, is_paced) = self.take_events(handle);
        let mut events = events.into_iter();
        let has_frames = handle.try_lock_replica().is_some_and(|replica| {
            let event_count = events.len();
            let take_event =
                |replica: &_| (!events.as_slice().first()?.is_large(replica)).then(|| events.next())?;
            self.perform_output(handle, self.run_events(handle, replica, event_count, take_event, is_paced))
        });
        let is_moved = events.len() > 0;
        if is_moved {
            let (replicas, handle) = (self.clone(), handle.clone());
            self.context.run_in_pool(BlockingPool::NormalPriority, move || {
                let output = replicas.run_events(
                    &handle,
                    handle.lock_replica(),
                    events.len(),
                    |_| events.next(),
                    is_paced,
                );
                if replicas.perform_output(&handle, output) {
                    replicas.context.transport.flush();
                }
                if !release_queue(&handle) {
                    let task = Box::pin(replicas.clone().run_busy_queue(handle));
                    replicas.context.environment.spawn_task(Executor::Frames, task);
                }
            });
        }
        BatchResult { has_frames, is_moved }
    }

    /// Returns the queued events, and whether batches are spaced from now on.
    fn take_events(&self, handle: &ReplicaHandle) -> (Vec<Event>, bool) {
        let mut queue = handle.queue.lock();
        let write_count = std::mem::take(&mut queue.write_count);
        queue.pacing.record_batch(write_count, self.context.started_at.elapsed());
        let is_paced = queue.pacing.get_interval().is_some();
        let next_events = Vec::with_capacity(if is_paced { 2 * queue.events.len() } else { 0 });
        (std::mem::replace(&mut queue.events, next_events), is_paced)
    }

    fn run_events(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        replica: MutexGuard<'_, Replica<NodeHost>>,
        event_count: usize,
        mut take_event: impl FnMut(&Replica<NodeHost>) -> Option<Event>,
        is_paced: bool,
    ) -> Output {
        let handle_events = |replica: &mut Replica<NodeHost>| {
            let (mut has_synced, mut expects_push) = (false, false);
            let mut reads = SmallVec::<[_; 4]>::new();
            replica.get_host_mut().effects.reserve(event_count);
            while let Some(event) = take_event(replica) {
                match event {
                    Event::Message { sender, epoch, message, objects } => {
                        replica.get_host_mut().recent_pins.add_objects(objects);
                        replica.handle_message(sender, epoch, message)
                    }
                    Event::Read { selectors, options, sender } => reads.push((selectors, options, sender)),
                    Event::Update { request, sender, objects } => {
                        replica.get_host_mut().recent_pins.add_objects(objects);
                        replica.start_update(request, sender);
                    }
                    Event::HoldBallot(name, priority) => {
                        expects_push = true;
                        replica.hold_ballot(name, priority);
                    }
                    Event::FetchEnd { kind, _pin } => replica.handle_fetch_end(kind),
                    Event::StoreEnd { id, is_dropped, objects } => {
                        replica.get_host_mut().recent_pins.add_objects(objects);
                        replica.handle_store_end(id, is_dropped);
                    }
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
            if !reads.is_empty() {
                replica.start_reads(reads);
            }
            // The barrier of a push advertisement shares the packets of its Prepare.
            if expects_push {
                replica.expedite_barrier();
            }
            replica.get_host_mut().recent_pins.take_expired(is_paced)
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
        if self.perform_output(handle, output) {
            self.context.transport.flush();
        }
        result
    }

    fn run_locked<T>(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        mut replica: MutexGuard<'_, Replica<NodeHost>>,
        action: impl FnOnce(&mut Replica<NodeHost>) -> T,
    ) -> (T, Output) {
        let summarize_view = |replica: &Replica<_>| {
            (
                replica.get_digest(),
                replica.list_ahead_peers(),
                replica.is_far_behind(),
                replica.is_lagging(),
                replica.get_divergence().cloned(),
            )
        };
        let (previous_summary, had_votes) = (summarize_view(&replica), replica.has_votes());
        let result = action(&mut replica);
        if replica.has_votes() != had_votes {
            self.table.record_votes(&handle.id, !had_votes);
        }
        let mut outdated_view = None;
        if summarize_view(&replica) != previous_summary {
            let view = ReplicaView::new(&replica);
            outdated_view = Some(std::mem::replace(&mut *handle.view.write(), view));
        }
        let deadline = replica.get_next_deadline();
        let host = replica.get_host_mut();
        // A timer that is too early is harmless, and cheaper than moving it in every step.
        if deadline.is_some() && (host.timer_deadline.is_none() || deadline < host.timer_deadline) {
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

    /// Returns whether it queued frames.
    fn perform_output(self: &Arc<Self>, handle: &Arc<ReplicaHandle>, output: Output) -> bool {
        let has_frames = output.effects.iter().any(|effect| matches!(effect, Effect::Send { .. }));
        for effect in output.effects {
            self.perform_effect(handle, effect);
        }
        has_frames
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
        self.context.environment.exit_if_resumed();
        match effect {
            Effect::Send { peers, epoch, message, attachment } => {
                self.send_message(handle, &peers, epoch, message, attachment)
            }
            Effect::Fetch(request) => {
                drop(self.context.spawn_task(self.clone().run_fetch(handle.clone(), request)))
            }
            Effect::Verify(transaction) => {
                drop(self.context.spawn_task(self.clone().run_verification(handle.clone(), transaction)))
            }
            Effect::Store { id, attachment, reservation } => {
                self.store_confirmed_attachment(handle, id, attachment, reservation)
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
        self.submit_read_events(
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
        let is_stored = request.conditions.is_none() || request.attachment.is_empty();
        let objects = get_batch_interval(handle).filter(|_| is_stored).and_then(|_| {
            let [command] = &request.commands[..] else { return None };
            let oid = command.new.as_ref()?.get_oid()?;
            let pin = handle.objects.pin_objects(&[oid]).ok().filter(Pin::is_complete)?;
            Some(PinnedObjects { pin, oids: [oid].into() })
        });
        self.submit_events(handle, [Event::Update { request, sender, objects }]);
        receiver.await.unwrap_or(UpdateOutcome::Unknown)
    }
}

fn get_batch_interval(handle: &ReplicaHandle) -> Option<Duration> {
    handle.queue.lock().pacing.get_interval()
}

/// Releases the queue if it is empty, and returns whether it is.
fn release_queue(handle: &ReplicaHandle) -> bool {
    let mut queue = handle.queue.lock();
    queue.is_running = !queue.events.is_empty();
    !queue.is_running
}

#[cfg(test)]
mod tests;
