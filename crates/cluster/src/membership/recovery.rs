//! Restarts the groups that have permanently lost their majority, from the remaining data.
//!
//! All five seats get new occupants, which merge the data of every remaining source before they vote. So the
//! group continues from one state, although that state may lack acknowledged updates.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_placement::{ClusterMap, NodeState};
use refquorum_types::{GroupId, NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};

use super::MembershipDriver;
use super::administration::find_node;
use super::registration::RegisterNode;
use super::view::{Occupancy, Phase};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Result};

/// A recovery raises the map version and the epochs by a random number in this range. They then exceed those
/// that only lost nodes have seen, and of two concurrent recoveries one supersedes the other.
const INCREMENT_RANGE: Range<u64> = 1000..16_000;

#[derive(Debug, Serialize)]
pub struct RecoveryReport {
    /// The version of the map that contains the recovery, or `None` if nothing was changed.
    pub map_version: Option<u64>,
    /// The groups with fewer than three intact replicas.
    pub groups: Vec<RecoveredGroup>,
}

#[derive(Debug, Serialize)]
pub struct RecoveredGroup {
    pub group: u32,
    pub intact_replica_count: usize,
    /// The nodes whose data is merged. Without any, the group restarts empty.
    pub sources: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListOccupancies;

#[derive(Serialize, Deserialize)]
pub(crate) struct Inventory {
    map_version: u64,
    registration: Option<RegisterNode>,
    storage_id: u64,
    occupancies: BTreeMap<GroupId, Occupancy>,
}

impl Rpc for ListOccupancies {
    const PATH: &'static str = "/list-occupancies";
    const TIMEOUT: Duration = Duration::from_secs(5);
    type Service = MembershipDriver;
    type Response = Inventory;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Inventory> {
        let state = &driver.context.membership.view.load().state;
        Ok(Inventory {
            map_version: state.get_map_version(),
            registration: driver.build_registration(),
            storage_id: state.identity.storage_id,
            occupancies: state.occupancies.clone(),
        })
    }
}

/// The answers of the reachable nodes, under the map of the node that asked.
struct ClusterInventory {
    map: Arc<ClusterMap>,
    inventories: BTreeMap<NodeId, Inventory>,
    lost_nodes: Vec<NodeId>,
}

impl ClusterInventory {
    fn get_name(&self, node: NodeId) -> String {
        self.map.get_node(node).map_or_else(|| node.to_string(), |node| node.name.clone())
    }

    fn count_intact_replicas(&self, group: GroupId) -> usize {
        let seats = self.map.groups[group.0 as usize].seats.into_iter();
        let occupants = seats.filter_map(|seat| Some((seat, self.inventories.get(&seat.node)?)));
        occupants
            .filter(|(seat, Inventory { storage_id, occupancies, .. })| {
                let (storage_id, since_epoch) = (*storage_id, seat.since_epoch);
                occupancies.get(&group)
                    == Some(&Occupancy { storage_id, since_epoch, phase: Phase::Complete })
            })
            .count()
    }

    /// Returns the sources of each group that has fewer than three intact replicas.
    fn list_blocked_groups(&self) -> Result<BTreeMap<GroupId, Vec<NodeId>>> {
        let mut blocked_groups = BTreeMap::new();
        for (id, group) in self.map.iterate_groups() {
            if self.count_intact_replicas(id) >= QUORUM_SIZE {
                continue;
            }
            let (reachable, unreachable): (Vec<_>, Vec<_>) = group
                .seats
                .iter()
                .map(|seat| seat.node)
                .partition(|node| self.inventories.contains_key(node));
            let is_dead = |node| self.map.get_node(node).is_some_and(|node| node.state == NodeState::Dead);
            let names = || unreachable.iter().map(|node| self.get_name(*node)).collect::<Vec<_>>();
            // The old epoch cannot continue elsewhere once a majority of its seats has left it.
            if reachable.len() < QUORUM_SIZE {
                return Err(Error::InvalidRequest(format!(
                    "group {} needs {QUORUM_SIZE} running nodes, but {:?} are unreachable; start them, with an \
                     empty data directory if theirs is lost",
                    id.0,
                    names()
                )));
            }
            if let Some(node) =
                unreachable.iter().find(|node| !is_dead(**node) && !self.lost_nodes.contains(node))
            {
                return Err(Error::InvalidRequest(format!(
                    "node {:?} is unreachable and may have data of group {}; start it, or list it as lost",
                    self.get_name(*node),
                    id.0
                )));
            }
            let sources = self.inventories.iter().filter(|(node, inventory)| {
                let occupancy = inventory.occupancies.get(&id);
                occupancy
                    .is_some_and(|occupancy| !self.map.is_data_obsolete(id, **node, occupancy.since_epoch))
            });
            blocked_groups.insert(id, sources.map(|(node, _)| *node).collect());
        }
        Ok(blocked_groups)
    }

    /// Returns a later version of `current` in which `blocked_groups` restart.
    fn edit_map(
        &self,
        current: &ClusterMap,
        blocked_groups: &BTreeMap<GroupId, Vec<NodeId>>,
    ) -> Result<ClusterMap> {
        if blocked_groups.keys().any(|id| current.get_group(*id) != self.map.get_group(*id)) {
            return Err(Error::Overloaded("the seats of a blocked group changed during the recovery".into()));
        }
        let mut map = current.clone();
        for node in &self.lost_nodes {
            map = map.mark_node_dead(*node)?;
        }
        for registration in self.inventories.values().filter_map(|inventory| inventory.registration.as_ref())
        {
            map = registration.edit_map(&map)?.unwrap_or(map);
        }
        Ok(map.recover_groups(blocked_groups, rand::random_range(INCREMENT_RANGE))?)
    }
}

impl MembershipDriver {
    /// Describes the groups with fewer than three intact replicas, and restarts them if `accepts_data_loss`.
    /// `lost_node_names` are unreachable nodes whose data is discarded. This needs no majority of voters.
    pub async fn recover_groups(
        self: &Arc<Self>,
        lost_node_names: &[String],
        accepts_data_loss: bool,
    ) -> Result<RecoveryReport> {
        let cluster_inventory = self.collect_inventories(lost_node_names).await?;
        let blocked_groups = cluster_inventory.list_blocked_groups()?;
        let describe_group = |(group, sources): (&GroupId, &Vec<NodeId>)| {
            let mut sources: Vec<_> = sources.iter().map(|node| cluster_inventory.get_name(*node)).collect();
            sources.sort();
            RecoveredGroup {
                group: group.0,
                intact_replica_count: cluster_inventory.count_intact_replicas(*group),
                sources,
            }
        };
        let groups = blocked_groups.iter().map(describe_group).collect();
        if !accepts_data_loss || blocked_groups.is_empty() {
            return Ok(RecoveryReport { map_version: None, groups });
        }
        let map_version = if blocked_groups.contains_key(&RepositoryId::SYSTEM.group) {
            // The register of the map is blocked too. The next change of the map writes it again.
            let map = Arc::new(cluster_inventory.edit_map(&cluster_inventory.map, &blocked_groups)?);
            self.broadcast_update(Some(map.clone()), None).await?;
            map.version
        } else {
            self.update_map(|map| cluster_inventory.edit_map(map, &blocked_groups).map(Some)).await?
        };
        let group_count = blocked_groups.len();
        tracing::warn!(group_count, map_version, "recovering groups; acknowledged updates may be lost");
        Ok(RecoveryReport { map_version: Some(map_version), groups })
    }

    async fn collect_inventories(self: &Arc<Self>, lost_node_names: &[String]) -> Result<ClusterInventory> {
        let map = self.context.require_map()?;
        let lost_nodes = lost_node_names.iter().map(|name| find_node(&map, name)).collect::<Result<_>>()?;
        let nodes =
            map.nodes.iter().map(|node| node.id).filter(|node| self.context.is_node_responsive(*node));
        let requests =
            nodes.map(async |node| Some((node, self.call_node(node, ListOccupancies).await.ok()?)));
        let inventories = join_all(requests).await.into_iter().flatten().collect();
        let cluster_inventory = ClusterInventory { map, inventories, lost_nodes };
        for (node, inventory) in &cluster_inventory.inventories {
            let name = cluster_inventory.get_name(*node);
            if cluster_inventory.lost_nodes.contains(node) {
                return Err(Error::InvalidRequest(format!(
                    "node {name:?} is listed as lost, but is reachable"
                )));
            }
            if inventory.map_version == 0 || inventory.map_version > cluster_inventory.map.version {
                let (actual, expected) = (inventory.map_version, cluster_inventory.map.version);
                return Err(Error::Overloaded(format!(
                    "node {name:?} has map_version={actual}, expected {expected}"
                )));
            }
        }
        Ok(cluster_inventory)
    }
}
