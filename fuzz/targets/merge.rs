//! Landings on any history end without a panic, give a valid pack, and have the same results in a batch as one by one.
#![no_main]

use std::collections::BTreeMap;

use refquorum_fuzz::Repository;
use refquorum_git::ObjectKind;
use refquorum_git::merge::{AncestorCache, BatchBuilder, Change, LandingMethod, MergeError};
use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_types::ObjectId;

const PATHS: [&str; 10] =
    ["a", "b", "d", "d/a", "d/b", "d/e/a", "e/a", "e/b", ".gitattributes", "d/.gitattributes"];
const MODES: [FileMode; 4] = [FileMode::FILE, FileMode::FILE, FileMode::EXECUTABLE, FileMode::SYMLINK];
const METHODS: [LandingMethod; 3] = [LandingMethod::Rebase, LandingMethod::Squash, LandingMethod::Merge];

type Files = BTreeMap<&'static str, (FileMode, ObjectId)>;

fn select_item<T>(items: &[T], selector: u8) -> &T {
    &items[usize::from(selector) % items.len()]
}

/// A file hides a directory of the same name.
fn insert_tree(repository: &Repository, files: &Files) -> ObjectId {
    let (mut entries, mut directories) = (Files::new(), BTreeMap::<_, Files>::new());
    for (path, file) in files {
        match path.split_once('/') {
            Some((name, remainder)) => directories.entry(name).or_default().insert(remainder, *file),
            None => entries.insert(path, *file),
        };
    }
    for (name, files) in directories {
        entries.entry(name).or_insert_with(|| (FileMode::TREE, insert_tree(repository, &files)));
    }
    let mut entries = Vec::from_iter(entries.iter().map(|(name, &(mode, oid))| TreeEntry {
        mode,
        name: name.as_bytes(),
        oid,
    }));
    repository.source.insert_object(ObjectKind::Tree, &encode_tree(&mut entries)).unwrap()
}

/// An edit selects a path and an operation: a deletion, a rename, or a mode for the content that follows.
fn apply_edit(repository: &Repository, files: &mut Files, edit: &[u8]) {
    let [path_selector, operation, content @ ..] = edit else { return };
    let path = *select_item(&PATHS, *path_selector);
    let file = if content.is_empty() {
        files.remove(select_item(&PATHS, *operation))
    } else {
        let oid = repository.source.insert_object(ObjectKind::Blob, content).unwrap();
        Some((*select_item(&MODES, *operation), oid))
    };
    // A push cannot bring a `.gitattributes` that is a symbolic link.
    match file.filter(|(mode, _)| *mode != FileMode::SYMLINK || !path.ends_with(".gitattributes")) {
        Some(file) => files.insert(path, file),
        None => files.remove(path),
    };
}

/// Each part selects two parents, which may be equal, and has edits that are separated by `;`.
fn insert_commits<'a>(repository: &Repository, parts: impl Iterator<Item = &'a [u8]>) -> Vec<ObjectId> {
    let mut commits = vec![(repository.oids[2], Files::new())];
    for part in parts {
        let [first_selector, second_selector, edits @ ..] = part else { continue };
        let (first_parent, mut files) = select_item(&commits, *first_selector).clone();
        let second_parent = select_item(&commits, *second_selector).0;
        edits.split(|byte| *byte == b';').for_each(|edit| apply_edit(repository, &mut files, edit));
        let mut text = format!("tree {}\nparent {first_parent}\n", insert_tree(repository, &files));
        if second_parent != first_parent {
            text += &format!("parent {second_parent}\n");
        }
        text += "author A <a> 1 +0000\ncommitter A <a> 1 +0000\n\nm\n";
        commits.push((repository.source.insert_object(ObjectKind::Commit, text.as_bytes()).unwrap(), files));
    }
    commits.into_iter().map(|(oid, _)| oid).collect()
}

/// Returns the tip after each change, or `None` for a rejected one, and stores the new objects.
fn land_changes(repository: &Repository, tip: ObjectId, changes: &[Change]) -> Vec<Option<ObjectId>> {
    let mut cache = AncestorCache::default();
    let mut builder = BatchBuilder::new(repository.get_reader(), &mut cache, tip, 2).unwrap();
    let land_change = |change| match builder.add_change(change, &[]) {
        Ok(applied_change) => Some(applied_change.oid),
        Err(MergeError::Conflict(_)) => None,
        Err(MergeError::Other(error)) if error.is_client_error() => None,
        Err(error) => panic!("{error}"),
    };
    let results = changes.iter().map(land_change).collect();
    let pack = repository.validate_pack(builder.build_pack().unwrap().into()).unwrap();
    repository.source.insert_pack(&pack).unwrap();
    results
}

// The first part selects the tip, and a source and a method for each change. The other parts are commits.
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (repository, mut parts) = (Repository::create_sample(), input.split(|byte| *byte == b'|'));
    let Some([tip_selector, selectors @ ..]) = parts.next() else { return };
    let commits = insert_commits(&repository, parts);
    let changes = Vec::from_iter(selectors.chunks_exact(2).take(8).map(|pair| Change {
        source: *select_item(&commits, pair[0]),
        method: *select_item(&METHODS, pair[1]),
        message: None,
        is_dry_run: false,
    }));
    let mut tip = *select_item(&commits, *tip_selector);
    let batch_results = land_changes(&repository, tip, &changes);
    for (change, expected) in changes.chunks(1).zip(batch_results) {
        assert_eq!(land_changes(&repository, tip, change), [expected]);
        tip = expected.unwrap_or(tip);
    }
});
