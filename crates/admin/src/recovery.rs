//! The `cluster declare-lost` and `cluster recover` commands.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use serde::Deserialize;
use serde_json::{Value, json};
use ureq::http::Method;

use crate::client::Client;
use crate::cluster::parse_node_name;
use crate::output::{Output, format_table};

const WARNING: &str = "Acknowledged updates that none of the sources has are lost: refs can return to older values, \
    and created, deleted or renamed repositories to their earlier state. A group without a source restarts empty.";

const REVOCATION_WARNING: &str = "Revocations may be lost too. After the \
    recovery, replace the token key file as after a leak, and issue new tokens.";

const ENDED_TOKENS_WARNING: &str = "The recovery ends all earlier repository and service tokens. A revoked admin token \
    can be valid again until the key is replaced.";

const REVIVED_TOKENS_WARNING: &str = "Any revoked token can be valid again until the key is replaced.";

const UNREADABLE_WARNING: &str = "These values reach an object that is damaged on every source. Each ref returns to its \
    latest readable value or is deleted, and the objects that only the unreadable values reach are removed.";

const RELATED_WARNING: &str = "These readable values are from pushes that the reversions undo. Pass --related-refs \
    revert if those pushes were atomic, or else --related-refs keep.";

const DECLARATION_CONDITION: &str = "No acknowledged update is lost if, in each group, the members that are declared \
    lost, that have an empty disk and that were restored from an older image total at most two.";

#[derive(clap::Args)]
#[command(after_help = DECLARATION_CONDITION)]
pub struct DeclarationArguments {
    #[arg(value_name = "NODE", value_parser = parse_node_name, required_unless_present = "site")]
    node_name: Option<String>,
    /// Declare all unreachable nodes of this site lost, in place of one node
    #[arg(long, value_parser = parse_node_name, conflicts_with = "node_name")]
    site: Option<String>,
    /// Confirm the declaration of a second member of a group, after which one restored image can lose updates
    #[arg(long)]
    accept_data_loss: bool,
}

#[derive(clap::Args)]
pub struct RecoveryArguments {
    /// Unreachable nodes whose data is discarded. They are marked dead
    #[arg(long = "lost", value_name = "NODE,NODE...", value_delimiter = ',', value_parser = parse_node_name)]
    lost_nodes: Vec<String>,
    /// Confirm that acknowledged updates may be lost. Without it, the command only lists the groups
    #[arg(long)]
    accept_data_loss: bool,
    /// Keep or revert the other refs of a push with an unreadable value. Required if there are any
    #[arg(long, value_name = "ACTION", value_parser = ["keep", "revert"])]
    related_refs: Option<String>,
    /// Let --related-refs revert keep the refs that it cannot revert, which can leave a part of an atomic push
    #[arg(long, requires = "related_refs")]
    keep_unrevertible_refs: bool,
    /// Do not read all objects of the sources first. A repository with undetected damage then needs a second recovery
    #[arg(long)]
    skip_verification: bool,
}

#[derive(Deserialize)]
struct RecoveryReport {
    map_version: Option<u64>,
    groups: Vec<RecoveredGroup>,
    unreadable_refs: Vec<UnreadableRef>,
    related_refs: Vec<RelatedRef>,
    /// A node of a release up to 0.7.0 does not say.
    may_lose_revocations: Option<bool>,
    #[serde(default)]
    ends_issued_tokens: bool,
}

#[derive(Deserialize)]
struct RelatedRef {
    repository: Option<String>,
    name: String,
    node: String,
    oid: Option<String>,
    previous_oid: Option<String>,
    is_revertible: bool,
}

#[derive(Deserialize)]
struct UnreadableRef {
    repository: Option<String>,
    name: String,
    node: String,
    oid: String,
    readable_oid: Option<String>,
}

#[derive(Deserialize)]
struct RecoveredGroup {
    intact_replica_count: usize,
    sources: Vec<String>,
    absent_repository_count: usize,
}

pub(crate) fn declare_node_lost(
    client: &Client,
    output: Output,
    arguments: &DeclarationArguments,
) -> Result<()> {
    let (path, message) = match (&arguments.node_name, &arguments.site) {
        (Some(name), _) => (format!("nodes/{name}"), format!("declared {name} lost; it rejoins")),
        (None, Some(site)) => {
            (format!("sites/{site}"), format!("declared the unreachable nodes of {site} lost; each rejoins"))
        }
        (None, None) => unreachable!("clap requires NODE or --site"),
    };
    let request = json!({"accept_data_loss": arguments.accept_data_loss});
    let response: Value = client.call_api(Method::POST, &format!("cluster/{path}/declare-lost"), &request)?;
    output
        .print_result(&response, format_args!("{message} by itself if it returns\n\n{DECLARATION_CONDITION}"))
}

pub(crate) fn recover_groups(client: &Client, output: Output, arguments: &RecoveryArguments) -> Result<()> {
    let mut request = json!({
        "lost_nodes": arguments.lost_nodes, "accept_data_loss": arguments.accept_data_loss,
        "related_refs": arguments.related_refs,
    });
    if arguments.keep_unrevertible_refs {
        request["keep_unrevertible_refs"] = true.into();
    }
    if arguments.skip_verification {
        request["skip_verification"] = true.into();
    }
    // The sources verify their objects.
    let response: Value = client.call_api_with_timeout(Method::POST, "cluster/recover", &request, None)?;
    let RecoveryReport {
        map_version,
        groups,
        unreadable_refs,
        related_refs,
        may_lose_revocations,
        ends_issued_tokens,
    } = RecoveryReport::deserialize(&response)?;
    if groups.is_empty() {
        return output
            .print_result(&response, "every group has at least three intact replicas; nothing was changed");
    }
    let mut group_counts = BTreeMap::<_, usize>::new();
    for group in &groups {
        *group_counts.entry((group.intact_replica_count, &group.sources)).or_default() += 1;
    }
    let rows = group_counts.iter().map(|((intact_count, sources), group_count)| {
        let sources = if sources.is_empty() { "none".into() } else { sources.join(", ") };
        [group_count.to_string(), intact_count.to_string(), sources]
    });
    let mut table = format_table(["GROUPS", "INTACT REPLICAS", "SOURCES"], rows);
    if let count @ 1.. = groups.iter().map(|group| group.absent_repository_count).sum::<usize>() {
        table =
            format!("{table}\n\nNo source has a copy of {count} repositories, which lose all their refs.");
    }
    if !unreadable_refs.is_empty() {
        let rows =
            unreadable_refs.into_iter().map(|UnreadableRef { repository, name, node, oid, readable_oid }| {
                [
                    repository.unwrap_or("(deleted)".into()),
                    name,
                    node,
                    oid,
                    readable_oid.unwrap_or("none".into()),
                ]
            });
        let refs = format_table(["REPOSITORY", "REF", "SOURCE", "UNREADABLE VALUE", "READABLE VALUE"], rows);
        table = format!("{table}\n\n{refs}\n\n{UNREADABLE_WARNING}");
    }
    if !related_refs.is_empty() {
        let rows = related_refs.into_iter().map(
            |RelatedRef { repository, name, node, oid, previous_oid, is_revertible }| {
                let previous =
                    previous_oid.unwrap_or(if is_revertible { "none" } else { "(not revertible)" }.into());
                [repository.unwrap_or("(deleted)".into()), name, node, oid.unwrap_or("none".into()), previous]
            },
        );
        let refs = format_table(["REPOSITORY", "RELATED REF", "SOURCE", "VALUE", "PREVIOUS VALUE"], rows);
        table = format!("{table}\n\n{refs}");
        if arguments.related_refs.is_none() {
            table = format!("{table}\n\n{RELATED_WARNING}");
        }
    }
    output.print_result(&response, format_args!("{table}\n\n{WARNING}"))?;
    if may_lose_revocations != Some(false) {
        let consequence = if ends_issued_tokens { ENDED_TOKENS_WARNING } else { REVIVED_TOKENS_WARNING };
        eprintln!("\n{REVOCATION_WARNING} {consequence}\n");
    }
    let Some(map_version) = map_version else {
        bail!(
            "nothing was changed; to restart {} groups, repeat the command with --accept-data-loss",
            groups.len()
        );
    };
    eprintln!("committed map version {map_version}; `cluster wait` shows the progress of the copies");
    Ok(())
}
