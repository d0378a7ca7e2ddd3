//! The `cluster` commands.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use refquorum_config::validate_name;
use refquorum_types::{ClusterVersion, RepositoryName};
use serde::Deserialize;
use serde_json::{Value, json};
use ureq::http::Method;

use crate::client::{Client, RequestError};
use crate::divergence::{DivergenceCommand, run_divergence_command};
use crate::output::{Output, format_table};
use crate::recovery::{DeclarationArguments, RecoveryArguments, declare_node_lost, recover_groups};
use crate::repository::NameArgument;
use crate::stop_check::check_stop;

/// Exceeds the time for which a node waits for the reports of its peers.
const STATUS_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Show every node with its seats and disk space
    Status,
    /// Wait until every seat has its final occupant and votes
    Wait {
        /// Wait until these nodes are ready members, and not for other nodes that are unreachable or stalled. A new node joins by itself when it starts
        #[arg(value_name = "NODE", value_parser = parse_node_name)]
        node_names: Vec<String>,
        #[command(flatten)]
        wait: WaitArguments,
    },
    /// Raise the cluster version once all nodes run this release. No node can be downgraded afterwards
    Upgrade,
    /// Move the seats of a live node to the other nodes of its site
    Drain(NodeChange),
    /// Mark a node dead, and refill its seats without it
    Replace(NodeChange),
    /// Let a draining or dead node hold seats again, or a removed node join again
    Activate(NodeChange),
    /// Remove a node that holds no seat, once its successors vote
    Remove(NodeChange),
    /// Fail unless every group keeps a majority without these nodes
    CanStop {
        #[arg(value_name = "NODE", required = true, value_parser = parse_node_name)]
        node_names: Vec<String>,
    },
    /// Let rebooted nodes continue without a node that stays unreachable
    DeclareLost(DeclarationArguments),
    /// Restart the groups that have lost three or more disks. Acknowledged updates may be lost
    Recover(RecoveryArguments),
    /// List the busiest repositories of the called node
    Load,
    /// List and resolve the repositories whose replicas have diverged
    #[command(subcommand)]
    Divergence(DivergenceCommand),
    /// Keep each placement group within a cell of about 20 nodes, as a new cluster does. Moves most seats of a large cluster
    FormCells(ChangeArguments),
    /// Reserve five nodes for the placement group of a repository
    Dedicate {
        #[command(flatten)]
        repository: NameArgument,
        #[arg(value_name = "NODE,NODE...", value_delimiter = ',', required = true, value_parser = parse_node_name)]
        node_names: Vec<String>,
        #[command(flatten)]
        change: ChangeArguments,
    },
    /// End the reservation for the placement group of a repository
    Undedicate {
        #[arg(value_name = "OWNER/NAME", value_parser = RepositoryName::parse_str, required_unless_present = "group")]
        name: Option<RepositoryName>,
        /// The number of the group in `cluster status`, in place of a repository
        #[arg(long, conflicts_with = "name")]
        group: Option<u32>,
        #[command(flatten)]
        change: ChangeArguments,
    },
}

#[derive(clap::Args)]
pub struct WaitArguments {
    /// Fail after this time [default: none]. The seats keep moving
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

#[derive(clap::Args)]
pub struct ChangeArguments {
    /// Exit when the change is committed, before the seats have moved
    #[arg(long, conflicts_with = "timeout")]
    no_wait: bool,
    #[command(flatten)]
    wait: WaitArguments,
}

#[derive(clap::Args)]
pub struct NodeChange {
    #[arg(value_name = "NODE", value_parser = parse_node_name)]
    node_name: String,
    #[command(flatten)]
    change: ChangeArguments,
}

pub(crate) fn parse_node_name(text: &str) -> Result<String, &'static str> {
    validate_name(text).map(|()| text.into())
}

#[derive(Deserialize)]
struct ClusterStatus {
    cluster_id: String,
    lineage: Vec<String>,
    map_version: u64,
    /// A node of release 0.6.0, which can answer during an upgrade, reports no versions.
    #[serde(default)]
    cluster_version: ClusterVersion,
    #[serde(default)]
    prepared_version: ClusterVersion,
    group_count: u64,
    #[serde(default)]
    cell_count: u32,
    is_settled: bool,
    awaited_nodes: Vec<String>,
    nodes: Vec<NodeStatus>,
    dedicated_groups: Vec<DedicatedGroup>,
}

#[derive(Deserialize)]
struct DedicatedGroup {
    group: u32,
    nodes: Vec<String>,
}

#[derive(Deserialize)]
struct NodeStatus {
    name: String,
    site: String,
    peer_address: String,
    weight: u64,
    #[serde(default)]
    cell: u32,
    state: String,
    is_declared_lost: bool,
    seat_count: u64,
    /// `None` if the node is unreachable.
    #[serde(flatten)]
    report: Option<NodeReport>,
}

#[derive(Deserialize)]
struct NodeReport {
    is_ready: bool,
    voting_seat_count: u64,
    joining_seat_count: u64,
    incoming_seat_count: u64,
    missing_repository_count: u64,
    copied_bytes: u64,
    stored_bytes: u64,
    available_bytes: u64,
    version: Option<String>,
    #[serde(default)]
    has_stalled_disk: bool,
}

impl NodeStatus {
    fn get_health(&self) -> &'static str {
        match &self.report {
            Some(report) if report.has_stalled_disk => "stalled",
            Some(report) if report.missing_repository_count > 0 => "incomplete",
            Some(report) if report.is_ready => "ready",
            Some(report)
                if report.joining_seat_count == 0 && report.voting_seat_count >= self.seat_count.max(1) =>
            {
                "isolated"
            }
            Some(_) => "joining",
            None => "unreachable",
        }
    }

    fn get_active_weight(&self) -> u64 {
        if self.state == "active" { self.weight } else { 0 }
    }

    fn format_row(&self) -> [String; 10] {
        let format_report =
            |format: fn(&NodeReport) -> String| self.report.as_ref().map_or("-".into(), format);
        [
            self.name.clone(),
            self.site.clone(),
            if self.is_declared_lost { format!("{}, lost", self.state) } else { self.state.clone() },
            self.get_health().into(),
            format!("{}/{}", format_report(|report| report.voting_seat_count.to_string()), self.seat_count),
            self.weight.to_string(),
            format_report(|report| ByteSize(report.stored_bytes).to_string()),
            format_report(|report| ByteSize(report.available_bytes).to_string()),
            self.peer_address.clone(),
            format_report(|report| report.version.clone().unwrap_or("-".into())),
        ]
    }
}

impl ClusterStatus {
    fn count_dedicated_groups(&self, node: &NodeStatus) -> u64 {
        self.dedicated_groups.iter().filter(|group| group.nodes.contains(&node.name)).count() as u64
    }

    /// Estimates the seats that remain to be copied, from each node's dedications or its share of its site by weight.
    fn estimate_remaining_seats(&self) -> u64 {
        let estimate_for_node = |node: &NodeStatus| {
            let site_nodes = || self.nodes.iter().filter(|other| other.site == node.site);
            let site_seat_count: u64 = site_nodes().map(|other| other.seat_count).sum();
            let (dedicated_nodes, shared_nodes): (Vec<_>, Vec<_>) = site_nodes()
                .filter(|other| other.state == "active")
                .partition(|other| self.count_dedicated_groups(other) > 0);
            let dedicated_seat_count =
                dedicated_nodes.iter().map(|other| self.count_dedicated_groups(other)).sum();
            let shared_weight: u64 = shared_nodes.iter().map(|other| other.weight).sum();
            let share = match self.count_dedicated_groups(node) {
                group_count @ 1.. if node.state == "active" => group_count,
                _ => {
                    site_seat_count.saturating_sub(dedicated_seat_count) * node.get_active_weight()
                        / shared_weight.max(1)
                }
            };
            share
                .min(self.group_count)
                .saturating_sub(node.report.as_ref().map_or(0, |report| report.voting_seat_count))
        };
        self.nodes.iter().map(estimate_for_node).sum()
    }

    /// Returns whether `node` is draining or dead, and its site lacks active, undedicated nodes for its seats.
    fn lacks_successor(&self, node: &NodeStatus) -> bool {
        let site_nodes = || self.nodes.iter().filter(|other| other.site == node.site);
        let site_seat_count: u64 = site_nodes().map(|other| other.seat_count).sum();
        let is_candidate =
            |other: &&NodeStatus| other.state == "active" && self.count_dedicated_groups(other) == 0;
        let active_count = site_nodes().filter(is_candidate).count() as u64;
        node.state != "active" && node.seat_count > 0 && active_count * self.group_count < site_seat_count
    }

    fn list_blocked_nodes(&self) -> impl Iterator<Item = String> {
        let blocked_nodes = self.nodes.iter().filter(|node| self.lacks_successor(node));
        blocked_nodes.map(|NodeStatus { name, site, state, .. }| {
            format!(
                "{name} is {state}, but its seats cannot move: add a node to site {site}, or run `refquorum cluster \
                 activate {name}`"
            )
        })
    }

    fn count_copied_bytes(&self) -> u64 {
        self.nodes.iter().filter_map(|node| Some(node.report.as_ref()?.copied_bytes)).sum()
    }

    /// Returns whether `expected_names` are ready and have no incoming seat, and the cluster cannot settle because
    /// other nodes with seats are unreachable or have stalled disks.
    fn awaits_only_other_nodes(&self, expected_names: &[String]) -> bool {
        let is_complete = |node: &NodeStatus| {
            let counts =
                node.report.as_ref().map(|report| (report.voting_seat_count, report.incoming_seat_count));
            node.get_health() == "ready" && counts == Some((node.seat_count, 0))
        };
        let is_unavailable =
            |node: &NodeStatus| node.report.as_ref().is_none_or(|report| report.has_stalled_disk);
        !expected_names.is_empty()
            && expected_names
                .iter()
                .all(|name| self.nodes.iter().any(|node| node.name == *name && is_complete(node)))
            && self.nodes.iter().any(|node| node.seat_count > 0 && is_unavailable(node))
    }

    /// Describes the nodes that are not ready although they hold seats or are in `expected_names`.
    fn list_unready_nodes(&self, expected_names: &[String]) -> Vec<String> {
        let is_needed = |node: &&NodeStatus| node.seat_count > 0 || expected_names.contains(&node.name);
        let unready_nodes = self.nodes.iter().filter(is_needed).filter(|node| node.get_health() != "ready");
        let absent_names =
            expected_names.iter().filter(|name| self.nodes.iter().all(|node| node.name != **name));
        unready_nodes
            .map(|node| format!("{} is {}", node.name, node.get_health()))
            .chain(absent_names.map(|name| format!("{name} is not a member")))
            .collect()
    }
}

fn print_status(output: Output, value: &Value) -> Result<()> {
    let mut status = ClusterStatus::deserialize(value)?;
    status.nodes.sort_by(|left, right| (&left.site, &left.name).cmp(&(&right.site, &right.name)));
    let header = [
        "NODE",
        "SITE",
        "STATE",
        "HEALTH",
        "VOTING SEATS",
        "WEIGHT",
        "STORED",
        "FREE",
        "PEER ADDRESS",
        "VERSION",
    ];
    let mut text = format!(
        "cluster {}: cluster version {}, map version {}, {} placement groups, {}\n\n{}",
        status.cluster_id,
        status.cluster_version,
        status.map_version,
        status.group_count,
        if status.is_settled { "settled" } else { "not settled" },
        format_table(header, status.nodes.iter().map(NodeStatus::format_row)),
    );
    if status.prepared_version > status.cluster_version {
        text += &format!(
            "\n\ncluster version {} is prepared; `refquorum cluster upgrade` tells what its activation waits for",
            status.prepared_version
        );
    }
    if !status.lineage.is_empty() {
        text += &format!("\n\nlineage (recoveries of group 0): {}", status.lineage.join(", "));
    }
    for cell in (0..status.cell_count).filter(|_| status.cell_count > 1) {
        let names: Vec<_> =
            status.nodes.iter().filter(|node| node.cell == cell).map(|node| &node.name[..]).collect();
        text += &format!("\n\ncell {cell}: {}", names.join(", "));
    }
    for DedicatedGroup { group, nodes } in &status.dedicated_groups {
        text += &format!(
            "\n\ngroup {group} is dedicated to {}; `refquorum cluster undedicate --group {group}` ends that",
            nodes.join(", ")
        );
    }
    for description in status.list_blocked_nodes() {
        text += &format!("\n\n{description}");
    }
    let dead_nodes = status.nodes.iter().filter(|node| node.state == "dead" && node.seat_count > 0);
    for node in dead_nodes.filter(|node| !status.lacks_successor(node)) {
        let NodeStatus { name, seat_count, .. } = node;
        text += &format!(
            "\n\n{name} still holds {seat_count} seats. Each needs a node with free space in its site"
        );
        if node.is_declared_lost && status.cluster_version >= ClusterVersion::V7 {
            text += &format!(", and may wait for replacement_timeout or `refquorum cluster replace {name}`");
        }
    }
    for name in &status.awaited_nodes {
        text += &format!(
            "\n\ngroups without a majority wait for {name}: start it, or run `refquorum cluster declare-lost {name} --token-key-file FILE`"
        );
    }
    output.print_result(value, text)
}

/// Begins no attempt after `timeout`, except on another URL after an immediate failure.
fn read_status(client: &Client, timeout: Option<Duration>) -> Result<Value> {
    let (start_time, timeout) = (Instant::now(), timeout.unwrap_or(Duration::MAX).max(STATUS_TIMEOUT));
    client.run_with_failover(
        |error| {
            start_time.elapsed() < timeout
                && error.downcast_ref().is_some_and(|error: &RequestError| {
                    error.is_unavailable() || matches!(error, RequestError::Transport { .. })
                })
        },
        |url| client.send_request(url, &Method::GET, "cluster", &Value::Null, Some(STATUS_TIMEOUT)),
    )
}

/// Returns whether `error` is the refusal of `node_name` to describe a cluster whose map does not list it.
fn is_refusal_of_removed_node(error: &anyhow::Error, node_name: &str) -> bool {
    let cause = format!("node {node_name:?} is not in the cluster map");
    matches!(error.downcast_ref(), Some(RequestError::Status { status: 503, message, .. }) if message.contains(&cause))
}

/// Returns the first settled status with at least `min_map_version` in which `node_names` are ready. Ends with the
/// refusal of `removed_name` if no other node answers.
fn wait_until_settled(
    client: &Client,
    min_map_version: u64,
    node_names: &[String],
    removed_name: Option<&str>,
    wait: &WaitArguments,
) -> Result<Value> {
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len} seats, {elapsed}, {wide_msg}")?;
    let bar = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
    let (start_time, mut initial_bytes, mut total_count) = (Instant::now(), None, 0);
    loop {
        let is_within_timeout = || wait.timeout.is_none_or(|timeout| start_time.elapsed() < timeout);
        // Without a timeout, a wrong URL must not be awaited for ever.
        let awaits_answer = wait.timeout.is_some() || initial_bytes.is_some();
        let value: Value = match read_status(
            client,
            wait.timeout.map(|timeout| timeout.saturating_sub(start_time.elapsed())),
        ) {
            Err(error) if removed_name.is_some_and(|name| is_refusal_of_removed_node(&error, name)) => {
                return Err(error);
            }
            Err(error) if awaits_answer && error.downcast_ref().is_some_and(RequestError::is_unavailable) => {
                ensure!(is_within_timeout(), "the cluster has not settled within --timeout: {error}");
                bar.set_message(error.to_string());
                continue;
            }
            result => result?,
        };
        let status = ClusterStatus::deserialize(&value)?;
        let mut details = status.list_unready_nodes(node_names);
        let is_complete =
            (status.is_settled && details.is_empty()) || status.awaits_only_other_nodes(node_names);
        if is_complete && status.map_version >= min_map_version {
            return Ok(value);
        }
        let (remaining_count, copied_bytes) =
            (status.estimate_remaining_seats(), status.count_copied_bytes());
        let copied_size = ByteSize(copied_bytes.saturating_sub(*initial_bytes.get_or_insert(copied_bytes)));
        details.extend(status.list_blocked_nodes());
        details.insert(0, format!("{copied_size} copied"));
        let message = details.join(", ");
        ensure!(
            is_within_timeout(),
            "the cluster has not settled within --timeout: about {remaining_count} seats remain, {message}"
        );
        total_count = remaining_count.max(total_count);
        bar.set_length(total_count);
        bar.set_position(total_count - remaining_count);
        bar.set_message(message);
        std::thread::sleep(POLL_INTERVAL);
    }
}

pub(crate) fn run_cluster_command(client: &Client, output: Output, command: ClusterCommand) -> Result<()> {
    let describe_change = |method, suffix: &str, NodeChange { node_name, change }| {
        (method, format!("cluster/nodes/{node_name}{suffix}"), Value::Null, change)
    };
    let removed_name = match &command {
        ClusterCommand::Remove(node) => Some(node.node_name.clone()),
        _ => None,
    };
    let (method, path, request, change) = match command {
        ClusterCommand::Status => return print_status(output, &client.get_json("cluster")?),
        ClusterCommand::Wait { node_names, wait } => {
            return print_status(output, &wait_until_settled(client, 0, &node_names, None, &wait)?);
        }
        ClusterCommand::Upgrade => {
            let response: Value = client.call_api(Method::POST, "cluster/upgrade", &Value::Null)?;
            let (version, expected) =
                (ClusterVersion::deserialize(&response["cluster_version"])?, ClusterVersion::NEWEST);
            ensure!(
                version >= expected,
                "cluster_version={version}, expected {expected}: the node that has answered runs an earlier release, so \
                 upgrade it and repeat the command"
            );
            return output.print_result(&response, format_args!("cluster version {version} is active"));
        }
        ClusterCommand::CanStop { node_names } => return check_stop(client, output, &node_names),
        ClusterCommand::DeclareLost(arguments) => return declare_node_lost(client, output, &arguments),
        ClusterCommand::Recover(arguments) => return recover_groups(client, output, &arguments),
        ClusterCommand::Load => return crate::load::print_load(client, output),
        ClusterCommand::Divergence(command) => return run_divergence_command(client, output, command),
        ClusterCommand::Drain(node) => describe_change(Method::POST, "/drain", node),
        ClusterCommand::Replace(node) => describe_change(Method::POST, "/replace", node),
        ClusterCommand::Activate(node) => describe_change(Method::POST, "/activate", node),
        ClusterCommand::Remove(node) => describe_change(Method::DELETE, "", node),
        ClusterCommand::FormCells(change) => (Method::POST, "cluster/cells".into(), Value::Null, change),
        ClusterCommand::Dedicate { repository, node_names, change } => (
            Method::PUT,
            format!("cluster/dedications/{}", repository.name),
            json!({"nodes": node_names}),
            change,
        ),
        ClusterCommand::Undedicate { name, group, change } => {
            let item = name.map(|name| name.to_string()).or(group.map(|group| group.to_string()));
            (Method::DELETE, format!("cluster/dedications/{}", item.unwrap_or_default()), Value::Null, change)
        }
    };
    let response: Value = client.call_api(method, &path, &request)?;
    let map_version = u64::deserialize(&response["map_version"])?;
    if change.no_wait {
        return output.print_result(&response, format_args!("committed map version {map_version}"));
    }
    eprintln!("committed map version {map_version}; waiting until the cluster has settled");
    match (wait_until_settled(client, map_version, &[], removed_name.as_deref(), &change.wait), removed_name)
    {
        // The node held no seat, so its removal is complete with the commit.
        (Err(error), Some(name)) if is_refusal_of_removed_node(&error, &name) => output.print_result(
            &response,
            format_args!("{name} is removed; `refquorum cluster status` needs the URL of another node"),
        ),
        (result, _) => print_status(output, &result?),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn counts_no_dedicated_node_as_a_successor_in_other_groups() {
        let build_status = |nodes: &[(&str, &str, u64)]| {
            let build_node = |(name, state, seat_count): &(&str, &str, u64)| {
                json!({
                    "name": name, "site": "far", "peer_address": "", "weight": 100, "state": state,
                    "is_declared_lost": false, "seat_count": seat_count,
                })
            };
            ClusterStatus::deserialize(json!({
                "cluster_id": "", "lineage": [], "map_version": 1, "group_count": 4, "is_settled": false,
                "awaited_nodes": [], "dedicated_groups": [{"group": 1, "nodes": ["far-1"]}],
                "nodes": Vec::from_iter(nodes.iter().map(build_node)),
            }))
            .unwrap()
        };
        let nodes = [("far-1", "active", 1), ("far-2", "dead", 3), ("far-3", "active", 0)];
        for (node_count, expected) in [(2, (1, 1)), (3, (0, 4))] {
            let status = build_status(&nodes[..node_count]);
            let actual = (status.list_blocked_nodes().count(), status.estimate_remaining_seats());
            assert_eq!(actual, expected, "node_count={node_count}");
        }
    }
}
