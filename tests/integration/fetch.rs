//! Clones, fetches and listings in both protocol versions.

use crate::harness::*;

const PROTOCOLS: [&str; 2] = ["--config=protocol.version=0", "--config=protocol.version=2"];

#[test]
fn clones_and_fetches_new_commits() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(60));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    for protocol in PROTOCOLS {
        let clone = GitRepository::clone_remote(&[protocol, &remote.get_url(WEST_1)]);
        assert_eq!(clone.run_git(&["symbolic-ref", "HEAD"]), MAIN);
        // Commits that the server lacks make the negotiation take several requests.
        for _ in 0..40 {
            clone.run_git(&["commit", "--allow-empty", "-m", "Unpublished"]);
        }
        let new_oid = local.commit_file("file", protocol);
        let tag_name = format!("at-{new_oid}");
        local.run_git(&["tag", "-m", "A tag that the fetch follows", &tag_name]);
        local.run_git(&["push", &remote.get_url(FAR_1), "main", &tag_name]);
        clone.run_git(&["-c", "fetch.unpackLimit=1", "fetch"]);
        assert_eq!(clone.resolve_revision("origin/main"), new_oid, "{protocol}");
        assert_eq!(clone.resolve_revision(&tag_name), local.resolve_revision(&tag_name), "{protocol}");
        clone.check_objects();
        let count_packed_objects = |repository: &GitRepository| -> usize {
            let counts = repository.run_git(&["count-objects", "-v"]);
            counts.lines().find_map(|line| line.strip_prefix("in-pack: ")).unwrap().parse().unwrap()
        };
        let fresh_count = count_packed_objects(&GitRepository::clone_remote(&[&remote.get_url(EAST_2)]));
        assert!(
            count_packed_objects(&clone) <= fresh_count + 5,
            "{protocol}: the fetch repeated old objects"
        );
    }
}

#[test]
fn clones_shallowly_deepens_and_pushes() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(60));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    let stock_url = format!("file://{}", local.get_path().display());
    for (index, protocol) in PROTOCOLS.into_iter().enumerate() {
        let [clone, stock_clone] = [&remote.get_url(WEST_2), &stock_url]
            .map(|url| GitRepository::clone_remote(&[protocol, "--depth=1", url]));
        assert_eq!(clone.count_commits("HEAD"), 1, "{protocol}");
        for option in ["--depth=7", "--deepen=3"] {
            clone.run_git(&["fetch", option]);
            stock_clone.run_git(&["fetch", option]);
            assert_eq!(
                clone.run_git(&["rev-list", "HEAD"]),
                stock_clone.run_git(&["rev-list", "HEAD"]),
                "{protocol} {option}"
            );
            clone.check_objects();
        }
        let (ref_name, oid) = (format!("refs/heads/shallow-{index}"), clone.commit_file("file", protocol));
        clone.run_git(&["push", "origin", &format!("HEAD:{ref_name}")]);
        assert_eq!(remote.read_ref(FAR_1, &ref_name), Some(oid));
        clone.run_git(&["fetch", "--unshallow"]);
        assert_eq!(clone.count_commits("origin/main"), 60, "{protocol}");
        clone.check_objects();
    }
}

#[test]
fn lists_the_same_refs_as_stock_git() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(60));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    for protocol in ["protocol.version=0", "protocol.version=1", "protocol.version=2"] {
        for option in ["--symref", "--heads", "--tags"] {
            let list_refs = |url: &str| local.run_git(&["-c", protocol, "ls-remote", option, url]);
            assert_eq!(list_refs(&remote.get_url(FAR_1)), list_refs("."), "{protocol} {option}");
        }
    }
}

#[test]
fn clones_an_empty_repository_with_its_default_branch() {
    let cluster = TestCluster::get_shared();
    let remote = cluster.open_remote("tests/empty");
    remote.call_api(EAST_1, "PUT", "", &serde_json::json!({"default_branch": "trunk"})).expect_status(201);
    let [v0_clone, v2_clone] =
        PROTOCOLS.map(|protocol| GitRepository::clone_remote(&[protocol, &remote.get_url(WEST_1)]));
    assert!(v0_clone.list_refs().is_empty());
    assert_eq!(v2_clone.run_git(&["symbolic-ref", "HEAD"]), "refs/heads/trunk");
}

#[test]
fn reports_unknown_repositories_and_objects() {
    let cluster = TestCluster::get_shared();
    let (remote, other_remote, local) =
        (cluster.create_remote(), cluster.create_remote(), GitRepository::create_empty());
    assert_contains(
        &local.run_failing_git(&["ls-remote", &cluster.open_remote("tests/absent").get_url(EAST_1)]),
        "not found",
    );
    local.commit_file("file", "1");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let foreign_oid = local.commit_file("file", "2");
    local.run_git(&["push", &other_remote.get_url(EAST_1), "main"]);
    let output =
        GitRepository::create_empty().run_failing_git(&["fetch", &remote.get_url(EAST_1), &foreign_oid]);
    assert_contains(&output, "remote error");
    assert_contains(&output, &foreign_oid);
}
