//! Clones that start with the ranges of history packs have exactly the objects that stock Git selects.

use std::collections::BTreeSet;

use refquorum_git::pack::{EntryType, read_entry_header};

use crate::harness::pack::FORMAT;
use crate::harness::*;
use crate::packing::{SMALL_PACKS, list_packs};

fn check_clones(remote: &Remote, local: &GitRepository, scope_option: &str, revisions: &[&str]) {
    let collect_lines = |text: String| -> BTreeSet<_> { text.lines().map(String::from).collect() };
    let filters =
        ["blob:none", "tree:0", "tree:2", "blob:limit=100"].map(|filter| format!("--filter={filter}"));
    for filter in filters.iter().map(String::as_str).chain(["--no-filter"]) {
        let clone = GitRepository::clone_remote(&[
            "--bare",
            "--no-tags",
            scope_option,
            filter,
            &remote.get_url(EAST_1),
        ]);
        let listing = [&["rev-list", "--objects", "--no-object-names", filter], revisions].concat();
        let actual = clone.run_git(&["cat-file", "--batch-all-objects", "--batch-check=%(objectname)"]);
        let expected = collect_lines(local.run_git(&listing));
        let actual = collect_lines(actual);
        let (missing, extra) = (&expected - &actual, &actual - &expected);
        assert!(actual == expected, "{scope_option} {filter}: missing={missing:?}, extra={extra:?}");
        assert_contains(&clone.run_git(&["count-objects", "-v"]), &format!("in-pack: {}\n", expected.len()));
        assert_eq!(count_ref_deltas(&clone), 0, "{scope_option} {filter}");
    }
}

/// gitoxide 0.85 and go-git 5.14 fail at a ref delta whose base is in the same pack.
fn count_ref_deltas(clone: &GitRepository) -> usize {
    let mut files = std::fs::read_dir(clone.get_path().join("objects/pack")).unwrap();
    let pack_file = files.next().unwrap().unwrap().path().with_extension("pack");
    let (index, pack) = (std::fs::read(pack_file.with_extension("idx")), std::fs::read(pack_file).unwrap());
    let listing = String::from_utf8(clone.run_git_with_input(&["show-index"], &index.unwrap())).unwrap();
    let is_ref_delta = |line: &&str| {
        let offset: usize = line.split(' ').next().unwrap().parse().unwrap();
        matches!(read_entry_header(&mut &pack[offset..], FORMAT).unwrap().0, EntryType::RefDelta { .. })
    };
    listing.lines().filter(is_ref_delta).count()
}

#[test]
fn sends_exactly_the_selected_objects_also_after_a_forced_update() {
    let cluster = TestCluster::start_private(&SMALL_PACKS);
    let (remote, local) = (cluster.create_remote(), GitRepository::create_with_history(200));
    // Git's depth filter treats a tagged tree differently if it is also the tree of a commit.
    local.run_git(&["tag", "--delete", "tree", "nested"]);
    let push_all = || local.run_git(&["push", "--mirror", &remote.get_url(EAST_1)]);
    push_all();
    wait_until("the node has many packs", || list_packs(&cluster, EAST_1).len() > 8);

    // A branch restores packed objects and edits one, and a tag names the edited blob.
    let path = "directory-1/file-1";
    local.run_git(&["checkout", "-b", "restored"]);
    local.run_git(&["checkout", "main~100", "--", "."]);
    local.commit_file(path, std::fs::read_to_string(local.get_path().join(path)).unwrap() + "edit\n");
    local.run_git(&["tag", "edited-blob", &format!("HEAD:{path}")]);
    push_all();
    check_clones(&remote, &local, "--mirror", &["--all"]);

    local.run_git(&["branch", "--force", "main", "main~133"]);
    push_all();
    // Git requests `include-tag` for a single branch, even with `--no-tags`.
    check_clones(&remote, &local, "--single-branch", &["main", "v25", "v50"]);
}
