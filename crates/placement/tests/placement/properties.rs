//! Invariants under seeded random sequences of edits and moves.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use refquorum_placement::{ClusterMap, MoveLimits, NodeState, PlacementError};
use refquorum_types::GroupId;

use crate::fixture::{complete_moves, count_seats, describe_node, describe_nodes};
use crate::rebalancing::{Observer, PREPARED};

const GROUP_COUNT: u32 = 64;

pub fn apply_random_edit(
    map: &ClusterMap,
    random: &mut StdRng,
    max_weight_factor: u32,
) -> Result<ClusterMap, PlacementError> {
    let node = map.nodes.choose(random).unwrap().id;
    let group = GroupId(random.random_range(0..3));
    let weight = 100 * random.random_range(1..=max_weight_factor);
    match random.random_range(0..9) {
        0 | 1 => {
            map.add_node(describe_node(random.random_range(0..3), random.random_range(0..30), weight), 1)
        }
        2 => map.drain_node(node),
        3 => map.mark_node_dead(node),
        4 => map.activate_node(node),
        5 => map.remove_node(node),
        6 => map.replace_storage(node, random.random()),
        7 => map.dedicate_group(group, map.groups.choose(random).unwrap().seats.map(|seat| seat.node)),
        _ => map.release_group(group),
    }
}

/// Plans one step under random votes and limits, and checks the safety rules of each move.
fn apply_checked_step(map: &ClusterMap, random: &mut StdRng, seed: u64) -> ClusterMap {
    let votes: Vec<[bool; 5]> =
        map.groups.iter().map(|_| std::array::from_fn(|_| random.random_bool(0.93))).collect();
    let limits =
        MoveLimits { max_moves: random.random_range(10..80), max_moves_per_node: random.random_range(1..10) };
    let moves = map.plan_moves(|group, index| votes[group.0 as usize][index], limits);
    let next = map.apply_moves(&moves).unwrap();
    assert!(moves.len() <= limits.max_moves, "seed={seed}");
    let is_dead = |node| map.get_node(node).unwrap().state == NodeState::Dead;
    for seat_move in &moves {
        let index = seat_move.group.0 as usize;
        let seats = map.groups[index].seats.iter().zip(votes[index]);
        let voter_count = seats.filter(|(seat, is_voting)| *is_voting && seat.node != seat_move.from).count();
        match is_dead(seat_move.from) {
            true => assert!(voter_count >= 3, "seed={seed}"),
            false => assert_eq!(votes[index], [true; 5], "seed={seed}"),
        }
        assert!(
            moves.iter().filter(|other| other.to == seat_move.to).count() <= limits.max_moves_per_node,
            "seed={seed}"
        );
    }
    for (before, after) in map.groups.iter().zip(&next.groups) {
        let changed_seats: Vec<_> =
            before.seats.iter().zip(&after.seats).filter(|(old, new)| old != new).collect();
        assert!(
            changed_seats.len() <= 1 && after.epoch.0 == before.epoch.0 + changed_seats.len() as u64,
            "seed={seed}"
        );
        for (old, new) in changed_seats {
            assert_eq!(new.since_epoch, after.epoch, "seed={seed}");
            assert_eq!(
                map.get_node(old.node).unwrap().site,
                map.get_node(new.node).unwrap().site,
                "seed={seed}"
            );
        }
    }
    next
}

#[test]
fn keeps_invariants_and_converges_under_random_edits() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let node_counts: Vec<_> = (0..random.random_range(1..7)).map(|_| random.random_range(5..9)).collect();
        let max_weight_factor = if seed % 2 == 0 { 1 } else { 4 };
        let mut map = ClusterMap::create_initial(describe_nodes(&node_counts), GROUP_COUNT).unwrap();
        assert_eq!(map.plan_moves(|_, _| true, MoveLimits::UNLIMITED), [], "seed={seed}");
        for _ in 0..30 {
            if let Ok(next) = apply_random_edit(&map, &mut random, max_weight_factor) {
                assert_eq!(next.version, map.version + 1, "seed={seed}");
                map = apply_checked_step(&next, &mut random, seed);
            }
            // Decoding also verifies that each group has five distinct, known nodes.
            assert_eq!(ClusterMap::decode_bytes(&map.encode_bytes()).as_ref(), Ok(&map), "seed={seed}");
        }
        map = complete_moves(map, MoveLimits::default()).0;

        for group in map.dedicated_groups.clone().into_keys() {
            map = map.release_group(group).unwrap();
        }
        for node in map.nodes.clone() {
            map = map.activate_node(node.id).unwrap();
        }
        map = complete_moves(map, MoveLimits::default()).0;
        let counts = count_seats(&map);
        for (left, right) in
            map.nodes.iter().flat_map(|left| map.nodes.iter().map(move |right| (left, right)))
        {
            if max_weight_factor == 1 && left.site == right.site {
                assert!(counts[&left.id] <= counts[&right.id] + 1, "seed={seed}, counts={counts:?}");
            }
        }
    }
}

#[test]
fn pending_moves_stay_valid_and_complete_under_random_edits() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut map = ClusterMap::create_initial(describe_nodes(&[5, 5, 3]), GROUP_COUNT).unwrap();
        for _ in 0..30 {
            map = apply_random_edit(&map, &mut random, 4).unwrap_or(map);
            let unresponsive_node = map.nodes.choose(&mut random).map(|node| node.id);
            let observer = Observer { unresponsive_node, is_prepared: random.random_bool(0.3) };
            map = map
                .advance_moves(&observer, MoveLimits::default(), &Default::default())
                .unwrap()
                .unwrap_or(map);
            assert_eq!(ClusterMap::decode_bytes(&map.encode_bytes()).as_ref(), Ok(&map), "seed={seed}");
        }
        let steps = std::iter::successors(Some(map), |map| {
            map.advance_moves(&PREPARED, MoveLimits::default(), &Default::default()).unwrap()
        });
        let map = steps.take(100).last().unwrap();
        assert!(map.pending_moves.is_empty(), "seed={seed}");
        assert_eq!(map.plan_moves(|_, _| true, MoveLimits::default()), [], "seed={seed}");
        let counts = count_seats(&map);
        let is_vacated =
            map.nodes.iter().all(|node| node.state == NodeState::Active || counts[&node.id] == 0);
        assert_eq!(map.is_balanced(), is_vacated, "seed={seed}");
    }
}
