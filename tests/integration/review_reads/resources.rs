//! The memory and time of reads of a tree with exponentially many paths.

use std::io::Write;

use refquorum_git::object::FileMode;
use refquorum_git::{ObjectKind, PackWriter};

use crate::disks::read_counter;
use crate::harness::pack::{FORMAT, add_object, add_tree, push_tree};
use crate::harness::*;

#[test]
fn an_endless_comparison_is_paged_or_rejected_or_ends_with_its_connection() {
    let cluster =
        TestCluster::start_private(&["--sites=east=3,west=2,far=1", "--set=limits.memory_budget=320MiB"]);
    let (remote, mut pack) = (cluster.create_remote(), PackWriter::new(FORMAT));
    let (blob, empty_tree) =
        (add_object(&mut pack, ObjectKind::Blob, b"a"), add_tree(&mut pack, FileMode::FILE, []));
    let file_tree = add_tree(&mut pack, FileMode::FILE, [blob]);
    let [many_files, many_directories] = [file_tree, empty_tree]
        .map(|leaf| (0..12).fold(leaf, |tree, _| add_tree(&mut pack, FileMode::TREE, [tree; 16])));
    let file_and_directories = add_tree(&mut pack, FileMode::TREE, [file_tree, many_directories]);
    let root = add_tree(&mut pack, FileMode::TREE, [many_files, file_and_directories]);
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
        let (mut socket, query) = (
            cluster.connect_socket(node_name),
            format!("base={empty_tree}&head={file_and_directories}&renames=true"),
        );
        let headers = format!("Host: test\r\nAuthorization: Bearer {}", remote.token);
        write!(socket, "GET /api/v1/repos/{}/compare?{query} HTTP/1.1\r\n{headers}\r\n\r\n", remote.name)
            .unwrap();
        wait_until("the comparison has reserved memory", || count_reserved_bytes() > 0);
        drop(socket);
        wait_until("the comparison has ended", || count_reserved_bytes() == 0);
    }
}
