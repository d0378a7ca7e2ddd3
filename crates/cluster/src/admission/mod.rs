//! Admission of the pushes to one repository.
//!
//! A node validates one candidate per ref at a time, so that the losers of a race are rejected without their
//! packs being indexed, stored or replicated.

pub(crate) mod growth;
pub(crate) mod shares;

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_scheduler::{Phase, start_phase};
use refquorum_types::RefName;
use tokio::sync::{OwnedMutexGuard, Semaphore};
use tokio::time::Instant;

use self::growth::GrowthCounter;
use crate::repository::landing::LandingQueues;
use crate::{Error, Result};

const MAX_UPDATE_BYTES: usize = 384 << 10;
const MAX_QUEUE_LENGTH: usize = 2048;
const QUEUE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A node that has lost `STARVATION_LOSS_COUNT` races for a ref over this time, and won none, is starved.
const STARVATION_TIME: Duration = Duration::from_secs(1);
const STARVATION_LOSS_COUNT: u32 = 16;
const MAX_TRACKED_REF_COUNT: usize = 256;

pub(crate) struct Admission {
    /// The bytes of the small updates in flight.
    pub update_bytes: Semaphore,
    pub growth: GrowthCounter,
    pub landing_queues: LandingQueues,
    /// Counts the bytes of packs, if the repository has a `max_stored_size`.
    pub stored_growth: GrowthCounter,
    /// The last register of receipts that an update has checked for expiry.
    pub sweep_cursor: Mutex<Option<RefName>>,
    /// Held by the one large update that this node coordinates.
    pub large_update: tokio::sync::Mutex<()>,
    /// The strong count of each lock is one more than the number of its holders and waiters.
    queues: Mutex<HashMap<RefName, Arc<tokio::sync::Mutex<()>>>>,
    /// The time of the first loss and the number of losses since this node last won or reserved the ref.
    losses: Mutex<HashMap<RefName, (Instant, u32)>>,
}

/// A position in the queue of a ref, and the permit to update it once `guard` is set.
pub(crate) struct RefPermit<'a> {
    admission: &'a Admission,
    name: RefName,
    guard: Option<OwnedMutexGuard<()>>,
}

impl Drop for RefPermit<'_> {
    fn drop(&mut self) {
        self.guard = None;
        let mut queues = self.admission.queues.lock();
        if queues.get(&self.name).is_some_and(|queue| Arc::strong_count(queue) == 1) {
            queues.remove(&self.name);
        }
    }
}

impl Admission {
    pub fn new() -> Self {
        Self {
            update_bytes: Semaphore::new(MAX_UPDATE_BYTES),
            growth: GrowthCounter::default(),
            landing_queues: LandingQueues::default(),
            stored_growth: GrowthCounter::default(),
            sweep_cursor: Mutex::default(),
            large_update: tokio::sync::Mutex::default(),
            queues: Mutex::default(),
            losses: Mutex::default(),
        }
    }

    pub async fn acquire_ref_permit(&self, name: &RefName) -> Result<RefPermit<'_>> {
        let _timer = start_phase(Phase::Queue);
        let mut ref_permit = RefPermit { admission: self, name: name.clone(), guard: None };
        let queue = self.queues.lock().entry(name.clone()).or_default().clone();
        if Arc::strong_count(&queue) > MAX_QUEUE_LENGTH {
            return Err(Error::Overloaded(format!(
                "{MAX_QUEUE_LENGTH} pushes to {name} are already waiting"
            )));
        }
        let timeout_error =
            |_| Error::Overloaded(format!("earlier pushes to {name} took more than {QUEUE_TIMEOUT:?}"));
        ref_permit.guard =
            Some(tokio::time::timeout(QUEUE_TIMEOUT, queue.lock_owned()).await.map_err(timeout_error)?);
        Ok(ref_permit)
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
    /// reserve the next update. Otherwise a far site would never win against the near ones.
    pub fn take_reservation(&self, name: &RefName, period_count: u32) -> bool {
        let mut losses = self.losses.lock();
        let is_starved = losses.get(name).is_some_and(|(since, loss_count)| {
            *loss_count >= STARVATION_LOSS_COUNT && since.elapsed() >= STARVATION_TIME * period_count
        });
        is_starved && losses.remove(name).is_some()
    }
}
