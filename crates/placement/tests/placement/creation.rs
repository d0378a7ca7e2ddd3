//! Creation and encoding.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use refquorum_placement::{ClusterMap, MoveLimits, PlacementError};
use refquorum_types::{GroupId, RepositoryName};

use crate::fixture::{count_seats, describe_node, describe_nodes, get_node_id};

#[test]
fn spreads_each_group_over_the_sites() {
    let cases: [(&[usize], &[usize]); 8] = [
        (&[2, 2, 1], &[2, 2, 1]),
        (&[4, 3, 4], &[2, 1, 2]),
        (&[20, 40, 40], &[1, 2, 2]),
        (&[7], &[5]),
        (&[4, 6], &[2, 3]),
        (&[1, 5, 1], &[1, 3, 1]),
        (&[2, 2, 3, 2], &[1, 1, 2, 1]),
        (&[9, 1, 1, 1, 1], &[1, 1, 1, 1, 1]),
    ];
    for (node_counts, expected) in cases {
        let map = ClusterMap::create_initial(describe_nodes(node_counts), 256).unwrap();
        for group in &map.groups {
            let sites = group.seats.map(|seat| &map.get_node(seat.node).unwrap().site);
            let count_site = |index| sites.iter().filter(|site| ***site == format!("s{index}")).count();
            assert_eq!(
                (0..node_counts.len()).map(count_site).collect::<Vec<_>>(),
                expected,
                "node_counts={node_counts:?}"
            );
        }
    }
}

#[test]
fn balances_across_equal_or_many_sites() {
    for node_counts in [&[3, 3, 3][..], &[2, 2, 2, 2, 1, 1, 2]] {
        let counts = count_seats(&ClusterMap::create_initial(describe_nodes(node_counts), 1000).unwrap());
        let spread = counts.values().max().unwrap() - counts.values().min().unwrap();
        assert!(spread <= 1, "node_counts={node_counts:?}, counts={counts:?}");
    }
}

#[test]
fn divides_seats_by_weight_with_at_most_one_per_group() {
    let cases = [
        ([1, 1, 2, 2, 3, 3], [100, 100, 200, 200, 300, 300]),
        ([1, 1, 1, 1, 2, 99], [100, 100, 100, 100, 200, 600]),
    ];
    for (weights, expected) in cases {
        let mut nodes = describe_nodes(&[0, 40, 1]);
        nodes.extend(weights.iter().enumerate().map(|(index, weight)| describe_node(0, index, 100 * weight)));
        let counts = count_seats(&ClusterMap::create_initial(nodes, 600).unwrap());
        assert_eq!(
            std::array::from_fn(|index| counts[&get_node_id(0, index)]),
            expected,
            "weights={weights:?}"
        );
    }
}

#[test]
fn shares_the_groups_of_a_node_with_most_other_nodes() {
    let map = ClusterMap::create_initial(describe_nodes(&[40, 40, 20]), 4096).unwrap();
    let groups = map.iterate_groups_of_node(get_node_id(0, 0));
    let peers: BTreeSet<_> = groups.flat_map(|(_, group)| group.seats.map(|seat| seat.node)).collect();
    assert!(peers.len() >= 95, "peer_count={}", peers.len());
}

/// Nodes of different releases must compute the same first map and the same group for a name.
#[test]
fn creates_a_fixed_map_from_nodes_in_any_order() {
    let mut nodes = describe_nodes(&[4, 4, 2]);
    for seed in 0..10 {
        nodes.shuffle(&mut StdRng::seed_from_u64(seed));
        let map = ClusterMap::create_initial(nodes.clone(), 256).unwrap();
        let group = map.get_group_for_name(&RepositoryName::parse_str("acme/monorepo").unwrap());
        assert_eq!(
            (xxhash_rust::xxh3::xxh3_64(&map.encode_bytes()), group),
            (15_723_196_826_329_502_734, GroupId(195)),
            "seed={seed}"
        );
    }
}

#[test]
fn rejects_invalid_input() {
    let add_node = |node| [describe_nodes(&[5]), vec![node]].concat();
    let cases = [
        (describe_nodes(&[2, 1, 1]), 16, "node_count=4"),
        (describe_nodes(&[5]), 0, "group_count=0"),
        (describe_nodes(&[5]), 65537, "group_count=65537"),
        (add_node(describe_node(0, 0, 1)), 16, "\"s0-0\" is already"),
        (add_node(describe_node(0, 9, 0)), 16, "weight is 0"),
    ];
    for (nodes, group_count, expected) in cases {
        let actual = ClusterMap::create_initial(nodes, group_count).unwrap_err().to_string();
        assert!(actual.contains(expected), "expected={expected}, actual={actual}");
    }
}

#[test]
fn decodes_a_mutated_map_to_a_usable_map_or_an_error() {
    let map = ClusterMap::create_initial(describe_nodes(&[4, 4, 2]), 16).unwrap();
    let map = map.dedicate_group(GroupId(3), map.groups[0].seats.map(|seat| seat.node)).unwrap();
    assert_eq!(refquorum_types::encoding::decode_value::<ClusterMap>(&map.encode_bytes()).unwrap(), map);
    assert!(matches!(
        ClusterMap::decode_bytes(&[0, 0, 255, 255, 255, 255, 15]),
        Err(PlacementError::InvalidEncoding(_))
    ));
    for seed in 0..5000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut bytes = map.encode_bytes();
        let index = random.random_range(0..bytes.len());
        bytes[index] = if random.random() { random.random() } else { random.random_range(0..12) };
        if let Ok(decoded) = ClusterMap::decode_bytes(&bytes) {
            let moves = decoded.plan_moves(|_, _| true, MoveLimits::default());
            assert!(decoded.apply_moves(&moves).is_ok(), "seed={seed}");
        }
    }
}
