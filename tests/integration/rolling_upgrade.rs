//! Upgrades from an earlier cluster version. The ignored tests need release 0.6.0 or 0.7.0 in `REFQUORUM_TEST_RELEASED_BINARY`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Instant;

use refquorum_check::history::{Operation, Record, Request, Response, Time, read_history};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::*;

pub const NEWEST_VERSION: u8 = 8;

fn get_released_binary() -> String {
    let path = std::env::var("REFQUORUM_TEST_RELEASED_BINARY").expect("REFQUORUM_TEST_RELEASED_BINARY");
    std::path::absolute(path).unwrap().to_str().unwrap().into()
}

/// Returns the newest cluster version of the released binary, which is its minor version.
fn get_released_version() -> u8 {
    let output = expect_success(Command::new(get_released_binary()).arg("--version"));
    output.split('.').nth(1).unwrap().parse().unwrap()
}

pub fn start_released_cluster(arguments: &[&str]) -> TestCluster {
    TestCluster::start_private(
        &[&["--binary", &get_released_binary(), "--set=group_count=8"], arguments].concat(),
    )
}

pub fn read_format_version(cluster: &TestCluster, node_name: &str) -> u8 {
    fs::read(cluster.get_node(node_name).data_directory.join("FORMAT")).unwrap()["refquorum".len()]
}

fn create_start_command(cluster: &TestCluster, node_name: &str, binary: &str) -> Command {
    let mut command = cluster.create_admin_command(&format!("dev start {node_name}"));
    command.args(["--binary", binary]);
    command
}

fn start_nodes(cluster: &TestCluster, node_names: &[&str], binary: &str) {
    node_names.iter().for_each(|name| _ = expect_success(&mut create_start_command(cluster, name, binary)));
    node_names.iter().for_each(|name| cluster.wait_until_ready(name, TIMEOUT).unwrap());
}

/// Returns the message of the refusal.
fn expect_refused_upgrade(cluster: &TestCluster, node_name: &str) -> String {
    cluster.call_api(node_name, "POST", "cluster/upgrade", &Value::Null).expect_status(422).text
}

#[track_caller]
fn assert_version(cluster: &TestCluster, node_names: &[&str], expected: u8) {
    for node_name in node_names {
        let status = cluster.call_api(node_name, "GET", "cluster", &Value::Null).expect_json(200);
        let actual = json!([
            read_format_version(cluster, node_name),
            status["prepared_version"],
            status["cluster_version"]
        ]);
        assert_eq!(actual, json!([expected, expected, expected]), "node_name={node_name}");
    }
}

/// A run of `refquorum check`, whose clients use every node.
struct CheckRun<'a> {
    cluster: &'a TestCluster,
    process: Child,
    directory: TempDir,
    history: BufReader<File>,
    partial_line: String,
    /// Precedes time 0 of the history.
    start_time: Instant,
    /// The end of the last operation that was read from `history`.
    last_time: Time,
    /// The time before which each stopped node was running.
    stop_times: BTreeMap<&'static str, Time>,
    /// Each has a node, and the times of its stop and of its readiness.
    outages: Vec<(&'static str, Time, Time)>,
}

fn get_history_path(directory: &TempDir) -> PathBuf {
    directory.path().join("run/history.jsonl")
}

impl<'a> CheckRun<'a> {
    fn start_clients(cluster: &'a TestCluster, duration: &str) -> Self {
        let (directory, start_time) = (create_directory(), Instant::now());
        let mut command = create_command(&["check", "--seed=1", "--clients-per-node=1", "--ignore-timing"]);
        command
            .args(["--retention=14days", "--duration", duration, "--dir"])
            .arg(directory.path().join("run"));
        let process =
            command.arg("--cluster").arg(cluster.get_directory().join("cluster.json")).spawn().unwrap();
        wait_until("the history exists", || get_history_path(&directory).exists());
        let history = BufReader::new(File::open(get_history_path(&directory)).unwrap());
        let (partial_line, last_time, stop_times, outages) = Default::default();
        let mut run = Self {
            cluster,
            process,
            directory,
            history,
            partial_line,
            start_time,
            last_time,
            stop_times,
            outages,
        };
        run.wait_for_writes();
        run
    }

    /// Returns an upper bound of the current time of the history.
    fn get_time(&self) -> Time {
        self.start_time.elapsed().as_nanos() as Time
    }

    fn read_operation(&mut self) -> Option<Operation> {
        loop {
            self.history.read_line(&mut self.partial_line).unwrap();
            self.partial_line.strip_suffix('\n')?;
            match serde_json::from_str(&std::mem::take(&mut self.partial_line)).unwrap() {
                Record::Operation(operation) => {
                    self.last_time = operation.end;
                    return Some(operation);
                }
                Record::Healed(_) => panic!("the clients have stopped before the last step"),
                _ => {}
            }
        }
    }

    /// Waits until each running node has acknowledged a write that began after this call.
    fn wait_for_writes(&mut self) {
        let (min_time, mut node_names) = (self.get_time(), NODES.to_vec());
        node_names.retain(|name| !self.stop_times.contains_key(name));
        wait_until("each running node has acknowledged a write", || {
            while let Some(operation) = self.read_operation() {
                if operation.start > min_time
                    && !operation.request.is_read()
                    && operation.response.is_success()
                {
                    node_names.retain(|name| *name != operation.node);
                }
            }
            node_names.is_empty()
        });
    }

    fn stop_node(&mut self, node_name: &'static str, signal: &str) {
        while self.read_operation().is_some() {}
        self.stop_times.insert(node_name, self.last_time);
        send_signal(
            self.cluster.read_description().unwrap().get_node(node_name).unwrap().pid.unwrap(),
            signal,
        );
        self.cluster.wait_until_stopped(node_name);
    }

    fn start_node(&mut self, node_name: &'static str, binary: &str) {
        start_nodes(self.cluster, &[node_name], binary);
        self.outages.push((node_name, self.stop_times.remove(node_name).unwrap(), self.get_time()));
        self.wait_for_writes();
    }

    fn replace_binary(&mut self, node_name: &'static str, signal: &str, binary: &str) {
        self.stop_node(node_name, signal);
        self.start_node(node_name, binary);
    }

    /// Checks the guarantees, and that only requests to a stopped node, or that need its answer, have failed.
    fn assert_success(mut self) {
        self.wait_for_writes();
        assert!(self.process.wait().unwrap().success(), "`refquorum check` has found a violation");
        let is_unexcused_failure = |operation: &Operation| {
            let outages = self
                .outages
                .iter()
                .filter(|(_, start, end)| operation.end >= *start && operation.start <= *end);
            let stopped_names = Vec::from_iter(outages.map(|(node_name, ..)| *node_name));
            let is_stopped_node_called = operation
                .second_node
                .iter()
                .chain([&operation.node])
                .any(|name| stopped_names.contains(&name.as_str()));
            let is_answered =
                operation.response.is_success() || matches!(operation.response, Response::Rejected(..));
            !is_answered && !is_stopped_node_called && !needs_every_replica(operation, &stopped_names)
        };
        let mut failures = read_history(&get_history_path(&self.directory)).unwrap();
        failures.retain(
            |record| matches!(record, Record::Operation(operation) if is_unexcused_failure(operation)),
        );
        let examples = &failures[..failures.len().min(10)];
        assert_eq!(failures.len(), 0, "outages={:?}, examples={examples:?}", self.outages);
    }
}

/// Returns whether `operation` has a documented failure of a request that needs the answers of `stopped_names`.
fn needs_every_replica(operation: &Operation, stopped_names: &[&str]) -> bool {
    let names_only_stopped_nodes = |text: &str| {
        let names = Vec::from_iter(NODES.into_iter().filter(|name| text.contains(name)));
        !names.is_empty() && names.iter().all(|name| stopped_names.contains(name))
    };
    let request = match &operation.request {
        Request::Keyed { request, .. } => request,
        request => request,
    };
    match (request, &operation.response) {
        // Only all five replicas together can reject a push for a missing object.
        (Request::UpdateRefs(transaction), Response::Refused(text)) => {
            !stopped_names.is_empty()
                && transaction.reuses_objects
                && transaction.pack_size > 0
                && text.contains("the replicas that may retain object")
        }
        // Only the earlier releases have this message. They do not call a replica that returns during the request (B1090).
        (Request::CollectGarbage, Response::Unknown(text))
            if text.contains("replicas have read all refs") =>
        {
            BTreeSet::from_iter(stopped_names).len() >= 3
        }
        (Request::PurgeRepository | Request::CollectGarbage, Response::Unknown(text)) => {
            (text.contains("are not erased from") || text.contains("can list its bundles"))
                && names_only_stopped_nodes(text)
        }
        _ => false,
    }
}

impl Drop for CheckRun<'_> {
    fn drop(&mut self) {
        self.cluster.print_logs_on_panic();
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

#[test]
fn creates_a_cluster_with_the_newest_version() {
    let cluster = TestCluster::get_shared();
    assert_version(&cluster, &NODES, NEWEST_VERSION);
    assert_eq!(cluster.read_node_status(EAST_1, EAST_1)["version"], env!("CARGO_PKG_VERSION"));
    assert_eq!(cluster.run_admin("cluster upgrade"), format!("cluster version {NEWEST_VERSION} is active"));
    assert_contains(&cluster.run_admin("cluster status"), &format!("cluster version {NEWEST_VERSION},"));
    let token = &cluster.create_remote().issue_token(&[], 3600).token.clone();
    cluster.call_api_with_token(token, EAST_1, "POST", "cluster/upgrade", &Value::Null).expect_status(403);
    for (binary, expected) in [(EXECUTABLE, "east-1 is running"), ("absent", "No such file")] {
        assert_contains(&expect_failure(&mut create_start_command(&cluster, EAST_1, binary)), expected);
    }
}

#[test]
#[ignore = "needs REFQUORUM_TEST_RELEASED_BINARY"]
fn upgrades_node_by_node_without_a_failed_request() {
    let cluster = start_released_cluster(&[]);
    let mut run = CheckRun::start_clients(&cluster, "40s");
    for node_name in [EAST_1, WEST_1, FAR_1] {
        run.replace_binary(node_name, "TERM", EXECUTABLE);
    }
    let message = expect_refused_upgrade(&cluster, EAST_1);
    assert_contains(&message, "dead: east-2 runs an older release, west-2 runs an older release\"");
    let versions = [FAR_1, WEST_2].map(|name| cluster.read_node_status(EAST_1, name)["version"].take());
    let released_name = (get_released_version() > 6).then(|| format!("0.{}.0", get_released_version()));
    assert_eq!(json!(versions), json!([env!("CARGO_PKG_VERSION"), released_name]));
    // Each release changes a map that the other has written.
    for node_name in [EAST_1, EAST_2, EAST_1] {
        cluster.call_api(node_name, "POST", "cluster/nodes/far-1/activate", &Value::Null).expect_status(200);
    }
    for node_name in [EAST_2, WEST_2] {
        run.replace_binary(node_name, "TERM", EXECUTABLE);
    }
    assert_version(&cluster, &NODES, get_released_version());
    run.replace_binary(EAST_1, "TERM", &get_released_binary());
    assert_contains(&expect_refused_upgrade(&cluster, FAR_1), "east-1 runs an older release");
    assert!(!spawn_upgrade(&cluster).wait().unwrap().success());
    assert_contains(
        &cluster.run_admin("cluster status"),
        &format!("cluster version {},", get_released_version()),
    );
    run.replace_binary(EAST_1, "TERM", EXECUTABLE);
    cluster.run_admin("cluster upgrade");
    assert_version(&cluster, &NODES, NEWEST_VERSION);

    run.stop_node(WEST_1, "TERM");
    let mut command = Command::new(get_released_binary());
    let output = expect_failure(command.args(["node", "--config"]).arg(cluster.get_config_file(WEST_1)));
    assert_contains(&output, &format!("has format version {NEWEST_VERSION}"));
    run.start_node(WEST_1, EXECUTABLE);
    run.assert_success();
}

#[test]
#[ignore = "needs REFQUORUM_TEST_RELEASED_BINARY"]
fn upgrades_killed_nodes_beside_a_dead_one() {
    let cluster = start_released_cluster(&[]);
    let (remote, mut run) = (cluster.create_remote(), CheckRun::start_clients(&cluster, "40s"));
    run.stop_node(WEST_2, "KILL");
    let running_names = [EAST_1, EAST_2, WEST_1, FAR_1];
    running_names.into_iter().for_each(|name| run.replace_binary(name, "KILL", EXECUTABLE));
    assert_contains(&expect_refused_upgrade(&cluster, EAST_1), "dead: west-2 is unreachable\"");
    cluster.run_admin("cluster replace west-2 --no-wait");
    cluster.run_admin("cluster upgrade");
    assert_version(&cluster, &running_names, NEWEST_VERSION);

    cluster.start_node(WEST_2).unwrap();
    wait_until("the peers refuse the earlier protocol", || {
        cluster.read_log(WEST_2).contains("speaks none of this node's")
    });
    wait_until("the node listens", || cluster.send_request(WEST_2, "GET", "/healthz", &[], &[]).is_ok());
    remote.send_get(WEST_2, "/refs").expect_status(503);
    cluster.kill_nodes(&[WEST_2]);
    assert_eq!(read_format_version(&cluster, WEST_2), get_released_version());
    run.start_node(WEST_2, EXECUTABLE);
    assert_version(&cluster, &NODES, NEWEST_VERSION);
    run.assert_success();
}

/// The round trips separate the steps.
const SLOW_NETWORK: [&str; 2] = ["--near-rtt=20ms", "--far-rtt=100ms"];

fn spawn_upgrade(cluster: &TestCluster) -> Child {
    let mut command = create_command(&["cluster", "upgrade", "--url", &cluster.get_node(EAST_1).url]);
    command.env("REFQUORUM_TOKEN", &cluster.description.admin_token).stdout(Stdio::null()).spawn().unwrap()
}

/// Returns a cluster of the released version whose nodes all run this release.
fn start_upgradable_cluster(arguments: &[&str]) -> TestCluster {
    let cluster = start_released_cluster(arguments);
    cluster.kill_nodes(&NODES);
    start_nodes(&cluster, &NODES, EXECUTABLE);
    cluster
}

fn read_cluster_version(cluster: &TestCluster, node_name: &str) -> Value {
    cluster.wait_until_settled(node_name)["cluster_version"].take()
}

#[test]
#[ignore = "needs REFQUORUM_TEST_RELEASED_BINARY"]
fn completes_an_upgrade_whose_node_is_killed_after_any_step() {
    // The first map is that of the founding, the second is prepared, and the third is active.
    for (observed_name, map_count) in [(EAST_1, 2), (FAR_1, 2), (EAST_2, 3)] {
        let cluster = start_upgradable_cluster(&SLOW_NETWORK);
        let mut run = CheckRun::start_clients(&cluster, "20s");
        let mut command = spawn_upgrade(&cluster);
        wait_until("the step has begun", || {
            cluster.read_log(observed_name).matches("adopting a cluster map").count() >= map_count
        });
        command.kill().and_then(|()| command.wait()).unwrap();
        run.stop_node(EAST_1, "KILL");
        run.wait_for_writes();
        run.start_node(EAST_1, EXECUTABLE);
        wait_until("the newest version is active", || {
            read_cluster_version(&cluster, EAST_1) == NEWEST_VERSION
        });
        assert_version(&cluster, &NODES, NEWEST_VERSION);
        run.assert_success();
    }
}

fn copy_directory(source: &Path, destination: &Path) {
    fs::remove_dir_all(destination).unwrap();
    expect_success(Command::new("cp").arg("--archive").args([source, destination]));
}

#[test]
#[ignore = "needs REFQUORUM_TEST_RELEASED_BINARY"]
fn raises_the_format_of_disconnected_restored_and_erased_nodes() {
    let (cluster, image) = (start_released_cluster(&[]), create_directory());
    let workload = Workload::create_repositories(&cluster, 2);
    let machine_directory = cluster.get_node(WEST_1).data_directory.parent().unwrap();
    cluster.kill_nodes(&NODES[..4]);
    copy_directory(machine_directory, image.path());
    start_nodes(&cluster, &NODES[..4], EXECUTABLE);
    // This node is dead in the map, but is connected and runs the release.
    cluster.run_admin("cluster replace far-1 --no-wait");
    workload.push_commit(0, FAR_1).unwrap();
    cluster.run_admin("cluster upgrade");
    workload.remotes[0].send_get(FAR_1, "/refs").expect_status(503);
    workload.push_commit(0, EAST_1).unwrap();
    cluster.kill_nodes(&[FAR_1]);
    start_nodes(&cluster, &[FAR_1], EXECUTABLE);

    cluster.kill_nodes(&NODES);
    copy_directory(image.path(), machine_directory);
    assert_eq!(read_format_version(&cluster, WEST_1), get_released_version());
    cluster.erase_nodes(&[EAST_2]);
    NODES.iter().for_each(|name| cluster.reboot_node(name).unwrap());
    cluster.restart_nodes(&NODES);
    assert_version(&cluster, &NODES, NEWEST_VERSION);
    workload.assert_complete(WEST_1);
}

#[test]
#[ignore = "needs REFQUORUM_TEST_RELEASED_BINARY"]
fn creates_a_cluster_of_the_earlier_version_if_one_founder_runs_the_release() {
    for released_name in [EAST_1, FAR_1] {
        let cluster = TestCluster::start_private(&["--set=group_count=8"]);
        cluster.erase_nodes(&NODES);
        for node_name in NODES {
            let binary = if node_name == released_name { get_released_binary() } else { EXECUTABLE.into() };
            let config_file = cluster.get_config_file(node_name);
            fs::remove_file(config_file.with_file_name(format!("{node_name}.mark"))).unwrap();
            expect_success(Command::new(&binary).args(["init", "--config"]).arg(config_file));
            cluster.start_node_from(node_name, Path::new(&binary)).unwrap();
        }
        expect_success(create_command(&["create-cluster", "--config"]).arg(cluster.get_config_file(EAST_1)));
        cluster.restart_nodes(&NODES);
        assert_version(&cluster, &[EAST_2, WEST_1, WEST_2], get_released_version());
        cluster.kill_nodes(&[released_name]);
        start_nodes(&cluster, &[released_name], EXECUTABLE);
        cluster.run_admin("cluster upgrade");
        assert_version(&cluster, &NODES, NEWEST_VERSION);
    }
}

#[test]
#[ignore = "needs REFQUORUM_TEST_RELEASED_BINARY"]
fn proxies_no_new_feature_to_a_replica_that_lacks_it() {
    let (cluster, local) =
        (start_released_cluster(&["--sites=east=3,west=2,far=1"]), GitRepository::create_empty());
    let (remote, oid) = (cluster.create_remote(), local.commit_file("file", "base"));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let replicas = remote.send_get(EAST_1, "").expect_status(200).text;
    let node_name = [EAST_1, EAST_2, "east-3"].into_iter().find(|name| !replicas.contains(name)).unwrap();
    cluster.kill_nodes(&[node_name]);
    start_nodes(&cluster, &[node_name], EXECUTABLE);
    wait_until("the upgraded node proxies a read", || remote.try_get(node_name, "/refs").is_some());

    let has_features = get_released_version() >= 7;
    let body = json!({"updates": [{"name": "refs/heads/work", "old_oid": null, "new_oid": oid}]});
    for response in [
        crate::idempotency::send_keyed(&remote, node_name, "key", "POST", "/ref-transactions", &body),
        remote.send_get(node_name, "/events"),
        remote.send_get(node_name, "/archive"),
    ] {
        match has_features {
            true => drop(response.expect_status(200)),
            false => assert_eq!(response.expect_error(409), "upgrade_required"),
        }
    }
    local.commit_file("file", "change");
    let arguments = ["push", "-o", "method=squash", &remote.get_url(node_name), "main:refs/land/main"];
    match has_features {
        true => drop(local.run_git(&arguments)),
        false => assert_contains(&local.run_failing_git(&arguments), "requires cluster_version=7"),
    }
}

#[test]
#[ignore = "needs release 0.6.0 in REFQUORUM_TEST_RELEASED_BINARY"]
fn starts_the_ages_of_retained_data_at_the_upgrade() {
    const RETENTION: std::time::Duration = std::time::Duration::from_secs(20);
    let cluster = start_upgradable_cluster(&[&format!("--set=retention={RETENTION:?}")]);
    let [remote, restored_remote, expired_remote] = [(); 3].map(|()| cluster.create_remote());
    let oid = remote.create_commit(EAST_1, &build_file_commit("refs/heads/work", None, "file"));
    remote.update_refs(EAST_1, &[("refs/heads/work", Some(&oid), None)]).expect_status(200);
    for remote in [&restored_remote, &expired_remote] {
        remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    }
    // The ages are the input of this test.
    std::thread::sleep(RETENTION / 2);
    cluster.run_admin("cluster upgrade");
    for (deleted_remote, expected) in [(restored_remote, 200), (expired_remote, 404)] {
        std::thread::sleep(RETENTION * 6 / 10);
        remote.call_api(EAST_1, "POST", "/gc", &json!({"erase": true})).expect_status(200);
        remote.send_get(WEST_1, &format!("/commits/{oid}")).expect_status(expected);
        deleted_remote.call_api(WEST_1, "POST", "/undelete", &Value::Null).expect_status(expected);
    }
}

#[test]
#[ignore = "needs release 0.6.0 in REFQUORUM_TEST_RELEASED_BINARY"]
fn revokes_after_the_upgrade_of_a_list_above_half_of_max_refs_size() {
    let cluster = start_upgradable_cluster(&["--set=limits.max_refs_size=8MiB"]);
    let agent = cluster.create_remote().issue_token(&[], 3600);
    let revoke_tokens =
        |request: Value| cluster.call_api(EAST_1, "POST", "tokens/revoke", &request).expect_status(204);
    let build_entry =
        |index: u128| json!({"id": format!("{:032x}", u128::MAX - index), "expires_at": u64::MAX});
    revoke_tokens(json!({"revocations": Vec::from_iter((0..149_000).map(build_entry))}));
    cluster.run_admin("cluster upgrade");
    revoke_tokens(json!({"token": agent.token}));
    agent.send_get(EAST_1, "").expect_status(401);
}
