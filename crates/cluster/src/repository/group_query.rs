//! Sends a request to all nodes, and waits for a majority of every placement group.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use refquorum_placement::ClusterMap;
use refquorum_types::{Epoch, GroupId, QUORUM_SIZE};
use tokio::time::Instant;

use super::Repositories;
use crate::Result;
use crate::rpc::{Rpc, RpcResult, Service};

const MAP_PROPAGATION_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The groups for which a node answers as a voter, with their epochs, and its answer.
pub(super) type GroupResponse<T> = (Vec<(GroupId, Epoch)>, T);

impl Repositories {
    /// Returns responses that cover a majority of one epoch of each group. They include a vote or a register of every
    /// write that had committed before the call.
    pub(super) async fn query_all_groups<T: Send + 'static, R>(self: &Arc<Self>, request: R) -> Result<Vec<T>>
    where
        R: Rpc<Service = Self, Response = GroupResponse<T>> + Clone + Sync,
    {
        let deadline = Instant::now() + MAP_PROPAGATION_TIMEOUT;
        loop {
            let map = self.context.require_map()?;
            let (group, epochs) = match self.collect_responses(&map, &request).await {
                Ok(values) => return Ok(values),
                Err(shortage) => shortage,
            };
            // While a new map spreads, the voters of a group can be divided between two epochs.
            let is_changing = epochs.iter().any(|epoch| *epoch != map.groups[group].epoch)
                || self.context.require_map()?.version != map.version;
            if !is_changing || Instant::now() >= deadline {
                return Err(self.context.build_no_quorum_error(format!(
                    "fewer than {QUORUM_SIZE} replicas of placement group {group} answered"
                )));
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Fails with the index of a group without a majority, and the epochs of its responses.
    async fn collect_responses<T: Send + 'static, R>(
        self: &Arc<Self>,
        map: &ClusterMap,
        request: &R,
    ) -> Result<Vec<T>, (usize, Vec<Epoch>)>
    where
        R: Rpc<Service = Self, Response = GroupResponse<T>> + Clone + Sync,
    {
        let nodes =
            map.nodes.iter().map(|node| node.id).filter(|node| self.context.is_node_responsive(*node));
        let start_call = |node| {
            let (repositories, request) = (self.clone(), request.clone());
            // As a task, a call whose response is not awaited completes and keeps its connection.
            self.context.spawn_task(async move { repositories.call_node(node, request).await })
        };
        let mut responses: FuturesUnordered<_> = nodes.map(start_call).collect();

        let (mut epochs, mut values) = (vec![Vec::new(); map.groups.len()], Vec::new());
        let has_majority = |epochs: &[Epoch]| {
            epochs.iter().any(|epoch| epochs.iter().filter(|other| *other == epoch).count() >= QUORUM_SIZE)
        };
        while let Some(group) = epochs.iter().position(|epochs| !has_majority(epochs)) {
            let response = responses.next().await.ok_or_else(|| (group, epochs[group].clone()))?;
            if let Ok((groups, value)) = response {
                groups.into_iter().for_each(|(group, epoch)| epochs[group.0 as usize].push(epoch));
                values.push(value);
            }
        }
        Ok(values)
    }

    /// Runs the blocking `scan_index` on the groups in which this node votes, after all earlier writes are indexed.
    pub(super) async fn scan_voting_groups<T: Send + 'static>(
        &self,
        scan_index: impl Fn(&[(GroupId, Epoch)]) -> RpcResult<T> + Send + Sync + 'static,
    ) -> RpcResult<GroupResponse<T>> {
        let (storage, scan_index) = (&self.context.storage, Arc::new(scan_index));
        loop {
            let (groups, scan_index) = (self.context.membership.list_voting_groups(), scan_index.clone());
            storage.wait_until_indexed(storage.get_last_position()).await;
            let scan_groups = move || scan_index(&groups).map(|value| (groups, value));
            let (groups, value) = self.context.run_blocking(scan_groups).await?;
            // A seat that moved away meanwhile may have lost its data. Omitting every group with a new epoch would
            // leave the caller without a majority, and without a sign of the new map.
            let voting_groups = self.context.membership.list_voting_groups();
            if groups.iter().all(|group| voting_groups.binary_search(group).is_ok()) {
                return Ok((groups, value));
            }
        }
    }
}
