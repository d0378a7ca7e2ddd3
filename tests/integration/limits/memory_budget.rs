//! No client load takes a node's memory far beyond `memory_budget`, and small requests continue beside large ones.

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use refquorum_git::delta::create_delta;
use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_git::{ObjectKind, PackWriter, hash_object};
use refquorum_types::ObjectId;

use crate::harness::memory::run_with_memory_cap;
use crate::harness::pack::*;
use crate::harness::*;
use crate::snapshot_clones::SMALL_SNAPSHOT_CACHE;

const MIB: u64 = 1 << 20;

/// Sends the request of a clone, reads about 1 MiB per `read_interval`, and returns the start and the end of the response.
fn request_clone(
    remote: &Remote,
    node_name: &str,
    oid: &str,
    capabilities: &str,
    deepen_line: &str,
    read_interval: Duration,
) -> String {
    let want = format!("want {oid} side-band-64k {capabilities}\n");
    let body = format!("{:04x}{want}{deepen_line}00000009done\n", want.len() + 4);
    let headers = format!("Content-Length: {}", body.len());
    let mut socket = remote.send_raw_request(node_name, "POST", "git-upload-pack", &headers);
    socket.write_all(body.as_bytes()).unwrap();
    let mut response = Vec::new();
    while (&socket).take(MIB).read_to_end(&mut response).unwrap() > 0 {
        // Any number of keepalive packets precedes the pack.
        if let Some(pack_offset) = response.windows(4).position(|bytes| bytes == b"PACK")
            && response.len() > pack_offset + 2000
        {
            response.drain(pack_offset + 1000..response.len() - 1000);
        }
        std::thread::sleep(read_interval);
    }
    String::from_utf8_lossy(&response).into()
}

fn is_complete_pack(response: &str) -> bool {
    response.contains("PACK") && (response.ends_with("0000") || response.ends_with("0000\r\n0\r\n\r\n"))
}

fn wait_until_released(cluster: &TestCluster, node_name: &str) {
    wait_until("all reservations are released", || {
        let metrics = cluster.send_request(node_name, "GET", "/metrics", &[], &[]).unwrap().text;
        metrics.contains("refquorum_http_reserved_bytes{budget=\"request_memory\"} 0\n")
    });
}

/// Adds 40 nested trees of 15 MB as deltas. All files of each have `content`.
fn add_nested_trees(pack: &mut PackWriter, content: &[u8]) -> ObjectId {
    let oid = add_object(pack, ObjectKind::Blob, content);
    let names: Vec<_> = (0..440_000).map(|index| format!("{index:06}")).collect();
    let mut entries: Vec<_> =
        names.iter().map(|name| TreeEntry { mode: FileMode::FILE, name: name.as_bytes(), oid }).collect();
    let files = encode_tree(&mut entries);
    let base = add_object(pack, ObjectKind::Tree, &files);
    (1..40).fold(base, |subtree, _| {
        let data = [&files[..], b"40000 z\0", subtree.as_slice()].concat();
        pack.add_ref_delta(&base, &create_delta(&files, &data));
        hash_object(FORMAT, ObjectKind::Tree, &data).unwrap()
    })
}

#[test]
fn serves_nested_large_trees_within_the_budget() {
    let cluster = TestCluster::start_private(&["--set=limits.memory_budget=512MiB"]);
    let remote = cluster.create_remote();
    run_with_memory_cap(&cluster, 512 * MIB, || {
        let mut parent = None;
        for content in [b"old", b"new"] {
            let mut pack = PackWriter::new(FORMAT);
            let tree = add_nested_trees(&mut pack, content);
            let (oid, report) = push_tree(&remote, pack, tree, parent.as_deref());
            assert_contains(&report, "ok refs/heads/main");
            let response = request_clone(&remote, WEST_1, &oid, "ofs-delta", "", Duration::ZERO);
            assert!(is_complete_pack(&response), "{response:?}");
            parent = Some(oid);
        }
        remote.wait_until_converged(EAST_1);
    });
    NODES.iter().for_each(|node_name| wait_until_released(&cluster, node_name));
}

#[test]
fn rejects_a_push_that_exceeds_the_whole_budget() {
    let cluster = TestCluster::start_private(&["--set=limits.memory_budget=64MiB"]);
    let (remote, mut pack) = (cluster.create_remote(), PackWriter::new(FORMAT));
    let tree = add_nested_trees(&mut pack, b"");
    assert_contains(&push_tree(&remote, pack, tree, None).1, "exceeds the limit memory_budget=67108864");
    remote.assert_refs(&[]);
}

/// Five depth-1 clones of 300,000 files start per second, and each client reads for 15 s.
/// Returns how many of the 75 are refused.
fn run_slow_clones(capabilities: &str) -> usize {
    let cluster = TestCluster::start_private(&["--set=limits.memory_budget=512MiB", SMALL_SNAPSHOT_CACHE]);
    let (remote, mut pack) = (cluster.create_remote(), PackWriter::new(FORMAT));
    pack.set_compression_level(0);
    let mut add_directory = |_| {
        let add_file = |_| add_object(&mut pack, ObjectKind::Blob, &generate_random_bytes(64));
        let blobs: Vec<_> = (0..300).map(add_file).collect();
        add_tree(&mut pack, FileMode::FILE, blobs)
    };
    let directories: Vec<_> = (0..1000).map(&mut add_directory).collect();
    let root = add_tree(&mut pack, FileMode::TREE, directories);
    let (oid, report) = push_tree(&remote, pack, root, None);
    assert_contains(&report, "ok refs/heads/main");
    remote.wait_until_converged(EAST_1);
    let (local, other, url) =
        (GitRepository::create_empty(), GitRepository::create_empty(), remote.get_url(WEST_1));
    let mut refusal_count = 0;
    // The clones also fill the caches of objects, locations and index blocks.
    run_with_memory_cap(&cluster, (512 + 384) * MIB, || {
        let responses: Vec<_> = std::thread::scope(|scope| {
            let (remote, oid, start_time) = (&remote, &oid, Instant::now());
            let start_clone = |index: u32| {
                scope.spawn(move || {
                    std::thread::sleep(index * Duration::from_millis(200));
                    request_clone(
                        remote,
                        WEST_1,
                        oid,
                        capabilities,
                        "000ddeepen 1\n",
                        Duration::from_millis(450),
                    )
                })
            };
            let clones: Vec<_> = (0..75).map(start_clone).collect();
            while start_time.elapsed() < Duration::from_secs(15) {
                local.commit_file("file", generate_random_bytes(1000));
                local.run_git(&["push", &url, "main:small"]);
                other.run_git(&["fetch", &url, "small:small"]);
                remote.send_get(WEST_1, "/files/000001/000002").expect_status(200);
            }
            clones.into_iter().map(|clone| clone.join().unwrap()).collect()
        });
        let (packs, refusals): (Vec<_>, Vec<_>) =
            responses.iter().partition(|response| is_complete_pack(response));
        println!("pack_count={}, refusal_count={}", packs.len(), refusals.len());
        refusals
            .iter()
            .for_each(|response| assert_contains(response, "overloaded: other requests use memory_budget="));
        assert!(packs.len() >= 4);
        refusal_count = refusals.len();
        wait_until_released(&cluster, WEST_1);
        assert_eq!(GitRepository::clone_remote(&["--bare", "--depth=1", &url]).resolve_revision("main"), oid);
    });
    refusal_count
}

/// Without `ofs-delta`, no clone can use a snapshot, so each lists all objects.
#[test]
fn serves_small_requests_beside_more_clones_than_fit() {
    assert!(run_slow_clones("no-progress") > 0);
}

#[test]
fn serves_all_clones_that_share_a_snapshot() {
    assert_eq!(run_slow_clones("ofs-delta"), 0);
}
