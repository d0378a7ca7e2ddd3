//! The time of day according to most of five nodes, so that no single clock dates or deletes replicated data.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use parking_lot::RwLock;
use refquorum_types::{NodeId, QUORUM_SIZE, SEAT_COUNT};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::rpc::{Router, Rpc, RpcResult, Service};
use crate::{NodeContext, Result};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const FIRST_MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct ClusterClock {
    /// The latest one, which the monotonic clock advances.
    measurement: RwLock<Option<(ClockBounds, Instant)>>,
    /// Held by the request that takes the first measurement.
    first_measurement_lock: tokio::sync::Mutex<()>,
}

/// What the clocks showed at the end of a measurement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ClockBounds {
    /// The median clock is between these two.
    min_median: SystemTime,
    max_median: SystemTime,
    /// Three clocks have reached this time.
    confirmed_time: SystemTime,
}

impl ClockBounds {
    /// Each of `ranges` has the earliest and the latest possible time of one clock.
    fn from_ranges(ranges: impl Iterator<Item = (SystemTime, SystemTime)>) -> Option<Self> {
        let (mut min_times, mut max_times): (Vec<_>, Vec<_>) = ranges.unzip();
        min_times.sort_unstable();
        max_times.sort_unstable();
        let count = min_times.len();
        Some(Self {
            confirmed_time: min_times[count.checked_sub(QUORUM_SIZE)?],
            min_median: min_times[(count - 1) / 2],
            max_median: max_times[count / 2],
        })
    }
}

/// Returns the receiver's time of day.
#[derive(Serialize, Deserialize)]
struct ReadClock;

impl Rpc for ReadClock {
    const PATH: &'static str = "/read-clock";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Service = NodeContext;
    type Response = SystemTime;

    async fn execute(self, context: &Arc<NodeContext>, _caller: NodeId) -> RpcResult<SystemTime> {
        Ok(context.get_system_time())
    }
}

impl Service for NodeContext {
    fn get_context(&self) -> &NodeContext {
        self
    }

    fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_rpc::<ReadClock>(self);
    }
}

impl NodeContext {
    /// Returns the time nearest to the local clock that the median clock may show, or `None` before the first
    /// measurement.
    pub(crate) fn get_cluster_time(&self) -> Option<SystemTime> {
        let (bounds, measured_at) = (*self.cluster_clock.measurement.read())?;
        let elapsed = measured_at.elapsed();
        Some(self.get_system_time().clamp(bounds.min_median + elapsed, bounds.max_median + elapsed))
    }

    /// Like [`Self::get_cluster_time`], with the local clock as the default. No deletion may rely on it alone.
    pub fn estimate_cluster_time(&self) -> SystemTime {
        self.get_cluster_time().unwrap_or_else(|| self.get_system_time())
    }

    /// Returns a time that three clocks have reached.
    pub(crate) fn get_confirmed_time(&self) -> SystemTime {
        let measurement = *self.cluster_clock.measurement.read();
        measurement.map_or(SystemTime::UNIX_EPOCH, |(bounds, at)| bounds.confirmed_time + at.elapsed())
    }

    /// Reads the clocks of the first responsive nodes of the map, so that all nodes follow the same ones.
    /// Returns false, and keeps the previous measurement, unless three of them answer.
    pub(crate) async fn measure_clocks(self: &Arc<Self>) -> bool {
        let Some(map) = self.membership.get_map() else { return false };
        let nodes = map.nodes.iter().map(|node| node.id).filter(|node| self.is_node_responsive(*node));
        let nodes: Vec<_> = nodes.take(SEAT_COUNT).collect();
        if nodes.len() < QUORUM_SIZE {
            return false;
        }
        let read_clock = async |node| {
            let sent_at = Instant::now();
            Some((self.call_node(node, ReadClock).await.ok()?, sent_at, Instant::now()))
        };
        let reads: Vec<_> = nodes.into_iter().map(read_clock).collect();
        let (samples, now) = (join_all(reads).await, Instant::now());
        let ranges = samples
            .into_iter()
            .flatten()
            .map(|(time, sent_at, received_at)| (time + (now - received_at), time + (now - sent_at)));
        let Some(bounds) = ClockBounds::from_ranges(ranges) else { return false };
        *self.cluster_clock.measurement.write() = Some((bounds, now));
        true
    }

    /// Like [`Self::get_cluster_time`], but waits for the first measurement, and fails if that does not succeed.
    pub(crate) async fn require_cluster_time(self: &Arc<Self>) -> Result<SystemTime> {
        if let Some(time) = self.get_cluster_time() {
            return Ok(time);
        }
        let wait_for_time = async {
            let _guard = self.cluster_clock.first_measurement_lock.lock().await;
            loop {
                match self.get_cluster_time() {
                    Some(time) => return time,
                    None if self.measure_clocks().await => {}
                    None => tokio::time::sleep(RETRY_INTERVAL).await,
                }
            }
        };
        let result = Box::pin(tokio::time::timeout(FIRST_MEASUREMENT_TIMEOUT, wait_for_time)).await;
        result.map_err(|_| self.build_no_quorum_error("fewer than three nodes have reported their clocks"))
    }

    /// Until this holds, the node must date nothing that is replicated.
    pub(crate) fn has_cluster_time(&self) -> bool {
        self.cluster_clock.measurement.read().is_some()
    }

    pub(crate) async fn run_clock_measurements(self: Arc<Self>) {
        loop {
            let is_measured = self.measure_clocks().await;
            tokio::time::sleep(if is_measured { MEASUREMENT_INTERVAL } else { RETRY_INTERVAL }).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn excludes_a_minority_of_wrong_clocks() {
        let build_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let compute_bounds = |clocks: &[u64]| {
            let ranges = clocks.iter().map(|seconds| (build_time(*seconds), build_time(seconds + 1)));
            ClockBounds::from_ranges(ranges)
                .map(|bounds| [bounds.confirmed_time, bounds.min_median, bounds.max_median])
        };
        for clocks in [&[50, 99, 50][..], &[50, 0, 50, 50], &[99, 50, 50, 50], &[0, 50, 0, 50, 50]] {
            assert_eq!(compute_bounds(clocks), Some([50, 50, 51].map(build_time)), "clocks={clocks:?}");
        }
        assert_eq!(compute_bounds(&[50, 0, 50]), Some([0, 50, 51].map(build_time)));
        assert_eq!(compute_bounds(&[50, 50]), None);
    }
}
