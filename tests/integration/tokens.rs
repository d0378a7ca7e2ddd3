//! Authentication and ref-scoped tokens.

use serde_json::{Value, json};

use crate::harness::*;

const AGENT_PATTERN: &str = "refs/heads/agents/42/*";
const AGENT_REF: &str = "refs/heads/agents/42/work";

#[test]
fn challenges_requests_without_a_valid_token() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let routes = [
        ("GET", format!("/{}.git/info/refs?service=git-upload-pack", remote.name)),
        ("GET", format!("/{}.git/info/refs?service=git-receive-pack", remote.name)),
        ("POST", format!("/{}.git/git-upload-pack", remote.name)),
        ("POST", format!("/{}.git/git-receive-pack", remote.name)),
        ("GET", format!("/api/v1/repos/{}/refs", remote.name)),
        ("DELETE", format!("/api/v1/repos/{}", remote.name)),
        ("POST", "/api/v1/tokens".into()),
    ];
    let truncated_token = format!("Bearer {}", &remote.token[..remote.token.len() - 4]);
    for (method, path) in &routes {
        for headers in [&[][..], &[("Authorization", &*truncated_token)]] {
            let response = cluster.send_request(WEST_1, method, path, headers, &[]).unwrap();
            assert_eq!(response.status, 401, "{method} {path}");
            assert!(response.headers["WWW-Authenticate"].as_bytes().starts_with(b"Basic"), "{method} {path}");
        }
    }
}

#[test]
fn scoped_token_reads_everything_and_writes_only_its_refs() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let main_oid = local.commit_file("file", "1");
    let other_ref = "refs/heads/agents/420/work";
    local.run_git(&["push", &remote.get_url(EAST_1), "main", &format!("main:{other_ref}")]);
    let scoped_remote = remote.issue_token(&[AGENT_PATTERN], 3600);
    let clone = GitRepository::clone_remote(&[&scoped_remote.get_url(FAR_1)]);
    assert_eq!(clone.resolve_revision("origin/agents/420/work"), main_oid);

    let mut agent_oid = String::new();
    for node_name in NODES {
        agent_oid = clone.commit_file("file", node_name);
        clone.run_git(&["push", &scoped_remote.get_url(node_name), &format!("HEAD:{AGENT_REF}")]);
    }
    let advertisement = scoped_remote.read_push_advertisement(WEST_2);
    assert_contains(&advertisement, &format!("{agent_oid} {AGENT_REF}"));
    assert_contains(&advertisement, &format!("{main_oid} {MAIN}"));
    assert_contains(&advertisement, &format!("{main_oid} {other_ref}"));

    for ref_name in [MAIN, other_ref, "refs/heads/agents/43/work", "refs/tags/v1"] {
        assert_contains(
            &clone.run_failing_git(&["push", "origin", &format!("HEAD:{ref_name}")]),
            "remote rejected",
        );
    }
    let updates = [(AGENT_REF, Some(&*agent_oid), None), (MAIN, Some(&*main_oid), Some(&*agent_oid))];
    scoped_remote.update_refs(EAST_2, &updates).expect_error(403);
    remote.assert_refs(&[(MAIN, &main_oid), (other_ref, &main_oid), (AGENT_REF, &agent_oid)]);
    scoped_remote.update_refs(EAST_2, &updates[..1]).expect_status(200);
}

#[test]
fn scoped_token_has_no_other_permission() {
    let cluster = TestCluster::get_shared();
    let (remote, mut other_remote) = (cluster.create_remote(), cluster.create_remote());
    let scoped_remote = remote.issue_token(&[AGENT_PATTERN], 3600);
    scoped_remote.call_api(EAST_1, "DELETE", "", &Value::Null).expect_error(403);
    scoped_remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0})).expect_error(403);
    let request = json!({"repository": remote.name, "write": [AGENT_PATTERN], "ttl_seconds": 60});
    cluster.call_api_with_token(&scoped_remote.token, EAST_1, "POST", "tokens", &request).expect_error(403);

    other_remote.token = scoped_remote.token.clone();
    other_remote.send_get(EAST_1, "/refs").expect_error(403);
    GitRepository::create_empty().run_failing_git(&["ls-remote", &other_remote.get_url(EAST_1)]);
}

#[test]
fn token_expires() {
    let cluster = TestCluster::get_shared();
    let scoped_remote = cluster.create_remote().issue_token(&[], 1);
    wait_until("the token expires", || scoped_remote.send_get(WEST_1, "/refs").status != 200);
    scoped_remote.send_get(WEST_1, "/refs").expect_error(401);
}

#[test]
fn does_not_repeat_a_token_in_an_error() {
    let cluster = TestCluster::get_shared();
    let token = &cluster.description.admin_token;
    for body in [json!(token), json!({"expires_at": token}), json!({token: 1})] {
        let response = cluster.call_api(EAST_1, "POST", "tokens/revoke", &body).expect_status(422);
        assert!(response.text.contains("[token]") && !response.text.contains(&token[token.len() - 20..]));
    }
}
