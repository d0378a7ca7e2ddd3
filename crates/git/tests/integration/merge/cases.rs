//! Histories for which a wrong merge base or an ignored attribute would lose a change.

use LandingMethod::{Merge, Rebase, Squash};
use refquorum_git::delta::create_delta;
use refquorum_git::object::encode_commit;
use refquorum_git::{ObjectKind, PackWriter, hash_object};

use super::*;

#[test]
fn follows_the_merge_attribute_like_git() {
    let cases = [
        (".gitattributes", "*.txt -merge", false),
        (".gitattributes", "*.txt binary", false),
        (".gitattributes", "[attr]generated -merge\nd/** generated", false),
        (".gitattributes", "\u{feff}*.txt merge=binary\r\n", false),
        (".gitattributes", "* -merge\nfile.txt merge", true),
        (".gitattributes", "/file.txt -merge\n*.md -merge\n* -diff", true),
        (".gitattributes", "*.txt merge=union", true),
        ("d/.gitattributes", "/file.txt -merge", false),
        ("d/.gitattributes", "d/file.txt -merge", true),
        ("other/.gitattributes", "* -merge", true),
    ];
    let (repository, git) = (Repository::new(SHA1), GitDirectory::init_repository(SHA1));
    let commit_files = |parent, files: &[_]| repository.commit_files(parent, files).0;
    let base = commit_files(None, &[("d/file.txt", "1\n2\n3\n")]);
    let [ours, theirs] =
        ["one\n2\n3\n", "1\n2\nthree\n"].map(|text| commit_files(Some(base), &[("d/file.txt", text)]));
    for (path, attributes, expected) in cases {
        let ours = commit_files(Some(ours), &[(path, attributes)]);
        git.pipe_git("unpack-objects", &repository.generate_pack(&[ours, theirs], &[]));
        git.run_git(&format!("reset -q --hard {ours}"));
        assert_eq!(
            git.try_git(&format!("merge --no-edit {theirs}"), b"").status.success(),
            expected,
            "{attributes:?}"
        );
        for (tip, source) in [(ours, theirs), (theirs, ours)] {
            assert_eq!(land_change(&repository, tip, source, Merge).is_ok(), expected, "{attributes:?}");
        }
    }
    let ours = commit_files(Some(ours), &[(".gitattributes", "*.txt merge=custom")]);
    let result = land_change(&repository, ours, theirs, Rebase);
    assert!(matches!(&result, Err(MergeError::Conflict(paths)) if *paths == [b"d/file.txt"]), "{result:?}");
}

#[test]
fn does_not_apply_a_rebased_commit_again() {
    let repository = Repository::new(SHA1);
    let commit_file = |parent, path, text| repository.commit_files(parent, &[(path, text)]).0;
    let base = commit_file(None, "file", "old");
    let first = commit_file(Some(base), "file", "new");
    let rebased = land_change(&repository, commit_file(Some(base), "other", ""), first, Rebase).unwrap();
    let reverted = commit_file(Some(rebased), "file", "old");
    let tip = land_change(&repository, reverted, commit_file(Some(first), "second", "text"), Rebase).unwrap();
    assert_eq!(["file", "second"].map(|path| read_file(&repository, tip, path).unwrap()), ["old", "text"]);
    // This commit has the author, the message and the effect of `first`, but it follows the revert.
    let tip = land_change(&repository, tip, commit_file(Some(reverted), "file", "new"), Rebase).unwrap();
    assert_eq!(read_file(&repository, tip, "file").unwrap(), "new");
}

#[test]
fn leaves_the_batch_unchanged_after_a_conflict_and_a_dry_run() {
    let repository = Repository::new(SHA1);
    let commit_file = |parent, path, text| repository.commit_files(parent, &[(path, text)]).0;
    let base = commit_file(None, "d/file", "base");
    let [first, partial, dry, last] =
        ["d/file", "d/partial", "d/dry", "d/last"].map(|path| commit_file(Some(base), path, "text"));
    let mut changes = [first, commit_file(Some(partial), "d/file", "other"), dry, last]
        .map(|source| create_change(source, Rebase));
    changes[2].is_dry_run = true;
    let results = land_changes(&repository, &mut AncestorCache::default(), base, &changes);
    let [Ok(_), Err(MergeError::Conflict(paths)), Ok(dry_oid), Ok(tip)] = &results[..] else {
        panic!("{results:?}")
    };
    assert_eq!(*paths, [b"d/file"]);
    assert!(repository.get_reader().find_header(dry_oid).unwrap().is_none());
    assert_eq!(
        read_tree(&repository, tip),
        read_tree(&repository, &commit_file(Some(first), "d/last", "text"))
    );
}

#[test]
fn copies_the_unreplicated_objects_of_a_source_into_the_pack() {
    for (method, is_fast_forward) in [(Rebase, true), (Rebase, false), (Squash, false), (Merge, false)] {
        let [repository, peer] = [(); 2].map(|()| Repository::new(SHA1));
        let [(base, tip), _] = [&repository, &peer].map(|repository| {
            let base = repository.commit_files(None, &[("a/b/file", "base")]).0;
            (
                base,
                if is_fast_forward {
                    base
                } else {
                    repository.commit_files(Some(base), &[("a/other", "other")]).0
                },
            )
        });
        let (source, manifest) = repository.commit_files(Some(base), &[("a/b/file", "new"), ("c/d/e", "e")]);
        let cache = &mut AncestorCache::default();
        let mut builder = BatchBuilder::new(repository.get_reader(), cache, tip, 0).unwrap();
        let oids: Vec<_> = manifest.entries.iter().map(|entry| entry.oid).collect();
        let oid = builder.add_change(&create_change(source, method), &oids).unwrap().oid;
        peer.store_pack(builder.build_pack().unwrap().into()).unwrap();
        assert_eq!(read_file(&peer, oid, "c/d/e").unwrap(), "e");
    }
}

#[test]
fn copies_the_stored_streams_of_blobs_and_merges_a_later_change_with_them() {
    let build_text = |name| String::from_iter((0..500).map(|index| format!("{name} {}\n", index * index)));
    let (base_text, added_text) = (build_text("base"), build_text("added"));
    let [repository, peer] = [(); 2].map(|()| Repository::new(SHA1));
    let [(base, tip), _] = [&repository, &peer].map(|repository| {
        let base = repository.commit_files(None, &[("edited", &base_text)]).0;
        (base, repository.commit_files(Some(base), &[("other", "other")]).0)
    });
    let prefix = build_text("prefix");
    let (first_text, second_text) = (format!("{prefix}{base_text}"), format!("{base_text}suffix\n"));
    let hash_blob = |text: &str| hash_object(SHA1, ObjectKind::Blob, text.as_bytes()).unwrap();
    let mut writer = PackWriter::new(SHA1);
    writer.add_ref_delta(&hash_blob(&base_text), &create_delta(base_text.as_bytes(), first_text.as_bytes()));
    repository.store_pack(writer.finish_pack().unwrap()).unwrap();
    let first = repository.commit_files(Some(base), &[("edited", &first_text), ("added", &added_text)]);
    let second = repository.commit_files(Some(base), &[("edited", &second_text)]);
    let cache = &mut AncestorCache::default();
    let mut builder = BatchBuilder::new(repository.get_reader(), cache, tip, 0).unwrap();
    for (source, manifest) in [&first, &second] {
        let oids = Vec::from_iter(manifest.entries.iter().map(|entry| entry.oid));
        builder.add_change(&create_change(*source, Rebase), &oids).unwrap();
    }
    let new_tip = builder.get_tip();
    peer.store_pack(builder.build_pack().unwrap().into()).unwrap();
    assert_eq!(read_file(&peer, new_tip, "edited").unwrap(), format!("{prefix}{second_text}"));
    assert_eq!(read_file(&peer, new_tip, "added").unwrap(), added_text);
    for (text, is_delta) in [(&first_text, true), (&added_text, false)] {
        let [header, copied_header] = [&repository, &peer]
            .map(|repository| repository.get_reader().find_header(&hash_blob(text)).unwrap().unwrap());
        assert_eq!((header.delta.is_some(), copied_header), (is_delta, header));
    }
}

#[test]
fn follows_a_tip_that_other_updates_move() {
    let (repository, cache) = (Repository::new(SHA1), &mut AncestorCache::default());
    let commit_file = |parent, path| repository.commit_files(parent, &[(path, path)]).0;
    let base = commit_file(None, "base");
    let [left, right] = ["left", "right"].map(|path| commit_file(Some(base), path));
    let mut land_change = |tip, source, method| {
        land_changes(&repository, cache, tip, &[create_change(source, method)]).remove(0)
    };
    let merge = land_change(left, right, Merge).unwrap();
    assert_eq!(land_change(merge, right, Merge).unwrap(), merge);
    // After a forced update, the branch lacks `right` again.
    assert_eq!(land_change(base, right, Rebase).unwrap(), right);
    let other_merge = land_change(right, left, Merge).unwrap();
    // With only one of the two merge bases, each side would add a different version of a file.
    let [ours, theirs] = [(merge, "left"), (other_merge, "right")]
        .map(|(parent, path)| repository.commit_files(Some(parent), &[(path, "new")]).0);
    let tip = land_change(ours, theirs, Squash).unwrap();
    assert_eq!(["left", "right"].map(|path| read_file(&repository, tip, path).unwrap()), ["new", "new"]);
    assert_eq!(
        read_tree(&repository, &land_change(base, merge, Rebase).unwrap()),
        read_tree(&repository, &merge)
    );

    let (tree, signature) = (read_tree(&repository, &ours), create_signature());
    let edited_merge = encode_commit(&tree, &[left, right], &signature, &signature, b"Merge\n");
    let edited_merge = repository.source.insert_object(ObjectKind::Commit, &edited_merge).unwrap();
    let errors = [
        (land_change(base, edited_merge, Rebase), "would lose changes of the merge commit"),
        (land_change(base, commit_file(None, "root"), Merge), "no common ancestor"),
        (land_change(base, tree, Merge), "expected a commit"),
    ];
    for (result, expected) in errors {
        assert!(result.as_ref().is_err_and(|error| error.to_string().contains(expected)), "{result:?}");
    }
}
