//! The limits of repairs, and the return of seats to nodes that have retained their data.

use std::collections::BTreeSet;

use refquorum_placement::{ClusterMap, ClusterObserver, MoveConstraints, MoveLimits, NodeSpace};
use refquorum_types::{ClusterVersion, GroupId, NodeId};

use crate::fixture::{count_seats, describe_nodes, get_node_id};
use crate::rebalancing::PREPARED;

const GROUP_BYTES: u64 = 1000;

/// No copy ever completes: only the occupants of the given map vote.
struct StalledCopies<'a>(&'a ClusterMap);

impl ClusterObserver for StalledCopies<'_> {
    fn is_responsive(&self, _node: NodeId) -> bool {
        true
    }

    fn is_voting(&self, group: GroupId, node: NodeId) -> bool {
        self.0.get_group(group).unwrap().find_seat(node).is_some()
    }

    fn is_prepared(&self, group: GroupId, node: NodeId) -> bool {
        self.is_voting(group, node)
    }
}

fn create_map(node_counts: &[usize]) -> ClusterMap {
    ClusterMap::create_initial(describe_nodes(node_counts), 1024)
        .unwrap()
        .activate_version(ClusterVersion::V7)
}

fn list_groups(map: &ClusterMap, node: NodeId) -> BTreeSet<GroupId> {
    map.iterate_groups_of_node(node).map(|(group, _)| group).collect()
}

/// Each node has the data of its seats in `map`.
fn describe_disks(map: &ClusterMap, free_bytes: u64) -> MoveConstraints {
    let spaces = map.nodes.iter().map(|node| {
        let intact_groups = list_groups(map, node.id);
        let group_bytes = intact_groups.iter().map(|group| (*group, GROUP_BYTES)).collect();
        (node.id, NodeSpace { free_bytes, group_bytes, intact_groups })
    });
    MoveConstraints { spaces: Some(spaces.collect()), ..Default::default() }
}

fn run_steps(map: ClusterMap, observer: &impl ClusterObserver, constraints: &MoveConstraints) -> ClusterMap {
    let advance_map =
        |map: &ClusterMap| map.advance_moves(observer, MoveLimits::default(), constraints).unwrap();
    let (step_count, map) =
        std::iter::successors(Some(map), advance_map).take(101).enumerate().last().unwrap();
    assert!(step_count < 100, "the moves do not converge");
    map
}

fn reboot_node(map: &ClusterMap, node: NodeId) -> ClusterMap {
    map.replace_storage(node, 7).unwrap().activate_node(node).unwrap()
}

#[test]
fn assigns_no_node_more_than_its_free_space() {
    let (before, node) = (create_map(&[8, 8, 4]), get_node_id(0, 0));
    let mut constraints = describe_disks(&before, 11 * GROUP_BYTES - 1);
    constraints.spaces.as_mut().unwrap().remove(&get_node_id(0, 1));
    let [repaired, drained] = [before.mark_node_dead(node), before.drain_node(node)]
        .map(|map| run_steps(map.unwrap(), &StalledCopies(&before), &constraints));
    assert_eq!((count_seats(&repaired)[&node], drained.pending_moves.len()), (256 - 60, 60));
}

#[test]
fn exceeds_the_share_limit_only_after_the_timeout_or_a_replacement() {
    let node = get_node_id(0, 0);
    let map =
        run_steps(create_map(&[4, 4, 2]).declare_node_lost(node).unwrap(), &PREPARED, &Default::default());
    assert_eq!([0, 1, 2, 3].map(|index| count_seats(&map)[&get_node_id(0, index)]), [128, 640, 640, 640]);
    let expired = MoveConstraints { expired_nodes: [node].into(), ..Default::default() };
    for (map, constraints) in [(map.replace_node(node).unwrap(), Default::default()), (map, expired)] {
        assert_eq!(count_seats(&run_steps(map, &PREPARED, &constraints))[&node], 0);
    }
}

#[test]
fn keeps_a_replacement_that_precedes_the_declaration() {
    let (before, node) = (create_map(&[4, 4, 2]), get_node_id(0, 0));
    for (first, expected_count) in [(before.replace_node(node), 0), (before.declare_node_lost(node), 128)] {
        let map = first.unwrap().declare_node_lost(node).unwrap();
        assert_eq!(count_seats(&run_steps(map, &PREPARED, &Default::default()))[&node], expected_count);
    }
}

#[test]
fn moves_no_seat_of_a_site_whose_nodes_return_one_by_one() {
    let (before, nodes) = (create_map(&[8, 8, 4]), (0..8).map(|index| get_node_id(0, index)));
    let mut map = nodes.clone().fold(before.clone(), |map, node| map.declare_node_lost(node).unwrap());
    for node in nodes {
        map = run_steps(reboot_node(&map, node), &PREPARED, &describe_disks(&before, u64::MAX));
        assert!(map.predecessors.is_empty(), "moved_group_count={}", map.predecessors.len());
    }
    assert!(map.is_balanced());
}

#[test]
fn returns_seats_to_the_node_that_has_retained_their_data() {
    for node_counts in [[8, 8, 4], [16, 16, 8]] {
        let before = create_map(&node_counts).create_initial_cells();
        let constraints = describe_disks(&before, u64::MAX);
        for (index, completes_copies) in (0..4).flat_map(|index| [(index, false), (index, true)]) {
            let settle_map = |map| match completes_copies {
                true => run_steps(map, &PREPARED, &constraints),
                false => run_steps(map, &StalledCopies(&before), &constraints),
            };
            let node = get_node_id(0, index);
            let repaired = settle_map(before.declare_node_lost(node).unwrap());
            assert_eq!(count_seats(&repaired)[&node], 0);
            let [expected, actual] =
                [&before, &settle_map(reboot_node(&repaired, node))].map(|map| list_groups(map, node));
            let changed_count =
                expected.difference(&actual).count().max(actual.difference(&expected).count());
            assert!(
                changed_count * 100 < expected.len(),
                "node_counts={node_counts:?}, index={index}, completes_copies={completes_copies}, changed_count={changed_count}"
            );
        }
    }
}

#[test]
fn drains_a_node_beside_a_returning_one_without_space() {
    let (before, returning_node, drained_node) =
        (create_map(&[4, 4, 2]), get_node_id(0, 0), get_node_id(0, 1));
    let repaired = run_steps(before.replace_node(returning_node).unwrap(), &PREPARED, &Default::default());
    let mut constraints = describe_disks(&repaired, u64::MAX);
    let intact_groups = list_groups(&before, returning_node);
    let group_bytes = intact_groups.iter().map(|group| (*group, GROUP_BYTES / 2)).collect();
    let space = NodeSpace { free_bytes: 0, group_bytes, intact_groups };
    constraints.spaces.as_mut().unwrap().insert(returning_node, space);
    let map = reboot_node(&repaired, returning_node).drain_node(drained_node).unwrap();
    let seat_counts = count_seats(&run_steps(map, &PREPARED, &constraints));
    assert_eq!([seat_counts[&returning_node], seat_counts[&drained_node]], [0, 0]);
}
