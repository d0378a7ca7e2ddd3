//! Bounds the bytes of ref updates in flight. Large updates of one repository commit one at a time, on all nodes.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_replication::{Command, ReadError, Registers, Selector, UpdateOutcome, UpdateRequest, Value};
use refquorum_types::{QUORUM_SIZE, RepositoryId};
use tokio::sync::{MutexGuard, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use crate::admission::growth::{GrowthPermit, compute_allowance, compute_size_threshold};
use crate::replica_host::ReadOptions;
use crate::tables::registers::LOCK_NAME;
use crate::{ConfirmedRepository, Error, Repository, Result};

/// Sizes count 64 bytes and the name for each ref, as `max_refs_size` does.
pub(super) const MAX_TRANSACTION_SIZE: usize = 16 << 20;
/// The large updates that one node coordinates at a time, of all repositories.
pub(crate) const MAX_LARGE_SIZE_IN_FLIGHT: usize = MAX_TRANSACTION_SIZE;
/// Updates up to this size are bounded by their number.
const MAX_UNCOUNTED_SIZE: usize = 1 << 10;
pub(super) const MAX_SMALL_SIZE: usize = 64 << 10;
const SMALL_WAIT_TIMEOUT: Duration = Duration::from_millis(1500);
const LARGE_WAIT_TIMEOUT: Duration = Duration::from_secs(45);
/// A lock that has not changed for this long is replaced, because its holder may have stopped.
const LOCK_TIMEOUT: Duration = Duration::from_secs(15);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The wait for a lock ends after this many consecutive polls without a responsive majority. Unlike elapsed time,
/// the count does not grow during a pause of this node.
const MAX_NO_MAJORITY_POLL_COUNT: u32 = 400;

/// The nonces for which this node has waited, each with the time at which it first did. They outlast a request, or a
/// client that gives up before [`LOCK_TIMEOUT`] would never replace one.
#[derive(Default)]
pub(crate) struct ObservedLocks(Mutex<HashMap<RepositoryId, (Option<Value>, Instant)>>);

impl ObservedLocks {
    /// Returns the time since the first of the consecutive calls with `nonce`.
    fn measure_age(&self, repository: &RepositoryId, nonce: Option<&Value>) -> Duration {
        let mut locks = self.0.lock();
        let observation = locks.entry(repository.clone()).or_insert((None, Instant::now()));
        if observation.0.as_ref() != nonce {
            *observation = (nonce.cloned(), Instant::now());
        }
        observation.1.elapsed()
    }
}

/// Permits one update to be in flight.
#[derive(Default)]
pub(super) struct UpdatePermit<'a> {
    lock: Option<Lock<'a>>,
    _size_permit: Option<SemaphorePermit<'a>>,
    _growth_permit: Option<GrowthPermit<'a>>,
}

/// A nonce that this node has proposed for [`LOCK_NAME`]. Its last 8 bytes are the growth of the update.
struct Lock<'a> {
    repository: &'a ConfirmedRepository,
    nonce: Value,
    /// The time at which the previous holder of the guard reached [`MAX_NO_MAJORITY_POLL_COUNT`], if it did.
    no_majority_time: MutexGuard<'a, Option<Instant>>,
}

impl UpdatePermit<'_> {
    pub fn has_lost_lock(&self, registers: &Registers) -> bool {
        self.lock.as_ref().is_some_and(|lock| registers.get_value(LOCK_NAME.as_str()) != Some(&lock.nonce))
    }

    /// Returns the command that the update must include. It fails the update if another node has taken the lock.
    pub fn build_release_command(&self) -> Option<Command> {
        self.lock.as_ref().map(Lock::build_release_command)
    }
}

impl Lock<'_> {
    fn build_release_command(&self) -> Command {
        Command { name: LOCK_NAME.clone(), expected: Some(self.nonce.clone()), new: None }
    }

    fn can_reach_majority(&self) -> bool {
        let Repository { repositories, handle, .. } = &**self.repository;
        let peer_count = repositories.context.list_responsive_replicas(handle.id.group).len();
        peer_count + 1 >= QUORUM_SIZE && !self.repository.has_left_seat() && handle.get_divergence().is_none()
    }

    /// `queue_time` is the time at which the update began to wait for the earlier ones of this node.
    async fn write_nonce(&mut self, queue_time: Instant) -> Result<()> {
        let Repository { repositories, handle, .. } = &**self.repository;
        let mut has_contention = false;
        // The polls of the previous update also count for one that was queued behind it.
        let has_waited = self.no_majority_time.take().is_some_and(|time| time >= queue_time);
        let mut no_majority_poll_count = if has_waited { MAX_NO_MAJORITY_POLL_COUNT } else { 0 };
        loop {
            let snapshot = self.repository.take_snapshot()?;
            let expected = snapshot.get_registers().get_value(LOCK_NAME.as_str()).cloned();
            let lock_age = repositories.observed_locks.measure_age(&handle.id, expected.as_ref());
            // An attempt with an unknown outcome has committed.
            if expected.as_ref() == Some(&self.nonce) {
                return Ok(());
            }
            has_contention |= expected.is_some();
            if expected.is_none() || lock_age >= LOCK_TIMEOUT {
                let commands =
                    vec![Command { name: LOCK_NAME.clone(), expected, new: Some(self.nonce.clone()) }];
                let mut request = snapshot.build_request(commands);
                request.update.ignores_size_limit = true;
                match self.repository.propose_internal_update(request).await {
                    UpdateOutcome::Committed => return Ok(()),
                    UpdateOutcome::Rejected(_) | UpdateOutcome::Superseded => {}
                    UpdateOutcome::Refused | UpdateOutcome::Unknown => {
                        // The transaction of another holder can occupy the replicas for longer than one attempt.
                        has_contention |= handle.get_registers().get_value(LOCK_NAME.as_str()).is_some();
                        if !has_contention || !self.can_reach_majority() {
                            return Err(self.repository.build_refusal());
                        }
                    }
                }
            }
            no_majority_poll_count = if self.can_reach_majority() { 0 } else { no_majority_poll_count + 1 };
            if no_majority_poll_count >= MAX_NO_MAJORITY_POLL_COUNT {
                *self.no_majority_time = Some(Instant::now());
                return Err(self.repository.build_refusal());
            }
            tokio::time::sleep(LOCK_POLL_INTERVAL).await;
        }
    }
}

impl Drop for Lock<'_> {
    fn drop(&mut self) {
        let (replicas, handle) =
            (self.repository.repositories.replicas.clone(), self.repository.handle.clone());
        let request =
            UpdateRequest { commands: vec![self.build_release_command()], ..UpdateRequest::default() };
        if request.find_rejections(&handle.get_registers()).is_empty() {
            let release = async move { replicas.update_registers(&handle, request).await };
            self.repository.repositories.context.spawn_task(release);
        }
    }
}

async fn acquire_size(semaphore: &Semaphore, size: usize) -> SemaphorePermit<'_> {
    semaphore.acquire_many(size as u32).await.expect("the semaphore is never closed")
}

fn build_timeout_error(size: usize, wait_time: Duration) -> Error {
    Error::Overloaded(format!("an update of {size} bytes of refs waited {wait_time:?} for earlier ones"))
}

impl Repository {
    /// Reads all refs, which makes the local size current and renews this node's allowance for growth.
    fn confirm_size(&self) -> impl Future<Output = Result<(), ReadError>> + use<> {
        let (replicas, handle) = (self.repositories.replicas.clone(), self.handle.clone());
        Box::pin(async move {
            let selectors = [Selector::Prefix("".into())].into_iter().collect();
            let read = replicas.read_registers(&handle, selectors, ReadOptions::WAITING, Vec::new());
            handle.admission.growth.confirm_growth(read).await
        })
    }

    /// Repeats [`Self::confirm_size`] while a large transaction or merge delays it.
    async fn wait_for_current_size(&self) -> Result<()> {
        loop {
            match self.confirm_size().await {
                Err(ReadError::Lagging | ReadError::Undecided) => {}
                result => {
                    return result.map_err(|error| self.repositories.context.build_no_quorum_error(error));
                }
            }
        }
    }

    /// Returns whether `growth` needs room that the holder of the lock may use.
    fn conflicts_with_lock(&self, growth: usize) -> bool {
        let registers = self.handle.get_registers();
        let nonce = registers.get_value(LOCK_NAME.as_str()).and_then(Value::get_data);
        nonce.and_then(|nonce| nonce.last_chunk()).is_some_and(|locked_growth| {
            self.handle.get_registers_size() + u64::from_le_bytes(*locked_growth) as usize + growth
                > compute_size_threshold(self.repositories.context.config.limits.max_refs_size)
        })
    }

    async fn admit_small_update(
        &self,
        size: usize,
        growth: usize,
        allowance: usize,
    ) -> Result<UpdatePermit<'_>> {
        let admission = &self.handle.admission;
        let _size_permit = match size {
            ..=MAX_UNCOUNTED_SIZE => None,
            _ => Some(acquire_size(&admission.update_bytes, size).await),
        };
        loop {
            if let Some(permit) = admission.growth.try_acquire_permit(growth, allowance) {
                if permit.should_confirm {
                    self.repositories.context.spawn_task(self.confirm_size());
                }
                return Ok(UpdatePermit { lock: None, _size_permit, _growth_permit: Some(permit) });
            }
            self.wait_for_current_size().await?;
        }
    }

    /// Like [`ConfirmedRepository::admit_update`], but returns `None` if the update needs the lock.
    pub(super) async fn admit_without_lock(
        &self,
        size: usize,
        growth: usize,
    ) -> Result<Option<UpdatePermit<'_>>> {
        let allowance = compute_allowance(self.repositories.context.config.limits.max_refs_size);
        if size > MAX_SMALL_SIZE || growth > allowance / 2 {
            return Ok(None);
        }
        let permit = timeout(SMALL_WAIT_TIMEOUT, self.admit_small_update(size, growth, allowance)).await;
        let permit = permit.map_err(|_| build_timeout_error(size, SMALL_WAIT_TIMEOUT))??;
        Ok((growth == 0 || !self.conflicts_with_lock(growth)).then_some(permit))
    }
}

impl ConfirmedRepository {
    /// Waits until an update of `size`, which adds at most `growth` to the registers, may be proposed.
    pub(super) async fn admit_update(&self, size: usize, growth: usize) -> Result<UpdatePermit<'_>> {
        if let Some(permit) = self.admit_without_lock(size, growth).await? {
            return Ok(permit);
        }
        let admission = &self.handle.admission;
        let acquire_lock = async {
            let queue_time = Instant::now();
            let no_majority_time = admission.large_update.lock().await;
            let permit =
                acquire_size(&self.repositories.large_update_bytes, size.min(MAX_LARGE_SIZE_IN_FLIGHT)).await;
            let nonce = [self.repositories.context.environment.generate_random(), growth as u64];
            let nonce = Value::Data(nonce.map(u64::to_le_bytes).concat().into());
            let mut lock = Lock { repository: self, nonce, no_majority_time };
            lock.write_nonce(queue_time).await?;
            self.repositories.observed_locks.0.lock().remove(&self.handle.id);
            if growth > 0 {
                // The lock orders this update after the large ones only.
                self.wait_for_current_size().await?;
            }
            Ok(UpdatePermit { lock: Some(lock), _size_permit: Some(permit), _growth_permit: None })
        };
        Box::pin(timeout(LARGE_WAIT_TIMEOUT, acquire_lock))
            .await
            .map_err(|_| build_timeout_error(size, LARGE_WAIT_TIMEOUT))?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Credential;
    use crate::test_node::TestNode;

    async fn write_foreign_lock(repository: &Repository) {
        let Repository { repositories, handle, .. } = repository;
        let command =
            Command { name: LOCK_NAME.clone(), expected: None, new: Some(Value::Data(vec![0; 16].into())) };
        let request = UpdateRequest { commands: vec![command], ..UpdateRequest::default() };
        assert_eq!(repositories.replicas.update_registers(handle, request).await, UpdateOutcome::Committed);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn continues_the_wait_for_a_lock_in_the_next_request() {
        let nodes = TestNode::start_cluster().await;
        let repository = &TestNode::create_repository(&nodes).await[0]
            .confirm_write(Credential::for_node())
            .await
            .unwrap();
        write_foreign_lock(repository).await;
        let try_lock = || timeout(LOCK_TIMEOUT * 2 / 3, repository.admit_update(MAX_SMALL_SIZE + 1, 0));
        assert!(try_lock().await.is_err());
        assert!(try_lock().await.expect("the wait has restarted").is_ok());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn ends_the_wait_for_a_lock_after_the_loss_of_the_majority() {
        let nodes = TestNode::start_cluster().await;
        let repository = &TestNode::create_repository(&nodes).await[0]
            .confirm_write(Credential::for_node())
            .await
            .unwrap();
        write_foreign_lock(repository).await;
        for node in &nodes[2..] {
            node.cluster.context.transport.shutdown().await;
        }
        let prevent_lock_expiry = async {
            loop {
                repository.repositories.observed_locks.0.lock().clear();
                tokio::time::sleep(LOCK_POLL_INTERVAL).await;
            }
        };
        let error = tokio::select! {
            result = repository.admit_update(MAX_SMALL_SIZE + 1, 0) => result.err(),
            error = prevent_lock_expiry => error,
        };
        assert!(matches!(error, Some(Error::NoQuorum(_))), "error={error:?}");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn refuses_queued_updates_together_after_the_loss_of_the_majority() {
        let nodes = TestNode::start_cluster().await;
        let repository = &TestNode::create_repository(&nodes).await[0]
            .confirm_write(Credential::for_node())
            .await
            .unwrap();
        write_foreign_lock(repository).await;
        for node in &nodes[2..] {
            node.cluster.context.transport.shutdown().await;
        }
        let wait_for_refusal = async || {
            let error = repository.admit_update(MAX_SMALL_SIZE + 1, 0).await.err();
            assert!(matches!(error, Some(Error::NoQuorum(_))), "error={error:?}");
            Instant::now()
        };
        let (first_time, second_time) = tokio::join!(wait_for_refusal(), wait_for_refusal());
        let delay = second_time.duration_since(first_time);
        assert!(delay < LOCK_POLL_INTERVAL * MAX_NO_MAJORITY_POLL_COUNT / 2, "delay={delay:?}");
    }
}
