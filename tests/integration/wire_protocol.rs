//! The rules of the smart HTTP protocol that an ordinary `git` command does not exercise or check.

use std::io::{Read, Write};

use refquorum_git::pack::{EntryType, inflate_bytes, read_entry_header, read_pack_header};
use refquorum_types::ObjectFormat;

use crate::harness::*;

/// Encodes the `|`-separated lines as packets without an LF. Four digits stand for themselves.
fn encode_packets(lines: &str) -> String {
    let is_special = |line: &str| line.len() == 4 && line.starts_with("000");
    let encode_line =
        |line| if is_special(line) { line.into() } else { format!("{:04x}{line}", line.len() + 4) };
    lines.split('|').map(encode_line).collect()
}

/// Sends a GET if `body` is empty.
fn call_service(remote: &Remote, suffix: &str, version: u8, body: &[u8]) -> Response {
    remote.send_git_request(WEST_1, suffix, &[("Git-Protocol", &format!("version={version}"))], body).unwrap()
}

fn send_fetch(remote: &Remote, version: u8, lines: &str) -> String {
    call_service(remote, "git-upload-pack", version, encode_packets(lines).as_bytes()).expect_status(200).text
}

fn read_advertisement(remote: &Remote, service: &str, version: u8) -> String {
    let response =
        call_service(remote, &format!("info/refs?service={service}"), version, b"").expect_status(200);
    assert_eq!(response.headers["Content-Type"], format!("application/x-{service}-advertisement"));
    assert_contains(response.headers["Cache-Control"].to_str().unwrap(), "no-cache");
    response.text
}

#[test]
fn advertises_empty_and_unborn_repositories() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    for (service, version) in [("git-upload-pack", 0), ("git-upload-pack", 1), ("git-receive-pack", 2)] {
        let text = read_advertisement(&remote, service, version);
        assert!(text.starts_with(&encode_packets(&format!("# service={service}\n|0000"))), "{text}");
        assert_contains(&text, &format!("{} capabilities^{{}}\0", "0".repeat(40)));
    }
    let oid = local.commit_file("file", "1");
    local.run_git(&["tag", "-m", "Inner", "inner"]);
    local.run_git(&["tag", "-m", "Outer", "outer", "inner"]);
    local.run_git(&["push", &remote.get_url(EAST_1), "main:refs/heads/other", "outer"]);
    let text = read_advertisement(&remote, "git-upload-pack", 0);
    assert!(!text.contains("HEAD") && text.ends_with(&format!("{oid} refs/tags/outer^{{}}\n0000")), "{text}");
    assert!(!read_advertisement(&remote, "git-receive-pack", 0).contains("^{}"));
    let list_refs = |arguments| send_fetch(&remote, 2, &format!("command=ls-refs|0001|{arguments}|0000"));
    assert_contains(&list_refs("symrefs|unborn"), "unborn HEAD symref-target:refs/heads/main\n");
    assert!(!list_refs("symrefs").contains("HEAD") && !list_refs("symrefs").contains("peeled:"));
    assert_contains(&list_refs("peel|ref-prefix refs/tags/o"), &format!("refs/tags/outer peeled:{oid}\n"));

    let absent =
        call_service(&cluster.open_remote("tests/absent"), "info/refs?service=git-upload-pack", 2, b"");
    let content_type = absent.expect_status(404).headers["Content-Type"].clone();
    assert!(content_type.to_str().unwrap().starts_with("text/plain"), "{content_type:?}");
}

#[test]
fn answers_fetches_that_git_does_not_send() {
    let cluster = TestCluster::get_shared();
    let [(remote, local), (other_remote, other)] =
        [(); 2].map(|()| (cluster.create_remote(), GitRepository::create_empty()));
    let other_oid = other.commit_file("other", "1");
    other.run_git(&["push", &other_remote.get_url(WEST_1), "main"]);
    let (oid, deleted_oid) = (local.commit_file("file", "1"), local.commit_file("file", "2"));
    local.run_git(&["push", &remote.get_url(EAST_1), "main~1:refs/heads/main", "main:refs/heads/deleted"]);
    local.run_git(&["push", &remote.get_url(EAST_1), ":deleted"]);
    let three_objects = "PACK\0\0\0\x02\0\0\0\x03";
    let cases = [
        (0, format!("want {oid}  ofs-delta |want {oid}|shallow {other_oid}|0000|done"), three_objects),
        (0, format!("want {deleted_oid}|0000|have {other_oid}|have {oid}|done"), three_objects),
        (2, format!("command=fetch|0001|want {deleted_oid}|have {oid}|done|0000"), three_objects),
        (2, format!("command=fetch|0001|want {other_oid}|done|0000"), "ERR upload-pack: not our ref"),
        (2, "command=fetch|0001|want-ref HEAD|done|0000".into(), "ERR invalid request"),
        (0, format!("want {other_oid}|0000|done"), "ERR upload-pack: not our ref"),
        (0, format!("want {oid}|0003|done"), "ERR "),
        (2, format!("command=fetch|0001|want {oid}|0002"), "ERR "),
    ];
    for (version, request, expected) in cases {
        let response = send_fetch(&remote, version, &request);
        assert!(response.contains(expected), "request={request}, response={response:?}");
    }
}

#[test]
fn clones_while_branches_are_deleted() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("file", "1");
    let format_commit =
        |index| format!("commit refs/heads/b{index}\ncommitter T <t> {index} +0000\ndata 0\n");
    local.run_git_with_input(&["fast-import"], (0..300).map(format_commit).collect::<String>().as_bytes());
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    std::thread::scope(|scope| {
        let deleter = scope.spawn(|| {
            for (name, oid) in local.list_refs().iter().filter(|(name, _)| *name != MAIN) {
                remote.update_refs(EAST_1, &[(name, Some(oid), None)]).expect_status(200);
            }
        });
        for options in [&["--mirror"][..], &["--depth=1", "--no-single-branch"]].into_iter().cycle() {
            GitRepository::clone_remote(&[options, &[&remote.get_url(FAR_1)]].concat()).check_objects();
            if deleter.is_finished() {
                break;
            }
        }
    });
}

#[test]
fn sends_a_deleted_branch_through_a_node_that_missed_it() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let main_oid = local.commit_file("base", "base");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    remote.wait_until_converged(EAST_1);
    cluster.kill_nodes(&[WEST_1]);
    let listed_oid = local.commit_file("file", "listed");
    for refspec in ["main:refs/heads/deleted", ":refs/heads/deleted"] {
        local.run_git(&["push", &remote.get_url(EAST_1), refspec]);
    }
    cluster.restart_nodes(&[WEST_1]);
    remote.wait_until_converged(EAST_1);

    let lines = format!("command=fetch|0001|want {main_oid}|want {listed_oid}|done|0000");
    let text = send_fetch(&remote, 2, &lines);
    // Two commits with a tree and a blob each.
    assert!(text.contains("PACK\0\0\0\x02\0\0\0\x06"), "the pack lacks {listed_oid}: {text:?}");
}

#[test]
fn sends_only_the_requested_kinds_of_deltas() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(3000));
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    for (capability, expected) in [(" ofs-delta", true), ("", false)] {
        let body = encode_packets(&format!("want {}{capability}|0000|done", local.resolve_revision("main")));
        let (mut socket, mut response) = (cluster.connect_socket(WEST_1), Vec::new());
        // HTTP/1.0 has no chunked encoding, and without a side-band the pack has no framing.
        let (name, token, length) = (&remote.name, &remote.token, body.len());
        let head = format!("POST /{name}.git/git-upload-pack HTTP/1.0\r\nAuthorization: Bearer {token}");
        write!(socket, "{head}\r\nContent-Length: {length}\r\n\r\n{body}").unwrap();
        socket.read_to_end(&mut response).unwrap();
        let mut pack = &response[response.windows(8).position(|bytes| bytes == b"NAK\nPACK").unwrap() + 4..];
        GitRepository::create_empty().run_git_with_input(&["index-pack", "--stdin", "--strict"], pack);
        let mut has_offset_delta = false;
        for _ in 0..read_pack_header(&mut pack).unwrap() {
            let (entry_type, size) = read_entry_header(&mut pack, ObjectFormat::Sha1).unwrap();
            has_offset_delta |= matches!(entry_type, EntryType::OffsetDelta { .. });
            pack = &pack[inflate_bytes(pack, size).unwrap().1..];
        }
        assert_eq!(has_offset_delta, expected, "capability={capability:?}");
    }
}

#[test]
fn answers_pushes_that_git_does_not_send() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (old_oid, oid) = (local.commit_file("file", "1"), local.commit_file("file", "2"));
    // One byte per chunk, and a ref name that looks like the start of the pack.
    let mut socket =
        remote.send_raw_request(WEST_1, "POST", "git-receive-pack", "Transfer-Encoding: chunked");
    for byte in build_creation("refs/heads/PACK", &oid, &local.create_pack(&[&oid])) {
        socket.write_all(&[b'1', b'\r', b'\n', byte, b'\r', b'\n']).unwrap();
    }
    socket.write_all(b"0\r\n\r\n").unwrap();
    assert_contains(&std::io::read_to_string(socket).unwrap(), "ok refs/heads/PACK");

    // The new oid is no ref's value, and the pack has no objects.
    let (empty_pack, zero_oid) = (local.create_pack(&[]), "0".repeat(40));
    let push_creation = |name: &[u8], capabilities: &str| {
        let command =
            [format!("{zero_oid} {old_oid} ").as_bytes(), name, b"\0", capabilities.as_bytes()].concat();
        let body = [format!("{:04x}", command.len() + 4).as_bytes(), &command, b"0000", &empty_pack].concat();
        call_service(&remote, "git-receive-pack", 0, &body).expect_status(200).text
    };
    assert_eq!(push_creation(b"refs/notes/commits", ""), "");
    let expected = encode_packets("unpack ok\n|ok refs/pull/1/head\n|0000");
    assert_eq!(push_creation(b"refs/pull/1/head", " report-status-v2 \n"), expected);
    assert_contains(&push_creation(b"refs/heads/pack", "report-status"), "ok refs/heads/pack");
    assert_contains(&push_creation(b"refs/heads/caf\xe9", "report-status"), "not valid UTF-8");
    assert_contains(&push_creation(b"refs/.receipts/0", "report-status"), "invalid ref name");

    // One incomplete command fails an atomic push, and only itself otherwise.
    let missing_oid = "1".repeat(40);
    let updates = [("refs/heads/a", None, Some(&*oid)), ("refs/heads/b", None, Some(&*missing_oid))];
    assert_contains(&remote.send_raw_push(EAST_1, "atomic", &updates, &empty_pack), "ng refs/heads/a ");
    assert_contains(&remote.send_raw_push(EAST_1, "", &updates, &empty_pack), "ok refs/heads/a");
    let listed_names: Vec<_> = remote.list_refs(FAR_1).into_keys().collect();
    let expected = ["heads/PACK", "heads/a", "heads/pack", "notes/commits", "pull/1/head"];
    assert_eq!(listed_names, expected.map(|name| format!("refs/{name}")));
}

#[test]
fn keeps_a_ref_and_its_directory_apart() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (oid, url) = (local.commit_file("file", "1"), remote.get_url(EAST_1));
    local.run_git(&["push", &url, "main"]);
    local.run_failing_git(&["push", "--atomic", &url, "main:refs/heads/a", "main:refs/heads/a/b"]);
    remote.assert_refs(&[(MAIN, &oid)]);
    let create_ref = |node_name, name| remote.update_refs(node_name, &[(name, None, Some(&oid))]).status;
    let statuses = std::thread::scope(|scope| {
        let thread = scope.spawn(|| create_ref(WEST_1, "refs/heads/a"));
        [create_ref(EAST_1, "refs/heads/a/b"), thread.join().unwrap()]
    });
    let (winner, loser) = match statuses {
        [200, 409] => ("refs/heads/a/b", "refs/heads/a"),
        [409, 200] => ("refs/heads/a", "refs/heads/a/b"),
        _ => panic!("statuses={statuses:?}"),
    };
    local.run_git(&["push", "--atomic", &url, &format!(":{winner}"), &format!("main:{loser}")]);
    remote.assert_refs(&[(MAIN, &oid), (loser, &oid)]);
}
