//! Cells: their creation, migration into them, and growth.

use std::collections::BTreeSet;

use refquorum_placement::{ClusterMap, MoveLimits};

use crate::fixture::{
    complete_moves, count_seats, count_spanning_groups, create_scattered_map, describe_node, describe_nodes,
    get_node_id, list_peer_counts,
};
use crate::rebalancing::PREPARED;

fn settle_map(map: ClusterMap) -> ClusterMap {
    complete_moves(map, MoveLimits::default()).0
}

fn list_seat_counts(map: &ClusterMap) -> Vec<usize> {
    count_seats(map).into_values().collect::<BTreeSet<_>>().into_iter().collect()
}

#[test]
fn shares_the_groups_of_a_node_with_nine_others() {
    let map = ClusterMap::create_initial(describe_nodes(&[40, 40, 20]), 4096).unwrap();
    assert_eq!(list_peer_counts(&map), [vec![8; 20], vec![9; 80]].concat());
    assert_eq!(list_seat_counts(&map), [204, 205]);
    assert!(map.is_balanced());
}

#[test]
fn moves_a_scattered_cluster_into_cells_within_a_bounded_load() {
    let mut map = create_scattered_map(&[40, 40, 20], 1024);
    assert!(list_peer_counts(&map)[0] > 60);
    let misplaced_count = map.count_misplaced_seats();
    while let Some(next) = map.advance_moves(&PREPARED, MoveLimits::default()).unwrap() {
        map = ClusterMap::decode_bytes(&next.encode_bytes()).unwrap();
        let mut counts = count_seats(&map);
        map.pending_moves.values().for_each(|pending| *counts.get_mut(&pending.to).unwrap() += 1);
        assert!(counts.values().all(|&count| count <= 64), "counts={counts:?}");
    }
    assert_eq!((count_spanning_groups(&map), list_seat_counts(&map)), (0, vec![51, 52]));
    let move_count: u64 = map.groups.iter().map(|group| group.epoch.0 - 1).sum();
    assert!(move_count == misplaced_count as u64 && move_count < 1024 * 5 * 2 / 3, "move_count={move_count}");
}

#[test]
fn grows_from_five_to_100_nodes_in_balance() {
    for batch_size in [1, 7, 95] {
        let mut map = ClusterMap::create_initial(describe_nodes(&[2, 2, 1]), 256).unwrap();
        for index in 0..95 {
            map = map.add_node(describe_node([0, 1, 0, 1, 2][index % 5], 10 + index, 100), 1).unwrap();
            if (index + 1) % batch_size == 0 || index == 94 {
                map = settle_map(map);
            }
        }
        assert_eq!(
            (count_spanning_groups(&map), list_seat_counts(&map)),
            (0, vec![12, 13]),
            "batch_size={batch_size}"
        );
        assert!(list_peer_counts(&map)[0] >= 7, "batch_size={batch_size}");
    }
}

#[test]
fn repairs_on_the_whole_site_and_returns_to_the_cell() {
    let before = ClusterMap::create_initial(describe_nodes(&[40, 40, 20]), 4096).unwrap();
    let dead = before.mark_node_dead(get_node_id(0, 0)).unwrap();
    let add_node = |map: &ClusterMap| map.add_node(describe_node(0, 99, 100), 1).unwrap();
    // The replacement is added before or after the repair.
    for (map, is_replaced) in [(add_node(&dead), true), (dead, false)] {
        let (mut map, steps) = complete_moves(map, MoveLimits::default());
        let repairs: Vec<_> =
            steps[0].iter().filter(|seat_move| seat_move.from == get_node_id(0, 0)).collect();
        assert_eq!(repairs.len(), count_seats(&before)[&get_node_id(0, 0)]);
        for node in &map.nodes {
            assert!(repairs.iter().filter(|repair| repair.to == node.id).count() <= 7, "node={}", node.name);
        }
        if !is_replaced {
            map = settle_map(add_node(&map));
        }
        assert_eq!((count_spanning_groups(&map), list_seat_counts(&map)), (0, vec![0, 204, 205]));
    }
}

#[test]
fn drains_a_node_to_its_cell_and_two_others() {
    let before = ClusterMap::create_initial(describe_nodes(&[40, 40, 20]), 4096).unwrap();
    let (map, steps) = complete_moves(before.drain_node(get_node_id(0, 0)).unwrap(), MoveLimits::default());
    let destinations: BTreeSet<_> = steps.concat().iter().map(|seat_move| seat_move.to).collect();
    assert!(destinations.len() <= 3 + 2 * 4, "destination_count={}", destinations.len());
    assert!(*list_seat_counts(&map).last().unwrap() <= 231);
}

#[test]
fn divides_seats_by_weight_among_cells() {
    let mut nodes = describe_nodes(&[40, 40, 20]);
    for (index, node) in nodes.iter_mut().enumerate() {
        node.weight = [100, 200, 100, 300, 150][index % 5];
    }
    let map = ClusterMap::create_initial(nodes, 4096).unwrap();
    let counts = count_seats(&map);
    for node in &map.nodes {
        // Each site has 170 units of weight per node, and 204.8 seats.
        let share = counts[&node.id] as f64 / (f64::from(node.weight) / 170.0 * 204.8);
        assert!((0.8..=1.1).contains(&share), "node={}, share={share}", node.name);
    }
    assert!(count_spanning_groups(&map) < 4096 / 10, "count={}", count_spanning_groups(&map));
}
