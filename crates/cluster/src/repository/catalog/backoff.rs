//! Separates the attempts of operations that can fail each other without either taking effect.
//!
//! An operation that fences an entry fails the attempt that wrote it, whose repetition fences the next entry. One of them
//! completes only if the others are idle for a whole attempt, so the delay is a multiple of the duration of an attempt.

use std::time::Duration;

use rand::RngExt;
use tokio::time::{Instant, sleep};

use crate::NodeContext;

/// A single failed swap is common without contention, for example at the entry of a deleted repository.
const UNDELAYED_ATTEMPT_COUNT: u32 = 2;
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// An attempt may have been slow for another reason than its round trips.
const MAX_BACKOFF_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Backoff {
    attempt_count: u32,
    attempt_started_at: Option<Instant>,
}

impl Backoff {
    /// Call it before the first read of each attempt.
    pub async fn delay_attempt(&mut self, context: &NodeContext) {
        self.attempt_count += 1;
        let exponent = self.attempt_count.saturating_sub(UNDELAYED_ATTEMPT_COUNT).min(MAX_BACKOFF_EXPONENT);
        if let Some(started_at) = self.attempt_started_at.filter(|_| exponent > 0) {
            let max_delay = (started_at.elapsed() * (1 << exponent)).min(MAX_BACKOFF_DELAY);
            let delay = max_delay.mul_f64(context.create_generator().random());
            sleep(delay).await;
        }
        self.attempt_started_at = Some(Instant::now());
    }
}
