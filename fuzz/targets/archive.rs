//! An archive with any attributes and content is complete, and has the lengths that its headers declare.
#![no_main]

use refquorum_fuzz::Repository;
use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_git::{Archive, ArchiveFormat, MemoryBudget, ObjectKind, ShortagePolicy};

const BLOCK_SIZE: usize = 512;
const SIZE_FIELD: std::ops::Range<usize> = 124..135;

// The input has the attributes of the root, those of the directory `d`, and the content of the files.
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (repository, mut parts) = (Repository::create_sample(), input.splitn(3, |byte| *byte == b'|'));
    let insert_object = |kind, data: &[u8]| repository.source.insert_object(kind, data).unwrap();
    let [root_attributes, attributes, content] =
        [(); 3].map(|()| insert_object(ObjectKind::Blob, parts.next().unwrap_or_default()));
    let insert_tree = |attributes, subtree| {
        let mut entries = [
            TreeEntry { mode: FileMode::FILE, name: b".gitattributes", oid: attributes },
            TreeEntry { mode: FileMode::FILE, name: b"a.c", oid: content },
            TreeEntry { mode: FileMode::FILE, name: &[b'a'; 120], oid: content },
            TreeEntry { mode: FileMode::SYMLINK, name: b"link", oid: content },
            TreeEntry { mode: FileMode::TREE, name: b"d", oid: subtree },
        ];
        insert_object(ObjectKind::Tree, &encode_tree(&mut entries))
    };
    let tree = insert_tree(root_attributes, insert_tree(attributes, repository.oids[1]));
    let text = format!("tree {tree}\nauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\n\nm\n");
    let commit = insert_object(ObjectKind::Commit, text.as_bytes());

    let reservation = MemoryBudget::new(1 << 20).create_read_reservation(ShortagePolicy::Fail);
    let (reader, mut output) = (repository.get_reader().with_reservation(&reservation), Vec::new());
    let archive = Archive::select_files(reader, &commit, b"").unwrap().unwrap();
    archive.write_archive(reader, ArchiveFormat::Tar, &mut output).unwrap();
    let mut remainder = &output[..];
    while remainder != [0; 2 * BLOCK_SIZE] {
        assert!(remainder[0] != 0 && remainder[257..].starts_with(b"ustar"));
        let size = usize::from_str_radix(str::from_utf8(&remainder[SIZE_FIELD]).unwrap(), 8).unwrap();
        remainder = &remainder[BLOCK_SIZE + size.next_multiple_of(BLOCK_SIZE)..];
    }
});
