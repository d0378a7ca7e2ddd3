//! The advertisement of a push without refs, and the reasons in its report.

use serde_json::json;

use crate::harness::*;

#[test]
fn pushes_with_a_base_oid_while_no_ref_is_advertised() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let base_oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "HEAD:refs/other/base"]);
    let request = json!({
        "repository": remote.name, "write": ["refs/heads/topic"], "ttl_seconds": 3600, "base_oid": base_oid,
    });
    let token = cluster.call_api(EAST_1, "POST", "tokens", &request).expect_json(201)["token"].take();
    let scoped =
        Remote { cluster: &cluster, name: remote.name.clone(), token: token.as_str().unwrap().into() };
    assert_contains(&scoped.read_push_advertisement(EAST_1), &format!("{base_oid} .have"));
    let oid = local.commit_file("file", "2");
    local.run_git(&["push", &scoped.get_url(EAST_1), "HEAD:refs/heads/topic"]);
    remote.assert_refs(&[("refs/heads/topic", &oid), ("refs/other/base", &base_oid)]);
}

#[test]
fn reports_a_name_conflict_only_with_a_ref_that_exists() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let oid = local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "HEAD:refs/tags/e/old"]);
    let (present, missing) = (Some(oid.as_str()), "1".repeat(40));
    let updates = [
        ("refs/tags/a", None, present),
        ("refs/tags/a/stale", present, present),
        ("refs/tags/b", None, present),
        ("refs/tags/b/later", None, present),
        ("refs/tags/c", None, Some(missing.as_str())),
        ("refs/tags/c/valid", None, present),
        ("refs/tags/e", None, present),
        ("refs/tags/e/new", None, present),
    ];
    let report = remote.send_raw_push(EAST_1, "", &updates, &local.create_pack(&[]));
    assert_contains(&report, "ng refs/tags/a/stale stale");
    assert_contains(&report, "ng refs/tags/b/later name conflicts with refs/tags/b\n");
    assert_contains(&report, "ng refs/tags/c missing object");
    assert_contains(&report, "ng refs/tags/e name conflicts with refs/tags/e/");
    let names = ["refs/tags/a", "refs/tags/b", "refs/tags/c/valid", "refs/tags/e/new", "refs/tags/e/old"];
    remote.assert_refs(&names.map(|name| (name, oid.as_str())));
}
