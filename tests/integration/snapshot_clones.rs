//! Depth-1 clones of a moving branch share one snapshot.

use std::io::{Read, Write};

use refquorum_git::object::FileMode;
use refquorum_git::pack::read_pack_header;
use refquorum_git::{ObjectKind, PackWriter};
use refquorum_types::ObjectId;

use crate::disk_space::{set_free_space, start_small_disk_cluster};
use crate::harness::pack::*;
use crate::harness::*;

/// A node writes no snapshot unless this much is free above its reserve, so the default would depend on the host.
pub const SMALL_SNAPSHOT_CACHE: &str = "--set=cache.clone_disk_size=512MiB";
const DIRECTORY_COUNT: usize = 300;
const FILES_PER_DIRECTORY: usize = 200;

fn add_directory(pack: &mut PackWriter) -> ObjectId {
    pack.set_compression_level(0);
    let add_file = |_| add_object(pack, ObjectKind::Blob, &generate_random_bytes(16));
    let blobs: Vec<_> = (0..FILES_PER_DIRECTORY).map(add_file).collect();
    add_tree(pack, FileMode::FILE, blobs)
}

/// Pushes `commit_count` commits to `main`, each of which replaces one directory, and returns them.
fn push_history(remote: &Remote, commit_count: usize) -> Vec<String> {
    let (mut pack, mut tips) = (PackWriter::new(FORMAT), Vec::<String>::new());
    let mut directories: Vec<_> = (0..DIRECTORY_COUNT).map(|_| add_directory(&mut pack)).collect();
    for index in 0..commit_count {
        let root = add_tree(&mut pack, FileMode::TREE, directories.clone());
        let (tip, report) = push_tree(remote, pack, root, tips.last().map(String::as_str));
        assert_contains(&report, "ok refs/heads/main");
        tips.push(tip);
        pack = PackWriter::new(FORMAT);
        directories[index] = add_directory(&mut pack);
    }
    remote.wait_until_converged(EAST_1);
    tips
}

/// The object lists of these clones would need almost three times the memory budget.
#[test]
fn serves_a_burst_of_clones_of_different_tips() {
    let cluster = TestCluster::start_private(&["--set=limits.memory_budget=512MiB", SMALL_SNAPSHOT_CACHE]);
    let remote = &cluster.create_remote();
    let check_clone = |tip: &str| {
        let body = format!("004awant {tip} side-band-64k ofs-delta\n000ddeepen 1\n00000009done\n");
        let headers = format!("Content-Length: {}", body.len());
        let (mut socket, mut response) =
            (remote.send_raw_request(WEST_1, "POST", "git-upload-pack", &headers), Vec::new());
        socket.write_all(body.as_bytes()).unwrap();
        socket.read_to_end(&mut response).unwrap();
        let response_end = response[response.len() - 200..].escape_ascii();
        assert!(response.ends_with(b"0000\r\n0\r\n\r\n"), "tip={tip}, response_end={response_end}");
        let pack_offset = response.windows(4).position(|bytes| bytes == b"PACK").unwrap();
        let object_count = read_pack_header(&mut &response[pack_offset..]).unwrap() as usize;
        assert_eq!(object_count, DIRECTORY_COUNT * (FILES_PER_DIRECTORY + 1) + 2, "tip={tip}");
    };
    let tips = push_history(remote, 20);
    std::thread::scope(|scope| {
        tips.iter().cycle().take(100).for_each(|tip| _ = scope.spawn(|| check_clone(tip)))
    });
}

#[test]
fn checks_out_a_sparse_clone_of_a_newer_tip_than_the_snapshot_has() {
    let cluster = TestCluster::start_private(&[SMALL_SNAPSHOT_CACHE]);
    let remote = cluster.create_remote();
    let (tips, url, older) =
        (push_history(&remote, 2), remote.get_url(WEST_1), GitRepository::create_empty());
    older.run_git(&["fetch", "--depth=1", &url, &tips[0]]);
    let clone = GitRepository::clone_remote(&["--depth=1", "--filter=blob:none", "--sparse", &url]);
    assert_eq!(clone.resolve_revision("HEAD"), tips[1]);
    // Only the second directory is unchanged.
    clone.run_git(&["sparse-checkout", "set", "000000", "000001"]);
    let object_count = clone.run_git(&["cat-file", "--batch-all-objects", "--batch-check"]).lines().count();
    assert_eq!(object_count, 2 + DIRECTORY_COUNT + 2 * FILES_PER_DIRECTORY);
}

fn read_snapshot_bytes(cluster: &TestCluster, node_name: &str) -> u64 {
    let metrics = cluster.send_request(node_name, "GET", "/metrics", &[], &[]).unwrap().text;
    metrics.lines().find_map(|line| line.strip_prefix("refquorum_base_pack_bytes ")).unwrap().parse().unwrap()
}

/// The reserve is 32 MiB, and the watermark 96 MiB.
#[test]
fn writes_a_snapshot_below_the_watermark_while_its_capacity_fits_above_the_reserve() {
    let cluster = start_small_disk_cluster(&["--set=cache.clone_disk_size=32MiB"]);
    let (remote, mut pack) = (cluster.create_remote(), PackWriter::new(FORMAT));
    let directories: Vec<_> = (0..25).map(|_| add_directory(&mut pack)).collect();
    let root = add_tree(&mut pack, FileMode::TREE, directories);
    assert_contains(&push_tree(&remote, pack, root, None).1, "ok refs/heads/main");
    remote.wait_until_converged(EAST_1);
    for (node_name, free_bytes, expected) in [(WEST_1, 88 << 20, true), (WEST_2, 56 << 20, false)] {
        set_free_space(&cluster, node_name, free_bytes);
        GitRepository::clone_remote(&["--bare", "--depth=1", &remote.get_url(node_name)]).check_objects();
        // The gauge includes a refused write of one batch until the next eviction.
        assert_eq!(read_snapshot_bytes(&cluster, node_name) > 128 << 10, expected, "free_bytes={free_bytes}");
    }
}
