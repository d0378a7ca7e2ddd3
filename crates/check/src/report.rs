//! Prints the operation counts and the violations of a history.

use std::collections::BTreeMap;

use crate::checker::Violation;
use crate::history::{Record, Response};

const COLUMNS: [&str; 6] = ["success", "rejected", "refused", "unknown", "not sent", "invalid"];
const MAX_EXAMPLE_COUNT: usize = 5;
const MAX_EXAMPLE_LENGTH: usize = 1200;

fn get_column_index(response: &Response) -> usize {
    match response {
        Response::Success
        | Response::Refs(_)
        | Response::Values(_)
        | Response::DefaultBranch(_)
        | Response::Landed(_)
        | Response::Log(_)
        | Response::Commit { .. } => 0,
        Response::Rejected(..) => 1,
        Response::Refused(_) => 2,
        Response::Unknown(_) => 3,
        Response::NotSent => 4,
        Response::Invalid(_) => 5,
    }
}

pub fn print_counts(records: &[Record]) {
    let (mut rows, mut totals) = (BTreeMap::<&str, [usize; COLUMNS.len()]>::new(), [0; COLUMNS.len()]);
    for record in records {
        if let Record::Operation(operation) = record {
            let index = get_column_index(&operation.response);
            rows.entry(&operation.interface).or_default()[index] += 1;
            totals[index] += 1;
        }
    }
    println!("{:20}{}", "operation", COLUMNS.map(|column| format!("{column:>10}")).concat());
    for (interface, counts) in rows.into_iter().chain([("total", totals)]) {
        println!("{interface:20}{}", counts.map(|count| format!("{count:>10}")).concat());
    }
    for record in records {
        if let Record::Feed(feed) = record {
            let (scope, count) = (feed.repository.as_deref().unwrap_or("the cluster"), feed.events.len());
            println!("{} of {scope}: {count} events, {} repeated", feed.name, feed.count_repeated_events());
        }
    }
    let fault_count = records.iter().filter(|record| matches!(record, Record::Fault(_))).count();
    println!("{} operations, {fault_count} recorded faults", totals.iter().sum::<usize>());
}

/// `violations` are ordered by guarantee.
pub fn print_violations(violations: &[Violation]) {
    for group in violations.chunk_by(|first, second| first.guarantee == second.guarantee) {
        println!("\nVIOLATED: {:?}, {} times", group[0].guarantee, group.len());
        for violation in group.iter().take(MAX_EXAMPLE_COUNT) {
            println!("- {}", violation.message);
            if let Some(operation) = &violation.operation {
                let json = serde_json::to_string(operation).expect("an operation has only string keys");
                println!("  {json:.MAX_EXAMPLE_LENGTH$}");
            }
        }
    }
    println!("{} violations", violations.len());
}
