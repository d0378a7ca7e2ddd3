//! Attributes the elapsed time of a request to phases, for the log of slow requests.
//!
//! The coarse clock has a resolution of 1 to 4 ms, and is read in a few nanoseconds.

use std::cell::Cell;
use std::fmt;

use rustix::time::{ClockId, clock_gettime};

/// The values index `PHASE_NAMES`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The wait for an event loop, a thread, or other updates of the repository.
    Queue,
    Upload,
    /// The lookup of the name and the load of the replica.
    Open,
    Barrier,
    Validation,
    PeerTransfer,
    Commit,
    /// Reads of objects and the start of a generated response.
    Generation,
    Proxy,
    /// The response body.
    Response,
}

const PHASE_NAMES: [&str; 10] = [
    "queue",
    "upload",
    "open",
    "barrier",
    "validation",
    "peer_transfer",
    "commit",
    "generation",
    "proxy",
    "response",
];

/// The milliseconds of each phase of one request, without the phases that are nested in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PhaseTimes {
    milliseconds: [u32; PHASE_NAMES.len()],
    total_milliseconds: u32,
}

thread_local! {
    /// Those of the request that this thread polls. At other times, nothing reads them.
    static CURRENT_TIMES: Cell<PhaseTimes> =
        const { Cell::new(PhaseTimes { milliseconds: [0; PHASE_NAMES.len()], total_milliseconds: 0 }) };
}

/// Returns the time that no phase has claimed, modulo 2^32 milliseconds.
fn read_unclaimed_time(times: &PhaseTimes) -> u32 {
    let now = clock_gettime(ClockId::MonotonicCoarse);
    ((now.tv_sec * 1000 + now.tv_nsec / 1_000_000) as u32).wrapping_sub(times.total_milliseconds)
}

impl PhaseTimes {
    /// Adds to `self` the phases that end during `poll`.
    pub fn collect_phases<T>(&mut self, poll: impl FnOnce() -> T) -> T {
        let outer_times = CURRENT_TIMES.replace(*self);
        let result = poll();
        *self = CURRENT_TIMES.replace(outer_times);
        result
    }

    pub fn get_total_milliseconds(&self) -> u32 {
        self.total_milliseconds
    }
}

/// Lists the phases that have taken any time, such as `upload=12ms commit=4ms`.
impl fmt::Display for PhaseTimes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let phases = PHASE_NAMES.iter().zip(self.milliseconds).filter(|(_, time)| *time > 0);
        formatter
            .write_str(&phases.map(|(name, time)| format!("{name}={time}ms")).collect::<Vec<_>>().join(" "))
    }
}

/// Ends its phase when it is dropped.
#[must_use]
pub struct PhaseTimer {
    phase: Phase,
    start_time: u32,
}

pub fn start_phase(phase: Phase) -> PhaseTimer {
    PhaseTimer { phase, start_time: read_unclaimed_time(&CURRENT_TIMES.get()) }
}

impl Drop for PhaseTimer {
    fn drop(&mut self) {
        let mut times = CURRENT_TIMES.get();
        // The difference is negative if a concurrent phase has claimed this one's time.
        if let Ok(time @ 1..) =
            u32::try_from(read_unclaimed_time(&times).wrapping_sub(self.start_time).cast_signed())
        {
            let phase_time = &mut times.milliseconds[self.phase as usize];
            *phase_time = phase_time.wrapping_add(time);
            times.total_milliseconds = times.total_milliseconds.wrapping_add(time);
            CURRENT_TIMES.set(times);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn counts_nested_time_once_and_keeps_requests_apart() {
        let (mut times, mut other_times, started_at) =
            (PhaseTimes::default(), PhaseTimes::default(), Instant::now());
        let run_phase = |phase| {
            let _timer = start_phase(phase);
            std::thread::sleep(Duration::from_millis(50));
        };
        let outer_timer = times.collect_phases(|| start_phase(Phase::Validation));
        other_times.collect_phases(|| run_phase(Phase::Commit));
        times.collect_phases(|| run_phase(Phase::Barrier));
        times.collect_phases(|| drop(outer_timer));
        let [validation, barrier, commit] = [Phase::Validation, Phase::Barrier, Phase::Commit]
            .map(|phase| times.milliseconds[phase as usize]);
        assert!(validation >= 30 && barrier >= 30 && commit == 0, "{times}");
        assert!(u128::from(validation + barrier) <= started_at.elapsed().as_millis() + 20, "{times}");
        assert_eq!(other_times.to_string(), format!("commit={}ms", other_times.total_milliseconds));
    }
}
