//! The time of day according to most of five nodes, so that no single clock dates or deletes replicated data.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use parking_lot::RwLock;
use refquorum_types::{NodeId, QUORUM_SIZE, SEAT_COUNT};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::rpc::{Router, Rpc, RpcResult, Service};
use crate::{NodeContext, Result};

const MAX_SITE_CLOCK_COUNT: usize = 2;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const FIRST_MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct ClusterClock {
    /// The latest one, which the monotonic clock advances.
    measurement: RwLock<Option<(ClockBounds, Instant)>>,
    /// Held by the request that takes the first measurement.
    first_measurement_lock: tokio::sync::Mutex<()>,
    /// Those since the latest measurement, and those of the interval before it, because a suspension may have
    /// interrupted that measurement.
    peer_times: RwLock<[PeerTimes; 2]>,
}

/// The highest cluster times that peers have sent, each less the monotonic time since the start of this node.
#[derive(Clone, Copy, Default)]
struct PeerTimes {
    highest: Option<(SystemTime, NodeId)>,
    /// The highest that two peers have reached.
    confirmed: Option<SystemTime>,
}

impl PeerTimes {
    fn add_time(self, time: SystemTime, sender: NodeId) -> Self {
        let other_time = self.highest.filter(|(_, node)| *node != sender).map(|(other, _)| other.min(time));
        Self { highest: self.highest.max(Some((time, sender))), confirmed: self.confirmed.max(other_time) }
    }
}

/// What the clocks showed at the end of a measurement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ClockBounds {
    /// The median clock is between these two.
    min_median: SystemTime,
    max_median: SystemTime,
    /// Three clocks have reached this time.
    confirmed_time: SystemTime,
    /// The time for the peers, from `confirmed_time` to `min_median`. Those differ only if three clocks have answered.
    announced_time: SystemTime,
}

impl ClockBounds {
    /// Each of `ranges` has the earliest and the latest possible time of one clock. Three clocks do not tell whether
    /// two are ahead or one is behind, so `announced_time` stays as near to `previous_time` as they allow.
    fn from_ranges(
        ranges: impl Iterator<Item = (SystemTime, SystemTime)>,
        previous_time: Option<SystemTime>,
    ) -> Option<Self> {
        let (mut min_times, mut max_times): (Vec<_>, Vec<_>) = ranges.unzip();
        min_times.sort_unstable();
        max_times.sort_unstable();
        let count = min_times.len();
        let confirmed_time = min_times[count.checked_sub(QUORUM_SIZE)?];
        let min_median = min_times[(count - 1) / 2];
        Some(Self {
            confirmed_time,
            min_median,
            max_median: max_times[count / 2],
            announced_time: previous_time
                .map_or(confirmed_time, |time| time.min(min_median).max(confirmed_time)),
        })
    }
}

/// Selects up to five of `nodes`, each with its site. The nodes of a site may share a time server, so it has at most
/// [`MAX_SITE_CLOCK_COUNT`] unless that leaves too few for a measurement.
fn select_clocks<'a>(nodes: impl Iterator<Item = (NodeId, &'a str)>) -> Vec<NodeId> {
    let mut site_counts = BTreeMap::new();
    let rank_node =
        |(node, site)| (*site_counts.entry(site).and_modify(|count| *count += 1).or_insert(1), node);
    let mut ranked_nodes: Vec<_> = nodes.map(rank_node).collect();
    ranked_nodes.sort_by_key(|(rank, _)| *rank);
    let count = ranked_nodes.partition_point(|(rank, _)| *rank <= MAX_SITE_CLOCK_COUNT);
    let count = if count < QUORUM_SIZE { SEAT_COUNT } else { count.min(SEAT_COUNT) };
    ranked_nodes.into_iter().take(count).map(|(_, node)| node).collect()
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

    /// Records the cluster time in a heartbeat or a protocol message. Must precede the delivery of the message.
    pub(crate) fn observe_peer_time(&self, sender: NodeId, time: Option<SystemTime>) {
        if let Some(start_time) = time.and_then(|time| time.checked_sub(self.started_at.elapsed())) {
            let [latest, _] = &mut *self.cluster_clock.peer_times.write();
            *latest = latest.add_time(start_time, sender);
        }
    }

    /// Returns the time that this node sends to its peers. It is at most the earliest that the median clock may show.
    pub(crate) fn get_min_cluster_time(&self) -> Option<SystemTime> {
        self.cluster_clock.measurement.read().map(|(bounds, at)| bounds.announced_time + at.elapsed())
    }

    /// Returns the cluster time, with the local clock as the default, or a later one that both the local clock and two
    /// peers have reached, as after a suspension. Two peers with wrong clocks therefore expire no token.
    pub fn get_token_time(&self) -> SystemTime {
        let local_time = self.get_system_time();
        match self.get_cluster_time() {
            Some(time) if time < local_time => self.estimate_cluster_time().min(local_time),
            time => time.unwrap_or(local_time),
        }
    }

    /// Returns the cluster time, with the local clock as the default, or a later one that two peers have sent.
    /// After a barrier, it therefore includes a suspension that the monotonic clock has missed.
    pub(crate) fn estimate_cluster_time(&self) -> SystemTime {
        let [latest, previous] = self.cluster_clock.peer_times.read().map(|times| times.confirmed);
        let own_time = self.get_cluster_time().unwrap_or_else(|| self.get_system_time());
        latest
            .max(previous)
            .map_or(own_time, |start_time| own_time.max(start_time + self.started_at.elapsed()))
    }

    /// Returns a time that three clocks have reached.
    pub(crate) fn get_confirmed_time(&self) -> SystemTime {
        let measurement = *self.cluster_clock.measurement.read();
        measurement.map_or(SystemTime::UNIX_EPOCH, |(bounds, at)| bounds.confirmed_time + at.elapsed())
    }

    /// Reads the clocks of the first responsive nodes of each site, so that all nodes follow the same ones.
    /// Returns false, and keeps the previous measurement, unless three of them answer.
    pub(crate) async fn measure_clocks(self: &Arc<Self>) -> bool {
        let Some(map) = self.membership.get_map() else { return false };
        let nodes = map.nodes.iter().filter(|node| self.is_node_responsive(node.id));
        let nodes = select_clocks(nodes.map(|node| (node.id, node.site.as_str())));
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
        let previous_time =
            self.cluster_clock.measurement.read().map(|(bounds, at)| bounds.announced_time + (now - at));
        let Some(bounds) = ClockBounds::from_ranges(ranges, previous_time) else { return false };
        *self.cluster_clock.measurement.write() = Some((bounds, now));
        let [latest, previous] = &mut *self.cluster_clock.peer_times.write();
        *previous = std::mem::take(latest);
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

    /// Like [`Self::get_confirmed_time`], but waits as [`Self::require_cluster_time`] does.
    pub(crate) async fn require_confirmed_time(self: &Arc<Self>) -> Result<SystemTime> {
        self.require_cluster_time().await.map(|_| self.get_confirmed_time())
    }

    /// Until this holds, the node must date nothing that is replicated, and reject no token as expired.
    pub fn has_cluster_time(&self) -> bool {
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
    use refquorum_types::RefName;

    use super::*;
    use crate::RefUpdate;
    use crate::test_network::{PendingFailures, start_faulty_node};
    use crate::test_node::{TestNode, push_blob_to_ref};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn dates_a_change_by_the_peers_after_a_suspension_of_its_coordinator() {
        let failures = PendingFailures::default();
        let nodes =
            TestNode::start_cluster_with(async |config| start_faulty_node(config, failures.clone()).await)
                .await;
        let (replicas, name) =
            (TestNode::create_repository(&nodes).await, RefName::from_trusted("refs/tags/a"));
        let oid = push_blob_to_ref(&replicas[0], name.clone(), 16).await.unwrap();
        for node in &nodes {
            node.cluster.context.require_cluster_time().await.unwrap();
        }

        failures.lock().extend([ReadClock::PATH; 10_000]);
        let (clock, start_time) =
            (&nodes[0].cluster.context.cluster_clock, nodes[1].cluster.context.get_system_time());
        let past = start_time - Duration::from_hours(1);
        let bounds =
            ClockBounds { min_median: past, max_median: past, confirmed_time: past, announced_time: past };
        *clock.measurement.write() = Some((bounds, Instant::now()));
        *clock.peer_times.write() = Default::default();
        let repository =
            nodes[0].cluster.repositories.open_repository(replicas[0].get_name(), 0).await.unwrap();
        let deletion = RefUpdate { name: name.clone(), old_oid: Some(oid), new_oid: None };
        assert_eq!(repository.update_refs(&[deletion], true, None).await.unwrap(), [Ok(())]);
        let time = replicas[1].list_history(&name, None, 1).await.unwrap().changes[0].time;
        let context = &nodes[0].cluster.context;
        for time in [time, context.estimate_cluster_time(), context.get_token_time()] {
            assert!(time >= start_time - Duration::from_mins(1), "time={time:?}, start_time={start_time:?}");
        }
    }

    #[test]
    fn selects_two_clocks_per_site_unless_that_leaves_too_few() {
        for (sites, expected) in [
            ("e e e f f w w w", &[0, 3, 5, 1, 4][..]),
            ("e e e w w w", &[0, 3, 1, 4]),
            ("e e e e e e", &[0, 1, 2, 3, 4]),
        ] {
            let actual = select_clocks((0..).map(NodeId).zip(sites.split(' ')));
            assert_eq!(actual, Vec::from_iter(expected.iter().copied().map(NodeId)), "sites={sites}");
        }
    }

    #[test]
    fn confirms_only_a_time_that_two_peers_have_reached() {
        let build_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let mut times = PeerTimes::default();
        for (seconds, sender, expected) in
            [(90, 1, None), (99, 1, None), (50, 2, Some(50)), (99, 1, Some(50)), (100, 3, Some(99))]
        {
            times = times.add_time(build_time(seconds), NodeId(sender));
            assert_eq!(times.confirmed, expected.map(build_time), "seconds={seconds}, sender={sender}");
        }
    }

    #[test]
    fn announces_neither_two_clocks_that_are_ahead_nor_one_that_falls_behind() {
        let build_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        for (clocks, previous, expected) in [
            (&[50, 99, 99][..], None, 50),
            (&[50, 99, 99], Some(50), 50),
            (&[0, 50, 50], Some(50), 50),
            (&[50, 50, 50], Some(0), 50),
            (&[50, 50, 99], Some(99), 50),
            (&[50, 50, 99, 99], Some(99), 50),
            (&[0, 0, 50, 50, 50], Some(0), 50),
        ] {
            let ranges = clocks.iter().map(|seconds| (build_time(*seconds), build_time(seconds + 1)));
            let bounds = ClockBounds::from_ranges(ranges, previous.map(build_time)).unwrap();
            assert_eq!(
                bounds.announced_time,
                build_time(expected),
                "clocks={clocks:?}, previous={previous:?}"
            );
        }
    }

    #[test]
    fn excludes_a_minority_of_wrong_clocks() {
        let build_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let compute_bounds = |clocks: &[u64]| {
            let ranges = clocks.iter().map(|seconds| (build_time(*seconds), build_time(seconds + 1)));
            ClockBounds::from_ranges(ranges, None)
                .map(|bounds| [bounds.confirmed_time, bounds.min_median, bounds.max_median])
        };
        for clocks in [&[50, 99, 50][..], &[50, 0, 50, 50], &[99, 50, 50, 50], &[0, 50, 0, 50, 50]] {
            assert_eq!(compute_bounds(clocks), Some([50, 50, 51].map(build_time)), "clocks={clocks:?}");
        }
        assert_eq!(compute_bounds(&[50, 0, 50]), Some([0, 50, 51].map(build_time)));
        assert_eq!(compute_bounds(&[50, 50]), None);
    }
}
