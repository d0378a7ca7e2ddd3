//! The memory budget of a node's requests. See `docs/memory.md`.
//!
//! A task charges its [`Reservation`] as its tables grow, and releases everything at its end. Large and long-lived
//! tasks share three quarters of the budget, so small ones always find memory, and never wait. A task waits once,
//! when it stops being small. Afterwards it grows or fails at once, so no task waits for a waiting one. Only a depth-1
//! clone whose response has started waits again, and one of those at a time may exceed the budget.
//! Large reads stop growing at half of the budget, and other tasks do not wait for them, so they cannot starve writes.
//! Small reads count as large ones once they hold an eighth of the budget, because their clients may read slowly.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::cancellation::{CancellationFlag, CancellationGuard};
use crate::{Error, Result};

/// A task is small up to this fraction of the budget.
const SMALL_TASK_DIVISOR: u64 = 256;
/// Small reads may hold this fraction of the budget, which is half of what is guaranteed to small tasks.
const SMALL_READS_DIVISOR: u64 = 8;
/// For reads, and again for other tasks. The waiting tasks are small, so each kind holds at most an eighth of the budget.
const MAX_WAITING_COUNT: usize = 32;
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(30);
/// A waiting task checks at this interval whether it has been cancelled.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A reservation grows by this and a sixteenth more than it needs, so that few charges take the lock.
const MIN_GROWTH_SIZE: u64 = 8 << 10;
const HEADROOM_DIVISOR: u64 = 3072;
const MIN_HEADROOM_SIZE: u64 = 1 << 20;
/// An object is in memory with its base, its delta, a compressed copy and its parsed links.
const BUFFERS_PER_OBJECT: u64 = 6;
/// A read of a delta then takes at most half of what large tasks may use.
const DELTIFIED_SIZE_DIVISOR: u64 = 16;
const MAX_DELTIFIED_SIZE: u64 = 32 << 20;

/// Returns the size of the largest object that may become a delta or a base. Each read of a delta holds both in memory,
/// whereas a whole blob is streamed.
pub fn compute_max_deltified_size(memory_budget: u64) -> u64 {
    (memory_budget / DELTIFIED_SIZE_DIVISOR).min(MAX_DELTIFIED_SIZE)
}

/// What a task does when the budget cannot cover it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShortagePolicy {
    /// For asynchronous code, which must not block.
    Fail,
    WaitOrFail,
    /// For replication, which must be able to copy whatever has been accepted.
    WaitOrExceed,
    /// For protocol messages. A wait would stop their repository, and nodes would wait for each other.
    Exceed,
}

pub struct MemoryBudget {
    capacity: u64,
    admission_timeout: Duration,
    state: Mutex<BudgetState>,
    state_change: Condvar,
}

#[derive(Default)]
struct BudgetState {
    small_size: u64,
    /// The part of `small_size` that reads hold.
    small_read_size: u64,
    /// The total of the large and the long-lived reservations.
    large_size: u64,
    /// The part of `large_size` that reads hold.
    read_size: u64,
    waiting_tickets: VecDeque<u64>,
    waiting_read_tickets: VecDeque<u64>,
    next_ticket: u64,
    /// The ticket of the task that holds the permit of [`Reservation::acquire_overcommit_permit`].
    overcommit_ticket: Option<u64>,
    /// Whether that task is in a step, which it would have to repeat without the permit.
    is_overcommit_in_step: bool,
}

impl BudgetState {
    fn select_total(&mut self, is_large: bool) -> &mut u64 {
        if is_large { &mut self.large_size } else { &mut self.small_size }
    }

    fn select_queue(&mut self, is_read: bool) -> &mut VecDeque<u64> {
        if is_read { &mut self.waiting_read_tickets } else { &mut self.waiting_tickets }
    }

    fn is_overcommit_owner(&self, task: &ReservationState) -> bool {
        task.overcommit_ticket.is_some() && task.overcommit_ticket == self.overcommit_ticket
    }
}

impl MemoryBudget {
    pub fn new(capacity: u64) -> Arc<Self> {
        Self::with_timeout(capacity, ADMISSION_TIMEOUT)
    }

    /// Like [`Self::new`], with another limit on each wait for memory.
    pub fn with_timeout(capacity: u64, admission_timeout: Duration) -> Arc<Self> {
        Arc::new(Self { capacity, admission_timeout, state: Mutex::default(), state_change: Condvar::new() })
    }

    pub fn create_reservation(self: &Arc<Self>, policy: ShortagePolicy) -> Reservation {
        let (charged_size, granted_size, object_buffers, state) = Default::default();
        Reservation {
            budget: self.clone(),
            policy,
            is_read: false,
            cancellation: CancellationFlag::default(),
            charged_size,
            granted_size,
            object_buffers,
            state,
        }
    }

    /// Like [`Self::create_reservation`], for a task that no write depends on.
    pub fn create_read_reservation(self: &Arc<Self>, policy: ShortagePolicy) -> Reservation {
        let mut reservation = self.create_reservation(policy);
        reservation.is_read = true;
        reservation
    }

    /// Charges the response to a read to the budget until it has been sent, which can take long. Does not wait.
    pub fn reserve_response(self: &Arc<Self>, content: Bytes) -> Result<Bytes> {
        let reservation = self.create_read_reservation(ShortagePolicy::Fail);
        reservation.charge_transfer_bytes(content.len())?;
        Ok(reservation.attach_bytes(content))
    }

    pub fn get_reserved_size(&self) -> u64 {
        let state = self.state.lock();
        state.small_size + state.large_size
    }

    /// Returns whether small tasks hold half of the memory that is guaranteed to them.
    pub fn has_many_small_tasks(&self) -> bool {
        self.state.lock().small_size >= (self.capacity - self.get_large_limit()) / 2
    }

    fn get_large_limit(&self) -> u64 {
        self.capacity / 4 * 3
    }

    /// An owner that fits into the budget again loses the permit, because a slow client can keep it alive for long.
    fn transfer_overcommit_permit(&self, state: &mut BudgetState, task: &mut ReservationState) -> bool {
        let is_within_budget =
            state.large_size <= self.get_large_limit() && state.read_size <= self.capacity / 2;
        if state.overcommit_ticket.is_none() || is_within_budget && !state.is_overcommit_in_step {
            task.overcommit_ticket = Some(state.next_ticket);
            (state.overcommit_ticket, state.is_overcommit_in_step) = (task.overcommit_ticket, false);
            state.next_ticket += 1;
        }
        state.is_overcommit_owner(task)
    }

    /// Waits in order of arrival until `size` fits, and the other large tasks have room to double. Only a read waits
    /// for that room of the other reads.
    fn wait_for_admission(
        &self,
        state: &mut MutexGuard<'_, BudgetState>,
        size: u64,
        task: &Reservation,
    ) -> bool {
        let (ticket, limit, is_read) = (state.next_ticket, self.get_large_limit(), task.is_read);
        let is_blocked = |state: &mut BudgetState| {
            state.select_queue(is_read)[0] != ticket
                || state.large_size - if is_read { 0 } else { state.read_size } > limit / 2
                || state.large_size > limit.saturating_sub(size)
        };
        if state.select_queue(is_read).len() == MAX_WAITING_COUNT {
            return false;
        }
        state.next_ticket += 1;
        state.select_queue(is_read).push_back(ticket);
        let deadline = Instant::now() + self.admission_timeout;
        while is_blocked(state) && Instant::now() < deadline && task.cancellation.check_cancellation().is_ok()
        {
            self.state_change.wait_for(state, POLL_INTERVAL);
        }
        let is_admitted = !is_blocked(state);
        state.select_queue(is_read).retain(|other| *other != ticket);
        self.state_change.notify_all();
        is_admitted
    }
}

/// The memory of one task, which may have several threads. It is released on drop.
pub struct Reservation {
    budget: Arc<MemoryBudget>,
    policy: ShortagePolicy,
    is_read: bool,
    pub(crate) cancellation: CancellationFlag,
    charged_size: AtomicU64,
    /// The share of the budget. It changes under the lock of `state`.
    granted_size: AtomicU64,
    object_buffers: PeakSize,
    state: Mutex<ReservationState>,
}

#[derive(Default)]
struct ReservationState {
    /// Whether `granted_size` is part of `BudgetState::large_size`.
    is_large: bool,
    small_task_permit: Option<Box<dyn Send>>,
    /// See [`Reservation::restrict_to_small_size`].
    is_restricted: bool,
    has_exceeded_restriction: bool,
    skips_admission_queue: bool,
    overcommit_ticket: Option<u64>,
    /// The charge of [`Reservation::start_stream`].
    stream_buffer_size: Option<u64>,
    waits_in_stream: bool,
}

/// The charges of a [`Reservation`] before a step.
struct Checkpoint {
    /// Without the buffers of the stream, which may start during the step.
    table_size: u64,
    object_buffer_size: u64,
}

/// The largest size of one data structure that has been charged.
#[derive(Default)]
pub(crate) struct PeakSize(AtomicU64);

impl PeakSize {
    /// Records `size`, and returns the amount by which it exceeds the earlier ones.
    pub(crate) fn record_size(&self, size: usize) -> usize {
        size.saturating_sub(self.0.fetch_max(size as u64, Relaxed) as usize)
    }
}

impl Reservation {
    /// Bytes in transit to or from a client count as long-lived above this size.
    const MAX_SHORT_TRANSFER_SIZE: u64 = 1 << 20;

    /// Once the result is dropped, every charge fails, and so does every walk and every read of an uncached object.
    pub fn create_cancellation_guard(&mut self) -> CancellationGuard {
        self.cancellation.create_guard()
    }

    pub fn charge_bytes(&self, byte_count: usize) -> Result<()> {
        self.cancellation.check_cancellation()?;
        let size = self.charged_size.fetch_add(byte_count as u64, Relaxed) + byte_count as u64;
        if size <= self.granted_size.load(Relaxed) {
            return Ok(());
        }
        self.grow_share(size, false)
            .inspect_err(|_| _ = self.charged_size.fetch_sub(byte_count as u64, Relaxed))
    }

    /// Like [`Self::charge_bytes`], without the wait of [`Self::enable_stream_waits`]. Returns whether it has succeeded.
    pub(crate) fn charge_optional_bytes(&self, byte_count: usize) -> bool {
        let waits_in_stream = std::mem::take(&mut self.state.lock().waits_in_stream);
        let is_charged = self.charge_bytes(byte_count).is_ok();
        self.state.lock().waits_in_stream = waits_in_stream;
        is_charged
    }

    /// Takes a share of the budget for later charges, which cannot fail as long as they fit into it.
    pub(crate) fn reserve_headroom(&self) -> Result<()> {
        self.grow_share(self.charged_size.load(Relaxed) + self.get_headroom_size(), false)
    }

    fn get_headroom_size(&self) -> u64 {
        (self.budget.capacity / HEADROOM_DIVISOR).max(MIN_HEADROOM_SIZE)
    }

    /// Returns the longest wait for memory.
    pub(crate) fn get_wait_timeout(&self) -> Duration {
        self.budget.admission_timeout
    }

    /// Runs `step` without a wait for memory. Its charges are released if it fails, so that it can be repeated.
    pub(crate) fn try_step<T>(&self, step: impl FnOnce() -> Result<T>) -> Result<T> {
        let checkpoint = self.create_checkpoint();
        self.mark_step(true);
        let result = step();
        self.mark_step(false);
        result.inspect_err(|_| self.restore_checkpoint(checkpoint))
    }

    fn mark_step(&self, is_in_step: bool) {
        let mut own_state = self.state.lock();
        own_state.skips_admission_queue = is_in_step;
        if own_state.overcommit_ticket.is_some()
            && let mut state = self.budget.state.lock()
            && state.is_overcommit_owner(&own_state)
        {
            state.is_overcommit_in_step = is_in_step;
        }
    }

    /// Runs `step`, whose memory does not outlive it, and returns that to the budget.
    pub(crate) fn run_temporary_step<T>(&self, step: impl FnOnce() -> T) -> T {
        let (checkpoint, result) = (self.create_checkpoint(), step());
        self.restore_checkpoint(checkpoint);
        result
    }

    fn create_checkpoint(&self) -> Checkpoint {
        Checkpoint {
            table_size: self.charged_size.load(Relaxed) - self.state.lock().stream_buffer_size.unwrap_or(0),
            object_buffer_size: self.object_buffers.0.load(Relaxed),
        }
    }

    /// Keeps the buffers of the stream, and the headroom if the task has it.
    fn restore_checkpoint(&self, checkpoint: Checkpoint) {
        let own_state = self.state.lock();
        let size = checkpoint.table_size + own_state.stream_buffer_size.unwrap_or(0);
        self.charged_size.store(size, Relaxed);
        self.object_buffers.0.store(checkpoint.object_buffer_size, Relaxed);
        let excess_size = self.granted_size.load(Relaxed).saturating_sub(size + self.get_headroom_size());
        self.release_share(excess_size, own_state.is_large);
    }

    fn release_share(&self, size: u64, is_large: bool) {
        if size > 0 {
            let mut state = self.budget.state.lock();
            *state.select_total(is_large) -= size;
            state.read_size -= if self.is_read && is_large { size } else { 0 };
            state.small_read_size -= if self.is_read && !is_large { size } else { 0 };
            self.granted_size.fetch_sub(size, Relaxed);
        }
        if is_large {
            self.budget.state_change.notify_all();
        }
    }

    /// Lets the next [`Self::try_step`] exceed the budget, and so the later charges until another task gets the permit.
    /// Returns false if another task needs it.
    pub(crate) fn acquire_overcommit_permit(&self) -> bool {
        let (mut own_state, mut state) = (self.state.lock(), self.budget.state.lock());
        let is_owner = self.budget.transfer_overcommit_permit(&mut state, &mut own_state);
        state.is_overcommit_in_step |= is_owner;
        is_owner
    }

    /// After [`Self::start_stream`], a charge that does not fit waits for memory or for the permit to exceed the budget.
    pub(crate) fn enable_stream_waits(&self) {
        self.state.lock().waits_in_stream = true;
    }

    /// Charges the buffers of a response that is about to start, and marks the task as long-lived.
    pub fn start_stream(&self, buffer_size: usize) -> Result<()> {
        self.mark_long_lived()?;
        self.charge_bytes(buffer_size)?;
        self.state.lock().stream_buffer_size = Some(buffer_size as u64);
        Ok(())
    }

    /// Charges bytes whose lifetime a client controls.
    pub fn charge_transfer_bytes(&self, byte_count: usize) -> Result<()> {
        if self.charged_size.load(Relaxed) + byte_count as u64 > Self::MAX_SHORT_TRANSFER_SIZE {
            self.mark_long_lived()?;
        }
        self.charge_bytes(byte_count)
    }

    /// Returns `content`, which keeps this reservation until it is dropped.
    pub fn attach_bytes(self, content: Bytes) -> Bytes {
        struct ReservedBytes(Bytes, #[expect(dead_code)] Reservation);
        impl AsRef<[u8]> for ReservedBytes {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        Bytes::from_owner(ReservedBytes(content, self))
    }

    /// Charges the buffers for an object of `size` bytes, unless the task has had a larger one.
    pub(crate) fn charge_object(&self, size: u64) -> Result<()> {
        self.charge_bytes(self.object_buffers.record_size((BUFFERS_PER_OBJECT * size) as usize))
    }

    pub(crate) fn get_max_deltified_size(&self) -> u64 {
        compute_max_deltified_size(self.budget.capacity)
    }

    /// Counts this task as a large one, because a slow client may hold it. Does not wait.
    pub fn mark_long_lived(&self) -> Result<()> {
        self.grow_share(0, true)
    }

    /// Holds `permit` while the task is small, so that the tasks that wait for it do not wait for a large one.
    pub fn hold_while_small(&self, permit: impl Send + 'static) {
        self.state.lock().small_task_permit = Some(Box::new(permit));
    }

    /// Makes each charge fail with which the task would stop being small.
    pub fn restrict_to_small_size(&self) {
        self.state.lock().is_restricted = true;
    }

    /// Returns whether a charge has failed because of [`Self::restrict_to_small_size`].
    pub fn has_exceeded_restriction(&self) -> bool {
        self.state.lock().has_exceeded_restriction
    }

    /// Holds `permit` for as long as the permit of [`Self::hold_while_small`].
    pub fn add_small_task_permit(&self, permit: impl Send + 'static) {
        let held_permit = &mut self.state.lock().small_task_permit;
        *held_permit = held_permit.take().map(|other| Box::new((other, permit)) as _);
    }

    fn grow_share(&self, size: u64, is_long_lived: bool) -> Result<()> {
        let (budget, mut own_state) = (&*self.budget, self.state.lock());
        let (capacity, large_limit) = (budget.capacity, budget.get_large_limit());
        let (old_size, may_exceed) = (
            self.granted_size.load(Relaxed),
            matches!(self.policy, ShortagePolicy::WaitOrExceed | ShortagePolicy::Exceed),
        );
        if size > large_limit && !may_exceed {
            return Err(Error::LimitExceeded {
                name: "memory_budget",
                limit: capacity,
                actual: size.div_ceil(3) * 4,
            });
        }
        let new_size = (size + size / 16 + MIN_GROWTH_SIZE).min(large_limit.max(size)).max(old_size);
        let max_small_size = capacity / SMALL_TASK_DIVISOR;
        let is_large = own_state.is_large || is_long_lived || new_size > max_small_size;
        if is_large && own_state.is_restricted {
            own_state.has_exceeded_restriction = true;
            return Err(Error::MemoryShortage { capacity });
        }
        own_state.small_task_permit.take_if(|_| is_large);

        let mut state = budget.state.lock();
        let needs_admission =
            matches!(self.policy, ShortagePolicy::WaitOrFail | ShortagePolicy::WaitOrExceed)
                && !own_state.skips_admission_queue
                && !state.is_overcommit_owner(&own_state)
                && (old_size..new_size).contains(&max_small_size);
        let may_wait = own_state.waits_in_stream
            && own_state.stream_buffer_size.is_some()
            && !own_state.skips_admission_queue;
        let deadline = may_wait.then(|| Instant::now() + budget.admission_timeout);
        let is_admitted =
            !needs_admission || budget.wait_for_admission(&mut state, new_size, self) || may_wait;
        loop {
            let other_small_read_size =
                state.small_read_size - if self.is_read && !own_state.is_large { old_size } else { 0 };
            let is_large =
                is_large || self.is_read && other_small_read_size + new_size > capacity / SMALL_READS_DIVISOR;
            let limit = if is_large {
                large_limit.min(capacity.saturating_sub(state.small_size))
            } else {
                capacity - state.large_size.min(large_limit)
            };
            let other_size =
                *state.select_total(is_large) - if is_large == own_state.is_large { old_size } else { 0 };
            let other_read_size =
                state.read_size - if self.is_read && own_state.is_large { old_size } else { 0 };
            let is_large_read = self.is_read && is_large;
            let has_room =
                other_size + new_size <= limit && !(is_large_read && other_read_size > capacity / 2);
            if may_exceed
                || state.is_overcommit_owner(&own_state)
                || is_admitted && has_room
                || may_wait && budget.transfer_overcommit_permit(&mut state, &mut own_state)
            {
                state.read_size = other_read_size + if is_large_read { new_size } else { 0 };
                state.small_read_size =
                    other_small_read_size + if self.is_read && !is_large { new_size } else { 0 };
                *state.select_total(own_state.is_large) -= old_size;
                *state.select_total(is_large) += new_size;
                own_state.is_large = is_large;
                self.granted_size.store(new_size, Relaxed);
                return Ok(());
            }
            self.cancellation.check_cancellation()?;
            if deadline.is_none_or(|deadline| Instant::now() >= deadline) {
                return Err(Error::MemoryShortage { capacity });
            }
            budget.state_change.wait_for(&mut state, POLL_INTERVAL);
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let ReservationState { is_large, overcommit_ticket, .. } = *self.state.get_mut();
        self.release_share(self.granted_size.load(Relaxed), is_large);
        if let Some(ticket) = overcommit_ticket {
            self.budget.state.lock().overcommit_ticket.take_if(|owner| *owner == ticket);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ShortagePolicy::{Fail, WaitOrExceed, WaitOrFail};
    use super::*;

    const MIB: usize = 1 << 20;

    fn reserve_bytes(budget: &Arc<MemoryBudget>, policy: ShortagePolicy, size: usize) -> Result<Reservation> {
        let reservation = budget.create_reservation(policy);
        reservation.charge_bytes(size).map(|()| reservation)
    }

    #[test]
    fn keeps_a_quarter_for_small_tasks() {
        let budget = MemoryBudget::with_timeout(1 << 30, Duration::ZERO);
        let result = reserve_bytes(&budget, WaitOrFail, 768 * MIB + 1);
        assert!(matches!(result, Err(Error::LimitExceeded { name: "memory_budget", .. })));
        let large_tasks = [300, 100].map(|size| reserve_bytes(&budget, WaitOrFail, size * MIB).unwrap());
        assert!(matches!(reserve_bytes(&budget, WaitOrFail, 5 * MIB), Err(Error::MemoryShortage { .. })));
        assert!(matches!(large_tasks[0].charge_bytes(400 * MIB), Err(Error::MemoryShortage { .. })));
        large_tasks[0].charge_bytes(300 * MIB).unwrap();
        let peer_task = reserve_bytes(&budget, WaitOrExceed, 2000 * MIB).unwrap();
        let small_tasks: Vec<_> = std::iter::from_fn(|| reserve_bytes(&budget, Fail, 3 * MIB).ok()).collect();
        assert_eq!(small_tasks.len(), 80);
        assert!(small_tasks[0].mark_long_lived().is_err());
        drop((large_tasks, peer_task, small_tasks));
        assert_eq!(budget.get_reserved_size(), 0);
    }

    #[test]
    fn admits_a_write_beside_as_many_responses_as_fit() {
        let (budget, content) =
            (MemoryBudget::with_timeout(1 << 30, Duration::ZERO), Bytes::from(vec![0; 2 * MIB]));
        let responses: Vec<_> =
            std::iter::from_fn(|| budget.reserve_response(content.clone()).ok()).collect();
        assert!(budget.get_reserved_size() > 1 << 29);
        drop((reserve_bytes(&budget, WaitOrFail, 200 * MIB).unwrap(), responses));
        assert_eq!(budget.state.lock().read_size, 0);
    }

    #[test]
    fn admits_writes_beside_as_many_small_responses_as_fit() {
        let budget = MemoryBudget::with_timeout(1 << 30, Duration::ZERO);
        let fill_budget = |size| {
            let content = Bytes::from(vec![0; size]);
            std::iter::from_fn(|| budget.reserve_response(content.clone()).ok()).collect::<Vec<_>>()
        };
        let downloads = fill_budget(2 * MIB);
        let small_responses = fill_budget(MIB / 2);
        assert!(small_responses.len() > 200, "count={}", small_responses.len());
        drop(downloads);
        let further_responses = fill_budget(MIB / 2);
        let large_write = reserve_bytes(&budget, WaitOrFail, 200 * MIB).unwrap();
        let small_writes: Vec<_> = (0..100).map(|_| reserve_bytes(&budget, Fail, MIB).unwrap()).collect();
        drop((small_responses, further_responses, large_write, small_writes));
        assert_eq!(budget.state.lock().small_read_size, 0);
    }

    #[test]
    fn ends_the_wait_of_a_cancelled_task() {
        let budget = MemoryBudget::new(1 << 30);
        let _running_task = reserve_bytes(&budget, WaitOrFail, 400 * MIB).unwrap();
        let mut reservation = budget.create_reservation(WaitOrFail);
        let guard = reservation.create_cancellation_guard();
        let thread = std::thread::spawn(move || reservation.charge_bytes(10 * MIB));
        while budget.state.lock().waiting_tickets.is_empty() {
            std::thread::yield_now();
        }
        let start_time = Instant::now();
        drop(guard);
        let result = thread.join().unwrap();
        assert!(
            start_time.elapsed() < ADMISSION_TIMEOUT / 2 && matches!(result, Err(Error::Io(_))),
            "{result:?}"
        );
    }

    #[test]
    fn admits_waiting_tasks_in_order_and_releases_their_permits() {
        let (budget, permit) = (MemoryBudget::new(1 << 30), Arc::new(()));
        let running_task = reserve_bytes(&budget, WaitOrFail, 300 * MIB).unwrap();
        let start_task = |size: usize, waiting_count| {
            let reservation = budget.create_reservation(WaitOrFail);
            reservation.hold_while_small(permit.clone());
            let thread = std::thread::spawn(move || reservation.charge_bytes(size).map(|()| reservation));
            while budget.state.lock().waiting_tickets.len() < waiting_count {
                assert!(!thread.is_finished(), "size={size}");
            }
            thread
        };
        let (first, second) = (start_task(600 * MIB, 1), start_task(10 * MIB, 2));
        assert_eq!(Arc::strong_count(&permit), 1);
        reserve_bytes(&budget, WaitOrFail, MIB).unwrap();
        drop(running_task);
        let first = first.join().unwrap().unwrap();
        assert_eq!(budget.state.lock().waiting_tickets.len(), 1);
        drop(first);
        second.join().unwrap().unwrap();
    }
}
