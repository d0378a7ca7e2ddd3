//! A push replaces each undetected damaged duplicate on the replicas that vote for it, and they repair each stored object
//! on which it relies.

use std::fs;

use refquorum_git::delta::create_delta;
use refquorum_git::object::FileMode;
use refquorum_git::{ObjectKind, PackWriter, hash_object};
use refquorum_types::ObjectId;

use crate::damaged_objects::{build_commit, stop_and_damage_node};
use crate::harness::pack::*;
use crate::harness::*;

/// Pushes `content` twice through west-1, and damages the copy of east-1 in between. The second push has the same commit,
/// or a child with the same tree, and also creates `tag_count` tags.
fn check_repeated_push(content: &[u8], has_same_commit: bool, tag_count: usize) {
    check_push_after_damage(content, tag_count, |first_oid| {
        let (oid, _, pack) = build_commit(content, (!has_same_commit).then_some(first_oid));
        (oid, pack)
    });
}

/// Pushes a commit of `content`, damages the copy of east-1, and pushes the result of `build_push` to three replicas.
fn check_push_after_damage(
    content: &[u8],
    tag_count: usize,
    build_push: impl FnOnce(&str) -> (String, Vec<u8>),
) {
    check_push_in_cluster(
        &TestCluster::start_private(&["--set=group_count=1"]),
        content,
        tag_count,
        build_push,
    );
}

fn check_push_in_cluster(
    cluster: &TestCluster,
    content: &[u8],
    tag_count: usize,
    build_push: impl FnOnce(&str) -> (String, Vec<u8>),
) {
    let remote = cluster.create_remote();
    let push_commit = |ref_names: &[String], (oid, pack): (String, Vec<u8>)| {
        let updates: Vec<_> =
            ref_names.iter().map(|name| (name.as_str(), None, Some(oid.as_str()))).collect();
        let capabilities = if updates.len() > 1 { "atomic" } else { "" };
        assert_contains(&remote.send_raw_push(WEST_1, capabilities, &updates, &pack), "ok refs/");
        oid
    };
    let (first_oid, _, pack) = build_commit(content, None);
    let first_oid = push_commit(&[MAIN.into()], (first_oid, pack));
    remote.wait_until_converged(EAST_1);
    stop_and_damage_node(cluster, &[content]);
    cluster.restart_nodes(&[EAST_1]);
    cluster.wait_until_settled(WEST_1);
    cluster.kill_nodes(&[WEST_2, FAR_1]);
    let mut ref_names = vec!["refs/heads/side".to_owned()];
    ref_names.extend((0..tag_count).map(|index| format!("refs/tags/{index}")));
    push_commit(&ref_names, build_push(&first_oid));

    assert_contains(&cluster.read_log(EAST_1), "repairing an object");
    // No peer remains that could repair the copy.
    cluster.kill_nodes(&[EAST_2, WEST_1]);
    wait_until("a data file of east-1 has the intact blob", || {
        let paths = fs::read_dir(cluster.get_node(EAST_1).data_directory.join("data")).unwrap();
        let mut files = paths.filter_map(|entry| fs::read(entry.unwrap().path()).ok());
        files.any(|file| file.windows(32).any(|bytes| bytes == &content[..32]))
    });
}

#[test]
fn attachment_replaces_a_damaged_duplicate() {
    check_repeated_push(&generate_random_bytes(2000), true, 0);
}

#[test]
fn attachment_replaces_a_duplicate_that_is_too_large_for_a_frame_thread() {
    check_repeated_push(&[generate_random_bytes(100_000), vec![0; 1 << 20]].concat(), true, 0);
}

#[test]
fn large_push_replaces_a_damaged_object_of_a_stored_commit() {
    check_repeated_push(&generate_random_bytes(1 << 20), true, 0);
}

#[test]
fn large_push_replaces_a_damaged_object_that_its_parent_reaches() {
    check_repeated_push(&generate_random_bytes(1 << 20), false, 0);
}

/// The weight of the Accept exceeds `MAX_FRAME_WEIGHT`.
#[test]
fn attachment_of_a_large_transaction_replaces_a_damaged_duplicate() {
    check_repeated_push(&generate_random_bytes(2000), true, 16_384);
}

fn check_repeated_push_at_version_6(content: &[u8], tag_count: usize) {
    let (cluster, (oid, _, pack)) =
        (crate::stored_formats::start_version_6_cluster(), build_commit(content, None));
    check_push_in_cluster(&cluster, content, tag_count, |_| (oid, pack));
}

#[test]
fn large_push_replaces_a_damaged_duplicate_at_cluster_version_6() {
    check_repeated_push_at_version_6(&generate_random_bytes(1 << 20), 0);
}

#[test]
fn large_transaction_replaces_a_damaged_duplicate_at_cluster_version_6() {
    check_repeated_push_at_version_6(&generate_random_bytes(2000), 16_384);
}

/// Pushes a commit whose only directory has the result of `add_blobs`, which gets the oid of the damaged `content`.
fn check_dependent_push(content: &[u8], add_blobs: impl FnOnce(&mut PackWriter, ObjectId) -> Vec<ObjectId>) {
    check_push_after_damage(content, 0, |first_oid| {
        let mut pack = PackWriter::new(FORMAT);
        let blobs = add_blobs(&mut pack, hash_object(FORMAT, ObjectKind::Blob, content).unwrap());
        let directory = add_tree(&mut pack, FileMode::FILE, blobs);
        let tree = add_tree(&mut pack, FileMode::TREE, [directory]);
        (add_commit(&mut pack, tree, Some(first_oid)), pack.finish_pack().unwrap())
    });
}

#[test]
fn vote_follows_the_repair_of_a_delta_base() {
    for size in [2000, 2 << 20] {
        let content = generate_random_bytes(size);
        check_dependent_push(&content, |pack, base| {
            let edited = [&content[..], b"edit"].concat();
            pack.add_ref_delta(&base, &create_delta(&content, &edited));
            vec![hash_object(FORMAT, ObjectKind::Blob, &edited).unwrap()]
        });
    }
}

#[test]
fn vote_follows_the_repair_of_a_moved_file() {
    check_dependent_push(&generate_random_bytes(2000), |_, moved_oid| vec![moved_oid]);
}

#[test]
fn vote_for_a_large_push_follows_the_repair_of_a_moved_file() {
    check_dependent_push(&generate_random_bytes(2000), |pack, moved_oid| {
        vec![moved_oid, add_object(pack, ObjectKind::Blob, &generate_random_bytes(1 << 20))]
    });
}

#[test]
fn vote_follows_the_repair_of_a_moved_file_that_is_too_large_for_an_attachment() {
    check_dependent_push(&generate_random_bytes(33 << 20), |_, moved_oid| vec![moved_oid]);
}
