//! Estimates how long each peer takes to answer a proxied ref read. See `journal/replica-selection.md`.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_types::NodeId;
use tokio::time::Instant;

/// A refusal or failure counts as this latency, and no read counts as more.
const MAX_SAMPLE: Duration = Duration::from_millis(100);
/// The weight of one read in the moving average. One outlier thus changes no selection.
const SAMPLE_WEIGHT: f64 = 1.0 / 32.0;
/// The time constant with which the average decays, so that an avoided peer is tried again.
const DECAY_TIME: Duration = Duration::from_secs(2);
/// The delay that each unanswered read adds to the next one.
const QUEUED_READ_DELAY: Duration = Duration::from_micros(40);

#[derive(Default)]
pub(crate) struct PeerLoads(Mutex<HashMap<NodeId, PeerLoad>>);

struct PeerLoad {
    /// As of `updated_at`.
    mean_latency: Duration,
    /// The end of the last read, or the start of a later one that found `pending_count` 0.
    updated_at: Instant,
    pending_count: u32,
}

impl PeerLoad {
    fn get_mean_latency(&self, now: Instant) -> Duration {
        self.mean_latency.mul_f64((-(now - self.updated_at).div_duration_f64(DECAY_TIME)).exp())
    }
}

/// A read in flight. Dropping it records its latency.
pub(crate) struct PendingRead<'a> {
    loads: &'a PeerLoads,
    peer: NodeId,
    started_at: Instant,
    pub has_failed: bool,
}

impl PeerLoads {
    pub fn start_read(&self, peer: NodeId) -> PendingRead<'_> {
        let (now, mut loads) = (Instant::now(), self.0.lock());
        let idle_load = PeerLoad { mean_latency: Duration::ZERO, updated_at: now, pending_count: 0 };
        let load = loads.entry(peer).or_insert(idle_load);
        if load.pending_count == 0 {
            (load.mean_latency, load.updated_at) = (load.get_mean_latency(now), now);
        }
        load.pending_count += 1;
        PendingRead { loads: self, peer, started_at: now, has_failed: false }
    }

    /// Includes the round trip. It is zero for a peer without recent reads, and grows while a peer answers none.
    pub fn estimate_latency(&self, peer: NodeId, now: Instant) -> Duration {
        self.0.lock().get(&peer).map_or(Duration::ZERO, |load| {
            let silence = if load.pending_count > 0 { now - load.updated_at } else { Duration::ZERO };
            load.get_mean_latency(now).max(silence) + QUEUED_READ_DELAY * load.pending_count
        })
    }
}

impl Drop for PendingRead<'_> {
    fn drop(&mut self) {
        let (now, mut loads) = (Instant::now(), self.loads.0.lock());
        let load = loads.get_mut(&self.peer).expect("start_read has inserted the peer");
        let sample = if self.has_failed { MAX_SAMPLE } else { MAX_SAMPLE.min(now - self.started_at) };
        load.mean_latency =
            load.get_mean_latency(now).mul_f64(1.0 - SAMPLE_WEIGHT) + sample.mul_f64(SAMPLE_WEIGHT);
        (load.updated_at, load.pending_count) = (now, load.pending_count - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::{TestNode, wait_until};

    #[tokio::test(start_paused = true)]
    async fn follows_silence_and_refusals_and_then_decays() {
        let (loads, peer) = (PeerLoads::default(), NodeId(1));
        let estimate_milliseconds = || loads.estimate_latency(peer, Instant::now()).as_millis();
        let read = loads.start_read(peer);
        tokio::time::advance(Duration::from_millis(300)).await;
        assert_eq!(estimate_milliseconds(), 300);
        drop(read);
        assert_eq!(estimate_milliseconds(), 3);
        (0..20).for_each(|_| loads.start_read(peer).has_failed = true);
        assert_eq!(estimate_milliseconds(), 48);
        tokio::time::advance(4 * DECAY_TIME).await;
        assert_eq!(estimate_milliseconds(), 0);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn ranks_a_replica_with_a_backlog_last() {
        let nodes = TestNode::start_cluster().await;
        let (context, group) = (&nodes[0].cluster.context, refquorum_types::GroupId(0));
        for peer in nodes[1..].iter().map(|node| node.cluster.context.node_id) {
            let _reads: Vec<_> = (0..50_000).map(|_| context.peer_loads.start_read(peer)).collect();
            wait_until("the loaded peer is last", || context.list_proxy_targets(group).get(3) == Some(&peer))
                .await;
        }
    }
}
