//! Revisions, cursors, headers and bad input.

use serde_json::{Value, json};

use super::{get_text, list_all_pages, write_files};
use crate::harness::*;

#[test]
fn resolves_short_names_in_the_order_of_git() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(12));
    let names =
        ["refs/remotes/a/b", "refs/heads/a/b", "refs/tags/a/b", "refs/a/b", "refs/remotes/origin/HEAD"];
    for (index, name) in names.into_iter().enumerate() {
        local.run_git(&["update-ref", name, &format!("main~{index}")]);
        local.run_git(&["push", &remote.get_url(EAST_1), &format!("{name}:{name}")]);
        let short_name = if name.ends_with("HEAD") { "origin" } else { "a/b" };
        let commit = remote.send_get(NODES[index], &format!("/commits/{short_name}")).expect_json(200);
        assert_eq!(commit["oid"], local.resolve_revision(short_name), "name={name}");
        assert_eq!(commit["oid"], local.resolve_revision(name), "name={name}");
    }
    // Neither a full name nor an oid stands for a tag.
    let (oid, other_oid) = (local.resolve_revision("main"), local.resolve_revision("main~1"));
    for name in [MAIN, &other_oid] {
        remote.update_refs(EAST_1, &[(&format!("refs/tags/{name}"), None, Some(&oid))]).expect_status(200);
    }
    assert_eq!(remote.send_get(EAST_1, &format!("/log/{MAIN}")).expect_error(404), "ref_not_found");
    assert_eq!(remote.send_get(EAST_1, &format!("/commits/{other_oid}")).expect_json(200)["oid"], other_oid);
}

#[test]
fn resolves_a_name_that_is_the_oid_of_no_object() {
    let cluster = TestCluster::get_shared();
    let (remote, local, name) = (cluster.create_remote(), GitRepository::create_empty(), "a".repeat(40));
    let oid = local.commit_file("file", "text");
    local.run_git(&["push", &remote.get_url(EAST_1), "main", &format!("main:refs/heads/{name}")]);
    assert_eq!(remote.send_get(WEST_1, &format!("/commits/{name}")).expect_json(200)["oid"], oid);
    let comparison = remote.send_get(WEST_1, &format!("/compare?base={name}&head={oid}")).expect_json(200);
    assert_eq!(comparison["base"], oid);
    for route in [format!("/blobs/{name}"), format!("/compare?base={name}&head={}", "b".repeat(40))] {
        assert_eq!(remote.send_get(WEST_1, &route).expect_error(404), "object_not_found", "route={route}");
    }
}

#[test]
fn reads_the_empty_tree_without_storing_it() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    local.commit_file("a", "text\n");
    local.commit_file("b", "text\n");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let tree = local.run_git(&["hash-object", "-t", "tree", "/dev/null"]);
    for (field, marker) in [("base", "+text"), ("head", "-text")] {
        let route = format!("/compare?{field}={tree}&patch=true&renames=true&limit=1");
        let files = list_all_pages(&remote, &route, "files");
        assert_eq!(files.len(), 2, "field={field}");
        assert_contains(get_text(&files[1]["patch"]), marker);
    }
    assert_eq!(
        remote.send_get(EAST_1, &format!("/trees?revision={tree}")).expect_json(200)["entries"],
        json!([])
    );
    let archive = remote.send_get(EAST_1, &format!("/archive?revision={tree}&format=tar")).expect_status(200);
    assert_eq!(archive.text, "\0".repeat(1024));
    assert_eq!(
        remote.send_get(EAST_1, &format!("/files/a?revision={tree}")).expect_error(404),
        "path_not_found"
    );
    remote.send_get(EAST_1, &format!("/commits/{tree}")).expect_status(422);
    let response = remote.update_refs(EAST_1, &[("refs/tags/empty", None, Some(&tree))]);
    assert_eq!(response.expect_error(422), "missing_object");
}

#[test]
fn later_pages_show_the_objects_of_the_first_until_they_are_collected() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(12));
    let base = local.resolve_revision("main~8");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let routes = [
        ("/log/main?limit=1".to_owned(), "commits"),
        (format!("/compare?base={base}&head=main&from_merge_base=true&limit=1"), "files"),
        ("/trees/directory-1?recursive=true&limit=1".to_owned(), "entries"),
    ];
    let continuations = routes.map(|(route, field)| {
        let cursor = &remote.send_get(EAST_1, &route).expect_json(200)["next_cursor"];
        (
            format!("{route}&cursor={}", get_text(cursor)),
            field,
            list_all_pages(&remote, &route, field).remove(1),
        )
    });
    local.run_git(&["push", &remote.get_url(EAST_1), &format!("+{base}:main")]);
    let other_remote = cluster.create_remote();
    for (route, field, expected) in &continuations {
        assert_eq!(remote.send_get(FAR_1, route).expect_json(200)[field], json!([expected]), "route={route}");
        assert_eq!(other_remote.send_get(EAST_1, route).expect_error(404), "object_not_found");
        let other_route = format!("/trees?recursive=true&{}", route.rsplit('&').next().unwrap());
        assert_contains(&remote.send_get(EAST_1, &other_route).expect_status(422).text, "cursor=");
    }
    wait_until("the old commits are collected", || {
        remote.call_api(EAST_1, "POST", "/gc", &json!({"retention_seconds": 0}));
        continuations
            .iter()
            .all(|(route, ..)| remote.send_get(EAST_1, route).text.contains("object_not_found"))
    });
}

#[test]
fn serves_ranges_and_conditional_requests_also_through_a_node_without_a_replica() {
    let cluster = TestCluster::start_private(&["--sites=east=3,west=2,far=1"]);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let content: String = (0..100_000).map(|index| format!("{index:09}\n")).collect();
    local.commit_file("empty", "");
    let commit = local.commit_file("file", &content);
    local.run_git(&["push", &remote.get_url(WEST_1), "main"]);
    let (oid, reader) = (local.resolve_revision("main:file"), remote.issue_token(&[], 3600));
    let (etag, authorization) = (format!("\"{oid}\""), format!("Bearer {}", reader.token));
    for node_name in [EAST_1, EAST_2, "east-3"] {
        for route in ["files/file".into(), format!("blobs/{oid}")] {
            let send_request = |headers: &[(&str, &str)]| {
                let (path, headers) = (
                    format!("/api/v1/repos/{}/{route}", remote.name),
                    [headers, &[("Authorization", &authorization)]].concat(),
                );
                cluster.send_request(node_name, "GET", &path, &headers, &[]).unwrap()
            };
            for (range, start, end) in [
                ("0-0", 0, 1),
                ("70000-899999", 70_000, 900_000),
                ("-5", 999_995, 1_000_000),
                ("999990-", 999_990, 1_000_000),
                ("999990-2000000", 999_990, 1_000_000),
            ] {
                let response = send_request(&[("Range", &format!("bytes={range}")), ("If-Range", &etag)])
                    .expect_status(206);
                assert!(response.text == content[start..end], "range={range}");
                assert_eq!(response.headers["Content-Range"], format!("bytes {start}-{}/1000000", end - 1));
            }
            let response = send_request(&[("Range", "bytes=1000000-")]);
            assert_eq!(response.headers["Content-Range"], "bytes */1000000");
            assert_eq!(response.expect_error(416), "range_not_satisfiable");
            for tags in [&etag, &format!("\"other\", W/{etag}"), "*"] {
                let response =
                    send_request(&[("If-None-Match", tags), ("Range", "bytes=0-1")]).expect_status(304);
                assert_eq!(response.headers["ETag"], etag);
            }
            for headers in [
                &[("If-None-Match", "\"other\"")][..],
                &[("Range", "bytes=0-1,5-6")],
                &[("Range", "bytes=5-1")],
                &[("Range", "bytes=0-1"), ("If-Range", "\"other\"")],
                &[("Range", "bytes=0-1"), ("If-Range", &oid)],
                &[("Range", "bytes=0-1"), ("If-Range", "")],
                &[("Range", "bytes=0-1"), ("If-Range", &etag), ("If-Range", "\"other\"")],
                &[("If-Match", "*")],
                &[("If-Match", "\"other\""), ("If-Match", &etag)],
            ] {
                assert!(send_request(headers).expect_status(200).text == content, "headers={headers:?}");
            }
            send_request(&[("If-Match", &etag), ("Range", "bytes=0-1")]).expect_status(206);
            for tags in ["\"other\"", &format!("W/{etag}"), &oid, ""] {
                let response = send_request(&[("If-Match", tags), ("Range", "bytes=0-1")]);
                assert_eq!(response.expect_error(412), "precondition_failed", "tags={tags}");
            }
        }
        for route in ["/log", "/merge-bases", "/compare", "/archive?format=tar", "/files/empty"] {
            assert!(
                reader.send_get(node_name, route).expect_status(200).text
                    == reader.send_get(WEST_1, route).text,
                "route={route}"
            );
        }
        let lookup = reader.call_api(node_name, "POST", "/ref-lookups", &json!({"names": [MAIN]}));
        assert_eq!(lookup.expect_json(200), json!({"oids": [commit]}));
    }
}

#[test]
fn lists_refs_in_pages_and_looks_them_up() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(50));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    let describe_ref = |(name, oid): (String, String)| match local.resolve_revision(&format!("{oid}^{{}}")) {
        peeled_oid if peeled_oid == oid => json!({"name": name, "oid": oid}),
        peeled_oid => json!({"name": name, "oid": oid, "peeled_oid": peeled_oid}),
    };
    let refs: Vec<_> = local.list_refs().into_iter().map(describe_ref).collect();
    assert_eq!(remote.send_get(EAST_1, "/refs").expect_json(200), json!({"refs": refs}));
    for (prefix, limit) in [("", 5), ("refs/heads/topic/", 5), ("refs/tags/", 1)] {
        let selected: Vec<_> =
            refs.iter().filter(|entry| get_text(&entry["name"]).starts_with(prefix)).collect();
        let mut start_after = "";
        for (index, page) in selected.chunks(limit).enumerate() {
            let route = format!("/refs?prefix={prefix}&limit={limit}&start_after={start_after}");
            start_after = get_text(&page[page.len() - 1]["name"]);
            let expected = json!({"refs": page, "next_start_after": ((index + 1) * limit < selected.len()).then_some(start_after)});
            assert_eq!(remote.send_get(NODES[index], &route).expect_json(200), expected, "route={route}");
        }
    }
    assert_eq!(
        remote.send_get(EAST_1, "/refs?start_after=z").expect_json(200),
        json!({"refs": [], "next_start_after": null})
    );

    let look_up_refs =
        |names: &[&str]| remote.call_api(FAR_1, "POST", "/ref-lookups", &json!({"names": names}));
    let (main, tag) = (local.resolve_revision("main"), local.resolve_revision("v25"));
    assert_eq!(
        look_up_refs(&["refs/tags/v25", "refs/heads/topic", MAIN, MAIN]).expect_json(200),
        json!({"oids": [tag, null, main, main]})
    );
    assert_eq!(look_up_refs(&[]).expect_json(200), json!({"oids": []}));
    assert_eq!(look_up_refs(&[MAIN; 1000]).expect_json(200)["oids"][999], main);
    assert_contains(&look_up_refs(&[MAIN; 1001]).expect_status(422).text, "names has 1001 elements");
    assert_contains(
        &look_up_refs(&[MAIN, "main"]).expect_status(422).text,
        r#"names[1]: invalid ref name \"main\""#,
    );
}

#[test]
fn errors_name_the_field_and_its_value() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(3));
    local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    let [commit, tree, blob] =
        ["main", "main:", "main:directory-1/file-1"].map(|revision| local.resolve_revision(revision));
    let absent_oid = "1".repeat(40);
    let cases: [(&str, u16, &str); _] = [
        ("/log/absent", 404, "revision=\"absent\""),
        ("/log/main?exclude=main~1", 422, "exclude=\"main~1\""),
        ("/log/main?exclude=", 422, "exclude=\"\""),
        ("/log/main?limit=0", 422, "limit=0"),
        ("/log/main?limit=many", 422, "limit=many"),
        ("/log/main?path=../a", 422, "path=\"../a\""),
        ("/log/main?cursor=abcdefgh", 422, "cursor=\"abcdefgh\""),
        ("/log/nested", 422, &format!("revision={tree} is a tree")),
        (&format!("/merge-bases?head={absent_oid}"), 404, &format!("head: object {absent_oid}")),
        (&format!("/compare?base={blob}"), 422, &format!("base={blob} is a blob")),
        ("/compare?patch=yes", 422, "patch=yes"),
        (
            "/compare?base=notes/commits&from_merge_base=true",
            422,
            &format!("head={commit} have no merge base"),
        ),
        ("/trees?recursive=1", 422, "recursive=1"),
        ("/blobs/main", 422, "oid=\"main\""),
        (&format!("/blobs/{commit}"), 422, &format!("oid={commit} is a commit")),
        (&format!("/blobs/{absent_oid}"), 404, &absent_oid),
        ("/archive?format=zip", 422, "format=\"zip\""),
        ("/archive?path=absent", 404, "path \"absent\""),
        ("/archive?path=a/../b", 422, "path \"a/../b\""),
        ("/archive?path=.git", 422, "path \".git\""),
        ("/refs?limit=10001", 422, "limit=10001"),
    ];
    for (route, status, expected) in cases {
        assert_contains(
            get_text(&remote.send_get(EAST_2, route).expect_json(status)["error"]["message"]),
            expected,
        );
    }
    for route in ["/log/", "/log?limit=", "/log?cursor=", "/archive?path=", "/archive?path=../"] {
        let text = remote.send_get(EAST_2, &format!("{route}{}", remote.token)).text;
        assert!(!text.contains(&remote.token[10..30]), "text={text}");
    }
}

#[test]
fn says_why_a_file_has_no_patch() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let base = local.commit_file("binary", "text");
    write_files(&local, &[("binary", b"\0"), ("large", &vec![b'\n'; (1 << 20) + 1]), ("latin", b"\xe9\n")]);
    local.run_git(&["add", "."]);
    local.run_git(&["update-index", "--add", "--cacheinfo", &format!("160000,{base},module")]);
    local.run_git(&["commit", "-m", "Add files"]);
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let files = list_all_pages(&remote, &format!("/compare?base={base}&patch=true"), "files");
    let actual: Value = files.iter().map(|file| json!([file["patch_omitted"], file["patch"]])).collect();
    assert_eq!(
        actual,
        json!([
            ["binary", null],
            ["too_large", null],
            [null, "@@ -0,0 +1 @@\n+\u{fffd}\n"],
            ["submodule", null]
        ])
    );
    assert!(get_text(&files[2]["encoded_patch"]).ends_with("%0A%2B%E9%0A"));
}

#[test]
fn a_commit_moves_a_submodule_and_reuses_a_stored_blob() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let mut parent = local.commit_file("file", "[submodule \"a\"]\n\turl = -a\n");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    let (blob, absent_oid) = (local.resolve_revision("main:file"), "1".repeat(40));
    let build_request = |parent: &str, changes: Value| {
        let mut request = build_file_commit(MAIN, Some(parent), "");
        request["changes"] = changes;
        request
    };
    for (change, code, expected) in [
        (json!({"path": "a", "oid": absent_oid}), "missing_object", format!("\"a\": oid={absent_oid}")),
        (json!({"path": "a", "oid": parent}), "invalid_request", format!("oid={parent} is a commit")),
        (json!({"path": "a", "oid": "abc", "mode": "160000"}), "invalid_request", "oid=\"abc\"".into()),
        (json!({"path": "a", "oid": blob, "content": ""}), "invalid_request", "exactly one of".into()),
        (json!({"path": "a", "oid": blob, "mode": "040000"}), "invalid_request", "mode=\"040000\"".into()),
        (json!({"path": "a", "content": "", "mode": "160000"}), "invalid_request", "mode=\"160000\"".into()),
        (json!({"path": ".gitmodules", "oid": blob}), "invalid_request", format!("invalid blob {blob}")),
    ] {
        let error = &remote
            .call_api(WEST_1, "POST", "/commits", &build_request(&parent, json!([change])))
            .expect_json(422)["error"];
        assert_eq!(error["code"], code, "change={change}");
        assert_contains(get_text(&error["message"]), &expected);
    }
    for (index, oid) in [absent_oid, "2".repeat(40)].iter().enumerate() {
        let changes = json!([{"path": "lib/module", "mode": "160000", "oid": oid}, {"path": format!("copy-{index}"), "mode": (index == 1).then_some("100755"), "oid": blob}]);
        parent = remote.create_commit(FAR_1, &build_request(&parent, changes));
    }
    let clone = GitRepository::clone_remote(&[&remote.get_url(EAST_2)]);
    clone.check_objects();
    let expected = format!(
        "100644 {blob} copy-0\n100755 {blob} copy-1\n100644 {blob} file\n160000 {} lib/module",
        "2".repeat(40)
    );
    assert_eq!(
        clone.run_git(&["ls-tree", "-r", "--format=%(objectmode) %(objectname) %(path)", "main"]),
        expected
    );
}
