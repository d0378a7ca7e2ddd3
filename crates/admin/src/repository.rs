//! The `repo` commands.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use refquorum_types::{ObjectFormat, RepositoryName};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use ureq::http::Method;

use crate::bulk::{TICK_INTERVAL, parse_owner};
use crate::client::{Client, RepositorySettings, WriteRules};
use crate::output::{Output, format_table};
use crate::transfer::{export, import, prune, restore};
use crate::{history, verification};

#[derive(clap::Subcommand)]
pub enum RepositoryCommand {
    /// Create an empty repository
    Create {
        #[command(flatten)]
        repository: NameArgument,
        #[arg(long, value_name = "BRANCH", default_value = "main")]
        default_branch: String,
        #[arg(long, value_name = "sha1|sha256", default_value = "sha1", value_parser = parse_object_format)]
        object_format: ObjectFormat,
    },
    /// Create a repository whose default branch is a commit of another, without copying its packed history
    Fork {
        #[arg(value_name = "SOURCE_OWNER/SOURCE_NAME", value_parser = RepositoryName::parse_str)]
        source: RepositoryName,
        #[command(flatten)]
        repository: NameArgument,
        /// HEAD, a ref name or a full oid of the source
        #[arg(long, value_name = "REVISION", default_value = "HEAD")]
        revision: String,
        /// The default is the source's
        #[arg(long, value_name = "BRANCH")]
        default_branch: Option<String>,
    },
    /// Show a repository's settings and the state of each replica
    Show(NameArgument),
    /// List the repositories of an owner, or all of them
    List {
        #[arg(value_parser = parse_owner)]
        owner: Option<String>,
    },
    /// Rename a repository
    Rename {
        #[command(flatten)]
        repository: NameArgument,
        #[arg(value_name = "NEW_OWNER/NEW_NAME", value_parser = RepositoryName::parse_str)]
        new_name: RepositoryName,
    },
    /// Change a repository's settings
    #[command(group = clap::ArgGroup::new("settings").required(true).multiple(true))]
    Update {
        #[command(flatten)]
        repository: NameArgument,
        /// Reject new objects above this stored size, such as 10GiB
        #[arg(long, value_name = "SIZE|none", value_parser = parse_size_limit)]
        #[arg(group = "settings")]
        max_stored_size: Option<Value>,
        /// Declare the repository complete, although an import or a restore has not finished
        #[arg(long, group = "settings")]
        clear_transfer_state: bool,
        /// A full ref name or a prefix with a final `*`, which only admin tokens delete or rewrite. Repeatable. The
        /// patterns replace all earlier ones
        #[arg(long = "protected-ref", value_name = "PATTERN|none", group = "settings")]
        protected_refs: Option<Vec<String>>,
        /// Let only admin tokens update refs
        #[arg(long, value_name = "true|false", group = "settings")]
        read_only: Option<bool>,
    },
    /// Delete a repository; it can be undeleted within the nodes' retention
    Delete(NameArgument),
    /// Restore the repository that was last deleted under a name
    Undelete(NameArgument),
    /// Permanently delete a repository and all that were deleted under its name, and erase their objects
    Purge {
        #[command(flatten)]
        repository: NameArgument,
        /// Keep the repository that has the name now
        #[arg(long)]
        deleted_only: bool,
    },
    /// Remove unreachable objects now: on the replica behind each URL, or with --retention on all replicas
    Gc {
        #[command(flatten)]
        repository: NameArgument,
        /// Keep only the values that a ref had within this time, rounded up to seconds, and erase the others from every node
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        retention: Option<Duration>,
    },
    /// Print the time, old value and new value of each retained change of a ref, newest first
    History(history::HistoryArguments),
    /// Check that all five replicas vote and have the same refs
    Verify(verification::VerifyArguments),
    /// Copy repositories from paths, bundles or Git URLs; run it again to resume
    Import(import::ImportArguments),
    /// Add a generation of each changed repository to a directory of Git bundles
    Export(export::ExportArguments),
    /// Recreate repositories from a directory that `repo export` wrote; run it again to resume
    Restore(restore::RestoreArguments),
    /// Delete the generations of an export directory that no restore within --keep needs
    PruneExports(prune::PruneArguments),
}

#[derive(clap::Args)]
pub struct NameArgument {
    #[arg(value_name = "OWNER/NAME", value_parser = RepositoryName::parse_str)]
    pub(crate) name: RepositoryName,
}

pub(crate) fn parse_object_format(text: &str) -> Result<ObjectFormat> {
    match text {
        "sha1" => Ok(ObjectFormat::Sha1),
        "sha256" => Ok(ObjectFormat::Sha256),
        _ => bail!("unknown object format {text:?}, expected sha1 or sha256"),
    }
}

fn parse_size_limit(text: &str) -> Result<Value> {
    match text.parse::<ByteSize>() {
        Ok(size) => Ok(size.as_u64().into()),
        Err(_) if text.eq_ignore_ascii_case("none") => Ok(Value::Null),
        Err(_) => bail!("expected a size such as 10GiB, or none"),
    }
}

pub(crate) fn run_repository_command(
    client: &Client,
    output: Output,
    command: RepositoryCommand,
) -> Result<()> {
    match command {
        RepositoryCommand::Create { repository: NameArgument { name }, default_branch, object_format } => {
            let summary =
                client.create_repository(&name, &RepositorySettings { default_branch, object_format })?;
            output.print_result(&summary, format_args!("created {name}"))
        }
        RepositoryCommand::Fork { source, repository: NameArgument { name }, revision, default_branch } => {
            let request = json!({"source": {"repository": source, "revision": revision}, "default_branch": default_branch});
            let summary: Value = client.call_api_once(Method::PUT, &format!("repos/{name}"), &request)?;
            output.print_result(&summary, format_args!("forked {source} to {name}"))
        }
        RepositoryCommand::Show(NameArgument { name }) => show_repository(client, output, &name),
        RepositoryCommand::List { owner } => {
            let names = client.list_repositories(owner.as_deref())?;
            match output.is_json {
                true => output.print_result(&json!({"repositories": names}), ""),
                false => names.iter().try_for_each(|name| output.print_result(name, name)),
            }
        }
        RepositoryCommand::Rename { repository: NameArgument { name }, new_name } => {
            let (path, request) = (format!("repos/{name}/rename"), json!({"name": new_name}));
            let response: Value = client.call_api_once(Method::POST, &path, &request)?;
            output.print_result(&response, format_args!("renamed {name} to {new_name}"))
        }
        RepositoryCommand::Delete(NameArgument { name }) => {
            client.call_api_once::<Value>(Method::DELETE, &format!("repos/{name}"), &Value::Null)?;
            output.print_result(&json!({"name": name}), format_args!("deleted {name}"))
        }
        RepositoryCommand::Update {
            repository: NameArgument { name },
            max_stored_size,
            clear_transfer_state,
            protected_refs,
            read_only,
        } => {
            let protected_refs = protected_refs.map(|patterns| match &patterns[..] {
                [pattern] if pattern.eq_ignore_ascii_case("none") => json!([]),
                _ => json!(patterns),
            });
            let fields = [
                ("protected_refs", protected_refs),
                ("read_only", read_only.map(Value::from)),
                ("max_stored_size", max_stored_size),
                ("transfer_state", clear_transfer_state.then_some(Value::Null)),
            ];
            let request = fields.into_iter().filter_map(|(field, value)| Some((field, value?))).collect();
            let response = match confirm_unchanged_settings(client, &name, &request) {
                Some(response) => response,
                None => client.call_api_once(Method::PATCH, &format!("repos/{name}"), &request)?,
            };
            output.print_result(&response, format_args!("updated {name}"))
        }
        RepositoryCommand::Undelete(NameArgument { name }) => {
            let response: Value =
                client.call_api_once(Method::POST, &format!("repos/{name}/undelete"), &Value::Null)?;
            output.print_result(&response, format_args!("undeleted {name}"))
        }
        RepositoryCommand::Purge { repository: NameArgument { name }, deleted_only } => {
            let path = format!("repos/{name}?purge=true&deleted_only={deleted_only}");
            let forks = call_erasing_route::<Option<ForkList>>(|| {
                client.call_once_with_timeout(Method::DELETE, &path, &Value::Null, None)
            })?;
            forks.unwrap_or_default().print_result(output, json!({"name": name}), format!("purged {name}"))
        }
        RepositoryCommand::Gc { repository, retention: None } => {
            collect_garbage(client, output, &repository.name)
        }
        RepositoryCommand::Gc { repository, retention: Some(retention) } => {
            erase_garbage(client, output, &repository.name, retention)
        }
        RepositoryCommand::History(arguments) => history::print_history(client, output, &arguments),
        RepositoryCommand::Verify(arguments) => verification::verify_repositories(client, output, &arguments),
        RepositoryCommand::Import(arguments) => import::import_repositories(client, output, &arguments),
        RepositoryCommand::Export(arguments) => export::export_repositories(client, output, &arguments),
        RepositoryCommand::Restore(arguments) => restore::restore_repositories(client, output, &arguments),
        RepositoryCommand::PruneExports(arguments) => prune::prune_exports(Some(client), output, &arguments),
    }
}

/// Returns the response to the `PATCH` with `request`, if that is confirmed to change no setting.
///
/// The receipt of an idempotency key would be a write of the root, which can outdate an import checkpoint. With
/// `old_settings_version`, no duplicate of this request can change a setting, so it needs no key.
fn confirm_unchanged_settings(client: &Client, name: &RepositoryName, request: &Value) -> Option<Value> {
    let path = format!("repos/{name}");
    let description: Value = client.get_json(&path).ok()?;
    if request.as_object()?.iter().any(|(field, value)| description.get(field) != Some(value)) {
        return None;
    }
    let mut request = request.clone();
    request["old_settings_version"] = description["settings_version"].as_str()?.into();
    client.call_api(Method::PATCH, &path, &request).ok()
}

fn show_repository(client: &Client, output: Output, name: &RepositoryName) -> Result<()> {
    let mut value: Value = client.get_json(&format!("repos/{name}"))?;
    let RepositorySettings { default_branch, object_format } = RepositorySettings::deserialize(&value)?;
    let replicas = verification::list_replicas(client, name)?;
    value["replicas"] = json!(replicas);
    let format_size = |(field, label)| Some(format!(", {label} {}", ByteSize(value[field].as_u64()?)));
    let sizes: String = [("stored_bytes", "stores"), ("max_stored_size", "limit")]
        .into_iter()
        .filter_map(format_size)
        .collect();
    let rows = replicas.into_iter().map(|replica| {
        [replica.node, replica.site, replica.state, replica.ref_digest.unwrap_or_else(|| "-".into())]
    });
    let table = format_table(["NODE", "SITE", "STATE", "REF DIGEST"], rows);
    let format = object_format.as_str();
    let rules = WriteRules::deserialize(&value).unwrap_or_default().format_summary();
    let state = value["transfer_state"].as_str().map(|state| format!(", transfer_state {state}"));
    let origin = value["origin_id"].as_str().filter(|origin_id| value["id"] != *origin_id);
    let origin = origin.map(|origin_id| format!(", forked or restored from origin_id {origin_id}"));
    output.print_result(
        &value,
        format_args!(
            "{name}: default branch {default_branch}, {format}{sizes}{rules}{}{}\n\n{table}",
            state.unwrap_or_default(),
            origin.unwrap_or_default()
        ),
    )
}

/// An erasure takes time in proportion to the repository, so `call_route` has no timeout.
fn call_erasing_route<T>(call_route: impl FnOnce() -> Result<T>) -> Result<T> {
    let spinner = ProgressBar::new_spinner().with_message("erasing on every node");
    spinner.enable_steady_tick(TICK_INTERVAL);
    let result = call_route();
    spinner.finish_and_clear();
    result
}

#[derive(Serialize, Deserialize)]
struct ReplicaErasure {
    node: String,
    removed_object_count: u64,
}

#[derive(Deserialize)]
struct Erasure {
    replicas: Vec<ReplicaErasure>,
    #[serde(flatten)]
    forks: ForkList,
}

/// The repositories that may still hold erased objects.
#[derive(Default, Deserialize)]
#[serde(default)]
struct ForkList {
    forks: Vec<String>,
    deleted_forks: Vec<String>,
    relatives: Vec<String>,
    deleted_relatives: Vec<String>,
    purged_relative_ids: Vec<String>,
}

impl ForkList {
    /// Prints the result of the erasure with the lists that are not empty.
    fn print_result(self, output: Output, mut value: Value, mut text: String) -> Result<()> {
        let lists = [
            ("forks", "forks", false, self.forks),
            ("relatives", "relatives", false, self.relatives),
            ("deleted_forks", "deleted forks", true, self.deleted_forks),
            ("deleted_relatives", "deleted relatives", true, self.deleted_relatives),
        ];
        for (field, label, is_deleted, names) in lists.into_iter().filter(|(.., names)| !names.is_empty()) {
            text += &format!("\n\nThese {label} may still hold the objects. ");
            text += match is_deleted {
                true => {
                    "Each command purges all deleted repositories of its name, and keeps one that has the name now:"
                }
                false => {
                    "Reset the refs that reach them, and run `refquorum repo gc --retention 0s` on each:"
                }
            };
            let format_line = |name: &String| match is_deleted {
                true if name.starts_with('-') => format!("\nrefquorum repo purge --deleted-only -- {name}"),
                true => format!("\nrefquorum repo purge --deleted-only {name}"),
                false => format!("\n{name}"),
            };
            text.extend(names.iter().map(format_line));
            value[field] = json!(names);
        }
        if !self.purged_relative_ids.is_empty() {
            text += "\n\nThe exports of purged relatives may still hold the objects. Search the export directories for their ids:\n";
            text += &self.purged_relative_ids.join("\n");
            value["purged_relative_ids"] = json!(self.purged_relative_ids);
        }
        output.print_result(&value, text)
    }
}

/// A shorter retention would erase values that the operator wants to keep.
fn round_up_to_seconds(retention: Duration) -> u64 {
    retention.as_secs().saturating_add((retention.subsec_nanos() > 0).into())
}

fn erase_garbage(client: &Client, output: Output, name: &RepositoryName, retention: Duration) -> Result<()> {
    let request = json!({"retention_seconds": round_up_to_seconds(retention), "erase": true});
    let Erasure { replicas, forks } = call_erasing_route(|| {
        client.call_api_with_timeout(Method::POST, &format!("repos/{name}/gc"), &request, None)
    })?;
    let rows = replicas.iter().map(|row| [row.node.clone(), row.removed_object_count.to_string()]);
    forks.print_result(
        output,
        json!({"collections": replicas}),
        format_table(["NODE", "REMOVED OBJECTS"], rows),
    )
}

#[derive(Serialize, Deserialize)]
struct Collection {
    #[serde(default)]
    url: String,
    removed_object_count: u64,
}

fn collect_garbage(client: &Client, output: Output, name: &RepositoryName) -> Result<()> {
    let path = format!("repos/{name}/gc");
    let spinner = ProgressBar::new_spinner();
    spinner.enable_steady_tick(TICK_INTERVAL);
    let (mut collections, mut messages) = (Vec::new(), Vec::new());
    for url in &client.urls {
        spinner.set_message(format!("collecting at {url}"));
        // A collection takes time in proportion to the repository, so it has no timeout.
        match client.send_request(url, &Method::POST, &path, &Value::Null, None) {
            Ok(collection) => collections.push(Collection { url: url.clone(), ..collection }),
            Err(error) => messages.push(format!("cannot collect at {url}: {error:#}")),
        }
    }
    spinner.finish_and_clear();
    if !collections.is_empty() {
        let rows = collections.iter().map(|row| [row.url.clone(), row.removed_object_count.to_string()]);
        output.print_result(
            &json!({"collections": collections}),
            format_table(["URL", "REMOVED OBJECTS"], rows),
        )?;
    }
    ensure!(messages.is_empty(), messages.join("\n"));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn never_shortens_the_retention_of_an_erasure() {
        assert_eq!([0, 500, 1000, 1001].map(Duration::from_millis).map(round_up_to_seconds), [0, 1, 1, 2]);
    }
}
