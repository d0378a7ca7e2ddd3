//! The `cluster top` command.

use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;

use crate::client::Client;
use crate::output::{Output, format_table};

#[derive(clap::Args)]
pub struct TopArguments {
    /// Repositories to show
    #[arg(long, default_value_t = 20, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=100))]
    limit: u8,
}

#[derive(Deserialize)]
struct LoadReport {
    repositories: Vec<BusyRepository>,
    unreachable_nodes: Vec<String>,
}

#[derive(Deserialize)]
struct BusyRepository {
    name: String,
    cpu_cores: f64,
    requests_per_second: u64,
    group: u32,
    group_weight: f64,
    nodes: Vec<String>,
}

pub(crate) fn print_busiest_repositories(
    client: &Client,
    output: Output,
    arguments: &TopArguments,
) -> Result<()> {
    let mut value: Value = client.get_json("cluster/load")?;
    if let Some(repositories) = value.get_mut("repositories").and_then(Value::as_array_mut) {
        repositories.truncate(arguments.limit.into());
    }
    let report = LoadReport::deserialize(&value)?;
    let rows = report.repositories.into_iter().map(|repository| {
        [
            repository.name,
            format!("{:.3}", repository.cpu_cores),
            repository.requests_per_second.to_string(),
            repository.group.to_string(),
            format!("{:.1}", repository.group_weight),
            repository.nodes.join(","),
        ]
    });
    let mut text =
        format_table(["REPOSITORY", "CORES", "REQUESTS/S", "GROUP", "GROUP WEIGHT", "NODES"], rows);
    if !report.unreachable_nodes.is_empty() {
        text += &format!("\n\nwithout the unreachable nodes {}", report.unreachable_nodes.join(", "));
    }
    output.print_result(&value, text)
}
