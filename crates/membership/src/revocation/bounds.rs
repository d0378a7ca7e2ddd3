//! Decides which entries may be pruned, without trust in the time of day.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{EXPIRY_MARGIN_SECONDS, RevokedToken};
use crate::token_id::find_deadline;

/// The age loses the duration of each commit that raises it, so few commits do.
const MIN_AGE_STEP: Duration = Duration::from_mins(1);
/// Bounds how much time from before a token's issue counts towards its deadline.
const MAX_AGE_STEP: Duration = Duration::from_mins(10);
/// Covers `MAX_AGE_STEP`, and an issuer whose log is outdated by the remainder.
const DEADLINE_MARGIN_MINUTES: u64 = 60;
const MILLISECONDS_PER_MINUTE: u64 = 60_000;

/// A node has run for `elapsed` since its log reached `age_milliseconds`.
#[derive(Clone, Copy)]
pub struct AgeObservation {
    pub age_milliseconds: u64,
    pub elapsed: Duration,
}

/// Replaces the pruned entries. Each field is a maximum, so two values merge in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PruningBounds {
    /// The running time that the committing nodes have observed. No time of day affects it.
    pub age_milliseconds: u64,
    /// A token with a deadline counts as revoked if it exceeds neither of these two.
    pruned_deadline: u64,
    pruned_expiry_time: u64,
    /// Every token that expires no later counts as revoked.
    pub(super) pruned_until: u64,
}

impl PruningBounds {
    pub(super) fn from_pruned_until(pruned_until: u64) -> Self {
        Self { pruned_until, ..Self::default() }
    }

    pub fn merge_bounds(&mut self, other: Self) {
        self.age_milliseconds = self.age_milliseconds.max(other.age_milliseconds);
        self.pruned_deadline = self.pruned_deadline.max(other.pruned_deadline);
        self.pruned_expiry_time = self.pruned_expiry_time.max(other.pruned_expiry_time);
        self.pruned_until = self.pruned_until.max(other.pruned_until);
    }

    /// Returns the increase of the age in milliseconds.
    pub(super) fn advance_age(&mut self, observation: AgeObservation) -> u64 {
        if observation.elapsed < MIN_AGE_STEP {
            return 0;
        }
        let observed_age =
            observation.age_milliseconds + observation.elapsed.min(MAX_AGE_STEP).as_millis() as u64;
        let step = observed_age.saturating_sub(self.age_milliseconds);
        self.age_milliseconds += step;
        step
    }

    fn get_age_minutes(&self) -> u64 {
        self.age_milliseconds / MILLISECONDS_PER_MINUTE
    }

    /// Returns an age in minutes that the log exceeds only after `ttl` has elapsed, whatever the clocks show.
    pub fn compute_deadline(&self, ttl: Duration) -> u64 {
        self.get_age_minutes() + ttl.as_secs().div_ceil(60) + DEADLINE_MARGIN_MINUTES
    }

    pub(super) fn covers_token(&self, (id, expires_at): RevokedToken) -> bool {
        expires_at <= self.pruned_until
            || (expires_at <= self.pruned_expiry_time
                && find_deadline(id).is_some_and(|deadline| deadline <= self.pruned_deadline))
    }

    /// Covers the token if it has expired by the clocks, which show `now`, and also by its deadline or by
    /// `proven_time`, which the true time has passed.
    pub(super) fn cover_if_expired(&mut self, (id, expires_at): RevokedToken, now: u64, proven_time: u64) {
        let end_time = expires_at.saturating_add(EXPIRY_MARGIN_SECONDS);
        match find_deadline(id) {
            _ if end_time >= now => {}
            Some(deadline) if deadline < self.get_age_minutes() => {
                self.pruned_deadline = self.pruned_deadline.max(deadline);
                self.pruned_expiry_time = self.pruned_expiry_time.max(expires_at);
            }
            _ if end_time < proven_time => self.pruned_until = self.pruned_until.max(expires_at),
            _ => {}
        }
    }
}
