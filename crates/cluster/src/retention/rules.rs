//! Decides what may be deleted. It has no I/O, and no time of day is an input of a decision to delete.

use std::time::Duration;

use refquorum_types::QUORUM_SIZE;
use serde::{Deserialize, Serialize};

/// The nanoseconds for which one storage has been open since cluster version 7. It never advances faster than the
/// monotonic clock, and a crash can set it back. Data from before that version has the default, and so starts at age 0.
/// Copied data can be older than the storage, and then has a negative time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RunningTime(i64);

impl RunningTime {
    pub const MAX: Self = Self(i64::MAX);

    pub fn add_duration(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_nanos().try_into().unwrap_or(i64::MAX)))
    }

    /// Returns a lower bound of the real time from `self` to `now`, which must be of the same storage.
    pub fn compute_age(self, now: Self) -> Duration {
        Duration::from_nanos(now.0.saturating_sub(self.0).try_into().unwrap_or(0))
    }

    /// Converts a time of the source of a copy to one of its receiver. `receiver_now` is read after `source_now`.
    pub fn convert_time(self, source_now: Self, receiver_now: Self) -> Self {
        Self(receiver_now.0.saturating_sub(source_now.0.saturating_sub(self.0).max(0)))
    }
}

/// Returns the start of the age of a row after a seat copy. `copied` has the start on each source that has the row.
///
/// Two sources can have fast monotonic clocks, so an age exceeds the `local` one, or 0, only if three have observed it.
pub(crate) fn merge_start_times(
    local: Option<RunningTime>,
    copied: &[RunningTime],
    now: RunningTime,
) -> RunningTime {
    let own_time = local.or((copied.len() < QUORUM_SIZE).then_some(now));
    copied.iter().copied().chain(own_time).max().unwrap_or(now)
}

/// What one voter knows of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Observation {
    Age(Duration),
    /// The voter lacks the row, and no catch-up would record it.
    Absent,
    /// The voter may still record the row.
    Unknown,
    /// The voter has an archived horizon that truncates the row. Needs cluster version 8.
    Truncated,
}

/// The observations of one row, each from another voter.
#[derive(Clone, Debug, Default)]
pub(crate) struct Observations(pub Vec<Observation>);

/// What a collection with an explicit retention does with a history entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TruncationDecision {
    /// The entry and all earlier ones of its ref have reached the retention.
    RaiseHorizon,
    /// The entry is within the retention, or each replica deletes it without a horizon.
    Skip,
    /// The entry is dated before the retention, and three replicas will have observed that age after this delay.
    Unproven(Option<Duration>),
}

impl Observations {
    pub fn iterate_ages(&self) -> impl Iterator<Item = Duration> {
        self.0.iter().filter_map(|observation| match observation {
            Observation::Age(age) => Some(*age),
            Observation::Absent | Observation::Unknown | Observation::Truncated => None,
        })
    }

    /// Returns the highest age that three replicas have each observed, or `None` if fewer have the row.
    pub fn get_proven_age(&self) -> Option<Duration> {
        let mut ages: Vec<_> = self.iterate_ages().collect();
        ages.sort_unstable();
        ages.into_iter().nth_back(QUORUM_SIZE - 1)
    }

    pub fn has_proven_age(&self, retention: Duration) -> bool {
        self.get_proven_age() >= Some(retention)
    }

    /// Returns whether three voters lack the row, or one knows of its truncation. Any three include a holder of each
    /// retained row, so a holder has deleted it after a proof, or its transaction has failed.
    pub fn is_orphaned(&self) -> bool {
        self.is_truncated()
            || self.0.iter().filter(|observation| **observation == Observation::Absent).count() >= QUORUM_SIZE
    }

    fn is_truncated(&self) -> bool {
        self.0.contains(&Observation::Truncated)
    }

    /// Returns whether a replica may delete the row, for which it has observed `own_age`. A row without `had_majority`
    /// was recorded outside a transaction, so its absence elsewhere proves nothing.
    pub fn allows_deletion(&self, own_age: Duration, had_majority: bool, retention: Duration) -> bool {
        self.has_proven_age(retention)
            || self.is_truncated()
            || (self.is_orphaned() && (had_majority || own_age >= retention))
    }

    /// `is_dated_older` follows from times of day, and can therefore only prevent the success of a truncation.
    pub fn decide_truncation(
        &self,
        had_majority: bool,
        is_dated_older: bool,
        retention: Duration,
    ) -> TruncationDecision {
        let age = match self.is_orphaned() {
            true if had_majority || self.is_truncated() => return TruncationDecision::Skip,
            true => self.iterate_ages().min(),
            false => self.get_proven_age(),
        };
        match age {
            Some(age) if age >= retention => TruncationDecision::RaiseHorizon,
            _ if is_dated_older => TruncationDecision::Unproven(age.map(|age| retention - age)),
            _ => TruncationDecision::Skip,
        }
    }
}

/// Returns the delay until a replica next attempts to delete a row of `age`. It doubles while the row is overdue.
pub(crate) fn compute_attempt_delay(age: Duration, retention: Duration) -> Duration {
    age.abs_diff(retention)
}
