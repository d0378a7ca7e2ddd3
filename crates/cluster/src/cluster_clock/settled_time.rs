//! A time that advances with the node's running time, and follows a step of the clocks only once that has lasted.

use std::time::{Duration, SystemTime};

use refquorum_types::ClusterVersion;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::NodeContext;
use crate::encoding::encode_value;

pub(super) const SETTLED_TIME_KEY: &[u8] = b"settled_time";
/// The stored value is rewritten once the clocks have advanced this far beyond it.
pub(super) const STORE_INTERVAL: Duration = Duration::from_mins(10);
const WINDOW_DURATION: Duration = Duration::from_hours(24);
/// A new data directory has no settled time, so its node prunes no revocation for this long.
const FIRST_WINDOW_DURATION: Duration = Duration::from_hours(1);

/// The state after a measurement. No I/O. Every time is one that three clocks had reached.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct SettledTime {
    measured_time: SystemTime,
    settled_time: Option<SystemTime>,
    /// The extremes of the measurements in the current window, each advanced by the running time since it.
    min_time: SystemTime,
    max_time: SystemTime,
    /// The running time until the end of the window.
    remaining_duration: Duration,
}

#[cfg(test)]
refquorum_golden::register_type!("settled-time", SettledTime);

impl SettledTime {
    fn start_window(time: SystemTime, settled_time: Option<SystemTime>) -> Self {
        let remaining_duration = if settled_time.is_some() { WINDOW_DURATION } else { FIRST_WINDOW_DURATION };
        Self { measured_time: time, settled_time, min_time: time, max_time: time, remaining_duration }
    }

    /// `elapsed` is the running time since the previous measurement. Downtime therefore counts as a step ahead.
    fn add_measurement(self, elapsed: Duration, time: SystemTime) -> Self {
        let (min_time, max_time) = (time.min(self.min_time + elapsed), time.max(self.max_time + elapsed));
        let settled_time = self.settled_time.map(|settled_time| settled_time + elapsed);
        match self.remaining_duration.checked_sub(elapsed) {
            Some(remaining_duration) => {
                Self { measured_time: time, settled_time, min_time, max_time, remaining_duration }
            }
            None => {
                Self::start_window(time, Some(settled_time.unwrap_or(min_time).clamp(min_time, max_time)))
            }
        }
    }

    fn get_time(&self) -> Option<SystemTime> {
        self.settled_time.min(Some(self.measured_time))
    }
}

#[derive(Clone, Copy)]
pub(super) struct SettledState {
    value: SettledTime,
    updated_at: Instant,
    /// The `measured_time` of the stored value.
    pub stored_time: SystemTime,
}

impl SettledState {
    pub fn from_stored(value: SettledTime) -> Self {
        Self { value, updated_at: Instant::now(), stored_time: value.measured_time }
    }
}

impl NodeContext {
    /// Records a measurement in which three clocks have reached `time`.
    pub(super) fn update_settled_time(&self, time: SystemTime) {
        if !self.has_version(ClusterVersion::V7) {
            return;
        }
        let (mut state, now) = (self.cluster_clock.settled_state.write(), Instant::now());
        let value = match *state {
            Some(state) => state.value.add_measurement(now - state.updated_at, time),
            None => SettledTime::start_window(time, None),
        };
        let is_current =
            |stored_time: &SystemTime| (*stored_time..*stored_time + STORE_INTERVAL).contains(&time);
        let stored_time = state.map(|state| state.stored_time).filter(is_current).unwrap_or_else(|| {
            self.storage.put_metadata(SETTLED_TIME_KEY, Some(&encode_value(&value)));
            time
        });
        *state = Some(SettledState { value, updated_at: now, stored_time });
    }

    /// Returns the time by which revocations may be pruned. A token that has expired by then stays invalid for ever.
    pub(crate) fn get_pruning_time(&self) -> SystemTime {
        if !self.has_version(ClusterVersion::V7) {
            return self.get_confirmed_time();
        }
        let state = *self.cluster_clock.settled_state.read();
        state.and_then(|state| state.value.get_time()).unwrap_or(SystemTime::UNIX_EPOCH)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use refquorum_membership::Revocations;

    use super::*;

    const STEP: Duration = Duration::from_mins(20);
    const STEPS_PER_WINDOW: u64 = WINDOW_DURATION.as_secs() / STEP.as_secs();

    #[test]
    fn follows_no_jump_that_is_shorter_than_a_window_and_recovers_from_downtime() {
        for seed in 0..500 {
            let random = &mut StdRng::seed_from_u64(seed);
            let mut true_time = SystemTime::UNIX_EPOCH + Duration::from_hours(500_000);
            let mut state =
                SettledTime::start_window(true_time + Duration::from_hours(seed % 2 * 1000), None);
            let mut run_steps = |downtime: Duration, step_count: u64, [ahead, behind]: [Duration; 2]| {
                true_time += downtime;
                for _ in 0..step_count {
                    true_time += STEP;
                    state = state.add_measurement(STEP, true_time + ahead - behind);
                    assert!(state.get_time() <= Some(true_time), "seed={seed}, {state:?}");
                }
                state.get_time() == Some(true_time)
            };
            assert!(run_steps(Duration::ZERO, 4, [Duration::ZERO; 2]), "seed={seed}");
            for _ in 0..20 {
                let downtime = Duration::from_hours(seed % 3 * random.random_range(0..100));
                let error = [(); 2].map(|()| Duration::from_hours(random.random_range(0..10_000)));
                run_steps(downtime, random.random_range(0..=STEPS_PER_WINDOW), error);
                let is_exact = run_steps(Duration::ZERO, random.random_range(1..10), [Duration::ZERO; 2]);
                assert!(is_exact || seed % 3 > 0, "seed={seed}");
            }
            assert!(run_steps(Duration::ZERO, 2 * STEPS_PER_WINDOW + 2, [Duration::ZERO; 2]), "seed={seed}");
        }
    }

    /// The clocks are correct for `correct_step_count` steps, and then 30 days ahead for `jump_step_count` steps.
    /// One token is revoked before the jump, and one at its end.
    fn check_tokens_after_jump(correct_step_count: u64, jump_step_count: u64) {
        const START_SECONDS: u64 = 1_800_000_000;
        const JUMP_SECONDS: u64 = 30 * 24 * 3600;
        let read_clock = |index: u64| {
            let error = if index < correct_step_count { 0 } else { JUMP_SECONDS };
            SystemTime::UNIX_EPOCH + Duration::from_secs(START_SECONDS + index * STEP.as_secs() + error)
        };
        let mut state = SettledTime::start_window(read_clock(0), None);
        for index in 1..correct_step_count + jump_step_count {
            state = state.add_measurement(STEP, read_clock(index));
        }
        let [now, pruning_time] = [state.measured_time, state.get_time().unwrap()]
            .map(|time| time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs());
        let ([early_id, late_id, valid_id], expires_at) = ([1, 2, 3], START_SECONDS + JUMP_SECONDS / 2);
        let list = Revocations::from_tokens(&[(early_id, expires_at)]);
        let list = list.build_next_version(&list, [(late_id, now + 1)], now, pruning_time, 0, false);
        let list = list.unwrap().unwrap();
        assert!(list.contains_token(early_id, expires_at) && list.contains_token(late_id, now + 1));
        assert!(!list.contains_token(valid_id, expires_at), "the pruned list revokes a valid token");
    }

    #[test]
    fn keeps_valid_tokens_after_a_jump_of_one_window() {
        check_tokens_after_jump(5, STEPS_PER_WINDOW);
    }

    /// Shows the open bug B271.
    #[test]
    #[should_panic(expected = "the pruned list revokes a valid token")]
    fn keeps_valid_tokens_after_a_jump_of_two_windows() {
        // A window ends at the first measurement after `WINDOW_DURATION`.
        check_tokens_after_jump(5, 2 * (STEPS_PER_WINDOW + 1));
    }

    /// Shows the open bug B271.
    #[test]
    #[should_panic(expected = "the pruned list revokes a valid token")]
    fn keeps_valid_tokens_after_a_jump_throughout_the_first_window() {
        check_tokens_after_jump(0, 5);
    }
}
