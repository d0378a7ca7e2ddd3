//! The one test of a node's health, which judges this node and its peers by the same parts of a heartbeat.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::RwLock;
use refquorum_storage::{DiskSpace, SpaceUse};
use refquorum_types::NodeId;

use super::relays::Connectivity;
use crate::NodeContext;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Why a majority must not depend on a node. A node with several problems has the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HealthProblem {
    #[error("is unreachable")]
    Unreachable,
    #[error("has a stalled disk")]
    StalledDisk,
    #[error("is shutting down")]
    ShuttingDown,
    #[error("has less free space than its reserve")]
    LowDiskSpace,
    #[error("lacks the objects of some refs")]
    MissingObjects,
}

impl HealthProblem {
    /// Returns whether a request to the node may never end. With the other problems, it answers or refuses.
    pub fn blocks_requests(self) -> bool {
        matches!(self, Self::Unreachable | Self::StalledDisk)
    }

    /// With the other problems, the node serves reads and proxies writes.
    pub fn prevents_serving(self) -> bool {
        self.blocks_requests() || self == Self::ShuttingDown
    }
}

#[derive(Clone, Copy)]
pub(crate) struct HealthReport {
    pub has_stalled_disk: bool,
    pub is_shutting_down: bool,
    pub disk_space: DiskSpace,
    pub has_incomplete_replicas: bool,
}

impl HealthReport {
    fn find_problem(self) -> Option<HealthProblem> {
        let conditions = [
            (self.has_stalled_disk, HealthProblem::StalledDisk),
            (self.is_shutting_down, HealthProblem::ShuttingDown),
            (!self.disk_space.has_room(0, SpaceUse::TemporaryFile), HealthProblem::LowDiskSpace),
            (self.has_incomplete_replicas, HealthProblem::MissingObjects),
        ];
        conditions.into_iter().find_map(|(is_present, problem)| is_present.then_some(problem))
    }
}

#[derive(Default)]
pub(crate) struct Health {
    is_shutting_down: AtomicBool,
    peers: RwLock<HashMap<NodeId, PeerHealth>>,
}

/// From the latest heartbeat of a peer.
struct PeerHealth {
    problem: Option<HealthProblem>,
    /// Sorted.
    unresponsive_nodes: Vec<NodeId>,
}

impl NodeContext {
    /// Tells the peers that this node is about to stop.
    pub fn announce_shutdown(&self) {
        self.health.is_shutting_down.store(true, Ordering::Relaxed);
        self.transport.request_heartbeats();
    }

    pub(crate) fn build_health_report(&self) -> HealthReport {
        HealthReport {
            has_stalled_disk: self.has_stalled_disk(),
            is_shutting_down: self.health.is_shutting_down.load(Ordering::Relaxed),
            disk_space: self.storage.get_disk_space(),
            has_incomplete_replicas: self.incomplete_replicas.has_replicas(),
        }
    }

    pub(crate) fn record_health(&self, peer: NodeId, report: HealthReport, connectivity: &Connectivity) {
        let (problem, unresponsive_nodes) = (report.find_problem(), connectivity.unresponsive_nodes.clone());
        self.health.peers.write().insert(peer, PeerHealth { problem, unresponsive_nodes });
    }

    pub fn find_own_health_problem(&self) -> Option<HealthProblem> {
        self.build_health_report().find_problem()
    }

    /// `node` may be this node.
    pub(crate) fn find_health_problem(&self, node: NodeId) -> Option<HealthProblem> {
        if node == self.node_id {
            self.find_own_health_problem()
        } else if self.is_node_responsive(node) {
            self.health.peers.read().get(&node).and_then(|peer| peer.problem)
        } else {
            Some(HealthProblem::Unreachable)
        }
    }

    /// Returns whether a request to `node` can be expected to end.
    pub(crate) fn is_node_available(&self, node: NodeId) -> bool {
        !self.find_health_problem(node).is_some_and(HealthProblem::blocks_requests)
    }

    pub(crate) async fn wait_until_unavailable(&self, node: NodeId) -> HealthProblem {
        loop {
            if let Some(problem) = self.find_health_problem(node).filter(|problem| problem.blocks_requests())
            {
                return problem;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether `target` is responsive according to `source`.
    pub(crate) fn has_link(&self, source: NodeId, target: NodeId) -> bool {
        if source == self.node_id {
            return self.is_node_responsive(target);
        }
        self.health
            .peers
            .read()
            .get(&source)
            .is_some_and(|peer| peer.unresponsive_nodes.binary_search(&target).is_err())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_without_space_is_unhealthy_but_serves() {
        let find_problem = |available_bytes, has_incomplete_replicas| {
            let disk_space = DiskSpace { available_bytes, capacity_bytes: 8000, reserve_bytes: 1000 };
            HealthReport {
                has_stalled_disk: false,
                is_shutting_down: false,
                disk_space,
                has_incomplete_replicas,
            }
            .find_problem()
        };
        let problems = [find_problem(1000, false), find_problem(999, false), find_problem(1000, true)];
        assert_eq!(problems, [None, Some(HealthProblem::LowDiskSpace), Some(HealthProblem::MissingObjects)]);
        assert!(!problems.into_iter().flatten().any(HealthProblem::prevents_serving));
    }
}
