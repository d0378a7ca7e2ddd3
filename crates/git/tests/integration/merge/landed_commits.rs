//! Sources that continue commits which have landed before.

use LandingMethod::{Merge, Rebase, Squash};
use refquorum_git::{FileChange, ObjectKind, build_commit};

use super::*;

pub(super) fn commit_file(repository: &Repository, parent: ObjectId, path: &str, text: &str) -> ObjectId {
    repository.commit_files(Some(parent), &[(path, text)]).0
}

/// Commits with a distinct `message`. A text of `None` deletes its path.
pub(super) fn commit_edits(
    repository: &Repository,
    parent: ObjectId,
    message: &str,
    edits: &[(&str, Option<&str>)],
) -> ObjectId {
    let files = Vec::from_iter(edits.iter().filter_map(|(path, text)| Some((*path, (*text)?))));
    let mut request = create_commit_request(Some(parent), &files);
    let deleted_paths = edits.iter().filter(|(_, text)| text.is_none());
    request
        .changes
        .extend(deleted_paths.map(|(path, _)| FileChange::Delete { path: path.as_bytes().into() }));
    request.message = message.into();
    let commit = build_commit(&repository.get_reader(), &request).unwrap();
    repository.store_pack(commit.pack.into()).unwrap();
    commit.oid
}

/// Returns a merge commit of `parents` with the tree of the commit `content`.
fn commit_merge(repository: &Repository, parents: [ObjectId; 2], content: ObjectId) -> ObjectId {
    let (tree, signature) = (read_tree(repository, &content), create_signature());
    let data = refquorum_git::object::encode_commit(&tree, &parents, &signature, &signature, b"Merge\n");
    repository.source.insert_object(ObjectKind::Commit, &data).unwrap()
}

/// Returns a repository, a commit whose `file` has the lines `a`, `b` and `c`, and a child of that commit.
fn create_branch() -> (Repository, ObjectId, ObjectId) {
    let repository = Repository::new(SHA1);
    let base = repository.commit_files(None, &[("file", "a\nb\nc\n")]).0;
    let tip = commit_file(&repository, base, "other", "text");
    (repository, base, tip)
}

pub(super) fn assert_conflict(result: Result<ObjectId, MergeError>) {
    assert!(matches!(&result, Err(MergeError::Conflict(paths)) if *paths == [b"file"]), "result={result:?}");
}

#[test]
fn applies_a_reverted_commit_that_the_source_has_again() {
    let (repository, mut source, mut tip) = create_branch();
    for text in ["A\nb\nc\n", "a\nb\nc\n", "A\nb\nc\n"] {
        source = commit_file(&repository, source, "file", text);
        tip = land_change(&repository, tip, source, Rebase).unwrap();
        assert_eq!(read_file(&repository, tip, "file").unwrap(), text);
    }
}

#[test]
fn skips_and_names_any_number_of_commits_with_one_author_and_message() {
    for method in [Rebase, Squash] {
        let (repository, mut source, tip) = create_branch();
        let mut landed_oids = Vec::new();
        for index in 0..20 {
            source = commit_file(&repository, source, "file", &format!("{index}\nb\nc\n"));
            landed_oids.push(source);
        }
        let change =
            Change { message: (method == Squash).then(|| "Squash".into()), ..create_change(source, method) };
        let tip = land_changes(&repository, &mut AncestorCache::default(), tip, &[change]).remove(0).unwrap();
        let tip = commit_file(&repository, tip, "file", "a\nb\nc\n");
        let (source, cache) =
            (commit_file(&repository, source, "next", "text"), &mut AncestorCache::default());
        let mut builder = BatchBuilder::new(repository.get_reader(), cache, tip, 0).unwrap();
        let result = builder.add_change(&create_change(source, Rebase), &[]).unwrap();
        repository.store_pack(builder.build_pack().unwrap().into()).unwrap();
        assert_eq!(result.skipped_oids, landed_oids);
        assert_eq!(
            read_tree(&repository, &result.oid),
            read_tree(&repository, &commit_file(&repository, tip, "next", "text"))
        );
        // Git's merge would apply the reverted commits again.
        for method in [Squash, Merge] {
            assert_conflict(land_change(&repository, tip, source, method));
        }
    }
}

#[test]
fn rejects_a_squash_that_would_omit_the_revert_of_a_landed_commit() {
    let (repository, base, tip) = create_branch();
    let first = commit_file(&repository, base, "file", "A\nb\nc\n");
    let tip = land_change(&repository, tip, first, Squash).unwrap();
    assert_conflict(land_change(
        &repository,
        tip,
        commit_file(&repository, first, "file", "a\nb\nc\n"),
        Squash,
    ));
    let tip =
        land_change(&repository, tip, commit_file(&repository, first, "file", "A\nb\nC\n"), Squash).unwrap();
    assert_eq!(read_file(&repository, tip, "file").unwrap(), "A\nb\nC\n");
}

#[test]
fn rejects_an_edit_without_a_record_that_the_branch_has_made_and_undone() {
    // The same patch, as a rebase of version 0.7.0 has left it, and a larger one, as after its squash.
    for (text, reverted_text) in [("A\nb\nc\n", "a\nb\nc\n"), ("A\nb\nC\n", "a\nb\nC\n")] {
        let (repository, base, tip) = create_branch();
        let [first, tip] = [(base, "A\nb\nc\n"), (tip, text)]
            .map(|(parent, text)| commit_file(&repository, parent, "file", text));
        assert_eq!(land_change(&repository, tip, first, Rebase).unwrap(), tip);
        let (tip, source) = (
            commit_file(&repository, tip, "file", reverted_text),
            commit_file(&repository, first, "next", "text"),
        );
        for method in [Rebase, Squash, Merge] {
            assert_conflict(land_change(&repository, tip, source, method));
        }
    }
}

#[test]
fn uses_each_copy_without_a_record_once() {
    let (repository, mut source, mut tip) = create_branch();
    for text in ["1\nb\nc\n", "2\nb\nc\n"] {
        [source, tip] = [source, tip].map(|parent| commit_file(&repository, parent, "file", text));
    }
    for text in ["a\nb\nc\n", "1\nb\nc\n"] {
        source = commit_file(&repository, source, "file", text);
    }
    let tip = land_change(&repository, tip, source, Rebase).unwrap();
    assert_eq!(read_file(&repository, tip, "file").unwrap(), "1\nb\nc\n");
}

#[test]
fn ignores_the_record_of_an_amended_commit() {
    let (repository, base, tip) = create_branch();
    let source = commit_file(&repository, base, "file", "A\nb\nc\n");
    let copy = land_change(&repository, tip, source, Rebase).unwrap();
    let text = String::from_utf8(repository.get_reader().read_object(&copy).unwrap().data.into()).unwrap();
    let [old_tree, new_tree] = [copy, tip].map(|oid| read_tree(&repository, &oid).to_string());
    let amended = repository
        .source
        .insert_object(ObjectKind::Commit, text.replacen(&old_tree, &new_tree, 1).as_bytes());
    let tip = land_change(&repository, amended.unwrap(), source, Rebase).unwrap();
    assert_eq!(read_file(&repository, tip, "file").unwrap(), "A\nb\nc\n");
}

#[test]
fn rebases_a_branch_that_has_pulled_the_target() {
    let (repository, base, tip) = create_branch();
    let first = commit_file(&repository, base, "file", "1\nb\nc\n");
    let mut source = land_change(&repository, first, tip, Merge).unwrap();
    let mut tip = land_change(&repository, tip, source, Rebase).unwrap();
    for text in ["2\nb\nc\n", "3\nb\nc\n"] {
        source = commit_file(&repository, source, "file", text);
        tip = land_change(&repository, tip, source, Rebase).unwrap();
        assert_eq!(read_file(&repository, tip, "file").unwrap(), text);
    }
}

#[test]
fn keeps_the_encoding_of_the_identities_under_a_new_message() {
    let (repository, base, tip) = create_branch();
    let tree = read_tree(&repository, &commit_file(&repository, base, "file", "text"));
    let land_commit = |name: &[u8], method, message: &str| {
        let identity = [name, b" <test@example.com> 1 +0000\n"].concat();
        let headers = format!("tree {tree}\nparent {base}\nauthor ");
        let data =
            [headers.as_bytes(), &identity, b"committer ", &identity, b"encoding ISO-8859-1\n\nText\n"]
                .concat();
        let source = repository.source.insert_object(ObjectKind::Commit, &data).unwrap();
        let change = Change { message: Some(message.into()), ..create_change(source, method) };
        let oid = land_changes(&repository, &mut AncestorCache::default(), tip, &[change]).remove(0)?;
        let git = GitDirectory::init_repository(SHA1);
        git.pipe_git("unpack-objects --strict", &repository.generate_pack(&[oid], &[]));
        Ok::<_, MergeError>(
            String::from_utf8_lossy(&git.pipe_git(&format!("log -1 --format=%an,%cn,%s {oid}"), b""))
                .into_owned(),
        )
    };
    for method in [Squash, Merge] {
        assert_eq!(land_commit(b"Ren\xe9", method, "New").unwrap(), "René,René,New\n");
        assert_eq!(land_commit(b"Test", method, "Café").unwrap(), "Test,Test,Café\n");
        assert!(land_commit(b"Ren\xe9", method, "Café").unwrap_err().to_string().contains("must be ASCII"));
    }
}

#[test]
fn rejects_a_squash_that_repeats_an_undone_edit_beside_a_new_one() {
    let (repository, base, tip) = create_branch();
    let [first, tip] = [base, tip].map(|parent| commit_file(&repository, parent, "file", "A\nb\nc\n"));
    let tip = commit_file(&repository, tip, "file", "a\nb\nc\n");
    assert_conflict(land_change(
        &repository,
        tip,
        commit_file(&repository, first, "file", "A\nb\nC\n"),
        Squash,
    ));
}

#[test]
fn skips_a_part_of_a_squash_only_if_the_squash_has_its_edits() {
    for (text, has_edit) in [("A\nb\nC\n", true), ("a\nb\nC\n", false), ("a\nB\nc\n", false)] {
        let (repository, base, tip) = create_branch();
        let first = commit_file(
            &repository,
            commit_file(&repository, base, "file", "0\nb\nc\n"),
            "file",
            "A\nb\nc\n",
        );
        let tip =
            land_change(&repository, tip, commit_file(&repository, first, "file", text), Squash).unwrap();
        let tip = commit_file(&repository, tip, "file", "a\nb\nc\n");
        let result = land_change(&repository, tip, commit_file(&repository, first, "next", "text"), Rebase);
        if has_edit {
            let expected = commit_file(&repository, tip, "next", "text");
            assert_eq!(read_tree(&repository, &result.unwrap()), read_tree(&repository, &expected));
        } else {
            assert_conflict(result);
        }
    }
}

#[test]
fn rejects_a_source_that_is_stacked_before_the_last_100_commits_of_a_squash() {
    let (repository, base, tip) = create_branch();
    let first = commit_file(&repository, base, "counter", "0");
    let second = commit_file(&repository, first, "file", "A\nb\nc\n");
    let third = commit_file(&repository, second, "file", "a\nb\nc\n");
    let last =
        (0..100).fold(third, |parent, index| commit_file(&repository, parent, "steps", &index.to_string()));
    let tip = land_change(&repository, tip, last, Squash).unwrap();
    for method in [Rebase, Squash, Merge] {
        let result = land_change(&repository, tip, commit_file(&repository, second, "next", "text"), method);
        assert!(matches!(result, Err(MergeError::Conflict(_))), "result={result:?}");
        land_change(&repository, tip, commit_file(&repository, last, "next", "text"), method).unwrap();
    }
}

#[test]
fn skips_a_copy_without_a_record_whose_lines_align_differently() {
    let prefix = "#[test]\nfn t1() {\n    init();\n}\n\nx2\n    init();\n    init();\n#[test]\nfn t5() {\n    init();\n}\n";
    let build_text = |other: &str, own: &str| format!("{prefix}{other}\n{own}x6\nx7\n\n\nx10\n");
    let (other, own) =
        ("#[test]\nfn t11() {\n    init();\n}\n\n", "fn f12() {\n    init();\n    run(12);\n}\n\n");
    let repository = Repository::new(SHA1);
    let base = repository.commit_files(None, &[("file", &build_text("", ""))]).0;
    let first = commit_file(&repository, base, "file", &build_text("", own));
    let tip = commit_edits(&repository, base, "Other", &[("file", Some(&build_text(other, "")))]);
    let text = read_file(&repository, land_change(&repository, tip, first, Rebase).unwrap(), "file").unwrap();
    let tip = commit_file(&repository, tip, "file", &text);
    let tip = land_change(&repository, tip, commit_file(&repository, first, "next", "text"), Rebase).unwrap();
    assert_eq!(read_file(&repository, tip, "file").unwrap(), text);
}

/// Lands a commit with the message `Add`, and `other_count` unrelated ones. A diff aligns its cherry-pick differently.
/// The landed commit also appends `suffix` to the file, which the cherry-pick does not.
fn check_cherry_pick(cherry_pick_message: &'static str, other_count: usize, suffix: &str) {
    let build_text = |numbers: &[u32]| -> String {
        let build_item = |number: &u32| match number {
            12 | 20 => format!("#[test]\nfn t{number}() {{\n    init();\n}}\n\n"),
            14 | 16 => format!("use t{number};\n\n"),
            _ => format!("fn t{number}() {{\n    init();\n    run();\n}}\n\n"),
        };
        [&[9, 10, 11], numbers, &[13, 14, 15, 16]].concat().iter().map(build_item).collect()
    };
    let repository = Repository::new(SHA1);
    let commit_items = |parent, message, numbers: &[u32]| {
        commit_edits(&repository, parent, message, &[("file", Some(&build_text(numbers)))])
    };
    let base = repository.commit_files(None, &[("file", &build_text(&[18, 12]))]).0;
    let tip = commit_items(base, "Clean up", &[12]);
    let landed_text = build_text(&[12, 20]) + suffix;
    let original = commit_edits(&repository, tip, "Add", &[("file", Some(&landed_text))]);
    let cherry_pick = commit_items(base, cherry_pick_message, &[18, 12, 20]);
    let tip =
        land_change(&repository, commit_file(&repository, tip, "other", "text"), original, Rebase).unwrap();
    let tip = (0..other_count).fold(tip, |parent, index| {
        commit_edits(&repository, parent, "Add", &[("other", Some(&index.to_string()))])
    });
    let source = commit_file(&repository, cherry_pick, "next", "text");
    let result = land_change(&repository, tip, source, Rebase);
    if suffix.is_empty() {
        assert_eq!(read_file(&repository, result.unwrap(), "file").unwrap(), landed_text);
    } else {
        // No commit of the branch is a copy, so nothing proves that the edit is not new.
        assert_conflict(result);
    }
    assert_conflict(land_change(&repository, commit_items(tip, "Revert", &[12]), source, Rebase));
}

#[test]
fn restores_no_reverted_commit_through_a_cherry_pick_of_it() {
    check_cherry_pick("Add", 0, "");
}

#[test]
fn recognizes_a_cherry_pick_among_many_commits_with_its_author_and_message() {
    check_cherry_pick("Add", 20, "");
}

#[test]
fn recognizes_a_cherry_pick_with_another_message() {
    check_cherry_pick("Add again", 0, "");
}

#[test]
fn recognizes_a_cherry_pick_of_a_part_of_a_commit() {
    check_cherry_pick("Add", 0, "suffix\n");
}

#[test]
fn rejects_an_edit_that_the_branch_has_made_and_undone_after_a_rename() {
    for message in ["Edit", "The edit of another agent"] {
        let (repository, base, tip) = create_branch();
        let tip = commit_edits(&repository, tip, "Rename", &[("file", None), ("renamed", Some("a\nb\nc\n"))]);
        let [first, tip] =
            [(base, "Edit", "file"), (tip, message, "renamed")].map(|(parent, message, path)| {
                commit_edits(&repository, parent, message, &[(path, Some("A\nb\nc\n"))])
            });
        assert_eq!(land_change(&repository, tip, first, Squash).unwrap(), tip);
        let tip = commit_file(&repository, tip, "renamed", "a\nb\nc\n");
        for method in [Rebase, Squash, Merge] {
            let result =
                land_change(&repository, tip, commit_file(&repository, first, "next", "text"), method);
            assert!(
                matches!(&result, Err(MergeError::Conflict(paths)) if *paths == [b"renamed"]),
                "result={result:?}"
            );
        }
    }
}

#[test]
fn rejects_an_undone_edit_whose_adjacent_line_has_changed() {
    for message in ["Edit", "The edit of another agent"] {
        let (repository, base, tip) = create_branch();
        let [source, tip] = [(base, "Edit"), (tip, message)].map(|(parent, message)| {
            commit_edits(&repository, parent, message, &[("file", Some("A\nb\nc\n"))])
        });
        let tip =
            commit_file(&repository, commit_file(&repository, tip, "file", "a\nb\nc\n"), "file", "a\nB\nc\n");
        assert_conflict(land_change(&repository, tip, source, Rebase));
    }
}

#[test]
fn skips_a_copy_without_a_record_whose_new_file_was_renamed() {
    let (repository, base, tip) = create_branch();
    let [first, tip] = [base, tip].map(|parent| commit_file(&repository, parent, "new", "content\n"));
    let tip = commit_edits(&repository, tip, "Rename", &[("new", None), ("renamed", Some("content\n"))]);
    let [source, expected] = [first, tip].map(|parent| commit_file(&repository, parent, "next", "text"));
    let tip = land_change(&repository, tip, source, Rebase).unwrap();
    assert_eq!(read_tree(&repository, &tip), read_tree(&repository, &expected));
}

#[test]
fn squashes_a_stacked_source_that_has_resolved_a_conflict_by_a_merge() {
    let (repository, base, _) = create_branch();
    let lower = commit_file(&repository, base, "library", "text");
    let [upper, tip] =
        [(lower, "1\n"), (base, "2\n")].map(|(parent, text)| commit_file(&repository, parent, "file", text));
    let source = commit_merge(&repository, [upper, tip], commit_file(&repository, upper, "file", "3\n"));
    let tip = land_change(&repository, tip, lower, Rebase).unwrap();
    for method in [Squash, Merge] {
        let oid = land_change(&repository, tip, source, method).unwrap();
        assert_eq!(read_tree(&repository, &oid), read_tree(&repository, &source));
    }
}

#[test]
fn rejects_a_squash_that_restores_a_reverted_commit_after_a_pull() {
    let (repository, base, tip) = create_branch();
    let first = commit_file(&repository, base, "file", "A\nb\nc\n");
    let tip = land_change(&repository, tip, first, Squash).unwrap();
    let (pull, reverted_tip) =
        (commit_merge(&repository, [first, tip], tip), commit_file(&repository, tip, "file", "a\nb\nc\n"));
    let source =
        commit_file(&repository, commit_merge(&repository, [first, reverted_tip], tip), "next", "text");
    for method in [Squash, Merge] {
        assert_conflict(land_change(&repository, reverted_tip, source, method));
    }
    // A new commit of the source may make the edit again.
    let source = commit_merge(&repository, [pull, reverted_tip], reverted_tip);
    let oid =
        land_change(&repository, reverted_tip, commit_file(&repository, source, "file", "A\nb\nc\n"), Squash);
    assert_eq!(read_file(&repository, oid.unwrap(), "file").unwrap(), "A\nb\nc\n");
}

#[test]
fn rejects_a_squash_that_would_omit_the_revert_of_a_dropped_commit() {
    let (repository, base, tip) = create_branch();
    let [first, tip] = [base, tip].map(|parent| commit_file(&repository, parent, "file", "A\nb\nc\n"));
    assert_eq!(land_change(&repository, tip, first, Rebase).unwrap(), tip);
    for text in ["a\nb\nc\n", "a\nb\nC\n"] {
        assert_conflict(land_change(&repository, tip, commit_file(&repository, first, "file", text), Squash));
    }
}

#[test]
fn rejects_a_commit_whose_copy_has_only_one_of_its_edits_if_the_other_is_undone() {
    let (repository, base, tip) = create_branch();
    let texts = ["A\nb\nc\n", "A\nb\nC\n", "a\nb\nC\n"];
    let tip = texts.iter().fold(tip, |parent, text| commit_file(&repository, parent, "file", text));
    assert_conflict(land_change(&repository, tip, commit_file(&repository, base, "file", texts[1]), Rebase));
}

#[test]
fn takes_a_rename_for_an_earlier_edit_only_if_it_has_changed_the_file() {
    let text = String::from_iter((0..20).map(|index| format!("line {index}\n")));
    let (repository, longer_text) = (Repository::new(SHA1), format!("debug\n{text}"));
    let rename_file =
        |base, text| commit_edits(&repository, base, "Rename", &[("file", None), ("renamed", Some(text))]);

    let base = repository.commit_files(None, &[("file", &text)]).0;
    let source =
        commit_edits(&repository, base, "Add", &[("file", Some(&longer_text)), ("notes", Some("text"))]);
    let source = commit_file(&repository, source, "file", &text);
    let tip = land_change(&repository, rename_file(base, &text), source, Rebase).unwrap();
    assert_eq!(read_file(&repository, tip, "renamed").unwrap(), text);
    assert_eq!(read_file(&repository, tip, "notes").unwrap(), "text");

    // The rename removes the line, and a later commit restores it.
    let base = repository.commit_files(None, &[("file", &longer_text)]).0;
    let tip = commit_file(&repository, rename_file(base, &text), "renamed", &longer_text);
    let result = land_change(&repository, tip, commit_file(&repository, base, "file", &text), Rebase);
    assert!(matches!(result, Err(MergeError::Conflict(_))), "result={result:?}");
}

pub(super) fn build_numbered_text() -> String {
    String::from_iter((0..20).map(|index| format!("line {index}\n")))
}

pub(super) fn commit_rename(
    repository: &Repository,
    parent: ObjectId,
    old_path: &str,
    new_path: &str,
) -> ObjectId {
    let text = read_file(repository, parent, old_path).unwrap();
    commit_edits(repository, parent, "Rename", &[(old_path, None), (new_path, Some(&text))])
}

#[test]
fn applies_the_revert_of_a_commit_that_has_landed_across_renames() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let base = repository.commit_files(None, &[("file", &text)]).0;
    let first = commit_edits(&repository, base, "Add", &[("file", Some(&format!("debug\n{text}")))]);
    let second = commit_edits(&repository, first, "Remove", &[("file", Some(&text))]);
    for paths in [&["file", "renamed"][..], &["file", "a/b", "c", "renamed"]] {
        for landing_index in 0..paths.len() - 1 {
            let mut tip = base;
            for (index, [old_path, new_path]) in paths.array_windows().enumerate() {
                tip = commit_rename(&repository, tip, old_path, new_path);
                if index == landing_index {
                    tip = land_change(&repository, tip, first, Rebase).unwrap();
                }
            }
            let tip = land_change(&repository, tip, second, Rebase).unwrap();
            assert_eq!(read_file(&repository, tip, "renamed").unwrap(), text);
        }
    }
}

#[test]
fn rejects_an_edit_that_the_branch_has_made_and_undone_under_any_name_of_its_file() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let (base, edited_text) = (repository.commit_files(None, &[("file", &text)]).0, format!("debug\n{text}"));
    let source = commit_edits(&repository, base, "Edit", &[("file", Some(&edited_text))]);
    for paths in [["file", "a/b", "c", "renamed"], ["file", "a/b", "c", "file"]] {
        for (edit_index, revert_index) in (0..4).flat_map(|start| (start..4).map(move |end| (start, end))) {
            let mut tip = base;
            for (index, path) in paths.into_iter().enumerate() {
                if index > 0 {
                    tip = commit_rename(&repository, tip, paths[index - 1], path);
                }
                if index == edit_index {
                    let edits = [(path, Some(&edited_text[..])), ("notes", Some("text"))];
                    tip = commit_edits(&repository, tip, "A larger commit", &edits);
                }
                if index == revert_index {
                    tip = commit_file(&repository, tip, path, &text);
                }
            }
            for method in [Rebase, Squash, Merge] {
                let result = land_change(&repository, tip, source, method);
                assert!(
                    matches!(&result, Err(MergeError::Conflict(actual)) if *actual == [paths[3].as_bytes()]),
                    "edit_index={edit_index}, revert_index={revert_index}, method={method:?}, result={result:?}"
                );
            }
        }
    }
}

#[test]
fn rejects_an_edit_that_the_branch_has_undone_before_a_rename_in_two_commits() {
    let (repository, base, tip) = create_branch();
    let tip =
        ["A\nb\nC\n", "a\nb\nc\n"].iter().fold(tip, |tip, text| commit_file(&repository, tip, "file", text));
    let tip = commit_file(&repository, tip, "renamed", "a\nb\nc\n");
    let tip = commit_edits(&repository, tip, "Delete", &[("file", None)]);
    let result = land_change(&repository, tip, commit_file(&repository, base, "file", "A\nb\nc\n"), Rebase);
    assert!(
        matches!(&result, Err(MergeError::Conflict(paths)) if *paths == [b"renamed"]),
        "result={result:?}"
    );
}

#[test]
fn rejects_an_undone_edit_of_a_file_that_the_source_renames() {
    let (repository, base, tip) = create_branch();
    let tip =
        ["A\nb\nc\n", "a\nb\nc\n"].iter().fold(tip, |tip, text| commit_file(&repository, tip, "file", text));
    let source = commit_rename(&repository, base, "file", "renamed");
    let source = commit_edits(&repository, source, "Edit", &[("renamed", Some("A\nb\nc\n"))]);
    let result = land_change(&repository, tip, source, Rebase);
    assert!(matches!(result, Err(MergeError::Conflict(_))), "result={result:?}");
}

#[test]
fn rejects_an_edit_undone_under_an_intermediate_name_before_a_rename_in_two_commits() {
    let (repository, base, tip) = create_branch();
    let tip = commit_rename(&repository, tip, "file", "intermediate");
    let edits = [("intermediate", "A\nb\nC\n"), ("intermediate", "a\nb\nc\n"), ("file", "a\nb\nc\n")];
    let tip = edits.iter().fold(tip, |tip, (path, text)| commit_file(&repository, tip, path, text));
    let tip = commit_edits(&repository, tip, "Delete", &[("intermediate", None)]);
    assert_conflict(land_change(
        &repository,
        tip,
        commit_file(&repository, base, "file", "A\nb\nc\n"),
        Rebase,
    ));
}

#[test]
fn rejects_an_undone_edit_that_only_a_merge_commit_has_made() {
    let (repository, base, tip) = create_branch();
    let parents = [tip, commit_file(&repository, base, "side", "text")];
    let tip = commit_merge(&repository, parents, commit_file(&repository, tip, "file", "A\nb\nc\n"));
    let tip = commit_file(&repository, tip, "file", "a\nb\nc\n");
    assert_conflict(land_change(
        &repository,
        tip,
        commit_file(&repository, base, "file", "A\nb\nc\n"),
        Rebase,
    ));
}

#[test]
fn rejects_an_undone_edit_whose_last_part_has_added_only_common_lines() {
    let (repository, text) = (Repository::new(SHA1), "a\n}\n}\nb\nc\nd\n");
    let base = repository.commit_files(None, &[("file", text)]).0;
    // In the second case, the file also has each pair of consecutive lines that the last part adds.
    for edited_text in ["a\n}\n}\nb\n}\nc\nd\nnew\n", "a\n}\n}\n}\nb\nc\nd\nnew\n"] {
        let texts = ["a\n}\n}\nb\nc\nd\nnew\n", edited_text, text];
        let tip = texts.iter().fold(base, |parent, text| commit_file(&repository, parent, "file", text));
        let source = commit_edits(&repository, base, "Edit", &[("file", Some(edited_text))]);
        for method in [Rebase, Squash, Merge] {
            assert_conflict(land_change(&repository, tip, source, method));
        }
    }
}

#[test]
fn applies_a_cherry_pick_of_an_edit_that_a_squash_has_never_brought_to_the_branch() {
    let (repository, base, tip) = create_branch();
    let first = commit_file(&repository, base, "file", "A\nb\nc\n");
    let cherry_pick = commit_file(&repository, tip, "file", "A\nb\nc\n");
    let tip =
        land_change(&repository, tip, commit_file(&repository, first, "file", "a\nb\nC\n"), Squash).unwrap();
    let tip = land_change(&repository, tip, cherry_pick, Rebase).unwrap();
    assert_eq!(read_file(&repository, tip, "file").unwrap(), "A\nb\nC\n");
}

/// Commits `texts` to `path`, one after the other.
pub(super) fn commit_texts(
    repository: &Repository,
    parent: ObjectId,
    path: &str,
    texts: &[&str],
) -> ObjectId {
    texts.iter().fold(parent, |parent, text| commit_file(repository, parent, path, text))
}

fn commit_copy_and_deletion(
    repository: &Repository,
    parent: ObjectId,
    old_path: &str,
    new_path: &str,
) -> ObjectId {
    let copy = commit_file(repository, parent, new_path, &read_file(repository, parent, old_path).unwrap());
    commit_edits(repository, copy, "Delete", &[(old_path, None)])
}

#[test]
fn rejects_only_the_undone_edit_of_a_file_that_the_source_renames_in_any_way() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let (base, undone_text) = (repository.commit_files(None, &[("file", &text)]).0, format!("debug\n{text}"));
    let tip = commit_texts(&repository, base, "file", &[&undone_text, &text]);
    let rename = commit_rename(&repository, base, "file", "renamed");
    let landed_tip = land_change(&repository, tip, rename, Rebase).unwrap();
    for edited_text in [undone_text.clone(), format!("new\n{text}")] {
        let final_text = format!("{edited_text}last\n");
        let edit_file = |parent| commit_file(&repository, parent, "renamed", &edited_text);
        let intermediate = commit_rename(&repository, base, "file", "a/b");
        let edit = commit_edits(&repository, base, "Edit", &[("file", Some(&edited_text))]);
        let cases = [
            (tip, edit_file(rename)),
            (landed_tip, edit_file(rename)),
            (tip, edit_file(commit_rename(&repository, intermediate, "a/b", "renamed"))),
            (tip, edit_file(commit_copy_and_deletion(&repository, base, "file", "renamed"))),
            (
                tip,
                commit_edits(&repository, base, "Move", &[("file", None), ("renamed", Some(&edited_text))]),
            ),
            (tip, commit_rename(&repository, edit, "file", "renamed")),
        ];
        for (index, (tip, source)) in cases.into_iter().enumerate() {
            let source = commit_file(&repository, source, "renamed", &final_text);
            // Git cannot merge two different files that both sides have added at one path.
            for method in [Rebase, Squash, Merge].into_iter().take(if tip == landed_tip { 1 } else { 3 }) {
                let result = land_change(&repository, tip, source, method);
                let context = format!("index={index}, method={method:?}, result={result:?}");
                if edited_text == undone_text {
                    assert!(matches!(result, Err(MergeError::Conflict(_))), "{context}");
                } else {
                    assert_eq!(
                        read_file(&repository, result.expect(&context), "renamed").unwrap(),
                        final_text
                    );
                }
            }
        }
    }
}

#[test]
fn rejects_only_the_edit_undone_between_two_ambiguous_or_split_renames() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let (base, undone_text) = (repository.commit_files(None, &[("file", &text)]).0, format!("debug\n{text}"));
    let ambiguous_edits = [("file", None), ("copy", Some(&text[..])), ("intermediate", Some(&text[..]))];
    let renames = [
        commit_copy_and_deletion(&repository, base, "file", "intermediate"),
        commit_edits(&repository, base, "Split", &ambiguous_edits),
    ];
    for rename in renames {
        let tip = commit_texts(&repository, rename, "intermediate", &[&undone_text, &text]);
        let tip = commit_copy_and_deletion(&repository, tip, "intermediate", "file");
        for method in [Rebase, Squash, Merge] {
            let land_text = |text: &str| {
                land_change(&repository, tip, commit_file(&repository, base, "file", text), method)
            };
            assert_conflict(land_text(&undone_text));
            land_text(&format!("new\n{text}")).unwrap();
        }
    }
}

#[test]
fn repeats_an_edit_that_a_merge_commit_has_only_taken_from_a_parent() {
    let (repository, base, side) = create_branch();
    let edit = commit_file(&repository, base, "file", "A\nb\nc\n");
    let (pull, revert) = (
        land_change(&repository, side, edit, Merge).unwrap(),
        commit_file(&repository, edit, "file", "a\nb\nc\n"),
    );
    let tip = land_change(&repository, revert, pull, Merge).unwrap();
    let source = commit_edits(&repository, revert, "Edit again", &[("file", Some("A\nb\nc\n"))]);
    for method in [Rebase, Squash, Merge] {
        let oid = land_change(&repository, tip, source, method).unwrap();
        assert_eq!(read_file(&repository, oid, "file").unwrap(), "A\nb\nc\n");
    }
}

#[test]
fn squashes_a_continued_source_that_has_undone_its_own_conflicting_edit() {
    let (repository, base, _) = create_branch();
    let first = commit_file(&repository, base, "first", "text");
    let tip = land_change(&repository, commit_file(&repository, base, "file", "warn\nb\nc\n"), first, Squash)
        .unwrap();
    let source = commit_texts(&repository, first, "file", &["debug\nb\nc\n", "a\nb\nc\n"]);
    let [source, expected] = [source, tip].map(|parent| commit_file(&repository, parent, "second", "text"));
    for method in [Squash, Merge] {
        let oid = land_change(&repository, tip, source, method).unwrap();
        assert_eq!(read_tree(&repository, &oid), read_tree(&repository, &expected));
    }
}

#[test]
fn rejects_a_squash_that_would_omit_the_revert_of_a_landed_line_that_has_changed_since() {
    let (repository, base, tip) = create_branch();
    let first = commit_file(&repository, base, "file", "A\nb\nc\n");
    let tip =
        commit_file(&repository, land_change(&repository, tip, first, Squash).unwrap(), "file", "A2\nb\nc\n");
    assert_conflict(land_change(
        &repository,
        tip,
        commit_file(&repository, first, "file", "a\nb\nc\n"),
        Squash,
    ));
}

#[test]
fn rejects_a_squash_that_would_omit_a_revert_between_repeated_lines() {
    let build_text = |values: [u8; 3]| {
        String::from_iter((0..3).map(|index| format!("item {index}\n{{\nflag={}\n}}\n", values[index])))
    };
    let repository = Repository::new(SHA1);
    let base = repository.commit_files(None, &[("file", &build_text([0, 1, 0]))]).0;
    // The edits of the branch leave the count of each line and of each pair of lines unchanged.
    let tip = commit_file(&repository, base, "file", &build_text([1, 0, 0]));
    let source = commit_texts(&repository, base, "file", &[&build_text([1, 1, 0]), &build_text([0, 1, 0])]);
    assert_conflict(land_change(&repository, tip, source, Squash));
}

#[test]
fn squashes_a_source_that_has_reverted_and_repeated_a_reverted_commit() {
    let (repository, base, tip) = create_branch();
    let first = commit_file(&repository, base, "file", "A\nb\nc\n");
    let tip =
        commit_file(&repository, land_change(&repository, tip, first, Squash).unwrap(), "file", "a\nb\nc\n");
    let source = commit_texts(&repository, first, "file", &["a\nb\nc\n", "A\nb\nc\n", "A\nb\nC\n"]);
    let oid = land_change(&repository, tip, source, Squash).unwrap();
    assert_eq!(read_file(&repository, oid, "file").unwrap(), "A\nb\nC\n");
}

#[test]
fn repeats_a_deletion_that_a_merge_commit_has_taken_from_a_parent_with_a_directory() {
    let (repository, base, side) = create_branch();
    let commit_deletion = |parent, path| commit_edits(&repository, parent, "Delete", &[(path, None)]);
    let directory = commit_file(&repository, commit_deletion(base, "file"), "file/entry", "text");
    let pull = land_change(&repository, side, directory, Merge).unwrap();
    let [tip, source] = [pull, directory].map(|parent| commit_deletion(parent, "file/entry"));
    let source = commit_file(&repository, source, "file", "a\nb\nc\n");
    let tip = land_change(&repository, tip, source, Rebase).unwrap();
    let tip = land_change(&repository, tip, commit_deletion(source, "file"), Rebase).unwrap();
    assert_eq!(read_file(&repository, tip, "file"), None);
}

#[test]
fn rejects_a_squash_of_a_continued_source_that_would_lose_the_revert_of_a_cherry_pick() {
    let (repository, text) = (Repository::new(SHA1), build_numbered_text());
    let (edited_text, refined_text) = (format!("debug\n{text}last\n"), format!("trace\n{text}last\n"));
    let base = repository.commit_files(None, &[("file", &text)]).0;
    let first = commit_file(&repository, base, "first", "text");
    let tip =
        land_change(&repository, commit_file(&repository, base, "other", "text"), first, Rebase).unwrap();
    let [cherry_pick, edit] =
        [tip, first].map(|parent| commit_file(&repository, parent, "file", &edited_text));
    let [branch_revert, source_revert] =
        [cherry_pick, edit].map(|parent| commit_file(&repository, parent, "file", &text));
    let cases = [
        (branch_revert, commit_file(&repository, edit, "file", &refined_text)),
        (commit_file(&repository, cherry_pick, "file", &refined_text), source_revert),
        (commit_rename(&repository, cherry_pick, "file", "renamed"), source_revert),
        (cherry_pick, commit_rename(&repository, source_revert, "file", "renamed")),
    ];
    for (index, (tip, source)) in cases.into_iter().enumerate() {
        for method in [Squash, Merge] {
            let result = land_change(&repository, tip, source, method);
            assert!(
                matches!(result, Err(MergeError::Conflict(_))),
                "index={index}, method={method:?}, result={result:?}"
            );
        }
    }
}

#[test]
fn lands_an_edit_whose_lines_many_commits_of_the_branch_have_added_at_other_positions() {
    let build_text = |ranges: &[Range<usize>]| {
        String::from_iter((0..800).map(|index| {
            let line = if ranges.iter().any(|range| range.contains(&index)) { " \"log\",\n" } else { "" };
            format!("[[package]]\nname = \"p{index}\"\nversion = \"1.0.0\"\nsource = \"registry\"\n")
                + &format!("dependencies = [\n \"libc\",\n{line} \"serde\",\n]\n\n")
        }))
    };
    let repository = Repository::new(SHA1);
    let base = repository.commit_files(None, &[("file", &build_text(&[]))]).0;
    let [tip, source] = [0..300, 400..404].map(|Range { start, end }| {
        (start..end).fold(base, |parent, index| {
            commit_file(&repository, parent, "file", &build_text(&[start..index + 1, 0..0]))
        })
    });
    for method in [Rebase, Squash] {
        let oid = land_change(&repository, tip, source, method).unwrap();
        assert_eq!(read_file(&repository, oid, "file").unwrap(), build_text(&[0..300, 400..404]));
    }
    let tip = commit_texts(
        &repository,
        tip,
        "file",
        &[&build_text(&[0..300, 400..401]), &build_text(&[0..300, 0..0])],
    );
    assert_conflict(land_change(&repository, tip, source, Rebase));
}
