//! The headers, attributes and conversions of archives, against stock Git and within a memory budget.

use std::collections::BTreeMap;
use std::io::Read;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use refquorum_git::object::{FileMode, encode_commit};
use refquorum_git::*;
use refquorum_types::ObjectId;

use crate::support::*;

const MEMORY_BUDGET: u64 = 256 << 20;

type Files<'a> = [(&'a str, &'a [u8])];

/// A file whose name starts with `link` is a symbolic link.
fn insert_tree(repository: &Repository, files: &Files<'_>) -> ObjectId {
    let (mut entries, mut directories) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (path, content) in files {
        if let Some((name, remainder)) = path.split_once('/') {
            directories.entry(name).or_default().push((remainder, *content));
        } else {
            let mode = if path.starts_with("link") { FileMode::SYMLINK } else { FileMode::FILE };
            entries.push((mode, *path, repository.source.insert_object(ObjectKind::Blob, content).unwrap()));
        }
    }
    entries.extend(
        directories.iter().map(|(name, files)| (FileMode::TREE, *name, insert_tree(repository, files))),
    );
    repository.source.insert_object(ObjectKind::Tree, &create_tree(&entries)).unwrap()
}

fn insert_commit(repository: &Repository, files: &Files<'_>) -> ObjectId {
    let (tree, signature) = (insert_tree(repository, files), create_signature());
    let data = encode_commit(&tree, &[], &signature, &signature, b"Add files");
    repository.source.insert_object(ObjectKind::Commit, &data).unwrap()
}

/// Returns the archive and its reserved memory. Only a failure before the first byte is returned.
fn write_archive(repository: &Repository, commit: &ObjectId) -> Result<(Vec<u8>, u64)> {
    let (budget, mut output) = (MemoryBudget::new(MEMORY_BUDGET), Vec::new());
    let reservation = budget.create_read_reservation(ShortagePolicy::Fail);
    let reader = repository.get_reader().with_reservation(&reservation);
    let archive = Archive::select_files(reader, commit, b"")?.unwrap();
    archive.write_archive(reader, ArchiveFormat::Tar, &mut output).unwrap();
    Ok((output, budget.get_reserved_size()))
}

fn extract_files(archive: &[u8]) -> BTreeMap<String, Vec<u8>> {
    let read_file = |entry: std::io::Result<tar::Entry<'_, &[u8]>>| {
        let (mut entry, mut content) = (entry.unwrap(), Vec::new());
        entry.read_to_end(&mut content).unwrap();
        (String::from_utf8_lossy(&entry.path_bytes()).into_owned(), content)
    };
    tar::Archive::new(archive).entries().unwrap().map(read_file).collect()
}

/// Returns the reserved memory.
#[track_caller]
fn compare_with_git(git: &GitDirectory, files: &Files<'_>) -> u64 {
    let repository = Repository::new(SHA1);
    let commit = insert_commit(&repository, files);
    git.pipe_git("index-pack --stdin", &repository.generate_pack(&[commit], &[]));
    let (archive, reserved_size) = write_archive(&repository, &commit).unwrap();
    let (actual, expected) =
        (extract_files(&archive), extract_files(&git.pipe_git(&format!("archive {commit}"), b"")));
    let quote_start = |content: &[u8]| content[..content.len().min(400)].escape_ascii().to_string();
    let context = Vec::from_iter(files.iter().map(|(path, content)| (path, quote_start(content))));
    assert_eq!(Vec::from_iter(actual.keys()), Vec::from_iter(expected.keys()), "files={context:?}");
    for (path, content) in &actual {
        let [actual, expected_start] = [content, &expected[path]].map(|content| quote_start(content));
        assert!(*content == expected[path], "path={path}: {actual} != {expected_start}, files={context:?}");
    }
    reserved_size
}

#[track_caller]
fn assert_rejected(files: &Files<'_>, expected_limit: &str) {
    let repository = Repository::new(SHA1);
    let result = write_archive(&repository, &insert_commit(&repository, files)).map(drop);
    assert!(matches!(result, Err(Error::LimitExceeded { name, .. }) if name == expected_limit), "{result:?}");
}

#[test]
fn names_each_extended_header() {
    let (repository, long_path) = (Repository::new(SHA1), format!("src/{}", "n".repeat(120)));
    let commit = insert_commit(&repository, &[(&long_path, b"text"), ("link", long_path.as_bytes())]);
    let archive = write_archive(&repository, &commit).unwrap().0;
    let mut extension_count = 0;
    for entry in tar::Archive::new(&archive[..]).entries().unwrap().raw(true) {
        let header = entry.unwrap().header().clone();
        assert!(!header.path_bytes().is_empty() && header.mode().is_ok(), "{header:?}");
        extension_count += usize::from(header.entry_type().is_pax_local_extensions());
    }
    assert_eq!(extension_count, 2);
    assert_eq!(extract_files(&archive)[&long_path], b"text");
}

#[test]
fn ignores_the_lines_of_attributes_that_git_ignores() {
    let git = GitDirectory::init_repository(SHA1);
    let pad_line = |length: usize| format!("{:<length$}\nb export-ignore", "a export-ignore").into_bytes();
    for attributes in [
        &b"\xef\xbb\xbfa export-ignore\nb export-ignore"[..],
        b"\xff\xfea export-ignore",
        b"a export-ignore\n\0\nb export-ignore",
        &pad_line(2047),
        &pad_line(2048),
    ] {
        compare_with_git(&git, &[(".gitattributes", attributes), ("a", b""), ("b", b"")]);
    }
}

#[test]
fn agrees_with_git_on_random_attributes_and_contents() {
    let (git, mut random) = (GitDirectory::init_repository(SHA1), StdRng::seed_from_u64(1));
    let patterns =
        "* * * *.c a a.c /a d d/ d/* d/** **/a */a.? [ab]* \"a\" !a # [attr]m [attr]n [attr]binary";
    let assignments = "text -text !text text=auto text=input text=other crlf -crlf crlf=auto eol=crlf eol=crlf \
        eol=crlf eol=lf ident ident -ident export-subst export-subst export-ignore -export-ignore binary m m -m n \
        n=1 other in@valid";
    let [patterns, assignments] = [patterns, assignments].map(|text| Vec::from_iter(text.split(' ')));
    let fragments = ["\n", "\n", "\n", "\r\n", "$", "$Id", "$Id$", "$Id:", ": ", " ", "a", "\x1a", "\0"];
    let fragments = [&fragments[..], &["$Format:", "$Format:%T$", "$Format:%n$"]].concat();
    for _ in 0..100 {
        let mut files = Vec::new();
        for path in [".gitattributes", "d/.gitattributes"] {
            let format_line = |_| {
                let mut words = vec![*patterns.choose(&mut random).unwrap()];
                words.extend((0..3).map(|_| *assignments.choose(&mut random).unwrap()));
                words.join(" ") + "\n"
            };
            files.push((path, (0..8).map(format_line).collect::<String>()));
        }
        for path in ["a", "a.c", "b", "d/a", "d/a.c", "d/d/a", "e/a"] {
            let fragment_count = random.random_range(0..8);
            let content: String =
                (0..fragment_count).map(|_| *fragments.choose(&mut random).unwrap()).collect();
            // Git 2.47 reads beyond its buffer for an id without any byte after the colon, and can crash.
            files.push((path, content.replace("Id:$", "Id: $")));
        }
        compare_with_git(&git, &Vec::from_iter(files.iter().map(|(path, text)| (*path, text.as_bytes()))));
    }
}

#[test]
fn converts_large_files_in_bounded_memory() {
    // The length of a repetition is odd, so the boundaries of the chunks are at each of its offsets.
    let text = "$Id$ $Format:%T$\n$Id: a b $ $Id: a $\nb\n".repeat(100_000);
    let files: &Files<'_> = &[
        (".gitattributes", b"* text=auto eol=crlf ident export-subst\nmixed text"),
        ("binary", &[&b"$Id"[..], &vec![0; 20 << 20]].concat()),
        ("mixed", &b"\r\n\n".repeat(300_000)),
        ("text", text.as_bytes()),
    ];
    let reserved_size = compare_with_git(&GitDirectory::init_repository(SHA1), files);
    assert!(reserved_size < 2 << 20, "reserved_size={reserved_size}");
}

#[test]
fn rejects_a_large_link_or_attributes_file_before_the_first_byte() {
    let content = vec![b'a'; MAX_BUFFERED_OBJECT_SIZE as usize + 1];
    assert_rejected(&[("link", &content)], "max_link_size");
    assert_rejected(&[(".gitattributes", &content)], "max_attributes_size");
    assert_rejected(&[(".gitattributes", &b"a eol\n".repeat(500_000))], "max_attributes_memory");
}

#[test]
fn charges_wildcard_patterns_before_their_match() {
    let attributes = format!("*{}b* text\n", "a".repeat(2000)).repeat(300);
    assert_rejected(
        &[(".gitattributes", attributes.as_bytes()), (&("a".repeat(3999) + "b"), b"")],
        "max_traversal_cost",
    );
}

/// B910
#[test]
fn archives_long_paths_under_many_directory_patterns() {
    let attributes: String =
        (0..200).map(|index| format!("**/src/test/resources/kind{index:03}/**/*.bin eol=crlf\n")).collect();
    let directory = "service/".repeat(10) + "src/test/resources/kind007";
    let paths = Vec::from_iter((0..3000).map(|index| format!("{directory}/{index:05}.bin")));
    let mut files = Vec::from_iter(paths.iter().map(|path| (&**path, &b"a\n"[..])));
    files.extend([(".gitattributes", attributes.as_bytes()), ("src/test/resources/kind001/a.bin", b"a\n")]);
    compare_with_git(&GitDirectory::init_repository(SHA1), &files);
}

/// B944
#[test]
fn archives_long_paths_that_all_have_the_longest_literal_of_each_pattern() {
    let attributes: String =
        (0..200).map(|index| format!("**/src/test/resources/**/kind{index:03}/*.bin eol=crlf\n")).collect();
    let directory = "service/".repeat(30) + "src/test/resources/kind007";
    let paths = Vec::from_iter((0..3000).map(|index| format!("{directory}/{index:05}.bin")));
    let mut files = Vec::from_iter(paths.iter().map(|path| (&**path, &b"a\n"[..])));
    files.extend([(".gitattributes", attributes.as_bytes()), ("src/test/resources/kind001/a.bin", b"a\n")]);
    compare_with_git(&GitDirectory::init_repository(SHA1), &files);
}

/// B1071
#[test]
fn archives_long_paths_under_patterns_with_an_early_bracket_or_escape() {
    let format_rule = |index: usize| {
        let prefix = ["[Ss]rc", "[[:lower:]]rc", "\\src"][index % 3];
        format!("**/{prefix}/test/resources/**/kind{index:03}/*.bin eol=crlf\n")
    };
    let attributes = String::from_iter((0..200).map(format_rule));
    let directory = "service/".repeat(30) + "src/test/resources/kind007";
    let paths = Vec::from_iter((0..3000).map(|index| format!("{directory}/{index:05}.bin")));
    let mut files = Vec::from_iter(paths.iter().map(|path| (&**path, &b"a\n"[..])));
    files.push((".gitattributes", attributes.as_bytes()));
    compare_with_git(&GitDirectory::init_repository(SHA1), &files);
}

#[test]
fn takes_no_member_of_a_bracket_for_a_literal() {
    let git = GitDirectory::init_repository(SHA1);
    let paths = ["xay", "x]y", "x-y", "x[y", "x*y", "x1y", "xa]y", "x:]y", "x1]y", "xayb"];
    let brackets =
        r"[ab] []a] [!]a] [^]a] [a-] [\]a] [a\]] [[:digit:]a] [[:]] [a]] [[] [a \[ \* \a] [0-9]y[ab";
    for bracket in brackets.split(' ') {
        let attributes = format!("*{bracket}y* eol=crlf\n*{bracket}] eol=crlf\n");
        let mut files = Vec::from(paths.map(|path| (path, &b"a\n"[..])));
        files.push((".gitattributes", attributes.as_bytes()));
        compare_with_git(&git, &files);
    }
}

#[test]
fn keeps_no_attribute_that_cannot_affect_an_archive() {
    let attributes: String = (0..100_000).map(|index| format!("* n{index:05x}\n")).collect();
    let files: &Files<'_> = &[("a/.gitattributes", attributes.as_bytes()), ("b/file", b"")];
    let reserved_size = compare_with_git(&GitDirectory::init_repository(SHA1), files);
    assert!(reserved_size < 8 * attributes.len() as u64, "reserved_size={reserved_size}");
}

#[test]
fn agrees_with_git_on_mutated_attributes() {
    let git = GitDirectory::init_repository(SHA1);
    let attributes =
        b"[attr]m ident eol=crlf\n*.[ch] m\nd/**/a? export-ignore\n\"e f\" text eol=crlf\n/d/ -m\n";
    for seed in 0..100 {
        let attributes = crate::fuzz::mutate_bytes(attributes, seed);
        let mut files = Vec::from(["a.c", "d/a.h", "d/e/ab", "e f"].map(|path| (path, &b"$Id$\n"[..])));
        files.push((".gitattributes", &attributes));
        compare_with_git(&git, &files);
    }
}
