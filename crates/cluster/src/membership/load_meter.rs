//! Sums the CPU time that this node spends on the requests of each repository.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_types::{GroupId, RepositoryName};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::usage::get_poll_interval;

/// The length of the interval that a report describes, unless the planner polls more often.
const MAX_WINDOW_LENGTH: Duration = Duration::from_secs(10);

/// Per second in a report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestLoad {
    pub cpu_microseconds: u64,
    pub request_count: u64,
}

impl std::ops::AddAssign for RequestLoad {
    fn add_assign(&mut self, other: Self) {
        self.cpu_microseconds += other.cpu_microseconds;
        self.request_count += other.request_count;
    }
}

pub(crate) type RepositoryLoad = ((RepositoryName, GroupId), RequestLoad);

pub struct LoadMeter {
    window_length: Duration,
    windows: Mutex<Windows>,
}

struct Windows {
    started_at: Instant,
    current: HashMap<(RepositoryName, GroupId), RequestLoad>,
    previous: HashMap<(RepositoryName, GroupId), RequestLoad>,
}

impl Windows {
    fn advance_time(&mut self, length: Duration) {
        let elapsed = self.started_at.elapsed();
        if elapsed >= 2 * length {
            (self.started_at, self.current, self.previous) =
                (Instant::now(), HashMap::default(), HashMap::default());
        } else if elapsed >= length {
            (self.started_at, self.previous) = (self.started_at + length, std::mem::take(&mut self.current));
        }
    }
}

impl LoadMeter {
    pub(crate) fn new(rebalancing_delay: Duration) -> Self {
        let (current, previous) = Default::default();
        Self {
            window_length: get_poll_interval(rebalancing_delay).min(MAX_WINDOW_LENGTH),
            windows: Mutex::new(Windows { started_at: Instant::now(), current, previous }),
        }
    }

    pub fn add_load(&self, name: RepositoryName, group: GroupId, load: RequestLoad) {
        let mut windows = self.windows.lock();
        windows.advance_time(self.window_length);
        *windows.current.entry((name, group)).or_default() += load;
    }

    /// Returns the loads per second in the last complete window, highest CPU time first.
    pub(crate) fn list_loads(&self) -> Vec<RepositoryLoad> {
        let mut windows = self.windows.lock();
        windows.advance_time(self.window_length);
        let mut loads: Vec<_> = windows.previous.iter().map(|(key, load)| (key.clone(), *load)).collect();
        drop(windows);
        for (_, RequestLoad { cpu_microseconds, request_count }) in &mut loads {
            for value in [cpu_microseconds, request_count] {
                *value = (*value as f64 / self.window_length.as_secs_f64()).round() as u64;
            }
        }
        sort_loads(&mut loads);
        loads
    }
}

pub(crate) fn sort_loads(loads: &mut [RepositoryLoad]) {
    loads.sort_unstable_by(|left, right| {
        (right.1.cpu_microseconds, &left.0).cmp(&(left.1.cpu_microseconds, &right.0))
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_the_rates_of_the_last_complete_window() {
        let meter = LoadMeter::new(Duration::from_secs(60));
        let [light, busy] = ["a/light", "a/busy"].map(|name| RepositoryName::parse_str(name).unwrap());
        let create_load = |factor: u64| RequestLoad { cpu_microseconds: 100 * factor, request_count: factor };
        for name in [&light, &busy, &busy] {
            meter.add_load(name.clone(), GroupId(3), create_load(10));
        }
        assert_eq!(meter.list_loads(), []);
        meter.windows.lock().started_at -= MAX_WINDOW_LENGTH;
        assert_eq!(
            meter.list_loads(),
            [((busy, GroupId(3)), create_load(2)), ((light, GroupId(3)), create_load(1))]
        );
        meter.windows.lock().started_at -= MAX_WINDOW_LENGTH;
        assert_eq!(meter.list_loads(), []);
    }
}
