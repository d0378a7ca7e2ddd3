//! Lets a clone wait for memory once its response has started.

use std::time::Duration;

use crate::generate::writer::PackOutput;
use crate::{Error, ObjectReader, Result};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Repeats `step` until its memory fits or the wait times out. The caller holds no lock, and one waiting clone at a time
/// exceeds the budget, so the waiting clones cannot block each other.
pub(super) fn retry_on_shortage<T>(
    reader: &ObjectReader<'_>,
    output: &mut PackOutput<'_>,
    mut step: impl FnMut(&mut PackOutput<'_>) -> Result<T>,
) -> Result<T> {
    let Some(reservation) = reader.reservation else { return step(output) };
    let mut wait_duration = Duration::ZERO;
    loop {
        match reservation.try_step(|| step(output)) {
            Err(Error::MemoryShortage { .. }) if wait_duration < reservation.get_wait_timeout() => {}
            result => return result,
        }
        // If the response has not started and its buffers do not fit, this refuses it with an HTTP status.
        output.send_keepalive()?;
        if !reservation.acquire_overcommit_permit() {
            std::thread::sleep(RETRY_INTERVAL);
            wait_duration += RETRY_INTERVAL;
        }
    }
}

/// Releases the charges of `step` at its end, so that a slow client does not hold them.
pub(super) fn run_temporary_step<T>(reader: &ObjectReader<'_>, step: impl FnOnce() -> T) -> T {
    match reader.reservation {
        Some(reservation) => reservation.run_temporary_step(step),
        None => step(),
    }
}
