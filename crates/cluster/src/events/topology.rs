//! The nodes whose logs hold the events of a scope, under one cluster map.

use std::collections::BTreeMap;

use refquorum_placement::ClusterMap;
use refquorum_types::{Epoch, GroupId, NodeId, QUORUM_SIZE, SEAT_COUNT, Seat};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::NodeContext;
use crate::encoding::encode_value;
use crate::event_log::event::Scope;

/// Identifies a node with its occupancies in a scope. It changes whenever the node's log may have lost events or gained
/// copied ones: with each seat that it gains or loses, and with each new storage id.
pub(super) type OccupancyHash = [u8; 6];

/// For each node that is copying a seat and votes in an older one, the lowest `since_epoch` of the seats that it copies.
/// Its source omits all seats from that epoch on, so that the end of each single copy does not rewind its position.
pub(super) type CopyEpochs = BTreeMap<NodeId, Epoch>;

pub(super) struct Source {
    pub node: NodeId,
    pub occupancy_hash: OccupancyHash,
    /// The result of [`compute_epoch_hash`] for the groups in which the node must vote.
    pub epoch_hash: u64,
}

pub(super) struct Topology {
    pub scope: Scope,
    /// Identifies the cluster and the scope.
    pub feed_id: u64,
    /// The result of [`get_topology_version`].
    pub version: u64,
    /// The `version` of the latest recovery in the scope, or 0.
    pub recovery_version: u64,
    pub sources: Vec<Source>,
    pub copy_epochs: CopyEpochs,
    /// The indexes in `sources` of the occupants of each group, except for the seats that `copy_epochs` omits.
    pub groups: BTreeMap<GroupId, SmallVec<[usize; SEAT_COUNT]>>,
}

/// `groups` is sorted.
pub(super) fn compute_epoch_hash(groups: &[(GroupId, Epoch)]) -> u64 {
    xxh3_64(&encode_value(&groups))
}

/// Returns a number that rises whenever a seat of `scope` changes.
pub(super) fn get_topology_version(map: &ClusterMap, scope: &Scope) -> u64 {
    match scope {
        Scope::Cluster => map.version,
        Scope::Repository(repository) => map.get_group(repository.group).map_or(0, |group| group.epoch.0),
    }
}

impl NodeContext {
    /// Returns the [`CopyEpochs`] according to the last heartbeats. A repository's feed has one group, and omits no seat.
    pub(super) fn list_copy_epochs(&self, map: &ClusterMap, scope: &Scope) -> CopyEpochs {
        let mut copy_epochs = CopyEpochs::new();
        if *scope != Scope::Cluster {
            return copy_epochs;
        }
        let view = self.membership.get_view();
        for node in map.nodes.iter().map(|node| node.id) {
            let find_since_epoch = |id| {
                map.get_group(id).and_then(|group| Some(group.seats[group.find_seat(node)?].since_epoch))
            };
            let mut copy_epoch = None;
            if node == self.node_id {
                copy_epoch = view.joining_groups.iterate_groups().filter_map(find_since_epoch).min();
            } else {
                self.membership.peers.test_report(node, |report| {
                    copy_epoch = report.nonvoting_groups.iterate_groups().filter_map(find_since_epoch).min();
                    true
                });
            }
            let has_older_seat = |epoch: &Epoch| {
                map.iterate_groups()
                    .filter_map(|(id, _)| find_since_epoch(id))
                    .any(|since_epoch| since_epoch < *epoch)
            };
            copy_epochs.extend(copy_epoch.filter(has_older_seat).map(|epoch| (node, epoch)));
        }
        copy_epochs
    }
}

impl Topology {
    pub fn new(map: &ClusterMap, scope: Scope, copy_epochs: CopyEpochs) -> Self {
        let groups: Vec<_> = match &scope {
            Scope::Cluster => map.iterate_groups().collect(),
            Scope::Repository(id) => {
                map.get_group(id.group).map(|group| (id.group, group)).into_iter().collect()
            }
        };
        let is_supplied =
            |seat: &&Seat| copy_epochs.get(&seat.node).is_none_or(|epoch| seat.since_epoch < *epoch);
        let mut seats = BTreeMap::<NodeId, (Vec<_>, Vec<_>)>::new();
        for (id, group) in &groups {
            for seat in group.seats.iter().filter(is_supplied) {
                let (since_epochs, epochs) = seats.entry(seat.node).or_default();
                since_epochs.push((*id, seat.since_epoch));
                epochs.push((*id, group.epoch));
            }
        }
        let build_source = |(node, (since_epochs, epochs)): (NodeId, (Vec<_>, Vec<_>))| {
            let [occupancy_hash @ .., _, _] = xxh3_64(&encode_value(&(node, since_epochs))).to_le_bytes();
            Source { node, occupancy_hash, epoch_hash: compute_epoch_hash(&epochs) }
        };
        let sources: Vec<_> = seats.into_iter().map(build_source).collect();
        let find_index = |node| sources.partition_point(|source| source.node < node);
        let recoveries = groups.iter().filter_map(|(id, _)| map.recoveries.get(id));
        Self {
            feed_id: xxh3_64(&encode_value(&(map.cluster_id, &scope))),
            version: get_topology_version(map, &scope),
            // The epoch of a recovery is the version of its map.
            recovery_version: recoveries.map(|recovery| recovery.epoch.0).max().unwrap_or(0),
            groups: groups
                .iter()
                .map(|(id, group)| {
                    (*id, group.seats.iter().filter(is_supplied).map(|seat| find_index(seat.node)).collect())
                })
                .collect(),
            copy_epochs,
            sources,
            scope,
        }
    }

    /// Returns the highest value that `get_value` reaches for the source indexes of a majority of every group.
    pub fn compute_majority_value<T: Copy + Ord + Default>(&self, get_value: impl Fn(usize) -> T) -> T {
        self.iterate_majority_values(get_value).min().unwrap_or_default()
    }

    /// Like [`Self::compute_majority_value`], for each group. An omitted seat has the default value.
    pub fn iterate_majority_values<T: Copy + Ord + Default>(
        &self,
        get_value: impl Fn(usize) -> T,
    ) -> impl Iterator<Item = T> {
        let values: Vec<_> = (0..self.sources.len()).map(get_value).collect();
        self.groups.values().map(move |indexes| {
            let mut group_values: [T; SEAT_COUNT] =
                std::array::from_fn(|seat| indexes.get(seat).map_or_else(T::default, |index| values[*index]));
            *group_values.select_nth_unstable(SEAT_COUNT - QUORUM_SIZE).1
        })
    }
}
