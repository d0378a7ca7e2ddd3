//! HTTP requests to the nodes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ureq::http::Response;
use ureq::{Agent, Body};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

fn check_status(mut response: Response<Body>, expected_statuses: &[u16]) -> Result<()> {
    let status = response.status().as_u16();
    ensure!(
        expected_statuses.contains(&status),
        "status {status}: {}",
        response.body_mut().read_to_string()?.trim()
    );
    Ok(())
}

/// Succeeds if a GET of `url` answers 200.
pub(crate) fn probe_endpoint(agent: &Agent, url: &str) -> Result<()> {
    check_status(agent.get(url).config().timeout_global(Some(PROBE_TIMEOUT)).build().call()?, &[200])
}

/// Returns whether the cluster map of the node at `node_url` lists `node_name`.
pub(crate) fn check_membership(
    agent: &Agent,
    node_url: &str,
    admin_token: &str,
    node_name: &str,
) -> Result<bool> {
    let request = agent.get(format!("{node_url}/api/v1/cluster"));
    let request = request.config().timeout_global(Some(PROBE_TIMEOUT)).build();
    let text = request
        .header("Authorization", format!("Bearer {admin_token}"))
        .call()?
        .body_mut()
        .read_to_string()?;
    let status: serde_json::Value = serde_json::from_str(&text)?;
    let nodes = status["nodes"].as_array().with_context(|| format!("invalid cluster status {text}"))?;
    Ok(nodes.iter().any(|node| node["name"] == node_name))
}

/// Succeeds if the repository was created or already exists.
pub(crate) fn create_repository(
    agent: &Agent,
    node_url: &str,
    admin_token: &str,
    repository_name: &str,
) -> Result<()> {
    let request = agent.put(format!("{node_url}/api/v1/repos/{repository_name}"));
    let request = request.config().timeout_global(Some(WRITE_TIMEOUT)).build();
    check_status(request.header("Authorization", format!("Bearer {admin_token}")).send_empty()?, &[201, 409])
}
