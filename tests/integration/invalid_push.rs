//! Invalid pushes get an error that names the cause, and change nothing.

use crate::harness::*;

/// Pushes one commit to `main` and makes a second one locally. Returns both oids.
fn prepare_commits(remote: &Remote, local: &GitRepository) -> (String, String) {
    let old_oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    (old_oid, local.commit_file("file", "2"))
}

#[test]
fn rejects_damaged_and_incomplete_packs() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (old_oid, new_oid) = prepare_commits(&remote, &local);
    let pack = local.create_pack(&[&new_oid, &format!("^{old_oid}")]);
    let flip_bit = |index: usize| {
        let mut pack = pack.clone();
        pack[index] ^= 1;
        pack
    };
    let commit_only_pack =
        local.run_git_with_input(&["pack-objects", "--stdout"], format!("{new_oid}\n").as_bytes());
    let cases = [
        ("truncated", pack[..pack.len() - 30].to_vec(), "pack"),
        ("invalid signature", flip_bit(0), "pack"),
        ("damaged entry", flip_bit(40), "pack"),
        ("damaged trailer", flip_bit(pack.len() - 1), "checksum"),
        ("missing tree", commit_only_pack, &local.resolve_revision("main^{tree}")),
        ("missing commit", local.create_pack(&[]), &new_oid),
    ];
    let update = [(MAIN, Some(&*old_oid), Some(&*new_oid))];
    for (description, pack, expected) in cases {
        let report = remote.send_raw_push(WEST_1, "", &update, &pack);
        assert!(report.contains("ng refs/heads/main "), "{description}: {report}");
        assert!(report.replace("unpack", "").contains(expected), "{description}: {report}");
    }
    // The commit of a rejected push must not count as present.
    remote.update_refs(WEST_1, &update).expect_error(422);
    remote.assert_refs(&[(MAIN, &old_oid)]);
    assert_contains(&remote.send_raw_push(WEST_1, "", &update, &pack), "ok refs/heads/main");
}

#[test]
fn git_shows_why_a_tree_is_invalid() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (old_oid, _) = prepare_commits(&remote, &local);
    let blob_oid = local.resolve_revision("main:file");
    for entry_name in [".git", ".GIT", ".."] {
        let tree_oid = local
            .run_git_with_input(&["mktree"], format!("100644 blob {blob_oid}\t{entry_name}\n").as_bytes());
        let tree_oid = str::from_utf8(&tree_oid).unwrap().trim();
        let oid = local.run_git(&["commit-tree", tree_oid, "-p", &old_oid, "-m", "Invalid"]);
        let output = local.run_failing_git(&["push", &remote.get_url(EAST_2), &format!("{oid}:main")]);
        assert_contains(&output, "remote rejected");
        assert_contains(&output, tree_oid);
    }
    remote.assert_refs(&[(MAIN, &old_oid)]);
}

#[test]
fn rejects_invalid_ref_names_and_targets() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (old_oid, _) = prepare_commits(&remote, &local);
    let empty_pack = local.create_pack(&[]);
    for name in [
        "refs/heads/a..b",
        "refs/heads/a.lock",
        "refs/heads/a~1",
        "refs/heads/",
        "refs/a",
        "HEAD",
        "refs/heads/main/a",
    ] {
        let report = remote.send_raw_push(EAST_1, "", &[(name, None, Some(&old_oid))], &empty_pack);
        assert_contains(&report, &format!("ng {name} "));
    }
    let tree_oid = local.resolve_revision("main~1^{tree}");
    let report = remote.send_raw_push(EAST_1, "", &[("refs/heads/tree", None, Some(&tree_oid))], &empty_pack);
    assert_contains(&report, "ng refs/heads/tree ");
    assert_contains(&local.run_failing_git(&["push", &remote.get_url(FAR_1), ":main"]), "default branch");
    remote.assert_refs(&[(MAIN, &old_oid)]);
}

#[test]
fn rejects_stale_old_oids() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (old_oid, new_oid) = prepare_commits(&remote, &local);
    let (branch, unknown_oid) = ("refs/heads/branch", "1".repeat(40));
    remote.update_refs(EAST_1, &[(branch, None, Some(&old_oid))]).expect_status(200);
    let pack = local.create_pack(&[&new_oid]);
    let cases = [
        ((branch, None, Some(&*new_oid)), &pack[..]),
        ((branch, Some(&*unknown_oid), Some(&*new_oid)), &pack),
        ((branch, Some(&*unknown_oid), None), &[]),
        (("refs/heads/absent", Some(&*old_oid), Some(&*new_oid)), &pack),
    ];
    for (update, pack) in cases {
        let report = remote.send_raw_push(FAR_1, "", &[update], pack);
        assert!(
            report.contains(&format!("ng {} ", update.0)) && report.contains("stale ref: cannot lock ref"),
            "{update:?}: {report}"
        );
    }
    let report =
        remote.send_raw_push(WEST_2, "atomic", &[(MAIN, Some(&old_oid), Some(&new_oid)), cases[0].0], &pack);
    assert_contains(&report, "ng refs/heads/main ");
    assert_contains(&report, "ng refs/heads/branch ");
    remote.assert_refs(&[(MAIN, &old_oid), (branch, &old_oid)]);
}
