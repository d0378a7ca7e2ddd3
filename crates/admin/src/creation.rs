//! `cluster create`, which founds a cluster at most once per id file.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use refquorum_config::{FileAccess, create_file, read_text, replace_file};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use ureq::http::Method;

use crate::client::{Client, RequestError};
use crate::output::Output;

#[derive(clap::Args)]
pub struct CreationArguments {
    /// Receives the cluster id. Keep it with the keys: if it exists, the command only compares the id
    #[arg(long, value_name = "FILE", default_value = "keys/cluster-id")]
    id_file: PathBuf,
    /// How long to wait for the nodes of `peers`
    #[arg(long, value_name = "DURATION", default_value = "1min", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

#[derive(Serialize, Deserialize)]
struct ClusterIdentity {
    cluster_id: String,
}

fn is_refusal(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(RequestError::is_refusal)
}

/// `id_file` exists before the request is sent, and remains unless the request certainly had no effect.
fn request_creation(client: &Client, id_file: &Path) -> Result<ClusterIdentity> {
    create_file(id_file, "", FileAccess::Public)?;
    let result = client.call_api(Method::POST, "cluster", &Value::Null);
    let has_no_effect = |error: &anyhow::Error| {
        is_refusal(error)
            || matches!(error.downcast_ref(), Some(RequestError::Status { status: 400..500, .. }))
    };
    if result.as_ref().is_err_and(has_no_effect) {
        fs::remove_file(id_file)?;
    }
    result
}

pub(crate) fn create_cluster(client: &Client, output: Output, arguments: &CreationArguments) -> Result<()> {
    let (id_file, deadline) = (&arguments.id_file, Instant::now() + arguments.timeout);
    let recorded_id = id_file.try_exists()?.then(|| read_text(id_file)).transpose()?;
    let identity: ClusterIdentity = loop {
        let result = match recorded_id {
            None => request_creation(client, id_file),
            Some(_) => client.get_json("cluster").with_context(|| {
                format!(
                    "{} records an earlier creation, but no node reports a cluster; start a member that has its \
                     data, or delete that file to create a new, empty cluster",
                    id_file.display()
                )
            }),
        };
        // The client has already delayed its retries.
        if !result.as_ref().is_err_and(is_refusal) || Instant::now() >= deadline {
            break result?;
        }
    };
    let actual_id = &identity.cluster_id;
    match recorded_id.as_deref().map_or("", str::trim) {
        "" => replace_file(id_file, &format!("{actual_id}\n"), FileAccess::Public)?,
        expected_id => ensure!(
            expected_id == actual_id,
            "the nodes have cluster_id={actual_id}, but {} has {expected_id}",
            id_file.display()
        ),
    }
    output.print_result(&identity, format_args!("cluster {actual_id}, recorded in {}", id_file.display()))
}
