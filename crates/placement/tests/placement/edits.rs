//! Single edits and the moves that follow them.

use std::collections::BTreeSet;
use std::time::Duration;

use refquorum_placement::{ClusterMap, Move, MoveLimits, ReplacementPolicy};
use refquorum_types::{Epoch, GroupId};

use crate::fixture::{
    complete_moves, compute_minimum_moves, count_seats, describe_node, describe_nodes, get_node_id,
};

fn create_map(node_counts: &[usize]) -> ClusterMap {
    ClusterMap::create_initial(describe_nodes(node_counts), 512).unwrap()
}

#[test]
fn replacing_storage_begins_an_occupancy_in_each_group_of_the_node() {
    let (before, node) = (create_map(&[4, 4, 2]), get_node_id(0, 0));
    let after = before.replace_storage(node, 7).unwrap();
    assert_eq!((after.version, after.get_node(node).unwrap().storage_id), (2, 7));
    for (mut expected, actual) in before.groups.into_iter().zip(after.groups) {
        if let Some(seat_index) = expected.find_seat(node) {
            (expected.epoch, expected.seats[seat_index].since_epoch) = (Epoch(2), Epoch(2));
        }
        assert_eq!(actual, expected);
    }
}

#[test]
fn moves_close_to_the_minimum_number_of_seats() {
    for node_counts in [[4, 4, 2], [40, 40, 20]] {
        let (before, node) = (create_map(&node_counts), get_node_id(0, 0));
        let edits = [
            before.add_node(describe_node(0, 99, 100), 1),
            before.update_node(describe_node(0, 0, 150)),
            before.drain_node(node),
            before.mark_node_dead(node),
        ];
        for (index, edited) in edits.into_iter().enumerate() {
            let (after, steps) = complete_moves(edited.unwrap(), MoveLimits::default());
            let (actual, minimum) = (steps.concat().len(), compute_minimum_moves(&before, &after));
            assert!(
                minimum > 0 && actual <= minimum * 105 / 100,
                "index={index}, actual={actual}, minimum={minimum}"
            );
        }
    }
}

#[test]
fn spreads_the_seats_of_a_dead_node_and_then_removes_it() {
    let node = get_node_id(0, 0);
    let (map, steps) =
        complete_moves(create_map(&[10, 10, 5]).mark_node_dead(node).unwrap(), MoveLimits::default());
    assert_eq!(steps[0].iter().map(|seat_move| seat_move.to).collect::<BTreeSet<_>>().len(), 9);
    assert!(map.remove_node(node).unwrap_err().to_string().contains("successors do not vote"));
    let map = map.record_complete_copies(|_, _| true).unwrap();
    assert_eq!(map.remove_node(node).unwrap().get_node(node), None);
}

#[test]
fn repairs_seats_while_another_node_is_down() {
    let map = create_map(&[4, 4, 2]).mark_node_dead(get_node_id(0, 0)).unwrap();
    let is_voting =
        |group, index: usize| map.get_group(group).unwrap().seats[index].node != get_node_id(0, 1);
    let moves = map.plan_moves(is_voting, MoveLimits { max_moves: 20, max_moves_per_node: 8 });
    assert_eq!(moves.len(), 12);
    assert!(moves.iter().all(|seat_move| seat_move.to != get_node_id(0, 1)));
}

#[test]
fn dedicates_and_releases_a_group() {
    let nodes =
        [(2, 0), (0, 0), (0, 1), (1, 2), (1, 3)].map(|(site_index, index)| get_node_id(site_index, index));
    let complete = |map: Result<ClusterMap, _>| complete_moves(map.unwrap(), MoveLimits::default()).0;
    let map = complete(create_map(&[4, 4, 2]).dedicate_group(GroupId(9), nodes));
    for node in nodes {
        assert_eq!(
            map.iterate_groups_of_node(node).map(|(group, _)| group).collect::<Vec<_>>(),
            [GroupId(9)]
        );
    }
    let repaired = complete(map.mark_node_dead(nodes[0]));
    assert_eq!(count_seats(&repaired)[&nodes[0]], 0);
    assert_eq!(count_seats(&complete(repaired.activate_node(nodes[0])))[&nodes[0]], 1);
    assert!(count_seats(&complete(map.release_group(GroupId(9)))).values().all(|&count| count == 256));
}

#[test]
fn rejects_invalid_edits() {
    let (map, node) = (create_map(&[2, 3, 1]), get_node_id(0, 0));
    let seats = map.groups[0].seats.map(|seat| seat.node);
    let spare_node = (0..3).map(|index| get_node_id(1, index)).find(|node| !seats.contains(node)).unwrap();
    let valid_move = Move { group: GroupId(0), seat_index: 2, from: seats[2], to: spare_node };
    let cases = [
        (map.replace_storage(get_node_id(9, 9), 1), "not in the cluster map"),
        (map.add_node(describe_node(0, 0, 1), 1), "already in the cluster map"),
        (map.add_node(describe_node(9, 0, 1), 1), "site \"s9\""),
        (map.drain_node(node), "1 active, undedicated nodes for 2 seats"),
        (map.remove_node(node), "still holds 512 seats"),
        (map.dedicate_group(GroupId(0), seats), "0 active, undedicated nodes"),
        (map.dedicate_group(GroupId(0), [node; 5]), "needs distinct nodes"),
        (map.release_group(GroupId(0)), "not dedicated"),
        (map.apply_moves(&[valid_move, valid_move]), "another move"),
        (map.apply_moves(&[Move { seat_index: 9, ..valid_move }]), "does not occupy"),
        (map.apply_moves(&[Move { to: seats[3], ..valid_move }]), "already has a seat"),
        (map.apply_moves(&[Move { seat_index: 0, from: seats[0], ..valid_move }]), "another site"),
        (map.mark_node_dead(spare_node).unwrap().apply_moves(&[valid_move]), "not active"),
    ];
    for (result, expected) in cases {
        let actual = result.err().map(|error| error.to_string()).unwrap_or_default();
        assert!(actual.contains(expected), "expected={expected}, actual={actual}");
    }
}

#[test]
fn selects_dead_nodes_only_outside_an_outage() {
    let policy = ReplacementPolicy { dead_timeout: Duration::from_secs(60), max_failed_percent: 20 };
    // Node counts, nodes already dead, downtimes in seconds of the following nodes of site 0, expected count.
    let cases: [(&[usize], usize, &[u64], usize); 8] = [
        (&[10, 10, 5], 0, &[59], 0),
        (&[10, 10, 5], 0, &[60, 1], 1),
        (&[10, 10, 5], 0, &[60, 60], 2),
        (&[10, 10, 5], 0, &[60, 1, 1], 0),
        (&[10, 10, 5], 0, &[60; 10], 0),
        (&[10, 10, 5], 2, &[60], 0),
        (&[3, 3, 1], 0, &[60], 1),
        (&[2, 2, 1], 0, &[60], 0),
    ];
    for (node_counts, dead_count, downtimes, expected) in cases {
        let map = (0..dead_count)
            .fold(create_map(node_counts), |map, index| map.mark_node_dead(get_node_id(0, index)).unwrap());
        let get_downtime = |node| {
            let mut failures = (dead_count..).zip(downtimes);
            failures
                .find(|&(index, _)| get_node_id(0, index) == node)
                .map(|(_, &seconds)| Duration::from_secs(seconds))
        };
        let actual = map.select_dead_nodes(get_downtime, policy).len();
        assert_eq!(
            actual, expected,
            "node_counts={node_counts:?}, dead_count={dead_count}, downtimes={downtimes:?}"
        );
    }
}
