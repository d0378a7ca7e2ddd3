//! The event feeds, the subject of a token, and pages of the ref listing.

use std::collections::BTreeSet;
use std::thread;

use serde_json::{Value, json};

use crate::harness::*;

const TOPIC: &str = "refs/heads/topic";

#[derive(Clone)]
struct Consumer<'a> {
    cluster: &'a TestCluster,
    token: &'a str,
    path: String,
    cursor: String,
}

impl<'a> Consumer<'a> {
    fn new(cluster: &'a TestCluster, token: &'a str, path: &str) -> Self {
        let page = cluster.call_api_with_token(token, EAST_1, "GET", path, &Value::Null).expect_json(200);
        assert_eq!(page["events"], json!([]));
        Self { cluster, token, path: path.into(), cursor: page["next_cursor"].as_str().unwrap().into() }
    }

    fn send_request(&self, node_name: &str, wait_seconds: u64) -> Response {
        let path = format!("{}?cursor={}&wait_seconds={wait_seconds}", self.path, self.cursor);
        self.cluster.call_api_with_token(self.token, node_name, "GET", &path, &Value::Null)
    }

    /// Returns the next `count` distinct events.
    #[track_caller]
    fn read_events(&mut self, node_name: &str, count: usize) -> Vec<Value> {
        let (mut events, mut seen_events) = (Vec::new(), BTreeSet::new());
        wait_until(&format!("{count} events have arrived"), || {
            let response = self.send_request(node_name, 1);
            if !response.is_refused() {
                let page = response.expect_json(200);
                self.cursor = page["next_cursor"].as_str().unwrap().into();
                let new_events = page["events"].as_array().unwrap().iter();
                events.extend(new_events.filter(|event| seen_events.insert(event.to_string())).cloned());
            }
            events.len() >= count
        });
        events
    }
}

fn select_fields(events: &[Value], names: &[&str]) -> BTreeSet<String> {
    events
        .iter()
        .map(|event| Value::from_iter(names.iter().map(|name| event[name].clone())).to_string())
        .collect()
}

fn format_rows<const N: usize>(rows: [Value; N]) -> BTreeSet<String> {
    rows.iter().map(Value::to_string).collect()
}

#[test]
fn reports_every_kind_of_change_after_all_disks_are_replaced() {
    let cluster = TestCluster::start_private(&["--set", "group_count=4"]);
    let admin_token = &cluster.description.admin_token;
    let mut all_events = Consumer::new(&cluster, admin_token, "events");
    let (admin, local) = (cluster.open_remote("events/old"), GitRepository::create_empty());
    admin.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    let issue_token = |subject: &str| {
        cluster.call_api(
            EAST_1,
            "POST",
            "tokens",
            &json!({"repository": admin.name, "write": ["refs/*"], "subject": subject}),
        )
    };
    for subject in ["", "a\nb", &"a".repeat(129)] {
        assert_eq!(issue_token(subject).expect_error(422), "invalid_request");
    }
    let token = issue_token("agent 42").expect_json(201)["token"].as_str().unwrap().to_owned();
    let agent = Remote { cluster: &cluster, name: admin.name.clone(), token: token.clone() };
    cluster.call_api_with_token(&token, EAST_1, "GET", "events", &Value::Null).expect_status(403);

    let mut own_events = Consumer::new(&cluster, &token, "repos/events/old/events");
    let oid = local.commit_file("file", "content");
    let events = thread::scope(|scope| {
        let long_poll = scope.spawn(|| own_events.send_request(FAR_1, 60));
        local.run_git(&["push", &agent.get_url(WEST_1), "main"]);
        long_poll.join().unwrap().expect_json(200)["events"].clone()
    });
    let incarnation = &events[0]["incarnation"];
    let expected = json!({"type": "ref", "repository": "events/old", "ref": MAIN, "oid": oid, "version": 1, "incarnation": incarnation, "subject": "agent 42"});
    assert_eq!(events[0], expected);

    cluster.kill_nodes(&[EAST_2, WEST_2]);
    admin.update_refs(EAST_1, &[(TOPIC, None, Some(&oid))]).expect_status(200);
    admin.update_refs(EAST_1, &[(TOPIC, None, Some(&oid))]).expect_status(409);
    agent.update_refs(EAST_1, &[(TOPIC, Some(&oid), None)]).expect_status(200);
    let ref_rows = [
        json!([MAIN, oid, 1, "agent 42"]),
        json!([TOPIC, oid, 1, null]),
        json!([TOPIC, null, 2, "agent 42"]),
    ];
    let events = own_events.read_events(WEST_1, 3);
    assert_eq!(select_fields(&events, &["ref", "oid", "version", "subject"]), format_rows(ref_rows));
    cluster.restart_nodes(&[EAST_2, WEST_2]);
    admin.wait_for_refs(WEST_2);
    let history = admin.send_get(WEST_2, &format!("/history/{TOPIC}")).expect_json(200);
    let changes = select_fields(history["changes"].as_array().unwrap(), &["new_oid", "subject"]);
    assert_eq!(changes, format_rows([json!([null, "agent 42"]), json!([oid, null])]));

    admin.call_api(EAST_1, "POST", "/rename", &json!({"name": "events/new"})).expect_status(200);
    let renamed = cluster.open_remote("events/new");
    renamed.call_api(WEST_1, "DELETE", "", &Value::Null).expect_status(204);
    renamed.call_api(WEST_1, "POST", "/undelete", &Value::Null).expect_status(200);
    renamed.call_api(WEST_1, "DELETE", "?purge=true", &Value::Null).expect_status(204);
    admin.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    own_events.token = admin_token;
    assert_eq!(own_events.send_request(EAST_1, 0).expect_error(410), "cursor_expired");
    for cursor in [&own_events.cursor, &all_events.cursor[1..], ""] {
        let consumer = Consumer { cursor: cursor.into(), ..all_events.clone() };
        assert_eq!(consumer.send_request(EAST_1, 0).expect_error(422), "invalid_request");
    }

    for node_names in [&[EAST_1, WEST_1][..], &[EAST_2, FAR_1], &[WEST_2]] {
        cluster.erase_nodes(node_names);
        cluster.restart_nodes(node_names);
    }
    cluster.kill_nodes(&[EAST_1, WEST_1]);
    let events = all_events.read_events(WEST_2, 9);
    let (first_events, later_events): (Vec<_>, Vec<_>) =
        events.into_iter().partition(|event| event["incarnation"] == *incarnation);
    let expected = [
        json!(["repository_created", "events/old", null, null, 0]),
        json!(["ref", "events/old", null, MAIN, 1]),
        json!(["ref", "events/old", null, TOPIC, 1]),
        json!(["ref", "events/old", null, TOPIC, 2]),
        json!(["repository_renamed", "events/new", "events/old", null, 3]),
        json!(["repository_deleted", "events/new", null, null, 4]),
        json!(["repository_undeleted", "events/new", null, null, 5]),
        json!(["repository_deleted", "events/new", null, null, 6]),
    ];
    let names = ["type", "repository", "previous_repository", "ref", "version"];
    assert_eq!(select_fields(&first_events, &names), format_rows(expected));
    assert_eq!(select_fields(&later_events, &["type"]), format_rows([json!(["repository_created"])]));
}

#[test]
fn pages_events_and_refs() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "content");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let names: Vec<_> = (0..2500).map(|index| format!("refs/heads/page/{index:04}")).collect();
    let updates: Vec<_> = names.iter().map(|name| (name.as_str(), None, Some(&*oid))).collect();
    remote.wait_until_converged(EAST_1);
    let mut consumer = Consumer::new(&cluster, &remote.token, &format!("repos/{}/events", remote.name));
    remote.update_refs(EAST_1, &updates).expect_status(200);
    let page_length = consumer.send_request(EAST_1, 60).expect_json(200)["events"].as_array().unwrap().len();
    assert!((1..1500).contains(&page_length), "page_length={page_length}");
    let events = consumer.read_events(EAST_2, names.len());
    assert_eq!(
        select_fields(&events, &["ref"]),
        names.iter().map(|name| json!([name]).to_string()).collect()
    );

    remote.update_refs(EAST_1, &[("refs/heads/z", None, Some(&oid))]).expect_status(200);
    for (limit, expected_page_count) in [(500, 5), (999, 3), (10_000, 1)] {
        let (mut actual, mut page_count, mut parameter) = (Vec::new(), 0, Some(String::new()));
        while let Some(start_after) = parameter {
            let suffix = format!("/refs?prefix=refs/heads/page/&limit={limit}{start_after}");
            let page = remote.send_get(NODES[page_count], &suffix).expect_json(200);
            actual.extend(
                page["refs"].as_array().unwrap().iter().map(|item| item["name"].as_str().unwrap().to_owned()),
            );
            parameter = page["next_start_after"].as_str().map(|name| format!("&start_after={name}"));
            page_count += 1;
        }
        assert_eq!((&actual, page_count), (&names, expected_page_count), "limit={limit}");
    }
    assert_eq!(remote.send_get(EAST_1, "/refs?limit=0").expect_error(422), "invalid_request");
}

#[test]
fn expires_a_cursor() {
    let cluster = TestCluster::start_private(&["--set", "group_count=4", "--set", "event_retention=1s"]);
    let consumer = Consumer::new(&cluster, &cluster.description.admin_token, "events");
    wait_until("the cursor has expired", || consumer.send_request(WEST_1, 0).status == 410);
    assert_contains(&consumer.send_request(FAR_1, 0).text, "event_retention=1s");
}
