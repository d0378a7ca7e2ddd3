//! The descriptors, memory and time of one request are bounded, and leave room for the other requests.

use std::io::{BufRead, BufReader, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use refquorum_git::object::FileMode;
use refquorum_git::{ObjectKind, PackWriter};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};

use crate::disks::read_counter;
use crate::harness::pack::{FORMAT, add_commit, add_object, add_tree};
use crate::harness::*;

#[test]
fn refuses_uploads_beyond_an_eighth_of_the_descriptor_limit() {
    const DESCRIPTOR_LIMIT: u64 = 800;
    let cluster = TestCluster::start_private(&[]);
    let (remote, mut pack, pid) =
        (cluster.create_remote(), PackWriter::new(FORMAT), cluster.get_node(EAST_1).pid.unwrap());
    let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT), maximum: Some(DESCRIPTOR_LIMIT) };
    prlimit(Pid::from_raw(pid.cast_signed()), Resource::Nofile, limit).unwrap();
    let blob = add_object(&mut pack, ObjectKind::Blob, &generate_random_bytes(140 << 10));
    let tree = add_tree(&mut pack, FileMode::FILE, [blob]);
    let (oid, pack) = (add_commit(&mut pack, tree, None), pack.finish_pack().unwrap());
    let body = build_creation("refs/heads/other", &oid, &pack);
    let uploads: Vec<_> = (0..DESCRIPTOR_LIMIT / 8).map(|_| remote.start_upload(EAST_1, &body)).collect();
    wait_until("each upload has a file", || {
        read_counter(&cluster, EAST_1, "{budget=\"spool_files\"}")
            == (uploads.len() * (pack.len() - 1)) as u64
    });
    let send_push = || remote.send_raw_push(EAST_1, "", &[(MAIN, None, Some(&oid))], &pack);
    assert_contains(&send_push(), "overloaded");
    drop(uploads);
    wait_until("the push is accepted", || send_push().contains("ok refs/heads/main"));
}

#[test]
fn charges_an_unread_report_and_does_not_repeat_a_long_reason() {
    const COMMAND_COUNT: usize = 100_000;
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    let deep_name = format!("refs/heads{}\0report-status", format!("/{}", "a".repeat(29)).repeat(33));
    let names = [deep_name].into_iter().chain((1..COMMAND_COUNT).map(|index| format!("refs/heads/{index}")));
    let format_command =
        |name: String| format!("{:04x}{} {} {name}", 86 + name.len(), "1".repeat(40), "0".repeat(40));
    let body = names.map(format_command).collect::<String>() + "0000";
    let mut socket = remote.send_raw_request(
        EAST_1,
        "POST",
        "git-receive-pack",
        &format!("Content-Length: {}", body.len()),
    );
    socket.write_all(body.as_bytes()).unwrap();
    let mut lines = BufReader::new(socket).lines().map(Result::unwrap);
    assert_contains(&lines.find(|line| line.contains("ng refs/")).unwrap(), "max_ref_name_depth");
    let reserved_size = read_counter(&cluster, EAST_1, "{budget=\"request_memory\"}") as usize;
    let report_size: usize = lines.map(|line| line.len()).sum();
    assert!(
        report_size < 200 * COMMAND_COUNT && report_size <= reserved_size,
        "report_size={report_size}, reserved_size={reserved_size}"
    );
}

/// A search of the directory for each old mode would exceed the timeout of the request.
#[test]
fn rewrites_a_large_directory_without_modes() {
    const FILE_COUNT: usize = 200_000;
    let cluster = TestCluster::start_private(&[]);
    let (remote, mut pack) = (cluster.create_remote(), PackWriter::new(FORMAT));
    let [old_blob, new_blob] =
        [b"old", b"new"].map(|content| add_object(&mut pack, ObjectKind::Blob, content));
    let expected_tree =
        add_tree(&mut PackWriter::new(FORMAT), FileMode::EXECUTABLE, vec![new_blob; FILE_COUNT]);
    let tree = add_tree(&mut pack, FileMode::EXECUTABLE, vec![old_blob; FILE_COUNT]);
    let (old_oid, _) = pack::push_tree(&remote, pack, tree, None);
    let changes: Value =
        (0..FILE_COUNT).map(|index| json!({"path": format!("{index:06}"), "content": "new"})).collect();
    let author = json!({"name": "A", "email": "a@example.com"});
    let request =
        json!({"ref": MAIN, "old_oid": old_oid, "message": "Rewrite", "author": author, "changes": changes});
    assert_eq!(
        remote.call_api(EAST_1, "POST", "/commits", &request).expect_json(201)["tree"],
        expected_tree.to_string()
    );
}

#[test]
fn advertises_many_refs_for_a_push_beside_as_many_downloads_as_fit() {
    // With a smaller budget, a download is a large task from its start, and waits before it reaches the limit.
    let cluster = TestCluster::start_private(&["--set=limits.memory_budget=320MiB"]);
    let (remote, mut pack) = (cluster.create_remote(), PackWriter::new(FORMAT));
    let blob = add_object(&mut pack, ObjectKind::Blob, &generate_random_bytes(20 << 20));
    let tree = add_tree(&mut pack, FileMode::FILE, [blob]);
    let (oid, _) = pack::push_tree(&remote, pack, tree, None);
    let names: Vec<_> = (0..6000).map(|index| format!("refs/heads/{index:0200}")).collect();
    let updates: Vec<_> = names.iter().map(|name| (name.as_str(), None, Some(oid.as_str()))).collect();
    remote.update_refs(EAST_1, &updates).expect_status(200);
    let start_download = || {
        let (mut socket, mut status_line) = (cluster.connect_socket(EAST_1), [0; 12]);
        let headers = format!("Host: test\r\nAuthorization: Bearer {}", remote.token);
        write!(socket, "GET /api/v1/repos/{}/files/000000 HTTP/1.1\r\n{headers}\r\n\r\n", remote.name)
            .unwrap();
        std::io::Read::read_exact(&mut socket, &mut status_line).unwrap();
        status_line.ends_with(b"200").then_some(socket)
    };
    let _downloads: Vec<_> = std::iter::from_fn(start_download).take(200).collect();
    // Compressed, the advertisement would be too small for the limit on large reads.
    let headers = [("Accept-Encoding", "identity")];
    let response =
        remote.send_git_request(EAST_1, "info/refs?service=git-receive-pack", &headers, &[]).unwrap();
    assert!(response.expect_status(200).text.contains(names.last().unwrap()));
}

#[test]
fn bounds_the_error_and_charges_the_parser_for_a_large_json_body() {
    let cluster = TestCluster::start_private(&["--set=limits.memory_budget=256MiB"]);
    let remote = cluster.create_remote();
    let send_lookup = |request: Value| remote.call_api(EAST_1, "POST", "/ref-lookups", &request);
    let text = "\x7f".repeat(1 << 20);
    for request in [json!({"names": text}), json!({"names": [text]}), json!({&text: 1})] {
        let size = send_lookup(request).expect_status(422).text.len();
        assert!(size < 64 << 10, "size={size}");
    }
    // Four times the size of each body fits into the budget, but its parsed form or its error does not.
    for names in [json!(text.repeat(24)), json!(vec![""; 5 << 20])] {
        assert_contains(&send_lookup(json!({"names": names})).expect_status(422).text, "memory_budget");
    }
}

#[test]
fn lands_beside_consumers_that_read_the_event_logs_individually() {
    const DESCRIPTOR_LIMIT: u64 = 640;
    const CONSUMER_COUNT: usize = 100;
    let cluster = TestCluster::start_private(&[]);
    let (remote, local, is_finished) =
        (cluster.create_remote(), GitRepository::create_empty(), AtomicBool::new(false));
    local.commit_file("file", "text");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let page = remote.call_api(WEST_1, "GET", "/events", &Value::Null).expect_json(200);
    let path = format!("/events?cursor={}", page["next_cursor"].as_str().unwrap());
    let source_oid = local.commit_file("file", "new text");
    local.run_git(&["push", &remote.get_url(WEST_1), "HEAD:refs/heads/task"]);
    // The cache of a feed that starts after this delay lacks the cursor's position.
    std::thread::sleep(Duration::from_secs(1));
    let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT), maximum: Some(DESCRIPTOR_LIMIT) };
    let pid = cluster.get_node(FAR_1).pid.unwrap();
    prlimit(Pid::from_raw(pid.cast_signed()), Resource::Nofile, limit).unwrap();
    let request = json!({"target": MAIN, "source_oid": source_oid, "dry_run": true});
    let responses = std::thread::scope(|scope| {
        for _ in 0..CONSUMER_COUNT {
            scope.spawn(|| {
                while !is_finished.load(Ordering::Relaxed) {
                    remote.call_api(FAR_1, "GET", &path, &Value::Null);
                }
            });
        }
        // The far replica passes each landing to another one.
        let landings = scope
            .spawn(|| Vec::from_iter((0..50).map(|_| remote.call_api(FAR_1, "POST", "/merges", &request))));
        let responses = landings.join();
        is_finished.store(true, Ordering::Relaxed);
        responses.unwrap()
    });
    responses
        .iter()
        .for_each(|response| assert!(!response.text.contains("peer connections"), "{}", response.text));
    wait_until("the landing succeeds", || remote.call_api(FAR_1, "POST", "/merges", &request).status == 200);
}
