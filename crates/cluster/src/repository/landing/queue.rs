//! The changes that wait to land on one branch. While one batch commits, the next is built on its result.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_storage::Pin;
use refquorum_types::{NodeId, RefName};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::batch::{Batch, BranchCache};
use super::{LandingRequest, Outcome};
use crate::environment::BlockingPool;
use crate::replica_host::ReplicaHandle;
use crate::{Error, Repository, Result};

/// Each replica has this share of the queue of a branch, so that the clients of one site cannot fill it.
const MAX_QUEUED_COUNT_PER_NODE: usize = 1024;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_BATCH_LENGTH: usize = 64;
const MAX_IDLE_CACHE_COUNT: usize = 16;

pub(super) struct QueuedChange {
    pub repository: Repository,
    pub request: LandingRequest,
    pub caller: NodeId,
    pub queued_at: Instant,
    /// Set after an invalid batch, so that the change that caused it fails alone.
    pub is_isolated: bool,
    pub sender: oneshot::Sender<Outcome>,
    pub _source_pin: Pin,
}

#[derive(Default)]
struct Queue {
    changes: VecDeque<QueuedChange>,
    /// The number of `changes` by caller.
    counts: HashMap<NodeId, usize>,
}

#[derive(Default)]
struct Branches {
    /// Each has a task.
    queues: HashMap<RefName, Queue>,
    /// The most recently used is last.
    idle_caches: VecDeque<(RefName, BranchCache)>,
}

/// The queues of one replica.
#[derive(Default)]
pub(crate) struct LandingQueues(Mutex<Branches>);

impl QueuedChange {
    fn send_outcome(self, outcome: Outcome) {
        // The caller may have moved on to another replica.
        self.sender.send(outcome).ok();
    }

    fn is_revoked(&self) -> bool {
        self.repository.repositories.context.is_any_token_revoked(self.request.token_ids)
    }

    pub fn enter_queue(self) {
        let (repository, target) = (self.repository.clone(), self.request.target.clone());
        let mut branches = repository.handle.admission.landing_queues.0.lock();
        let (Branches { queues, idle_caches }, mut new_cache) = (&mut *branches, None);
        let queue = queues.entry(target.clone()).or_insert_with(|| {
            let index = idle_caches.iter().position(|(name, _)| *name == target);
            let cache = index.and_then(|index| idle_caches.remove(index)).map(|(_, cache)| cache);
            new_cache = Some(cache.unwrap_or_default());
            Queue::default()
        });
        let count = queue.counts.entry(self.caller).or_default();
        if *count >= MAX_QUEUED_COUNT_PER_NODE {
            let message = format!("{count} changes from this node wait to land on {target}");
            return self.send_outcome(Outcome::Overloaded(message));
        }
        *count += 1;
        queue.changes.push_back(self);
        drop(branches);
        if let Some(cache) = new_cache {
            let guard = QueueGuard { handle: repository.handle.clone(), target, is_finished: false };
            repository.repositories.context.spawn_task(guard.run_to_end(cache));
        }
    }
}

/// Removes a queue whose task is cancelled. Its changes refer to the replica that holds the queue, which is a cycle.
struct QueueGuard {
    handle: Arc<ReplicaHandle>,
    target: RefName,
    is_finished: bool,
}

impl QueueGuard {
    async fn run_to_end(mut self, cache: BranchCache) {
        run_queue(self.handle.clone(), self.target.clone(), cache).await;
        self.is_finished = true;
    }
}

impl Drop for QueueGuard {
    fn drop(&mut self) {
        if !self.is_finished {
            // The changes are dropped after the lock is released.
            let _queue = self.handle.admission.landing_queues.0.lock().queues.remove(&self.target);
        }
    }
}

impl Queue {
    /// Returns the changes of the next batch, and ends those that may wait no longer.
    fn take_changes(&mut self) -> Vec<QueuedChange> {
        let mut changes: Vec<QueuedChange> = Vec::new();
        while changes.len() < MAX_BATCH_LENGTH
            && let Some(change) = self.changes.pop_front_if(|next| {
                changes.first().is_none_or(|first| !first.is_isolated && !next.is_isolated)
            })
        {
            *self.counts.entry(change.caller).or_default() -= 1;
            if change.is_revoked() {
                change.send_outcome(Outcome::RevokedToken);
            } else if change.queued_at.elapsed() >= QUEUE_TIMEOUT {
                let message =
                    format!("the change has waited {QUEUE_TIMEOUT:?} to land on {}", change.request.target);
                change.send_outcome(Outcome::Overloaded(message));
            } else if !change.sender.is_closed() {
                changes.push(change);
            }
        }
        changes
    }

    fn return_changes(&mut self, changes: Vec<QueuedChange>) {
        for change in changes.into_iter().rev() {
            *self.counts.entry(change.caller).or_default() += 1;
            self.changes.push_front(change);
        }
    }
}

/// A batch and the changes to which its outcomes belong.
type BuiltChanges = (Arc<Batch>, Vec<QueuedChange>);

async fn run_queue(handle: Arc<ReplicaHandle>, target: RefName, mut cache: BranchCache) {
    let mut proposed: Option<BuiltChanges> = None;
    loop {
        let changes = {
            let Branches { queues, idle_caches } = &mut *handle.admission.landing_queues.0.lock();
            let changes = queues.get_mut(&target).expect("only this task removes the queue").take_changes();
            if changes.is_empty() && proposed.is_none() {
                queues.remove(&target);
                idle_caches.push_back((target, cache));
                idle_caches.drain(..idle_caches.len().saturating_sub(MAX_IDLE_CACHE_COUNT));
                return;
            }
            changes
        };
        let previous = proposed.as_ref().map(|(batch, _)| batch.clone());
        let build = build_changes(cache, changes, previous.clone());
        let commit = async { Some(commit_changes(&target, proposed.take()?).await) };
        let ((new_cache, built, mut returned_changes), commit_result) = futures_util::join!(build, commit);
        (cache, proposed) = (new_cache, built);
        match previous.zip(commit_result) {
            Some((batch, Err(retried_changes))) => {
                cache.ancestors.rewind_to(batch.start_mark);
                let built_changes = proposed.take().into_iter().flat_map(|(_, changes)| changes);
                returned_changes.splice(..0, retried_changes.into_iter().chain(built_changes));
            }
            Some((batch, Ok(()))) => {
                cache.receipts.add_commands(&batch.commands, batch.age).expect("this node has encoded them")
            }
            None => {}
        }
        let queues = &mut handle.admission.landing_queues.0.lock().queues;
        queues.get_mut(&target).expect("only this task removes the queue").return_changes(returned_changes);
    }
}

/// Returns the cache, a batch of the first `changes`, and those for a later batch.
async fn build_changes(
    mut cache: BranchCache,
    mut changes: Vec<QueuedChange>,
    previous: Option<Arc<Batch>>,
) -> (BranchCache, Option<BuiltChanges>, Vec<QueuedChange>) {
    let Some(repository) = changes.first().map(|change| change.repository.clone()) else {
        return (cache, None, changes);
    };
    let context = repository.repositories.context.clone();
    let build_batch = move || {
        let requests: Vec<_> = changes.iter().map(|change| &change.request).collect();
        match repository.build_batch(&mut cache, &requests, previous.as_deref()) {
            Ok(batch) => {
                let later_changes = changes.split_off(batch.outcomes.len());
                (cache, Some((Arc::new(batch), changes)), later_changes)
            }
            Err(Error::Git(error)) if error.is_client_error() && changes.len() > 1 => {
                changes.iter_mut().for_each(|change| change.is_isolated = true);
                (cache, None, changes)
            }
            Err(error) => {
                changes.into_iter().for_each(|change| change.send_outcome(Outcome::from_error(&error)));
                (cache, None, Vec::new())
            }
        }
    };
    context.run_in_pool(BlockingPool::NormalPriority, build_batch).await
}

/// Commits a batch and answers its changes. Unless it has committed, the error has those that need another batch.
async fn commit_changes(target: &RefName, (batch, changes): BuiltChanges) -> Result<(), Vec<QueuedChange>> {
    let mut repository = changes[0].repository.clone();
    // An event or a history entry describes the whole batch.
    repository.subject = (repository.subject)
        .filter(|subject| changes.iter().all(|change| change.repository.subject.as_ref() == Some(subject)));
    // A landing is always a fast-forward.
    repository.ignores_protection = true;
    let commit_batch = async {
        repository.check_token().await?;
        Ok(!changes.iter().any(QueuedChange::is_revoked) && repository.commit_batch(target, &batch).await?)
    };
    match commit_batch.await {
        Ok(true) => {
            changes
                .into_iter()
                .zip(&batch.outcomes)
                .for_each(|(change, outcome)| change.send_outcome(outcome.clone()));
            Ok(())
        }
        Ok(false) => Err(changes),
        Err(error) => {
            changes.into_iter().for_each(|change| change.send_outcome(Outcome::from_error(&error)));
            Err(Vec::new())
        }
    }
}
