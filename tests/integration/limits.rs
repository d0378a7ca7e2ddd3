//! Input past a limit is refused with the limit's name, and input below it needs little memory.

mod memory_budget;

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use refquorum_git::delta::DeltaEncoder;
use refquorum_git::object::FileMode;
use refquorum_git::{ObjectKind, PackWriter, hash_object};
use refquorum_types::ObjectId;
use serde_json::json;

use crate::harness::memory::run_with_memory_cap;
use crate::harness::pack::*;
use crate::harness::*;

/// The growth of a node's resident memory that a test allows.
const MAX_ADDED_MEMORY: u64 = 256_000_000;

#[test]
fn git_shows_which_limit_a_request_exceeds() {
    let cluster = TestCluster::start_private(&[
        "--set=limits.max_pack_size=200KiB",
        "--set=limits.max_object_size=100KiB",
        "--set=limits.max_object_count=10",
        "--set=limits.max_refs_per_push=2",
        "--set=limits.max_request_size=2KiB",
    ]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (url, oid) = (remote.get_url(EAST_1), local.commit_file("file", vec![b'a'; 100 << 10]));
    local.run_git(&["push", &url, "main"]);
    let assert_refused = |arguments: &str, expected: &str| {
        let arguments = arguments.replace("URL", &url);
        assert_contains(&local.run_failing_git(&arguments.split_whitespace().collect::<Vec<_>>()), expected);
        local.run_git(&["reset", "--hard", &oid]);
    };
    let format_refspecs = |count| (0..count).map(|index| format!(" main:b{index}")).collect::<String>();
    assert_refused(&format!("push URL {}", format_refspecs(3)), "max_refs_per_push=2");
    assert_refused(&format!("push URL {}", format_refspecs(30)), "max_request_size=2048");
    assert_refused(
        &format!("fetch URL {}", format_refspecs(30).replace("main:", "")),
        "max_request_size=2048",
    );
    local.commit_file("file", vec![b'b'; (100 << 10) + 1]);
    assert_refused("push URL main", "max_object_size=102400");
    local.commit_file("file", generate_random_bytes(3 << 20));
    assert_refused("push URL main", "max_pack_size=204800");
    for index in 0..4 {
        local.commit_file("file", index.to_string());
    }
    assert_refused("push URL main", "max_object_count=10");
    remote.assert_refs(&[(MAIN, &oid)]);
}

#[test]
fn refuses_bombs_in_bounded_memory() {
    let cluster = TestCluster::start_private(&["--set=limits.max_object_size=32MiB"]);
    let remote = cluster.create_remote();
    let assert_refused = |pack: PackWriter, expected: &str| {
        let (_, report) = push_tree(&remote, pack, FORMAT.to_hash_kind().empty_tree(), None);
        assert_contains(&report, "ng refs/heads/main ");
        assert_contains(&report, expected);
    };
    let create_delta_bomb = |delta_count: usize, result_size: usize| {
        let (mut pack, base_size) = (PackWriter::new(FORMAT), 64 << 10);
        let base = add_object(&mut pack, ObjectKind::Blob, &vec![0; base_size]);
        let mut delta = DeltaEncoder::new(base_size, result_size);
        (0..result_size / base_size).for_each(|_| delta.copy_range(0, base_size));
        let delta = delta.into_bytes();
        (0..delta_count).for_each(|_| _ = pack.add_ref_delta(&base, &delta));
        pack
    };
    run_with_memory_cap(&cluster, MAX_ADDED_MEMORY, || {
        assert_refused(create_delta_bomb(1, 100 << 30), "max_object_size");
        assert_refused(create_delta_bomb(200, 16 << 20), "max_expanded_size");
        for (kind, expected) in
            [(ObjectKind::Blob, "max_object_size"), (ObjectKind::Tree, "max_commit_tree_or_tag_size")]
        {
            let mut pack = PackWriter::new(FORMAT);
            pack.add_object(kind, &vec![0; 33 << 20]);
            assert_refused(pack, expected);
        }

        let mut pack = PackWriter::new(FORMAT);
        let leaf = add_tree(&mut pack, FileMode::FILE, []);
        (0..2049).fold(leaf, |tree, _| add_tree(&mut pack, FileMode::TREE, [tree]));
        assert_refused(pack, "max_tree_depth=2048");

        let mut pack = PackWriter::new(FORMAT);
        let create_oid =
            |number: u32| ObjectId::from_bytes_or_panic(&[&number.to_be_bytes()[..], &[1; 16]].concat());
        for start in (0..1_600_000).step_by(100_000) {
            add_tree(&mut pack, FileMode::FILE, (start..start + 100_000).map(create_oid));
        }
        assert_refused(pack, "max_external_link_count");

        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        let packets = format!("0034shallow {}", "1".repeat(40)).repeat(20_000);
        (0..300).for_each(|_| encoder.write_all(packets.as_bytes()).unwrap());
        let body = encoder.finish().unwrap();
        for service in ["git-upload-pack", "git-receive-pack"] {
            let response = remote.send_git_request(WEST_1, service, &[("Content-Encoding", "gzip")], &body);
            assert_contains(&response.unwrap().text, "max_request_size");
        }
    });
    remote.assert_refs(&[]);
}

/// Each tree links to the two below it, so the 1,960 levels have exponentially many paths of every length.
#[test]
fn serves_tree_bombs_built_over_several_pushes() {
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    run_with_memory_cap(&cluster, MAX_ADDED_MEMORY, || {
        let mut parent = None;
        for content in [b"old", b"new"] {
            let mut pack = PackWriter::new(FORMAT);
            let blob = add_object(&mut pack, ObjectKind::Blob, content);
            let mut trees = [add_tree(&mut pack, FileMode::FILE, [blob; 5000]); 2];
            for _ in 0..2 {
                for _ in 0..980 {
                    trees = [add_tree(&mut pack, FileMode::TREE, trees), trees[0]];
                }
                let pack = std::mem::replace(&mut pack, PackWriter::new(FORMAT));
                let (oid, report) = push_tree(&remote, pack, trees[0], parent.as_deref());
                assert_contains(&report, "ok refs/heads/main");
                parent = Some(oid);
            }
        }
        remote.wait_until_converged(EAST_1);
        // Git itself cannot traverse these trees, so the test reads the object count of the pack.
        let want = format!("0032want {}\n", parent.unwrap());
        for filter in ["", "0017filter tree:100000\n"] {
            let body = format!("{want}{filter}00000009done\n");
            let response = remote.send_git_request(FAR_1, "git-upload-pack", &[], body.as_bytes()).unwrap();
            assert!(
                response.text.starts_with("0008NAK\nPACK\0\0\0\x02\0\0\x0f\x58"),
                "filter={filter}: expected 3928 objects"
            );
        }
        let collection = remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0}));
        assert_eq!(collection.expect_json(200)["removed_object_count"], 0);
    });
}

#[test]
fn shortens_deep_delta_chains() {
    let cluster = TestCluster::get_shared();
    let (remote, mut pack, mut content) =
        (cluster.create_remote(), PackWriter::new(FORMAT), vec![b'a'; 1000]);
    let mut blobs = vec![add_object(&mut pack, ObjectKind::Blob, &content)];
    for _ in 0..5000 {
        let base = content.clone();
        content.push(b'a');
        pack.add_ref_delta(blobs.last().unwrap(), &refquorum_git::delta::create_delta(&base, &content));
        blobs.push(hash_object(FORMAT, ObjectKind::Blob, &content).unwrap());
    }
    let tree = add_tree(&mut pack, FileMode::FILE, blobs);
    assert_contains(&push_tree(&remote, pack, tree, None).1, "ok refs/heads/main");
    let clone = GitRepository::clone_remote(&["--bare", &remote.get_url(WEST_1)]);
    let mut pack_files = std::fs::read_dir(clone.get_path().join("objects/pack")).unwrap();
    let statistics = clone.run_git(&[
        "verify-pack",
        "--stat-only",
        pack_files.next().unwrap().unwrap().path().to_str().unwrap(),
    ]);
    assert!(
        statistics.contains("chain length = 50:") && !statistics.contains("chain length = 51:"),
        "{statistics}"
    );
}

#[test]
#[ignore = "writes 8 GB"]
fn pushes_and_clones_one_gigabyte_in_bounded_memory() {
    let blob_count: usize = std::env::var("BLOB_COUNT").map_or(250_000, |count| count.parse().unwrap());
    let (mut stream, mut content) = (Vec::new(), vec![0u8; 1_024_000_000 / blob_count]);
    for index in 0..blob_count {
        if index % 1000 == 0 {
            write!(stream, "commit {MAIN}\ncommitter T <t> {index} +0000\ndata 0\n").unwrap();
        }
        let path = format!("{}/{}/{index}", index / 10_000, index / 100 % 100);
        write!(stream, "M 100644 inline {path}\ndata {}\n", content.len()).unwrap();
        rand::fill(&mut content[..]);
        stream.extend_from_slice(&content);
    }
    let local = GitRepository::create_empty();
    local.run_git_with_input(&["-c", "core.compression=0", "fast-import", "--depth=0"], &stream);
    let cluster = TestCluster::start_private(&[]);
    let remote = cluster.create_remote();
    run_with_memory_cap(&cluster, MAX_ADDED_MEMORY, || {
        local.run_git(&["-c", "pack.window=0", "push", &remote.get_url(EAST_1), "main"]);
        remote.wait_until_converged(EAST_1);
        let clone = GitRepository::clone_remote(&["--bare", &remote.get_url(WEST_1)]);
        assert_eq!(clone.list_refs(), local.list_refs());
    });
}

#[test]
fn limits_the_nested_names_of_one_transaction() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.create_remote();
    let names: Vec<_> = (1..=10).map(|depth| format!("refs/heads{}", "/a".repeat(depth))).collect();
    let updates: Vec<_> = names.iter().map(|name| (name.as_str(), None, None)).collect();
    remote.update_refs(EAST_1, &updates[..9]).expect_status(200);
    assert_contains(
        &remote.update_refs(EAST_1, &updates).expect_status(422).text,
        "max_updated_directory_count=8",
    );
}
