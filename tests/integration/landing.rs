//! Landing through `refs/land/BRANCH` and `POST /merges`.

use serde_json::json;

use crate::harness::*;

/// Returns a remote with `main`, the same with a token that may only land on it, and a clone.
fn create_remotes(cluster: &TestCluster) -> (Remote<'_>, Remote<'_>, GitRepository) {
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("shared", "1\n2\n3\n4\n5\n");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let token = cluster.run_admin(&format!("token issue {} --land {MAIN}", remote.name)).trim().into();
    let agent = Remote { cluster, name: remote.name.clone(), token };
    (remote, agent, local)
}

/// Commits one file on top of `main`.
fn commit_change(local: &GitRepository, path: &str, content: impl AsRef<[u8]>) -> String {
    local.run_git(&["checkout", "--detach", "main"]);
    local.commit_file(path, content)
}

/// Returns the oid that the output of the push names.
fn land_commit(local: &GitRepository, url: &str, oid: &str, options: &[&str]) -> String {
    let output = local
        .create_command(&["push", url, &format!("{oid}:refs/land/main")])
        .args(options)
        .output()
        .unwrap();
    let text = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{text}");
    text.split_once(&format!("remote: Landed on {MAIN} as ")).unwrap().1[..40].into()
}

#[test]
fn lands_pushes_by_each_method_and_rejects_only_a_conflict() {
    let cluster = TestCluster::get_shared();
    let (remote, agent, local) = create_remotes(&cluster);
    let [first_edit, last_edit, conflicting_edit] =
        ["one\n2\n3\n4\n5\n", "1\n2\n3\n4\nfive\n", "uno\n2\n3\n4\n5\n"]
            .map(|text| commit_change(&local, "shared", text));
    assert_eq!(land_commit(&local, &agent.get_url(EAST_1), &first_edit, &[]), first_edit);
    let rebased = land_commit(&local, &agent.get_url(FAR_1), &last_edit, &[]);
    remote.assert_refs(&[(MAIN, &rebased)]);

    let url = agent.get_url(WEST_1);
    let failures = [
        (format!("{conflicting_edit}:refs/land/main"), "merge conflict with refs/heads/main in \"shared\""),
        (format!("+{conflicting_edit}:{MAIN}"), "cannot write refs/heads/main"),
        (format!("{conflicting_edit}:refs/land/other"), "cannot land on refs/heads/other"),
    ];
    for (refspec, expected) in failures {
        assert_contains(&local.run_failing_git(&["push", &url, &refspec]), expected);
    }
    let large = commit_change(&local, "large", generate_random_bytes(1 << 20));
    land_commit(&local, &agent.get_url(FAR_1), &large, &["-o", "method=squash", "-o", "message=Squashed"]);
    let side = commit_change(&local, "side", "side");
    let merge = land_commit(&local, &remote.get_url(WEST_2), &side, &["-o", "method=merge"]);
    assert_eq!(land_commit(&local, &url, &last_edit, &[]), rebased);
    remote.assert_refs(&[(MAIN, &merge)]);

    for node_name in NODES {
        let clone = GitRepository::clone_remote(&[&remote.get_url(node_name)]);
        clone.check_objects();
        assert_eq!(clone.run_git(&["show", "HEAD:shared"]).trim(), "one\n2\n3\n4\nfive");
        assert_eq!(clone.resolve_revision("HEAD^2"), side);
        assert_eq!(clone.resolve_revision("HEAD~2"), rebased);
        assert_eq!(clone.run_git(&["log", "-1", "--format=%s", "HEAD^"]).trim(), "Squashed");
    }
}

#[test]
fn lands_concurrent_requests_once_beside_direct_pushes() {
    let cluster = TestCluster::get_shared();
    let (remote, agent, local) = create_remotes(&cluster);
    let oids: Vec<_> = (0..20).map(|index| commit_change(&local, &format!("file-{index}"), "text")).collect();
    let conflicting_oid = commit_change(&local, "file-0", "other text");
    let refspecs: Vec<_> =
        oids.iter().chain([&conflicting_oid]).map(|oid| format!("{oid}:refs/heads/{oid}")).collect();
    expect_success(local.create_command(&["push", &remote.get_url(EAST_1)]).args(refspecs));
    let land_oid = |node_name, oid: &str, target| {
        agent.call_api(
            node_name,
            "POST",
            "/merges",
            &json!({"target": target, "source_oid": oid, "method": "squash"}),
        )
    };
    let direct_count = std::thread::scope(|scope| {
        for oid in &oids {
            let requests =
                NODES.map(|node_name| scope.spawn(move || land_oid(node_name, oid, MAIN).expect_json(201)));
            scope.spawn(|| {
                let [first, others @ ..] = requests.map(|request| request.join().unwrap());
                assert!(others.iter().all(|other| *other == first), "{first} and {others:?}");
            });
        }
        let commit_directly = |index: &usize| {
            let request = json!({
                "ref": MAIN, "old_oid": remote.read_ref(WEST_1, MAIN), "message": "Direct",
                "author": {"name": "Test", "email": "test@example.com"},
                "changes": [{"path": format!("direct-{index}"), "content": ""}],
            });
            remote.call_api(WEST_1, "POST", "/commits", &request).status == 201
        };
        (0..10).filter(commit_directly).count()
    });
    let clone = GitRepository::clone_remote(&[&remote.get_url(FAR_1)]);
    assert_eq!(clone.count_commits("main"), 1 + oids.len() + direct_count);
    assert_eq!(clone.run_git(&["ls-files"]).lines().count(), 1 + oids.len() + direct_count);

    let error = &land_oid(FAR_1, &conflicting_oid, MAIN).expect_json(409)["error"];
    assert_eq!((&error["code"], &error["paths"]), (&json!("merge_conflict"), &json!(["file-0"])));
    assert_eq!(land_oid(EAST_2, &"1".repeat(40), MAIN).expect_error(422), "missing_object");
    land_oid(EAST_2, &oids[0], "refs/heads/other").expect_error(403);
    let request = json!({"target": "refs/heads/other", "source_oid": oids[0]});
    assert_eq!(remote.call_api(EAST_2, "POST", "/merges", &request).expect_error(404), "ref_not_found");
}
