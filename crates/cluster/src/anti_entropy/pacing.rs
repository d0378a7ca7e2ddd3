//! Slows the catch-up of the groups in which the reads of a node's clients are congested.
//!
//! A merge asks every replica of its group, on threads that have priority over the clients. A request for a
//! repository still makes that one catch up at once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_types::{GroupId, NodeId, RepositoryId};
use tokio::time::Instant;

use super::AntiEntropy;
use crate::replica_host::client_reads::CONGESTION_TIME;

/// Between two merges of this node in congested groups, so that a lasting overload does not stop the catch-up.
const MERGE_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct MergePacing {
    /// The time of each peer's last heartbeat, if that reported congested reads.
    congested_peers: Mutex<HashMap<NodeId, Instant>>,
    turn: tokio::sync::Mutex<()>,
}

impl AntiEntropy {
    pub fn record_congestion(&self, peer: NodeId, has_congested_reads: bool) {
        let mut peers = self.pacing.congested_peers.lock();
        if has_congested_reads {
            peers.insert(peer, Instant::now());
        } else {
            peers.remove(&peer);
        }
    }

    fn is_congested(&self, group: GroupId) -> bool {
        let (map, peers) = (self.context.membership.get_map(), self.pacing.congested_peers.lock());
        let mut seats = map.iter().filter_map(|map| map.get_group(group)).flat_map(|group| group.seats);
        self.replicas.has_congested_reads()
            || seats.any(|seat| peers.get(&seat.node).is_some_and(|time| time.elapsed() < CONGESTION_TIME))
    }

    /// Returns false if `repository` has reached `digest` during the wait, as through another peer.
    pub(super) async fn wait_for_merge_turn(
        self: &Arc<Self>,
        repository: &RepositoryId,
        digest: u128,
    ) -> io::Result<bool> {
        if !self.is_congested(repository.group) {
            return Ok(true);
        }
        let _turn = self.pacing.turn.lock().await;
        if !self.is_congested(repository.group) {
            return Ok(true);
        }
        let (replicas, id) = (self.replicas.clone(), repository.clone());
        if self.context.run_blocking(move || replicas.get_local_digest(&id)).await? == digest {
            return Ok(false);
        }
        tokio::time::sleep(MERGE_INTERVAL).await;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use futures_util::future::try_join_all;
    use refquorum_types::{ObjectFormat, RepositoryKey};

    use super::*;
    use crate::test_node::{TestNode, wait_until};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn spaces_merges_only_while_the_reads_of_a_peer_are_congested() {
        const MERGE_COUNT: u8 = 50;
        let nodes = TestNode::start_cluster().await;
        let (anti_entropy, peer) = (&nodes[0].cluster.anti_entropy, nodes[1].cluster.context.node_id);
        let build_id = |index| RepositoryId {
            group: GroupId(0),
            key: RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [index; 12] },
        };
        let is_unpaced = || anti_entropy.wait_for_merge_turn(&build_id(0), 1).now_or_never().is_some();
        assert!(is_unpaced());
        let report_congestion = async {
            loop {
                nodes[2].cluster.repositories.record_read_congestion();
                tokio::time::sleep(MERGE_INTERVAL).await;
            }
        };
        let measure_merges = async {
            wait_until("the heartbeat has arrived", || anti_entropy.is_congested(GroupId(0))).await;
            loop {
                let started_at = Instant::now();
                let merges =
                    (0..MERGE_COUNT).map(|index| anti_entropy.merge_repository(peer, build_id(index), 1));
                // A loaded machine can make the peer unresponsive for a moment.
                if try_join_all(merges).await.is_ok() {
                    return started_at.elapsed();
                }
            }
        };
        let duration = tokio::select! {
            biased;
            () = report_congestion => unreachable!("the reports never end"),
            result = tokio::time::timeout(Duration::from_mins(1), measure_merges) => result.unwrap(),
        };
        assert!(duration >= MERGE_INTERVAL * MERGE_COUNT.into(), "duration={duration:?}");
        wait_until("the congestion has ended", is_unpaced).await;
    }
}
