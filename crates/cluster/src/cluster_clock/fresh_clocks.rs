//! Collects the [readings](super::readings) of the peers' clocks: from barrier replies, and on demand.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use parking_lot::Mutex;
use refquorum_placement::ClusterMap;
use refquorum_replication::Sequence;
use refquorum_types::NodeId;
use tokio::sync::{Notify, watch};
use xxhash_rust::xxh3::xxh3_64;

use super::readings::{LocalClock, Microseconds, Reading, Readings, SiteHash, TimeBounds};
use super::{MAX_SITE_CLOCK_COUNT, MEASUREMENT_TIMEOUT, ReadClock, select_clocks};
use crate::NodeContext;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::rpc::Service;

/// Limits the peer requests that any number of clients with expired tokens cause.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(5);
pub(super) const CLOCK_QUERY_JOB: JobSpec = JobSpec::new("clock_query");

#[derive(Default)]
pub(super) struct FreshClocks {
    readings: Mutex<Readings>,
    /// The freshest quorum of `readings`, for a check without the lock. The offset is stored first and loaded last,
    /// so it is at least as fresh as the counter.
    quorum_counter: AtomicU64,
    quorum_offset: AtomicI64,
    query_request: Notify,
    /// The highest counter of a complete query. Each answer to a query notifies the receivers.
    query_progress: watch::Sender<u64>,
}

pub(super) fn convert_to_microseconds(duration: Duration) -> Microseconds {
    duration.as_micros().try_into().unwrap_or(Microseconds::MAX)
}

pub(super) fn convert_to_unix_microseconds(time: SystemTime) -> Microseconds {
    convert_to_microseconds(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

/// Returns a function that hashes the site of a node. If one site holds a majority of the seats, a barrier need not
/// leave it, so each node counts as a site. All groups spread their seats equally well.
fn build_site_hasher(map: &ClusterMap) -> impl Fn(NodeId) -> SiteHash {
    let hash_site = |node: NodeId| map.get_node(node).map_or(node.0, |node| xxh3_64(node.site.as_bytes()));
    let sites = map.groups[0].seats.each_ref().map(|seat| hash_site(seat.node));
    let has_majority = |site| sites.iter().filter(|other| *other == site).count() > MAX_SITE_CLOCK_COUNT;
    let has_majority_site = sites.iter().any(has_majority);
    move |node| if has_majority_site { node.0 } else { hash_site(node) }
}

impl NodeContext {
    /// Records the `time` that `peer` has read after this node allocated `sequence`. Must precede the delivery of the
    /// message that carries it.
    pub(crate) fn record_clock_reading(&self, peer: NodeId, sequence: Sequence, time: SystemTime) {
        let Some([site, local_site]) = self.find_site_hashes([peer, self.node_id]) else { return };
        if sequence.generation != self.peek_sequence().generation {
            return;
        }
        let clocks = &self.cluster_clock.fresh_clocks;
        let offset = convert_to_unix_microseconds(time) - self.get_monotonic_time();
        let mut readings = clocks.readings.lock();
        readings.add_reading(Reading { node: peer, site, counter: sequence.counter, offset });
        if let Some(quorum) = readings.find_freshest_quorum(local_site) {
            clocks.quorum_offset.store(quorum.max_offset, Release);
            clocks.quorum_counter.store(quorum.min_counter, Release);
        }
    }

    fn find_site_hashes<const N: usize>(&self, nodes: [NodeId; N]) -> Option<[SiteHash; N]> {
        let map = self.membership.get_map()?;
        Some(nodes.map(build_site_hasher(&map)))
    }

    fn get_monotonic_time(&self) -> Microseconds {
        convert_to_microseconds(self.started_at.elapsed())
    }

    /// Returns true only if the local clock and two readings with at least `min_counter` precede `time`. Takes no lock.
    pub(super) fn is_quorum_before(&self, min_counter: u64, time: SystemTime) -> bool {
        let clocks = &self.cluster_clock.fresh_clocks;
        clocks.quorum_counter.load(Acquire) >= min_counter
            && clocks.quorum_offset.load(Acquire)
                < convert_to_unix_microseconds(time) - self.get_monotonic_time()
            && self.get_system_time() < time
    }

    /// Raises `min_counter` to that of the latest barrier, which may have followed a suspension during the request.
    pub(super) fn raise_min_counter(&self, min_counter: u64) -> u64 {
        min_counter.max(self.cluster_clock.fresh_clocks.quorum_counter.load(Acquire))
    }

    pub(super) fn compute_time_bounds(&self, min_counter: u64) -> Option<TimeBounds> {
        let [site] = self.find_site_hashes([self.node_id])?;
        let readings = self.cluster_clock.fresh_clocks.readings.lock();
        let time = convert_to_unix_microseconds(self.get_system_time());
        readings
            .compute_bounds(LocalClock { site, time, monotonic_time: self.get_monotonic_time() }, min_counter)
    }

    /// Returns the bounds from the readings with at least `min_counter`. Unless they satisfy `is_sufficient`, it queries
    /// five clocks, and waits until they do, all clocks have answered or [`MEASUREMENT_TIMEOUT`] has elapsed.
    pub(super) async fn query_time_bounds(
        &self,
        min_counter: u64,
        is_sufficient: impl Fn(TimeBounds) -> bool,
    ) -> Option<TimeBounds> {
        let (clocks, min_counter) = (&self.cluster_clock.fresh_clocks, self.raise_min_counter(min_counter));
        let mut bounds = self.compute_time_bounds(min_counter);
        if !bounds.is_some_and(&is_sufficient) {
            let (mut progress, query_counter) =
                (clocks.query_progress.subscribe(), self.peek_sequence().counter);
            clocks.query_request.notify_one();
            let end = progress.wait_for(|complete_counter| {
                bounds = self.compute_time_bounds(min_counter);
                *complete_counter >= query_counter || bounds.is_some_and(&is_sufficient)
            });
            tokio::time::timeout(MEASUREMENT_TIMEOUT, end).await.ok();
        }
        bounds
    }

    /// Queries overlap, so that a paused peer delays no later one.
    pub(super) async fn start_requested_query(self: &Arc<Self>, _: &mut Job) -> JobResult {
        self.cluster_clock.fresh_clocks.query_request.notified().await;
        self.spawn_task(self.clone().query_clocks());
        Ok(NextStep::After(MIN_QUERY_INTERVAL))
    }

    async fn query_clocks(self: Arc<Self>) {
        let (sequence, progress) =
            (self.allocate_sequence(), &self.cluster_clock.fresh_clocks.query_progress);
        let read_clock = async |peer| {
            if let Ok(time) = self.call_node(peer, ReadClock).await {
                self.record_clock_reading(peer, sequence, time);
                progress.send_modify(|_| {});
            }
        };
        let nodes = self.membership.get_map().map(|map| {
            let (nodes, hash_site) = (map.nodes.iter().map(|node| node.id), build_site_hasher(&map));
            select_clocks(
                nodes.filter(|node| self.is_node_responsive(*node)).map(|node| (node, hash_site(node))),
            )
        });
        let peers = nodes.into_iter().flatten().filter(|node| *node != self.node_id);
        let reads: Vec<_> = peers.map(read_clock).collect();
        join_all(reads).await;
        progress.send_modify(|counter| *counter = sequence.counter.max(*counter));
    }
}
