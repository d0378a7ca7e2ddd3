//! Admission of the pushes to one repository. Every limit is per repository, so a busy one refuses only its own.
//!
//! A node validates one candidate per ref at a time, so that the losers of a race are rejected without their
//! packs being indexed, stored or replicated.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_types::RefName;
use tokio::sync::{OwnedMutexGuard, Semaphore, SemaphorePermit};

use crate::validation::ValidationQuota;
use crate::{Error, Result};

/// Small pushes of one repository that a node coordinates at a time. More would only lengthen the replicas'
/// queues until attempts time out and are repeated.
const MAX_ACTIVE_COUNT: usize = 384;
const CAPACITY_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_QUEUE_LENGTH: usize = 2048;
const QUEUE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A node that has lost `STARVATION_LOSS_COUNT` races for a ref over this time, and won none, is starved.
const STARVATION_TIME: Duration = Duration::from_secs(1);
const STARVATION_LOSS_COUNT: u32 = 16;
const MAX_TRACKED_REF_COUNT: usize = 256;

pub(crate) struct Admission {
    capacity: Semaphore,
    pub validation_quota: ValidationQuota,
    /// The strong count of each lock is one more than the number of its holders and waiters.
    queues: Mutex<HashMap<RefName, Arc<tokio::sync::Mutex<()>>>>,
    /// The time of the first loss and the number of losses since this node last won or reserved the ref.
    losses: Mutex<HashMap<RefName, (Instant, u32)>>,
}

/// A position in the queue of a ref, and the turn itself once `guard` is set.
pub(crate) struct Turn<'a> {
    admission: &'a Admission,
    name: RefName,
    guard: Option<OwnedMutexGuard<()>>,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.guard = None;
        let mut queues = self.admission.queues.lock();
        if queues.get(&self.name).is_some_and(|queue| Arc::strong_count(queue) == 1) {
            queues.remove(&self.name);
        }
    }
}

impl Default for Admission {
    fn default() -> Self {
        Self {
            capacity: Semaphore::new(MAX_ACTIVE_COUNT),
            validation_quota: ValidationQuota::default(),
            queues: Mutex::default(),
            losses: Mutex::default(),
        }
    }
}

impl Admission {
    pub async fn wait_for_capacity(&self) -> Result<SemaphorePermit<'_>> {
        let permit =
            tokio::time::timeout(CAPACITY_TIMEOUT, self.capacity.acquire()).await.ok().and_then(Result::ok);
        permit.ok_or_else(|| {
            Error::Overloaded(format!(
                "{MAX_ACTIVE_COUNT} pushes to this repository are in progress on this node"
            ))
        })
    }

    pub async fn wait_for_turn(&self, name: &RefName) -> Result<Turn<'_>> {
        let mut turn = Turn { admission: self, name: name.clone(), guard: None };
        let queue = self.queues.lock().entry(name.clone()).or_default().clone();
        if Arc::strong_count(&queue) > MAX_QUEUE_LENGTH {
            return Err(Error::Overloaded(format!(
                "{MAX_QUEUE_LENGTH} pushes to {name} are already waiting"
            )));
        }
        let timeout_error =
            |_| Error::Overloaded(format!("earlier pushes to {name} took more than {QUEUE_TIMEOUT:?}"));
        turn.guard =
            Some(tokio::time::timeout(QUEUE_TIMEOUT, queue.lock_owned()).await.map_err(timeout_error)?);
        Ok(turn)
    }

    pub fn record_win(&self, name: &RefName) {
        self.losses.lock().remove(name);
    }

    pub fn record_loss(&self, name: &RefName) {
        let mut losses = self.losses.lock();
        if losses.len() >= MAX_TRACKED_REF_COUNT {
            losses.retain(|_, (_, loss_count)| std::mem::replace(loss_count, *loss_count / 2) > 1);
        }
        losses.entry(name.clone()).or_insert_with(|| (Instant::now(), 0)).1 += 1;
    }

    /// Returns whether this node has been starved of `name` for `period_count` starvation times, and should
    /// reserve its next turn. Otherwise a far site would never win against the near ones.
    pub fn take_reservation(&self, name: &RefName, period_count: u32) -> bool {
        let mut losses = self.losses.lock();
        let is_starved = losses.get(name).is_some_and(|(since, loss_count)| {
            *loss_count >= STARVATION_LOSS_COUNT && since.elapsed() >= STARVATION_TIME * period_count
        });
        is_starved && losses.remove(name).is_some()
    }
}
