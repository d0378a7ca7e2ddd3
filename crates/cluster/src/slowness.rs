//! Decides whether this node is so much slower than the others of its site that load balancers should avoid it.
//!
//! A node judges itself by the smallest of its recent delays, and reports the largest. Every current report is
//! thus at least its sender's own measure, so the fastest node of a site never finds itself slow.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_types::NodeId;
use tokio::time::Instant;

use crate::{Error, NodeContext, Result};

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The delays of the probes are averaged over periods of at least this length.
const PERIOD_LENGTH: Duration = Duration::from_secs(1);
const PERIOD_COUNT: usize = 3;
/// A report of at most this age covers one of the periods by which its sender now judges itself.
const MAX_REPORT_AGE: Duration = PERIOD_LENGTH.saturating_mul(PERIOD_COUNT as u32 - 1);
/// A slow node's delay exceeds this, and `SLOW_FACTOR` times the median of its site.
const MIN_SLOW_DELAY: Duration = Duration::from_millis(5);
const SLOW_FACTOR: u32 = 4;

pub struct SlownessDetector {
    context: Arc<NodeContext>,
    /// The mean delay of each recent period. It is empty unless probes run.
    delays: Mutex<VecDeque<Duration>>,
    /// The latest report of each peer that can serve, and its arrival.
    reports: Mutex<BTreeMap<NodeId, (Duration, Instant)>>,
}

/// Returns the median of the site if `own_delay` is far above it. At least half of the site is never slow.
fn compare_with_site(own_delay: Duration, peer_delays: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut delays: Vec<_> = peer_delays.chain([own_delay]).collect();
    delays.sort_unstable();
    Some(delays[(delays.len() - 1) / 2]).filter(|median| own_delay > SLOW_FACTOR * *median)
}

impl SlownessDetector {
    pub(crate) fn new(context: Arc<NodeContext>) -> Self {
        Self { context, delays: Mutex::default(), reports: Mutex::default() }
    }

    /// Times `visit_thread` and a sync of the log, as a push needs both. Runs until it is dropped.
    pub async fn run_probes(&self, mut visit_thread: impl AsyncFnMut()) {
        struct DelaysGuard<'a>(&'a Mutex<VecDeque<Duration>>);
        impl Drop for DelaysGuard<'_> {
            fn drop(&mut self) {
                self.0.lock().clear();
            }
        }
        let (storage, _guard) = (&self.context.storage, DelaysGuard(&self.delays));
        loop {
            let (period_start, mut total_delay, mut probe_count) = (Instant::now(), Duration::ZERO, 0);
            while period_start.elapsed() < PERIOD_LENGTH {
                tokio::time::sleep(PROBE_INTERVAL).await;
                let started_at = Instant::now();
                let probe = async {
                    visit_thread().await;
                    storage.wait_until_durable(storage.get_last_position()).await;
                };
                tokio::time::timeout(PERIOD_LENGTH, probe).await.ok();
                (total_delay, probe_count) = (total_delay + started_at.elapsed(), probe_count + 1);
            }
            let mut delays = self.delays.lock();
            delays.push_front(total_delay / probe_count.max(1));
            delays.truncate(PERIOD_COUNT);
        }
    }

    /// Returns `None` while this node could not take the clients of a slow one.
    pub(crate) fn build_report(&self) -> Option<Duration> {
        self.delays.lock().iter().max().copied()
    }

    pub(crate) fn record_report(&self, peer: NodeId, report: Option<Duration>) {
        match report {
            Some(delay) => self.reports.lock().insert(peer, (delay, Instant::now())),
            None => self.reports.lock().remove(&peer),
        };
    }

    /// Fails if this node is slow.
    pub fn check_speed(&self) -> Result<()> {
        let own_delay = self.delays.lock().iter().min().copied().filter(|delay| *delay > MIN_SLOW_DELAY);
        let (Some(own_delay), Some(map)) = (own_delay, self.context.membership.get_map()) else {
            return Ok(());
        };
        let (reports, site) = (self.reports.lock(), &self.context.config.site);
        let peers =
            map.nodes.iter().filter(|node| node.site == *site && self.context.is_node_responsive(node.id));
        let current_reports = peers
            .filter_map(|node| reports.get(&node.id))
            .filter(|(_, time)| time.elapsed() < MAX_REPORT_AGE);
        match compare_with_site(own_delay, current_reports.map(|(delay, _)| *delay)) {
            None => Ok(()),
            Some(median) => Err(Error::Overloaded(format!(
                "this node waits {own_delay:.1?} for its threads and disk, and the others of its site {median:.1?}"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_at_most_half_of_a_site_slow() {
        // Each case has the delays of a site in ms, and the number of slow nodes at their end.
        let cases: [(&[u64], usize); 7] = [
            (&[900], 0),
            (&[1, 900], 1),
            (&[10, 40], 0),
            (&[300, 900], 0),
            (&[1, 900, 900], 0),
            (&[1, 2, 9], 1),
            (&[1, 1, 50, 900], 2),
        ];
        for (delays, expected_count) in cases {
            for (index, own_delay) in delays.iter().enumerate() {
                let peers = delays.iter().enumerate().filter(|(other, _)| *other != index);
                let peer_delays = peers.map(|(_, delay)| Duration::from_millis(*delay));
                let is_slow = compare_with_site(Duration::from_millis(*own_delay), peer_delays).is_some();
                assert_eq!(
                    is_slow,
                    index + expected_count >= delays.len(),
                    "delays={delays:?}, index={index}"
                );
            }
        }
    }
}
