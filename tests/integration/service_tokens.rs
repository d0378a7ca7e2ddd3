//! Service tokens permit only their operations for their owners, also through the tokens that they issue.

use serde_json::{Value, json};

use crate::harness::*;

fn issue_service_token(cluster: &TestCluster, owner: &str, operations: &str) -> String {
    cluster.run_admin(&format!("token issue-service --owner {owner} --operations {operations} --ttl 10min"))
}

#[test]
fn each_route_needs_its_operation_and_owner() {
    let cluster = TestCluster::get_shared();
    let operations = ["read", "issue_tokens", "create", "configure", "rename", "delete"];
    let all_operations = format!("write,{}", operations.join(","));
    let (token, foreign_token) = (
        issue_service_token(&cluster, "unit", &all_operations),
        issue_service_token(&cluster, "uni", &all_operations),
    );
    let call_api = |token: &str, method, path: &str, body: &Value| {
        cluster.call_api_with_token(token, WEST_1, method, path, body)
    };
    let cases = [
        ("create", "PUT", "repos/unit/a", Value::Null, 201),
        ("read", "GET", "repos/unit/a/refs", Value::Null, 200),
        ("read", "GET", "repos/unit", Value::Null, 200),
        ("issue_tokens", "POST", "tokens", json!({"repository": "unit/a"}), 201),
        ("configure", "PATCH", "repos/unit/a", json!({"protected_refs": [MAIN]}), 200),
        ("rename", "POST", "repos/unit/a/rename", json!({"name": "unit/b"}), 200),
        ("delete", "DELETE", "repos/unit/b", Value::Null, 204),
        ("delete", "POST", "repos/unit/b/undelete", Value::Null, 200),
    ];
    for (operation, method, path, body, expected_status) in cases {
        let is_other =
            |other: &&str| *other != operation && (operation != "read" || *other != "issue_tokens");
        let other_operations: Vec<_> = operations.into_iter().filter(is_other).collect();
        for token in [&foreign_token, &issue_service_token(&cluster, "unit", &other_operations.join(","))] {
            assert_eq!(call_api(token, method, path, &body).status, 403, "{method} {path}");
        }
        call_api(&token, method, path, &body).expect_status(expected_status);
    }
    let forbidden_requests = [
        ("POST", "repos/unit/b/rename", json!({"name": "uni/b"})),
        ("DELETE", "repos/unit/b?purge=true", Value::Null),
        ("POST", "repos/unit/b/gc", json!({"retention_seconds": 0})),
        ("GET", "repos", Value::Null),
        ("GET", "events", Value::Null),
        ("GET", "cluster", Value::Null),
        ("POST", "tokens/service", json!({"owners": ["unit"], "operations": ["read"]})),
        ("POST", "tokens/revoke", json!({"token": foreign_token})),
        ("POST", "tokens/revoke", json!({"id": "0".repeat(32)})),
    ];
    for (method, path, body) in forbidden_requests {
        assert_eq!(call_api(&token, method, path, &body).status, 403, "{method} {path}");
    }
    call_api(&issue_service_token(&cluster, "*", "read"), "GET", "repos", &Value::Null).expect_status(200);
    for (owner, operation) in [("unit/a", "read"), ("unit", "purge"), ("unit", "write")] {
        let request = json!({"owners": [owner], "operations": [operation]});
        cluster.call_api(EAST_1, "POST", "tokens/service", &request).expect_error(422);
    }
}

#[test]
fn issued_token_never_exceeds_or_outlives_its_issuer() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let with_token =
        |token: &str| Remote { cluster: &cluster, name: remote.name.clone(), token: token.into() };
    let [reader, writer] = ["read,issue_tokens", "read,write,issue_tokens"]
        .map(|operations| with_token(&issue_service_token(&cluster, "tests", operations)));
    let request = json!({"repository": remote.name, "write": [MAIN], "ttl_seconds": 86_400});
    let issue_token =
        |issuer: &Remote| cluster.call_api_with_token(&issuer.token, FAR_1, "POST", "tokens", &request);
    issue_token(&reader).expect_error(403);
    let landing_request = json!({"repository": remote.name, "land": [MAIN]});
    cluster.call_api_with_token(&reader.token, FAR_1, "POST", "tokens", &landing_request).expect_error(403);
    let [first, second] = [(); 2].map(|()| issue_token(&writer).expect_json(201));
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    assert!(first["expires_at"].as_u64().unwrap() <= now + 601, "{first}");
    let [first, second] = [first, second].map(|issued| with_token(issued["token"].as_str().unwrap()));

    remote.call_api(EAST_1, "PATCH", "", &json!({"protected_refs": [MAIN]})).expect_status(200);
    for pusher in [&writer, &first] {
        local.commit_file("file", &pusher.token);
        assert_contains(&local.run_failing_git(&["push", &reader.get_url(EAST_1), "main"]), "read-only");
        local.run_git(&["push", &pusher.get_url(EAST_1), "main"]);
    }
    assert_contains(
        &local.run_failing_git(&["push", &writer.get_url(EAST_1), "+main~1:main"]),
        "protected ref",
    );

    let revoke_token = |revoker: &Remote, target: &Remote| {
        let request = json!({"token": target.token});
        cluster
            .call_api_with_token(&revoker.token, EAST_2, "POST", "tokens/revoke", &request)
            .expect_status(204);
    };
    revoke_token(&writer, &first);
    first.send_get(WEST_1, "/refs").expect_error(401);
    second.send_get(WEST_1, "/refs").expect_status(200);
    revoke_token(&remote, &writer);
    for node_name in NODES {
        second.update_refs(node_name, &[(MAIN, None, None)]).expect_error(401);
        second.send_get(node_name, "/refs").expect_error(401);
    }
    issue_token(&writer).expect_error(401);
}
