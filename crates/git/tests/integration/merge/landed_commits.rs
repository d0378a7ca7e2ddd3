//! Sources that continue commits which have landed before.

use LandingMethod::{Merge, Rebase, Squash};
use refquorum_git::ObjectKind;

use super::*;

fn commit_file(repository: &Repository, parent: ObjectId, path: &str, text: &str) -> ObjectId {
    repository.commit_files(Some(parent), &[(path, text)]).0
}

/// Returns a repository, a commit whose `file` has the lines `a`, `b` and `c`, and a child of that commit.
fn create_branch() -> (Repository, ObjectId, ObjectId) {
    let repository = Repository::new(SHA1);
    let base = repository.commit_files(None, &[("file", "a\nb\nc\n")]).0;
    let tip = commit_file(&repository, base, "other", "text");
    (repository, base, tip)
}

fn assert_conflict(result: Result<ObjectId, MergeError>) {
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
fn skips_a_commit_in_the_middle_of_the_squash_of_another_source() {
    let (repository, base, tip) = create_branch();
    let first = commit_file(&repository, base, "file", "A\nb\nc\n");
    let tip =
        land_change(&repository, tip, commit_file(&repository, first, "file", "a\nb\nC\n"), Squash).unwrap();
    let tip = land_change(&repository, tip, commit_file(&repository, first, "next", "text"), Rebase).unwrap();
    assert_eq!(
        ["file", "next"].map(|path| read_file(&repository, tip, path).unwrap()),
        ["a\nb\nC\n", "text"]
    );
}
