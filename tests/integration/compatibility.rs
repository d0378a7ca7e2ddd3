//! The less common features of the `git` client. Where possible, stock Git gives the expected result.

use std::collections::BTreeSet;

use serde_json::json;

use crate::harness::*;

const VERSIONS: [&str; 2] = ["protocol.version=0", "protocol.version=2"];

fn list_objects(repository: &GitRepository) -> BTreeSet<String> {
    let listing = repository.run_git(&["cat-file", "--batch-all-objects", "--batch-check=%(objectname)"]);
    listing.lines().map(String::from).collect()
}

fn write_object(repository: &GitRepository, kind: &str, data: &[u8]) -> String {
    let output =
        repository.run_git_with_input(&["hash-object", "-w", "--literally", "--stdin", "-t", kind], data);
    String::from_utf8(output).unwrap().trim().into()
}

fn encode_tree_entry(mode_and_name: &[u8], oid: &str) -> Vec<u8> {
    [mode_and_name, b"\0", oid.parse::<refquorum_types::ObjectId>().unwrap().as_slice()].concat()
}

/// Runs each scenario's `;`-separated commands against the cluster and stock Git, and compares the clones.
fn compare_scenarios(scenarios: &[&str]) {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(60));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    local.run_git(&["config", "uploadpack.allowFilter", "true"]);
    local.run_git(&["config", "uploadpack.allowAnySHA1InWant", "true"]);
    let urls = [remote.get_url(WEST_1), format!("file://{}", local.get_path().display())];
    let old_oid = local.resolve_revision("main~7");
    for (scenario, version) in
        scenarios.iter().flat_map(|scenario| VERSIONS.map(|version| (scenario, version)))
    {
        let clones = [(); 2].map(|()| GitRepository::create_uninitialized());
        for command in scenario.split(';') {
            let [actual, expected] = [0, 1].map(|index| {
                let command =
                    format!("-c {version} {}", command.replace("OID", &old_oid).replace("URL", &urls[index]));
                clones[index].run_git(&command.split_whitespace().collect::<Vec<_>>());
                let commits = clones[index].run_git(&["rev-list", "--all", "--parents"]);
                (clones[index].list_refs(), commits, list_objects(&clones[index]))
            });
            assert_eq!((actual.0, actual.1), (expected.0, expected.1), "{version}: {command} in {scenario}");
            let difference: Vec<_> = actual
                .2
                .symmetric_difference(&expected.2)
                .map(|oid| (actual.2.contains(oid), local.run_git(&["cat-file", "-t", oid])))
                .collect();
            assert!(
                difference.is_empty(),
                "{version}: {command} in {scenario}: (is_extra, kind)={difference:?}"
            );
        }
        clones[0].run_git(&["fsck", "--connectivity-only"]);
    }
}

#[test]
fn deepens_like_stock_git() {
    compare_scenarios(&[
        "clone --shallow-since=@1700003480 URL .; fetch --shallow-since=@1700002820; fetch --unshallow",
        "clone --shallow-exclude=v50 URL .; fetch --deepen=2; fetch --shallow-exclude=refs/tags/v25",
        "clone --shallow-exclude=v25 --shallow-since=@1700002820 URL .; fetch --depth=2",
        "clone --depth=2 --no-single-branch URL .; fetch --deepen=1; fetch --unshallow",
        "clone --depth=1 --branch=v25 URL .; fetch origin main:other",
        "init; fetch --depth=1 URL OID:refs/heads/old; fetch --depth=3 URL main:new",
    ]);
}

#[test]
fn filters_like_stock_git() {
    compare_scenarios(&[
        "clone --filter=blob:none URL .; checkout v25",
        "clone --filter=tree:0 --depth=2 URL .; checkout HEAD~1",
        "clone --no-checkout --filter=blob:limit=1000 URL .; fetch --refetch --filter=blob:limit=1m",
        "clone --no-checkout --filter=combine:blob:limit=1000+tree:3 URL .",
        "clone --no-checkout --no-tags --filter=object:type=commit URL .",
        "clone --sparse --filter=blob:none URL .; sparse-checkout add directory-1",
    ]);
}

#[test]
fn git_shows_why_a_fetch_is_invalid() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (oid, url) = (local.commit_file("file", "1"), remote.get_url(EAST_1));
    local.run_git(&["push", &url, "main"]);
    let cases = [
        ("--shallow-since=2090-01-01", "no commits selected"),
        ("--shallow-exclude=absent", "unknown ref \"absent\""),
        (&format!("--filter=sparse:oid={oid}"), "unsupported filter"),
    ];
    for (version, (option, expected)) in VERSIONS.iter().flat_map(|version| cases.map(|case| (version, case)))
    {
        assert_contains(&local.run_failing_git(&["-c", version, "clone", option, &url, "clone"]), expected);
    }
}

#[test]
fn negotiates_pushes_and_accepts_options() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(30));
    let (url, base_oid) = (remote.get_url(EAST_1), local.resolve_revision("main"));
    local.run_git(&["push", "--mirror", &url]);
    let clone = GitRepository::clone_remote(&["--server-option=ignored", &url]);
    local.commit_file("other", "1");
    local.run_git(&["push", &url, "main"]);
    let oid = clone.commit_file("file", "2");
    assert_contains(
        &clone.run_git(&["fetch", "--negotiate-only", "--negotiation-tip=main", "origin"]),
        &base_oid,
    );
    let arguments =
        ["-c", "push.negotiate=true", "push", "--progress", "-o", "a=b c", "-o", "", "origin", "main:new"];
    let output = clone.create_command(&arguments).output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stderr), "Total 3 ");
    assert_eq!(remote.read_ref(WEST_1, "refs/heads/new"), Some(oid));

    // Git sends the newest 16 haves first and then 32, which exceed the 1 KiB above which it compresses a
    // request. A commit of the same second as `origin/new` would let that common commit into the first round.
    for _ in 0..40 {
        let mut command = clone.create_command(&["commit", "--allow-empty", "-m", "Unpublished"]);
        expect_success(command.env("GIT_COMMITTER_DATE", "@4000000000 +0000"));
    }
    let mut command = clone.create_command(&["fetch", "origin", "main"]);
    let output = command.envs([("GIT_TRACE_PACKET", "1"), ("GIT_TRACE_CURL", "1")]).output().unwrap();
    for expected in [&format!("want {}", local.resolve_revision("main")), "Content-Encoding: gzip"] {
        assert_contains(&String::from_utf8_lossy(&output.stderr), expected);
    }
    assert_eq!(clone.resolve_revision("origin/main"), local.resolve_revision("main"));
}

#[test]
fn accepts_chunked_fetch_requests() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let format_commit =
        |index| format!("commit refs/heads/b{index}\ncommitter T <t> {index} +0000\ndata 0\n");
    local.run_git_with_input(&["fast-import"], (0..3000).map(format_commit).collect::<String>().as_bytes());
    local.run_git(&["-c", "http.postBuffer=65536", "push", "--mirror", &remote.get_url(EAST_1)]);
    for version in VERSIONS {
        let url = remote.get_url(WEST_2);
        let clone =
            GitRepository::clone_remote(&["--mirror", "-c", version, "-c", "http.postBuffer=65536", &url]);
        assert!(clone.list_refs() == local.list_refs(), "{version}");
    }
}

#[test]
fn accepts_only_complete_pushes_from_shallow_and_partial_clones() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(30));
    let (url, empty_remote) = (remote.get_url(EAST_1), cluster.create_remote());
    local.run_git(&["push", "--mirror", &url]);
    for option in ["--filter=blob:none", "--filter=tree:0", "--depth=1"] {
        let clone = GitRepository::clone_remote(&["--sparse", option, &url]);
        local.commit_file("other", option);
        local.run_git(&["push", &url, "main"]);
        let oid = clone.commit_file("file", option);
        clone.run_git(&["push", "--force", "origin", "main:refs/heads/new"]);
        local.run_git(&["fetch", &remote.get_url(FAR_1), "new"]);
        assert_eq!(local.resolve_revision("FETCH_HEAD"), oid, "{option}");
        if option == "--depth=1" {
            let output = clone.run_failing_git(&["push", &empty_remote.get_url(EAST_1), "main"]);
            assert_contains(&output, "missing object");
        }
    }
    local.check_objects();
    empty_remote.assert_refs(&[]);
}

#[test]
fn clones_submodules_at_unadvertised_commits() {
    let cluster = TestCluster::get_shared();
    let [(remote, local), (submodule_remote, submodule)] =
        [(); 2].map(|()| (cluster.create_remote(), GitRepository::create_empty()));
    let oid = submodule.commit_file("file", "1");
    submodule.commit_file("file", "2");
    submodule.run_git(&["push", &submodule_remote.get_url(EAST_1), "main"]);
    let format_gitmodules = |url: &str| format!("[submodule \"library\"]\n\tpath = library\n\turl = {url}\n");
    local.run_git(&["update-index", "--add", "--cacheinfo", &format!("160000,{oid},library")]);
    local.commit_file(".gitmodules", format_gitmodules(&format!("../../{}.git", submodule_remote.name)));
    let url = remote.get_url(EAST_1);
    local.run_git(&["push", &url, "main"]);
    remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0})).expect_status(200);
    for version in VERSIONS {
        local.run_git(&[
            "-c",
            version,
            "clone",
            "--recurse-submodules",
            "--shallow-submodules",
            &url,
            version,
        ]);
        assert_eq!(local.run_git(&["-C", &format!("{version}/library"), "rev-parse", "HEAD"]), oid);
    }
    local.commit_file(".gitmodules", format_gitmodules("--upload-pack=true"));
    assert_contains(&local.run_failing_git(&["push", &url, "main"]), "url");
}

#[test]
fn stores_odd_historical_objects_unchanged() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let (blob, empty_tree) = (write_object(&local, "blob", b"1"), write_object(&local, "tree", b""));
    let entries = [
        encode_tree_entry(b"100664 a.b", &blob),
        encode_tree_entry(b"040000 a", &empty_tree),
        encode_tree_entry(b"100644 b\\c", &blob),
        encode_tree_entry(b"100644 caf\xe9", &blob),
    ];
    let tree = write_object(&local, "tree", &entries.concat());
    let identities = [
        "A <a> 1313584730 +051800",
        "A<a> 1 +0000",
        "<a> 01 -0000",
        "A <a",
        "A <a> 99999999999999999999 +0000",
    ];
    let parents = identities.map(|identity| {
        let commit = format!("tree {empty_tree}\nauthor {identity}\ncommitter {identity}\n");
        format!("parent {}\n", write_object(&local, "commit", commit.as_bytes()))
    });
    let headers = format!(
        "tree {tree}\n{}author A <a> 1 +0000\ncommitter A <a> 1 +0000\nencoding latin1\nunknown a\n b\n \n c\n\n",
        parents.concat()
    );
    let commit = write_object(&local, "commit", &[headers.as_bytes(), b"caf\xe9"].concat());
    let tag =
        write_object(&local, "tag", format!("object {blob}\ntype blob\ntag key\n\nNo tagger\n").as_bytes());
    local.run_git(&["update-ref", MAIN, &commit]);
    local.run_git(&["update-ref", "refs/tags/key", &tag]);
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    for version in VERSIONS {
        let clone = GitRepository::clone_remote(&["--mirror", "-c", version, &remote.get_url(FAR_1)]);
        assert_eq!((clone.list_refs(), list_objects(&clone)), (local.list_refs(), list_objects(&local)));
    }
}

#[test]
fn sha256_repository_survives_catch_up_and_collection() {
    let cluster = TestCluster::start_private(&[]);
    let (remote, local) = (cluster.open_remote("tests/sha256"), GitRepository::create_empty());
    remote.call_api(EAST_1, "PUT", "", &json!({"object_format": "sha256"})).expect_status(201);
    let url = remote.get_url(EAST_1);
    local.commit_file("file", "1");
    assert_contains(&local.run_failing_git(&["push", &url, "main"]), "hash algorithm");

    let local = GitRepository::create_with_format("sha256");
    let mut content = generate_random_bytes(300_000);
    local.commit_file("file", &content);
    local.run_git(&["push", &url, "main"]);
    cluster.kill_nodes(&[WEST_1]);
    content.push(0);
    local.commit_file("file", &content);
    local.run_git(&["tag", "-m", "A tag", "v1"]);
    local.commit_file("garbage", "2");
    local.run_git(&["push", &url, "v1", "main~1:refs/heads/main", "main:refs/heads/garbage"]);
    local.run_git(&["reset", "--hard", "v1"]);
    cluster.restart_nodes(&[WEST_1]);
    remote.wait_until_converged(EAST_1);
    local.run_git(&["push", &url, ":garbage"]);
    remote.wait_until_converged(EAST_1);
    let collection = remote.call_api(WEST_1, "POST", "/gc", &json!({"retention_seconds": 0}));
    assert_eq!(collection.expect_json(200)["removed_object_count"], 3);
    cluster.kill_nodes(&[EAST_1, EAST_2]);
    remote.wait_for_refs(WEST_1);
    let url = remote.get_url(WEST_1);
    local.assert_mirrored_at(&url);
    for version in VERSIONS {
        let clone = GitRepository::clone_remote(&["-c", version, "--depth=1", "--filter=blob:none", &url]);
        assert!(std::fs::read(clone.get_path().join("file")).unwrap() == content, "{version}");
        clone.run_git(&["fetch", "--unshallow"]);
        assert_eq!(clone.count_commits("v1"), 2, "{version}");
    }
}
