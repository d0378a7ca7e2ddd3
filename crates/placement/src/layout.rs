//! Computes the intended occupants of every group.
//!
//! The map stores the result until an edit changes an input, so seats cannot oscillate between edits. The search
//! starts from the present seats, and moves as few as it can:
//!
//! 1. `cells` divides the nodes into cells.
//! 2. Each group gets a home cell, and the cells are balanced.
//! 3. Seats move into their home cell, and the nodes of each cell and site are balanced.
//! 4. A node that would exceed its share of its site by more than `TOLERANCE`, or fill its disk, passes seats on.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::{GroupId, NodeId, SEAT_COUNT};

use crate::apportionment::compute_rank;
use crate::balance::{Bin, PHASES, Phase, find_cheapest, set_targets};
use crate::cells::Cells;
use crate::site::SiteSummary;
use crate::usage::{FULL_DISK_SHARE, MAX_FILLED_DISK_SHARE};
use crate::{ClusterMap, NodeState};

/// The factor by which a node may exceed its share of its site in order to keep its groups within its cell.
const TOLERANCE: f64 = 1.1;
/// With measured weights, a smaller difference between two cells or nodes is not worth a move.
const MEASUREMENT_MARGIN: f64 = 0.04;
/// A group is heavy from this share of a node's mean load. It moves only to make room for another heavy one.
const HEAVY_SHARE: f64 = 0.25;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Layout {
    /// The cell of each node that holds seats of shared groups.
    pub cells: BTreeMap<NodeId, u32>,
    /// The intended occupants of each group, in any order. Empty after an edit of an input.
    pub targets: Vec<[NodeId; SEAT_COUNT]>,
}

impl ClusterMap {
    /// Returns the stored layout, or computes the next one.
    pub(crate) fn get_layout(&self) -> Cow<'_, Layout> {
        match self.layout.targets.is_empty() {
            true => Cow::Owned(Search::new(self, &SiteSummary::new(self)).compute_layout()),
            false => Cow::Borrowed(&self.layout),
        }
    }

    /// Returns the cell of each active node that is not dedicated.
    pub fn list_cells(&self) -> BTreeMap<NodeId, u32> {
        self.get_layout().cells.clone()
    }
}

/// A group index and a seat index.
type SeatIndex = (usize, usize);

/// Nodes are indexes into `ClusterMap::nodes`.
struct Search<'a> {
    map: &'a ClusterMap,
    summary: &'a SiteSummary<'a>,
    cells: Cells,
    /// The shared nodes of each cell and site.
    pools: Vec<Vec<Vec<usize>>>,
    /// The occupants once the pending moves have ended.
    origins: Vec<[usize; SEAT_COUNT]>,
    occupants: Vec<[usize; SEAT_COUNT]>,
    homes: Vec<usize>,
    weights: Vec<f64>,
    margin: f64,
    /// Counts the seats of the shared groups that have been placed so far.
    nodes: Vec<Bin>,
    max_loads: Vec<f64>,
    stored_bytes: Vec<f64>,
    /// The cells of occupants, each with the home cell of the group.
    cell_pairs: BTreeSet<(Option<usize>, usize)>,
}

impl<'a> Search<'a> {
    fn new(map: &'a ClusterMap, summary: &'a SiteSummary<'a>) -> Self {
        let mut origins: Vec<_> = map.groups.iter().map(|group| map.get_occupant_indexes(group)).collect();
        for pending in map.pending_moves.values() {
            origins[pending.group.0 as usize][pending.seat_index] = map.node_indexes[&pending.to];
        }
        let mut seat_counts = vec![0; map.nodes.len()];
        origins.iter().flatten().for_each(|&node| seat_counts[node] += 1);
        let cells = Cells::assign_nodes(map, summary, &map.layout.cells, &seat_counts);
        let mut pools = vec![vec![Vec::new(); summary.sites.len()]; cells.capacities.len()];
        for (node, cell) in cells.cell_indexes.iter().enumerate() {
            cell.iter().for_each(|&cell| pools[cell][summary.site_indexes[node]].push(node));
        }
        let weights = map.usage.compute_weights(map);
        let margin = if weights.iter().all(|&weight| weight == 1.0) { 0.0 } else { MEASUREMENT_MARGIN };
        let create_bin = |node: &crate::Node| Bin { capacity: node.weight.into(), margin, ..Bin::default() };
        Self {
            map,
            summary,
            cells,
            pools,
            occupants: origins.clone(),
            homes: vec![0; origins.len()],
            origins,
            weights,
            margin,
            nodes: map.nodes.iter().map(create_bin).collect(),
            max_loads: Vec::new(),
            stored_bytes: vec![0.0; map.nodes.len()],
            cell_pairs: BTreeSet::new(),
        }
    }

    fn compute_layout(mut self) -> Layout {
        let map = self.map;
        let is_shared = |group: &usize| !map.dedicated_groups.contains_key(&GroupId(*group as u32));
        let mut groups: Vec<_> = (0..map.groups.len()).filter(is_shared).collect();
        groups.sort_by_cached_key(|&group| (self.get_copy_cost(group), compute_rank(0, group as u64)));
        let total_weight: f64 = groups.iter().map(|&group| self.weights[group]).sum();
        let node_count = self.cells.cell_indexes.iter().flatten().count();
        let heavy_weight = HEAVY_SHARE * total_weight * SEAT_COUNT as f64 / node_count as f64;
        let (light_groups, heavy_groups): (Vec<_>, Vec<_>) =
            groups.iter().partition(|&&group| self.weights[group] < heavy_weight);
        let (light_groups, heavy_groups) = (&light_groups[..], &heavy_groups[..]);

        self.assign_homes([heavy_groups, light_groups], total_weight);
        self.set_max_loads(&groups);
        for (&group, reserved_nodes) in &map.dedicated_groups {
            self.place_dedicated_group(group.0 as usize, reserved_nodes.map(|node| map.node_indexes[&node]));
        }
        self.place_displaced_seats(heavy_groups);
        if !light_groups.is_empty() {
            self.balance_pools(heavy_groups);
            self.place_displaced_seats(light_groups);
        }
        let movable_groups = if light_groups.is_empty() { heavy_groups } else { light_groups };
        for pool in self.pools.iter().flatten() {
            let load = pool.iter().map(|&node| self.nodes[node].load).sum();
            set_targets(&mut self.nodes, pool, load);
        }
        self.balance_pools(movable_groups);
        self.relieve_overloaded_nodes(movable_groups);
        self.relieve_full_nodes([light_groups, heavy_groups]);

        let cells = map.nodes.iter().zip(&self.cells.cell_indexes);
        Layout {
            cells: cells.filter_map(|(node, cell)| Some((node.id, (*cell)? as u32))).collect(),
            targets: self.occupants.iter().map(|nodes| nodes.map(|node| map.nodes[node].id)).collect(),
        }
    }

    /// Starts with the cell that holds most seats of a group. Of a cell's surplus, the groups leave for which that
    /// adds the fewest moves.
    fn assign_homes(&mut self, tiers: [&[usize]; 2], total_weight: f64) {
        let mut bins: Vec<_> = self
            .cells
            .capacities
            .iter()
            .map(|&capacity| Bin { capacity, margin: self.margin, ..Bin::default() })
            .collect();
        let cells: Vec<_> = (0..bins.len()).collect();
        set_targets(&mut bins, &cells, total_weight);
        let list_cells = |group: usize| self.origins[group].map(|node| self.cells.cell_indexes[node]);
        let count_seats = |seat_cells: &[Option<usize>], cell| {
            seat_cells.iter().filter(|other| **other == Some(cell)).count()
        };
        let mut free_bytes = vec![0.0; cells.len()];
        for (node, cell) in self.map.nodes.iter().zip(&self.cells.cell_indexes) {
            let bytes = MAX_FILLED_DISK_SHARE / TOLERANCE * self.map.usage.get_disk_bytes(node.id);
            cell.iter().for_each(|&cell| free_bytes[cell] += bytes / SEAT_COUNT as f64);
        }
        for groups in tiers {
            for &group in groups {
                let (seat_cells, weight) = (list_cells(group), self.weights[group]);
                let get_key =
                    |cell| (SEAT_COUNT - count_seats(&seat_cells, cell), bins[cell].compute_cost(weight));
                self.homes[group] =
                    find_cheapest(group, seat_cells.into_iter().flatten(), get_key).unwrap_or(0);
                bins[self.homes[group]].load += weight;
                free_bytes[self.homes[group]] -= self.map.usage.get_group_bytes(group);
            }
            for (phase, max_loss) in
                PHASES.into_iter().flat_map(|phase| (0..=SEAT_COUNT).map(move |loss| (phase, loss)))
            {
                for &group in groups {
                    let (home, weight) = (self.homes[group], self.weights[group]);
                    if !bins[home].can_release(weight, phase) {
                        continue;
                    }
                    let (seat_cells, bytes) = (list_cells(group), self.map.usage.get_group_bytes(group));
                    let destinations = cells.iter().copied().filter(|&cell| {
                        bins[cell].can_receive(&bins[home], weight, phase)
                            && free_bytes[cell] >= bytes
                            && count_seats(&seat_cells, cell) + max_loss >= count_seats(&seat_cells, home)
                    });
                    if let Some(cell) =
                        find_cheapest(group, destinations, |cell| bins[cell].compute_cost(weight))
                    {
                        bins[home].load -= weight;
                        bins[cell].load += weight;
                        free_bytes[home] += bytes;
                        free_bytes[cell] -= bytes;
                        self.homes[group] = cell;
                    }
                }
            }
        }
    }

    /// Also sets the target of each node to its share of its site.
    fn set_max_loads(&mut self, groups: &[usize]) {
        let mut site_loads = vec![0.0; self.summary.sites.len()];
        for &group in groups {
            for node in self.origins[group] {
                site_loads[self.summary.site_indexes[node]] += self.weights[group];
            }
        }
        for (site, load) in self.summary.sites.iter().zip(site_loads) {
            set_targets(&mut self.nodes, &site.shared_nodes, load);
        }
        self.max_loads =
            self.nodes.iter().map(|bin| (bin.target * TOLERANCE).floor().max(bin.target.ceil())).collect();
    }

    /// Without an active reserved node, an undedicated node holds the seat.
    fn place_dedicated_group(&mut self, group: usize, reserved_nodes: [usize; SEAT_COUNT]) {
        let is_active = |node: usize| self.map.nodes[node].state == NodeState::Active;
        for seat_index in 0..SEAT_COUNT {
            let (occupants, site_indexes) = (self.occupants[group], &self.summary.site_indexes);
            let origin = occupants[seat_index];
            let is_eligible = |node: &usize| {
                is_active(*node)
                    && site_indexes[*node] == site_indexes[origin]
                    && !occupants[..].contains(node)
            };
            let shared_nodes = self.summary.get_site_of_node(origin).shared_nodes.iter().copied();
            let node = (Some(origin).filter(|node| is_active(*node) && reserved_nodes.contains(node)))
                .or_else(|| reserved_nodes.into_iter().find(is_eligible))
                .or(Some(origin).filter(|node| is_active(*node)))
                .or_else(|| {
                    shared_nodes
                        .filter(is_eligible)
                        .min_by_key(|&node| compute_rank(group as u64, node as u64))
                })
                .unwrap_or(origin);
            self.occupants[group][seat_index] = node;
            self.stored_bytes[node] += self.map.usage.get_group_bytes(group);
        }
    }

    fn add_seat(&mut self, (group, seat_index): SeatIndex, node: usize) {
        self.occupants[group][seat_index] = node;
        self.nodes[node].load += self.weights[group];
        self.stored_bytes[node] += self.map.usage.get_group_bytes(group);
        self.cell_pairs.insert((self.cells.cell_indexes[node], self.homes[group]));
    }

    fn move_seat(&mut self, seat: SeatIndex, node: usize) {
        let source = self.get_occupant(seat);
        self.nodes[source].load -= self.weights[seat.0];
        self.stored_bytes[source] -= self.map.usage.get_group_bytes(seat.0);
        self.add_seat(seat, node);
    }

    fn get_occupant(&self, (group, seat_index): SeatIndex) -> usize {
        self.occupants[group][seat_index]
    }

    fn is_repair(&self, (group, seat_index): SeatIndex) -> bool {
        self.map.nodes[self.origins[group][seat_index]].state == NodeState::Dead
    }

    fn get_disk_share(&self, node: usize, added_bytes: f64) -> f64 {
        self.map.usage.compute_disk_share(self.map.nodes[node].id, self.stored_bytes[node] + added_bytes)
    }

    fn has_disk_space(&self, node: usize, group: usize) -> bool {
        self.get_disk_share(node, self.map.usage.get_group_bytes(group)) <= MAX_FILLED_DISK_SHARE
    }

    fn is_eligible(&self, node: usize, group: usize) -> bool {
        !self.occupants[group].contains(&node) && self.has_disk_space(node, group)
    }

    /// Orders the groups by the bytes that a move copies per unit of weight, in four steps per doubling.
    fn get_copy_cost(&self, group: usize) -> u64 {
        ((self.map.usage.get_group_bytes(group) + 1.0) / self.weights[group]).to_bits()
            >> (f64::MANTISSA_DIGITS - 3)
    }

    /// Returns the seats of `groups`: first those that move anyway, then by copy cost, then pseudo-randomly.
    fn list_seats(&self, groups: &[usize]) -> Vec<SeatIndex> {
        let seats =
            groups.iter().flat_map(|&group| (0..SEAT_COUNT).map(move |seat_index| (group, seat_index)));
        let mut seats: Vec<_> = seats.collect();
        seats.sort_by_cached_key(|&seat| {
            let is_unmoved = self.origins[seat.0].contains(&self.get_occupant(seat));
            (is_unmoved, self.get_copy_cost(seat.0), compute_rank(seat.0 as u64, seat.1 as u64))
        });
        seats
    }

    /// Counts the seats of `groups`, and moves those outside their home cell into it while it has room.
    fn place_displaced_seats(&mut self, groups: &[usize]) {
        let mut displaced_seats = Vec::new();
        for seat in self.list_seats(groups).into_iter().rev() {
            match self.cells.cell_indexes[self.get_occupant(seat)] {
                Some(cell) if cell == self.homes[seat.0] => self.add_seat(seat, self.get_occupant(seat)),
                cell => displaced_seats.push((cell.is_some(), seat)),
            }
        }
        displaced_seats.sort_by_key(|&(can_stay, _)| can_stay);
        displaced_seats.retain(|&(_, seat)| {
            let (group, weight) = (seat.0, self.weights[seat.0]);
            let pool = &self.pools[self.homes[group]][self.summary.site_indexes[self.get_occupant(seat)]];
            let sum_room = |get_max_load: &dyn Fn(usize) -> f64| -> f64 {
                pool.iter().map(|&node| get_max_load(node) - self.nodes[node].load).sum()
            };
            let room = match self.is_repair(seat) {
                true => sum_room(&|node| self.nodes[node].target).ceil(),
                false => sum_room(&|node| self.max_loads[node]),
            };
            let nodes = pool.iter().copied().filter(|&node| room >= weight && self.is_eligible(node, group));
            let destination = find_cheapest(group, nodes, |node| self.nodes[node].compute_cost(weight));
            destination.inspect(|&node| self.add_seat(seat, node)).is_none()
        });
        for (can_stay, seat) in displaced_seats.into_iter().rev() {
            let destination = if can_stay { None } else { self.select_site_node(seat, |_| true) };
            self.add_seat(seat, destination.unwrap_or(self.get_occupant(seat)));
        }
    }

    /// Selects a node of the whole site. The seats of one cell stay in few other cells, so that few nodes get more
    /// peers, except that those of a dead node spread, so that many nodes share the repair.
    fn select_site_node(&self, seat: SeatIndex, is_permitted: impl Fn(usize) -> bool) -> Option<usize> {
        let (group, weight, home) = (seat.0, self.weights[seat.0], self.homes[seat.0]);
        let nodes = self.summary.get_site_of_node(self.get_occupant(seat)).shared_nodes.iter().copied();
        let nodes = nodes.filter(|node| !self.occupants[group].contains(node) && is_permitted(*node));
        find_cheapest(group, nodes, |node| {
            let rank = [
                !self.has_disk_space(node, group),
                self.nodes[node].load + weight > self.max_loads[node],
                !self.origins[group].contains(&node),
                !self.is_repair(seat) && self.cells.cell_indexes[node] != Some(home),
                !self.is_repair(seat) && !self.cell_pairs.contains(&(self.cells.cell_indexes[node], home)),
            ];
            (rank, self.nodes[node].compute_cost(weight))
        })
    }

    fn balance_pools(&mut self, groups: &[usize]) {
        for phase in PHASES {
            // A move can permit another one that the same pass has already considered.
            while self.list_seats(groups).into_iter().filter(|&seat| self.balance_seat(seat, phase)).count()
                > 0
            {}
        }
    }

    /// Returns whether `seat` has moved to another node of the same cell.
    fn balance_seat(&mut self, seat: SeatIndex, phase: Phase) -> bool {
        let (source, weight) = (self.get_occupant(seat), self.weights[seat.0]);
        let cell = self.cells.cell_indexes[source].filter(|_| self.nodes[source].can_release(weight, phase));
        let Some(cell) = cell else { return false };
        let nodes = self.pools[cell][self.summary.site_indexes[source]].iter().copied().filter(|&node| {
            self.nodes[node].can_receive(&self.nodes[source], weight, phase) && self.is_eligible(node, seat.0)
        });
        let destination = find_cheapest(seat.0, nodes, |node| self.nodes[node].compute_cost(weight));
        destination.inspect(|&node| self.move_seat(seat, node)).is_some()
    }

    fn relieve_overloaded_nodes(&mut self, groups: &[usize]) {
        for seat in self.list_seats(groups) {
            let (source, weight) = (self.get_occupant(seat), self.weights[seat.0]);
            let has_room = |node: usize| {
                self.nodes[node].load + weight <= self.max_loads[node] && self.has_disk_space(node, seat.0)
            };
            if self.nodes[source].load > self.max_loads[source]
                && let Some(node) = self.select_site_node(seat, has_room)
            {
                self.move_seat(seat, node);
            }
        }
    }

    fn relieve_full_nodes(&mut self, tiers: [&[usize]; 2]) {
        let is_full: Vec<_> =
            (0..self.nodes.len()).map(|node| self.get_disk_share(node, 0.0) > FULL_DISK_SHARE).collect();
        let mut tiers = tiers.map(|groups| self.list_seats(groups));
        for seats in &mut tiers {
            seats.sort_by_key(|&seat| {
                (self.origins[seat.0].contains(&self.get_occupant(seat)), Reverse(self.get_copy_cost(seat.0)))
            });
        }
        for seat in tiers.concat() {
            let source = self.get_occupant(seat);
            if is_full[source]
                && self.get_disk_share(source, 0.0) > MAX_FILLED_DISK_SHARE
                && self.map.usage.get_group_bytes(seat.0) > 0.0
                && let Some(node) = self.select_site_node(seat, |node| self.has_disk_space(node, seat.0))
            {
                self.move_seat(seat, node);
            }
        }
    }
}
