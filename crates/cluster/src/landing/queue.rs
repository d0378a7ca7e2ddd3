//! The changes that wait to land on one branch, in the order of their arrival.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_git::{Reservation, ShortagePolicy};
use refquorum_types::{NodeId, RefName, RepositoryId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use super::LandingRequest;
use super::batch::{BranchCache, land_batch};
use super::identity::RequestIdentity;
use super::outcome::{Failure, Outcome, convert_error};
use crate::repository::{RemoteWriter, StagedCommit};
use crate::{Error, NodeContext, Repository, Result};

/// Each replica has this share of the queue of a branch, so that the clients of one site cannot fill it.
pub(super) const MAX_QUEUED_COUNT_PER_NODE: usize = 2048;
pub(super) const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// The packs of one branch that are validated at a time. An ordinary push waits for no more than these.
const MAX_STAGING_COUNT: usize = 8;
/// The receipts of a batch stay far below the size of a large transaction.
const MAX_BATCH_LENGTH: usize = 128;
/// An empty queue keeps its cache for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The memory of a request in progress, without its pack and its texts.
const BYTES_PER_CHANGE: usize = 4096;

type BranchId = (RepositoryId, RefName);

pub(super) struct QueuedChange {
    pub repository: Repository,
    pub writer: RemoteWriter,
    pub request: LandingRequest,
    pub identity: RequestIdentity,
    pub source: StagedCommit,
    /// Set after the rejection of a batch, so that the change that has caused it fails alone.
    pub is_isolated: bool,
    sender: oneshot::Sender<Outcome>,
    slot: Slot,
}

impl QueuedChange {
    pub fn send_outcome(self, outcome: Outcome) {
        // The caller may have continued with another replica.
        self.sender.send(outcome).ok();
    }
}

struct Queue {
    sender: mpsc::UnboundedSender<QueuedChange>,
    free_slots: Mutex<HashMap<NodeId, Arc<Semaphore>>>,
    staging: Semaphore,
}

/// The capacity that one change uses, from its arrival until its outcome.
pub(super) struct Slot {
    queue: Arc<Queue>,
    deadline: Instant,
    reservation: Reservation,
    _permit: OwnedSemaphorePermit,
}

/// The queues of a node. Each has a task.
pub(super) struct Queues {
    context: Arc<NodeContext>,
    queues: Mutex<HashMap<BranchId, Arc<Queue>>>,
}

fn build_timeout_error() -> Error {
    Error::Overloaded(format!("the change has waited {QUEUE_TIMEOUT:?} to land"))
}

impl Queues {
    pub fn new(context: Arc<NodeContext>) -> Self {
        Self { context, queues: Mutex::default() }
    }

    /// Admits a change of `size` bytes from `caller`. Does not wait.
    pub fn reserve_slot(self: &Arc<Self>, branch: BranchId, caller: NodeId, size: usize) -> Result<Slot> {
        // As for a read, many such reservations leave memory to the pushes.
        let reservation = self.context.memory_budget.create_read_reservation(ShortagePolicy::Fail);
        reservation
            .charge_bytes(BYTES_PER_CHANGE + size)
            .map_err(|_| Error::Overloaded("the landing replica has no free memory_budget".into()))?;
        let mut new_receiver = None;
        let create_queue = || {
            let (sender, receiver) = mpsc::unbounded_channel();
            new_receiver = Some(receiver);
            Arc::new(Queue {
                sender,
                free_slots: Mutex::default(),
                staging: Semaphore::new(MAX_STAGING_COUNT),
            })
        };
        let queue = self.queues.lock().entry(branch.clone()).or_insert_with(create_queue).clone();
        if let Some(receiver) = new_receiver {
            self.context.spawn_task(self.clone().run_queue(branch.clone(), receiver));
        }
        let create_slots = || Arc::new(Semaphore::new(MAX_QUEUED_COUNT_PER_NODE));
        let free_slots = queue.free_slots.lock().entry(caller).or_insert_with(create_slots).clone();
        let _permit = free_slots.try_acquire_owned().map_err(|_| {
            Error::Overloaded(format!(
                "{MAX_QUEUED_COUNT_PER_NODE} changes from this node wait to land on {}",
                branch.1
            ))
        })?;
        Ok(Slot { queue, deadline: Instant::now() + QUEUE_TIMEOUT, reservation, _permit })
    }

    async fn run_queue(
        self: Arc<Self>,
        branch: BranchId,
        mut receiver: mpsc::UnboundedReceiver<QueuedChange>,
    ) {
        let (mut waiting, mut cache) = (VecDeque::new(), BranchCache::new(&self.context));
        loop {
            if waiting.is_empty() {
                match timeout(IDLE_TIMEOUT, receiver.recv()).await {
                    Ok(change) => waiting.extend(change),
                    Err(_) if self.remove_unused_queue(&branch) => return,
                    Err(_) => {}
                }
            }
            waiting.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            let changes = take_batch(&mut waiting);
            if !changes.is_empty() {
                let remaining_changes = land_batch(&mut cache, changes).await;
                remaining_changes.into_iter().rev().for_each(|change| waiting.push_front(change));
            }
        }
    }

    /// Returns false if a [`Slot`] refers to the queue.
    fn remove_unused_queue(&self, branch: &BranchId) -> bool {
        let mut queues = self.queues.lock();
        Arc::strong_count(&queues[branch]) == 1 && queues.remove(branch).is_some()
    }
}

/// Returns the changes of the next batch, which were all sent to one name. Ends those that may wait no longer.
fn take_batch(waiting: &mut VecDeque<QueuedChange>) -> Vec<QueuedChange> {
    let mut changes: Vec<QueuedChange> = Vec::new();
    let can_share_batch = |first: &QueuedChange, next: &QueuedChange| {
        let [first_name, next_name] =
            [first, next].map(|change| (change.repository.get_name(), change.repository.get_token_key()));
        !first.is_isolated && !next.is_isolated && first_name == next_name
    };
    while changes.len() < MAX_BATCH_LENGTH
        && let Some(change) =
            waiting.pop_front_if(|next| changes.first().is_none_or(|first| can_share_batch(first, next)))
    {
        if Instant::now() >= change.slot.deadline {
            change.send_outcome(convert_error(build_timeout_error()));
        } else if !change.sender.is_closed() {
            changes.push(change);
        }
    }
    changes
}

impl Slot {
    pub async fn wait_for_staging(&self) -> Result<SemaphorePermit<'_>> {
        let permit = timeout_at(self.deadline, self.queue.staging.acquire()).await;
        permit.ok().and_then(Result::ok).ok_or_else(build_timeout_error)
    }

    pub async fn land_change(
        mut self,
        repository: Repository,
        writer: RemoteWriter,
        request: LandingRequest,
        source: StagedCommit,
    ) -> Result<Outcome> {
        self.reservation.charge_bytes(size_of_val(&source.unreplicated_oids[..]))?;
        // The fetch of a large source may have taken any time.
        self.deadline = Instant::now() + QUEUE_TIMEOUT;
        let ((sender, receiver), queue, identity) =
            (oneshot::channel(), self.queue.clone(), RequestIdentity::new(&repository, &request)?);
        let change = QueuedChange {
            repository,
            writer,
            request,
            identity,
            source,
            is_isolated: false,
            sender,
            slot: self,
        };
        queue.sender.send(change).ok();
        Ok(receiver.await.unwrap_or_else(|_| Err(Failure::Unknown("the landing replica is stopping".into()))))
    }
}
