//! A push sends only its new objects from any clone that its token has made.

use serde_json::json;

use crate::harness::*;
use crate::push::{count_extra_objects, create_linear_history};

const SCOPE: &[&str] = &["refs/heads/agent/*"];

/// Clones through west-1, and waits until east-2 has the record.
fn clone_and_wait(agent: &Remote, options: &[&str]) -> GitRepository {
    let clone = GitRepository::clone_remote(&[options, &[&agent.get_url(WEST_1)]].concat());
    wait_until_advertised(agent, &clone.resolve_revision("HEAD"));
    clone
}

fn wait_until_advertised(agent: &Remote, oid: &str) {
    wait_until("the commit is advertised", || agent.read_push_advertisement(EAST_2).contains(oid));
}

/// Returns a repository whose `develop` is 40 commits ahead of `main`, and its local copy.
fn create_develop_branch(cluster: &TestCluster) -> (Remote<'_>, GitRepository) {
    let (remote, local) = (cluster.create_remote(), create_linear_history(100));
    local.run_git(&[
        "push",
        &remote.get_url(EAST_1),
        "main~70:refs/heads/main",
        "main~30:refs/heads/develop",
    ]);
    (remote, local)
}

#[test]
fn first_push_from_a_shallow_clone_far_behind_main_sends_no_extra_object() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), create_linear_history(4300));
    local.run_git(&["push", &remote.get_url(EAST_1), "main~4201:refs/heads/main"]);
    let agent = remote.issue_token(SCOPE, 3600);
    let clone = GitRepository::clone_remote(&["--depth=1", &agent.get_url(WEST_1)]);
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    wait_until_advertised(&agent, &clone.resolve_revision("HEAD"));
    assert_eq!(count_extra_objects(&agent, &clone, EAST_2, "refs/heads/agent/first"), 0);
}

#[test]
fn push_from_another_base_branch_sends_no_extra_object() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = create_develop_branch(&cluster);
    // These precede `develop` among the wants of a clone.
    let names = Vec::from_iter((71..100).map(|index| format!("main~{index}:refs/heads/bots/{index}")));
    local.run_git(
        &[&["push", &remote.get_url(EAST_1)][..], &Vec::from_iter(names.iter().map(String::as_str))].concat(),
    );
    for options in [&["--depth=1"][..], &["--single-branch"], &["--depth=1", "--no-single-branch"], &[]] {
        let name = format!("refs/heads/clone{}", options.concat().replace('=', "-"));
        let agent = remote.issue_token(&[&name], 3600);
        let clone = clone_and_wait(&agent, &[options, &["--branch=develop"]].concat());
        assert_eq!(count_extra_objects(&agent, &clone, EAST_2, &name), 0, "options={options:?}");
    }

    let agent = remote.issue_token(SCOPE, 3600);
    let clone = clone_and_wait(&agent, &["--branch=develop"]);
    local.run_git(&["push", &remote.get_url(EAST_1), "main:refs/heads/develop"]);
    clone.run_git(&["fetch"]);
    wait_until_advertised(&agent, &local.resolve_revision("main"));
    assert_eq!(count_extra_objects(&agent, &clone, EAST_2, "refs/heads/agent/fetched"), 0);

    local.run_git(&["tag", "--message=Release", "v1", "main~5"]);
    local.run_git(&["push", &remote.get_url(EAST_1), "v1"]);
    clone_and_wait(&agent, &["--depth=1", "--branch=v1"]);
}

#[test]
fn keeps_the_clone_of_each_token_that_shares_a_scope_until_it_is_collected() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = create_develop_branch(&cluster);
    let [agent, other_agent] = [(); 2].map(|()| remote.issue_token(SCOPE, 3600));
    let oid = clone_and_wait(&agent, &["--depth=1", "--branch=develop"]).resolve_revision("HEAD");
    for index in (0..17).rev() {
        local.run_git(&["push", &remote.get_url(EAST_1), &format!("main~{index}:refs/heads/develop")]);
        clone_and_wait(&other_agent, &["--depth=1", "--branch=develop"]);
    }
    assert!(!other_agent.read_push_advertisement(EAST_2).contains(&oid));
    assert_contains(&agent.read_push_advertisement(EAST_2), &oid);

    local.run_git(&["push", &remote.get_url(EAST_1), ":refs/heads/develop"]);
    remote
        .call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0, "erase": true}))
        .expect_status(200);
    assert!(!agent.read_push_advertisement(EAST_2).contains(&oid));
}

#[test]
fn first_push_through_a_restarted_node_sends_no_extra_object() {
    let cluster = TestCluster::start_private(&["--set=group_count=8"]);
    let agent = create_develop_branch(&cluster).0.issue_token(SCOPE, 3600);
    let clone = clone_and_wait(&agent, &["--depth=1", "--branch=develop"]);
    cluster.kill_nodes(&[EAST_2]);
    cluster.restart_nodes(&[EAST_2]);
    wait_until_advertised(&agent, &clone.resolve_revision("HEAD"));
    assert_eq!(count_extra_objects(&agent, &clone, EAST_2, "refs/heads/agent/first"), 0);
}
