//! An audit line states what has happened, and each landed change has a durable record of its token.

use serde_json::{Value, json};

use crate::audit_log::{assert_fields, read_audit_lines};
use crate::harness::*;
use crate::service_tokens::IssuedToken;

const SMALL_CLUSTER: &[&str] = &["--set=group_count=2"];

fn list_entries(cluster: &TestCluster, is_selected: impl Fn(&Value) -> bool) -> Vec<Value> {
    let parse_line = |line: String| serde_json::from_str::<Value>(&line).unwrap()["fields"].take();
    read_audit_lines(cluster).into_iter().map(parse_line).filter(is_selected).collect()
}

fn build_branch_commit(name: &str, parent_oid: &str) -> Value {
    let mut request = build_file_commit(&format!("refs/heads/{name}"), None, name);
    (request["parent_oid"], request["changes"][0]["path"]) = (parent_oid.into(), name.into());
    request
}

#[test]
fn lines_name_only_the_updates_that_have_happened() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let base = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "base"));
    let mut request = build_branch_commit("work", &base);
    request["idempotency_key"] = "task".into();
    let source = remote.create_commit(EAST_1, &request);
    // The repetition then builds a commit with another time.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    remote.call_api(WEST_1, "POST", "/commits", &request).expect_status(200);
    let dry_run = json!({"target": MAIN, "source_oid": source, "method": "merge", "dry_run": true});
    remote.call_api(EAST_1, "POST", "/merges", &dry_run).expect_status(200);
    let local = GitRepository::clone_remote(&[&remote.get_url(EAST_1)]);
    local.commit_file("pushed", "text");
    for _ in 0..2 {
        local.run_git(&[
            "push",
            "-o",
            "method=squash",
            "-o",
            "message=Squash",
            &remote.get_url(EAST_1),
            "HEAD:refs/land/main",
        ]);
    }
    let tip = remote.read_ref(EAST_1, MAIN).unwrap();
    let headers = [("Authorization", &*format!("Bearer {}", remote.token)), ("Idempotency-Key", "deletion")];
    for _ in 0..2 {
        let path = format!("/api/v1/repos/{}", remote.name);
        cluster.send_request(EAST_1, "DELETE", &path, &headers, &[]).unwrap().expect_status(204);
    }

    let build_updates = |name: &str, old_oid: Option<&str>, new_oid: &str| json!([{"name": name, "old_oid": old_oid, "new_oid": new_oid}]);
    let expected = [
        json!({"no_effect": null, "updates": build_updates("refs/heads/work", None, &source)}),
        json!({"no_effect": "repetition", "updates": build_updates("refs/heads/work", None, &source)}),
        json!({"no_effect": "dry_run", "updates": build_updates(MAIN, None, &source)}),
        json!({"no_effect": null, "updates": build_updates(MAIN, Some(&base), &tip)}),
        json!({"no_effect": "already_landed", "updates": build_updates(MAIN, Some(&tip), &tip)}),
        json!({"no_effect": null, "method": "DELETE"}),
        json!({"no_effect": "repetition", "method": "DELETE"}),
    ];
    let entries = list_entries(&cluster, |entry| {
        entry["repository"] == remote.name && entry["outcome"] == "acknowledged"
    });
    assert_eq!(entries.len(), 2 + expected.len(), "entries={entries:#?}");
    entries[2..].iter().zip(&expected).for_each(|(actual, expected)| assert_fields(actual, expected));
}

/// B911
#[test]
fn line_of_a_duplicate_after_a_rename_has_no_effect() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let base = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "base"));
    let source = remote.create_commit(EAST_1, &build_file_commit(MAIN, Some(&base), "source"));
    let requests = [
        ("/commits", build_file_commit("refs/heads/other", None, "file")),
        (
            "/ref-transactions",
            json!({"updates": [{"name": "refs/heads/work", "old_oid": null, "new_oid": base}]}),
        ),
        ("/merges", json!({"target": "refs/heads/work", "source_oid": source})),
    ];
    let send_requests = || {
        for (suffix, body) in &requests {
            let response = crate::idempotency::send_keyed(&remote, EAST_1, "key", "POST", suffix, body);
            assert!(response.status < 300, "suffix={suffix}, text={}", response.text);
        }
    };
    send_requests();
    let new_name = json!({"name": format!("{}-renamed", remote.name)});
    remote.call_api(EAST_1, "POST", "/rename", &new_name).expect_status(200);
    send_requests();
    remote.call_api(EAST_1, "PUT", "", &json!({})).expect_status(201);
    send_requests();
    let entries = list_entries(&cluster, |entry| entry["no_effect"] == "repetition");
    assert_eq!(entries.len(), 2 * requests.len(), "entries={entries:#?}");
}

#[test]
fn failed_advertisement_of_a_push_has_a_line() {
    let (cluster, local) = (TestCluster::start_private(SMALL_CLUSTER), GitRepository::create_empty());
    local.commit_file("file", "text");
    let remote = cluster.create_remote();
    let service = IssuedToken::issue_service_token(&cluster, "tests", &["read", "write", "issue_tokens"]);
    let [read_only, revoked] = [json!([]), json!([MAIN])]
        .map(|write| service.issue_token(json!({"repository": remote.name, "write": write})));
    service.call_api("POST", "tokens/revoke", &json!({"token": revoked.get_token()})).expect_status(204);
    for token in [&read_only, &revoked] {
        local.run_failing_git(&["push", &token.open_remote(&remote.name).get_url(EAST_1), "main"]);
    }
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let entries = list_entries(&cluster, |entry| entry["path"].as_str().unwrap().contains("/info/refs"));
    let actual =
        Vec::from_iter(entries.iter().map(|entry| (&entry["token_id"], entry["outcome"].as_str().unwrap())));
    assert_eq!(actual, [(&read_only.fields["id"], "rejected"), (&revoked.fields["id"], "rejected")]);
}

#[test]
fn limits_the_lines_of_requests_without_a_token() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let mut request_count = 0;
    let mut entries = Vec::new();
    wait_until("a line counts the omitted ones", || {
        for _ in 0..400 {
            cluster
                .send_request(EAST_1, "DELETE", "/api/v1/repos/tests/a", &[], &[])
                .unwrap()
                .expect_status(401);
        }
        request_count += 400;
        entries = list_entries(&cluster, |entry| entry["token_id"].is_null());
        entries.iter().any(|entry| entry["omitted_line_count"].is_u64())
    });
    assert!((1000..request_count).contains(&entries.len()), "line_count={}", entries.len());
    let remote = cluster.create_remote();
    assert_eq!(list_entries(&cluster, |entry| entry["repository"] == remote.name).len(), 1);
}

#[test]
fn history_has_the_token_of_each_change_of_a_batch() {
    let cluster = TestCluster::start_private(SMALL_CLUSTER);
    let remote = cluster.create_remote();
    let base = remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "base"));
    let service = IssuedToken::issue_service_token(&cluster, "tests", &["read", "write", "issue_tokens"]);
    let mut indexes = 0..;
    wait_until("a batch has several tokens", || {
        let prepare_change = |index: usize| {
            let subject = format!("agent-{index}");
            let source = remote.create_commit(EAST_1, &build_branch_commit(&subject, &base));
            (
                service.issue_token(json!({"repository": remote.name, "land": [MAIN], "subject": subject})),
                subject,
                source,
            )
        };
        let land_change = |(token, subject, source): &(IssuedToken, String, String)| {
            let request = json!({"target": MAIN, "source_oid": source, "method": "squash"});
            let response = token.open_remote(&remote.name).call_api(EAST_1, "POST", "/merges", &request);
            json!({"oid": response.expect_json(201)["oid"], "token_id": token.fields["id"], "subject": subject})
        };
        let changes = Vec::from_iter(indexes.by_ref().take(8).map(prepare_change));
        let expected: Vec<_> = std::thread::scope(|scope| {
            let threads = Vec::from_iter(changes.iter().map(|change| scope.spawn(|| land_change(change))));
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        let history = remote.send_get(WEST_1, &format!("/history/{MAIN}?limit=8")).expect_json(200);
        let changes = history["changes"].as_array().unwrap();
        let list_landings = |change: &Value| match change["landings"].as_array() {
            Some(landings) => landings.clone(),
            None => vec![
                json!({"oid": change["new_oid"], "token_id": change["token_id"], "subject": change["subject"]}),
            ],
        };
        let actual = Vec::from_iter(changes.iter().flat_map(list_landings));
        assert!(
            expected.iter().all(|landing| actual.contains(landing)),
            "expected={expected:?}, history={history}"
        );
        changes.iter().any(|change| change["landings"].is_array() && change["token_id"].is_null())
    });
}
