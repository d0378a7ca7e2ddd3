//! The event feeds and the `events` command.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};

use crate::harness::*;
use crate::recovery::{post_recovery, start_nodes};

const TOPIC: &str = "refs/heads/topic";

#[derive(Clone)]
struct Consumer<'a> {
    cluster: &'a TestCluster,
    token: &'a str,
    path: String,
    cursor: String,
    /// The distinct events so far.
    events: Vec<Value>,
    seen_events: BTreeSet<String>,
}

impl<'a> Consumer<'a> {
    fn new(cluster: &'a TestCluster, token: &'a str, path: &str) -> Self {
        let mut page = Value::Null;
        wait_until("a node returns a cursor", || {
            let response = cluster.call_api_with_token(token, EAST_1, "GET", path, &Value::Null);
            page = if response.is_refused() { Value::Null } else { response.expect_json(200) };
            !page.is_null()
        });
        assert_eq!(page["events"], json!([]));
        let (cursor, (events, seen_events)) =
            (page["next_cursor"].as_str().unwrap().into(), Default::default());
        Self { cluster, token, path: path.into(), cursor, events, seen_events }
    }

    fn for_cluster(cluster: &'a TestCluster) -> Self {
        Self::new(cluster, &cluster.description.admin_token, "events")
    }

    fn for_remote(remote: &'a Remote<'a>) -> Self {
        Self::new(remote.cluster, &remote.token, &format!("repos/{}/events", remote.name))
    }

    fn send_request(&self, node_name: &str, wait_seconds: u64) -> Response {
        let path = format!("{}?cursor={}&wait_seconds={wait_seconds}", self.path, self.cursor);
        self.cluster.call_api_with_token(self.token, node_name, "GET", &path, &Value::Null)
    }

    /// Returns the length of the page, or `None` after a refusal.
    fn read_page(&mut self, node_name: &str, wait_seconds: u64) -> Option<usize> {
        let page =
            Some(self.send_request(node_name, wait_seconds)).filter(|response| !response.is_refused())?;
        let page = page.expect_json(200);
        self.cursor = page["next_cursor"].as_str().unwrap().into();
        let events = page["events"].as_array().unwrap();
        let is_new = |event: &&Value| {
            self.seen_events.insert(format_row(event, &["type", "incarnation", "ref", "version"]))
        };
        // A replica can record the creation of `dev up`'s example after the first cursor.
        let is_relevant = |event: &&Value| event["repository"] != "demo/hello";
        self.events.extend(events.iter().filter(is_relevant).filter(is_new).cloned());
        Some(events.len())
    }

    /// Reads pages until the events include each of `expected`, which has their fields `names`.
    #[track_caller]
    fn wait_for_rows(&mut self, node_name: &str, names: &[&str], expected: &[Value]) {
        let expected: BTreeSet<_> = expected.iter().map(Value::to_string).collect();
        wait_until(&format!("the feed has {:?}", Vec::from_iter(expected.iter().take(10))), || {
            assert!(self.read_page(node_name, 1) <= Some(1000));
            expected.is_subset(&self.events.iter().map(|event| format_row(event, names)).collect())
        });
    }
}

fn format_row(event: &Value, names: &[&str]) -> String {
    Value::from_iter(names.iter().map(|name| event[name].clone())).to_string()
}

fn create_main(remote: &Remote<'_>) -> String {
    remote.create_commit(EAST_1, &build_file_commit(MAIN, None, "content"))
}

fn purge_repository(remote: &Remote<'_>) {
    wait_until("the purge is complete", || {
        remote.call_api(EAST_1, "DELETE", "?purge=true", &Value::Null).status == 204
    });
}

#[test]
fn reports_each_value_of_a_ref_with_its_subject_through_every_node() {
    let cluster = TestCluster::get_shared();
    let (admin, local) = (cluster.create_remote(), GitRepository::create_empty());
    let request = json!({"repository": admin.name, "write": ["refs/*"], "subject": "agent 42"});
    let token = cluster.call_api(EAST_1, "POST", "tokens", &request).expect_json(201)["token"]
        .as_str()
        .unwrap()
        .into();
    let agent = Remote { cluster: &cluster, name: admin.name.clone(), token };
    let (consumer, oid) = (Consumer::for_remote(&agent), local.commit_file("file", "content"));
    local.run_git(&["push", &agent.get_url(WEST_1), "main"]);
    admin.update_refs(EAST_1, &[(TOPIC, None, Some(&oid))]).expect_status(200);
    admin.update_refs(EAST_1, &[(TOPIC, None, Some(&oid))]).expect_status(409);
    agent.update_refs(FAR_1, &[(TOPIC, Some(&oid), None)]).expect_status(200);
    let expected = [
        json!(["ref", admin.name, MAIN, oid, "agent 42"]),
        json!(["ref", admin.name, TOPIC, oid, null]),
        json!(["ref", admin.name, TOPIC, null, "agent 42"]),
    ];
    for node_name in NODES {
        let mut consumer = consumer.clone();
        consumer.wait_for_rows(node_name, &["type", "repository", "ref", "oid", "subject"], &expected);
        let mut events: Vec<_> = consumer.events.iter().filter(|event| event["ref"] == TOPIC).collect();
        events.sort_by_key(|event| event["version"].as_u64().unwrap());
        assert_eq!((&events[0]["oid"], &events[events.len() - 1]["oid"]), (&json!(oid), &Value::Null));
    }
}

#[test]
fn reports_the_changes_of_a_repository_until_a_purge_erases_them() {
    let cluster = TestCluster::start_private(&["--set", "group_count=4"]);
    let mut all_events = Consumer::for_cluster(&cluster);
    let mut late_consumer = all_events.clone();
    let [first, second, third] =
        ["events/first", "events/second", "events/third"].map(|name| cluster.open_remote(name));
    first.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    let (mut own_events, oid) = (Consumer::for_remote(&first), create_main(&first));
    first.call_api(EAST_1, "POST", "/rename", &json!({"name": second.name})).expect_status(200);
    second.call_api(WEST_1, "PATCH", "", &json!({"max_stored_size": 1 << 30})).expect_status(200);
    second.update_refs(WEST_1, &[(TOPIC, None, Some(&oid))]).expect_status(200);
    second.call_api(WEST_1, "POST", "/rename", &json!({"name": third.name})).expect_status(200);
    third.call_api(EAST_2, "POST", "/gc", &json!({"retention_seconds": 0, "erase": true})).expect_status(200);
    third.call_api(WEST_1, "DELETE", "", &Value::Null).expect_status(204);
    third.call_api(WEST_1, "POST", "/undelete", &Value::Null).expect_status(200);
    let names = ["type", "repository", "previous_repository", "ref"];
    let expected = [
        json!(["repository_created", first.name, null, null]),
        json!(["ref", first.name, null, MAIN]),
        json!(["repository_renamed", second.name, first.name, null]),
        json!(["repository_changed", second.name, null, null]),
        json!(["ref", second.name, null, TOPIC]),
        json!(["repository_renamed", third.name, second.name, null]),
        json!(["repository_changed", third.name, null, null]),
        json!(["repository_deleted", third.name, null, null]),
        json!(["repository_undeleted", third.name, null, null]),
    ];
    all_events.wait_for_rows(FAR_1, &names, &expected);
    let incarnation = &all_events.events[0]["incarnation"];
    assert!(all_events.events.iter().all(|event| event["incarnation"] == *incarnation));
    own_events.send_request(WEST_2, 0).expect_status(404);
    own_events.path = format!("repos/{}/events", third.name);
    own_events.wait_for_rows(WEST_2, &names, &expected[1..]);

    third.call_api(WEST_1, "DELETE", "?purge=true", &Value::Null).expect_status(204);
    third.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    assert_eq!(own_events.send_request(EAST_1, 0).expect_error(410), "cursor_expired");
    late_consumer.wait_for_rows(
        FAR_1,
        &["type"],
        &[json!(["repository_deleted"]), json!(["repository_created"])],
    );
    for event in &late_consumer.events {
        let is_purged = event["incarnation"] == *incarnation;
        assert_eq!(
            event["type"],
            if is_purged { "repository_deleted" } else { "repository_created" },
            "{event}"
        );
    }
}

#[test]
fn recovery_copies_no_event_of_a_purged_repository_from_a_backup() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1"]);
    let (mut consumer, remote) = (Consumer::for_cluster(&cluster), cluster.create_remote());
    create_main(&remote);
    remote.wait_until_converged(EAST_1);
    let (backup_directory, data_directory) = (create_directory(), &cluster.get_node(WEST_1).data_directory);
    let copy_directory = |source: &Path, destination: &Path| {
        expect_success(Command::new("cp").arg("-aT").args([source, destination]));
    };
    cluster.kill_nodes(&[WEST_1]);
    copy_directory(data_directory, backup_directory.path());
    cluster.restart_nodes(&[WEST_1]);
    purge_repository(&remote);

    cluster.erase_nodes(&[EAST_1, WEST_1, WEST_2]);
    copy_directory(backup_directory.path(), data_directory);
    start_nodes(&cluster, &[EAST_1, WEST_1, WEST_2], EAST_2);
    post_recovery(&cluster, EAST_2, &json!({"accept_data_loss": true})).expect_status(200);
    cluster.wait_until_settled(EAST_2);
    wait_until("a page is empty", || consumer.read_page(EAST_2, 0) == Some(0));
    let types: BTreeSet<_> = consumer.events.iter().map(|event| event["type"].as_str().unwrap()).collect();
    assert_eq!(types, ["repository_deleted"].into());
}

#[test]
fn divides_a_large_transaction_into_pages_that_any_node_continues() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let (oid, consumers) =
        (create_main(&remote), [Consumer::for_remote(&remote), Consumer::for_cluster(&cluster)]);
    // A node keeps only a part of these events in memory.
    let names: Vec<_> = (0..2500).map(|index| format!("refs/heads/page/{index}")).collect();
    let updates: Vec<_> = names.iter().map(|name| (name.as_str(), None, Some(&*oid))).collect();
    remote.update_refs(EAST_1, &updates).expect_status(200);
    let expected: Vec<_> = names.iter().map(|name| json!([remote.name, name])).collect();
    for mut consumer in consumers {
        assert!([WEST_1, FAR_1].iter().all(|node_name| consumer.read_page(node_name, 0) <= Some(1000)));
        consumer.wait_for_rows(EAST_2, &["repository", "ref"], &expected);
    }
}

#[test]
fn rejects_invalid_parameters_and_foreign_tokens() {
    let cluster = TestCluster::get_shared();
    let [remote, other] = [(); 2].map(|()| cluster.create_remote().issue_token(&[], 3600));
    let consumer = Consumer::for_remote(&remote);
    for cursor in ["", "%00", &consumer.cursor[1..], &consumer.cursor.to_lowercase()] {
        let response = Consumer { cursor: cursor.into(), ..consumer.clone() }.send_request(EAST_1, 0);
        assert_contains(&response.expect_status(422).text, "query parameter cursor");
    }
    assert_contains(&consumer.send_request(EAST_1, 301).expect_status(422).text, "wait_seconds=301");
    let foreign_cursor = Consumer { cursor: Consumer::for_remote(&other).cursor, ..consumer.clone() };
    assert_eq!(foreign_cursor.send_request(EAST_1, 0).expect_error(410), "cursor_expired");
    Consumer { token: &other.token, ..consumer.clone() }.send_request(EAST_1, 0).expect_status(403);
    Consumer { token: &remote.token, ..Consumer::for_cluster(&cluster) }
        .send_request(EAST_1, 0)
        .expect_status(403);
}

#[test]
fn service_token_sees_only_the_names_of_its_owners() {
    let cluster = TestCluster::start_private(&["--set", "group_count=4"]);
    let issue_token = |operation| {
        let request = json!({"owners": ["events-own"], "operations": [operation], "ttl_seconds": 3600});
        let response = cluster.call_api(EAST_1, "POST", "tokens/service", &request).expect_json(201);
        response["token"].as_str().unwrap().to_owned()
    };
    let [reader_token, creator_token] = ["read", "create"].map(issue_token);
    let mut consumer = Consumer::new(&cluster, &reader_token, "events");
    let (late_consumer, late_admin) = (consumer.clone(), Consumer::for_cluster(&cluster));
    Consumer { token: &creator_token, ..consumer.clone() }.send_request(EAST_1, 0).expect_status(403);
    let [first, own, last] =
        ["events-other/first", "events-own/name", "events-other/last"].map(|name| cluster.open_remote(name));
    first.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201);
    let oid = create_main(&first);
    first.call_api(EAST_1, "POST", "/rename", &json!({"name": own.name})).expect_status(200);
    own.update_refs(EAST_1, &[(TOPIC, None, Some(&oid))]).expect_status(200);
    own.call_api(EAST_1, "POST", "/rename", &json!({"name": last.name})).expect_status(200);
    let expected = ["repository_renamed", "ref", "repository_deleted"].map(|kind| json!([kind, own.name]));
    consumer.wait_for_rows(WEST_2, &["type", "repository"], &expected);
    consumer.events.iter().for_each(|event| assert!(!event.to_string().contains("events-other"), "{event}"));

    purge_repository(&last);
    for (mut consumer, name) in [(late_consumer, &own.name), (late_admin, &last.name)] {
        let (names, expected) = (["type", "repository"], [json!(["repository_deleted", name])]);
        consumer.wait_for_rows(WEST_2, &names, &expected);
        consumer
            .events
            .iter()
            .for_each(|event| assert_eq!(format_row(event, &names), expected[0].to_string()));
    }
}

#[test]
fn long_poll_reveals_no_event_after_the_revocation_of_its_token() {
    // Only this test causes events in the cluster's feed.
    let cluster = TestCluster::start_private(&["--set", "group_count=4"]);
    let mut creations = Consumer::for_cluster(&cluster);
    let (remote, admin_token) = (cluster.create_remote(), cluster.sign_admin_token());
    creations.wait_for_rows(EAST_1, &["type"], &[json!(["repository_created"])]);
    let reader = remote.issue_token(&[], 3600);
    let consumers = [Consumer::for_remote(&reader), Consumer { token: &admin_token, ..creations }];
    thread::scope(|scope| {
        for mut consumer in consumers {
            scope.spawn(move || {
                wait_until("the token is rejected", || {
                    let response = consumer.send_request(FAR_1, 20);
                    assert!(!response.text.contains(MAIN), "{}", response.text);
                    let is_rejected = response.status == 401;
                    if !is_rejected && !response.is_refused() {
                        consumer.cursor = response.expect_json(200)["next_cursor"].as_str().unwrap().into();
                    }
                    is_rejected
                });
            });
        }
        for token in [&reader.token, &admin_token] {
            cluster.call_api(EAST_1, "POST", "tokens/revoke", &json!({"token": token})).expect_status(204);
        }
        create_main(&remote);
    });
}

#[test]
fn reports_an_expired_cursor_also_after_every_disk_is_replaced() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1", "--set", "event_retention=1s"]);
    let remote = cluster.create_remote();
    let consumers = [Consumer::for_cluster(&cluster), Consumer::for_remote(&remote)];
    create_main(&remote);
    remote.wait_until_converged(EAST_1);
    let has_expired = |consumer: &Consumer<'_>, node_name| {
        let response = consumer.send_request(node_name, 0);
        assert!(!response.text.contains(r#""events":[]"#), "{}", response.text);
        response.status == 410 && response.text.contains("event_retention=1s")
    };
    for consumer in &consumers {
        wait_until("the cursor has expired", || has_expired(consumer, WEST_1));
    }
    // The new disks learn from their sources that events are missing.
    for node_names in [&[EAST_1, WEST_1][..], &[EAST_2, FAR_1], &[WEST_2]] {
        cluster.erase_nodes(node_names);
        cluster.restart_nodes(node_names);
    }
    for consumer in &consumers {
        wait_until("the cursor is still expired", || has_expired(consumer, EAST_1));
    }
    let mut new_consumer = Consumer::for_cluster(&cluster);
    wait_until("a new cursor is valid", || new_consumer.read_page(EAST_1, 0).is_some());
}

#[test]
fn command_follows_a_feed_and_resumes_from_its_cursor_file() {
    let (cluster, directory) = (TestCluster::get_shared(), create_directory());
    let remote = cluster.create_remote();
    let line = format!("events {} --cursor-file {}", remote.name, directory.path().join("cursor").display());
    assert_eq!(cluster.run_admin(&line), "");
    let oid = create_main(&remote);
    assert_contains(&cluster.run_admin(&line), &format!("ref {} {MAIN} {oid} -", remote.name));

    let mut command = cluster.create_admin_command(&format!("{line} --follow --json"));
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let response = remote.update_refs(WEST_1, &[(TOPIC, None, Some(&oid))]);
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut events = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let event = (response.status == 200).then(|| events.find(|event| event["ref"] == TOPIC));
    child.kill().and_then(|()| child.wait()).unwrap();
    assert_eq!(event.flatten().expect(&response.text)["oid"], oid);
}

#[test]
fn delivers_the_events_of_nodes_that_have_lost_other_seats() {
    let cluster = TestCluster::start_private(&["--set", "group_count=16"]);
    let remotes: Vec<_> = (0..24).map(|_| cluster.create_remote()).collect();
    // A restart empties the nodes' memory of the creations, from which a read of the feed would cache the names.
    let mut consumer = Consumer::for_cluster(&cluster);
    wait_until("a page is empty", || consumer.read_page(EAST_1, 1) == Some(0));
    cluster.kill_nodes(&NODES);
    cluster.restart_nodes(&NODES);
    let expected: Vec<_> = remotes.iter().map(|remote| json!([remote.name, create_main(remote)])).collect();
    for site in ["east", "west"] {
        cluster.wait_until_ready(&cluster.add_node(site).unwrap().name, TIMEOUT).unwrap();
    }
    wait_until("the seats have moved", || {
        let status = cluster.wait_until_settled(EAST_1);
        let has_moved = |node: &Value| node["retained_group_count"] == 0 && node["seat_count"] != 0;
        status["nodes"].as_array().unwrap().iter().filter(|node| has_moved(node)).count() == NODES.len() + 2
    });
    wait_until("a page is empty", || consumer.read_page(EAST_1, 0) == Some(0));
    consumer.wait_for_rows(EAST_1, &["repository", "oid"], &expected);
}

#[test]
fn node_that_returns_after_a_recovery_serves_no_discarded_event() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1"]);
    let remote = cluster.create_remote();
    let base_oid = create_main(&remote);
    remote.wait_until_converged(EAST_1);
    let mut consumers = [Consumer::for_cluster(&cluster), Consumer::for_remote(&remote)];
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    let discarded_oid = remote.create_commit(EAST_1, &build_file_commit(TOPIC, None, "discarded"));
    [EAST_1, EAST_2].iter().for_each(|node_name| cluster.pause_node(node_name).unwrap());
    cluster.erase_nodes(&[WEST_1]);
    start_nodes(&cluster, &[WEST_1, WEST_2, FAR_1], WEST_2);
    post_recovery(&cluster, WEST_2, &json!({"accept_data_loss": true, "lost_nodes": [EAST_1, EAST_2]}))
        .expect_status(200);
    assert_eq!(remote.wait_for_refs(WEST_2), [(MAIN.into(), base_oid)].into());
    [EAST_1, EAST_2].iter().for_each(|node_name| cluster.resume_node(node_name).unwrap());
    cluster.wait_until_settled(WEST_2);
    // Each majority now includes the nodes that have returned.
    cluster.kill_nodes(&[WEST_1, FAR_1]);
    for consumer in &mut consumers {
        consumer.wait_for_rows(WEST_2, &["type"], &[json!(["repository_changed"])]);
        wait_until("a page is empty", || consumer.read_page(WEST_2, 0) == Some(0));
        assert!(consumer.events.iter().all(|event| event["oid"] != discarded_oid), "{:?}", consumer.events);
    }
}

#[test]
fn long_poll_of_an_idle_repository_outlasts_the_retention() {
    let cluster = TestCluster::start_private(&["--set", "group_count=1", "--set", "event_retention=2s"]);
    let [idle, busy] = [(); 2].map(|()| cluster.create_remote());
    let (oid, consumer) = (create_main(&busy), Consumer::for_remote(&idle));
    thread::scope(|scope| {
        let (poll, mut index) = (scope.spawn(|| consumer.send_request(EAST_1, 15)), 0);
        wait_until("the poll has ended", || {
            index += 1;
            busy.update_refs(WEST_1, &[(&format!("{TOPIC}{index}"), None, Some(&oid))]);
            poll.is_finished()
        });
        assert_eq!(poll.join().unwrap().expect_json(200)["events"], json!([]));
    });
}

#[test]
fn long_polls_of_the_cluster_feed_hold_a_bounded_number_of_peer_connections() {
    const DESCRIPTOR_LIMIT: u64 = 800;
    const POLL_COUNT: usize = 320;
    let cluster = TestCluster::start_private(&["--set", "group_count=1"]);
    let (mut consumer, remote) = (Consumer::for_cluster(&cluster), cluster.create_remote());
    let mut commit = build_file_commit(TOPIC, None, "change");
    commit["parent_oid"] = create_main(&remote).into();
    let source_oid = remote.create_commit(EAST_1, &commit);
    wait_until("a page is empty", || consumer.read_page(EAST_1, 1) == Some(0));
    // One of the two nodes passes its requests to the other.
    for node_name in [EAST_1, EAST_2] {
        let pid = cluster.get_node(node_name).pid.unwrap();
        let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT), maximum: Some(DESCRIPTOR_LIMIT) };
        prlimit(Pid::from_raw(pid.cast_signed()), Resource::Nofile, limit).unwrap();
    }
    let request = format!(
        "GET /api/v1/events?cursor={}&wait_seconds=20 HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {}\r\n\r\n",
        consumer.cursor, consumer.token
    );
    let count_descriptors = || {
        let directories =
            [EAST_1, EAST_2].map(|name| format!("/proc/{}/fd", cluster.get_node(name).pid.unwrap()));
        directories.map(|directory| std::fs::read_dir(directory).unwrap().count())
    };
    let initial_counts = count_descriptors();
    let start_poll = |index: usize| {
        let mut socket = cluster.connect_socket([EAST_1, EAST_2][index % 2]);
        socket.write_all(request.as_bytes()).unwrap();
        socket
    };
    let polls: Vec<_> = (0..2 * POLL_COUNT).map(start_poll).collect();
    // These requests follow the polls through each node and its reader.
    for node_name in [EAST_1, EAST_2] {
        wait_until("the node serves the feed", || consumer.clone().read_page(node_name, 2).is_some());
    }
    for (count, initial_count) in count_descriptors().into_iter().zip(initial_counts) {
        assert!(
            count < initial_count + POLL_COUNT + DESCRIPTOR_LIMIT as usize / 4,
            "count={count}, initial_count={initial_count}"
        );
    }
    // At least one of the nodes passes its landing to a peer. Only the last one has an event, which ends the polls.
    for (node_name, is_dry_run) in [(EAST_1, true), (EAST_2, true), (EAST_1, false)] {
        let request =
            json!({"target": MAIN, "source_oid": source_oid, "method": "squash", "dry_run": is_dry_run});
        wait_until("the landing succeeds", || {
            let response = remote.call_api(node_name, "POST", "/merges", &request);
            assert!(!response.text.contains("peer connections"), "{}", response.text);
            response.status < 300
        });
    }
    for poll in polls {
        assert_contains(&BufReader::new(poll).lines().next().unwrap().unwrap(), "200 OK");
    }
}

#[test]
fn command_stops_at_the_end_of_a_busy_feed() {
    let (cluster, is_finished) = (TestCluster::get_shared(), AtomicBool::new(false));
    let remote = cluster.create_remote();
    let (consumer, oid) = (Consumer::for_remote(&remote), create_main(&remote));
    let page = consumer.send_request(FAR_1, 0).expect_json(200);
    assert_eq!((&page["events"][0]["oid"], &page["is_end"]), (&json!(oid), &json!(true)));
    let mut command =
        cluster.create_admin_command(&format!("events {} --cursor={}", remote.name, consumer.cursor));
    let output = thread::scope(|scope| {
        scope.spawn(|| {
            for index in (0..20_000).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                remote.update_refs(EAST_1, &[(&format!("{TOPIC}{index}"), None, Some(&oid))]);
            }
            assert!(is_finished.load(Ordering::Relaxed), "the command has outlasted 20,000 updates");
        });
        let output = command.output();
        is_finished.store(true, Ordering::Relaxed);
        output.unwrap()
    });
    assert!(output.status.success(), "{output:?}");
    assert_contains(&String::from_utf8_lossy(&output.stdout), &format!("{MAIN} {oid}"));
}

#[test]
fn follower_waits_only_in_the_requests_that_it_retries() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mut command = create_command(&["events", "--follow", "--cursor=first", "--url", &url]);
    let mut child = command.env("REFQUORUM_TOKEN", "token").spawn().unwrap();
    let request_lines = [(); 2].map(|()| {
        let (mut socket, body) =
            (listener.accept().unwrap().0, r#"{"events":[],"next_cursor":"next","is_end":true}"#);
        let lines = BufReader::new(&socket).lines().map(Result::unwrap);
        let request_line = Vec::from_iter(lines.take_while(|line| !line.is_empty())).swap_remove(0);
        write!(
            socket,
            "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        )
        .unwrap();
        request_line
    });
    child.kill().and_then(|()| child.wait()).unwrap();
    assert_contains(&request_lines[0], "cursor=first&wait_seconds=0 ");
    assert_contains(&request_lines[1], "cursor=next&wait_seconds=20 ");
}
