//! Admission of the pushes to one repository. Every limit is per repository, so a busy one refuses only its own.
//!
//! A node validates one candidate per ref at a time, so that the losers of a race are rejected without their
//! packs being indexed, stored or replicated.

mod concurrency_limit;
pub(crate) mod growth;
pub(crate) mod request_limit;
mod starvation;

use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_types::RefName;
use tokio::sync::{OwnedMutexGuard, Semaphore, SemaphorePermit};
use tokio::time::Instant;

use self::concurrency_limit::ConcurrencyLimit;
pub(crate) use self::concurrency_limit::LimitPermit;
use self::growth::GrowthCounter;
use self::starvation::StarvationTracker;
use crate::{Error, Result};

/// Small pushes of one repository that a node coordinates at a time. More would only lengthen the replicas'
/// queues until attempts time out and are repeated.
const MAX_ACTIVE_COUNT: usize = 384;
const MAX_VALIDATION_THREAD_COUNT: usize = 12;
pub(crate) const MAX_LARGE_BUILD_COUNT: usize = 4;
const MAX_UPDATE_BYTES: usize = 384 << 10;
const CAPACITY_TIMEOUT: Duration = Duration::from_millis(500);
/// For this long after a refusal, a push that finds no capacity is refused without waiting.
const OVERLOAD_TIME: Duration = Duration::from_secs(1);
const SHARE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_QUEUE_LENGTH: usize = 2048;
const QUEUE_TIMEOUT: Duration = Duration::from_millis(1500);

pub(crate) struct Admission {
    capacity: Semaphore,
    /// The time of the last refusal for lack of capacity.
    refused_at: Mutex<Option<Instant>>,
    /// Applies within `capacity` while repositories compete for the node.
    shared_limit: ConcurrencyLimit,
    workers: Semaphore,
    /// The bytes of the small updates in flight.
    pub update_bytes: Semaphore,
    pub growth: GrowthCounter,
    /// The last register of receipts that an update has checked for expiry.
    pub sweep_cursor: Mutex<Option<RefName>>,
    /// Held by the one large update that this node coordinates. Its value is `Lock::no_majority_time`.
    pub large_update: tokio::sync::Mutex<Option<tokio::time::Instant>>,
    /// One permit for each blocking thread that may validate a pack of this repository that needs little memory.
    pub validation_threads: Arc<Semaphore>,
    /// One permit for each batch of landings whose build may need more memory, on any branch of this repository.
    pub large_builds: Semaphore,
    /// By token id, the lock that a batch holds while it waits for `large_builds`.
    large_build_queues: Mutex<HashMap<Option<u128>, Weak<tokio::sync::Mutex<()>>>>,
    /// The strong count of each lock is one more than the number of its holders and waiters.
    queues: Mutex<HashMap<RefName, Arc<tokio::sync::Mutex<()>>>>,
    pub starvation: StarvationTracker,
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

impl Admission {
    /// `worker_count` is the number of threads that serve clients.
    pub fn new(worker_count: usize) -> Self {
        Self {
            capacity: Semaphore::new(MAX_ACTIVE_COUNT),
            refused_at: Mutex::default(),
            shared_limit: ConcurrencyLimit::new(MAX_ACTIVE_COUNT, worker_count),
            workers: Semaphore::new(worker_count.saturating_sub(1).max(2)),
            update_bytes: Semaphore::new(MAX_UPDATE_BYTES),
            growth: GrowthCounter::default(),
            sweep_cursor: Mutex::default(),
            large_update: tokio::sync::Mutex::default(),
            validation_threads: Arc::new(Semaphore::new(MAX_VALIDATION_THREAD_COUNT)),
            large_builds: Semaphore::new(MAX_LARGE_BUILD_COUNT),
            large_build_queues: Mutex::default(),
            queues: Mutex::default(),
            starvation: StarvationTracker::default(),
        }
    }

    /// A burst waits. During a lasting overload, waiting would only occupy connections and memory.
    pub async fn wait_for_capacity(&self) -> Result<SemaphorePermit<'_>> {
        let mut permit = self.capacity.try_acquire().ok();
        if permit.is_none() && self.refused_at.lock().is_none_or(|time| time.elapsed() > OVERLOAD_TIME) {
            permit = tokio::time::timeout(CAPACITY_TIMEOUT, self.capacity.acquire())
                .await
                .ok()
                .and_then(Result::ok);
        }
        permit.ok_or_else(|| {
            *self.refused_at.lock() = Some(Instant::now());
            Error::Overloaded(format!(
                "{MAX_ACTIVE_COUNT} pushes to this repository are in progress on this node"
            ))
        })
    }

    /// Call it with a permit of [`Self::wait_for_capacity`], which bounds the waiting pushes.
    pub async fn wait_for_share(&self) -> Result<LimitPermit<'_>> {
        tokio::time::timeout(SHARE_TIMEOUT, self.shared_limit.acquire_permit()).await.map_err(|_| {
            Error::Overloaded(format!(
                "this repository has exceeded its share of this node for {SHARE_TIMEOUT:?}"
            ))
        })
    }

    /// Admits a validation on the calling worker. A backlog waits here, and not in the workers' queues,
    /// where it would delay the requests of other repositories.
    pub async fn wait_for_worker(&self) -> SemaphorePermit<'_> {
        self.workers.acquire().await.expect("the semaphore is never closed")
    }

    /// Serves the tokens round-robin, so that the backlog of one `token_id` delays another by a single build.
    pub async fn acquire_large_build(&self, token_id: Option<u128>) -> SemaphorePermit<'_> {
        let queue = {
            let mut queues = self.large_build_queues.lock();
            queues.retain(|_, queue| queue.strong_count() > 0);
            let queue = queues.get(&token_id).and_then(Weak::upgrade).unwrap_or_default();
            queues.insert(token_id, Arc::downgrade(&queue));
            queue
        };
        let _guard = queue.lock().await;
        self.large_builds.acquire().await.expect("the semaphore is never closed")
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
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn admits_the_large_build_of_a_token_before_the_backlog_of_another() {
        let admission = Admission::new(4);
        let mut permits = admission.large_builds.try_acquire_many(MAX_LARGE_BUILD_COUNT as u32).unwrap();
        let mut builds = [1, 1, 1, 2].map(|token_id| Box::pin(admission.acquire_large_build(Some(token_id))));
        assert!(builds.iter_mut().all(|build| build.now_or_never().is_none()));
        drop(permits.split(2));
        let results = builds.each_mut().map(|build| build.now_or_never());
        assert_eq!(results.each_ref().map(Option::is_some), [true, false, false, true]);
    }

    #[tokio::test]
    async fn refuses_without_waiting_only_after_a_timeout() {
        let admission = Admission::new(4);
        let try_acquire = || admission.wait_for_capacity().now_or_never();
        let mut permits: Vec<_> = std::iter::from_fn(try_acquire).map(Result::unwrap).collect();
        assert_eq!(permits.len(), MAX_ACTIVE_COUNT);
        assert!(matches!(admission.wait_for_capacity().await, Err(Error::Overloaded(_))));
        assert!(matches!(try_acquire(), Some(Err(Error::Overloaded(_)))));
        permits.pop();
        permits.push(try_acquire().unwrap().unwrap());

        *admission.refused_at.lock() = Some(Instant::now() - 2 * OVERLOAD_TIME);
        assert!(try_acquire().is_none());
    }

    #[test]
    fn leaves_one_worker_to_other_repositories() {
        for (worker_count, expected) in [(1, 2), (3, 2), (8, 7)] {
            let admission = Admission::new(worker_count);
            let permits: Vec<_> = std::iter::from_fn(|| admission.wait_for_worker().now_or_never()).collect();
            assert_eq!(permits.len(), expected, "worker_count={worker_count}");
        }
    }
}
