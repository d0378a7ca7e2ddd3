//! The true time, the time of day and the monotonic clock of each node, and the faults that separate them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep};

use crate::executor::{get_elapsed_time, pause_process};
use crate::random::{
    choose_item, choose_weighted, sample_bool, sample_duration, sample_range, shuffle_items,
};
use crate::simulation::Simulation;

/// The Unix time at which every schedule begins.
const START_TIME: Duration = Duration::from_secs(1_800_000_000);
/// Each exceeds one of the retentions or token lifetimes of a schedule.
const JUMP_DURATIONS: [Duration; 4] = [
    Duration::from_secs(6),
    Duration::from_hours(3),
    Duration::from_hours(25),
    Duration::from_hours(400 * 24),
];
const SUSPENSION_DURATIONS: [Duration; 3] =
    [Duration::from_secs(2), Duration::from_secs(20), Duration::from_hours(2)];
const MAX_PAUSE_TIME: Duration = Duration::from_secs(2);
const MAX_FAULT_INTERVAL: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug)]
enum ClockFault {
    JumpAhead,
    JumpBack,
    /// The time of day stands still while the processes run.
    Stop,
    /// The true time advances, and no monotonic clock does. The selected nodes also miss that in their time of day,
    /// and resume later than the others.
    Suspension,
    Correction,
}

const FAULT_WEIGHTS: &[(ClockFault, u32)] = &[
    (ClockFault::JumpAhead, 3),
    (ClockFault::JumpBack, 2),
    (ClockFault::Stop, 1),
    (ClockFault::Suspension, 2),
    (ClockFault::Correction, 4),
];

#[derive(Clone, Copy)]
struct Clock {
    time: SystemTime,
    /// The elapsed virtual time at which the clock showed `time`, or `None` if it is stopped.
    set_at: Option<Duration>,
}

#[derive(Default)]
struct ClockState {
    /// By node name.
    clocks: BTreeMap<&'static str, Clock>,
    /// How far the monotonic clock of each node is ahead. It affects retentions, but no timer.
    monotonic_offsets: BTreeMap<&'static str, Duration>,
    suspended_duration: Duration,
    change_count: u64,
}

thread_local! {
    static STATE: RefCell<ClockState> = RefCell::default();
}

pub fn reset_clocks() {
    STATE.take();
}

/// Returns the true duration of the schedule so far, which includes the suspensions.
pub fn get_true_duration() -> Duration {
    get_elapsed_time() + STATE.with_borrow(|state| state.suspended_duration)
}

pub fn get_true_time() -> SystemTime {
    SystemTime::UNIX_EPOCH + START_TIME + get_true_duration()
}

/// Returns the time of day of a node.
pub fn read_clock(node_name: &str) -> SystemTime {
    let initial_clock = Clock { time: SystemTime::UNIX_EPOCH + START_TIME, set_at: Some(Duration::ZERO) };
    let clock = STATE.with_borrow(|state| state.clocks.get(node_name).copied()).unwrap_or(initial_clock);
    clock.time + clock.set_at.map_or(Duration::ZERO, |set_at| get_elapsed_time() - set_at)
}

pub fn read_monotonic_clock(node_name: &str) -> Instant {
    Instant::now()
        + STATE.with_borrow(|state| state.monotonic_offsets.get(node_name).copied()).unwrap_or_default()
}

#[cfg(test)]
pub fn advance_monotonic_clock(node_name: &'static str, duration: Duration) {
    STATE.with_borrow_mut(|state| *state.monotonic_offsets.entry(node_name).or_default() += duration);
}

fn replace_clock(node_name: &'static str, clock: Clock) {
    STATE.with_borrow_mut(|state| {
        state.clocks.insert(node_name, clock);
        state.change_count += 1;
    });
}

pub fn count_clock_changes() -> u64 {
    STATE.with_borrow(|state| state.change_count)
}

pub fn set_clock(node_name: &'static str, time: SystemTime) {
    let clock = Clock { time, set_at: Some(get_elapsed_time()) };
    replace_clock(node_name, clock);
}

/// Sets the duration by which the time of day of a node is ahead.
pub fn set_clock_offset(node_name: &'static str, offset: Duration) {
    set_clock(node_name, get_true_time() + offset);
}

fn stop_clock(node_name: &'static str) {
    let clock = Clock { time: read_clock(node_name), set_at: None };
    replace_clock(node_name, clock);
}

impl Simulation {
    /// Continues until the end of the schedule, because no guarantee of liveness depends on a time of day.
    pub async fn run_clock_faults(self: Rc<Self>) {
        loop {
            sleep(sample_range(Duration::ZERO..MAX_FAULT_INTERVAL)).await;
            self.inject_clock_fault(choose_weighted(FAULT_WEIGHTS));
        }
    }

    fn inject_clock_fault(&self, fault: ClockFault) {
        let all_names = shuffle_items(self.scenario.node_names.iter().copied());
        let node_count = if sample_bool(0.3) { all_names.len() } else { sample_range(1..all_names.len()) };
        let (names, other_names) = all_names.split_at(node_count);
        let duration = match fault {
            ClockFault::Suspension => choose_item(&SUSPENSION_DURATIONS),
            _ => choose_item(&JUMP_DURATIONS),
        };
        tracing::info!(?fault, ?names, ?duration);
        self.count_event(format!("clock {fault:?}"));
        let set_clocks = |time| names.iter().for_each(|name| set_clock(name, time));
        match fault {
            ClockFault::JumpAhead => set_clocks(get_true_time() + duration),
            ClockFault::JumpBack => set_clocks(get_true_time() - duration),
            ClockFault::Correction => set_clocks(get_true_time()),
            ClockFault::Stop => names.iter().copied().for_each(stop_clock),
            ClockFault::Suspension => {
                STATE.with_borrow_mut(|state| state.suspended_duration += duration);
                other_names.iter().for_each(|name| set_clock(name, read_clock(name) + duration));
                for process in names.iter().filter_map(|name| self.get_machine(name).get_process()) {
                    pause_process(process, sample_duration(MAX_PAUSE_TIME));
                }
            }
        }
    }
}
