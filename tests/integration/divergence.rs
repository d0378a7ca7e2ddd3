//! Replicas that version 0.1.0 left with two values of one ref. The scripts in `tests/fixtures` wrote their disks.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::harness::*;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

fn wait_for_metric(cluster: &TestCluster, expected_count: usize) {
    for node_name in NODES {
        wait_until(&format!("{node_name} reports {expected_count} diverged repositories"), || {
            let url = format!("{}/metrics", cluster.get_node(node_name).url);
            let text = ureq::get(url).call().unwrap().body_mut().read_to_string().unwrap();
            text.contains(&format!("\nrefquorum_diverged_repositories {expected_count}\n"))
        });
    }
}

fn assert_refused(remote: &Remote, oid: &str) {
    for node_name in NODES {
        for response in [
            remote.call_api(node_name, "GET", &format!("/{MAIN}"), &Value::Null),
            remote.update_refs(node_name, &[("refs/heads/new", None, Some(oid))]),
        ] {
            assert_contains(&response.expect_json(503).to_string(), "refquorum cluster divergence list");
        }
    }
}

/// Returns a cluster with the disks of the fixture `name`, and the fixture's oids.
fn start_fixture(name: &str, arguments: &[&str]) -> (TestCluster, Value) {
    let path = Path::new(FIXTURE_DIRECTORY).join(name);
    let oids = serde_json::from_slice(&fs::read(path.with_extension("json")).unwrap()).unwrap();
    let mut cluster = TestCluster::start_private(arguments);
    assert!(cluster.process.stop_cluster().unwrap().success());
    fs::remove_dir_all(cluster.get_directory().join("nodes")).unwrap();
    let mut command = Command::new("tar");
    command.arg("--directory").arg(cluster.get_directory()).args(["--extract", "--gzip", "--file"]);
    expect_success(command.arg(path.with_extension("tar.gz")));
    cluster.reopen_cluster();
    (cluster, oids)
}

#[test]
fn refuses_a_stored_divergence_until_an_operator_resolves_it() {
    let (cluster, oids) = start_fixture("diverged", &[]);
    let [base_oid, kept_oid, other_oid] = ["base", WEST_1, WEST_2].map(|key| oids[key].as_str().unwrap());

    // No client has used the repository yet.
    wait_for_metric(&cluster, 1);
    let remote = cluster.open_remote("fixture/diverged");
    assert_refused(&remote, base_oid);
    cluster.kill_nodes(&NODES);
    cluster.erase_nodes(&[FAR_1]);
    cluster.restart_nodes(&NODES);
    cluster.wait_until_settled(EAST_1);
    wait_for_metric(&cluster, 1);
    assert_refused(&remote, base_oid);
    cluster.open_remote("fixture/intact").assert_refs(&[(MAIN, base_oid)]);

    let listing = cluster.run_admin("cluster divergence list");
    let find_row = |node_name| listing.lines().find(|line| line.contains(node_name)).unwrap();
    assert_contains(find_row(WEST_1), "fixture/diverged");
    assert_contains(find_row(WEST_1), kept_oid);
    assert_contains(find_row(WEST_2), other_oid);
    let id = find_row(WEST_1).split_whitespace().next().unwrap();
    let run_failing = |line: &str| expect_failure(&mut cluster.create_admin_command(line));
    assert_contains(
        &run_failing("cluster divergence resolve 00 --keep west-1"),
        "no divergence with id=\"00\"",
    );
    assert_contains(
        &run_failing(&format!("cluster divergence resolve {id} --keep west-9")),
        "no node \"west-9\"",
    );
    cluster.kill_nodes(&[WEST_2]);
    wait_until("west-2 is unreachable", || cluster.read_node_status(WEST_1, WEST_2)["is_ready"].is_null());
    let line = format!("cluster divergence resolve {id} --keep {WEST_1}");
    assert_contains(&run_failing(&line), "--skip-unreachable");
    cluster.run_admin(&format!("{line} --skip-unreachable"));
    assert_eq!(remote.read_ref(WEST_1, MAIN).as_deref(), Some(kept_oid));

    cluster.restart_nodes(&[WEST_2]);
    wait_for_metric(&cluster, 0);
    remote.assert_refs(&[(MAIN, kept_oid)]);
    let history = remote.call_api(WEST_2, "GET", &format!("/history/{MAIN}"), &Value::Null).expect_json(200);
    assert_contains(&history.to_string(), other_oid);
    let clone = GitRepository::clone_remote(&[&remote.get_url(WEST_2)]);
    let oid = clone.commit_file("after-resolution", "1");
    clone.run_git(&["push", "origin", "main"]);
    remote.wait_until_converged(EAST_1);
    remote.assert_refs(&[(MAIN, &oid)]);
}

fn start_history_fixture() -> (TestCluster, Value) {
    start_fixture("diverged-history", &["--set=retention=100years"])
}

/// Waits until all replicas refuse the repository or the catalog entry `name`, and returns the id of that divergence.
fn wait_for_divergence(cluster: &TestCluster, name: &str) -> String {
    let mut id = None;
    wait_until(&format!("five replicas of {name} report a divergence"), || {
        let listing = cluster.call_api(EAST_1, "GET", "cluster/divergences", &Value::Null).text;
        let listing: Value = serde_json::from_str(&listing).unwrap();
        let is_match = |item: &&Value| {
            (item["repository"] == name || item["id"] == format!("name:{name}"))
                && item["replicas"].as_array().unwrap().len() == NODES.len()
        };
        let item = listing["divergences"].as_array().into_iter().flatten().find(is_match);
        id = item.map(|item| item["id"].as_str().unwrap().to_owned());
        id.is_some()
    });
    id.unwrap()
}

#[test]
fn lists_and_exports_the_other_repositories_during_a_divergence() {
    let (cluster, _) = start_history_fixture();
    for name in ["fixture/name", "fixture/atomic"] {
        wait_for_divergence(&cluster, name);
    }
    let names = cluster.run_admin("repo list fixture");
    assert_eq!(names, "fixture/atomic\nfixture/hidden\nfixture/intact\nfixture/name");
    let directory = create_directory();
    let line = format!("repo export {}", directory.path().display());
    assert_contains(&expect_failure(&mut cluster.create_admin_command(&line)), "cluster divergence list");
    assert!(directory.path().join("fixture/intact@generations/00000001/0.bundle").exists());
}

/// Version 0.1.0 has already copied the other refs of the discarded push to the kept node.
#[test]
fn resolution_reverts_all_refs_of_a_discarded_atomic_push() {
    let (cluster, oids) = start_history_fixture();
    let [base_oid, tag_oid, kept_oid] = ["base", "tag", "second"].map(|key| oids[key].as_str().unwrap());
    let id = wait_for_divergence(&cluster, "fixture/atomic");
    cluster.wait_until_settled(WEST_2);
    let output =
        cluster.run_admin(&format!("cluster divergence resolve {id} --keep {WEST_2} --related-refs revert"));
    let remote = cluster.open_remote("fixture/atomic");
    remote.wait_until_converged(WEST_2);
    remote.assert_refs(&[(MAIN, kept_oid), ("refs/heads/release", base_oid), ("refs/tags/v", tag_oid)]);
    assert_contains(&output, "reverted refs/heads/release");
    let listing = GitRepository::create_empty().run_git(&["ls-remote", &remote.get_url(WEST_1)]);
    assert_contains(&listing, &format!("{base_oid}\trefs/tags/v^{{}}"));
}

#[test]
fn finds_a_divergence_that_a_later_version_has_replaced() {
    let (cluster, oids) = start_history_fixture();
    let [base_oid, tag_oid, first_oid, third_oid] =
        ["base", "tag", "first", "third"].map(|key| oids[key].as_str().unwrap());
    let id = wait_for_divergence(&cluster, "fixture/hidden");
    let remote = cluster.open_remote("fixture/hidden");
    assert_refused(&remote, base_oid);
    assert!(NODES.iter().any(|node_name| cluster.read_log(node_name).contains(first_oid)));
    cluster.wait_until_settled(WEST_2);
    cluster.run_admin(&format!("cluster divergence resolve {id} --keep {WEST_2}"));
    remote.wait_until_converged(WEST_2);
    let unchanged = [("refs/heads/release", base_oid), ("refs/tags/v", tag_oid)];
    remote.assert_refs(&[&unchanged[..], &[(MAIN, third_oid)]].concat());
    remote.update_refs(WEST_1, &[("refs/heads/first", None, Some(first_oid))]).expect_status(200);
    for node_name in NODES {
        wait_until("the comparison ends", || cluster.read_log(node_name).contains("compared the histories"));
    }
    let intact_refs = [&unchanged[..], &[(MAIN, base_oid), ("refs/heads/first", first_oid)]].concat();
    cluster.open_remote("fixture/intact").assert_refs(&intact_refs);
}

/// Each side has created a repository under the name, and each of them is valid by itself.
#[test]
fn serves_no_repository_under_a_diverged_name_and_one_after_the_resolution() {
    let (cluster, _) = start_history_fixture();
    let id = wait_for_divergence(&cluster, "fixture/name");
    cluster.wait_until_settled(WEST_2);
    let remote = cluster.open_remote("fixture/name");
    for node_name in NODES {
        assert_contains(&remote.send_get(node_name, "").expect_status(503).text, "cluster divergence list");
    }
    cluster.run_admin(&format!("cluster divergence resolve {id} --keep {WEST_2}"));
    let read_id = |node_name| {
        let mut response = None;
        wait_until("the node answers", || {
            response = remote.try_get(node_name, "");
            response.is_some()
        });
        response.unwrap().expect_json(200)["id"].take()
    };
    let ids = NODES.map(read_id);
    assert!(ids.iter().all(|id| *id == ids[0]), "ids={ids:?}");
}

/// A push without `--atomic` leaves the same registers as an atomic one.
#[test]
fn resolution_changes_no_other_ref_of_a_discarded_push_without_a_choice() {
    let (cluster, oids) = start_history_fixture();
    let [first_oid, kept_oid] = ["first", "second"].map(|key| oids[key].as_str().unwrap());
    let id = wait_for_divergence(&cluster, "fixture/atomic");
    cluster.wait_until_settled(WEST_2);
    let line = format!("cluster divergence resolve {id} --keep {WEST_2}");
    assert_contains(&expect_failure(&mut cluster.create_admin_command(&line)), "refs/heads/release");
    let remote = cluster.open_remote("fixture/atomic");
    assert_refused(&remote, first_oid);
    cluster.run_admin(&format!("{line} --related-refs keep"));
    remote.wait_until_converged(WEST_2);
    remote.assert_refs(&[(MAIN, kept_oid), ("refs/heads/release", first_oid), ("refs/tags/v", first_oid)]);
}

/// Each side has revoked another token.
#[test]
fn resolves_a_divergence_of_the_system_registers_only_with_a_signature() {
    let (cluster, revoked_ids) = start_fixture("diverged-system", &[]);
    wait_for_metric(&cluster, 1);
    assert_contains(&cluster.run_admin("cluster divergence list"), "system");
    let (token, request) = (&cluster.description.admin_token, json!({"id": "system", "keep": WEST_2}));
    let path = "cluster/divergences/resolve";
    cluster.call_api_with_token(token, EAST_1, "POST", path, &request).expect_status(403);
    wait_until("west-2 reaches all voters", || {
        cluster.call_api(EAST_1, "POST", path, &request).status == 200
    });
    for node_name in NODES {
        wait_until(&format!("{node_name} lists the revocations of both sides"), || {
            let listing = cluster.call_api(node_name, "GET", "tokens/revocations", &Value::Null).text;
            revoked_ids.as_array().unwrap().iter().all(|id| listing.contains(id.as_str().unwrap()))
        });
    }
}

#[test]
fn resolved_system_registers_accept_changes_and_survive_a_restart_and_a_rebuild() {
    let (cluster, revoked_ids) = start_fixture("diverged-system", &[]);
    wait_for_metric(&cluster, 1);
    wait_until("east-2 reaches all voters", || {
        let line = format!("cluster divergence resolve system --keep {EAST_2}");
        cluster.create_admin_command(&line).output().unwrap().status.success()
    });
    wait_for_metric(&cluster, 0);
    let new_id = format!("{:032x}", 3);
    wait_until("another token is revoked", || {
        let request = json!({"id": new_id, "expires_at": 4_000_000_000u64});
        cluster.call_api(FAR_1, "POST", "tokens/revoke", &request).status == 204
    });

    // The registration of the empty disk writes the map.
    cluster.kill_nodes(&NODES);
    cluster.erase_nodes(&[EAST_2]);
    cluster.restart_nodes(&NODES);
    cluster.wait_until_settled(EAST_1);
    let old_ids = revoked_ids.as_array().unwrap().iter().map(|id| id.as_str().unwrap());
    let expected_ids: Vec<_> = old_ids.chain([new_id.as_str()]).collect();
    for node_name in NODES {
        wait_until(&format!("{node_name} lists all revocations"), || {
            let listing = cluster.call_api(node_name, "GET", "tokens/revocations", &Value::Null).text;
            expected_ids.iter().all(|id| listing.contains(id))
        });
    }
    wait_for_metric(&cluster, 0);
}
