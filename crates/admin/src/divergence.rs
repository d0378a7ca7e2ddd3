//! The `cluster divergence` commands.

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};
use ureq::http::Method;

use crate::client::Client;
use crate::cluster::parse_node_name;
use crate::output::{Output, format_table};

#[derive(clap::Subcommand)]
pub enum DivergenceCommand {
    /// Show each refused repository, with the value of a diverged ref on each replica
    List,
    /// Serve a repository again. Diverged refs get the values of one replica, and all others their newest
    Resolve {
        /// An ID from `cluster divergence list`
        id: String,
        /// The replica whose values are kept
        #[arg(long, value_name = "NODE", value_parser = parse_node_name)]
        keep: String,
        /// Proceed with three or four replicas, and discard the updates that only the others have
        #[arg(long)]
        skip_unreachable: bool,
        /// Keep or revert the other refs of a discarded push. Without it, the command names any and changes nothing
        #[arg(long, value_name = "ACTION", value_parser = ["keep", "revert"])]
        related_refs: Option<String>,
    },
}

#[derive(Deserialize)]
struct Divergence {
    id: String,
    repository: Option<String>,
    replicas: Vec<DivergedReplica>,
}

#[derive(Deserialize)]
struct DivergedReplica {
    node: String,
    name: String,
    version: u64,
    value: Option<String>,
}

pub(crate) fn run_divergence_command(
    client: &Client,
    output: Output,
    command: DivergenceCommand,
) -> Result<()> {
    match command {
        DivergenceCommand::List => print_divergences(output, &client.get_json("cluster/divergences")?),
        DivergenceCommand::Resolve { id, keep, skip_unreachable, related_refs } => {
            let request = json!({"id": id, "keep": keep, "skip_unreachable": skip_unreachable, "related_refs": related_refs});
            let response: Value = client.call_api(Method::POST, "cluster/divergences/resolve", &request)?;
            let mut lines = vec![format!("resolved {id} with the values of {keep}")];
            for (key, label) in [("reverted_refs", "reverted"), ("unreverted_refs", "no history to revert")] {
                let names = Vec::<String>::deserialize(&response[key])?;
                lines.extend(names.iter().map(|name| format!("{label} {name}, part of a discarded push")));
            }
            let names = Vec::<String>::deserialize(&response["conflicting_refs"])?;
            lines.extend(
                names.iter().map(|name| format!("deleted {name}, whose name conflicts with another ref")),
            );
            let names = Vec::<String>::deserialize(&response["ambiguous_refs"])?;
            lines.extend(
                names
                    .iter()
                    .map(|name| format!("kept {name}, whose push may be discarded; check its history")),
            );
            output.print_result(&response, lines.join("\n"))
        }
    }
}

fn print_divergences(output: Output, response: &Value) -> Result<()> {
    let divergences = Vec::<Divergence>::deserialize(&response["divergences"])?;
    if divergences.is_empty() {
        return output.print_result(response, "no reachable node reports a divergence");
    }
    let rows = divergences.into_iter().flat_map(|Divergence { id, repository, replicas }| {
        let repository = repository.unwrap_or_else(|| "-".into());
        replicas.into_iter().map(move |DivergedReplica { node, name, version, value }| {
            [
                id.clone(),
                repository.clone(),
                node,
                name,
                version.to_string(),
                value.unwrap_or_else(|| "absent".into()),
            ]
        })
    });
    output.print_result(response, format_table(["ID", "REPOSITORY", "NODE", "REF", "VERSION", "VALUE"], rows))
}
