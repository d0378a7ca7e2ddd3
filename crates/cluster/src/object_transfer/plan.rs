//! Determines exactly which commits a replica lacks.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures_util::future::try_join_all;
use refquorum_git::{HistoryNode, ShortagePolicy, list_history};
use refquorum_storage::Pin;
use refquorum_types::{NodeId, ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::division::{PlannedPack, divide_history};
use super::fetch::MAX_PARALLEL_REQUEST_COUNT;
use super::{ObjectTransfer, TransferTarget};
use crate::rpc::{Rpc, RpcResult, Service};

/// Each round lists this many times more levels of history than the one before.
const DEPTH_FACTOR: usize = 32;
const MAX_LISTED_NODE_COUNT: usize = 1 << 16;
const MIN_TIPS_PER_REQUEST: usize = 256;

/// Lists the history of those of `tips` that the receiver has.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListHistory {
    repository: RepositoryId,
    tips: Vec<ObjectId>,
    boundary: Vec<ObjectId>,
    max_depth: usize,
}

impl Rpc for ListHistory {
    const PATH: &'static str = "/history";
    const TIMEOUT: Duration = Duration::from_mins(10);
    type Service = ObjectTransfer;
    type Response = Vec<HistoryNode>;

    async fn execute(self, transfer: &Arc<ObjectTransfer>, _caller: NodeId) -> RpcResult<Vec<HistoryNode>> {
        let (target, task_transfer) = (transfer.create_target(&self.repository), transfer.clone());
        let list_nodes = move || {
            let _pin = target.objects.pin_objects(&self.tips)?;
            let reservation =
                task_transfer.context.memory_budget.create_reservation(ShortagePolicy::WaitOrExceed);
            let reader = task_transfer.build_reader(&target).with_reservation(&reservation);
            Ok(list_history(&reader, &self.tips, &self.boundary, self.max_depth, MAX_LISTED_NODE_COUNT)?)
        };
        transfer.context.run_blocking(list_nodes).await
    }
}

impl ObjectTransfer {
    /// Plans the packs for those of the absent `wants` that `source` has. The pins keep their boundaries.
    /// `haves` are stored, and only shorten the listing.
    pub(crate) async fn plan_packs(
        self: &Arc<Self>,
        target: &TransferTarget,
        source: NodeId,
        wants: &[ObjectId],
        haves: &[ObjectId],
    ) -> RpcResult<(Vec<PlannedPack>, Vec<Pin>)> {
        let (mut absent_nodes, mut pins) = (HashMap::<ObjectId, HistoryNode>::default(), Vec::new());
        let mut absent_oids: HashSet<ObjectId> = wants.iter().copied().collect();
        let (mut tips, mut max_depth) = (wants.to_vec(), 1usize);
        while !tips.is_empty() {
            max_depth = max_depth.saturating_mul(DEPTH_FACTOR);
            let tip_count = tips
                .len()
                .div_ceil(MAX_PARALLEL_REQUEST_COUNT)
                .clamp(MIN_TIPS_PER_REQUEST, MAX_LISTED_NODE_COUNT);
            let list_nodes = |tips: &[ObjectId]| {
                let (repository, boundary) = (target.id.clone(), haves.to_vec());
                self.call_node(source, ListHistory { repository, tips: tips.to_vec(), boundary, max_depth })
            };
            let mut nodes = try_join_all(tips.chunks(tip_count).map(list_nodes)).await?.concat();
            nodes.retain(|node| !absent_nodes.contains_key(&node.oid));
            let links = nodes.iter().flat_map(|node| &node.links).filter(|oid| !absent_oids.contains(*oid));
            let links: HashSet<ObjectId> = links.copied().collect();
            let pin = self.pin_objects(target, links.into_iter().collect()).await?;
            absent_oids.extend(pin.get_missing());
            nodes.retain(|node| absent_oids.contains(&node.oid));
            absent_nodes.extend(nodes.into_iter().map(|node| (node.oid, node)));
            tips = pin.get_missing().iter().copied().filter(|oid| !absent_nodes.contains_key(oid)).collect();
            pins.push(pin);
        }
        let wants = wants.to_vec();
        Ok((
            self.context
                .run_blocking(move || divide_history(absent_nodes.into_values().collect(), &wants))
                .await,
            pins,
        ))
    }
}
