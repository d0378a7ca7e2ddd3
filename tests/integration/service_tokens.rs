//! Service tokens, the tokens that they issue, and subjects.

use std::io::Write;

use serde_json::{Value, json};

use crate::harness::*;

const OPERATIONS: [&str; 7] = ["read", "write", "issue_tokens", "create", "rename", "configure", "delete"];

/// The response to a request for a token.
pub struct IssuedToken<'a> {
    cluster: &'a TestCluster,
    pub fields: Value,
}

impl<'a> IssuedToken<'a> {
    pub fn issue_service_token(cluster: &'a TestCluster, owner: &str, operations: &[&str]) -> Self {
        let request = json!({"owners": [owner], "operations": operations, "subject": "service"});
        Self {
            cluster,
            fields: cluster.call_api(EAST_1, "POST", "tokens/service", &request).expect_json(201),
        }
    }

    pub fn get_token(&self) -> &str {
        self.fields["token"].as_str().unwrap()
    }

    pub fn call_api(&self, method: &str, path: &str, body: &Value) -> Response {
        self.cluster.call_api_with_token(self.get_token(), WEST_1, method, path, body)
    }

    pub fn issue_token(&self, request: Value) -> Self {
        Self { cluster: self.cluster, fields: self.call_api("POST", "tokens", &request).expect_json(201) }
    }

    pub fn open_remote(&self, name: &str) -> Remote<'a> {
        Remote { cluster: self.cluster, name: name.into(), token: self.get_token().into() }
    }
}

#[test]
fn each_route_needs_its_operation_and_owner() {
    let cluster = TestCluster::get_shared();
    let other_owner = IssuedToken::issue_service_token(&cluster, "serve", &OPERATIONS);
    for (operation, method, path, body, expected_status) in [
        ("create", "PUT", "repos/served/old", Value::Null, 201),
        ("rename", "POST", "repos/served/old/rename", json!({"name": "served/a"}), 200),
        ("configure", "PATCH", "repos/serve%64/a", json!({"protected_refs": [MAIN]}), 200),
        ("write", "POST", "repos/served/a/commits", build_file_commit(MAIN, None, "1"), 201),
        ("read", "GET", "repos/served/a/files/file", Value::Null, 200),
        ("read", "GET", "repos/served", Value::Null, 200),
        ("issue_tokens", "POST", "tokens", json!({"repository": "served/a"}), 201),
        ("delete", "DELETE", "repos/served/a", Value::Null, 204),
        ("delete", "POST", "repos/served/a/undelete", Value::Null, 200),
    ] {
        let needs_read = |operation: &str| matches!(operation, "write" | "issue_tokens");
        let mut others = OPERATIONS.to_vec();
        others.retain(|other| *other != operation && !(operation == "read" && needs_read(other)));
        for token in [&other_owner, &IssuedToken::issue_service_token(&cluster, "served", &others)] {
            assert_eq!(token.call_api(method, path, &body).expect_error(403), "forbidden", "{method} {path}");
        }
        let operations = [operation, if needs_read(operation) { "read" } else { operation }];
        let token = IssuedToken::issue_service_token(&cluster, "served", &operations);
        token.call_api(method, path, &body).expect_status(expected_status);
    }

    let service = IssuedToken::issue_service_token(&cluster, "served", &OPERATIONS);
    let foreign_token = cluster.create_remote().issue_token(&[], 3600).token.clone();
    let oid = service.open_remote("served/a").read_ref(EAST_1, MAIN);
    for (method, path, body) in [
        (
            "POST",
            "repos/served/a/ref-transactions",
            json!({"updates": [{"name": MAIN, "old_oid": oid, "new_oid": null}]}),
        ),
        ("POST", "repos/served/a/rename", json!({"name": "serve/a"})),
        ("PATCH", "repos/served/a", json!({"allow_fsck_errors": true})),
        ("DELETE", "repos/served/a?purge=true", Value::Null),
        ("POST", "repos/served/a/gc", Value::Null),
        ("GET", "repos", Value::Null),
        ("GET", "cluster", Value::Null),
        ("GET", "tokens/revocations", Value::Null),
        ("POST", "tokens/service", json!({"owners": ["served"], "operations": ["read"]})),
        ("POST", "tokens/revoke", json!({"id": other_owner.fields["id"]})),
        ("POST", "tokens/revoke", json!({"revocations": []})),
        ("POST", "tokens/revoke", json!({"token": other_owner.get_token()})),
        ("POST", "tokens/revoke", json!({"token": cluster.sign_admin_token()})),
        ("POST", "tokens/revoke", json!({"token": foreign_token})),
    ] {
        assert_eq!(service.call_api(method, path, &body).status, 403, "{method} {path} {body}");
    }
    IssuedToken::issue_service_token(&cluster, "*", &["read"])
        .call_api("GET", "repos?limit=1", &Value::Null)
        .expect_status(200);
}

#[test]
fn issued_token_exceeds_neither_the_rights_nor_the_expiry_of_its_issuer() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let service = IssuedToken::issue_service_token(&cluster, "tests", &["read", "issue_tokens"]);
    for field in ["write", "land"] {
        let response = service.call_api("POST", "tokens", &json!({"repository": remote.name, field: [MAIN]}));
        assert_contains(&response.expect_status(403).text, "lacks the operation write");
    }
    let agent = service.issue_token(json!({"repository": remote.name, "ttl_seconds": 100_000}));
    assert_eq!(agent.fields["expires_at"], service.fields["expires_at"]);
    agent.call_api("POST", "tokens", &json!({"repository": remote.name})).expect_status(403);

    service.call_api("POST", "tokens/revoke", &json!({"token": agent.get_token()})).expect_status(204);
    agent.open_remote(&remote.name).send_get(FAR_1, "").expect_status(401);
    service.open_remote(&remote.name).send_get(FAR_1, "").expect_status(200);
}

/// One of the nodes of the site east has no replica, and proxies each request.
#[test]
fn revocation_of_the_issuer_ends_open_and_later_requests_on_every_node() {
    let (cluster, local) =
        (TestCluster::start_private(&["--sites=east=3,west=2,far=1"]), GitRepository::create_empty());
    let (remote, oid) = (cluster.create_remote(), local.commit_file("file", "1"));
    let service = IssuedToken::issue_service_token(&cluster, "tests", &OPERATIONS);
    let agent = service
        .issue_token(json!({"repository": remote.name, "write": ["refs/*"]}))
        .open_remote(&remote.name);
    local.run_git(&["push", &agent.get_url(EAST_1), "main"]);
    let (push, fetch) = (
        build_creation("refs/heads/a", &oid, &local.create_pack(&[])),
        format!("0032want {oid}\n00000009done\n"),
    );
    let poll = format!(
        "GET /api/v1/repos/{}/{MAIN}?wait_seconds=300&known_oid={oid} HTTP/1.1\r\nHost: test\r\n\
         Connection: close\r\nAuthorization: Bearer {}\r\n\r\n",
        agent.name, agent.token
    );
    let requests = [EAST_1, EAST_2, "east-3", FAR_1].map(|node_name| {
        let mut poll_socket = cluster.connect_socket(node_name);
        poll_socket.write_all(poll.as_bytes()).unwrap();
        let headers = format!("Content-Length: {}", fetch.len());
        let fetch_socket = agent.send_raw_request(node_name, "POST", "git-upload-pack", &headers);
        (node_name, poll_socket, fetch_socket, agent.start_upload(node_name, &push))
    });
    cluster.run_admin(&format!("token revoke --id {}", service.fields["id"].as_str().unwrap()));
    let new_oid = remote.create_commit(WEST_1, &build_file_commit(MAIN, Some(&oid), "2"));
    for (node_name, poll_socket, mut fetch_socket, mut upload) in requests {
        fetch_socket.write_all(fetch.as_bytes()).unwrap();
        for socket in [poll_socket, fetch_socket] {
            assert_contains(&std::io::read_to_string(socket).unwrap(), "revoked");
        }
        assert_contains(&upload.finish_upload(), "revoked");
        agent.send_get(node_name, "/refs").expect_status(401);
        agent.update_refs(node_name, &[("refs/heads/b", None, Some(&oid))]).expect_status(401);
    }
    remote.assert_refs(&[(MAIN, &new_oid)]);
}

#[test]
fn history_has_the_token_id_and_subject_on_every_node() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    let (remote, mut expected) = (cluster.create_remote(), Vec::new());
    for (line, subject) in [
        (format!("issue {} --write {MAIN}", remote.name), None),
        ("issue-service --owner tests --operations read,write --subject bot".into(), Some("bot")),
        (format!("issue {} --write {MAIN} --land refs/heads/* --subject é\"42", remote.name), Some("é\"42")),
    ] {
        let fields = serde_json::from_str(&cluster.run_admin(&format!("token {line} --json"))).unwrap();
        let token = IssuedToken { cluster: &cluster, fields };
        local.commit_file("file", &line);
        local.run_git(&["push", &token.open_remote(&remote.name).get_url(WEST_2), "main"]);
        expected.insert(0, json!([token.fields["id"], subject]));
    }
    for node_name in NODES {
        let history = remote.send_get(node_name, &format!("/history/{MAIN}")).expect_json(200);
        let changes = history["changes"].as_array().unwrap().iter();
        let actual: Vec<_> = changes.map(|change| json!([change["token_id"], change["subject"]])).collect();
        assert_eq!(actual, expected, "node_name={node_name}");
    }
    let line = cluster.run_admin(&format!("repo history {} {MAIN} --limit 1 --show-tokens", remote.name));
    assert!(line.ends_with(&format!(" {} é\"42", expected[0][0].as_str().unwrap())), "line={line}");
}

#[test]
fn commands_accept_a_service_token() {
    let cluster = TestCluster::get_shared();
    let service = IssuedToken::issue_service_token(&cluster, "commanded", &OPERATIONS);
    for (line, expected) in [
        ("create commanded/old", "created"),
        ("rename commanded/old commanded/a", "renamed"),
        ("update commanded/a --read-only true", "updated"),
        ("show commanded/a", "read-only"),
        ("list commanded", "commanded/a"),
        ("delete commanded/a", "deleted"),
    ] {
        let mut command = create_command(&["repo"]);
        command.args(line.split(' ')).args(["--url", &cluster.get_node(EAST_1).url]);
        assert_contains(&expect_success(command.env("REFQUORUM_TOKEN", service.get_token())), expected);
    }
}

#[test]
fn names_the_invalid_field_of_a_token_request() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    for (path, field, value, expected) in [
        ("tokens", "subject", json!("a".repeat(129)), "subject has 129 bytes"),
        ("tokens", "subject", json!(remote.token), "subject contains a token"),
        ("tokens", "land", json!(["refs/tags/*"]), "expected branches under refs/heads/"),
        ("tokens/service", "subject", json!("a\nb"), "subject has the control character"),
        ("tokens/service", "owners", json!([]), "owners has 0 elements"),
        ("tokens/service", "owners", json!(["a/b"]), r#"owners has \"a/b\""#),
        ("tokens/service", "operations", json!([]), "operations is empty"),
        ("tokens/service", "operations", json!(["purge"]), "unknown variant `purge`"),
        ("tokens/service", "operations", json!(["issue_tokens"]), "issue_tokens, which also needs read"),
        ("tokens/service", "ttl_seconds", json!(0), "ttl_seconds=0"),
    ] {
        let mut request = match path {
            "tokens" => json!({"repository": remote.name}),
            _ => json!({"owners": ["tests"], "operations": ["read"]}),
        };
        request[field] = value;
        assert_contains(&cluster.call_api(EAST_1, "POST", path, &request).expect_status(422).text, expected);
    }
}
