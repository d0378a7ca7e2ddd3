//! Ends a blocking task whose result nobody awaits.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::Result;

/// Cancels a task when it is dropped. See [`crate::Reservation::create_cancellation_guard`].
#[must_use]
pub struct CancellationGuard(Arc<AtomicBool>);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct CancellationFlag(Option<Arc<AtomicBool>>);

impl CancellationFlag {
    pub(crate) fn create_guard(&mut self) -> CancellationGuard {
        CancellationGuard(self.0.get_or_insert_default().clone())
    }

    pub(crate) fn check_cancellation(&self) -> Result<()> {
        if self.0.as_ref().is_some_and(|is_cancelled| is_cancelled.load(Relaxed)) {
            return Err(io::Error::new(io::ErrorKind::BrokenPipe, "the request was cancelled").into());
        }
        Ok(())
    }
}
