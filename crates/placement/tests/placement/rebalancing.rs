//! Pending moves, and the restart of groups.

use refquorum_placement::{ClusterMap, ClusterObserver, Move, MoveLimits};
use refquorum_types::{Epoch, GroupId, NodeId};

use crate::fixture::{compute_minimum_moves, describe_node, describe_nodes, get_node_id};

/// Every node claims to vote, even the unresponsive one.
#[derive(Clone, Copy, Default)]
pub struct Observer {
    pub unresponsive_node: Option<NodeId>,
    pub is_prepared: bool,
}

impl ClusterObserver for Observer {
    fn is_responsive(&self, node: NodeId) -> bool {
        self.unresponsive_node != Some(node)
    }

    fn is_voting(&self, _group: GroupId, _node: NodeId) -> bool {
        true
    }

    fn is_prepared(&self, _group: GroupId, _node: NodeId) -> bool {
        self.is_prepared
    }
}

pub const PREPARED: Observer = Observer { unresponsive_node: None, is_prepared: true };

fn advance_moves(map: &ClusterMap, observer: Observer) -> Option<ClusterMap> {
    map.advance_moves(&observer, MoveLimits::default(), &Default::default()).unwrap()
}

/// Returns a map with one group, and the pending move of its seat on a draining node.
fn create_pending_move() -> (ClusterMap, Move) {
    let before = ClusterMap::create_initial(describe_nodes(&[4, 4, 2]), 1).unwrap();
    let map = advance_moves(&before.drain_node(before.groups[0].seats[0].node).unwrap(), PREPARED).unwrap();
    assert_eq!(map.groups, before.groups);
    let pending = map.pending_moves[&GroupId(0)];
    (map, pending)
}

#[test]
fn pending_move_waits_for_its_copy_and_for_five_voters() {
    let (map, pending) = create_pending_move();
    assert_eq!(advance_moves(&map, Observer::default()), None);
    for node in [pending.to, pending.from, map.groups[0].seats[4].node] {
        assert_eq!(advance_moves(&map, Observer { unresponsive_node: Some(node), ..PREPARED }), None);
    }
    let next = advance_moves(&map, PREPARED).unwrap();
    assert_eq!(next.groups[0].find_seat(pending.to), Some(pending.seat_index));
    assert!(next.is_balanced() && !map.is_balanced());
}

#[test]
fn repair_does_not_wait_for_a_pending_move() {
    let (map, pending) = create_pending_move();
    for dead_node in [pending.from, map.groups[0].seats[4].node] {
        let next = advance_moves(&map.mark_node_dead(dead_node).unwrap(), Observer::default()).unwrap();
        assert_eq!(next.groups[0].find_seat(dead_node), None);
        assert_eq!(next.groups[0].find_seat(pending.to).is_some(), dead_node == pending.from);
        assert!(next.pending_moves.is_empty());
    }
}

#[test]
fn edits_cancel_the_pending_moves_that_they_contradict() {
    let (map, Move { from, to, .. }) = create_pending_move();
    let edits = [map.activate_node(from), map.drain_node(to), map.mark_node_dead(to), map.remove_node(to)];
    for (index, edited) in edits.into_iter().enumerate() {
        assert!(edited.unwrap().pending_moves.is_empty(), "index={index}");
    }
}

#[test]
fn unresponsive_node_keeps_its_seats() {
    let map = ClusterMap::create_initial(describe_nodes(&[10]), 64).unwrap();
    assert_eq!(
        advance_moves(&map, Observer { unresponsive_node: Some(get_node_id(0, 0)), ..PREPARED }),
        None
    );
}

#[test]
fn moves_the_minimum_number_of_seats_to_ten_new_nodes() {
    let before = ClusterMap::create_initial(describe_nodes(&[40, 40, 20]), 4096).unwrap();
    let add_node =
        |map: ClusterMap, index: usize| map.add_node(describe_node(index % 3, 100 + index, 100), 1).unwrap();
    let mut map = (0..10).fold(before.clone(), add_node);
    while let Some(next) = advance_moves(&map, PREPARED) {
        map = next;
    }
    let actual: u64 = map.groups.iter().map(|group| group.epoch.0 - 1).sum();
    assert_eq!(actual, compute_minimum_moves(&before, &map) as u64);
}

#[test]
fn recovery_keeps_its_sources_until_the_new_occupants_vote() {
    let (map, Move { group, from, to, .. }) = create_pending_move();
    let map = map.recover_groups(&[(group, [(from, 0), (to, 1)].into())].into(), 101, 7).unwrap();
    assert!(map.groups[0].seats.iter().all(|seat| seat.since_epoch == Epoch(101)));
    assert!(map.pending_moves.is_empty() && map.remove_node(to).is_err());
    let map = map.declare_node_lost(from).unwrap();
    assert_eq!(ClusterMap::decode_bytes(&map.encode_bytes()).as_ref(), Ok(&map));
    assert_eq!(map.record_complete_copies(|_, _| false), None);
    let map = map.record_complete_copies(|_, _| true).unwrap().remove_node(to).unwrap();
    assert_eq!((map.recoveries[&group].generation, &map.recoveries[&group].sources), (7, &None));
}
