//! The time of day according to most of five nodes, so that no single clock dates or deletes replicated data.

mod estimated_expiry;
mod fresh_clocks;
mod readings;
mod stored_time;
mod token_expiry;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use parking_lot::RwLock;
use refquorum_storage::Storage;
use refquorum_types::{NodeId, QUORUM_SIZE, SEAT_COUNT};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use self::fresh_clocks::FreshClocks;
use self::stored_time::MEASURED_TIME_KEY;
pub use self::token_expiry::ExpiryRule;
use crate::context::read_metadata;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::rpc::{Router, Rpc, RpcResult, Service};
use crate::{NodeContext, Result};

const MAX_SITE_CLOCK_COUNT: usize = 2;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Limits the wait of a request for a measurement.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A larger jump of the local clock may be a suspension, which the peers do not reveal if they were suspended too.
const MAX_IGNORED_JUMP: Duration = Duration::from_secs(1);
const CLOCK_MEASUREMENT_JOB: JobSpec = JobSpec::new("clock_measurement");

#[derive(Default)]
pub(crate) struct ClusterClock {
    /// The latest one, which the monotonic clock advances.
    measurement: RwLock<Option<(ClockBounds, Instant)>>,
    /// Both local clocks at the start of `measurement`. Locked before the other fields.
    measurement_start: RwLock<Option<(SystemTime, Instant)>>,
    /// Held by a request that takes a measurement.
    measurement_lock: tokio::sync::Mutex<()>,
    peer_times: RwLock<PeerClocks>,
    fresh_clocks: FreshClocks,
    stored_time: RwLock<Option<SystemTime>>,
}

impl ClusterClock {
    pub fn load_stored(storage: &Storage) -> io::Result<Self> {
        let stored_time = read_metadata(storage, MEASURED_TIME_KEY)?;
        Ok(Self { stored_time: RwLock::new(stored_time), ..Self::default() })
    }
}

/// The cluster times that one peer has sent, each less the monotonic time since the start of this node. Such a time
/// is constant until the peer's cluster time changes or this node is suspended.
#[derive(Clone, Copy, Default)]
struct PeerClock {
    /// The highest since the latest measurement, and that of the interval before it, because a suspension may have
    /// interrupted that measurement.
    recent_times: [Option<SystemTime>; 2],
    /// A time that a later measurement has refuted, and its error.
    outdated_time: Option<(SystemTime, Duration)>,
}

impl PeerClock {
    /// Subtracts the error of `outdated_time`, unless `time` is nearer to the measurement: then the peer has corrected it.
    fn correct_time(&self, time: SystemTime) -> SystemTime {
        match self.outdated_time {
            Some((outdated_time, error)) if time > outdated_time - error / 2 => time - error,
            _ => time,
        }
    }
}

#[derive(Clone, Default)]
struct PeerClocks {
    clocks: BTreeMap<NodeId, PeerClock>,
    /// Aggregates the corrected `recent_times` of `clocks`.
    corrected_times: PeerTimes,
}

impl PeerClocks {
    fn add_time(&mut self, time: SystemTime, sender: NodeId) {
        let clock = self.clocks.entry(sender).or_default();
        clock.recent_times[0] = clock.recent_times[0].max(Some(time));
        self.corrected_times = self.corrected_times.add_time(clock.correct_time(time), sender);
    }

    /// Starts the interval after a measurement in which three clocks have not exceeded `max_time`. `snapshot` precedes
    /// that measurement, so no suspension explains a higher time in it.
    fn start_interval(&mut self, snapshot: &Self, max_time: SystemTime) {
        self.corrected_times = PeerTimes::default();
        for (node, clock) in &mut self.clocks {
            clock.outdated_time = snapshot.clocks.get(node).and_then(|old_clock| {
                let [latest, previous] = old_clock.recent_times;
                let time = latest.or(previous).or(old_clock.outdated_time.map(|(time, _)| time))?;
                Some((time, time.duration_since(max_time).ok()?))
            });
            clock.recent_times = [None, clock.recent_times[0]];
            if let Some(time) = clock.recent_times[1] {
                self.corrected_times = self.corrected_times.add_time(clock.correct_time(time), *node);
            }
        }
    }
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
    /// Three clocks have not exceeded this time.
    max_time: SystemTime,
    /// Equals `max_median`, except that it limits the earlier of the two middle clocks of four.
    max_lower_median: SystemTime,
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
            max_time: max_times[QUORUM_SIZE - 1],
            max_lower_median: max_times[(count - 1) / 2],
            announced_time: previous_time
                .map_or(confirmed_time, |time| time.min(min_median).max(confirmed_time)),
        })
    }
}

/// Selects up to five of `nodes`, each with its site. The nodes of a site may share a time server, so it has at most
/// [`MAX_SITE_CLOCK_COUNT`] unless that leaves too few for a measurement.
fn select_clocks(nodes: impl Iterator<Item = (NodeId, impl Ord)>) -> Vec<NodeId> {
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
            self.cluster_clock.peer_times.write().add_time(start_time, sender);
        }
    }

    /// Returns the time that this node sends to its peers. It is at most the earliest that the median clock may show.
    pub(crate) fn get_min_cluster_time(&self) -> Option<SystemTime> {
        self.cluster_clock.measurement.read().map(|(bounds, at)| bounds.announced_time + at.elapsed())
    }

    /// Returns how much more the local clock has advanced than the monotonic one since the latest measurement started.
    fn get_clock_jump(&self) -> Duration {
        let Some((start_time, started_at)) = *self.cluster_clock.measurement_start.read() else {
            return Duration::ZERO;
        };
        self.get_system_time().duration_since(start_time + started_at.elapsed()).unwrap_or_default()
    }

    /// Returns whether the local clock has fallen behind the monotonic one since the latest measurement started.
    fn has_clock_jumped_back(&self) -> bool {
        let start = *self.cluster_clock.measurement_start.read();
        start.is_some_and(|(time, started_at)| {
            time + started_at.elapsed() > self.get_system_time() + MAX_IGNORED_JUMP
        })
    }

    /// Returns the cluster time, with the local clock as the default, or a later one that two peers have sent.
    /// After a barrier, it therefore includes a suspension that the monotonic clock has missed.
    pub(crate) fn estimate_cluster_time(&self) -> SystemTime {
        let peer_time = self.cluster_clock.peer_times.read().corrected_times.confirmed;
        let own_time = self.get_cluster_time().unwrap_or_else(|| self.get_system_time());
        peer_time.map_or(own_time, |start_time| own_time.max(start_time + self.started_at.elapsed()))
    }

    /// Until this holds, the node must date nothing that is replicated in cluster version 6.
    pub(crate) fn has_cluster_time(&self) -> bool {
        self.cluster_clock.measurement.read().is_some()
    }

    /// Returns a time that three clocks have reached.
    pub(crate) fn get_confirmed_time(&self) -> SystemTime {
        let measurement = *self.cluster_clock.measurement.read();
        measurement.map_or(SystemTime::UNIX_EPOCH, |(bounds, at)| bounds.confirmed_time + at.elapsed())
    }

    /// Returns the first responsive nodes of each site, so that all nodes follow the same clocks.
    fn select_responsive_clocks(&self) -> Vec<NodeId> {
        let Some(map) = self.membership.get_map() else { return Vec::new() };
        let nodes = map.nodes.iter().filter(|node| self.is_node_responsive(node.id));
        select_clocks(nodes.map(|node| (node.id, node.site.as_str())))
    }

    /// Reads the clocks of [`Self::select_responsive_clocks`].
    /// Returns false, and keeps the previous measurement, unless three of them answer.
    pub(crate) async fn measure_clocks(self: &Arc<Self>) -> bool {
        let nodes = self.select_responsive_clocks();
        if nodes.len() < QUORUM_SIZE {
            return false;
        }
        let snapshot = self.cluster_clock.peer_times.read().clone();
        let (start_time, started_at) = (self.get_system_time(), Instant::now());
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
        let mut measurement_start = self.cluster_clock.measurement_start.write();
        // Of concurrent measurements, the one that has started last is the most current.
        if measurement_start.is_none_or(|(_, at)| at <= started_at) {
            *measurement_start = Some((start_time, started_at));
            *self.cluster_clock.measurement.write() = Some((bounds, now));
            let max_time = bounds.max_time - (now - self.started_at);
            self.cluster_clock.peer_times.write().start_interval(&snapshot, max_time);
            self.update_stored_time(bounds.confirmed_time);
        }
        true
    }

    /// Like [`Self::get_cluster_time`], but waits for the first measurement after a start or a jump of the local clock,
    /// and fails if that does not succeed.
    pub(crate) async fn require_cluster_time(self: &Arc<Self>) -> Result<SystemTime> {
        if self.get_clock_jump() > MAX_IGNORED_JUMP {
            return self.require_new_measurement().await;
        }
        if let Some(time) = self.get_cluster_time() {
            return Ok(time);
        }
        self.wait_for_measurement(self.started_at).await
    }

    /// Like [`Self::require_cluster_time`], but waits for a measurement that starts after the call.
    pub async fn require_new_measurement(self: &Arc<Self>) -> Result<SystemTime> {
        self.wait_for_measurement(Instant::now()).await
    }

    async fn wait_for_measurement(self: &Arc<Self>, min_start: Instant) -> Result<SystemTime> {
        let wait_for_time = async {
            let _guard = self.cluster_clock.measurement_lock.lock().await;
            loop {
                let is_current =
                    self.cluster_clock.measurement_start.read().is_some_and(|(_, at)| at >= min_start);
                match self.get_cluster_time().filter(|_| is_current) {
                    Some(time) => return time,
                    None if self.measure_clocks().await => {}
                    None => tokio::time::sleep(RETRY_INTERVAL).await,
                }
            }
        };
        let result = Box::pin(tokio::time::timeout(MEASUREMENT_TIMEOUT, wait_for_time)).await;
        result.map_err(|_| self.build_no_quorum_error("fewer than three nodes have reported their clocks"))
    }

    /// Waits until the local clock jumps, or the selection changes to five clocks. A change to four is ignored, because
    /// two wrong clocks of four could replace a correct median of three.
    async fn wait_for_clock_change(&self, mut previous_nodes: Vec<NodeId>) {
        loop {
            tokio::time::sleep(RETRY_INTERVAL).await;
            let nodes = self.select_responsive_clocks();
            if (nodes.len() == SEAT_COUNT && nodes != previous_nodes)
                || self.get_clock_jump() > MAX_IGNORED_JUMP
                || self.has_clock_jumped_back()
            {
                return;
            }
            previous_nodes = nodes;
        }
    }

    async fn refresh_cluster_time(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let nodes = self.select_responsive_clocks();
        let interval = if self.measure_clocks().await { MEASUREMENT_INTERVAL } else { RETRY_INTERVAL };
        tokio::time::timeout(interval, self.wait_for_clock_change(nodes)).await.ok();
        Ok(NextStep::Immediately)
    }
}

pub(crate) fn start_jobs(context: &Arc<NodeContext>) {
    context.spawn_job(CLOCK_MEASUREMENT_JOB, context, NodeContext::refresh_cluster_time);
    context.spawn_job(fresh_clocks::CLOCK_QUERY_JOB, context, NodeContext::start_requested_query);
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
        let bounds = ClockBounds::from_ranges([(past, past); QUORUM_SIZE].into_iter(), None).unwrap();
        *clock.measurement.write() = Some((bounds, Instant::now()));
        *clock.peer_times.write() = Default::default();
        let repository =
            nodes[0].cluster.repositories.open_repository(replicas[0].get_name(), 0).await.unwrap();
        let deletion = RefUpdate { name: name.clone(), old_oid: Some(oid), new_oid: None };
        assert_eq!(
            repository.update_refs(&TestNode::build_writer(), &[deletion], true, None).await.unwrap(),
            [Ok(())]
        );
        let time = replicas[1].list_history(&name, None, 1).await.unwrap().changes[0].time;
        let context = &nodes[0].cluster.context;
        for time in [time, context.estimate_cluster_time()] {
            assert!(time >= start_time - Duration::from_mins(1), "time={time:?}, start_time={start_time:?}");
        }
    }

    #[test]
    fn detects_a_suspension_through_peers_with_an_outdated_time() {
        let build_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let add_times = |clocks: &mut PeerClocks, seconds| {
            [1, 2].into_iter().for_each(|sender| clocks.add_time(build_time(seconds), NodeId(sender)));
        };
        // The measured time is 1000, and a suspension adds 20 to the times of the peers.
        for (before, during, after, expected) in [
            (1000, 1000, 1020, 1020),
            (1000, 1020, 1000, 1020),
            (9000, 9000, 9000, 1000),
            (9000, 9000, 9020, 1020),
            (9000, 9020, 9000, 1020),
            (9000, 9000, 1020, 1020),
        ] {
            for silent_interval_count in [0, 3] {
                let mut clocks = PeerClocks::default();
                add_times(&mut clocks, before);
                for _ in 0..silent_interval_count {
                    clocks.start_interval(&clocks.clone(), build_time(1000));
                }
                let snapshot = clocks.clone();
                add_times(&mut clocks, during);
                clocks.start_interval(&snapshot, build_time(1000));
                add_times(&mut clocks, after);
                assert_eq!(
                    clocks.corrected_times.confirmed,
                    Some(build_time(expected)),
                    "before={before}, during={during}, after={after}, silent_interval_count={silent_interval_count}"
                );
            }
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
