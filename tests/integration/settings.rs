//! Protected refs and changes of the default branch.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use serde_json::{Value, json};

use crate::harness::*;

const TRUNK: &str = "refs/heads/trunk";

fn create_orphan(local: &GitRepository, message: &str) -> String {
    local.run_git(&["commit-tree", "-m", message, "HEAD^{tree}"])
}

#[test]
fn protected_refs_are_only_created_or_fast_forwarded() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (writer, name) = (remote.issue_token(&["refs/*"], 3600), &remote.name);
    cluster.run_admin(&format!("repo update {name} --protected-ref {MAIN} --protected-ref refs/tags/*"));
    assert_eq!(writer.send_get(FAR_1, "").expect_json(200)["protected_refs"], json!([MAIN, "refs/tags/*"]));
    for patterns in [json!(["main"]), Value::Null] {
        remote.call_api(EAST_1, "PATCH", "", &json!({"protected_refs": patterns})).expect_error(422);
    }

    let (first_oid, url) = (local.commit_file("file", "1"), writer.get_url(WEST_1));
    local.run_git(&["tag", "-am", "1", "v1"]);
    local.run_git(&["push", &url, "main", "v1", "main:refs/heads/topic"]);
    let mut oid = String::new();
    for commit_count in [1, 3] {
        (0..commit_count)
            .for_each(|index| oid = local.commit_file("file", format!("{commit_count}.{index}")));
        local.run_git(&["push", &url, "main"]);
    }
    let (orphan_oid, tag_oid) = (create_orphan(&local, "orphan"), local.resolve_revision("v1"));
    local.run_git(&["tag", "-fam", "2", "v1"]);
    for refspec in [&format!("+{orphan_oid}:main"), "+main~1:main", "+v1", ":v1"] {
        assert_contains(&local.run_failing_git(&["push", &url, refspec]), "protected ref");
    }
    local.run_failing_git(&["push", &url, &format!("+{orphan_oid}:main"), &format!("+{orphan_oid}:topic")]);
    assert_eq!(
        writer.update_refs(FAR_1, &[(MAIN, Some(&oid), Some(&first_oid))]).expect_error(403),
        "protected_ref"
    );
    for key in [Value::Null, json!("key")] {
        let request = json!({
            "ref": MAIN, "old_oid": oid, "parent_oid": first_oid, "message": "Rewrite", "idempotency_key": key,
            "author": {"name": "A", "email": "a@example.com"}, "changes": [{"path": "file", "content": "x"}],
        });
        assert_eq!(writer.call_api(EAST_2, "POST", "/commits", &request).expect_error(403), "protected_ref");
    }
    remote.assert_refs(&[(MAIN, &oid), ("refs/heads/topic", &orphan_oid), ("refs/tags/v1", &tag_oid)]);

    local.run_git(&["push", &remote.get_url(FAR_1), "+main~1:main", ":v1"]);
    cluster.run_admin(&format!("repo update {name} --protected-ref none"));
    local.run_git(&["push", &url, &format!("+{orphan_oid}:main")]);
}

#[test]
fn settings_apply_to_a_lagging_replica_and_to_concurrent_updates() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let writer = remote.issue_token(&["refs/*"], 3600);
    let oids = [local.commit_file("file", "1"), create_orphan(&local, "orphan")];
    local.run_git(&["push", &remote.get_url(FAR_1), "main", &format!("{}:{TRUNK}", oids[1])]);
    let patch_settings = |settings| remote.call_api(EAST_1, "PATCH", "", &settings).expect_status(200);
    let patch_without_far_node = |settings| {
        remote.wait_until_converged(EAST_1);
        cluster.partition_nodes(&[FAR_1]).unwrap();
        patch_settings(settings);
        cluster.heal_partition().unwrap();
    };
    let update_at_far_node = |update| loop {
        let response = writer.update_refs(FAR_1, &[update]);
        if !response.is_refused() {
            return response.status;
        }
    };
    let rewrite = (MAIN, Some(&*oids[0]), Some(&*oids[1]));
    patch_without_far_node(json!({"protected_refs": [MAIN]}));
    assert_eq!(update_at_far_node(rewrite), 403);
    patch_without_far_node(json!({"protected_refs": []}));
    assert_eq!(update_at_far_node(rewrite), 200);
    patch_without_far_node(json!({"default_branch": "trunk"}));
    assert_eq!(update_at_far_node((TRUNK, Some(&oids[1]), None)), 422);
    patch_without_far_node(json!({"default_branch": "main"}));
    assert_eq!(update_at_far_node((TRUNK, Some(&oids[1]), None)), 200);
    remote.update_refs(EAST_1, &[(TRUNK, None, Some(&oids[0]))]).expect_status(200);

    // Each update is a rewrite, so no ref may change after the acknowledgement of its protection.
    let (is_stopped, rewrite_count) = (AtomicBool::new(false), AtomicUsize::new(0));
    let rewrite_repeatedly = |node_name: &str| {
        let name = format!("refs/heads/rewritten/{node_name}");
        while !is_stopped.load(Ordering::Relaxed) {
            let Some(response) = writer.try_get(node_name, &format!("/{name}")) else { continue };
            let old_oid = oids.iter().find(|oid| response.text.contains(*oid));
            let new_oid = oids.iter().find(|oid| Some(*oid) != old_oid);
            let update = (&*name, old_oid.map(String::as_str), new_oid.map(String::as_str));
            let is_rewritten = writer.update_refs(node_name, &[update]).status == 200 && old_oid.is_some();
            rewrite_count.fetch_add(is_rewritten.into(), Ordering::Relaxed);
        }
    };
    let read_changes = || {
        NODES.map(|node_name| {
            let history =
                remote.send_get(EAST_1, &format!("/history/refs/heads/rewritten/{node_name}?limit=1"));
            let change = history.expect_json(200)["changes"][0].take();
            Some(change["new_oid"].clone()).filter(|_| !change["old_oid"].is_null())
        })
    };
    let observations: Vec<_> = std::thread::scope(|scope| {
        NODES.iter().for_each(|node_name| _ = scope.spawn(|| rewrite_repeatedly(node_name)));
        let observe_protection = |_| {
            let min_count = rewrite_count.load(Ordering::Relaxed) + 20;
            wait_until("refs are rewritten", || rewrite_count.load(Ordering::Relaxed) >= min_count);
            patch_settings(json!({"protected_refs": ["refs/heads/*"]}));
            let before = read_changes();
            std::thread::sleep(std::time::Duration::from_millis(100));
            let after = read_changes();
            patch_settings(json!({"protected_refs": []}));
            (before, after)
        };
        let observations = scope.spawn(move || (0..5).map(observe_protection).collect()).join();
        is_stopped.store(true, Ordering::Relaxed);
        observations.unwrap()
    });
    observations.iter().for_each(|(before, after)| assert_eq!(before, after));
}

#[test]
fn every_node_follows_a_new_default_branch() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (main_oid, trunk_oid) = (local.commit_file("file", "1"), create_orphan(&local, "orphan"));
    local.run_git(&["push", &remote.get_url(EAST_1), "main", &format!("{trunk_oid}:{TRUNK}")]);
    let agent = remote.issue_token(&["refs/heads/agents/1/*"], 3600);
    for (branch, oid) in [(MAIN, &main_oid), (TRUNK, &trunk_oid)] {
        cluster.run_admin(&format!("repo update {} --default-branch {branch}", remote.name));
        for (node_name, version) in NODES.iter().rev().zip([0, 2].iter().cycle()) {
            let (protocol, url) = (format!("protocol.version={version}"), remote.get_url(node_name));
            let listing = local.run_git(&["-c", &protocol, "ls-remote", "--symref", &url, "HEAD"]);
            assert_eq!(listing, format!("ref: {branch}\tHEAD\n{oid}\tHEAD"));
            assert_eq!(remote.send_get(node_name, "/commits/HEAD").expect_json(200)["oid"], **oid);
            assert_contains(&agent.read_push_advertisement(node_name), &format!("{oid} {branch}"));
        }
    }
    assert_contains(&local.run_failing_git(&["push", &remote.get_url(FAR_1), ":trunk"]), "default branch");
    local.run_git(&["push", &remote.get_url(WEST_2), ":main"]);

    let renamed = cluster.open_remote(&format!("{}-renamed", remote.name));
    remote.call_api(EAST_1, "POST", "/rename", &json!({"name": renamed.name})).expect_status(200);
    renamed.call_api(EAST_1, "DELETE", "", &Value::Null).expect_status(204);
    let summary = renamed.call_api(EAST_1, "POST", "/undelete", &Value::Null).expect_json(200);
    assert_eq!(summary["default_branch"], "trunk");
    let clone = GitRepository::clone_remote(&["--depth=1", &renamed.get_url(FAR_1)]);
    assert_eq!(clone.run_git(&["branch", "--show-current"]), "trunk");
}
