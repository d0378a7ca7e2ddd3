//! Prints balance, movement, size and time: `cargo run --release -p refquorum-placement --example measure_placement`.

#[path = "../tests/placement/fixture.rs"]
mod fixture;

use std::collections::BTreeSet;
use std::time::Instant;

use fixture::{
    complete_moves, compute_minimum_moves, count_seats, describe_node, describe_nodes, get_node_id,
};
use refquorum_placement::{ClusterMap, MoveLimits, NodeState, PlacementError};

/// The count that `docs/operations.md` recommends for a large cluster.
const GROUP_COUNT: u32 = 4096;

/// Formats the lowest and highest seat count of the active nodes of the first site.
fn format_balance(map: &ClusterMap) -> String {
    let counts = count_seats(map);
    let nodes = map.nodes.iter().filter(|node| node.site == "s0" && node.state == NodeState::Active);
    let counts: BTreeSet<_> = nodes.map(|node| counts[&node.id]).collect();
    format!("{} to {}", counts.first().unwrap(), counts.last().unwrap())
}

fn main() -> Result<(), PlacementError> {
    let mut maps = Vec::new();
    println!("| nodes | seats per node | map bytes | create |");
    for node_count in [10, 100, 1000] {
        let start_time = Instant::now();
        let nodes = describe_nodes(&[node_count * 2 / 5, node_count * 2 / 5, node_count / 5]);
        let map = ClusterMap::create_initial(nodes, GROUP_COUNT)?;
        let duration = start_time.elapsed();
        println!(
            "| {node_count} | {} | {} | {duration:.1?} |",
            format_balance(&map),
            map.encode_bytes().len()
        );
        maps.push(map);
    }
    println!("\n| nodes | edit | moves | minimum | steps | destinations | seats per node | first plan |");
    for before in maps {
        let site_size = before.nodes.len() * 2 / 5;
        let add_node = |map: ClusterMap, index| map.add_node(describe_node(0, index, 100), 1);
        let edits = [
            ("add a node", add_node(before.clone(), site_size)?),
            ("double a site", (site_size..2 * site_size).try_fold(before.clone(), add_node)?),
            ("drain a node", before.drain_node(get_node_id(0, 0))?),
            ("mark a node dead", before.mark_node_dead(get_node_id(0, 0))?),
            ("mark dead and add", add_node(before.mark_node_dead(get_node_id(0, 0))?, site_size)?),
        ];
        for (name, edited) in edits {
            let start_time = Instant::now();
            std::hint::black_box(edited.plan_moves(|_, _| true, MoveLimits::default()));
            let duration = start_time.elapsed();
            let (after, steps) = complete_moves(edited, MoveLimits::default());
            let moves = steps.concat();
            println!(
                "| {} | {name} | {} | {} | {} | {} | {} | {duration:.1?} |",
                before.nodes.len(),
                moves.len(),
                compute_minimum_moves(&before, &after),
                steps.len(),
                moves.iter().map(|seat_move| seat_move.to).collect::<BTreeSet<_>>().len(),
                format_balance(&after),
            );
        }
    }
    Ok(())
}
