//! The routes for a review page, against the output of Git.

use serde_json::Value;

use crate::harness::*;

/// Returns the elements of `field` in all pages of `target`, each page through another node.
fn list_pages(remote: &Remote, target: &str, field: &str) -> Vec<Value> {
    let (mut items, mut suffix) = (Vec::new(), String::new());
    for node_name in NODES.iter().cycle() {
        let page = remote.send_get(node_name, &format!("{target}{suffix}")).expect_json(200);
        items.extend(page[field].as_array().unwrap().iter().cloned());
        let Some(cursor) = page["next_cursor"].as_str() else { break };
        suffix = format!("&cursor={cursor}");
    }
    items
}

fn format_lines(items: &[Value], format_line: impl Fn(&Value) -> String) -> String {
    items.iter().map(|item| format_line(item).replace('"', "") + "\n").collect()
}

/// Returns a repository in which `main` has merged the first commit of `side`.
fn create_history() -> GitRepository {
    let (local, text) =
        (GitRepository::create_empty(), (0..40).map(|line| format!("{line}\n")).collect::<String>());
    std::fs::create_dir_all(local.get_path().join("a/b")).unwrap();
    for path in ["a/b/c", "a.txt", "a/d", "swap", "text"] {
        local.commit_file(path, &text);
    }
    local.run_git(&["switch", "-c", "side"]);
    local.commit_file("a/b/c", "no newline");
    local
        .commit_file("text", text.replace("\n3\n", "\nx\n").replace("\n9\n", "\n").replace("39\n", "39\n40"));
    local.commit_file("binary", "\0");
    local.run_git(&["rm", "swap", "a/d"]);
    std::fs::create_dir(local.get_path().join("swap")).unwrap();
    local.commit_file("swap/file", "1\n");
    local.run_git(&["switch", "main"]);
    local.commit_file("a.txt", "");
    local.run_git(&["merge", "-m", "Merge", "side~3"]);
    local
}

#[test]
fn lists_commits_trees_and_changes_like_git() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), create_history());
    local.run_git(&["push", &remote.get_url(EAST_1), "main", "side"]);
    let run_git =
        |line: &str| local.run_git(&line.split(' ').collect::<Vec<_>>()).trim_end().to_owned() + "\n";

    for (target, range) in
        [("/log/HEAD?limit=2", "main"), ("/log/refs/heads/side?limit=2&exclude=HEAD", "main..side")]
    {
        let commits = list_pages(&remote, target, "commits");
        assert_eq!(
            format_lines(&commits, |commit| commit["oid"].to_string()),
            run_git(&format!("rev-list {range}"))
        );
    }
    let bases = list_pages(&remote, "/merge-bases?head=refs/heads/side", "oids");
    assert_eq!(bases, [local.resolve_revision("side~3")]);

    let entries = list_pages(&remote, "/trees?recursive=true&limit=2&revision=refs/heads/side", "entries");
    let format_entry =
        |entry: &Value| format!("{} {} {}\t{}", entry["mode"], entry["type"], entry["oid"], entry["name"]);
    assert_eq!(format_lines(&entries, format_entry), run_git("ls-tree -r -t side"));

    for (from_merge_base, range) in [(false, "main..side"), (true, "main...side")] {
        let target =
            format!("/compare?head=refs/heads/side&from_merge_base={from_merge_base}&patch=true&limit=2");
        let files = list_pages(&remote, &target, "files");
        let format_file = |file: &Value| {
            let status = if file["old"].is_null() {
                'A'
            } else if file["new"].is_null() {
                'D'
            } else {
                'M'
            };
            format!("{status}\t{}", file["path"])
        };
        assert_eq!(
            format_lines(&files, format_file),
            run_git(&format!("diff --no-renames --name-status {range}"))
        );
        for file in files.iter().filter(|file| file["path"] != "swap") {
            let expected =
                run_git(&format!("diff --no-renames {range} -- {}", file["path"].as_str().unwrap()));
            assert_eq!(
                file["patch"].as_str(),
                expected.find("@@").map(|start| &expected[start..]),
                "{range}: {file}"
            );
        }
    }

    let tree = local.resolve_revision("main^{tree}");
    for suffix in ["/log/HEAD?cursor=x", &format!("/log/{tree}"), "/compare?patch=1", "/trees?limit=1"] {
        assert_eq!(remote.send_get(WEST_1, suffix).expect_error(422), "invalid_request", "suffix={suffix}");
    }
}

#[test]
fn honors_conditions_ranges_and_encodings() {
    let cluster = TestCluster::get_shared();
    let (remote, local, content) =
        (cluster.create_remote(), GitRepository::create_empty(), "0123456789".repeat(50_000));
    local.commit_file("file", &content);
    let arguments = ["-c", "i18n.commitEncoding=ISO-8859-1", "commit", "--amend", "--file=-"];
    local.run_git_with_input(&arguments, b"Caf\xe9\n");
    local.run_git(&["push", &remote.get_url(EAST_1), "main"]);
    assert_eq!(remote.send_get(WEST_1, "/commits/HEAD").expect_json(200)["message"], "Café\n");

    let (etag, authorization) =
        (format!("\"{}\"", local.resolve_revision("main:file")), format!("Bearer {}", remote.token));
    for (conditions, status, expected, content_range) in [
        (&[("If-None-Match", &*format!("\"other\", W/{etag}"))][..], 304, "", None),
        (&[("If-None-Match", "\"other\"")], 200, &content, None),
        (
            &[("Range", "bytes=300002-300004"), ("If-Range", &etag)],
            206,
            "234",
            Some("bytes 300002-300004/500000"),
        ),
        (&[("Range", "bytes=1-999999")], 206, &content[1..], Some("bytes 1-499999/500000")),
        (&[("Range", "bytes=-2")], 206, "89", Some("bytes 499998-499999/500000")),
        (&[("Range", "bytes=0-1"), ("If-Range", "\"other\"")], 200, &content, None),
        (&[("Range", "bytes=0-1,5-6")], 200, &content, None),
        (&[("Range", "bytes=500000-")], 416, "", Some("bytes */500000")),
    ] {
        let (headers, path) = (
            [conditions, &[("Authorization", &authorization)]].concat(),
            format!("/api/v1/repos/{}/files/file", remote.name),
        );
        let response =
            cluster.send_request(WEST_2, "GET", &path, &headers, b"").unwrap().expect_status(status);
        assert!(status == 416 || response.text == expected, "conditions={conditions:?}");
        assert_eq!(response.headers.get("Content-Range").map(|value| value.to_str().unwrap()), content_range);
        assert_eq!(response.headers["ETag"], etag);
    }
}
