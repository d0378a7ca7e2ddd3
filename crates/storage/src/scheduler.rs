//! The threads, waits, time of day and random numbers of the storage.
//!
//! They are those of the operating system, unless the calling thread has a [`VirtualScheduler`]. A simulation
//! thus runs the whole storage deterministically, with a coroutine in place of each thread. Monotonic time comes
//! from `tokio::time`, whose clock a simulation pauses.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::cell::{Cell, RefCell};
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::mpsc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, SystemTime};

use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::StorageOptions;

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Runs the threads of several storages as coroutines of one thread. Each method refers to the running one.
pub trait VirtualScheduler {
    fn adjust_options(&self, options: StorageOptions) -> StorageOptions;

    fn spawn_coroutine(&self, run: Box<dyn FnOnce()>);

    fn get_waker(&self) -> Waker;

    /// Returns after a call of the waker, at `deadline`, or spuriously. Returns false at once in a destructor of
    /// a process that was killed.
    fn suspend_coroutine(&self, deadline: Option<Instant>) -> bool;

    /// Suspends the coroutine for the duration of a disk operation.
    fn wait_for_disk(&self);

    fn get_system_time(&self) -> SystemTime;

    fn generate_random(&self) -> u64;
}

thread_local! {
    static VIRTUAL_SCHEDULER: RefCell<Option<Rc<dyn VirtualScheduler>>> = const { RefCell::new(None) };
    static IS_STORAGE_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Sets the scheduler of the storages that this thread opens. No other thread may use them.
pub fn set_virtual_scheduler(scheduler: Option<Rc<dyn VirtualScheduler>>) {
    VIRTUAL_SCHEDULER.set(scheduler);
}

pub fn get_virtual_scheduler() -> Option<Rc<dyn VirtualScheduler>> {
    VIRTUAL_SCHEDULER.try_with(|scheduler| scheduler.borrow().clone()).ok().flatten()
}

pub fn get_system_time() -> SystemTime {
    get_virtual_scheduler().map_or_else(SystemTime::now, |scheduler| scheduler.get_system_time())
}

pub fn generate_random() -> u64 {
    get_virtual_scheduler().map_or_else(rand::random, |scheduler| scheduler.generate_random())
}

/// Lets time pass in a simulation, whose disk operations take none. The caller holds at most a [`BlockingLock`].
pub fn simulate_disk_latency() {
    if let Some(scheduler) = get_virtual_scheduler() {
        scheduler.wait_for_disk();
    }
}

pub fn sleep_thread(duration: Duration) {
    let Some(scheduler) = get_virtual_scheduler() else { return std::thread::sleep(duration) };
    let deadline = Instant::now() + duration;
    while Instant::now() < deadline && scheduler.suspend_coroutine(Some(deadline)) {}
}

/// Blocks until the callback that `register` receives is called, and returns false if it is dropped instead.
pub fn block_until_callback(register: impl FnOnce(Box<dyn FnOnce() + Send>)) -> bool {
    if let Some(scheduler) = get_virtual_scheduler() {
        let (sender, receiver) = oneshot::channel();
        register(Box::new(move || _ = sender.send(())));
        return suspend_until_message(&*scheduler, receiver);
    }
    let (sender, receiver) = mpsc::sync_channel(1);
    register(Box::new(move || _ = sender.send(())));
    receiver.recv().is_ok()
}

fn suspend_until_message(scheduler: &dyn VirtualScheduler, mut receiver: oneshot::Receiver<()>) -> bool {
    loop {
        match Pin::new(&mut receiver).poll(&mut Context::from_waker(&scheduler.get_waker())) {
            Poll::Ready(result) => return result.is_ok(),
            Poll::Pending if scheduler.suspend_coroutine(None) => {}
            Poll::Pending => return false,
        }
    }
}

pub enum JoinHandle {
    Thread(std::thread::JoinHandle<()>),
    Coroutine(oneshot::Receiver<()>),
}

pub fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle> {
    if let Some(scheduler) = get_virtual_scheduler() {
        let (sender, receiver) = oneshot::channel();
        scheduler.spawn_coroutine(Box::new(|| {
            run();
            _ = sender.send(());
        }));
        return Ok(JoinHandle::Coroutine(receiver));
    }
    let handle = std::thread::Builder::new().name(name.into()).spawn(|| {
        IS_STORAGE_THREAD.set(true);
        run();
    });
    handle.map(JoinHandle::Thread)
}

pub fn is_storage_thread() -> bool {
    IS_STORAGE_THREAD.get()
}

impl JoinHandle {
    pub fn is_finished(&self) -> bool {
        match self {
            Self::Thread(handle) => handle.is_finished(),
            Self::Coroutine(receiver) => !receiver.is_empty(),
        }
    }

    pub fn join(self) -> std::thread::Result<()> {
        match self {
            Self::Thread(handle) => handle.join(),
            Self::Coroutine(receiver) => {
                suspend_until_message(
                    &*get_virtual_scheduler().expect("a coroutine has a scheduler"),
                    receiver,
                );
                Ok(())
            }
        }
    }
}

/// Each method has the contract of the method of [`parking_lot::Condvar`] with the same name, except that a wait
/// may end spuriously.
#[derive(Default)]
pub struct Condvar {
    threads: parking_lot::Condvar,
    coroutines: Mutex<Vec<Waker>>,
}

impl Condvar {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn notify_one(&self) {
        self.threads.notify_one();
        self.wake_coroutines();
    }

    pub fn notify_all(&self) {
        self.threads.notify_all();
        self.wake_coroutines();
    }

    fn wake_coroutines(&self) {
        if get_virtual_scheduler().is_some() {
            self.coroutines.lock().drain(..).for_each(Waker::wake);
        }
    }

    pub fn wait<T>(&self, guard: &mut MutexGuard<'_, T>) {
        self.wait_once(guard, None);
    }

    /// Returns whether the wait has timed out.
    pub fn wait_until<T>(&self, guard: &mut MutexGuard<'_, T>, deadline: Instant) -> bool {
        self.wait_once(guard, Some(deadline))
    }

    pub fn wait_for<T>(&self, guard: &mut MutexGuard<'_, T>, timeout: Duration) {
        self.wait_once(guard, Instant::now().checked_add(timeout));
    }

    pub fn wait_while<T>(&self, guard: &mut MutexGuard<'_, T>, condition: impl FnMut(&mut T) -> bool) {
        self.wait_while_for(guard, condition, Duration::MAX);
    }

    pub fn wait_while_for<T>(
        &self,
        guard: &mut MutexGuard<'_, T>,
        mut condition: impl FnMut(&mut T) -> bool,
        timeout: Duration,
    ) {
        let deadline = Instant::now().checked_add(timeout);
        while condition(guard) && !self.wait_once(guard, deadline) {}
    }

    fn wait_once<T>(&self, guard: &mut MutexGuard<'_, T>, deadline: Option<Instant>) -> bool {
        match (get_virtual_scheduler(), deadline) {
            (None, Some(deadline)) => self.threads.wait_until(guard, deadline.into_std()).timed_out(),
            (None, None) => {
                self.threads.wait(guard);
                false
            }
            (Some(scheduler), _) => {
                self.coroutines.lock().push(scheduler.get_waker());
                MutexGuard::unlocked(guard, || scheduler.suspend_coroutine(deadline));
                deadline.is_some_and(|deadline| Instant::now() >= deadline)
            }
        }
    }
}

/// The only kind of lock that may be held across a wait, because a coroutine that waits for it lets the holder run.
#[derive(Default)]
pub struct BlockingLock(RwLock<()>);

impl BlockingLock {
    pub fn lock(&self) -> RwLockWriteGuard<'_, ()> {
        poll_for_guard(|| self.0.try_write()).unwrap_or_else(|| self.0.write())
    }

    pub fn lock_shared(&self) -> RwLockReadGuard<'_, ()> {
        poll_for_guard(|| self.0.try_read()).unwrap_or_else(|| self.0.read())
    }

    pub fn try_lock(&self) -> Option<RwLockWriteGuard<'_, ()>> {
        self.0.try_write()
    }

    pub fn try_lock_shared(&self) -> Option<RwLockReadGuard<'_, ()>> {
        self.0.try_read()
    }

    pub fn is_locked(&self) -> bool {
        self.0.is_locked()
    }
}

/// Returns `None` outside a simulation.
fn poll_for_guard<G>(try_lock: impl Fn() -> Option<G>) -> Option<G> {
    get_virtual_scheduler()?;
    loop {
        match try_lock() {
            None => sleep_thread(LOCK_POLL_INTERVAL),
            guard => return guard,
        }
    }
}
