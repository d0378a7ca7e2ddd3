//! The memory and time of reads of a tree with exponentially many paths.

use std::io::Write;
use std::time::{Duration, Instant};

use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_git::{ObjectKind, PackWriter};
use refquorum_types::ObjectId;

use super::{get_text, list_all_pages};
use crate::disks::read_counter;
use crate::harness::pack::{FORMAT, add_object, add_tree, push_tree};
use crate::harness::*;

pub const MAX_CANCELLATION_DELAY: Duration = Duration::from_secs(10);

/// Pushes a tree whose archive takes far longer than [`MAX_CANCELLATION_DELAY`] to reach `max_traversal_cost`.
pub fn push_slow_tree(remote: &Remote) -> ObjectId {
    let mut pack = PackWriter::new(FORMAT);
    let blob = add_object(&mut pack, ObjectKind::Blob, b"a");
    let leaf = add_tree(&mut pack, FileMode::FILE, [blob; 16]);
    let files = (0..8).fold(leaf, |tree, _| add_tree(&mut pack, FileMode::TREE, [tree; 16]));
    let attributes = add_object(&mut pack, ObjectKind::Blob, &b"*?x* eol\n".repeat(1000));
    let mut entries = [
        TreeEntry { mode: FileMode::FILE, name: b".gitattributes", oid: attributes },
        TreeEntry { mode: FileMode::TREE, name: b"files", oid: files },
    ];
    let tree = add_object(&mut pack, ObjectKind::Tree, &encode_tree(&mut entries));
    assert_contains(&push_tree(remote, pack, tree, None).1, "ok refs/heads/main");
    tree
}

#[test]
fn a_long_traversal_is_paged_or_rejected_or_ends_with_its_connection() {
    let cluster =
        TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--set=limits.memory_budget=320MiB"]);
    let (remote, mut pack) = (cluster.create_remote(), PackWriter::new(FORMAT));
    let (blob, empty_tree) =
        (add_object(&mut pack, ObjectKind::Blob, b"a"), add_tree(&mut pack, FileMode::FILE, []));
    let file_tree = add_tree(&mut pack, FileMode::FILE, [blob]);
    let [many_files, many_directories] = [file_tree, empty_tree]
        .map(|leaf| (0..12).fold(leaf, |tree, _| add_tree(&mut pack, FileMode::TREE, [tree; 16])));
    // With these patterns, an archive takes far longer than `MAX_CANCELLATION_DELAY` to reach `max_traversal_cost`.
    let attributes = add_object(&mut pack, ObjectKind::Blob, &b"*?x* eol\n".repeat(1000));
    let mut entries = [
        TreeEntry { mode: FileMode::FILE, name: b".gitattributes", oid: attributes },
        TreeEntry { mode: FileMode::TREE, name: b"directories", oid: many_directories },
    ];
    let slow_tree = add_object(&mut pack, ObjectKind::Tree, &encode_tree(&mut entries));
    let root = add_tree(&mut pack, FileMode::TREE, [many_files, slow_tree]);
    assert_contains(&push_tree(&remote, pack, root, None).1, "ok refs/heads/main");

    for route in
        [format!("/compare?base={empty_tree}&head={many_directories}"), "/trees?recursive=true".into()]
    {
        assert!(remote.send_get(WEST_1, &route).expect_json(200)["next_cursor"].is_string(), "route={route}");
    }
    let response =
        remote.send_get(WEST_1, &format!("/compare?base={empty_tree}&head={many_files}&renames=true"));
    assert_contains(&response.expect_status(422).text, "memory_budget");

    // One of these nodes proxies the request.
    let node_names = [EAST_1, EAST_2, "east-3"];
    let count_reserved_bytes = || {
        let read_size = |name| read_counter(&cluster, name, "{budget=\"request_memory\"}");
        NODES.into_iter().chain(["east-3"]).map(read_size).sum::<u64>()
    };
    for node_name in node_names {
        let mut socket = cluster.connect_socket(node_name);
        let headers = format!("Host: test\r\nAuthorization: Bearer {}", remote.token);
        write!(
            socket,
            "GET /api/v1/repos/{}/archive?revision={slow_tree} HTTP/1.1\r\n{headers}\r\n\r\n",
            remote.name
        )
        .unwrap();
        wait_until("the traversal has reserved memory", || count_reserved_bytes() > 0);
        drop(socket);
        let start_time = Instant::now();
        wait_until("the traversal has ended", || count_reserved_bytes() == 0);
        assert!(start_time.elapsed() < MAX_CANCELLATION_DELAY, "elapsed={:?}", start_time.elapsed());
    }
}

#[test]
fn limits_the_cost_of_a_traversal_of_repeated_trees() {
    let cluster = TestCluster::get_shared();
    let (remote, mut pack) = (cluster.create_remote(), PackWriter::new(FORMAT));
    let (blob, empty_tree) =
        (add_object(&mut pack, ObjectKind::Blob, b"a"), add_tree(&mut pack, FileMode::FILE, []));
    let file_tree = add_tree(&mut pack, FileMode::FILE, [blob]);
    let many_directories =
        (0..12).fold(empty_tree, |tree, _| add_tree(&mut pack, FileMode::TREE, [tree; 16]));
    // Paths of 50 KB reach the limit after few visits.
    let long_paths = (0..200).fold(many_directories, |oid, _| {
        let entry = TreeEntry { mode: FileMode::TREE, name: &[b'n'; 250], oid };
        add_object(&mut pack, ObjectKind::Tree, &encode_tree(&mut [entry]))
    });
    let head = add_tree(&mut pack, FileMode::TREE, [file_tree, long_paths]);
    // Each of the 1,000 changed files is in a pair of trees of 136 KB.
    let [old_tree, new_tree] = [2000, 2001].map(|file_count| {
        let directory = add_tree(&mut pack, FileMode::FILE, vec![blob; file_count]);
        add_tree(&mut pack, FileMode::TREE, [directory; 1000])
    });
    let root = add_tree(&mut pack, FileMode::TREE, [head, old_tree, new_tree]);
    assert_contains(&push_tree(&remote, pack, root, None).1, "ok refs/heads/main");

    for route in
        [format!("/compare?base={empty_tree}&head={head}&renames=true"), format!("/archive?revision={head}")]
    {
        assert_contains(&remote.send_get(WEST_1, &route).expect_status(422).text, "max_traversal_cost");
    }
    let route = format!("/compare?base={old_tree}&head={new_tree}&limit=100000");
    assert!(remote.send_get(WEST_1, &route).expect_json(200)["next_cursor"].is_string());
    let files = list_all_pages(&remote, &route, "files");
    let paths: Vec<_> = files.iter().map(|file| get_text(&file["path"])).collect();
    assert_eq!(paths, Vec::from_iter((0..1000).map(|index| format!("{index:06}/002000"))));
}
