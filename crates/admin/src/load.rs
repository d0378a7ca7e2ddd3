//! The command `cluster load`.

use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;

use crate::client::Client;
use crate::output::{Output, format_table};

#[derive(Deserialize)]
struct NodeLoad {
    node: String,
    repositories: Vec<RepositoryLoad>,
}

#[derive(Deserialize)]
struct RepositoryLoad {
    name: String,
    reads_per_second: f64,
    writes_per_second: f64,
    is_hot: bool,
}

pub(crate) fn print_load(client: &Client, output: Output) -> Result<()> {
    let response: Value = client.get_json("cluster/load")?;
    let NodeLoad { node, repositories } = NodeLoad::deserialize(&response)?;
    let rows = repositories.into_iter().map(|load| {
        let [reads, writes] =
            [load.reads_per_second, load.writes_per_second].map(|rate| format!("{rate:.1}"));
        [load.name, reads, writes, if load.is_hot { "yes" } else { "no" }.into()]
    });
    let table = format_table(["REPOSITORY", "READS/S", "WRITES/S", "HOT"], rows);
    output.print_result(&response, format_args!("node {node}\n{table}"))
}
