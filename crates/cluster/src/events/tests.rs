//! The rules of a cursor and of a source. The whole-node simulation and the integration tests cover the feeds.

use std::time::Duration;

use refquorum_placement::{ClusterMap, NodeDescription, Recovery};
use refquorum_types::{Epoch, GroupId, RefName};

use super::cursor::{EventCursor, Positions};
use super::source::{ExpectedSeats, ReadEventLog};
use super::topology::{CopyEpochs, Topology, compute_epoch_hash};
use crate::Error;
use crate::event_log::clock::Stamp;
use crate::event_log::event::{Event, EventId, EventKind, Evidence, Scope};
use crate::rpc::Rpc;
use crate::tables::events::rows::append_events;
use crate::test_node::TestNode;

const MAX_LAG: Duration = Duration::from_mins(10);

fn create_map(node_count: usize, group_count: u32) -> ClusterMap {
    let describe_node = |index: usize| {
        let site = ["east", "east", "west", "west", "far"][index % 5].into();
        NodeDescription {
            name: format!("node-{index}"),
            site,
            peer_address: format!("node-{index}:1"),
            weight: 1,
        }
    };
    ClusterMap::create_initial((0..node_count).map(describe_node).collect(), group_count).unwrap()
}

fn build_stamp(seconds: u64) -> Stamp {
    Stamp(0).add_duration(Duration::from_secs(seconds))
}

fn list_seconds(positions: &Positions) -> [u64; 5] {
    std::array::from_fn(|index| positions.get_position(index).0 / 1_000_000)
}

#[test]
fn cursor_has_at_most_4_kib_with_250_nodes() {
    let topology = Topology::new(&create_map(250, 4096), Scope::Cluster, CopyEpochs::new());
    // One node lags by nine hours in a cluster that is ten years old.
    let ends: Vec<_> = (0..250).map(|index| Some(build_stamp(315_000_000 + 32_400 * index.min(1)))).collect();
    let cursor = Positions::from_ends(&topology, &ends).build_cursor(&topology);
    let text = cursor.to_string();
    assert!(text.len() <= 4096, "length={}", text.len());
    assert_eq!(text.parse(), Ok(cursor));
    assert!(text[..text.len() - 4].parse::<EventCursor>().is_err());
}

#[test]
fn reads_a_new_occupancy_from_the_lowest_position() {
    let mut map = create_map(5, 1);
    let topology = Topology::new(&map, Scope::Cluster, CopyEpochs::new());
    let ends = [100, 90, 120, 130, 140].map(|seconds| Some(build_stamp(seconds)));
    let cursor = Positions::from_ends(&topology, &ends).build_cursor(&topology);
    let seat_index = map.groups[0].find_seat(topology.sources[4].node).unwrap();
    map.groups[0].seats[seat_index].since_epoch = Epoch(2);
    let positions = Positions::from_cursor(&Topology::new(&map, Scope::Cluster, CopyEpochs::new()), &cursor);
    assert_eq!(list_seconds(&positions), [100, 90, 120, 130, 90]);
    // The consumer has not read the new occupancy up to its position.
    assert!(!positions.has_delivered(4, build_stamp(90)) && positions.has_delivered(0, build_stamp(91)));
}

#[test]
fn limits_the_lag_only_behind_a_majority() {
    let topology = Topology::new(&create_map(5, 1), Scope::Cluster, CopyEpochs::new());
    let mut positions = Positions::from_ends(&topology, &[Some(build_stamp(100)); 5]);
    positions.advance_positions(
        &topology,
        [(0, build_stamp(5000)), (1, build_stamp(5000))],
        MAX_LAG,
        build_stamp(5000),
    );
    assert_eq!(list_seconds(&positions), [5000, 5000, 100, 100, 100]);
    positions.advance_positions(&topology, [(2, build_stamp(1000))], MAX_LAG, build_stamp(5000));
    assert_eq!(list_seconds(&positions), [5000, 5000, 1000, 400, 400]);
    assert!(!positions.has_delivered(3, build_stamp(300)));
}

#[test]
fn moves_no_absent_position_past_the_settled_stamp() {
    let topology = Topology::new(&create_map(5, 1), Scope::Cluster, CopyEpochs::new());
    let mut positions = Positions::from_ends(&topology, &[Some(build_stamp(100)); 5]);
    let ends = [0, 1, 2].map(|index| (index, build_stamp(5000)));
    positions.advance_positions(&topology, ends, MAX_LAG, Stamp(0));
    assert_eq!(list_seconds(&positions), [5000, 5000, 5000, 100, 100]);
    positions.advance_positions(&topology, ends, MAX_LAG, build_stamp(1000));
    assert_eq!(list_seconds(&positions), [5000, 5000, 5000, 850, 850]);
}

#[test]
fn rewinds_a_node_to_the_position_at_which_its_copies_began() {
    let mut map = create_map(5, 2);
    let old_topology = Topology::new(&map, Scope::Cluster, CopyEpochs::new());
    let cursor =
        Positions::from_ends(&old_topology, &[Some(build_stamp(100)); 5]).build_cursor(&old_topology);
    let (node, copy_epoch) = (old_topology.sources[4].node, Epoch(map.version + 1));
    let seat_index = map.groups[1].find_seat(node).unwrap();
    map.groups[1].seats[seat_index].since_epoch = copy_epoch;
    let topology = Topology::new(&map, Scope::Cluster, [(node, copy_epoch)].into());
    assert_eq!(Vec::from_iter(topology.iterate_majority_values(|index| index >= 2)), [true, false]);

    let mut positions = Positions::from_cursor(&topology, &cursor);
    positions.advance_positions(
        &topology,
        (0..5).map(|index| (index, build_stamp(200))),
        MAX_LAG,
        build_stamp(200),
    );
    let cursor = positions.build_cursor(&topology);
    assert_eq!(list_seconds(&Positions::from_cursor(&topology, &cursor)), [200; 5]);
    let positions = Positions::from_cursor(&Topology::new(&map, Scope::Cluster, CopyEpochs::new()), &cursor);
    assert_eq!(list_seconds(&positions), [200, 200, 200, 200, 100]);
}

/// Returns the positions of a cursor from 1,000 s after a recovery, with the topology and the epoch of the recovery.
fn recover_cursor() -> (Positions, Topology, Epoch) {
    let mut map = create_map(5, 1);
    let topology = Topology::new(&map, Scope::Cluster, CopyEpochs::new());
    let cursor = Positions::from_ends(&topology, &[Some(build_stamp(1000)); 5]).build_cursor(&topology);
    map.version += 1;
    let epoch = Epoch(map.version);
    map.groups[0].seats.iter_mut().for_each(|seat| seat.since_epoch = epoch);
    map.recoveries.insert(GroupId(0), Recovery { epoch, generation: 7, sources: None });
    let topology = Topology::new(&map, Scope::Cluster, CopyEpochs::new());
    (Positions::from_cursor(&topology, &cursor), topology, epoch)
}

#[test]
fn expires_a_cursor_once_an_event_after_its_recovery_is_pruned() {
    let (positions, _, epoch) = recover_cursor();
    assert!(!positions.is_pruned(0, build_stamp(500), Epoch(0)));
    assert!(positions.is_pruned(0, build_stamp(500), epoch));
}

#[test]
fn keeps_a_cursor_valid_while_it_repeats_the_events_before_a_recovery() {
    let (mut positions, topology, _) = recover_cursor();
    positions.advance_positions(&topology, (0..5).map(|index| (index, build_stamp(200))), MAX_LAG, Stamp(0));
    let positions = Positions::from_cursor(&topology, &positions.build_cursor(&topology));
    assert!(!positions.is_pruned(0, build_stamp(500), Epoch(0)));
    assert!(positions.is_pruned(0, build_stamp(1001), Epoch(0)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn source_omits_the_events_of_a_group_in_which_it_does_not_vote() {
    let nodes = TestNode::start_cluster().await;
    let repository = TestNode::create_repository(&nodes).await.swap_remove(0);
    let (cluster, mut foreign_id) = (&nodes[0].cluster, repository.get_id().clone());
    foreign_id.group = GroupId(1);
    let (context, register) = (&cluster.context, RefName::from_trusted("refs/heads/main"));
    // The node has a name for the first event of the other group, as on a restored disk, and none for the second.
    for (replica, has_name) in [(&foreign_id, true), (&foreign_id, false), (repository.get_id(), true)] {
        let id = EventId {
            replica: replica.clone(),
            register: register.clone(),
            generation: 0,
            version: 1 + u64::from(has_name),
            kind: EventKind::Ref,
        };
        let name = has_name.then(|| repository.entry.name.clone());
        append_events(context, replica, [Event::new(id, name, Evidence::AppliedTransaction)]);
    }
    let epoch_hash = compute_epoch_hash(&context.membership.list_voting_groups());
    let seats = ExpectedSeats { scope: Scope::Cluster, epoch_hash, copy_epoch: None };
    let slice = ReadEventLog { seats, after: Stamp(0), limit: 100, settles_votes: false }
        .execute(&cluster.events, context.node_id)
        .await
        .unwrap();
    let ref_events = slice.events.iter().filter(|event| event.id.kind == EventKind::Ref);
    assert_eq!(Vec::from_iter(ref_events.map(|event| &event.repository)), [repository.get_id()]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expires_a_cursor_whose_map_the_cluster_has_never_stored() {
    let nodes = TestNode::start_cluster().await;
    let read_page = async |cursor: Option<EventCursor>| loop {
        match nodes[0].cluster.events.read_cluster_events(cursor.clone(), Duration::ZERO, None).await {
            Err(Error::NoQuorum(_)) => tokio::time::sleep(Duration::from_millis(50)).await,
            result => break result,
        }
    };
    let mut cursor = read_page(None).await.unwrap().next_cursor;
    cursor.topology_version += 1 << 40;
    let result = tokio::time::timeout(Duration::from_secs(90), read_page(Some(cursor))).await;
    assert!(matches!(result, Ok(Err(Error::CursorExpired(_)))), "result={result:?}");
}
