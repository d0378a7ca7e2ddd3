//! Patches, and the limits on their work.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_git::ObjectKind;
use refquorum_git::diff::{FileVersion, PatchBuilder, PatchOmission, PathChange};
use refquorum_git::object::FileMode;

use crate::support::*;

/// Returns the result and its cost.
fn build_patch(contents: [&str; 2]) -> (Result<Vec<u8>, PatchOmission>, usize) {
    let repository = Repository::new(SHA1);
    let [old, new] = contents.map(|content| {
        let oid = repository.source.insert_object(ObjectKind::Blob, content.as_bytes()).unwrap();
        Some(FileVersion { mode: FileMode::FILE, oid })
    });
    let mut builder = PatchBuilder::new(repository.get_reader());
    (
        builder.build_patch(&PathChange { path: b"file".into(), old, new }).unwrap(),
        builder.get_compared_size(),
    )
}

#[test]
fn omits_a_patch_only_if_it_must_search_many_lines() {
    let old = "\n".repeat(100_000);
    assert_eq!(build_patch([&old, &"\n\nx\n".repeat(25_000)]).0.map(drop), Err(PatchOmission::TooLarge));
    for new in [format!("{old}x\n"), format!("{old}{}", "x\n".repeat(200_000)), String::new()] {
        assert!(build_patch([&old, &new]).0.is_ok(), "length={}", new.len());
    }
}

#[test]
fn builds_the_patch_of_a_few_distant_edits_in_many_lines() {
    let format_lines = |changed_count: usize| -> String {
        let is_changed =
            |index: usize| (69_999 - index).is_multiple_of(2000) && (69_999 - index) / 2000 < changed_count;
        (0..70_000).map(|index| format!("{index}{}\n", if is_changed(index) { "x" } else { "" })).collect()
    };
    // The first and the last line are edits, and each changed line counts as two.
    for (changed_count, expected) in [(0, Ok(2)), (31, Ok(64)), (32, Err(PatchOmission::TooLarge))] {
        let (patch, _) =
            build_patch([&format_lines(0), &format!("first\n{}last", format_lines(changed_count))]);
        let count_edits = |patch: Vec<u8>| {
            patch.split(|byte| *byte == b'\n').filter(|line| matches!(line, [b'+' | b'-', ..])).count()
        };
        assert_eq!(patch.map(count_edits), expected, "changed_count={changed_count}");
    }
}

#[test]
fn charges_the_search_of_a_patch_to_its_page() {
    let (old, new) = ("\n".repeat(10_000), "\n\nx\n".repeat(2500));
    let (patch, cost) = build_patch([&old, &new]);
    assert!(patch.is_ok() && cost > 20 * (old.len() + new.len()), "cost={cost}");
}

#[test]
fn git_applies_the_patches_of_random_texts() {
    let (git, mut random) = (GitDirectory::new(), StdRng::seed_from_u64(1));
    let (mut patches, mut expected_texts) = (Vec::new(), Vec::new());
    for index in 0..500 {
        let [old, new]: [String; 2] = [(); 2].map(|()| {
            let fragment_count = random.random_range(1..60);
            (0..fragment_count)
                .map(|_| ["\n", "a\n", "a\n", "b", " c\r\n"][random.random_range(0..5)])
                .collect()
        });
        std::fs::write(git.join_path(&index.to_string()), &old).unwrap();
        if old != new {
            patches.extend(format!("--- a/{index}\n+++ b/{index}\n").bytes());
            patches.extend(build_patch([&old, &new]).0.unwrap());
        }
        expected_texts.push(new);
    }
    git.pipe_git("apply --whitespace=nowarn", &patches);
    for (index, expected) in expected_texts.iter().enumerate() {
        assert_eq!(&std::fs::read_to_string(git.join_path(&index.to_string())).unwrap(), expected);
    }
}
