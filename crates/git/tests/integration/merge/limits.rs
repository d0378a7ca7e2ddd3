//! Changes that would exhaust the stack, the memory or the time of a landing replica.

use LandingMethod::{Rebase, Squash};
use refquorum_git::object::{FileMode, encode_commit};
use refquorum_git::{Error, MemoryBudget, ObjectKind, ShortagePolicy};

use super::*;

type Entry = (FileMode, ObjectId);

fn store_file(repository: &Repository, text: &str) -> Entry {
    (FileMode::FILE, repository.source.insert_object(ObjectKind::Blob, text.as_bytes()).unwrap())
}

fn store_directory(repository: &Repository, entries: impl IntoIterator<Item = (String, Entry)>) -> Entry {
    let entries = Vec::from_iter(entries);
    let entries = Vec::from_iter(entries.iter().map(|(name, (mode, oid))| (*mode, name.as_str(), *oid)));
    (FileMode::TREE, repository.source.insert_object(ObjectKind::Tree, &create_tree(&entries)).unwrap())
}

fn store_commit(repository: &Repository, (_, tree): Entry, parents: &[ObjectId], message: &str) -> ObjectId {
    let data = encode_commit(&tree, parents, &create_signature(), &create_signature(), message.as_bytes());
    repository.source.insert_object(ObjectKind::Commit, &data).unwrap()
}

/// Returns a tip and a source. `store_root` gets 0 for their base, 1 for the tip and 2 for the source.
fn store_sides(repository: &Repository, store_root: impl Fn(usize) -> Entry) -> [ObjectId; 2] {
    let base = store_commit(repository, store_root(0), &[], "Base");
    [1, 2].map(|side| store_commit(repository, store_root(side), &[base], "Side"))
}

/// Applies `sources` in one batch, within `memory_budget`.
fn apply_sources(
    repository: &Repository,
    memory_budget: u64,
    tip: ObjectId,
    sources: &[ObjectId],
) -> Result<(), MergeError> {
    let (reservation, cache) = (
        MemoryBudget::new(memory_budget).create_reservation(ShortagePolicy::Fail),
        &mut AncestorCache::default(),
    );
    let mut builder =
        BatchBuilder::new(repository.get_reader().with_reservation(&reservation), cache, tip, 0)?;
    sources.iter().try_for_each(|source| builder.add_change(&create_change(*source, Squash), &[]).map(drop))
}

fn assert_limit<T: std::fmt::Debug>(result: Result<T, MergeError>, expected: &str) {
    assert!(
        matches!(&result, Err(MergeError::Other(Error::LimitExceeded { name, .. })) if *name == expected),
        "result={result:?}"
    );
}

#[test]
fn merges_a_file_whose_diff_recurses_once_per_line() {
    let build_text = |title: &str, has_previous_ids: bool| {
        let format_record =
            |id: u32| if has_previous_ids { format!("{id}\n{}\n", id - 1) } else { format!("{id}\n") };
        format!("{title}\n#\nid\n0\n{}", String::from_iter((1..12_000).map(format_record)))
    };
    let (repository, texts) = (Repository::new(SHA1), [("old", true), ("new", true), ("old", false)]);
    let [tip, source] = store_sides(&repository, |side| {
        store_directory(
            &repository,
            [("file".into(), store_file(&repository, &build_text(texts[side].0, texts[side].1)))],
        )
    });
    let oid = land_change(&repository, tip, source, Rebase).unwrap();
    assert_eq!(read_file(&repository, oid, "file").unwrap(), build_text("new", false));
}

#[test]
fn charges_the_entries_of_all_open_directories() {
    let repository = Repository::new(SHA1);
    let [tip, source] = store_sides(&repository, |side| {
        let file = store_file(&repository, &side.to_string());
        (0..100).fold(file, |entry, _| {
            let added_files = (0..if side == 2 { 2000 } else { 0 }).map(|index| (format!("x{index}"), file));
            store_directory(&repository, added_files.chain([("a".into(), entry)]))
        })
    });
    let (budget, cache) = (MemoryBudget::new(32 << 20), &mut AncestorCache::default());
    let reservation = budget.create_reservation(ShortagePolicy::Fail);
    let mut builder =
        BatchBuilder::new(repository.get_reader().with_reservation(&reservation), cache, tip, 0).unwrap();
    repository.take_lookup_count();
    assert_limit(builder.add_change(&create_change(source, Squash), &[]), "memory_budget");
    // The limit applies during the descent, before the innermost directory is in memory.
    let lookup_count = repository.take_lookup_count();
    assert!(lookup_count < 200, "lookup_count={lookup_count}");
}

#[test]
fn releases_the_memory_of_each_change() {
    let repository = Repository::new(SHA1);
    let files = Vec::from_iter((0..2000).map(|index| store_file(&repository, &format!("{index}\n"))));
    let store_root = |name: &str, changed_index| {
        let changed_file = store_file(&repository, &format!("{changed_index}\nchanged\n"));
        let entries = (0..).zip(&files).map(|(index, file)| {
            (format!("{index}"), if index == changed_index { changed_file } else { *file })
        });
        store_directory(&repository, [(name.into(), store_directory(&repository, entries))])
    };
    let base = store_commit(&repository, store_root("old", -1), &[], "Base");
    let tip = store_commit(&repository, store_root("new", -1), &[base], "Move");
    let sources = Vec::from_iter(
        (0..40).map(|index| store_commit(&repository, store_root("old", index), &[base], "Edit")),
    );
    apply_sources(&repository, 32 << 20, tip, &sources).unwrap();
}

#[test]
fn bounds_the_size_of_the_conflicting_paths() {
    let repository = Repository::new(SHA1);
    let [tip, source] = store_sides(&repository, |side| {
        let files = (0..100).map(|index| (format!("{index}"), store_file(&repository, &side.to_string())));
        (0..20).fold(store_directory(&repository, files), |entry, _| {
            store_directory(&repository, [("x".repeat(4000), entry)])
        })
    });
    let Err(MergeError::Conflict(paths)) = land_change(&repository, tip, source, Squash) else {
        panic!("expected a conflict")
    };
    assert!((1..=32 << 10).contains(&paths.concat().len()));
}

#[test]
fn bounds_the_cost_of_repeated_subtrees() {
    let repository = Repository::new(SHA1);
    let [tip, source] = store_sides(&repository, |side| {
        let file = store_file(&repository, &side.min(1).to_string());
        let directory = (0..40)
            .fold(file, |entry, _| store_directory(&repository, ["a", "b"].map(|name| (name.into(), entry))));
        store_directory(&repository, [("directory".into(), directory), (format!("file-{side}"), file)])
    });
    assert_limit(apply_sources(&repository, 32 << 20, tip, &[source]), "max_landing_cost");
}

#[test]
fn charges_wildcard_attributes_before_their_match() {
    let repository = Repository::new(SHA1);
    let attributes = store_file(&repository, &format!("*{}b* text\n", "a".repeat(2000)).repeat(125));
    let [tip, source] = store_sides(&repository, |side| {
        let file = store_file(&repository, ["1\n2\n3\n", "x\n2\n3\n", "1\n2\nx\n"][side]);
        let directory =
            (0..5).fold(file, |entry, _| store_directory(&repository, [("a".repeat(4000), entry)]));
        store_directory(&repository, [(".gitattributes".into(), attributes), ("directory".into(), directory)])
    });
    assert_limit(land_change(&repository, tip, source, Squash), "max_landing_cost");
}

#[test]
fn bounds_the_number_of_bases() {
    let repository = Repository::new(SHA1);
    let tree = store_directory(&repository, []);
    let base = store_commit(&repository, tree, &[], "Base");
    let parents = Vec::from_iter(
        (0..=10_000).map(|index| store_commit(&repository, tree, &[base], &index.to_string())),
    );
    let [tip, source] = ["Tip", "Source"].map(|message| store_commit(&repository, tree, &parents, message));
    assert_limit(land_change(&repository, tip, source, Squash), "max_landed_base_count");
}

#[test]
fn bounds_the_cost_of_repeated_diffs() {
    let repository = Repository::new(SHA1);
    let commit_entries = |parents: &[ObjectId], moved_count: usize, updated_count: usize| {
        let format_entry = |index| {
            format!(
                "[{index}]\nversion {index} {}\nsize {index}\nurl {index} {}\n",
                index < updated_count,
                index < moved_count
            )
        };
        let file = store_file(&repository, &String::from_iter((0..8000).map(format_entry)));
        store_commit(&repository, store_directory(&repository, [("file".into(), file)]), parents, "Edit")
    };
    let base = commit_entries(&[], 0, 0);
    let (tip, first) = (commit_entries(&[base], 8000, 0), commit_entries(&[base], 0, 1));
    land_change(&repository, tip, first, Rebase).unwrap();
    let source = (2..=12).fold(first, |parent, count| commit_entries(&[parent], 0, count));
    assert_limit(land_change(&repository, tip, source, Rebase), "max_landing_cost");
}

#[test]
fn rebases_a_change_of_many_files_across_many_commits() {
    let repository = Repository::new(SHA1);
    let store_files = |text| {
        store_directory(
            &repository,
            (0..6000).map(|index| (format!("{index}"), store_file(&repository, text))),
        )
    };
    let commit_root = |parents: &[ObjectId], directory, counter: usize| {
        let entries =
            [("directory".into(), directory), ("file".into(), store_file(&repository, &counter.to_string()))];
        store_commit(&repository, store_directory(&repository, entries), parents, "Edit")
    };
    let [old, new] = ["old", "new"].map(store_files);
    let base = commit_root(&[], old, 0);
    let tip = (1..=2000).fold(base, |parent, counter| commit_root(&[parent], old, counter));
    let oid = land_change(&repository, tip, commit_root(&[base], new, 0), Rebase).unwrap();
    assert_eq!(read_tree(&repository, &oid), read_tree(&repository, &commit_root(&[], new, 2000)));
}

#[test]
fn rebases_many_commits_of_a_file_that_the_branch_has_changed_often() {
    let repository = Repository::new(SHA1);
    let format_function =
        |name: &str| format!("int {name}() {{\n    log(\"{name}\");\n    return {name};\n}}\n\n");
    let functions = Vec::from_iter((0..1600).map(|index| format_function(&format!("f{index}"))));
    let commit_text = |parents: &[ObjectId], functions: &[String], name: &str| {
        let file = store_file(&repository, &functions.concat());
        let entries = [("file".into(), file), (name.into(), store_file(&repository, name))];
        store_commit(&repository, store_directory(&repository, entries), parents, name)
    };
    let base = commit_text(&[], &functions, "base");
    let [tip, source] = [0..100, 120..140].map(|indexes| {
        let mut functions = functions.clone();
        indexes.fold(base, |parent, index| {
            functions[10 * index] += &format_function(&format!("new{index}"));
            commit_text(&[parent], &functions, &format!("new{index}"))
        })
    });
    let oid = land_change(&repository, tip, source, Rebase).unwrap();
    assert_eq!(read_file(&repository, oid, "file").unwrap().matches("int new").count(), 120);
}

#[test]
fn bounds_the_indexed_size_of_a_commit_with_many_paths() {
    let repository = Repository::new(SHA1);
    let directories = ["0", "1"].map(|text| {
        let file = store_file(&repository, text);
        store_directory(&repository, (0..4000).map(|index| (format!("{index}"), file)))
    });
    let roots = directories.map(|directory| store_directory(&repository, [("data".into(), directory)]));
    let base = store_commit(&repository, roots[0], &[], "Base");
    let tip =
        (1..=500).fold(base, |parent, index| store_commit(&repository, roots[index % 2], &[parent], "Edit"));
    let sources =
        ["notes", "data/notes"].map(|path| repository.commit_files(Some(base), &[(path, "text")]).0);
    apply_sources(&repository, 32 << 20, tip, &sources).unwrap();
}

/// Rebases an edit of 400 lines across 300 commits that each replace `replaced_line_count` other lines of its file.
fn check_large_edit(replaced_line_count: usize) {
    let repository = Repository::new(SHA1);
    let commit_lines = |parents: &[ObjectId], lines: &[String], message: &str| {
        let entries = [("file".into(), store_file(&repository, &lines.concat()))];
        store_commit(&repository, store_directory(&repository, entries), parents, message)
    };
    let mut lines = Vec::from_iter((0..24_000).map(|index| format!("{index}\n")));
    let (base, mut source_lines) = (commit_lines(&[], &lines, "base"), lines.clone());
    (0..400).for_each(|index| source_lines[5 * index] = format!("source {index}\n"));
    let source = commit_lines(&[base], &source_lines, "source");
    let tip = (0..300).fold(base, |parent, index| {
        for offset in 0..replaced_line_count {
            lines[12_000 + index + offset] = format!("branch {index}.{offset}\n");
        }
        commit_lines(&[parent], &lines, "branch")
    });
    let text =
        read_file(&repository, land_change(&repository, tip, source, Rebase).unwrap(), "file").unwrap();
    assert_eq!(
        [text.matches("source").count(), text.matches("branch").count()],
        [400, 299 + replaced_line_count]
    );
}

#[test]
fn rebases_a_large_edit_of_a_file_that_the_branch_has_changed_often() {
    check_large_edit(1);
}

#[test]
fn rebases_a_large_edit_across_commits_whose_lines_exceed_the_index() {
    check_large_edit(300);
}

#[test]
fn charges_an_indexed_path_once_for_all_commits_that_change_it() {
    let repository = Repository::new(SHA1);
    let roots = ["0", "1"].map(|text| {
        let file = store_file(&repository, text);
        store_directory(&repository, (0..28).map(|index| (format!("{index}"), file)))
    });
    let base = store_commit(&repository, roots[0], &[], "Base");
    let tip = (1..=20_000)
        .fold(base, |parent, index| store_commit(&repository, roots[index % 2], &[parent], "Edit"));
    let source = repository.commit_files(Some(base), &[("notes", "text")]).0;
    apply_sources(&repository, 32 << 20, tip, &[source]).unwrap();
}

#[test]
fn rebases_many_commits_across_the_move_of_a_large_directory() {
    let repository = Repository::new(SHA1);
    let store_root = |name: &str, edited_count: usize| {
        let directories = (0..60).map(|directory| {
            let files = (100 * directory..100 * directory + 100).map(|index| {
                (format!("{index}"), store_file(&repository, &format!("{index} {}\n", index < edited_count)))
            });
            (format!("{directory}"), store_directory(&repository, files))
        });
        store_directory(&repository, [(name.into(), store_directory(&repository, directories))])
    };
    let base = store_commit(&repository, store_root("old", 0), &[], "Base");
    let tip = store_commit(&repository, store_root("new", 0), &[base], "Move");
    let source = (0..90).fold(base, |parent, index| {
        repository.commit_files(Some(parent), &[(&format!("old/0/{index}"), &format!("{index} true\n"))]).0
    });
    let oid = land_change(&repository, tip, source, Rebase).unwrap();
    assert_eq!(read_tree(&repository, &oid), store_root("new", 90).1);
}

#[test]
fn squashes_many_commits_of_a_large_file_that_the_branch_has_changed() {
    let repository = Repository::new(SHA1);
    let commit_lines =
        |parent, lines: &[String]| repository.commit_files(parent, &[("file", &lines.concat())]).0;
    let mut lines = Vec::from_iter((0..20_000).map(|index| format!("package-{index} 1.0.0\n")));
    let base = commit_lines(None, &lines);
    let tip = commit_lines(Some(base), &[&lines[..19_999], &["hotfix\n".into()]].concat());
    let first = repository.commit_files(Some(base), &[("notes", "text")]).0;
    let source = (0..400).fold(first, |parent, number| {
        (0..5)
            .for_each(|offset| lines[(5 * number + offset) * 7919 % 19_990] = format!("{number}.{offset}\n"));
        commit_lines(Some(parent), &lines)
    });
    lines[19_999] = "hotfix\n".into();
    for tip in [tip, land_change(&repository, tip, first, Squash).unwrap()] {
        let oid = land_change(&repository, tip, source, Squash).unwrap();
        assert_eq!(read_file(&repository, oid, "file").unwrap(), lines.concat());
    }
}

/// Checks that each method lands `source` on `tip` with the tree `expected`.
fn check_all_methods(repository: &Repository, [tip, source]: [ObjectId; 2], (_, expected): Entry) {
    for method in [Rebase, Squash, LandingMethod::Merge] {
        assert_eq!(read_tree(repository, &land_change(repository, tip, source, method).unwrap()), expected);
    }
}

/// `store_root` gets the number of commits that the branch and the source have made, up to `commit_counts`.
fn check_linear_sides(
    repository: &Repository,
    commit_counts: [usize; 2],
    store_root: impl Fn([usize; 2]) -> Entry,
) {
    let base = store_commit(repository, store_root([0; 2]), &[], "Base");
    let commits = [0, 1].map(|side| {
        (1..=commit_counts[side]).fold(base, |parent, count| {
            let root = store_root([[count, 0], [0, count]][side]);
            store_commit(repository, root, &[parent], &format!("{side}.{count}"))
        })
    });
    check_all_methods(repository, commits, store_root(commit_counts));
}

/// B1122
#[test]
fn lands_across_wide_commits_of_other_files_in_a_large_directory() {
    let repository = Repository::new(SHA1);
    let files = ["0", "1"].map(|text| store_file(&repository, text));
    check_linear_sides(&repository, [300, 50], |[branch_count, source_count]| {
        let entries = (0..500).map(|index| {
            let version = if index < 35 { branch_count % 2 } else { usize::from(index < 35 + source_count) };
            (format!("{index:0200}"), files[version])
        });
        store_directory(&repository, [("directory".into(), store_directory(&repository, entries))])
    });
}

/// B1121
#[test]
fn lands_across_wide_commits_of_the_same_large_file() {
    let repository = Repository::new(SHA1);
    let padding = "x".repeat(400);
    check_linear_sides(&repository, [150, 40], |[branch_count, source_count]| {
        let lines = (0..500).map(|index| {
            let is_changed = index < branch_count || (300..300 + source_count).contains(&index);
            format!("{index} {is_changed} {padding}\n")
        });
        let (large_file, small_file) = (
            store_file(&repository, &String::from_iter(lines)),
            store_file(&repository, &branch_count.to_string()),
        );
        let entries = (0..35).map(|index| (format!("{index}"), small_file));
        store_directory(&repository, entries.chain([("lock".into(), large_file)]))
    });
}

/// B1120
#[test]
fn lands_across_equal_edits_of_other_records() {
    let repository = Repository::new(SHA1);
    let padding = "x".repeat(400);
    check_linear_sides(&repository, [150, 40], |[branch_count, source_count]| {
        let records = (0..500).map(|index| {
            let is_changed = index < branch_count || (300..300 + source_count).contains(&index);
            format!("[{index}] {padding}\nstate = new\ndev = {is_changed}\npeer = true\n")
        });
        store_directory(
            &repository,
            [("records".into(), store_file(&repository, &String::from_iter(records)))],
        )
    });
}

/// B1222
#[test]
fn rebases_the_rename_of_a_file_with_equal_edits_of_other_records() {
    let (repository, padding) = (Repository::new(SHA1), "x".repeat(400));
    let store_root = |name: &str, changed_ranges: &[Range<usize>]| {
        let records = (0..500).map(|index| {
            let is_changed = changed_ranges.iter().any(|range| range.contains(&index));
            format!("[{index}] {padding}\nstate = new\ndev = {is_changed}\npeer = true\n")
        });
        store_directory(&repository, [(name.into(), store_file(&repository, &String::from_iter(records)))])
    };
    let base = store_commit(&repository, store_root("old", &[]), &[], "Base");
    let [tip, parent] = [0..150, 300..312].map(|range| {
        range.clone().fold(base, |parent, index| {
            let root = store_root("old", &[range.start..index, index..index + 1]);
            store_commit(&repository, root, &[parent], &index.to_string())
        })
    });
    let source = store_commit(&repository, store_root("new", &[0..0, 300..312]), &[parent], "Rename");
    let oid = land_change(&repository, tip, source, Rebase).unwrap();
    assert_eq!(read_tree(&repository, &oid), store_root("new", &[0..150, 300..312]).1);
}

/// B1274
#[test]
#[should_panic(expected = "max_landing_cost")]
fn rebases_many_cherry_picked_commits_of_a_large_file() {
    let repository = Repository::new(SHA1);
    let store_root = |prefix: &str, commit_count: usize| {
        let lines = (0..45_000).map(|index| {
            let is_changed = index % 9_000 % 100 == 10 && index % 9_000 / 100 < commit_count;
            format!("package-{index} {is_changed}\n")
        });
        let file = store_file(&repository, &(prefix.to_owned() + &String::from_iter(lines)));
        store_directory(&repository, [("lock".into(), file)])
    };
    let base = store_commit(&repository, store_root("", 0), &[], "Base");
    let hotfix = store_commit(&repository, store_root("hotfix\n", 0), &[base], "Hotfix");
    let [tip, source] = [("hotfix\n", hotfix), ("", base)].map(|(prefix, parent)| {
        (1..=30).fold(parent, |parent, count| {
            store_commit(&repository, store_root(prefix, count), &[parent], &count.to_string())
        })
    });
    assert_eq!(land_change(&repository, tip, source, Rebase).unwrap(), tip);
}

/// B1275
#[test]
#[should_panic(expected = "max_landing_cost")]
fn lands_across_commits_that_each_change_over_1000_lines_of_the_same_file() {
    let repository = Repository::new(SHA1);
    check_linear_sides(&repository, [150, 50], |[branch_count, source_count]| {
        let lines = (0..10_000).map(|index| {
            let version =
                if index < 1_200 { branch_count } else { usize::from(index >= 10_000 - source_count) };
            format!("package-{index} {version} checksum\n")
        });
        store_directory(&repository, [("lock".into(), store_file(&repository, &String::from_iter(lines)))])
    });
}
