//! Collects the load and the size of the groups from all nodes, for the rebalancer and for operators.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_placement::{ClusterMap, GroupUsage, NodeCapacity, SUSTAINED_SAMPLE_COUNT, UsageFilter};
use refquorum_types::{GroupId, NodeId, SEAT_COUNT};
use serde::{Deserialize, Serialize};

use super::MembershipDriver;
use super::load_meter::{RepositoryLoad, RequestLoad, sort_loads};
use crate::Result;
use crate::rpc::{Rpc, RpcResult, Service};

/// The number of repositories that each node reports to an operator, and that the operator gets.
const BUSIEST_REPOSITORY_COUNT: usize = 100;
/// The sizes of the groups are summed again once the node's data has changed by this fraction.
const SIZE_CHANGE_DIVISOR: u64 = 100;

pub(super) fn get_poll_interval(rebalancing_delay: Duration) -> Duration {
    rebalancing_delay / SUSTAINED_SAMPLE_COUNT as u32
}

/// The sizes of a node's groups, with the size of its data files at that time.
#[derive(Default)]
pub(super) struct GroupSizes {
    data_bytes: u64,
    sizes: BTreeMap<GroupId, u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MeasureUsage;

impl Rpc for MeasureUsage {
    const PATH: &'static str = "/measure-usage";
    type Service = MembershipDriver;
    /// Has the groups in which the node votes.
    type Response = (NodeCapacity, BTreeMap<GroupId, GroupUsage>);

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let own_driver = driver.clone();
        Ok(driver.context.run_blocking(move || own_driver.measure_usage()).await?)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListLoads;

impl Rpc for ListLoads {
    const PATH: &'static str = "/list-loads";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Service = MembershipDriver;
    type Response = Vec<RepositoryLoad>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        Ok(driver.context.load_meter.list_loads().into_iter().take(BUSIEST_REPOSITORY_COUNT).collect())
    }
}

#[derive(Debug, Serialize)]
pub struct LoadReport {
    /// Highest CPU time first.
    pub repositories: Vec<BusyRepository>,
    /// The nodes whose requests are missing from the sums.
    pub unreachable_nodes: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct BusyRepository {
    pub name: String,
    /// CPU seconds per second in the handlers of its requests, on all replicas together.
    pub cpu_cores: f64,
    pub requests_per_second: u64,
    pub group: u32,
    /// The number of ordinary groups as which the rebalancer counts the group.
    pub group_weight: f64,
    pub nodes: Vec<String>,
}

impl MembershipDriver {
    fn measure_usage(&self) -> std::io::Result<(NodeCapacity, BTreeMap<GroupId, GroupUsage>)> {
        let (context, storage) = (&self.context, &self.context.storage);
        let data_bytes = storage.get_statistics().data_bytes;
        let mut known = std::mem::take(&mut *self.group_sizes.lock());
        if data_bytes.abs_diff(known.data_bytes) > known.data_bytes / SIZE_CHANGE_DIVISOR {
            known = GroupSizes { data_bytes, sizes: BTreeMap::new() };
        }
        let (mut groups, voting_groups) = (BTreeMap::new(), context.membership.list_voting_groups());
        for (group, _) in voting_groups {
            let stored_bytes =
                known.sizes.get(&group).map_or_else(|| storage.sum_stored_bytes(group), |size| Ok(*size))?;
            groups.insert(group, GroupUsage { cpu_microseconds: 0, stored_bytes });
        }
        known.sizes = groups.iter().map(|(group, usage)| (*group, usage.stored_bytes)).collect();
        *self.group_sizes.lock() = known;
        for ((_, group), load) in context.load_meter.list_loads() {
            groups.entry(group).and_modify(|usage| usage.cpu_microseconds += load.cpu_microseconds);
        }
        let capacity = NodeCapacity {
            core_count: context.config.worker_threads as u32,
            disk_bytes: data_bytes + storage.get_disk_space().available_bytes,
        };
        Ok((capacity, groups))
    }

    /// Returns the response of each node of `map`, or `None` for one that does not answer.
    async fn call_all_nodes<R: Rpc<Service = Self> + Sync>(
        self: &Arc<Self>,
        map: &ClusterMap,
        create_request: impl Fn() -> R,
    ) -> Vec<(NodeId, Option<R::Response>)> {
        let call_node = |node| {
            let request = self.context.is_node_responsive(node).then(&create_request);
            async move { (node, async { self.call_node(node, request?).await.ok() }.await) }
        };
        join_all(map.nodes.iter().map(|node| call_node(node.id))).await
    }

    /// Records the usage in the map whenever that has become inaccurate. The seats then follow it.
    pub(super) async fn run_usage_polls(self: Arc<Self>) {
        let mut filter = None;
        loop {
            tokio::time::sleep(get_poll_interval(self.context.config.rebalancing_delay)).await;
            let view = self.context.membership.view.load_full();
            // With five nodes, no seat can move.
            let Some(map) =
                view.state.map.clone().filter(|map| map.nodes.len() > SEAT_COUNT && self.is_planner(&view))
            else {
                filter = None;
                continue;
            };
            let (mut groups, mut nodes) = (BTreeMap::<_, GroupUsage>::new(), BTreeMap::new());
            for (node, response) in self.call_all_nodes(&map, || MeasureUsage).await {
                let Some((capacity, node_groups)) = response else { continue };
                nodes.insert(node, capacity);
                for (group, usage) in node_groups {
                    let total = groups.entry(group).or_default();
                    total.cpu_microseconds += usage.cpu_microseconds;
                    total.stored_bytes = total.stored_bytes.max(usage.stored_bytes);
                }
            }
            let usage =
                filter.get_or_insert_with(|| UsageFilter::new(&map)).add_measurement(&map, &groups, &nodes);
            let (old_map, new_usage) = (map.clone(), usage.clone());
            if self.context.run_blocking(move || old_map.is_usage_outdated(&new_usage)).await {
                match self.update_map(|current| Ok(Some(current.record_usage(usage.clone())))).await {
                    Ok(version) => tracing::info!(version, "recorded a change in the load or size of groups"),
                    Err(error) => tracing::warn!(%error, "cannot record the load and size of the groups"),
                }
            }
        }
    }

    /// Sums the recent load of the busiest repositories over all nodes. This needs no majority.
    pub async fn list_busiest_repositories(self: &Arc<Self>) -> Result<LoadReport> {
        let map = self.context.require_map()?;
        let (mut totals, mut unreachable_nodes) = (BTreeMap::<_, RequestLoad>::new(), Vec::new());
        for (node, response) in self.call_all_nodes(&map, || ListLoads).await {
            unreachable_nodes.extend(response.is_none().then(|| map.get_node_name(node)));
            response.into_iter().flatten().for_each(|(key, load)| *totals.entry(key).or_default() += load);
        }
        let (mut loads, weights): (Vec<_>, _) = (totals.into_iter().collect(), map.compute_group_weights());
        sort_loads(&mut loads);
        let describe_load = |((name, group), load): RepositoryLoad| {
            Some(BusyRepository {
                name: name.to_string(),
                cpu_cores: load.cpu_microseconds as f64 / 1e6,
                requests_per_second: load.request_count,
                group: group.0,
                group_weight: *weights.get(group.0 as usize)?,
                nodes: map.get_group(group)?.seats.iter().map(|seat| map.get_node_name(seat.node)).collect(),
            })
        };
        let repositories =
            loads.into_iter().take(BUSIEST_REPOSITORY_COUNT).filter_map(describe_load).collect();
        Ok(LoadReport { repositories, unreachable_nodes })
    }
}
