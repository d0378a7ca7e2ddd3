//! Compares the ref digests of a repository's replicas, and reports its unclonable refs.

use std::time::{Duration, Instant};

use anyhow::Result;
use refquorum_types::RepositoryName;
use serde::{Deserialize, Serialize};

use crate::bulk::{Outcome, Parallelism, Selection};
use crate::client::{Client, REQUEST_TIMEOUT};
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// For the first request that verifies all objects of a repository.
const FIRST_AUDIT_TIMEOUT: Duration = Duration::from_mins(10);

#[derive(clap::Args)]
pub struct VerifyArguments {
    #[command(flatten)]
    selection: Selection,
    /// How long the replicas of one repository may take to agree
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Check all reachable objects and their hashes, even if an earlier audit had no finding
    #[arg(long)]
    objects: bool,
    #[command(flatten)]
    parallelism: Parallelism,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Replica {
    pub node: String,
    pub site: String,
    pub state: String,
    pub ref_digest: Option<String>,
}

pub(crate) fn list_replicas(client: &Client, name: &RepositoryName) -> Result<Vec<Replica>> {
    #[derive(Deserialize)]
    struct ReplicaList {
        replicas: Vec<Replica>,
    }
    Ok(client.get_json::<ReplicaList>(&format!("repos/{name}/replicas"))?.replicas)
}

/// Judges the `current` replicas. `first` is an earlier sample, which shows whose refs are changing.
fn classify_replicas(first: &[Replica], current: &[Replica]) -> Outcome {
    let describe_replicas = |describe: fn(&Replica) -> Option<String>| {
        current.iter().filter_map(describe).collect::<Vec<_>>().join(", ")
    };
    let absences = describe_replicas(|replica| {
        (replica.state != "voting").then(|| format!("{} is {}", replica.node, replica.state))
    });
    let has_changed = |replica: &Replica| {
        let mut earlier_samples = first.iter().filter(|earlier| earlier.node == replica.node);
        earlier_samples.any(|earlier| earlier.ref_digest != replica.ref_digest)
    };
    if !absences.is_empty() {
        Outcome::from_failure("degraded", absences)
    } else if current.iter().all(|replica| replica.ref_digest == current[0].ref_digest) {
        Outcome::from_success("consistent", format!("{} replicas", current.len()))
    } else if current.iter().all(has_changed) {
        Outcome::from_success("changing", "every replica applies updates, so no sample was comparable".into())
    } else {
        let digests = describe_replicas(|replica| {
            Some(format!("{} has {:.8}", replica.node, replica.ref_digest.as_ref()?))
        });
        Outcome::from_failure("diverged", digests)
    }
}

#[derive(Deserialize)]
struct AuditResult {
    refs: Vec<UnclonableRef>,
    /// Nodes of releases up to 0.7.0 send none.
    #[serde(default)]
    has_damaged_objects: bool,
}

#[derive(Deserialize)]
struct UnclonableRef {
    name: String,
    reason: String,
    /// Nodes of releases up to 0.7.0 send none.
    #[serde(default)]
    is_former_value: bool,
}

impl UnclonableRef {
    fn describe_finding(&self) -> String {
        format!("{}: {}", self.name, self.reason)
    }
}

fn request_audit(client: &Client, name: &RepositoryName, audits: bool) -> Result<AuditResult> {
    let path = format!("repos/{name}/unclonable-refs?audit={audits}");
    // Without `audits`, a node still audits a repository that it has not audited before.
    client.get_slow_json(&path, if audits { FIRST_AUDIT_TIMEOUT } else { REQUEST_TIMEOUT })
}

/// Omits the values that only the ref history has.
pub(crate) fn describe_unclonable_refs(
    client: &Client,
    name: &RepositoryName,
    audits: bool,
) -> Result<Vec<String>> {
    let findings = request_audit(client, name, audits)?.refs;
    Ok(findings
        .iter()
        .filter(|finding| !finding.is_former_value)
        .map(UnclonableRef::describe_finding)
        .collect())
}

fn verify_repository(client: &Client, name: &RepositoryName, arguments: &VerifyArguments) -> Result<Outcome> {
    let outcome = compare_replicas(client, name, arguments.timeout)?;
    if outcome.is_failure {
        return Ok(outcome);
    }
    let mut audit = request_audit(client, name, arguments.objects)?;
    if audit.has_damaged_objects && !arguments.objects {
        audit = request_audit(client, name, true)?;
    }
    let findings: Vec<_> = audit.refs.iter().map(UnclonableRef::describe_finding).collect();
    let warnings =
        client.find_description(name)?.map(|description| description.list_warnings()).unwrap_or_default();
    Ok(if findings.is_empty() {
        outcome.with_warnings(warnings)
    } else {
        Outcome::from_failure("unclonable", findings.join("; "))
    })
}

fn compare_replicas(client: &Client, name: &RepositoryName, timeout: Duration) -> Result<Outcome> {
    let (start_time, first) = (Instant::now(), list_replicas(client, name)?);
    let mut outcome = classify_replicas(&first, &first);
    while matches!(outcome.status, "changing" | "diverged") && start_time.elapsed() < timeout {
        std::thread::sleep(POLL_INTERVAL);
        outcome = classify_replicas(&first, &list_replicas(client, name)?);
    }
    Ok(outcome)
}

pub(crate) fn verify_repositories(
    client: &Client,
    output: Output,
    arguments: &VerifyArguments,
) -> Result<()> {
    let names = arguments.selection.list_names(client)?;
    arguments.parallelism.process_repositories(
        output,
        &names,
        |name| name,
        |name, _| verify_repository(client, name, arguments),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is the digest of one replica, or `-` for an unreachable one.
    fn build_sample(digests: &str) -> Vec<Replica> {
        let build_replica = |(index, digest)| Replica {
            node: format!("node-{index}"),
            site: "east".into(),
            state: if digest == '-' { "unreachable" } else { "voting" }.into(),
            ref_digest: (digest != '-').then(|| String::from(digest)),
        };
        digests.chars().enumerate().map(build_replica).collect()
    }

    #[test]
    fn distinguishes_a_stalled_replica_from_concurrent_updates() {
        let cases = [
            ("aaaab", "bbbbb", "consistent", false),
            ("aaaab", "ccddd", "changing", false),
            ("aaaab", "ccddb", "diverged", true),
            ("aaaab", "aaaab", "diverged", true),
            ("aaaaa", "aaaa-", "degraded", true),
        ];
        for (first, current, status, is_failure) in cases {
            let outcome = classify_replicas(&build_sample(first), &build_sample(current));
            assert_eq!((outcome.status, outcome.is_failure), (status, is_failure), "{first} {current}");
        }
    }
}
