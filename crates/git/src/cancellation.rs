//! Ends a blocking task whose result nobody awaits.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::Result;
use crate::error::check_limit;

/// Cancels a task when it is dropped. See [`crate::Reservation::create_cancellation_guard`].
#[must_use]
pub struct CancellationGuard(Arc<CancellationState>);

impl CancellationGuard {
    /// Cancels the task with [`crate::Error::LimitExceeded`] for the limit `name`, whose value is `timeout`.
    pub fn expire_task(self, name: &'static str, timeout: Duration) {
        self.0.expired_limit.get_or_init(|| (name, timeout));
    }
}

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.is_cancelled.store(true, Release);
    }
}

#[derive(Default)]
struct CancellationState {
    is_cancelled: AtomicBool,
    expired_limit: OnceLock<(&'static str, Duration)>,
}

#[derive(Default)]
pub(crate) struct CancellationFlag(Option<Arc<CancellationState>>);

impl CancellationFlag {
    pub(crate) fn create_guard(&mut self) -> CancellationGuard {
        CancellationGuard(self.0.get_or_insert_default().clone())
    }

    pub(crate) fn check_cancellation(&self) -> Result<()> {
        let Some(state) = self.0.as_ref().filter(|state| state.is_cancelled.load(Acquire)) else {
            return Ok(());
        };
        if let Some((name, timeout)) = state.expired_limit.get() {
            check_limit(name, timeout.as_secs(), timeout.as_secs() + 1)?;
        }
        Err(io::Error::new(io::ErrorKind::BrokenPipe, "the request was cancelled").into())
    }
}
