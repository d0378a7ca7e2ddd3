//! Collects the free space and the group sizes of all nodes for the rebalancer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_placement::{ClusterMap, NodeSpace};
use refquorum_types::{GroupId, NodeId};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::MembershipDriver;
use crate::rpc::{Rpc, RpcResult, Service};

/// A scan of the group sizes is reused for this multiple of its duration, which bounds its CPU time.
const SCAN_REUSE_FACTOR: u32 = 50;

/// The result of the last scan, and its expiry.
#[derive(Default)]
pub(super) struct GroupSizeCache(Mutex<Option<(BTreeMap<GroupId, u64>, Instant)>>);

#[derive(Serialize, Deserialize)]
pub(crate) struct DescribeSpace;

/// See [`NodeSpace`].
#[derive(Serialize, Deserialize)]
pub(crate) struct SpaceReport {
    free_bytes: u64,
    group_bytes: BTreeMap<GroupId, u64>,
    intact_groups: BTreeSet<GroupId>,
}

impl Rpc for DescribeSpace {
    const PATH: &'static str = "/describe-space";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Service = MembershipDriver;
    type Response = SpaceReport;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<SpaceReport> {
        // A scan that outlasts the request still fills the cache.
        let group_bytes = driver.context.spawn_task(driver.clone().read_group_sizes()).await?;
        let (view, space) = (driver.context.membership.get_view(), driver.context.storage.get_disk_space());
        let is_intact =
            |group: &GroupId| view.state.get_mergeable_occupancy(*group).is_some_and(|own| own.is_intact());
        Ok(SpaceReport {
            free_bytes: space.available_bytes.saturating_sub(space.reserve_bytes),
            group_bytes,
            intact_groups: view.state.occupancies.keys().copied().filter(is_intact).collect(),
        })
    }
}

impl MembershipDriver {
    /// Omits the nodes that do not answer.
    pub(super) async fn collect_spaces(self: &Arc<Self>, map: &ClusterMap) -> BTreeMap<NodeId, NodeSpace> {
        let nodes = map.nodes.iter().map(|node| node.id).filter(|node| self.context.is_node_available(*node));
        let requests = nodes.map(|node| async move {
            let SpaceReport { free_bytes, group_bytes, intact_groups } =
                self.call_node(node, DescribeSpace).await.ok()?;
            Some((node, NodeSpace { free_bytes, group_bytes, intact_groups }))
        });
        join_all(requests).await.into_iter().flatten().collect()
    }

    async fn read_group_sizes(self: Arc<Self>) -> std::io::Result<BTreeMap<GroupId, u64>> {
        let mut cache = self.group_size_cache.0.lock().await;
        let (storage, started_at) = (self.context.storage.clone(), Instant::now());
        if let Some((sizes, _)) = cache.as_ref().filter(|(_, expires_at)| *expires_at > started_at) {
            return Ok(sizes.clone());
        }
        let sizes = self.context.run_blocking(move || storage.compute_group_sizes()).await?;
        *cache = Some((sizes.clone(), started_at + started_at.elapsed() * SCAN_REUSE_FACTOR));
        Ok(sizes)
    }
}
