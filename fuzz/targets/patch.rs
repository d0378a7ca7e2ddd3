//! The patch between any two texts turns the first into the second.
#![no_main]

use refquorum_fuzz::Repository;
use refquorum_git::ObjectKind;
use refquorum_git::diff::{FileVersion, PatchBuilder, PathChange};
use refquorum_git::object::FileMode;

fn apply_patch(old: &[u8], patch: &[u8]) -> Vec<u8> {
    let old_lines = Vec::from_iter(old.split_inclusive(|byte| *byte == b'\n'));
    let mut patch_lines = patch.split_inclusive(|byte| *byte == b'\n').peekable();
    let (mut output, mut old_index) = (Vec::new(), 0);
    while let Some(line) = patch_lines.next() {
        let lacks_newline = patch_lines.next_if(|next| next.starts_with(b"\\")).is_some();
        let text = &line[1..line.len() - usize::from(lacks_newline)];
        if line[0] == b'@' {
            let range = str::from_utf8(line[4..].split(|byte| *byte == b' ').next().unwrap()).unwrap();
            let (start, length) = range.split_once(',').unwrap_or((range, "1"));
            let start_index = start.parse::<usize>().unwrap() - usize::from(length != "0");
            output.extend(old_lines[old_index..start_index].concat());
            old_index = start_index;
            continue;
        }
        if line[0] != b'+' {
            assert_eq!(old_lines[old_index], text);
            old_index += 1;
        }
        if line[0] != b'-' {
            output.extend_from_slice(text);
        }
    }
    [output, old_lines[old_index..].concat()].concat()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (repository, mut parts) = (Repository::create_sample(), input.splitn(2, |byte| *byte == b'|'));
    let texts = [(); 2].map(|()| parts.next().unwrap_or_default());
    let [old, new] = texts.map(|text| {
        let oid = repository.source.insert_object(ObjectKind::Blob, text).unwrap();
        Some(FileVersion { mode: FileMode::FILE, oid })
    });
    let change = PathChange { path: b"file".into(), old, new };
    match PatchBuilder::new(repository.get_reader()).build_patch(&change).unwrap() {
        Ok(patch) => assert_eq!(apply_patch(texts[0], &patch), texts[1]),
        Err(omission) => assert!(input.contains(&0), "{omission:?}"),
    }
});
