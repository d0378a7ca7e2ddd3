//! Whatever a cluster accepts, stock Git can clone and a peer can copy. So can they what version 0.1.0 accepted,
//! once the refs that the cluster reports are deleted.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use refquorum_dev::ClusterProcess;
use refquorum_git::delta::create_delta;
use refquorum_git::object::FileMode;
use refquorum_git::{ObjectKind, PackWriter, hash_object};
use refquorum_types::ObjectId;
use serde_json::{Value, json};

use crate::harness::pack::*;
use crate::harness::*;

const DEEP_REF: &str = "refs/heads/deep";
const SHORT_TAG_REF: &str = "refs/tags/short";
const HEAD_DIRECTORY_REF: &str = "refs/heads/HEAD/a";
const FIXTURE_NODES: [&str; 3] = [EAST_1, EAST_2, WEST_1];

fn format_long_ref(component_length: usize) -> String {
    format!("refs/heads/{}", "a".repeat(component_length))
}

fn push_ref(remote: &Remote, name: &str, old_oid: Option<&str>, new_oid: &str, pack: PackWriter) -> String {
    remote.send_raw_push(EAST_1, "", &[(name, old_oid, Some(new_oid))], &pack.finish_pack().unwrap())
}

fn push_blobs(remote: &Remote, mut pack: PackWriter, blobs: Vec<ObjectId>) -> String {
    let tree = add_tree(&mut pack, FileMode::FILE, blobs);
    let (oid, report) = push_tree(remote, pack, tree, None);
    assert_contains(&report, "ok refs/heads/main");
    oid
}

/// `main` gets the empty blob as a delta of two bytes.
fn push_short_delta(remote: &Remote) -> String {
    let mut pack = PackWriter::new(FORMAT);
    let base = add_object(&mut pack, ObjectKind::Blob, b"a");
    pack.add_ref_delta(&base, &[1, 0]);
    push_blobs(remote, pack, vec![base, FORMAT.to_hash_kind().empty_blob()])
}

/// Every 49th object of one chain is repeated as a delta of depth 1, from which the chain continues.
fn push_chain_with_duplicates(remote: &Remote, segment_count: usize) {
    let (mut pack, create_content) = (PackWriter::new(FORMAT), |index: usize| index.to_string().into_bytes());
    let root_offset = pack.add_object(ObjectKind::Blob, b"root");
    for segment_index in (0..segment_count).rev() {
        let (mut base, mut offset) = (b"root".to_vec(), root_offset);
        for content in (49 * segment_index..=49 * (segment_index + 1)).map(create_content) {
            offset = pack.add_offset_delta(offset, &create_delta(&base, &content));
            base = content;
        }
    }
    let compute_oid = |index| hash_object(FORMAT, ObjectKind::Blob, &create_content(index)).unwrap();
    push_blobs(remote, pack, (0..=49 * segment_count).map(compute_oid).collect());
}

/// Each push adds one of `level_counts` above the previous tree. Returns the report of the last one.
fn push_nested_trees(remote: &Remote, level_counts: &[usize]) -> String {
    let (mut tree, mut parent, mut report) = (FORMAT.to_hash_kind().empty_tree(), None, String::new());
    for level_count in level_counts {
        let mut pack = PackWriter::new(FORMAT);
        add_object(&mut pack, ObjectKind::Tree, b"");
        (0..*level_count).for_each(|_| tree = add_tree(&mut pack, FileMode::TREE, [tree]));
        let oid = add_commit(&mut pack, tree, parent.as_deref());
        report = push_ref(remote, DEEP_REF, parent.as_deref(), &oid, pack);
        parent = Some(oid);
    }
    report
}

fn push_short_tag(remote: &Remote) -> String {
    let mut pack = PackWriter::new(FORMAT);
    let blob = add_object(&mut pack, ObjectKind::Blob, b"a");
    let tag = add_object(&mut pack, ObjectKind::Tag, format!("object {blob}\ntype blob\ntag \n").as_bytes());
    push_ref(remote, SHORT_TAG_REF, None, &tag.to_string(), pack)
}

/// Clones with default settings, and returns the length of the longest delta chain that was received.
fn measure_clone_depth(remote: &Remote, node_name: &str) -> usize {
    let clone = GitRepository::clone_remote(&["--no-checkout", &remote.get_url(node_name)]);
    let mut files = fs::read_dir(clone.get_path().join(".git/objects/pack")).unwrap();
    let pack_file = files.next().unwrap().unwrap().path().with_extension("pack");
    clone
        .run_git(&["verify-pack", "--stat-only", pack_file.to_str().unwrap()])
        .matches("chain length")
        .count()
}

#[test]
fn accepts_only_what_git_can_clone() {
    let cluster = TestCluster::get_shared();
    let (remote, chain_remote) = (cluster.create_remote(), cluster.create_remote());
    let oid = push_short_delta(&remote);
    assert_contains(&push_short_tag(&remote), "size 63 is below Git's minimum of 64 bytes");
    assert_contains(
        &push_nested_trees(&remote, &[1100, 948, 1]),
        "2049 exceeds the limit max_tree_depth=2048",
    );
    let create_commit = |name: &str, path: &str| {
        let request = json!({
            "ref": name, "old_oid": null, "parent_oid": oid, "message": "message",
            "author": {"name": "Author", "email": "author@example.com"},
            "changes": [{"path": path, "content": "a".repeat(2048)}],
        });
        remote.call_api(WEST_1, "POST", "/commits", &request)
    };
    for name in [&format_long_ref(251), HEAD_DIRECTORY_REF] {
        assert_contains(&push_ref(&remote, name, None, &oid, PackWriter::new(FORMAT)), "invalid ref name");
        let settings = json!({"default_branch": name});
        for response in [
            remote.update_refs(WEST_1, &[(name, None, Some(&oid))]),
            create_commit(name, "file"),
            cluster.open_remote("clonability/absent").call_api(WEST_1, "PUT", "", &settings),
        ] {
            assert_contains(&response.expect_status(422).text, "invalid ref name");
        }
    }
    assert_contains(&create_commit("refs/heads/a", ".gitattributes").expect_status(422).text, "2047 bytes");
    create_commit(&format_long_ref(250), "file").expect_status(201);
    push_chain_with_duplicates(&chain_remote, 100);
    for node_name in NODES {
        let mirror = GitRepository::create_empty();
        mirror.run_git(&["fetch", &remote.get_url(node_name), "refs/heads/*:refs/remotes/origin/*"]);
        mirror.check_objects();
        assert_eq!(mirror.list_refs().len(), 3);
        // A replica may send objects whole that it has just received.
        let depth = measure_clone_depth(&chain_remote, node_name);
        assert!(depth <= 50, "node_name={node_name}, depth={depth}");
    }
}

#[test]
fn accepts_unordered_trees_only_in_an_import() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let mut pack = PackWriter::new(FORMAT);
    let blob = add_object(&mut pack, ObjectKind::Blob, b"a");
    let entries =
        ["b", "a", "a"].map(|name| [format!("100644 {name}\0").as_bytes(), blob.as_slice()].concat());
    let trees = [
        add_object(&mut pack, ObjectKind::Tree, &entries.concat()),
        add_tree(&mut pack, FileMode::FILE, [blob]),
    ];
    let parent = add_commit(&mut pack, trees[0], None);
    let oid = add_commit(&mut pack, trees[1], Some(&parent));
    local.run_git_with_input(&["index-pack", "--stdin"], &pack.finish_pack().unwrap());
    local.run_git(&["update-ref", MAIN, &oid]);
    let scoped_url = remote.issue_token(&[MAIN], 600).get_url(EAST_1);
    for arguments in
        [&["push", &remote.get_url(EAST_1), "main"][..], &["push", "-o", "import", &scoped_url, "main"]]
    {
        assert_contains(&local.run_failing_git(arguments), "not in tree order");
    }
    cluster.run_admin(&format!("repo import {} {}", remote.name, local.get_path().display()));
    assert_eq!(GitRepository::clone_remote(&[&remote.get_url(FAR_1)]).resolve_revision("HEAD"), oid);
}

fn get_fixture_archive() -> PathBuf {
    let default_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/unclonable.tar.gz");
    std::env::var("FIXTURE_ARCHIVE").unwrap_or(default_path.into()).into()
}

fn create_tar_command(cluster: &TestCluster) -> Command {
    let mut command = Command::new("tar");
    command
        .arg("--directory")
        .arg(cluster.get_directory())
        .args(["--gzip", "--file"])
        .arg(get_fixture_archive());
    command
}

/// The tree of `deep_oid` is one level too deep, and that of its parent is valid.
fn check_deep_commit_stays_unreachable(remote: &Remote, deep_oid: &str) {
    let mut commit_request = build_file_commit(DEEP_REF, None, "content");
    commit_request["parent_oid"] = deep_oid.into();
    let commit = remote.send_get(EAST_1, &format!("/commits/{deep_oid}")).expect_json(200);
    let (deep_tree, parent) = (commit["tree"].as_str().unwrap(), commit["parents"][0].as_str().unwrap());
    for response in [
        remote.call_api(FAR_1, "POST", "/commits", &commit_request),
        remote.update_refs(WEST_1, &[(DEEP_REF, None, Some(deep_oid))]),
        remote.update_refs(WEST_1, &[("refs/tags/tree", None, Some(deep_tree))]),
    ] {
        assert_contains(&response.expect_status(422).text, "max_tree_depth=2048");
    }
    // A valid tree on a deep history, and the deep tree on a valid history and on none.
    let (empty_tree, deep_tree) = (FORMAT.to_hash_kind().empty_tree(), deep_tree.parse().unwrap());
    for (tree, parent) in [(empty_tree, Some(deep_oid)), (deep_tree, Some(parent)), (deep_tree, None)] {
        let mut pack = PackWriter::new(FORMAT);
        let oid = add_commit(&mut pack, tree, parent);
        assert_contains(&push_ref(remote, DEEP_REF, None, &oid, pack), "max_tree_depth=2048");
    }
    commit_request["parent_oid"] = parent.into();
    remote.call_api(FAR_1, "POST", "/commits", &commit_request).expect_status(201);
}

/// Two nodes start with empty disks, and copy the repositories.
#[test]
fn repairs_and_reports_what_the_first_release_accepted() {
    let mut cluster = TestCluster::start_private(&[]);
    assert!(cluster.process.stop_cluster().unwrap().success());
    fs::remove_dir_all(cluster.get_directory().join("nodes")).unwrap();
    expect_success(create_tar_command(&cluster).arg("--extract"));
    cluster.reopen_cluster();
    let [short, chain, defects] =
        ["short", "chain", "defects"].map(|name| cluster.open_remote(&format!("fixture/{name}")));
    let wait_for_gauge = |node_name, value: u32| {
        wait_until("the gauge has its value", || {
            let metrics = cluster.send_request(node_name, "GET", "/metrics", &[], &[]).unwrap().text;
            metrics.contains(&format!("\nrefquorum_unclonable_repositories {value}\n"))
        });
    };
    for node_name in FIXTURE_NODES {
        wait_until("the audit ends", || cluster.read_log(node_name).contains("audited all repositories"));
        assert_eq!(cluster.read_log(node_name).matches("re-encoded short or deep deltas").count(), 2);
        assert_contains(&cluster.read_log(node_name), "found an unclonable ref");
        wait_for_gauge(node_name, 1);
    }
    chain.wait_until_converged(EAST_1);
    for node_name in NODES {
        GitRepository::clone_remote(&[&short.get_url(node_name)]).check_objects();
        wait_until("the chain is shortened", || measure_clone_depth(&chain, node_name) <= 50);
        chain.call_api(node_name, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
    }

    // The nodes that started empty have copied the repository after their background audit.
    for node_name in NODES {
        assert_contains(&defects.send_get(node_name, "/unclonable-refs").expect_status(200).text, DEEP_REF);
    }
    let verify_command = || cluster.create_admin_command("repo verify fixture/defects");
    let output = expect_failure(&mut verify_command());
    assert_contains(&expect_failure(verify_command().arg("--objects")), "max_tree_depth=2048");
    let refs = defects.list_refs(EAST_1);
    defects.update_refs(FAR_1, &[("refs/tags/copy", None, Some(&refs[SHORT_TAG_REF]))]).expect_status(422);
    let names = [DEEP_REF, &format_long_ref(251), SHORT_TAG_REF, HEAD_DIRECTORY_REF];
    names.iter().for_each(|name| assert_contains(&output, name));
    let deletions = names.map(|name| (name, Some(refs[name].as_str()), None));
    defects.update_refs(FAR_1, &deletions[..2]).expect_status(200);
    assert!(!defects.send_raw_push(FAR_1, "", &deletions[2..], &[]).contains("ng "));
    check_deep_commit_stays_unreachable(&defects, &refs[DEEP_REF]);
    for node_name in NODES {
        GitRepository::clone_remote(&[&defects.get_url(node_name)]).check_objects();
        wait_for_gauge(node_name, 0);
    }
    expect_success(verify_command().arg("--objects"));
}

#[test]
#[ignore = "writes FIXTURE_ARCHIVE with version 0.1.0 in FIXTURE_EXECUTABLE"]
fn writes_the_unclonable_fixture() {
    let executable = std::env::var("FIXTURE_EXECUTABLE").expect("FIXTURE_EXECUTABLE");
    let segment_count = std::env::var("SEGMENT_COUNT").map_or(8, |count| count.parse().unwrap());
    let mut cluster = TestCluster::start_private(&[]);
    assert!(cluster.process.stop_cluster().unwrap().success());
    let directory = cluster.get_directory().to_owned();
    fs::remove_dir_all(&directory).unwrap();
    cluster.process =
        ClusterProcess::start_cluster(Path::new(&executable), &directory, &[], TIMEOUT).unwrap();
    cluster.description = cluster.read_description().unwrap();
    let remotes = ["short", "chain", "defects"].map(|name| cluster.open_remote(&format!("fixture/{name}")));
    remotes.iter().for_each(|remote| _ = remote.call_api(EAST_1, "PUT", "", &Value::Null).expect_status(201));
    let [short, chain, defects] = &remotes;
    push_short_delta(short);
    push_chain_with_duplicates(chain, segment_count);
    let oid = push_blobs(defects, PackWriter::new(FORMAT), Vec::new());
    for report in [
        push_nested_trees(defects, &[1100, 949]),
        push_short_tag(defects),
        push_ref(defects, &format_long_ref(251), None, &oid, PackWriter::new(FORMAT)),
        push_ref(defects, HEAD_DIRECTORY_REF, None, &oid, PackWriter::new(FORMAT)),
    ] {
        assert_contains(&report, "ok refs/");
    }
    for remote in [short, defects] {
        GitRepository::create_empty().run_failing_git(&["clone", &remote.get_url(WEST_1)]);
    }
    remotes.iter().for_each(|remote| _ = remote.wait_until_converged(EAST_1));
    drop(remotes);
    assert!(cluster.process.stop_cluster().unwrap().success());
    let paths = FIXTURE_NODES.map(|name| format!("nodes/{name}/data"));
    expect_success(create_tar_command(&cluster).args(["--create", "--owner=0", "--group=0"]).args(paths));
}
