//! The `cluster can-stop` command.

use anyhow::{Result, bail};
use serde::Deserialize;
use serde_json::Value;

use crate::client::Client;
use crate::output::Output;

#[derive(Deserialize)]
struct StopCheck {
    can_stop: bool,
    groups: Vec<u32>,
    nonvoting_nodes: Vec<String>,
    #[serde(default)]
    causes: Vec<String>,
}

pub(crate) fn check_stop(client: &Client, output: Output, node_names: &[String]) -> Result<()> {
    let response: Value = client.get_json(&format!("cluster/can-stop?nodes={}", node_names.join(",")))?;
    let (check, names) = (StopCheck::deserialize(&response)?, node_names.join(", "));
    if check.can_stop {
        return output.print_result(&response, format_args!("every group keeps a majority without {names}"));
    }
    let mut message = format!("{} of the groups would have no majority without {names}", check.groups.len());
    if !check.nonvoting_nodes.is_empty() {
        message += &format!("; unhealthy or not voting in them: {}", check.nonvoting_nodes.join(", "));
    }
    check.causes.iter().for_each(|cause| message += &format!("; {cause}"));
    bail!(message)
}
