//! Placement by load and size, under simulated measurements.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_placement::{ClusterMap, GroupUsage, MoveLimits, NodeCapacity, UsageFilter};
use refquorum_types::{GroupId, NodeId};

use crate::fixture::{complete_moves, count_seats, count_spanning_groups, describe_nodes, get_node_id};

const TERABYTE: u64 = 1_000_000_000_000;
const CORE: u64 = 1_000_000;
const GROUP_COUNT: u32 = 256;

struct Simulation {
    map: ClusterMap,
    filter: UsageFilter,
    groups: BTreeMap<GroupId, GroupUsage>,
    nodes: BTreeMap<NodeId, NodeCapacity>,
    random: StdRng,
    recording_count: usize,
}

impl Simulation {
    /// Each node has 8 cores and 20 TB. Requests use 2% of the cores, and objects `disk_percent` of the disks.
    fn new(node_counts: &[usize], disk_percent: u64, seed: u64) -> Self {
        let map = ClusterMap::create_initial(describe_nodes(node_counts), GROUP_COUNT).unwrap();
        let (node_count, group_count) = (map.nodes.len() as u64, u64::from(GROUP_COUNT));
        let usage = GroupUsage {
            cpu_microseconds: node_count * 8 * CORE / 50 / group_count,
            stored_bytes: node_count * 20 * TERABYTE / 100 * disk_percent / 5 / group_count,
        };
        let capacity = NodeCapacity { core_count: 8, disk_bytes: 20 * TERABYTE };
        Self {
            filter: UsageFilter::new(&map),
            groups: map.iterate_groups().map(|(group, _)| (group, usage)).collect(),
            nodes: map.nodes.iter().map(|node| (node.id, capacity)).collect(),
            map,
            random: StdRng::seed_from_u64(seed),
            recording_count: 0,
        }
    }

    fn get_usage(&mut self, group: u32) -> &mut GroupUsage {
        self.groups.get_mut(&GroupId(group)).unwrap()
    }

    /// Takes measurements with `load_factor` and 15% noise in each group. Returns the number of moves.
    fn run_minutes(&mut self, minute_count: usize, load_factor: f64) -> usize {
        let mut move_count = 0;
        for _ in 0..minute_count {
            let mut groups = self.groups.clone();
            for usage in groups.values_mut() {
                let factor = load_factor * self.random.random_range(0.85..1.15);
                usage.cpu_microseconds = (usage.cpu_microseconds as f64 * factor) as u64;
            }
            let usage = self.filter.add_measurement(&self.map, &groups, &self.nodes);
            if self.map.is_usage_outdated(&usage) {
                self.recording_count += 1;
                let (map, steps) = complete_moves(self.map.record_usage(usage), MoveLimits::default());
                assert_eq!(ClusterMap::decode_bytes(&map.encode_bytes()).as_ref(), Ok(&map));
                (self.map, move_count) = (map, move_count + steps.concat().len());
            }
        }
        move_count
    }

    /// Returns the highest share of a node's cores, and of a node's disk, that its groups use.
    fn find_max_shares(&self) -> (f64, f64) {
        let compute_shares = |(&node, capacity): (&NodeId, &NodeCapacity)| {
            let groups: Vec<_> =
                self.map.iterate_groups_of_node(node).map(|(id, _)| self.groups[&id]).collect();
            (
                groups.iter().map(|usage| usage.cpu_microseconds).sum::<u64>() as f64 / (5 * 8 * CORE) as f64,
                groups.iter().map(|usage| usage.stored_bytes).sum::<u64>() as f64
                    / capacity.disk_bytes as f64,
            )
        };
        self.nodes
            .iter()
            .map(compute_shares)
            .fold((0.0, 0.0), |max, next| (max.0.max(next.0), max.1.max(next.1)))
    }
}

#[test]
fn moves_the_other_groups_away_from_a_hot_one() {
    let mut simulation = Simulation::new(&[40, 40, 20], 30, 0);
    let seats = simulation.map.groups[7].seats;
    assert_eq!(simulation.run_minutes(10, 1.0), 0);
    simulation.get_usage(7).cpu_microseconds = 2 * CORE;
    assert_eq!(simulation.run_minutes(4, 1.0) + simulation.run_minutes(1, 0.01), 0, "a burst moves no seat");
    assert!(simulation.run_minutes(5, 1.0) > 0);
    let counts = count_seats(&simulation.map);
    assert_eq!(simulation.map.groups[7].seats, seats);
    assert_eq!(seats.map(|seat| counts[&seat.node]), [1; 5]);
    assert!(counts.values().all(|&count| count <= 14), "counts={counts:?}");
    assert_eq!(count_spanning_groups(&simulation.map), 0);

    // Another node continues the planning, while the repository is idle.
    simulation.filter = UsageFilter::new(&simulation.map);
    simulation.get_usage(7).cpu_microseconds = 0;
    assert_eq!(simulation.run_minutes(600, 1.0), 0);
    // The load of the group is forgotten after some weeks.
    for _ in 0..40_000 {
        simulation.filter.add_measurement(&simulation.map, &BTreeMap::new(), &simulation.nodes);
    }
    simulation.run_minutes(1, 1.0);
    assert!(count_seats(&simulation.map).values().all(|count| (12..=13).contains(count)));
}

#[test]
fn separates_hot_groups_that_share_nodes() {
    let mut simulation = Simulation::new(&[12, 12, 6], 30, 0);
    let groups = simulation.map.iterate_groups_of_node(get_node_id(0, 0));
    let hot_groups: Vec<_> = groups.map(|(group, _)| group.0).take(3).collect();
    hot_groups.iter().for_each(|&group| simulation.get_usage(group).cpu_microseconds = 8 * CORE);
    simulation.run_minutes(5, 1.0);
    for node in &simulation.map.nodes {
        let groups = simulation.map.iterate_groups_of_node(node.id);
        assert!(groups.filter(|(group, _)| hot_groups.contains(&group.0)).count() <= 1, "node={}", node.name);
    }
}

#[test]
fn relieves_a_node_with_a_smaller_disk() {
    let mut simulation = Simulation::new(&[8, 8, 4], 45, 0);
    simulation.nodes.get_mut(&get_node_id(0, 0)).unwrap().disk_bytes = 5 * TERABYTE;
    assert!(simulation.run_minutes(1, 1.0) > 0);
    assert!(simulation.find_max_shares().1 <= 0.8);
    assert_eq!(simulation.run_minutes(20, 1.0), 0);
}

#[test]
fn balances_uneven_groups_and_then_stays_still() {
    for seed in 0..16 {
        let cell_count = [1, 2, 4, 10][seed as usize % 4];
        let node_counts = [4 * cell_count + seed as usize % 3, 4 * cell_count, 2 * cell_count];
        let mut simulation = Simulation::new(&node_counts, 35, seed);
        // Pareto distributions, up to a tenth of five nodes' cores and half of a disk.
        for usage in simulation.groups.values_mut() {
            let mut draw_factor =
                |exponent: f64| simulation.random.random_range(1e-9..1.0_f64).powf(exponent);
            usage.cpu_microseconds =
                ((usage.cpu_microseconds as f64 * draw_factor(-0.9)) as u64).min(4 * CORE);
            usage.stored_bytes = ((usage.stored_bytes as f64 * draw_factor(-0.45)) as u64).min(10 * TERABYTE);
        }
        let before = simulation.find_max_shares();
        simulation.run_minutes(600, 1.0);
        let after = simulation.find_max_shares();
        assert!(after.0 <= 0.18 && after.1 <= 0.85, "seed={seed}, before={before:?}, after={after:?}");
        // One recording has the sizes, and one the loads. Noise may raise the peaks once more.
        assert!(
            simulation.recording_count <= 3,
            "seed={seed}, recording_count={}",
            simulation.recording_count
        );
        // A load that falls and rises below its peak, as by night and day, moves nothing.
        for load_factor in [0.2, 0.9, 0.5, 0.9] {
            assert_eq!(simulation.run_minutes(180, load_factor), 0, "seed={seed}");
        }
    }
}
