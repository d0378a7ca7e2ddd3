//! Random histories, on which every answer must be that of Git.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::{get_text, list_all_pages};
use crate::harness::*;

const COMMIT_COUNT: usize = 40;

/// The mode and the lines of each path.
type Files = BTreeMap<String, (&'static str, Vec<String>)>;

fn draw_path(random: &mut StdRng) -> String {
    // These sort around the slash of the directory `a`.
    let names = ["a", "a.b", "a0", "b", "c"];
    (0..random.random_range(2..4))
        .map(|_| names[random.random_range(0..names.len())])
        .collect::<Vec<_>>()
        .join("/")
}

/// Lines are distinct, so two files have one minimal diff.
fn draw_line(random: &mut StdRng) -> String {
    let (indent, number) = (["", "  ", "\t"][random.random_range(0..3)], random.random::<u32>());
    format!("{indent}line {number} {}", "\u{e9}".repeat(random.random_range(0..45)))
}

fn change_file(files: &mut Files, random: &mut StdRng) {
    let old_path = files.keys().choose(random).cloned().filter(|_| random.random_bool(0.7));
    let (mut path, (mut mode, mut lines)) = match old_path {
        Some(path) if random.random_bool(0.15) => (draw_path(random), files[&path].clone()),
        Some(path) => files.remove_entry(&path).unwrap(),
        None => (
            draw_path(random),
            ("100644", (0..random.random_range(0..30)).map(|_| draw_line(random)).collect()),
        ),
    };
    match random.random_range(0..8) {
        0 => return,
        1 => mode = "100755",
        2..5 => path = draw_path(random),
        _ => {}
    }
    for _ in 0..random.random_range(0..5) {
        let start = random.random_range(0..=lines.len());
        let end = lines.len().min(start + random.random_range(0..3));
        lines.splice(start..end, [draw_line(random)]);
    }
    files.retain(|other, _| {
        !other.starts_with(&format!("{path}/")) && !path.starts_with(&format!("{other}/"))
    });
    files.insert(path, (mode, lines));
}

/// Commit `index` is the branch `c{index}`. A merge takes each path from a random parent.
fn create_random_history(random: &mut StdRng) -> GitRepository {
    let (mut stream, mut versions) = (String::new(), Vec::<Files>::new());
    for index in 0..COMMIT_COUNT {
        let parent_count = [1, 1, 2, 2, 3][random.random_range(0..5)];
        let parents = (index.saturating_sub(5)..index).sample(random, parent_count);
        let mut files = parents.first().map(|parent| versions[*parent].clone()).unwrap_or_default();
        for directory in ["a/", "b/", "c/"] {
            if let Some(parent) = parents.iter().choose(random) {
                files.retain(|path, _| !path.starts_with(directory));
                files.extend(
                    versions[*parent].clone().into_iter().filter(|(path, _)| path.starts_with(directory)),
                );
            }
        }
        for _ in 0..[100, 8, 1, 0][parents.len()] {
            change_file(&mut files, random);
        }
        stream += &format!(
            "commit refs/heads/c{index}\ncommitter A <a> {} +0000\ndata <<END\n{index}\nEND\n",
            1000 + index
        );
        for (position, parent) in parents.iter().enumerate() {
            stream += &format!("{} refs/heads/c{parent}\n", if position == 0 { "from" } else { "merge" });
        }
        stream += "deleteall\n";
        for (path, (mode, lines)) in &files {
            let content = lines.join("\n") + if lines.len() % 5 == 0 { "" } else { "\n" };
            stream += &format!("M {mode} inline {path}\ndata {}\n{content}\n", content.len());
        }
        versions.push(files);
    }
    let local = GitRepository::create_empty();
    local.run_git_with_input(&["fast-import", "--quiet"], stream.as_bytes());
    local
}

/// Returns the `files` that a comparison with patches must have.
fn describe_git_diff(local: &GitRepository, arguments: &[&str]) -> Vec<Value> {
    let run_diff = |options: &[&str]| {
        String::from_utf8(local.run_git_with_input(&[&["diff"], options, arguments].concat(), b"")).unwrap()
    };
    let (raw_output, patch_output) = (run_diff(&["--raw", "--no-abbrev"]), run_diff(&[]));
    let describe_file = |(line, section): (&str, &str)| {
        let fields: Vec<_> = line[1..].split([' ', '\t']).collect();
        let [old, new] = [0, 1].map(|side| {
            (fields[side] != "000000").then(|| json!({"mode": fields[side], "oid": fields[side + 2]}))
        });
        let patch = section.find("\n@@").map_or("", |start| &section[start + 1..]);
        let mut file = json!({"path": fields.last(), "old": old, "new": new, "patch": patch});
        if fields[4].starts_with('R') {
            file["old_path"] = json!(fields[5]);
        }
        file
    };
    raw_output.lines().zip(patch_output.split("diff --git ").skip(1)).map(describe_file).collect()
}

#[test]
fn comparisons_and_trees_agree_with_git() {
    let (cluster, mut inexact_rename_count) = (TestCluster::get_shared(), 0);
    for seed in 0..2 {
        let (remote, mut random) = (cluster.create_remote(), StdRng::seed_from_u64(seed));
        let local = create_random_history(&mut random);
        local.run_git(&["push", "--all", &remote.get_url(EAST_1)]);
        for _ in 0..8 {
            let [base, head] = [(); 2].map(|()| format!("c{}", random.random_range(0..COMMIT_COUNT)));
            for (query, option, dots) in [
                ("", "--no-renames", ".."),
                ("&renames=true", "-M", ".."),
                ("&renames=true&from_merge_base=true", "-M", "..."),
            ] {
                let route = format!("/compare?base={base}&head={head}&patch=true&limit=9{query}");
                let expected = describe_git_diff(&local, &[option, &format!("{base}{dots}{head}")]);
                assert_eq!(list_all_pages(&remote, &route, "files"), expected, "seed={seed}, route={route}");
                inexact_rename_count += expected
                    .iter()
                    .filter(|file| file["old_path"].is_string() && file["patch"] != "")
                    .count();
            }
            for is_recursive in [true, false] {
                let route = format!(
                    "/trees?revision={head}&recursive={is_recursive}&limit={}",
                    if is_recursive { 11 } else { 2 }
                );
                let format_entry = |entry: &Value| {
                    ["mode", "type", "oid", "name"].map(|field| get_text(&entry[field])).join(" ")
                };
                let actual: Vec<_> =
                    list_all_pages(&remote, &route, "entries").iter().map(format_entry).collect();
                let expected = local.run_git(&["ls-tree", if is_recursive { "-rt" } else { "-t" }, &head]);
                assert_eq!(actual.join("\n"), expected.replace('\t', " "), "seed={seed}, route={route}");
            }
        }
    }
    assert!(inexact_rename_count > 20, "inexact_rename_count={inexact_rename_count}");
}

#[test]
fn logs_and_merge_bases_agree_with_git() {
    let cluster = TestCluster::get_shared();
    for seed in 2..4 {
        let (remote, mut random) = (cluster.create_remote(), StdRng::seed_from_u64(seed));
        let local = create_random_history(&mut random);
        local.run_git(&["push", "--all", &remote.get_url(EAST_1)]);
        for path in ["", "a", "b/", "c", "a/a", "b/c", "a.b/a0", "absent"] {
            let [base, head] = [0, 30].map(|start| format!("c{}", random.random_range(start..COMMIT_COUNT)));
            for (query, range) in
                [(String::new(), head.clone()), (format!("&exclude={base}"), format!("{base}..{head}"))]
            {
                let route = format!("/log/{head}?path={path}&limit=3{query}");
                let commits = list_all_pages(&remote, &route, "commits");
                let actual: Vec<_> = commits.iter().map(|commit| get_text(&commit["oid"])).collect();
                let arguments: Vec<_> = ["log", "--format=%H", &range, "--", path]
                    .into_iter()
                    .filter(|word| !word.is_empty())
                    .collect();
                assert_eq!(actual.join("\n"), local.run_git(&arguments), "seed={seed}, route={route}");
            }
            let expected = local.run_git(&["merge-base", "--all", &base, &head]);
            let actual =
                remote.send_get(FAR_1, &format!("/merge-bases?base={base}&head={head}")).expect_json(200);
            assert_eq!(
                actual,
                json!({"oids": Vec::from_iter(expected.lines())}),
                "seed={seed}, base={base}, head={head}"
            );
        }
        let page = remote.send_get(EAST_1, "/log/c39?limit=1").expect_json(200);
        assert_eq!(page["commits"], json!([remote.send_get(EAST_1, "/commits/c39").expect_json(200)]));
    }
}
