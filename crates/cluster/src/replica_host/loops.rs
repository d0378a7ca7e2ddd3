//! The event loops that run the replicas. Other threads only queue events. See `journal/event-loops.md`.
//!
//! A replica runs on a peer loop, after that has read its sockets, so a message and its reply need no second thread.
//! A peer loop with a backlog passes its replicas to a replica loop. A replica with a backlog of its own, or with a
//! large step, gets a blocking thread. That works in cycles, so that many events share each sync and each write to a
//! peer, and it leaves their effects to an output loop.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_storage::sleep_thread;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::driver::{Batch, Output};
use super::{Event, ReplicaHandle, ReplicaHost};
use crate::environment::{BlockingPool, Executor, LoopKind};

/// A peer loop that finds this many events would not read its sockets for about a cycle.
pub(super) const MIN_BACKLOG_EVENT_COUNT: usize = 48;
/// A replica with fewer events in a cycle returns to a peer loop.
const MIN_CYCLE_EVENT_COUNT: usize = 8;
const CYCLE_LENGTH: Duration = Duration::from_micros(500);
/// A longer backlog runs in several batches, so that the peers can work on the messages of the first.
const MAX_BATCH_LENGTH: usize = 192;
/// Batches by which the thread of a replica may be ahead of its output loop.
const MAX_QUEUED_OUTPUT_COUNT: usize = 16;

thread_local! {
    static PEER_LOOP_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

/// The replicas for whose events one loop is responsible.
#[derive(Default)]
struct ReadyList {
    handles: Mutex<Vec<Arc<ReplicaHandle>>>,
    signal: Notify,
}

impl ReadyList {
    fn add_replica(&self, handle: Arc<ReplicaHandle>) {
        self.handles.lock().push(handle);
        self.signal.notify_one();
    }

    async fn take_replicas(&self) -> Vec<Arc<ReplicaHandle>> {
        self.signal.notified().await;
        std::mem::take(&mut self.handles.lock())
    }
}

pub(super) struct Loops {
    peer_lists: Vec<ReadyList>,
    replica_lists: Vec<ReadyList>,
}

impl Loops {
    pub fn new(loop_count: usize) -> Self {
        let create_lists = || (0..loop_count).map(|_| ReadyList::default()).collect();
        Self { peer_lists: create_lists(), replica_lists: create_lists() }
    }

    /// Makes a peer loop responsible for the queue of `handle`: the calling one, if the caller is one.
    pub fn schedule_replica(&self, handle: Arc<ReplicaHandle>) {
        let number = PEER_LOOP_INDEX.get().unwrap_or(handle.id.group.0 as usize);
        self.peer_lists[number % self.peer_lists.len()].add_replica(handle);
    }
}

impl ReplicaHost {
    pub(super) fn start_loops(self: &Arc<Self>) {
        for index in 0..self.loops.peer_lists.len() {
            for kind in [LoopKind::Peers, LoopKind::Replicas] {
                let task = Box::pin(self.clone().run_loop(kind, index));
                self.context.environment.spawn_task(Executor::EventLoop(kind, index), task);
            }
        }
    }

    async fn run_loop(self: Arc<Self>, kind: LoopKind, index: usize) {
        let is_peer_loop = kind == LoopKind::Peers;
        PEER_LOOP_INDEX.set(is_peer_loop.then_some(index));
        let list =
            if is_peer_loop { &self.loops.peer_lists[index] } else { &self.loops.replica_lists[index] };
        loop {
            let handles = list.take_replicas().await;
            let event_count: usize = handles.iter().map(|handle| handle.count_events()).sum();
            for handle in handles {
                if handle.count_events() >= MIN_BACKLOG_EVENT_COUNT {
                    self.move_to_thread(handle, Vec::new());
                } else if is_peer_loop && event_count >= MIN_BACKLOG_EVENT_COUNT {
                    self.loops.replica_lists[index].add_replica(handle);
                } else {
                    let batch = self.run_batch(&handle, MAX_BATCH_LENGTH);
                    self.finish_batch(handle, batch);
                }
            }
            self.context.transport.flush();
            if !list.handles.lock().is_empty() {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Makes a blocking thread responsible for the queue. It runs `first_events` before the queued ones.
    fn move_to_thread(self: &Arc<Self>, handle: Arc<ReplicaHandle>, first_events: Vec<Event>) {
        let replicas = self.clone();
        self.context.run_in_pool(BlockingPool::NormalPriority, move || {
            if !first_events.is_empty() {
                replicas.perform_output(&handle, replicas.run_large_batch(&handle, first_events, true));
                replicas.context.transport.flush();
            }
            match handle.count_events() {
                ..MIN_CYCLE_EVENT_COUNT => replicas.release_replica(handle),
                _ => replicas.run_cycles(handle),
            }
        });
    }

    /// Blocks until a cycle has few events. It runs large steps too, as most are while a replica is behind.
    fn run_cycles(self: &Arc<Self>, handle: Arc<ReplicaHandle>) {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_OUTPUT_COUNT);
        let index = handle.id.group.0 as usize % self.loops.peer_lists.len();
        let task = Box::pin(self.clone().perform_outputs(handle.clone(), receiver));
        self.context.environment.spawn_task(Executor::EventLoop(LoopKind::Outputs, index), task);
        loop {
            let (started_at, event_count) = (Instant::now(), handle.count_events());
            let is_last = event_count < MIN_CYCLE_EVENT_COUNT;
            for _ in 0..event_count.div_ceil(MAX_BATCH_LENGTH).max(1) {
                let permit = loop {
                    match sender.try_reserve() {
                        Ok(permit) => break permit,
                        Err(TrySendError::Full(())) => sleep_thread(CYCLE_LENGTH),
                        Err(TrySendError::Closed(())) => return,
                    }
                };
                permit.send(self.run_large_batch(&handle, handle.take_events(MAX_BATCH_LENGTH), is_last));
            }
            if is_last {
                return;
            }
            sleep_thread(CYCLE_LENGTH.saturating_sub(started_at.elapsed()));
        }
    }

    /// Encoding, encryption and writes would take a third of the time of the replica's thread.
    async fn perform_outputs(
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
        self.release_replica(handle);
    }

    /// Performs the effects of `batch`, without a flush.
    fn finish_batch(self: &Arc<Self>, handle: Arc<ReplicaHandle>, batch: Batch) {
        self.perform_output(&handle, batch.output);
        match batch.remaining_events.is_empty() {
            true => self.release_replica(handle),
            false => self.move_to_thread(handle, batch.remaining_events),
        }
    }

    /// Call it after all effects, so that the messages of a replica stay in order.
    fn release_replica(&self, handle: Arc<ReplicaHandle>) {
        if !handle.release_queue() {
            self.loops.schedule_replica(handle);
        }
    }
}
