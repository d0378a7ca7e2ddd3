//! The `cluster` and `token` commands, and the `repo` commands that transfer nothing.

use std::fs::File;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::*;

#[track_caller]
fn run_json(cluster: &TestCluster, line: &str) -> Value {
    serde_json::from_str(&cluster.run_admin(&format!("{line} --json"))).unwrap()
}

#[track_caller]
fn run_failing(cluster: &TestCluster, line: &str) -> String {
    expect_failure(&mut cluster.create_admin_command(line))
}

/// Returns the cells of the table row that starts with `name`.
#[track_caller]
fn find_row<'a>(table: &'a str, name: &str) -> Vec<&'a str> {
    table.lines().find(|line| line.starts_with(name)).expect(table).split_whitespace().collect()
}

#[test]
fn creates_lists_renames_and_deletes_repositories() {
    let cluster = TestCluster::get_shared();
    cluster.run_admin("repo create admin-a/one --default-branch trunk --object-format sha256");
    cluster.run_admin("repo create admin-a/two");
    assert_contains(&run_failing(&cluster, "repo create admin-a/two"), "repository_exists");
    assert_contains(&run_failing(&cluster, "repo create admin-a"), "expected owner/name");
    assert_eq!(cluster.run_admin("repo list admin-a"), "admin-a/one\nadmin-a/two");

    cluster.run_admin("repo rename admin-a/one admin-b/one");
    let description = run_json(&cluster, "repo show admin-b/one");
    assert_eq!([&description["default_branch"], &description["object_format"]], ["trunk", "sha256"]);
    assert_eq!(find_row(&cluster.run_admin("repo show admin-b/one"), FAR_1)[1..3], ["far", "voting"]);
    assert_contains(&cluster.run_admin("repo list"), "admin-a/two\nadmin-b/one");

    cluster.run_admin("repo delete admin-a/two");
    assert_eq!(run_json(&cluster, "repo list admin-a"), json!({"repositories": []}));
    assert_contains(&run_failing(&cluster, "repo delete admin-a/two"), "repository_not_found");
    assert_contains(&run_failing(&cluster, "repo verify admin-a"), "owner admin-a has no repository");
}

#[test]
fn collects_garbage_on_every_replica() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main:topic"]);
    remote.wait_until_converged(EAST_1);
    local.run_git(&["push", &remote.get_url(EAST_1), ":topic"]);
    let mut removed_count = 0;
    let mut collect_garbage = |options: &str| {
        let report = run_json(&cluster, &format!("repo gc {}{options}", remote.name));
        let collections = report["collections"].as_array().unwrap().iter();
        removed_count += collections.map(|row| row["removed_object_count"].as_u64().unwrap()).sum::<u64>();
        removed_count
    };
    assert_eq!(collect_garbage(""), 0);
    wait_until("five replicas have removed three objects", || collect_garbage(" --retention 0s") == 15);
}

#[test]
fn issues_and_revokes_tokens() {
    let cluster = TestCluster::get_shared();
    let mut remote = cluster.create_remote();
    let local = GitRepository::create_empty();
    local.commit_file("file", "1");
    let issued =
        run_json(&cluster, &format!("token issue {} --write refs/heads/a/* --ttl 10min", remote.name));
    remote.token = issued["token"].as_str().unwrap().into();
    local.run_git(&["push", &remote.get_url(WEST_1), "main:refs/heads/a/1"]);
    local.run_failing_git(&["push", &remote.get_url(WEST_1), "main"]);
    cluster.run_admin(&format!("token revoke --id {}", issued["id"].as_str().unwrap()));
    wait_until("the token is refused", || remote.send_get(WEST_1, "").status == 401);

    remote.token = cluster.run_admin(&format!("token issue {}", remote.name));
    remote.send_get(WEST_1, "").expect_status(200);
    let token_file = local.get_path().join("token");
    std::fs::write(&token_file, format!("{}\r\n", remote.token)).unwrap();
    let mut command = create_command(&["repo", "list", "--url", &cluster.get_node(WEST_1).url]);
    let error = expect_failure(command.arg("--token-file").arg(&token_file));
    assert!(error.contains("HTTP 403") && !error.contains(&remote.token), "{error}");
    expect_success(cluster.create_admin_command("token revoke").stdin(File::open(token_file).unwrap()));
    wait_until("the token is refused", || remote.send_get(WEST_1, "").status == 401);
}

#[test]
fn reports_a_stopped_node_through_the_next_url() {
    let cluster = TestCluster::start_private(&[]);
    cluster.run_admin("repo create a/b");
    assert_eq!(run_json(&cluster, "repo verify a/b")["status"], "consistent");
    cluster.kill_nodes(&[EAST_1]);
    let create_url_command = |arguments: &[&str]| {
        let mut command = create_command(arguments);
        command.env(
            "REFQUORUM_URL",
            format!("{},{}", cluster.get_node(EAST_1).url, cluster.get_node(WEST_1).url),
        );
        command.env("REFQUORUM_TOKEN", &cluster.description.admin_token);
        command
    };
    expect_success(&mut create_url_command(&["repo", "create", "a/c"]));
    let report = expect_failure(&mut create_url_command(&["repo", "gc", "a/c"]));
    assert_contains(&report, &format!("cannot collect at {}", cluster.get_node(EAST_1).url));
    assert_eq!(find_row(&report, &cluster.get_node(WEST_1).url)[1], "0");
    let status = expect_success(&mut create_url_command(&["cluster", "status"]));
    assert_eq!(find_row(&status, EAST_1)[1..5], ["east", "active", "unreachable", "-/256"]);
    assert_eq!(find_row(&status, WEST_1)[1..5], ["west", "active", "ready", "256/256"]);
    assert_contains(&run_failing(&cluster, "repo verify a"), "2 total, 2 degraded");
    assert_contains(&run_failing(&cluster, "cluster wait --timeout 0s"), "east-1 is unreachable");
}

#[test]
fn adds_dedicates_drains_replaces_and_removes_nodes() {
    let cluster = TestCluster::start_private(&["--set=group_count=8"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(20));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    let run_and_wait = |line: &str| cluster.run_admin(&format!("cluster {line} --timeout 90s"));
    assert_contains(&run_failing(&cluster, "cluster drain east-1"), "HTTP 422");
    assert_contains(&run_failing(&cluster, "cluster wait east-3 --timeout 0s"), "east-3 is not a member");

    cluster.add_node("east").unwrap();
    assert_eq!(find_row(&run_and_wait("wait east-3"), "east-3")[2..4], ["active", "ready"]);
    assert_eq!(find_row(&run_and_wait("drain east-1"), EAST_1)[2..5], ["draining", "ready", "0/0"]);
    assert_ne!(find_row(&run_and_wait("activate east-1"), EAST_1)[4], "0/0");
    cluster.kill_nodes(&[EAST_2]);
    assert_eq!(find_row(&run_and_wait("replace east-2"), EAST_2)[2..5], ["dead", "unreachable", "-/0"]);
    assert!(!run_and_wait("remove east-2").contains(EAST_2));

    let mut node_names =
        ["east", "east", "west", "west", "far"].map(|site| cluster.add_node(site).unwrap().name);
    node_names.sort();
    run_and_wait(&format!("wait {}", node_names.join(" ")));
    assert_contains(
        &run_and_wait(&format!("dedicate {} {}", remote.name, node_names.join(","))),
        "is dedicated to",
    );
    assert_eq!(remote.send_get(EAST_1, "").expect_json(200)["replicas"], json!(node_names));
    assert!(!run_and_wait(&format!("undedicate {}", remote.name)).contains("is dedicated to"));
    local.assert_mirrored_at(&remote.get_url(EAST_1));
}

#[test]
fn waits_for_a_cluster_that_refuses_connections_until_the_timeout() {
    let cluster = TestCluster::start_private(&[]);
    let create_wait_command = |timeout| {
        let mut command = create_command(&["cluster", "wait", "--timeout", timeout]);
        command.env("REFQUORUM_URL", &cluster.get_node(EAST_1).url);
        command.env("REFQUORUM_TOKEN", &cluster.description.admin_token);
        command
    };
    cluster.kill_nodes(&NODES);
    let start_time = Instant::now();
    assert_contains(&expect_failure(&mut create_wait_command("8s")), "has not settled within --timeout");
    assert!(start_time.elapsed() >= Duration::from_secs(8), "elapsed={:?}", start_time.elapsed());
    std::thread::scope(|scope| {
        scope.spawn(|| expect_success(&mut create_wait_command("90s")));
        cluster.restart_nodes(&NODES);
    });
    cluster.pause_node(EAST_1).unwrap();
    let start_time = Instant::now();
    assert_contains(&expect_failure(&mut create_wait_command("1s")), "has not settled within --timeout");
    assert!(start_time.elapsed() < TIMEOUT, "elapsed={:?}", start_time.elapsed());
}

#[test]
fn status_shows_a_node_without_a_majority_as_isolated() {
    let cluster = TestCluster::start_private(&["--set=group_count=8"]);
    cluster.wait_until_settled(EAST_1);
    cluster.kill_nodes(&[WEST_1, WEST_2, FAR_1]);
    let read_readiness = || cluster.send_request(EAST_1, "GET", "/readyz", &[], &[]).unwrap().text;
    wait_until("/readyz names the cause", || read_readiness().contains("reaches no majority"));
    assert_eq!(find_row(&cluster.run_admin("cluster status"), EAST_1)[3..5], ["isolated", "8/8"]);
}

#[test]
fn lists_a_busy_repository_only_to_an_admin() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    wait_until("the repository is among the busiest", || {
        NODES.iter().cycle().take(50).for_each(|name| drop(remote.read_push_advertisement(name)));
        cluster.run_admin("cluster load").contains(&remote.name)
    });
    let response = cluster.call_api_with_token(
        &remote.issue_token(&[], 600).token,
        EAST_1,
        "GET",
        "cluster/load",
        &serde_json::Value::Null,
    );
    response.expect_status(403);
}
