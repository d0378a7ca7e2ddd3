//! The durations of the stages of a small push.

use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(crate) enum PushStage {
    /// The read of the advertised refs.
    Advertisement,
    /// The wait for the ref's turn and for capacity.
    Admission,
    Validation,
    /// From the proposal to its outcome.
    Commit,
}

/// A label and a histogram for each [`PushStage`], in that order.
#[derive(Debug)]
pub(crate) struct StageDurations(pub [(&'static str, Histogram); 4]);

impl Default for StageDurations {
    fn default() -> Self {
        let labels = ["advertisement", "admission", "validation", "commit"];
        Self(labels.map(|label| (label, Histogram::new(exponential_buckets(0.000_125, 2.0, 14)))))
    }
}

impl StageDurations {
    pub fn record_stage(&self, stage: PushStage, started_at: Instant) {
        self.0[stage as usize].1.observe(started_at.elapsed().as_secs_f64());
    }
}
