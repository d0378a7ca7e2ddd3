//! Paces the start of depth-1 clones, so that a burst waits here and leaves the read tasks to other requests.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::time::Duration;

use foldhash::quality::FixedState;
use parking_lot::Mutex;
use refquorum_git::Reservation;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

use crate::error::{Error, Result};

const MIN_PERMIT_COUNT: usize = 8;
/// A started clone that takes longer is limited by its client or waits for a snapshot, so the next one may start.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(500);
/// Slow clients cause a wait of at most `MAX_WAITING_COUNT / MIN_PERMIT_COUNT * PERMIT_TIMEOUT`, which is 32 s.
const MAX_WAITING_COUNT: usize = 512;
/// Repositories are hashed to this many queues.
const QUEUE_COUNT: usize = 256;

struct CloneQueue {
    start_permits: Arc<Semaphore>,
    waiting_permits: Semaphore,
}

pub(crate) struct CloneQueues(Vec<CloneQueue>);

/// Lets the next clone start when it is dropped, or once [`PERMIT_TIMEOUT`] has passed and the clone has released
/// its read task permits. The clones of a repository thus never hold all of those, however slow the node is.
pub(crate) struct ClonePermit {
    start_permit: Mutex<Option<Arc<OwnedSemaphorePermit>>>,
    _drop_signal: oneshot::Sender<()>,
}

impl ClonePermit {
    /// `reservation` must hold the read task permits of the clone.
    pub(crate) fn attach_reservation(&self, reservation: &Reservation) {
        reservation.add_small_task_permit(self.start_permit.lock().take());
    }
}

impl CloneQueues {
    pub fn new(worker_thread_count: usize) -> Self {
        let create_queue = |_| CloneQueue {
            start_permits: Arc::new(Semaphore::new(worker_thread_count.max(MIN_PERMIT_COUNT))),
            waiting_permits: Semaphore::new(MAX_WAITING_COUNT),
        };
        Self((0..QUEUE_COUNT).map(create_queue).collect())
    }

    /// Waits in order of arrival. Fails at once if [`MAX_WAITING_COUNT`] clones are waiting.
    pub(crate) async fn acquire_permit(&self, repository: impl Hash) -> Result<ClonePermit> {
        let queue = &self.0[FixedState::default().hash_one(repository) as usize % QUEUE_COUNT];
        let _waiting_permit = queue.waiting_permits.try_acquire().map_err(|_| {
            Error::from_overload(format_args!("{MAX_WAITING_COUNT} depth-1 clones are waiting on this node"))
        })?;
        let start_permit =
            Arc::new(queue.start_permits.clone().acquire_owned().await.expect("the semaphore stays open"));
        let (sender, receiver) = oneshot::channel();
        let permit =
            ClonePermit { start_permit: Mutex::new(Some(start_permit.clone())), _drop_signal: sender };
        tokio::spawn(async move {
            _ = timeout(PERMIT_TIMEOUT, receiver).await;
            drop(start_permit);
        });
        Ok(permit)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::try_join_all;
    use refquorum_git::{MemoryBudget, ShortagePolicy};
    use tokio::task::unconstrained;
    use tokio::time::Instant;

    use super::*;

    async fn start_task(queues: &CloneQueues, repository: &str) -> Result<(ClonePermit, Reservation)> {
        let permit = queues.acquire_permit(repository).await?;
        let reservation = MemoryBudget::new(1 << 30).create_read_reservation(ShortagePolicy::Fail);
        reservation.hold_while_small(());
        permit.attach_reservation(&reservation);
        Ok((permit, reservation))
    }

    async fn start_stream(queues: &CloneQueues, repository: &str) -> Result<(ClonePermit, Reservation)> {
        start_task(queues, repository)
            .await
            .inspect(|(_, reservation)| reservation.mark_long_lived().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn counts_a_clone_for_as_long_as_it_holds_read_task_permits() {
        let queues = CloneQueues::new(1);
        let tasks = try_join_all((0..MIN_PERMIT_COUNT).map(|_| start_task(&queues, "a/busy"))).await.unwrap();
        assert!(timeout(100 * PERMIT_TIMEOUT, queues.acquire_permit("a/busy")).await.is_err());
        tasks[0].1.mark_long_lived().unwrap();
        assert!(queues.acquire_permit("a/busy").now_or_never().unwrap().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn admits_a_full_queue_of_stalled_clones_and_refuses_one_more() {
        let (queues, start_time) = (CloneQueues::new(1), Instant::now());
        let acquire_permit = |repository| Box::pin(unconstrained(start_stream(&queues, repository)));
        let _permits = try_join_all((0..MIN_PERMIT_COUNT).map(|_| acquire_permit("a/busy"))).await.unwrap();
        let mut waiting: Vec<_> = (0..MAX_WAITING_COUNT).map(|_| acquire_permit("a/busy")).collect();
        assert!(waiting.iter_mut().all(|future| future.now_or_never().is_none()));
        let error = acquire_permit("a/busy").now_or_never().unwrap().err().unwrap();
        assert_eq!(error.to_string(), "overloaded: 512 depth-1 clones are waiting on this node");
        assert!(acquire_permit("a/idle").now_or_never().unwrap().is_ok());
        try_join_all(waiting).await.unwrap();
        assert_eq!(start_time.elapsed().as_secs(), 32);
    }

    #[tokio::test(start_paused = true)]
    async fn starts_the_next_clone_when_one_ends() {
        let (queues, start_time) = (CloneQueues::new(1), Instant::now());
        for _ in 0..10 * MIN_PERMIT_COUNT {
            queues.acquire_permit("a/busy").await.unwrap();
        }
        assert_eq!(start_time.elapsed(), Duration::ZERO);
    }
}
