//! Cells: their effect on peers and fatal triples, and their changes with the cluster.

use std::collections::{BTreeMap, BTreeSet};

use rand::SeedableRng;
use rand::rngs::StdRng;
use refquorum_placement::{ClusterMap, MoveLimits};
use refquorum_types::ClusterVersion;

use crate::fixture::{complete_moves, count_seats, describe_node, describe_nodes, get_node_id};
use crate::properties::apply_random_edit;

fn create_fleet() -> ClusterMap {
    ClusterMap::create_initial(describe_nodes(&[40, 40, 20]), 4096).unwrap()
}

fn settle_map(map: ClusterMap) -> ClusterMap {
    complete_moves(map.advance_cells().unwrap_or(map), MoveLimits::default()).0
}

fn count_seats_outside_cells(map: &ClusterMap) -> usize {
    let seats = map.iterate_groups().flat_map(|(id, group)| group.seats.map(|seat| (id, seat.node)));
    seats.filter(|(group, node)| map.get_group_cell(*group) != map.get_node_cell(*node)).count()
}

fn assert_fleet_targets(map: &ClusterMap) {
    let (mut triples, mut peers) = (BTreeSet::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for mut nodes in map.groups.iter().map(|group| group.seats.map(|seat| seat.node)) {
        nodes.sort();
        for (last, node) in nodes.into_iter().enumerate() {
            peers.entry(node).or_default().extend(nodes.into_iter().filter(|other| *other != node));
            triples.extend(
                (0..last)
                    .flat_map(|middle| (0..middle).map(move |first| (nodes[first], nodes[middle], node))),
            );
        }
    }
    let fatal_percent = 100.0 * triples.len() as f64 / f64::from(100 * 99 * 98 / 6);
    let max_peer_count = peers.values().map(BTreeSet::len).max().unwrap();
    let seat_counts: BTreeSet<_> = count_seats(map).into_values().collect();
    println!(
        "fatal_percent={fatal_percent:.2}, max_peer_count={max_peer_count}, seat_counts={seat_counts:?}"
    );
    assert!(fatal_percent <= 3.0 && max_peer_count <= 19);
    assert_eq!(seat_counts, [204, 205].into());
}

#[test]
fn creates_100_nodes_in_five_cells() {
    let map = create_fleet().create_initial_cells();
    assert_eq!((map.version, map.cell_count, map.is_balanced()), (1, 5, true));
    assert_fleet_targets(&map);
}

#[test]
fn forms_cells_only_on_request_and_within_the_share_limit() {
    let map = create_fleet();
    assert_eq!(map.advance_cells(), None);
    let mut map = map.enable_cells();
    let steps = complete_moves(map.clone(), MoveLimits::default()).1;
    let (move_count, minimum) = (steps.concat().len(), count_seats_outside_cells(&map));
    println!("move_count={move_count}, minimum={minimum}");
    assert!(move_count <= minimum * 101 / 100);
    for moves in steps {
        map = map.apply_moves(&moves).unwrap();
        assert!(count_seats(&map).into_values().all(|count| count <= 256));
    }
    assert_fleet_targets(&map);
}

#[test]
fn adds_cells_as_the_cluster_grows() {
    let mut map =
        ClusterMap::create_initial(describe_nodes(&[8, 8, 4]), 4096).unwrap().create_initial_cells();
    for node_counts in [[16, 16, 8], [40, 40, 20]] {
        for node in describe_nodes(&node_counts) {
            map = map.add_node(node, 1).unwrap_or(map);
            map = map.advance_cells().unwrap_or(map);
        }
        map = settle_map(map);
    }
    assert_fleet_targets(&map);
}

#[test]
fn repairs_across_the_site_and_then_restores_the_cell() {
    let map = create_fleet().create_initial_cells().mark_node_dead(get_node_id(0, 0)).unwrap();
    let (map, steps) = complete_moves(map, MoveLimits::default());
    assert_eq!(steps[0].iter().map(|seat_move| seat_move.to).collect::<BTreeSet<_>>().len(), 39);
    assert_eq!((count_seats_outside_cells(&map), map.advance_cells()), (0, None));
    let map = map.record_complete_copies(|_, _| true).unwrap().remove_node(get_node_id(0, 0)).unwrap();
    assert_fleet_targets(&settle_map(map.add_node(describe_node(0, 99, 100), 1).unwrap()));
}

#[test]
fn cells_converge_under_random_edits() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut map =
            ClusterMap::create_initial(describe_nodes(&[14, 14, 8]), 128).unwrap().create_initial_cells();
        for _ in 0..40 {
            map = settle_map(apply_random_edit(&map, &mut random, 4).unwrap_or(map));
            assert_eq!(ClusterMap::decode_bytes(&map.encode_bytes()).as_ref(), Ok(&map), "seed={seed}");
        }
        assert_eq!(settle_map(map).advance_cells(), None, "seed={seed}");
    }
}

/// B518
#[test]
fn restores_the_cells_if_a_node_is_added_before_the_replacement_of_another() {
    let initial =
        ClusterMap::create_initial(describe_nodes(&[14, 14, 8]), 128).unwrap().create_initial_cells();
    let initial = initial.activate_version(ClusterVersion::V8);
    for failed_node in (0..8).map(|index| get_node_id(2, index)) {
        let map = settle_map(initial.add_node(describe_node(2, 99, 100), 1).unwrap());
        let map = settle_map(settle_map(map.replace_node(failed_node).unwrap()));
        assert_eq!(count_seats_outside_cells(&map), 0, "failed_node={failed_node}");
    }
}

/// B964
#[test]
fn keeps_the_cells_of_release_0_7_until_cluster_version_8() {
    let map = ClusterMap::create_initial(describe_nodes(&[14, 14, 8]), 128).unwrap().create_initial_cells();
    let failed_node = (0..8).map(|index| get_node_id(2, index)).find(|node| map.get_node_cell(*node) == 1);
    let map = map.activate_version(ClusterVersion::V7).add_node(describe_node(2, 99, 100), 1).unwrap();
    let map = settle_map(settle_map(map).replace_node(failed_node.unwrap()).unwrap());
    assert_eq!(map.advance_cells(), None);
    assert_ne!(count_seats_outside_cells(&map), 0);
    assert_eq!(count_seats_outside_cells(&settle_map(map.activate_version(ClusterVersion::V8))), 0);
}
