//! Detects a peer that can send but not receive, which passes every probe.
//!
//! The evidence is the peer's own failure detector, which any received byte resets and a pause does not advance. A peer
//! that is busy or behind a slow link therefore does not count.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_types::NodeId;
use tokio::time::{Instant, sleep};

/// The silence timeout of the transport, after which the peer fails its own requests to this node.
const MIN_ISOLATION_TIME: Duration = Duration::from_secs(1);
const ISOLATION_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The arrival times of the first and the latest of the consecutive heartbeats in which a peer reports isolation.
#[derive(Default)]
pub(crate) struct IsolatedPeers(Mutex<BTreeMap<NodeId, Range<Instant>>>);

impl IsolatedPeers {
    /// `is_isolated` means that `peer` receives neither from this node nor from a majority.
    pub fn record_report(&self, peer: NodeId, is_isolated: bool) {
        let (mut intervals, now) = (self.0.lock(), Instant::now());
        if is_isolated {
            intervals.entry(peer).or_insert(now..now).end = now;
        } else {
            intervals.remove(&peer);
        }
    }

    /// Returns once `peer` has reported isolation for `MIN_ISOLATION_TIME`. Its latest report must follow this call,
    /// because an earlier one may be outdated.
    pub async fn wait_for_isolation(&self, peer: NodeId) {
        let called_at = Instant::now();
        let is_confirmed = |interval: &Range<Instant>| {
            interval.end > called_at && interval.end - interval.start >= MIN_ISOLATION_TIME
        };
        while !self.0.lock().get(&peer).is_some_and(is_confirmed) {
            sleep(ISOLATION_POLL_INTERVAL).await;
        }
    }
}
