//! Locks for critical sections of a few microseconds, which a dozen threads enter for every push.

use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};

/// Lasts about as long as an insertion holds the lock.
const MAX_SPIN_COUNT: usize = 64;
const PAUSES_PER_SPIN: usize = 8;

/// Spins before it blocks. `parking_lot` yields after a few pauses, which on a busy machine costs a time slice.
#[derive(Default)]
pub struct SpinningLock<T>(RwLock<T>);

impl<T> SpinningLock<T> {
    pub fn new(value: T) -> Self {
        Self(RwLock::new(value))
    }

    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        spin_for_guard(|| self.0.try_read()).unwrap_or_else(|| self.0.read())
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        spin_for_guard(|| self.0.try_write()).unwrap_or_else(|| self.0.write())
    }
}

/// A mutex that spins like [`SpinningLock`].
#[derive(Default)]
pub struct SpinningMutex<T>(Mutex<T>);

impl<T> SpinningMutex<T> {
    pub fn lock(&self) -> MutexGuard<'_, T> {
        spin_for_guard(|| self.0.try_lock()).unwrap_or_else(|| self.0.lock())
    }
}

fn spin_for_guard<G>(try_lock: impl Fn() -> Option<G>) -> Option<G> {
    let pause = || {
        (0..PAUSES_PER_SPIN).for_each(|_| std::hint::spin_loop());
        None
    };
    (0..MAX_SPIN_COUNT).find_map(|_| try_lock().or_else(pause))
}
