//! Prints balance, movement, peers and loss probability:
//! `cargo run --release -p refquorum-placement --example measure_placement`.

#[path = "../tests/placement/fixture.rs"]
mod fixture;

use std::collections::BTreeSet;
use std::time::Instant;

use fixture::{
    complete_moves, compute_minimum_moves, count_seats, count_spanning_groups, create_scattered_map,
    describe_node, describe_nodes, get_node_id, list_peer_counts,
};
use refquorum_placement::{ClusterMap, MoveLimits, NodeState, PlacementError};

/// Returns the percentage of the triples of active nodes whose loss takes the majority of some group.
fn compute_loss_percent(map: &ClusterMap) -> f64 {
    let mut triples = BTreeSet::new();
    for group in &map.groups {
        let mut nodes = group.seats.map(|seat| seat.node);
        nodes.sort();
        for mask in (0..32_u32).filter(|mask| mask.count_ones() == 3) {
            triples
                .insert((0..5).filter(|bit| mask >> bit & 1 == 1).map(|bit| nodes[bit]).collect::<Vec<_>>());
        }
    }
    let count = map.nodes.iter().filter(|node| node.state == NodeState::Active).count();
    100.0 * triples.len() as f64 / (count * (count - 1) * (count - 2) / 6) as f64
}

fn format_state(map: &ClusterMap) -> String {
    let (counts, peer_counts) = (count_seats(map), list_peer_counts(map));
    let nodes = map.nodes.iter().filter(|node| node.state == NodeState::Active);
    let counts: BTreeSet<_> = nodes.map(|node| counts[&node.id]).collect();
    format!(
        "{} to {} | {}, {} | {} | {:.2}% | {}",
        counts.first().unwrap(),
        counts.last().unwrap(),
        peer_counts[peer_counts.len() / 2],
        peer_counts.last().unwrap(),
        count_spanning_groups(map),
        compute_loss_percent(map),
        map.encode_bytes().len(),
    )
}

fn add_nodes(map: &ClusterMap, count: usize) -> Result<ClusterMap, PlacementError> {
    let describe = |index| describe_node([0, 1, 0, 1, 2][index % 5], 1000 + index, 100);
    (0..count).try_fold(map.clone(), |map, index| map.add_node(describe(index), 1))
}

fn main() -> Result<(), PlacementError> {
    println!(
        "| nodes | groups | edit | moves | minimum | first destinations | layout time | seats per node \
         | peers: median, most | spanning groups | fatal triples | map bytes |"
    );
    for (node_count, group_count) in [(10, 256), (100, 256), (100, 4096), (1000, 4096)] {
        let node_counts = [node_count * 2 / 5, node_count * 2 / 5, node_count / 5];
        let map = ClusterMap::create_initial(describe_nodes(&node_counts), group_count)?;
        let scattered = create_scattered_map(&node_counts, group_count);
        let small = ClusterMap::create_initial(describe_nodes(&[2, 2, 1]), group_count)?;
        println!("| {node_count} | {group_count} | without cells | | | | | {} |", format_state(&scattered));
        let dead = map.mark_node_dead(get_node_id(0, 0))?;
        let edits = [
            ("none", map.clone()),
            ("migrate into cells", scattered),
            ("grow from five", add_nodes(&small, node_count - 5)?),
            ("add a node", add_nodes(&map, 1)?),
            ("add five", add_nodes(&map, 5)?),
            ("add ten", add_nodes(&map, 10)?),
            ("drain a node", map.drain_node(get_node_id(0, 0))?),
            ("mark dead and add", add_nodes(&dead, 1)?),
            ("mark a node dead", dead),
        ];
        for (name, edited) in edits {
            let start_time = Instant::now();
            std::hint::black_box(edited.list_cells());
            let duration = start_time.elapsed();
            let (after, steps) = complete_moves(edited.clone(), MoveLimits::default());
            let destinations: BTreeSet<_> =
                steps.iter().take(1).flatten().map(|seat_move| seat_move.to).collect();
            println!(
                "| {node_count} | {group_count} | {name} | {} | {} | {} | {duration:.1?} | {} |",
                steps.concat().len(),
                compute_minimum_moves(&edited, &after),
                destinations.len(),
                format_state(&after),
            );
        }
    }
    Ok(())
}
