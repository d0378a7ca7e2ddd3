//! The rules of a cursor. The whole-node simulation and the integration tests cover the feeds.

use std::time::Duration;

use refquorum_placement::{ClusterMap, NodeDescription};
use refquorum_types::Epoch;

use super::cursor::{EventCursor, Positions};
use super::topology::Topology;
use crate::event_log::clock::Stamp;
use crate::event_log::event::Scope;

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
    let topology = Topology::new(&create_map(250, 4096), Scope::Cluster);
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
    let topology = Topology::new(&map, Scope::Cluster);
    let ends = [100, 90, 120, 130, 140].map(|seconds| Some(build_stamp(seconds)));
    let cursor = Positions::from_ends(&topology, &ends).build_cursor(&topology);
    let seat_index = map.groups[0].find_seat(topology.sources[4].node).unwrap();
    map.groups[0].seats[seat_index].since_epoch = Epoch(2);
    let positions = Positions::from_cursor(&Topology::new(&map, Scope::Cluster), &cursor);
    assert_eq!(list_seconds(&positions), [100, 90, 120, 130, 90]);
    // The consumer has not read the new occupancy up to its position.
    assert!(!positions.has_delivered(4, build_stamp(90)) && positions.has_delivered(0, build_stamp(91)));
}

#[test]
fn limits_the_lag_only_behind_a_majority() {
    let topology = Topology::new(&create_map(5, 1), Scope::Cluster);
    let mut positions = Positions::from_ends(&topology, &[Some(build_stamp(100)); 5]);
    positions.advance_positions(&topology, [(0, build_stamp(5000)), (1, build_stamp(5000))], MAX_LAG);
    assert_eq!(list_seconds(&positions), [5000, 5000, 100, 100, 100]);
    positions.advance_positions(&topology, [(2, build_stamp(1000))], MAX_LAG);
    assert_eq!(list_seconds(&positions), [5000, 5000, 1000, 400, 400]);
    assert!(!positions.has_delivered(3, build_stamp(300)));
}
