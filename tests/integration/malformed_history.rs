//! Histories that Git clones by default, although they fail `git fsck`.

use refquorum_git::delta::create_delta;
use refquorum_git::object::FileMode;
use refquorum_git::{ObjectKind, PackWriter, hash_object};
use refquorum_types::ObjectId;
use serde_json::json;

use crate::backups::create_repo_command;
use crate::harness::pack::*;
use crate::harness::*;
use crate::transfer::create_import;

fn encode_entry(mode_and_name: &str, oid: ObjectId) -> Vec<u8> {
    [mode_and_name.as_bytes(), b"\0", oid.as_slice()].concat()
}

/// Returns a repository whose `main` has a valid tip and malformed ancestors, with a malformed tag.
fn create_malformed_history() -> GitRepository {
    let (local, mut pack) = (GitRepository::create_empty(), PackWriter::new(FORMAT));
    let blob = add_object(&mut pack, ObjectKind::Blob, b"[submodule \"a\"]\n\turl = -a\n");
    let valid_blob = add_object(&mut pack, ObjectKind::Blob, b"a");
    let tree = add_tree(&mut pack, FileMode::FILE, [valid_blob]);
    let mut oid = add_commit(&mut pack, tree, None);
    for entry in [
        encode_entry("40000 .git", tree),
        encode_entry("40000 ..", tree),
        encode_entry("100644 a/b", blob),
        encode_entry("100644 .gitmodules", blob),
        encode_entry("120000 .gitmodules", blob),
        encode_entry("644 unknown-mode", blob),
        encode_entry("160000 null", FORMAT.to_hash_kind().null()),
    ] {
        let tree = add_object(&mut pack, ObjectKind::Tree, &entry);
        oid = add_commit(&mut pack, tree, Some(&oid));
    }
    for suffix in ["\nno identities", "author A <a> 1 +0000\ncommitter A <a> 1 +0000\n\nNUL\0"] {
        let data = format!("tree {tree}\nparent {oid}\n{suffix}");
        oid = add_object(&mut pack, ObjectKind::Commit, data.as_bytes()).to_string();
    }
    let tag = add_object(
        &mut pack,
        ObjectKind::Tag,
        format!("object {oid}\ntype commit\ntag v1\nunterminated").as_bytes(),
    );
    oid = add_commit(&mut pack, tree, Some(&oid));
    local.run_git_with_input(&["index-pack", "--stdin"], &pack.finish_pack().unwrap());
    local.run_git(&["update-ref", MAIN, &oid]);
    local.run_git(&["update-ref", "refs/tags/v1", &tag.to_string()]);
    local
}

#[test]
fn imports_verifies_exports_and_restores_a_malformed_history() {
    let (cluster, directory, local) =
        (TestCluster::get_shared(), create_directory(), create_malformed_history());
    let remote = cluster.create_remote();
    let report = expect_success(&mut create_import(&cluster, &remote.name, local.get_path()));
    assert_contains(&report, "warning: git fsck: error in commit");
    assert_contains(&report, "missingAuthor");
    for command in ["verify --objects", "export .", "delete", "restore ."] {
        let line = format!("{command} {}", remote.name);
        let report = expect_success(&mut create_repo_command(&cluster, &directory, &line));
        assert_eq!(report.contains("warning: allow_fsck_errors"), command != "delete", "report={report}");
    }
    remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
    for node_name in NODES {
        let mirror = GitRepository::clone_remote(&["--mirror", &remote.get_url(node_name)]);
        assert_eq!(mirror.list_refs(), local.list_refs(), "node_name={node_name}");
    }
    remote.send_get(WEST_1, &format!("/commits/{}", local.resolve_revision("main~2"))).expect_status(200);
    let clone = GitRepository::clone_remote(&[&remote.issue_token(&[MAIN], 600).get_url(WEST_1)]);
    clone.commit_file("file", "content");
    clone.run_git(&["push"]);
}

#[test]
fn checks_ordinary_pushes_strictly_beside_a_malformed_history() {
    let (cluster, local) = (TestCluster::get_shared(), create_malformed_history());
    let remote = cluster.create_remote();
    let (url, scoped_url) = (remote.get_url(EAST_1), remote.issue_token(&[MAIN], 600).get_url(EAST_1));
    assert_contains(&local.run_failing_git(&["push", "-o", "import", &url, "main"]), "(invalid ");
    remote.call_api(EAST_1, "PATCH", "", &json!({"allow_fsck_errors": true})).expect_status(200);
    remote.call_api(EAST_1, "PATCH", "", &json!({"allow_fsck_errors": false})).expect_status(422);
    assert_contains(&local.run_failing_git(&["push", &url, "main"]), "(invalid ");
    assert_contains(&local.run_failing_git(&["push", "-o", "import", &scoped_url, "main"]), "(invalid ");
    local.run_git(&["push", "-o", "import", &url, "main"]);

    // A thin pack must not inherit a defect from its stored delta base.
    for (revision, reason) in [("main~9", "the .git name"), ("main~6", "invalid blob")] {
        let base_oid = local.resolve_revision(&format!("{revision}^{{tree}}"));
        let base = local.run_git_with_input(&["cat-file", "tree", &base_oid], &[]);
        let data = [&base[..], &encode_entry("160000 z", ObjectId::from([1; 20]))].concat();
        let (mut pack, tip) = (PackWriter::new(FORMAT), local.resolve_revision("main"));
        pack.add_ref_delta(&base_oid.parse().unwrap(), &create_delta(&base, &data));
        let oid = add_commit(&mut pack, hash_object(FORMAT, ObjectKind::Tree, &data).unwrap(), Some(&tip));
        let report =
            remote.send_raw_push(FAR_1, "", &[(MAIN, Some(&tip), Some(&oid))], &pack.finish_pack().unwrap());
        assert_contains(&report, reason);
    }
}

#[test]
fn ignores_unreachable_malformed_objects_of_a_source() {
    let (cluster, local) = (TestCluster::get_shared(), create_malformed_history());
    local.run_git(&["update-ref", "-d", "refs/tags/v1"]);
    local.run_git(&["update-ref", MAIN, "main~10"]);
    let remote = cluster.create_remote();
    let report = expect_success(&mut create_import(&cluster, &remote.name, local.get_path()));
    assert!(!report.contains("warning"), "report={report}");
    assert_eq!(remote.send_get(WEST_1, "").expect_json(200)["allow_fsck_errors"], false);
}

#[test]
fn failed_import_reports_its_unfinished_repository() {
    let (cluster, local) = (TestCluster::get_shared(), GitRepository::create_empty());
    let mut pack = PackWriter::new(FORMAT);
    let tree = add_object(&mut pack, ObjectKind::Tree, &encode_entry("1160000 a", ObjectId::from([1; 20])));
    let oid = add_commit(&mut pack, tree, None);
    local.run_git_with_input(&["index-pack", "--stdin"], &pack.finish_pack().unwrap());
    local.run_git(&["update-ref", MAIN, &oid]);
    let report = expect_failure(&mut create_import(&cluster, "malformed/mode", local.get_path()));
    assert_contains(&report, "unknown mode 1160000");
    assert_contains(&report, "the new repository stays unfinished");
    cluster.run_admin("repo delete malformed/mode");
}

#[test]
fn cluster_of_version_6_rejects_allow_fsck_errors() {
    let (mut cluster, local) = (TestCluster::start_private(&[]), create_malformed_history());
    crate::stored_formats::open_format_2_fixture(&mut cluster);
    cluster.wait_until_settled(EAST_1);
    let remote = cluster.open_remote("malformed/released");
    let report = expect_failure(&mut create_import(&cluster, &remote.name, local.get_path()));
    assert_contains(&report, "cannot set allow_fsck_errors");
    let response = remote.call_api(EAST_1, "PATCH", "", &json!({"allow_fsck_errors": true}));
    assert_eq!(response.expect_error(409), "upgrade_required");
    assert_eq!(remote.send_get(WEST_1, "").expect_json(200)["allow_fsck_errors"], false);
    assert_eq!(remote.read_ref(WEST_1, MAIN), None);
}

/// Imports one commit on `main` per root tree, and returns the local repository.
fn import_root_trees(remote: &Remote, mut pack: PackWriter, root_trees: &[Vec<u8>]) -> GitRepository {
    let (local, mut tip) = (GitRepository::create_empty(), None::<String>);
    for data in root_trees {
        let tree = add_object(&mut pack, ObjectKind::Tree, data);
        tip = Some(add_commit(&mut pack, tree, tip.as_deref()));
    }
    local.run_git_with_input(&["index-pack", "--stdin"], &pack.finish_pack().unwrap());
    local.run_git(&["update-ref", MAIN, &tip.unwrap()]);
    remote.call_api(EAST_1, "PATCH", "", &json!({"allow_fsck_errors": true})).expect_status(200);
    local.run_git(&["push", "-o", "import", &remote.get_url(EAST_1), "main"]);
    local
}

#[test]
fn clones_and_forks_a_directory_beside_an_entry_with_its_path() {
    let (cluster, hash_data) =
        (TestCluster::get_shared(), |kind, data: &[u8]| hash_object(FORMAT, kind, data).unwrap());
    let blobs = (0..40).map(|index| hash_data(ObjectKind::Blob, &[index]));
    let directory_data: Vec<_> =
        blobs.enumerate().flat_map(|(index, oid)| encode_entry(&format!("100644 {index:02}"), oid)).collect();
    let directory = encode_entry("40000 docs", hash_data(ObjectKind::Tree, &directory_data));
    // The tree would be a good delta base for this blob.
    let content = [&directory_data[..], b"text"].concat();
    let file = encode_entry("100644 docs/a.txt", hash_data(ObjectKind::Blob, &content));
    for (index, root_trees) in [[file.clone(), directory.clone()], [directory, file]].iter().enumerate() {
        let (remote, mut objects) = (cluster.create_remote(), PackWriter::new(FORMAT));
        (0..40).for_each(|index| _ = objects.add_object(ObjectKind::Blob, &[index]));
        objects.add_object(ObjectKind::Tree, &directory_data);
        objects.add_object(ObjectKind::Blob, &content);
        let local = import_root_trees(&remote, objects, root_trees);
        let fork = cluster.open_remote(&format!("{}-fork", remote.name));
        fork.call_api(EAST_1, "PUT", "", &json!({"source": {"repository": remote.name}})).expect_status(201);
        for url in [remote.get_url(WEST_1), fork.get_url(EAST_2)] {
            let mirror = GitRepository::clone_remote(&["--mirror", &url]);
            assert_eq!(mirror.list_refs(), local.list_refs(), "index={index}");
        }
    }
}

#[test]
fn ordinary_token_links_no_stored_defect() {
    let (cluster, mut pack) = (TestCluster::get_shared(), PackWriter::new(FORMAT));
    let blob = add_object(&mut pack, ObjectKind::Blob, b"a");
    let valid_tree = add_tree(&mut pack, FileMode::FILE, [blob]);
    let malformed_tree = add_object(&mut pack, ObjectKind::Tree, &encode_entry("40000 .git", valid_tree));
    let (valid_entry, remote) = (encode_entry("40000 src", valid_tree), cluster.create_remote());
    let malformed_entry = encode_entry("40000 vendor", malformed_tree);
    let local = import_root_trees(&remote, pack, &[malformed_entry.clone(), valid_entry.clone()]);
    let [tip, old_commit] = ["main", "main~"].map(|revision| local.resolve_revision(revision));
    let (scoped, branch) = (remote.issue_token(&["refs/heads/*"], 600), "refs/heads/topic");
    let push_tree = |name, old_oid, parent: &str, entries: &[&Vec<u8>]| {
        let mut pack = PackWriter::new(FORMAT);
        let data: Vec<_> = entries.iter().copied().flatten().copied().collect();
        let tree = add_object(&mut pack, ObjectKind::Tree, &data);
        let oid = add_commit(&mut pack, tree, Some(parent));
        scoped.send_raw_push(WEST_1, "", &[(name, old_oid, Some(&oid))], &pack.finish_pack().unwrap())
    };
    // The first two add the defect to their parent, and the third only to the tree of `main`.
    for (name, old_oid, parent) in
        [(branch, None, &tip), (MAIN, Some(&*tip), &tip), (MAIN, Some(&tip), &old_commit)]
    {
        assert_contains(
            &push_tree(name, old_oid, parent, &[&valid_entry, &malformed_entry]),
            "the .git name",
        );
    }
    assert_eq!(remote.read_ref(EAST_1, MAIN).as_ref(), Some(&tip));

    // A branch of an imported commit keeps the defects of that commit.
    assert_contains(&push_tree(branch, None, &old_commit, &[&valid_entry, &malformed_entry]), "ok refs/");
    let copied_entry = encode_entry("40000 tools", valid_tree);
    assert_contains(&push_tree(MAIN, Some(&tip), &tip, &[&valid_entry, &copied_entry]), "ok refs/");
    let reset =
        json!({"updates": [{"name": MAIN, "old_oid": remote.read_ref(EAST_1, MAIN), "new_oid": old_commit}]});
    scoped.call_api(EAST_1, "POST", "/ref-transactions", &reset).expect_status(422);
    remote.call_api(EAST_1, "POST", "/ref-transactions", &reset).expect_status(200);
}
