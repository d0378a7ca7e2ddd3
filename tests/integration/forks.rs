//! Forks: their content, permissions, independence, erasure and shared files.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::{fs, thread};

use serde_json::{Value, json};

use crate::erasure::Secret;
use crate::harness::*;
use crate::idempotency::send_keyed;
use crate::service_tokens::IssuedToken;

const TEMPLATE_SIZE: usize = 1 << 20;

fn build_request(source: &Remote, revision: &str) -> Value {
    json!({"source": {"repository": source.name, "revision": revision}})
}

#[track_caller]
fn create_fork<'a>(source: &Remote<'a>, suffix: &str, revision: &str) -> Remote<'a> {
    let fork = source.cluster.open_remote(&format!("{}-{suffix}", source.name));
    fork.call_api(WEST_1, "PUT", "", &build_request(source, revision)).expect_status(201);
    fork
}

#[track_caller]
fn assert_clone(fork: &Remote, node_name: &str, expected_oid: &str) {
    let clone = GitRepository::clone_remote(&[&fork.get_url(node_name)]);
    clone.check_objects();
    assert_eq!(clone.resolve_revision("HEAD"), expected_oid);
}

/// Returns the bytes in the data files of a node, of which hard links count once.
fn measure_data_files(cluster: &TestCluster, node_name: &str) -> u64 {
    let entries = fs::read_dir(cluster.get_node(node_name).data_directory.join("data")).unwrap();
    let files = entries.filter_map(|entry| entry.ok()?.metadata().ok()).map(|file| (file.ino(), file.len()));
    files.collect::<BTreeMap<_, _>>().values().sum()
}

#[test]
fn fork_has_exactly_the_objects_of_its_commit() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_with_history(200));
    let source = cluster.create_remote();
    // Git sends the shorter file of `main` as a delta against this one.
    let shared_text = fs::read_to_string(local.get_path().join("directory-1/file-1")).unwrap();
    local.run_git(&["checkout", "-b", "private"]);
    local.commit_file("directory-1/file-1", format!("{shared_text}secret\n"));
    local.run_git(&["repack", "-adf"]);
    local.run_git(&["push", "--mirror", &source.get_url(EAST_1)]);
    let list_objects = |revision: &str| -> BTreeSet<String> {
        local
            .run_git(&["rev-list", "--objects", "--no-object-names", revision])
            .lines()
            .map(Into::into)
            .collect()
    };
    let old_oid = local.resolve_revision("main~3");
    // The first fork packs the source up to `v175`, so the later ones link all, some or none of its segments.
    for (index, revision) in ["v175", "HEAD", "refs/heads/topic/195", &old_oid, "v25"].into_iter().enumerate()
    {
        let fork = create_fork(&source, &index.to_string(), revision).issue_token(&["refs/*"], 600);
        let oid = local.resolve_revision(&format!("{}^{{commit}}", revision.replace("HEAD", "main")));
        fork.assert_refs(&[(MAIN, &oid)]);
        assert_clone(&fork, FAR_1, &oid);
        let absent_oids = &list_objects("--all") - &list_objects(&oid);
        let newest_oids = &list_objects("private") - &list_objects("main");
        for absent_oid in absent_oids.iter().take(10).chain(&newest_oids) {
            let response = fork.update_refs(EAST_2, &[("refs/tags/a", None, Some(absent_oid))]);
            assert_eq!(response.expect_error(422), "missing_object", "revision={revision}");
            fork.send_get(WEST_2, &format!("/blobs/{absent_oid}")).expect_status(404);
        }
        let reader = Remote { cluster: &cluster, name: source.name.clone(), token: fork.token.clone() };
        reader.send_get(EAST_1, "/refs").expect_status(403);
        let new_oid = fork.create_commit(EAST_1, &build_file_commit(MAIN, Some(&oid), "fork"));
        source.send_get(EAST_1, &format!("/commits/{new_oid}")).expect_status(404);
    }
}

#[test]
fn checks_the_permissions_and_the_request() {
    let cluster = TestCluster::get_shared();
    let (source, fork) = (cluster.open_remote("forked/source"), cluster.open_remote("forked/fork"));
    source
        .call_api(EAST_1, "PUT", "", &json!({"object_format": "sha256", "default_branch": "trunk"}))
        .expect_status(201);
    let request = json!({"source": {"repository": source.name}});
    assert_eq!(fork.call_api(EAST_1, "PUT", "", &request).expect_error(404), "ref_not_found");
    let oid = source.create_commit(EAST_1, &build_file_commit("refs/heads/trunk", None, "1"));
    let tree = source.send_get(EAST_1, "/commits/HEAD").expect_json(200)["tree"].clone();
    let events = cluster.call_api(EAST_1, "GET", "events", &Value::Null).expect_json(200);

    for (owner, operations, name) in [
        ("forked", &["create"][..], "forked/fork"),
        ("forked", &["read"], "forked/fork"),
        ("forked", &["create", "read"], "forking/fork"),
        ("forking", &["create", "read"], "forking/fork"),
    ] {
        let token = IssuedToken::issue_service_token(&cluster, owner, operations);
        token.call_api("PUT", &format!("repos/{name}"), &request).expect_status(403);
    }
    let token = source.issue_token(&["refs/*"], 600).token.clone();
    cluster.call_api_with_token(&token, EAST_1, "PUT", "repos/forked/fork", &request).expect_status(403);
    for (body, status, text) in [
        (json!({"source": {"repository": "forked/absent"}}), 404, "forked/absent not found"),
        (json!({"source": {"repository": "forked"}}), 422, "source.repository"),
        (build_request(&source, "trun%6b"), 404, "source.revision"),
        (build_request(&source, tree.as_str().unwrap()), 422, "expected a commit"),
        (json!({"source": request["source"], "object_format": "sha1"}), 422, "object_format=sha1"),
        (json!({"source": request["source"], "transfer_state": "importing"}), 422, "transfer_state"),
    ] {
        assert_contains(&fork.call_api(EAST_1, "PUT", "", &body).expect_status(status).text, text);
    }
    source.call_api(EAST_1, "PUT", "", &request).expect_status(409);
    fork.send_get(EAST_1, "").expect_status(404);

    let service = IssuedToken::issue_service_token(&cluster, "forked", &["create", "read"]);
    let create_keyed = || send_keyed(&service.open_remote(&fork.name), FAR_1, "key", "PUT", "", &request);
    let expected = json!({"name": fork.name, "default_branch": "trunk", "object_format": "sha256"});
    assert_eq!(
        [create_keyed().expect_json(201), create_keyed().expect_json(201)],
        [expected.clone(), expected.clone()]
    );
    cluster.run_admin("repo delete forked/source");
    cluster.run_admin("repo rename forked/fork forked/renamed");
    assert_eq!(create_keyed().expect_json(201), expected);
    cluster.run_admin("repo fork forked/renamed forked/source --revision trunk --default-branch main");
    source.assert_refs(&[(MAIN, &oid)]);
    let listing = cluster.call_api(EAST_1, "GET", "repos/forked", &Value::Null).expect_json(200);
    assert_eq!(listing["repositories"], json!(["forked/renamed", "forked/source"]));

    let (mut cursor, mut kinds) = (events["next_cursor"].clone(), BTreeSet::new());
    wait_until("the feed has the events of the fork", || {
        let path = format!("events?cursor={}&wait_seconds=1", cursor.as_str().unwrap());
        let page = cluster.call_api(EAST_1, "GET", &path, &Value::Null).expect_json(200);
        let events =
            page["events"].as_array().unwrap().iter().filter(|event| event["repository"] == fork.name);
        kinds.extend(events.map(|event| event["type"].as_str().unwrap().to_owned()));
        cursor = page["next_cursor"].clone();
        kinds.len() >= 2
    });
    assert_eq!(Vec::from_iter(kinds), ["ref", "repository_created"]);
}

#[test]
fn erasure_names_the_forks_and_changes_none() {
    let (cluster, local) = (TestCluster::start_private(&[]), GitRepository::create_empty());
    let (source, secret) = (cluster.create_remote(), Secret::generate_new());
    let base = local.commit_file("template", generate_random_bytes(TEMPLATE_SIZE));
    let oid = local.commit_file("secret", &secret.0);
    local.run_git(&["push", &source.get_url(EAST_1), "main"]);
    let [first, second, deleted] = ["a", "b", "c"].map(|suffix| create_fork(&source, suffix, "HEAD"));
    let nested = create_fork(&first, "nested", "HEAD");
    cluster.run_admin(&format!("repo delete {}", deleted.name));
    assert_contains(&cluster.run_admin(&format!("repo purge {}", first.name)), &nested.name);

    let erase_secret = |remote: &Remote| {
        remote.update_refs(EAST_1, &[(MAIN, Some(&oid), Some(&base))]).expect_status(200);
        let request = json!({"retention_seconds": 0, "erase": true});
        let result = remote.call_api(EAST_2, "POST", "/gc", &request).expect_json(200);
        assert_clone(remote, WEST_2, &base);
        json!(["forks", "deleted_forks", "relatives", "deleted_relatives"].map(|field| &result[field]))
    };
    assert_eq!(erase_secret(&second), json!([[], [], [source.name, nested.name], [deleted.name]]));
    assert_clone(&source, EAST_1, &oid);
    assert_eq!(erase_secret(&source), json!([[nested.name, second.name], [deleted.name], [], []]));
    source.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).expect_status(204);
    cluster.run_admin(&format!("repo undelete {}", deleted.name));
    for (fork, node_name) in [(&nested, FAR_1), (&deleted, WEST_1)] {
        assert_clone(fork, node_name, &oid);
        erase_secret(fork);
    }
    secret.assert_erased(&cluster);
}

#[test]
fn erasure_names_restored_relatives_and_prints_commands_that_keep_live_repositories() {
    let (cluster, directory) = (TestCluster::start_private(&["--set=group_count=8"]), create_directory());
    let source = cluster.create_remote();
    source.create_commit(EAST_1, &build_file_commit(MAIN, None, "secret"));
    let [restored, deleted] = ["restored", "deleted"].map(|suffix| create_fork(&source, suffix, "HEAD"));
    let origin_id = source.send_get(EAST_1, "").expect_json(200)["id"].take();
    assert_contains(&cluster.run_admin(&format!("repo show {}", restored.name)), origin_id.as_str().unwrap());
    let path = directory.path().display();
    cluster.run_admin(&format!("repo export {path} {} {}", source.name, restored.name));
    for remote in [&restored, &source] {
        cluster.run_admin(&format!("repo purge {}", remote.name));
    }
    cluster.run_admin(&format!("repo restore {path}"));
    let nested = create_fork(&restored, "nested", "HEAD");
    assert_eq!(nested.send_get(FAR_1, "").expect_json(200)["origin_id"], origin_id);
    cluster.run_admin(&format!("repo delete {}", deleted.name));
    cluster.run_admin(&format!("repo create {}", deleted.name));

    let erase_garbage =
        |remote: &Remote| cluster.run_admin(&format!("repo gc {} --retention 0s", remote.name));
    let family = [&source, &restored, &nested];
    for remote in family {
        let output = erase_garbage(remote);
        let is_listed = |other: &Remote| output.lines().any(|line| line == other.name);
        assert_eq!(family.map(is_listed), family.map(|other| other.name != remote.name), "output={output}");
        assert!(!is_listed(&deleted), "output={output}");
    }
    let output = erase_garbage(&source);
    let commands: Vec<_> = output.lines().filter_map(|line| line.strip_prefix("refquorum ")).collect();
    assert_eq!(commands.len(), 1, "output={output}");
    cluster.run_admin(commands[0]);
    deleted.send_get(EAST_1, "").expect_status(200);
    assert!(!erase_garbage(&source).contains(&deleted.name));

    // The purge of a name removes a source together with its fork.
    cluster.run_admin(&format!("repo delete {}", restored.name));
    cluster.run_admin(&format!("repo rename {} {}", nested.name, restored.name));
    let output = cluster.run_admin(&format!("repo purge {}", restored.name));
    assert!(output.contains("These relatives") && !output.contains("These deleted"), "output={output}");
}

#[test]
fn erasure_names_an_existing_repository_into_which_a_fork_was_restored() {
    let (cluster, directory) = (TestCluster::start_private(&["--set=group_count=8"]), create_directory());
    let (source, path) = (cluster.create_remote(), directory.path().display());
    source.create_commit(EAST_1, &build_file_commit(MAIN, None, "secret"));
    let restored = create_fork(&source, "restored", "HEAD");
    cluster.run_admin(&format!("repo export {path} {}", restored.name));
    cluster.run_admin(&format!("repo purge {}", restored.name));
    cluster.run_admin(&format!("repo create {}", restored.name));
    cluster.run_admin(&format!("repo restore {path}"));
    let nested = create_fork(&restored, "nested", "HEAD");
    for (remote, expected) in [
        (&source, json!([[], [restored.name, nested.name]])),
        (&restored, json!([[nested.name], [source.name]])),
    ] {
        let result = remote.call_api(EAST_1, "POST", "/gc", &json!({"erase": true})).expect_json(200);
        assert_eq!(json!([result["forks"], result["relatives"]]), expected);
    }
}

#[test]
fn erasure_names_a_fork_that_was_restored_from_an_export_without_its_origin() {
    let cluster = TestCluster::start_private(&["--set=group_count=8"]);
    let source = cluster.create_remote();
    source.create_commit(EAST_1, &build_file_commit(MAIN, None, "secret"));
    let [restored, sibling] = ["restored", "sibling"].map(|suffix| create_fork(&source, suffix, "HEAD"));
    // The restore of an export of release 0.7.0 takes the fork's own id as the origin.
    let id = restored.send_get(EAST_1, "").expect_json(200)["id"].take();
    cluster.run_admin(&format!("repo purge {}", restored.name));
    restored.call_api(EAST_1, "PUT", "", &json!({"origin_id": id})).expect_status(201);
    for (remote, expected) in [
        (&source, json!([[sibling.name], [restored.name]])),
        (&restored, json!([[], [source.name, sibling.name]])),
    ] {
        let result = remote.call_api(EAST_1, "POST", "/gc", &json!({"erase": true})).expect_json(200);
        assert_eq!(json!([result["forks"], result["relatives"]]), expected);
    }
}

#[test]
fn restore_adds_the_origin_to_a_repository_that_has_the_exported_refs() {
    let (cluster, directory) = (TestCluster::start_private(&[]), create_directory());
    let (source, path) = (cluster.create_remote(), directory.path().display());
    source.create_commit(EAST_1, &build_file_commit(MAIN, None, "secret"));
    let restored = create_fork(&source, "restored", "HEAD");
    cluster.run_admin(&format!("repo export {path} {}", restored.name));
    cluster.run_admin(&format!("repo purge {}", restored.name));
    cluster.run_admin(&format!("repo create {}", restored.name));
    let clone = GitRepository::clone_remote(&[&source.get_url(EAST_1)]);
    clone.run_git(&["push", &restored.get_url(EAST_1), MAIN]);
    assert_contains(&cluster.run_admin(&format!("repo restore {path}")), "unchanged");
    let result = source.call_api(EAST_1, "POST", "/gc", &json!({"erase": true})).expect_json(200);
    assert_eq!(result["relatives"], json!([restored.name]));
}

#[test]
fn erasure_returns_the_id_of_a_purged_fork() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let remote = cluster.create_remote();
    remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "content"));
    let fork = create_fork(&remote, "fork", "HEAD");
    let id = fork.send_get(EAST_1, "").expect_json(200)["id"].clone();
    cluster.run_admin(&format!("repo purge {}", fork.name));
    let output = cluster.run_admin(&format!("repo gc {} --retention 0s --json", remote.name));
    assert_eq!(serde_json::from_str::<Value>(&output).unwrap()["purged_relative_ids"], json!([id]));
}

#[test]
fn purge_lists_a_restored_repository_and_its_fork_only_as_relatives() {
    let (cluster, directory) = (TestCluster::start_private(&[]), create_directory());
    let (remote, path) = (cluster.create_remote(), directory.path().display());
    remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "content"));
    cluster.run_admin(&format!("repo export {path} {}", remote.name));
    cluster.run_admin(&format!("repo delete {}", remote.name));
    cluster.run_admin(&format!("repo restore {path}"));
    let fork = create_fork(&remote, "fork", "HEAD");
    let authorization = format!("Bearer {}", remote.token);
    let headers = [("Authorization", &*authorization), ("Prefer", "return=representation")];
    let path = format!("/api/v1/repos/{}?purge=true&deleted_only=true", remote.name);
    let result = cluster.send_request(EAST_1, "DELETE", &path, &headers, b"").unwrap().expect_json(200);
    assert_eq!(json!([result["forks"], result["relatives"]]), json!([[], [remote.name, fork.name]]));
    let request = json!({"retention_seconds": 0, "erase": true});
    assert_eq!(
        remote.call_api(EAST_1, "POST", "/gc", &request).expect_json(200)["forks"],
        json!([fork.name])
    );
}

#[test]
fn forks_are_complete_or_absent_and_share_files_after_kills_and_an_erased_disk() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=3,far=2", "--set=group_count=8"]);
    let (source, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("template", generate_random_bytes(TEMPLATE_SIZE));
    local.run_git(&["push", &source.get_url(EAST_1), "main"]);
    source.wait_until_converged(EAST_1);
    create_fork(&source, "first", "HEAD");
    let oid = local.commit_file("tail", "text");
    local.run_git(&["push", &source.get_url(EAST_1), "main"]);
    let description = source.send_get(EAST_1, "").expect_json(200);
    let replicas: Vec<_> =
        description["replicas"].as_array().unwrap().iter().filter_map(Value::as_str).collect();

    let (is_stopped, acknowledged_count) = (AtomicBool::new(false), AtomicUsize::new(0));
    let create_forks = |node_name: &str| {
        let authorization = format!("Bearer {}", source.token);
        let (mut results, body) = (Vec::new(), build_request(&source, "HEAD").to_string());
        while !is_stopped.load(Ordering::Relaxed) {
            let name = format!("forks/{node_name}-{}", results.len());
            let (path, headers) = (format!("/api/v1/repos/{name}"), [("Authorization", &*authorization)]);
            let response = cluster.send_request(node_name, "PUT", &path, &headers, body.as_bytes());
            let status = response.ok().map(|response| response.status);
            acknowledged_count.fetch_add((status == Some(201)).into(), Ordering::Relaxed);
            results.push((name, status));
            thread::sleep(std::time::Duration::from_millis(if status == Some(201) { 20 } else { 300 }));
        }
        results
    };
    let wait_for_forks = || {
        let count = acknowledged_count.load(Ordering::Relaxed) + 12;
        wait_until("more forks are acknowledged", || acknowledged_count.load(Ordering::Relaxed) >= count);
    };
    let results: Vec<_> = thread::scope(|scope| {
        let nodes = cluster.description.nodes.iter();
        let threads: Vec<_> = nodes.map(|node| scope.spawn(|| create_forks(&node.name))).collect();
        let faults = scope.spawn(|| {
            wait_for_forks();
            cluster.kill_nodes(&replicas[..2]);
            wait_for_forks();
        });
        let result = faults.join();
        is_stopped.store(true, Ordering::Relaxed);
        result.unwrap();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    fs::remove_dir_all(&cluster.get_node(replicas[0]).data_directory).unwrap();
    cluster.restart_nodes(&replicas[..2]);
    let mut forks = Vec::new();
    for (name, status) in results {
        let (fork, mut response) = (cluster.open_remote(&name), None);
        wait_until("the node answers", || {
            response = fork.try_get(replicas[2], &format!("/{MAIN}"));
            response.is_some()
        });
        match (status, response.unwrap()) {
            (Some(201 | 504) | None, response) if response.status == 200 => {
                assert_eq!(response.expect_json(200)["oid"], oid);
                fork.wait_until_converged(replicas[2]);
                forks.push(fork);
            }
            (Some(503 | 504) | None, response) => {
                assert_eq!(response.expect_error(404), "repository_not_found")
            }
            (_, response) => panic!("{name} had status {status:?}, and now has {}", response.text),
        }
    }
    wait_until("the purge is complete", || {
        source.call_api(replicas[2], "DELETE", "?purge=true", &Value::Null).status == 204
    });
    // Each peer has packed the source by itself, and a node keeps one copy of the files of each that it has used.
    for node_name in &replicas {
        let size = measure_data_files(&cluster, node_name);
        assert!(
            size < 7 * TEMPLATE_SIZE as u64,
            "node_name={node_name}, size={size}, fork_count={}",
            forks.len()
        );
    }
    cluster.kill_nodes(&replicas[3..]);
    for (index, fork) in forks.iter().enumerate() {
        fork.wait_for_refs(replicas[index % 2]);
        assert_clone(fork, replicas[index % 2], &oid);
    }
}

#[test]
fn recovery_keeps_the_files_of_forks_shared() {
    const FORK_COUNT: usize = 32;
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--near-rtt=12ms"]);
    let (source, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("template", generate_random_bytes(TEMPLATE_SIZE));
    local.run_git(&["push", &source.get_url(EAST_1), "main"]);
    source.wait_until_converged(EAST_1);
    let forks: Vec<_> =
        (0..FORK_COUNT).map(|index| create_fork(&source, &index.to_string(), "HEAD")).collect();
    forks.iter().for_each(|fork| _ = fork.wait_until_converged(EAST_1));

    // The nearest source of a node in `east` then has an empty disk.
    let lost_nodes = [EAST_1, EAST_2, FAR_1];
    cluster.kill_nodes(&lost_nodes);
    for node_name in lost_nodes {
        fs::remove_dir_all(&cluster.get_node(node_name).data_directory).unwrap();
        cluster.start_node(node_name).unwrap();
    }
    crate::continuity::recover_groups(&cluster);
    for node_name in lost_nodes {
        let size = measure_data_files(&cluster, node_name);
        assert!(size < (FORK_COUNT / 2 * TEMPLATE_SIZE) as u64, "node_name={node_name}, size={size}");
        assert_clone(&forks[FORK_COUNT - 1], node_name, &oid);
    }
}

/// Pushes a template and a further commit, which it returns.
fn push_template(source: &Remote, local: &GitRepository) -> String {
    local.commit_file("template", generate_random_bytes(2 * TEMPLATE_SIZE));
    let oid = local.commit_file("README", "txet");
    local.run_git(&["push", &source.get_url(EAST_1), "main"]);
    source.wait_until_converged(EAST_1);
    oid
}

/// Replaces the last commit of `remote`, and returns the new one.
fn push_amended_commit(remote: &Remote, local: &GitRepository) -> String {
    local.run_git(&["reset", "--hard", "HEAD~"]);
    let oid = local.commit_file("README", &remote.name);
    local.run_git(&["push", "--force", &remote.get_url(EAST_1), "main"]);
    remote.wait_until_converged(EAST_1);
    oid
}

#[track_caller]
fn assert_template_copies(cluster: &TestCluster, node_name: &str, max_count: u64) {
    let copy_count = measure_data_files(cluster, node_name) / (2 * TEMPLATE_SIZE as u64);
    assert!(copy_count <= max_count, "node_name={node_name}, copy_count={copy_count}");
}

#[test]
fn forks_share_the_files_of_a_source_after_its_forced_update() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (source, local) = (cluster.create_remote(), GitRepository::create_empty());
    let old_oid = push_template(&source, &local);
    let first_fork = create_fork(&source, "first", "HEAD");
    first_fork.wait_until_converged(EAST_1);
    let oid = push_amended_commit(&source, &local);
    let forks: Vec<_> = (0..12).map(|index| create_fork(&source, &index.to_string(), "HEAD")).collect();
    forks.iter().for_each(|fork| _ = fork.wait_until_converged(EAST_1));
    for node in &cluster.description.nodes {
        assert_template_copies(&cluster, &node.name, 6);
        assert_clone(&forks[11], &node.name, &oid);
    }
    assert_clone(&first_fork, EAST_1, &old_oid);
    assert_clone(&source, EAST_1, &oid);
}

#[test]
fn rebuilt_node_shares_the_demoted_packs_of_amended_forks() {
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=packing.delay=1s"]);
    let (source, local) = (cluster.create_remote(), GitRepository::create_empty());
    push_template(&source, &local);
    let forks: Vec<_> = (0..12).map(|index| create_fork(&source, &index.to_string(), "HEAD")).collect();
    let oids: Vec<_> = forks.iter().map(|fork| push_amended_commit(fork, &local)).collect();
    thread::sleep(std::time::Duration::from_secs(8));
    cluster.kill_nodes(&[WEST_2]);
    fs::remove_dir_all(&cluster.get_node(WEST_2).data_directory).unwrap();
    cluster.restart_nodes(&[WEST_2]);
    forks.iter().for_each(|fork| _ = fork.wait_until_converged(EAST_1));
    assert_template_copies(&cluster, WEST_2, 6);
    cluster.kill_nodes(&[EAST_1, WEST_1]);
    for (fork, oid) in forks.iter().zip(&oids) {
        fork.wait_for_refs(WEST_2);
        assert_clone(fork, WEST_2, oid);
    }
}

#[test]
fn concurrent_forks_inside_a_segment_keep_no_cache_of_its_commits() {
    use refquorum_git::delta::create_delta;
    use refquorum_git::{ObjectKind, PackWriter, hash_object};
    use refquorum_types::ObjectId;

    use crate::harness::pack::{FORMAT, add_object};

    let cluster = TestCluster::start_private(&["--set=group_count=1", "--set=cache.object_size=16MiB"]);
    let (source, mut pack) = (cluster.create_remote(), PackWriter::new(FORMAT));
    let (tree, mut oids) = (add_object(&mut pack, ObjectKind::Tree, b""), Vec::<String>::new());
    let mut base = None::<(ObjectId, String)>;
    for index in 0..4000 {
        let parent_line = oids.last().map(|oid| format!("parent {oid}\n")).unwrap_or_default();
        let header = format!("tree {tree}\n{parent_line}author A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n");
        let commit = header + &"x".repeat(16 << 10);
        // A reader caches the bases of deltas.
        match base.filter(|_| index % 16 > 0) {
            Some((oid, data)) => {
                _ = pack.add_ref_delta(&oid, &create_delta(data.as_bytes(), commit.as_bytes()))
            }
            None => _ = pack.add_object(ObjectKind::Commit, commit.as_bytes()),
        }
        let oid = hash_object(FORMAT, ObjectKind::Commit, commit.as_bytes()).unwrap();
        oids.push(oid.to_string());
        base = Some((oid, commit));
    }
    let updates = [(MAIN, None, oids.last().map(String::as_str))];
    assert_contains(&source.send_raw_push(EAST_1, "", &updates, &pack.finish_pack().unwrap()), "ok refs/");
    create_fork(&source, "first", "HEAD");
    // The commits have 64 MiB, which a cache of each fork would hold.
    memory::run_with_memory_cap(&cluster, 192 << 20, || {
        thread::scope(|scope| {
            for (index, oid) in oids.iter().rev().skip(1).take(16).enumerate() {
                let source = &source;
                scope.spawn(move || create_fork(source, &index.to_string(), oid));
            }
        });
    });
}
