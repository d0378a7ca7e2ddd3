//! The memory budget of a node's requests. See `docs/memory.md`.
//!
//! A task charges its [`Reservation`] as its tables grow, and releases everything at its end. Large and long-lived
//! tasks share three quarters of the budget, so small ones always find memory, and never wait. A task waits once,
//! when it stops being small. Afterwards it grows or fails at once, so no task waits for a waiting one.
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
    /// Whether a task holds the permit of [`Reservation::acquire_overcommit_permit`].
    is_overcommitted: bool,
}

impl BudgetState {
    fn select_total(&mut self, is_large: bool) -> &mut u64 {
        if is_large { &mut self.large_size } else { &mut self.small_size }
    }

    fn select_queue(&mut self, is_read: bool) -> &mut VecDeque<u64> {
        if is_read { &mut self.waiting_read_tickets } else { &mut self.waiting_tickets }
    }
}

impl MemoryBudget {
    pub fn new(capacity: u64) -> Arc<Self> {
        Self::with_timeout(capacity, ADMISSION_TIMEOUT)
    }

    fn with_timeout(capacity: u64, admission_timeout: Duration) -> Arc<Self> {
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
    skips_admission_queue: bool,
    has_overcommit_permit: bool,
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

    /// Takes a share of the budget for later charges, which cannot fail as long as they fit into it.
    pub(crate) fn reserve_headroom(&self) -> Result<()> {
        let headroom = (self.budget.capacity / HEADROOM_DIVISOR).max(MIN_HEADROOM_SIZE);
        self.grow_share(self.charged_size.load(Relaxed) + headroom, false)
    }

    /// Runs `step` without a wait for memory. Its charges are cancelled if it fails, so that it can be repeated.
    pub(crate) fn try_step<T>(&self, step: impl FnOnce() -> Result<T>) -> Result<T> {
        let counters =
            [&self.charged_size, &self.object_buffers.0].map(|counter| (counter, counter.load(Relaxed)));
        self.state.lock().skips_admission_queue = true;
        let result = step();
        self.state.lock().skips_admission_queue = false;
        result.inspect_err(|_| counters.iter().for_each(|(counter, size)| counter.store(*size, Relaxed)))
    }

    /// Lets this task exceed the budget until its end. Returns false if another task has that permit.
    pub(crate) fn acquire_overcommit_permit(&self) -> bool {
        let mut own_state = self.state.lock();
        own_state.has_overcommit_permit |=
            !std::mem::replace(&mut self.budget.state.lock().is_overcommitted, true);
        own_state.has_overcommit_permit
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
        own_state.small_task_permit.take_if(|_| is_large);

        let mut state = budget.state.lock();
        let needs_admission =
            matches!(self.policy, ShortagePolicy::WaitOrFail | ShortagePolicy::WaitOrExceed)
                && !own_state.skips_admission_queue
                && (old_size..new_size).contains(&max_small_size);
        let is_admitted = !needs_admission || budget.wait_for_admission(&mut state, new_size, self);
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
        let other_read_size = state.read_size - if self.is_read && own_state.is_large { old_size } else { 0 };
        let is_large_read = self.is_read && is_large;
        let has_room = other_size + new_size <= limit && !(is_large_read && other_read_size > capacity / 2);
        if !(may_exceed || own_state.has_overcommit_permit || is_admitted && has_room) {
            return self.cancellation.check_cancellation().and(Err(Error::MemoryShortage { capacity }));
        }
        state.read_size = other_read_size + if is_large_read { new_size } else { 0 };
        state.small_read_size = other_small_read_size + if self.is_read && !is_large { new_size } else { 0 };
        *state.select_total(own_state.is_large) -= old_size;
        *state.select_total(is_large) += new_size;
        own_state.is_large = is_large;
        self.granted_size.store(new_size, Relaxed);
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let (size, is_large) = (*self.granted_size.get_mut(), self.state.get_mut().is_large);
        if size > 0 {
            let mut state = self.budget.state.lock();
            *state.select_total(is_large) -= size;
            state.read_size -= if self.is_read && is_large { size } else { 0 };
            state.small_read_size -= if self.is_read && !is_large { size } else { 0 };
        }
        if self.state.get_mut().has_overcommit_permit {
            self.budget.state.lock().is_overcommitted = false;
        }
        if is_large {
            self.budget.state_change.notify_all();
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
