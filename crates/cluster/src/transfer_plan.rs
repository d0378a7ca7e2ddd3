//! Determines exactly which commits a replica lacks, and divides them into packs that transfer in parallel.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures_util::future::try_join_all;
use refquorum_git::{HistoryNode, list_history};
use refquorum_storage::Pin;
use refquorum_types::{NodeId, ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::replicas::ReplicaHandle;
use crate::rpc::{Rpc, RpcResult};
use crate::transfer::MAX_PARALLEL_REQUEST_COUNT;

/// Each round lists this many times more levels of history than the one before.
const DEPTH_FACTOR: usize = 32;
const MAX_LISTED_NODE_COUNT: usize = 1 << 16;
const MIN_TIPS_PER_REQUEST: usize = 256;
/// A pack ends at the first want after this many commits. The history of one want is never divided, because
/// the old objects of an imported history are deltas against newer ones.
const COMMITS_PER_PACK: usize = 256;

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
    type Response = Vec<HistoryNode>;

    async fn execute(self, cluster: &Arc<Cluster>, _caller: NodeId) -> RpcResult<Vec<HistoryNode>> {
        let (handle, cluster_reference) = (cluster.open_replica(&self.repository).await?, cluster.clone());
        let list_nodes = move || {
            let _pin = handle.objects.pin_objects(&self.tips)?;
            let reader = cluster_reference.build_reader(&handle);
            Ok(list_history(&reader, &self.tips, &self.boundary, self.max_depth, MAX_LISTED_NODE_COUNT)?)
        };
        cluster.run_blocking(list_nodes).await
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct PlannedPack {
    pub wants: Vec<ObjectId>,
    /// The links that leave the pack. Each is stored, or in one of `dependencies`.
    pub boundary: Vec<ObjectId>,
    /// Indexes of earlier packs.
    pub dependencies: Vec<usize>,
}

impl Cluster {
    /// Plans the packs for those of the absent `wants` that `source` has. The pins keep their boundaries.
    /// `haves` are stored, and only shorten the listing.
    pub(crate) async fn plan_packs(
        self: &Arc<Self>,
        handle: &ReplicaHandle,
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
                let (repository, boundary) = (handle.id.clone(), haves.to_vec());
                self.call_node(source, ListHistory { repository, tips: tips.to_vec(), boundary, max_depth })
            };
            let mut nodes = try_join_all(tips.chunks(tip_count).map(list_nodes)).await?.concat();
            nodes.retain(|node| !absent_nodes.contains_key(&node.oid));
            let links = nodes.iter().flat_map(|node| &node.links).filter(|oid| !absent_oids.contains(*oid));
            let links: HashSet<ObjectId> = links.copied().collect();
            let pin = self.pin_objects(handle, links.into_iter().collect()).await?;
            absent_oids.extend(pin.get_missing());
            nodes.retain(|node| absent_oids.contains(&node.oid));
            absent_nodes.extend(nodes.into_iter().map(|node| (node.oid, node)));
            tips = pin.get_missing().iter().copied().filter(|oid| !absent_nodes.contains_key(oid)).collect();
            pins.push(pin);
        }
        let wants = wants.to_vec();
        Ok((self.run_blocking(move || divide_history(&absent_nodes, &wants, COMMITS_PER_PACK)).await, pins))
    }
}

/// Assigns each of `absent_nodes` to the pack of the first of `wants` that reaches it.
fn divide_history(
    absent_nodes: &HashMap<ObjectId, HistoryNode>,
    wants: &[ObjectId],
    nodes_per_pack: usize,
) -> Vec<PlannedPack> {
    let (mut packs, mut pack_indexes) = (Vec::new(), HashMap::<ObjectId, usize>::default());
    let (mut pack, mut node_count) = (PlannedPack::default(), 0);
    for want in wants.iter().filter(|want| absent_nodes.contains_key(*want)) {
        if pack_indexes.contains_key(want) {
            continue;
        }
        pack.wants.push(*want);
        let mut pending = vec![*want];
        while let Some(oid) = pending.pop() {
            match (absent_nodes.get(&oid), pack_indexes.get(&oid).copied()) {
                (Some(node), None) => {
                    pack_indexes.insert(oid, packs.len());
                    node_count += 1;
                    pending.extend_from_slice(&node.links);
                }
                (_, Some(index)) if index == packs.len() => {}
                (_, dependency) => {
                    pack.boundary.push(oid);
                    pack.dependencies.extend(dependency.filter(|index| !pack.dependencies.contains(index)));
                }
            }
        }
        if node_count >= nodes_per_pack {
            packs.push(std::mem::take(&mut pack));
            node_count = 0;
        }
    }
    packs.extend((node_count > 0).then_some(pack));
    packs
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_oids(numbers: &[u8]) -> Vec<ObjectId> {
        numbers.iter().map(|number| ObjectId::from([*number; 20])).collect()
    }

    #[test]
    fn assigns_shared_history_to_one_pack() {
        // Commit 0 is stored, and the source lacks commit 9.
        let graph: [(u8, &[u8]); 6] = [(1, &[0]), (2, &[1]), (3, &[2]), (4, &[2, 0]), (5, &[4]), (6, &[0])];
        let create_node = |(number, links): (u8, &[u8])| {
            let oid = create_oids(&[number])[0];
            (oid, HistoryNode { oid, links: create_oids(links).into() })
        };
        let create_pack = |wants: &[u8], boundary: &[u8], dependencies: &[usize]| PlannedPack {
            wants: create_oids(wants),
            boundary: create_oids(boundary),
            dependencies: dependencies.to_vec(),
        };
        assert_eq!(
            divide_history(
                &graph.into_iter().map(create_node).collect(),
                &create_oids(&[3, 9, 2, 4, 5, 6]),
                2
            ),
            [create_pack(&[3], &[0], &[]), create_pack(&[4, 5], &[0, 2], &[0]), create_pack(&[6], &[0], &[])]
        );
    }
}
