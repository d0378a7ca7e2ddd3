//! Reads and writes everything through every node, after the faults and the clients have ended.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Deserialize;

use crate::checker::has_converged;
use crate::client::{Remote, parse_json};
use crate::git::{LocalRepository, format_remote_url};
use crate::history::{Record, Refs, Replica, Request, Response};
use crate::http::{HttpRequest, create_agent};
use crate::workload::{CONTENDED_REFS, ClientKind, MAIN_BRANCH, Workload, create_transaction};

/// Bounds every wait for a recovery. It detects a stuck node or ref, and says nothing about speed.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const HISTORY_PAGE_SIZE: usize = 250;

/// Returns false if `condition` is still false after `RECOVERY_TIMEOUT`.
pub fn wait_until(mut condition: impl FnMut() -> bool) -> bool {
    let start_time = Instant::now();
    while !condition() {
        if start_time.elapsed() > RECOVERY_TIMEOUT {
            return false;
        }
        thread::sleep(POLL_INTERVAL);
    }
    true
}

/// Waits until every node is ready, and returns an error that names the first that is not.
pub fn wait_until_ready(workload: &Workload<'_>) -> Result<()> {
    let agent = create_agent();
    for node in workload.nodes.read().clone() {
        let mut result = Ok(Vec::new());
        let is_ready = wait_until(|| {
            result = workload
                .create_remote(&agent, &node, "")
                .send_request(&HttpRequest::from_path("GET", "/readyz".into()));
            result.is_ok()
        });
        ensure!(is_ready, "{} is not ready after timeout={RECOVERY_TIMEOUT:?}: {result:?}", node.name);
    }
    Ok(())
}

pub fn read_final_state(workload: &Workload<'_>, directory: &Path) {
    let nodes = workload.nodes.read().clone();
    let repositories = workload.list_repositories();
    let agent = create_agent();
    // Convergence comes first, because a read would make a replica catch up.
    for repository in repositories {
        record_replicas(workload.create_remote(&agent, &nodes[0], repository));
    }
    let report_error = |result: Result<()>| {
        result.unwrap_or_else(|error| workload.recorder.record_recovery_failure(format!("{error:#}")));
    };
    thread::scope(|scope| {
        for node in &nodes {
            scope.spawn(move || {
                report_error(read_repositories(
                    workload,
                    workload.create_remote(&create_agent(), node, ""),
                    directory,
                ))
            });
        }
    });
    // An unknown landing may take effect at any time, so no read of the branch follows its logs.
    thread::scope(|scope| {
        for node in &nodes {
            let remote = workload.create_remote(&agent, node, &workload.landing_repository);
            scope.spawn(move || report_error(wait_for_answer(remote, || remote.read_log(MAIN_BRANCH))));
        }
    });
    // A restored value is reachable again, so each is restored through only one node.
    for ((name, oids), node) in workload.retained_values.lock().iter().zip(nodes.iter().cycle()) {
        let remote = workload.create_remote(&agent, node, &workload.history_repository);
        if let Err(error) = wait_for_answer(remote, || remote.restore_values(name, oids)) {
            report_error(Err(error));
            break;
        }
    }
    for (index, node) in nodes.iter().enumerate() {
        report_error(update_contended_refs(
            workload,
            workload.create_remote(&agent, node, repositories[0]),
            index,
        ));
    }
}

fn record_replicas(remote: Remote<'_>) {
    #[derive(Deserialize)]
    struct ReplicaList {
        replicas: Vec<Replica>,
    }
    let mut replicas = Vec::new();
    wait_until(|| {
        let body = remote.send_request(&HttpRequest::from_path("GET", remote.get_api_path("/replicas")));
        replicas = body
            .and_then(|body| parse_json::<ReplicaList>(&body))
            .map(|list| list.replicas)
            .unwrap_or_default();
        has_converged(&replicas)
    });
    remote.recorder.append_record(&Record::Replicas { repository: remote.repository.into(), replicas });
}

fn wait_for_answer(remote: Remote<'_>, send_request: impl Fn() -> Response) -> Result<()> {
    let is_answered = wait_until(|| {
        !matches!(send_request(), Response::Refused(_) | Response::NotSent | Response::Unknown(_))
    });
    ensure!(
        is_answered,
        "{} does not answer for {} after timeout={RECOVERY_TIMEOUT:?}",
        remote.node.name,
        remote.repository
    );
    Ok(())
}

fn read_repositories(workload: &Workload<'_>, remote: Remote<'_>, directory: &Path) -> Result<()> {
    for repository in workload.list_repositories() {
        let remote = Remote { repository, ..remote };
        if [&workload.git_repository, &workload.history_repository].contains(&repository) {
            remote.collect_expired_garbage();
        } else {
            wait_for_answer(remote, || remote.collect_garbage())?;
        }
        wait_for_answer(remote, || remote.list_json_refs("refs/"))?;
        let mut error = None;
        remote.record_operation("mirror clone", Request::ReadRefs(vec!["refs/*".into()]), || {
            clone_repository(remote, directory)
                .map(Response::Refs)
                .map_err(|cause| Response::Unknown(error.insert(format!("{cause:?}")).clone()))
        });
        remote.recorder.append_record(&Record::Clone {
            node: remote.node.name.clone(),
            repository: repository.clone(),
            error,
        });
    }
    if workload.has_client(ClientKind::History) {
        let names = Vec::from_iter(workload.retained_values.lock().keys().cloned());
        let refs = names.iter().map(|name| (&workload.history_repository, name.as_str()));
        for (repository, name) in refs.chain([(&workload.git_repository, MAIN_BRANCH)]) {
            let remote = Remote { repository, ..remote };
            wait_for_answer(remote, || remote.read_history(name, HISTORY_PAGE_SIZE))?;
        }
    }
    for repository in &workload.list_catalog_names() {
        let remote = Remote { repository, ..remote };
        wait_for_answer(remote, || remote.describe_repository())?;
        wait_for_answer(remote, || remote.list_json_refs("refs/"))?;
    }
    Ok(())
}

/// Runs `git clone --mirror` and `git fsck`, and returns the refs of the clone.
fn clone_repository(remote: Remote<'_>, directory: &Path) -> Result<Refs, Response> {
    let local = LocalRepository::create_directory(directory)?;
    // Other users can read a command line, so it gets a read-only token instead of the admin token.
    let url = format_remote_url(&remote.node.url, &remote.issue_token(&[])?, remote.repository);
    local.run_git(&["clone", "--mirror", "--", &url, "."])?;
    local.run_git(&["fsck", "--full", "--strict"])?;
    local.list_refs("refs/", "refs/")
}

/// Shows that no ref is stuck: each contended ref can be written and deleted, and `main` advances.
fn update_contended_refs(workload: &Workload<'_>, remote: Remote<'_>, node_index: usize) -> Result<()> {
    let mut random = workload.create_random("final state", node_index);
    let deletions = CONTENDED_REFS.iter().map(|name| (*name, true));
    let cycles = CONTENDED_REFS.iter().flat_map(|name| [(*name, false), (*name, true)]);
    for (name, is_deletion) in deletions.chain(cycles).chain([(MAIN_BRANCH, false)]) {
        let is_updated = wait_until(|| match remote.look_up_ref(name).find_ref_value(name) {
            None => false,
            Some(None) if is_deletion => true,
            Some(old_oid) if is_deletion => {
                remote.push_refs(create_transaction(name, old_oid, None), &[]).is_success()
            }
            Some(old_oid) => {
                let commit = workload.commits.create_commit(&mut random, old_oid.as_deref(), 100);
                remote
                    .push_refs(create_transaction(name, old_oid, Some(commit.oid)), &commit.pack)
                    .is_success()
            }
        });
        ensure!(is_updated, "{name} is stuck on {} for timeout={RECOVERY_TIMEOUT:?}", remote.node.name);
    }
    Ok(())
}
