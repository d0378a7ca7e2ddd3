//! Repeated requests: the header `Idempotency-Key`, the trailer of `idempotency_key`, and signatures.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_config::{SIGNATURE_HEADER, TokenKeys};
use serde_json::{Value, json};

use crate::harness::*;

const BRANCH: &str = "refs/heads/work";
const FOUNDERS: [&str; 5] = [EAST_1, EAST_2, WEST_1, WEST_2, FAR_1];

pub fn send_keyed(
    remote: &Remote,
    node_name: &str,
    key: &str,
    method: &str,
    suffix: &str,
    body: &Value,
) -> Response {
    let headers = [("Authorization", &*format!("Bearer {}", remote.token)), ("Idempotency-Key", key)];
    let path = format!("/api/v1/repos/{}{suffix}", remote.name);
    remote.cluster.send_request(node_name, method, &path, &headers, body.to_string().as_bytes()).unwrap()
}

fn build_transaction(names: &[&str], old_oid: Option<&str>, new_oid: Option<&str>) -> Value {
    let updates = names.iter().map(|name| json!({"name": name, "old_oid": old_oid, "new_oid": new_oid}));
    json!({"updates": updates.collect::<Value>()})
}

/// The repository's name, the method, the path suffix, the body and the status.
type CatalogStep = (String, &'static str, &'static str, Value, u16);

/// Leaves both names unused.
fn list_catalog_steps(name: &str, new_name: &str) -> Vec<CatalogStep> {
    vec![
        (name.into(), "PUT", "", json!({"default_branch": "first"}), 201),
        (name.into(), "PATCH", "", json!({"max_stored_size": null}), 200),
        (name.into(), "PATCH", "", json!({"max_stored_size": 5000, "default_branch": "second"}), 200),
        (name.into(), "DELETE", "", json!({}), 204),
        (name.into(), "POST", "/undelete", json!({}), 200),
        (name.into(), "POST", "/rename", json!({"name": new_name}), 200),
        (new_name.into(), "DELETE", "", json!({}), 204),
        (new_name.into(), "PUT", "", json!({}), 201),
        (new_name.into(), "DELETE", "?purge=true&deleted_only=true", json!({}), 204),
        (new_name.into(), "DELETE", "?purge=true", json!({}), 204),
    ]
}

/// Repeats the step after an unknown outcome, and returns the body of its success.
fn run_step(
    cluster: &TestCluster,
    node_name: &str,
    (name, method, suffix, body, status): &CatalogStep,
) -> String {
    let mut response = None;
    wait_until("the outcome is known", || {
        response.insert(send_keyed(&cluster.open_remote(name), node_name, "key", method, suffix, body)).status
            != 504
    });
    response.unwrap().expect_status(*status).text
}

#[test]
fn duplicates_of_catalog_operations_get_the_first_result_in_every_later_state() {
    let cluster = TestCluster::get_shared();
    let names = ["a", "b"].map(|suffix| format!("idempotency/{:x}-{suffix}", rand::random::<u64>()));
    let (steps, mut results) = (list_catalog_steps(&names[0], &names[1]), Vec::new());
    let describe_names = || names.each_ref().map(|name| cluster.open_remote(name).send_get(EAST_1, "").text);
    for step in &steps {
        let cluster = &*cluster;
        let bodies = thread::scope(|scope| {
            FOUNDERS
                .map(|node_name| scope.spawn(move || run_step(cluster, node_name, step)))
                .map(|thread| thread.join().unwrap())
        });
        assert!(bodies.iter().all(|body| *body == bodies[0]), "bodies={bodies:?}");
        results.push(bodies[0].clone());
        let expected_state = describe_names();
        for (earlier_step, expected) in steps.iter().zip(&results) {
            assert_eq!(run_step(cluster, WEST_1, earlier_step), *expected);
            assert_eq!(describe_names(), expected_state, "{earlier_step:?} after {step:?}");
        }
    }
    assert!(describe_names().iter().all(|text| text.contains("repository_not_found")));
}

#[test]
fn catalog_receipts_survive_a_seat_copy_and_the_loss_of_two_replicas() {
    let cluster = TestCluster::start_private(&["--set=group_count=4"]);
    let steps = &list_catalog_steps("owner/a", "owner/b")[..8];
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    let run_steps =
        |node_name| steps.iter().map(|step| run_step(&cluster, node_name, step)).collect::<Vec<_>>();
    let expected = run_steps(EAST_1);
    cluster.restart_nodes(&[WEST_2, FAR_1]);
    cluster.wait_until_settled(EAST_1);
    cluster.erase_nodes(&[WEST_1]);
    cluster.restart_nodes(&[WEST_1]);
    cluster.wait_until_settled(WEST_1);
    cluster.kill_nodes(&[EAST_1, EAST_2]);
    assert_eq!(run_steps(WEST_2), expected);
    cluster.open_remote("owner/a").send_get(WEST_2, "").expect_status(404);
    let remote = cluster.open_remote("owner/b");
    remote.send_get(WEST_2, "").expect_status(200);

    // A refusal would deny the effect of the first attempt.
    cluster.kill_nodes(&[FAR_1]);
    let response = send_keyed(&remote, WEST_2, "key", "PUT", "", &json!({}));
    assert_eq!(response.headers["Refquorum-Attempt"], "refused");
    assert_eq!(response.expect_error(504), "outcome_unknown");
}

#[test]
fn duplicate_of_a_conditional_change_is_not_stale() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let get_version = || remote.send_get(EAST_1, "").expect_json(200)["settings_version"].take();
    let version = get_version();
    send_keyed(&remote, EAST_1, "key", "PATCH", "", &json!({})).expect_status(200);
    assert_eq!(get_version(), version);
    let change = json!({"max_stored_size": 1, "old_settings_version": version});
    for (key, expected) in
        [("key", 200), ("key", 200), ("other", 409), ("a b", 422), ("", 422), (&"k".repeat(129), 422)]
    {
        send_keyed(&remote, EAST_1, key, "PATCH", "", &change).expect_status(expected);
    }
}

#[test]
fn rejection_of_a_catalog_request_is_final_for_its_key() {
    let cluster = TestCluster::get_shared();
    let (source, existing) = (cluster.create_remote(), cluster.create_remote());
    let [absent, fork] =
        ["absent", "fork"].map(|suffix| cluster.open_remote(&format!("{}-{suffix}", source.name)));
    let requests = [
        (&absent, "PATCH", "", json!({"read_only": true}), 404, 404),
        (&absent, "DELETE", "", json!({}), 404, 404),
        (&absent, "DELETE", "?purge=true", json!({}), 404, 404),
        (&absent, "POST", "/rename", json!({"name": fork.name}), 404, 404),
        (&existing, "PUT", "", json!({}), 409, 409),
        (&existing, "POST", "/undelete", json!({}), 409, 409),
        (&source, "POST", "/rename", json!({"name": existing.name}), 409, 409),
        (&fork, "PUT", "", json!({"source": {"repository": source.name}}), 404, 422),
    ];
    for (remote, method, suffix, body, expected, _) in &requests {
        send_keyed(remote, EAST_1, "key", method, suffix, body).expect_status(*expected);
    }
    absent.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    existing.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    source.create_commit(EAST_1, &build_file_commit(MAIN, None, "content"));
    for (remote, method, suffix, body, _, expected) in &requests {
        send_keyed(remote, WEST_1, "key", method, suffix, body).expect_status(*expected);
    }
    assert_eq!(absent.send_get(FAR_1, "").expect_json(200)["read_only"], false);
    for remote in [&existing, &fork] {
        remote.send_get(FAR_1, "").expect_status(404);
    }
    send_keyed(&existing, EAST_1, "other", "PUT", "", &json!({})).expect_status(201);
}

#[test]
fn route_with_an_effect_obeys_the_header_or_rejects_it() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let headers = [("Authorization", &*format!("Bearer {}", remote.token)), ("Idempotency-Key", "key")];
    for (path, body) in [
        ("/api/v1/tokens".into(), json!({"repository": remote.name})),
        ("/api/v1/tokens/service".into(), json!({"owners": ["owner"], "operations": ["read"]})),
        (format!("/api/v1/repos/{}/gc", remote.name), json!({})),
        (format!("/{}.git/git-receive-pack", remote.name), json!({})),
    ] {
        let response =
            cluster.send_request(EAST_1, "POST", &path, &headers, body.to_string().as_bytes()).unwrap();
        assert_contains(&response.expect_status(422).text, "does not support the header Idempotency-Key");
    }
    send_keyed(&remote, EAST_1, "key", "POST", "/ref-lookups", &json!({"names": [MAIN]})).expect_status(200);
}

#[test]
fn ref_writes_take_effect_once_through_every_node_and_after_an_eviction() {
    // One of the six nodes has no seat, so it proxies.
    let cluster = TestCluster::start_private(&["--set=group_count=1", "--sites=east=3,west=2,far=1"]);
    let (admin, names) = (cluster.create_remote(), [BRANCH, "refs/heads/second"]);
    let remote = admin.issue_token(&["refs/heads/*"], 3600);
    let commit = build_file_commit("refs/heads/source", None, "content");
    let created = send_keyed(&remote, EAST_1, "key", "POST", "/commits", &commit).expect_json(201);
    let oid = created["oid"].as_str();
    let message =
        remote.send_get(EAST_1, &format!("/commits/{}", oid.unwrap())).expect_json(200)["message"].take();
    assert_eq!(message, "Change the file\n");
    remote.update_refs(EAST_1, &[("refs/heads/source", oid, None)]).expect_status(200);
    let (creation, deletion) = (build_transaction(&names, None, oid), build_transaction(&names, oid, None));
    let send_transaction = |remote: &Remote, node_name: &str, key: &str, body| {
        send_keyed(remote, node_name, key, "POST", "/ref-transactions", body)
    };
    for keys in [0..1, 1..20] {
        for key in keys.map(|index| index.to_string()) {
            send_transaction(&remote, EAST_1, &key, &creation).expect_status(200);
            assert_eq!(remote.list_refs(EAST_1).len(), 2);
            send_transaction(&remote, EAST_1, &key, &deletion).expect_status(200);
        }
        for node_name in FOUNDERS.into_iter().chain(["east-3"]) {
            let result = send_transaction(&remote, node_name, "0", &creation).expect_json(200);
            assert_eq!(result, json!({"updated_ref_count": 2}));
            assert_eq!(
                send_keyed(&remote, node_name, "key", "POST", "/commits", &commit).expect_json(200),
                created
            );
            assert!(remote.list_refs(node_name).is_empty(), "node_name={node_name}");
        }
    }
    send_transaction(&admin.issue_token(&[BRANCH], 3600), EAST_1, "0", &creation).expect_status(403);
}

#[test]
fn duplicate_with_only_the_body_field_is_not_refused() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let (remote, mut commit) = (cluster.create_remote(), build_file_commit(MAIN, None, "content"));
    commit["idempotency_key"] = "key".into();
    remote.create_commit(EAST_1, &commit);
    let node = PreloadedNode::replace_process(&cluster, WEST_1);
    cluster.partition_nodes(&[WEST_1]).unwrap();
    // With the second offset, the token's expiry is undecided, which is refused before the body is read.
    for offset_seconds in [0, 400 * 86_400] {
        node.set_clock_offset(offset_seconds);
        commit["idempotency_key"] = "key".into();
        let response = remote.call_api(WEST_1, "POST", "/commits", &commit).expect_status(504);
        assert_eq!(response.headers["Refquorum-Attempt"], "refused");
        assert_eq!(response.headers["Retry-After"], "1");
        assert_contains(&response.text, "no quorum");
        commit["idempotency_key"] = Value::Null;
        remote.call_api(WEST_1, "POST", "/commits", &commit).expect_status(503);
    }
    // A body that the node cannot read or parse may have the field.
    let headers = [("Authorization", &*format!("Bearer {}", remote.token))];
    let path = format!("/api/v1/repos/{}/commits", remote.name);
    cluster.send_request(WEST_1, "POST", &path, &headers, b"{").unwrap().expect_status(504);
}

#[test]
fn key_joins_the_trailer_block_that_git_finds() {
    let lines = [
        "",
        "",
        "text",
        "Co-authored-by: A <a@example.com>",
        "Signed-off-by: B",
        "Key : value",
        " continuation",
        "# comment",
        "(cherry picked from commit 1)",
        "two words: value",
        "---",
        " \r",
        "Conflicts:",
        "\tfile",
        "# ------------------------ >8 ------------------------",
    ];
    let (cluster, mut random) = (TestCluster::get_shared(), StdRng::seed_from_u64(1));
    let (remote, mut oid) = (cluster.create_remote(), None::<String>);
    let mut messages = vec!["Title: no trailer".to_owned(), format!("Title\n\n{}\n{}", lines[3], lines[4])];
    messages.extend((0..150).map(|_| {
        let body: Vec<_> =
            (0..random.random_range(1..7)).map(|_| lines[random.random_range(0..lines.len())]).collect();
        format!("Title\n\n{}", body.join("\n"))
    }));
    for message in &messages {
        for key in [None, Some("key")] {
            let mut request = build_file_commit(MAIN, oid.as_deref(), "content");
            (request["message"], request["idempotency_key"]) = (json!(message), json!(key));
            oid = Some(remote.create_commit(EAST_1, &request));
        }
    }
    let local = GitRepository::clone_remote(&[&remote.get_url(EAST_1)]);
    let log = local.run_git(&["log", "--reverse", "--format=|%(trailers:only,unfold)|"]);
    let trailers: Vec<_> = log.split('|').skip(1).step_by(2).collect();
    assert_eq!(trailers.len(), 2 * messages.len());
    for (message, pair) in messages.iter().zip(trailers.chunks(2)) {
        assert_eq!(pair[1], format!("{}Idempotency-Key: key\n", pair[0]), "message={message:?}");
    }
}

#[test]
fn signed_declaration_takes_effect_once() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let path = format!("/api/v1/cluster/nodes/{FAR_1}/declare-lost");
    let signature = TokenKeys::load_file(&cluster.get_token_key_file()).unwrap().sign_request(&path, &[]);
    let authorization = format!("Bearer {}", cluster.sign_admin_token());
    let declare_lost = |node_name, signature: &str| {
        let headers = [("Authorization", &*authorization), (SIGNATURE_HEADER, signature)];
        cluster.send_request(node_name, "POST", &path, &headers, &[]).unwrap().status
    };
    let is_dead = || cluster.read_node_status(WEST_1, FAR_1)["state"] == "dead";
    assert_eq!(declare_lost(EAST_1, &signature), 422, "the node is reachable");
    cluster.kill_nodes(&[FAR_1]);
    wait_until("the declaration succeeds", || declare_lost(EAST_1, &signature) == 200);
    wait_until("the node is dead", is_dead);
    cluster.start_node(FAR_1).unwrap();
    let activation = format!("cluster/nodes/{FAR_1}/activate");
    wait_until("the activation succeeds", || {
        cluster.call_api(WEST_1, "POST", &activation, &Value::Null).status == 200
    });
    cluster.wait_until_settled(WEST_1);
    cluster.kill_nodes(&[FAR_1, WEST_1]);
    cluster.restart_nodes(&[WEST_1]);
    for signature in [format!("0{signature}"), signature] {
        wait_until("the repetition is answered", || declare_lost(WEST_1, &signature) == 200);
        assert!(!is_dead());
    }
}

#[test]
fn stalled_disk_of_another_node_blocks_no_declaration() {
    let cluster = TestCluster::start_private(&["--set=group_count=1"]);
    let node = PreloadedNode::replace_process(&cluster, WEST_2);
    cluster.kill_nodes(&[FAR_1]);
    node.set_disk_state(DiskState::BlockedSyncs);
    let path = format!("/api/v1/cluster/nodes/{FAR_1}/declare-lost");
    let keys = TokenKeys::load_file(&cluster.get_token_key_file()).unwrap();
    let authorization = format!("Bearer {}", cluster.sign_admin_token());
    wait_until("the declaration succeeds", || {
        let headers =
            [("Authorization", &*authorization), (SIGNATURE_HEADER, &keys.sign_request(&path, &[]))];
        cluster.send_request(EAST_1, "POST", &path, &headers, &[]).unwrap().status == 200
    });
    wait_until("the node is dead", || cluster.read_node_status(EAST_1, FAR_1)["state"] == "dead");
}

/// Relays one request to `address`, and drops the response if `is_lost` holds for the request's head.
fn relay_request(client: &TcpStream, address: &str, is_lost: impl FnOnce(&str) -> bool) -> io::Result<()> {
    let mut reader = BufReader::new(client);
    let lines: Vec<_> =
        reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let length = lines.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let (mut node, head, mut response) = (TcpStream::connect(address)?, lines.join("\r\n"), Vec::new());
    write!(node, "{head}\r\nConnection: close\r\n\r\n")?;
    io::copy(&mut reader.by_ref().take(length.unwrap_or(0)), &mut node)?;
    node.read_to_end(&mut response)?;
    if is_lost(&head) { Ok(()) } else { reader.into_inner().write_all(&response) }
}

/// Starts a relay that drops the first response to each write. Returns its URL, and one message per dropped response.
fn start_lossy_relay(cluster: &TestCluster) -> (String, mpsc::Receiver<()>) {
    let listener = TcpListener::bind(MOCK_ADDRESS).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (address, (sender, lost_requests)) =
        (cluster.get_node(EAST_1).url.replace("http://", ""), mpsc::channel());
    thread::spawn(move || {
        let mut seen_heads = std::collections::HashSet::new();
        for client in listener.incoming() {
            let is_lost = |head: &str| {
                !head.starts_with("GET") && seen_heads.insert(head.to_owned()) && sender.send(()).is_ok()
            };
            relay_request(&client.unwrap(), &address, is_lost).unwrap();
        }
    });
    (url, lost_requests)
}

#[test]
fn command_reports_a_rejection_after_an_unknown_outcome_as_unknown() {
    let cluster = TestCluster::get_shared();
    let (url, lost_requests) = start_lossy_relay(&cluster);
    let mut command = create_command(&["repo", "--url", &url, "delete", "idempotency/missing"]);
    let output = expect_failure(command.env("REFQUORUM_TOKEN", cluster.sign_admin_token()));
    assert_eq!(lost_requests.try_iter().count(), 1);
    assert_contains(&output, "outcome_unknown");
    assert_contains(&output, "repository_not_found");
}

#[test]
fn commands_repeat_a_write_whose_response_is_lost() {
    let cluster = TestCluster::get_shared();
    let (url, lost_requests) = start_lossy_relay(&cluster);
    let name = format!("idempotency/{:x}", rand::random::<u64>());
    for line in [
        "create NAME",
        "update NAME --max-stored-size 1GiB",
        "delete NAME",
        "undelete NAME",
        "rename NAME NAME-new",
        "purge NAME-new",
    ] {
        let mut command = create_command(&["repo", "--url", &url]);
        expect_success(
            command
                .args(line.replace("NAME", &name).split(' '))
                .env("REFQUORUM_TOKEN", cluster.sign_admin_token()),
        );
        assert_eq!(lost_requests.try_iter().count(), 1, "line={line}");
    }
}

/// A proxy that keeps its client's connection open lets libcurl send a push again, to any node.
#[test]
fn resent_push_neither_commits_again_nor_is_rejected() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    let remote = cluster.create_remote().issue_token(&["refs/heads/*"], 600);
    let base = local.commit_file("file", "base");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let oid = local.commit_file("file", "change");
    let (base, oid, pack) = (Some(&*base), Some(&*oid), local.create_pack(&["main"]));
    for (name, old_oid, new_oid) in [(MAIN, base, oid), (BRANCH, None, oid)] {
        let send_push =
            |node_name| remote.send_raw_push(node_name, "agent=git/2", &[(name, old_oid, new_oid)], &pack);
        // A new push is executed although it equals an earlier one, also through another node than its advertisement.
        for (advertising_node, node_name) in [(EAST_1, EAST_1), (EAST_1, EAST_1), (FAR_1, WEST_1)] {
            remote.read_push_advertisement(advertising_node);
            assert_contains(&send_push(node_name), &format!("ok {name}"));
            assert_contains(&send_push(node_name), "outcome unknown");
            // The token's own reset has an advertisement too.
            local.run_git(&[
                "push",
                &remote.get_url(EAST_1),
                &format!("+{}:{name}", old_oid.unwrap_or_default()),
            ]);
            for node_name in [EAST_1, WEST_1, FAR_1] {
                assert_contains(&send_push(node_name), "outcome unknown");
                assert_eq!(remote.read_ref(node_name, name).as_deref(), old_oid);
            }
        }
    }
}

#[test]
fn resent_push_with_a_stale_ref_commits_no_other_ref() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    let (remote, oid) = (cluster.create_remote(), local.commit_file("file", "base"));
    let (updates, pack) =
        ([MAIN, BRANCH].map(|name| (name, None, Some(&*oid))), local.create_pack(&["main"]));
    let send_push = || remote.send_raw_push(EAST_1, "agent=git/2", &updates, &pack);
    assert_contains(&send_push(), &format!("ok {BRANCH}"));
    remote.update_refs(EAST_1, &[(BRANCH, Some(&oid), None)]).expect_status(200);
    remote.read_push_advertisement(EAST_1);
    assert_contains(&send_push(), "outcome unknown");
    assert_eq!(remote.read_ref(EAST_1, BRANCH), None);
}

#[test]
fn replica_that_missed_changes_tells_a_resent_push_from_a_new_one() {
    let (cluster, local) = (TestCluster::start_private(&[]), GitRepository::create_empty());
    let (remote, base) = (cluster.create_remote(), local.commit_file("file", "base"));
    let [first, second] = ["first", "second"].map(|content| local.commit_file("file", content));
    let creations = [MAIN, BRANCH].map(|name| format!("{base}:{name}"));
    local.run_git(&["push", &remote.get_url(EAST_1), &creations[0], &creations[1]]);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[WEST_1]);
    for (name, final_oid) in [(MAIN, &second), (BRANCH, &base)] {
        for oid in [&first, final_oid] {
            local.run_git(&["push", &remote.get_url(EAST_1), &format!("+{oid}:{name}")]);
        }
    }
    cluster.restart_nodes(&[WEST_1]);
    cluster.wait_until_settled(EAST_1);
    remote.wait_until_converged(EAST_1);
    let pack = local.create_pack(&["main"]);
    let send_push =
        |name| remote.send_raw_push(WEST_1, "agent=git/2", &[(name, Some(&*base), Some(&*first))], &pack);
    remote.read_push_advertisement(WEST_1);
    assert_contains(&send_push(BRANCH), &format!("ok {BRANCH}"));
    assert_contains(&send_push(MAIN), "outcome unknown");
}

#[test]
fn git_repeats_a_push_after_a_reset_of_several_refs() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    let remote = cluster.create_remote();
    let url = remote.get_url(EAST_1);
    local.commit_file("file", "base");
    let oid = local.commit_file("file", "change");
    local.run_git(&["push", &url, "main~:refs/heads/main"]);
    for _ in 0..3 {
        local.run_git(&["push", &url, "main"]);
        assert_eq!(remote.read_ref(WEST_1, MAIN).as_ref(), Some(&oid));
        // The other ref gets a higher version, which the reset gives to both.
        for revision in ["main", "main~", "main"] {
            local.run_git(&["push", "--force", &url, &format!("{revision}:{BRANCH}")]);
        }
        local.run_git(&[
            "push",
            "--force",
            "--atomic",
            &url,
            "main~:refs/heads/main",
            &format!("main~:{BRANCH}"),
        ]);
    }
}
