//! Archives, as `tar` reads them.

use std::io::Read;
use std::process::Command;

use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_git::{ObjectKind, PackWriter};
use serde_json::json;

use super::write_files;
use crate::harness::pack::{FORMAT, add_commit, add_object, add_tree};
use crate::harness::*;

fn download_archive(remote: &Remote, query: &str) -> Vec<u8> {
    let url = format!("{}/api/v1/repos/{}/archive?{query}", remote.cluster.get_node(WEST_1).url, remote.name);
    let request = ureq::get(url).header("Authorization", format!("Bearer {}", remote.token));
    request
        .config()
        .proxy(None)
        .timeout_global(Some(TIMEOUT))
        .build()
        .call()
        .unwrap()
        .body_mut()
        .read_to_vec()
        .unwrap()
}

/// Returns the metadata of all entries, and the content of all files.
fn read_with_tar(archive: &[u8]) -> [String; 2] {
    let directory = create_directory();
    std::fs::write(directory.path().join("archive"), archive).unwrap();
    ["-tvf", "-xOf"].map(|options| {
        expect_success(Command::new("tar").args(["--full-time", options, "archive"]).current_dir(&directory))
    })
}

#[test]
fn has_the_files_of_git_archive() {
    let cluster = TestCluster::get_shared();
    let (remote, local) = (cluster.create_remote(), GitRepository::create_empty());
    let long_path = format!("src/{0}/{0}/{0}", "n".repeat(120));
    write_files(
        &local,
        &[
            (&long_path, b"long"),
            (&format!("{}/..{}", "n".repeat(97), "n".repeat(200)), b"the first 100 bytes end with /.."),
            ("large", &generate_random_bytes(600_000)),
            ("empty", b""),
            ("run.bat", b"a\nb\r\n\0c\n"),
            ("src/text.auto", b"a\nb"),
            ("src/mixed.auto", b"a\nb\r\n"),
            ("src/control.auto", b"a\x01\n"),
            ("src/raw.bat", b"a\n"),
            ("src/\u{e9} x.c", b"$Id$ $Id: old $ $Id: a b c $ $Idle$Id$ $Id:\n$ $Id"),
            ("src/kept.secret", b"kept"),
            ("src/version", b"$Format:%H %T %P%n%an %ae %at %as %ai %aI %cI %%$ $Format:$ $Format:"),
            ("src0/raw.bat", b"a\n"),
            ("src0/only/a.secret", b"ignored"),
            ("private/deep/file", b"ignored"),
        ],
    );
    for (path, target) in [("link", "..//a/./b"), ("long-link", &long_path), (&"l".repeat(200), &long_path)] {
        std::os::unix::fs::symlink(target, local.get_path().join(path)).unwrap();
    }
    local.run_git(&["add", "."]);
    local.run_git(&["update-index", "--chmod=+x", "run.bat"]);
    local.run_git(&["update-index", "--add", "--cacheinfo", &format!("160000,{},module", "1".repeat(40))]);
    local.commit_file("src/.gitattributes", "raw.bat binary\nkept.* -export-ignore\n/version export-subst\n");
    let attributes = "[attr]hidden export-ignore\n*.secret hidden\nprivate/ export-ignore\n*.bat eol=crlf\n\
        *.auto text=auto eol=crlf\n*.c ident\n";
    local.commit_file(".gitattributes", attributes);
    local.run_git(&["commit", "--amend", "--no-edit", "--date=1700000000 -0330"]);
    local.run_git(&["tag", "-m", "First", "v1"]);
    local.run_git(&["push", &remote.get_url(EAST_1), "main", "v1"]);

    for path in ["", "src", "src0/raw.bat"] {
        let expected =
            local.run_git_with_input(&["archive", "v1", if path.is_empty() { "." } else { path }], b"");
        let actual = download_archive(&remote, &format!("revision=v1&format=tar&path={path}"));
        let ([actual_listing, actual_content], [expected_listing, expected_content]) =
            (read_with_tar(&actual), read_with_tar(&expected));
        assert_eq!(actual_listing, expected_listing, "path={path}");
        assert!(actual_content == expected_content, "path={path}");
        let commit_line = local.run_git_with_input(&["get-tar-commit-id"], &actual);
        assert_eq!(commit_line.trim_ascii(), local.resolve_revision("main").as_bytes());
        let mut decompressed = Vec::new();
        flate2::read::GzDecoder::new(&download_archive(&remote, &format!("path={path}"))[..])
            .read_to_end(&mut decompressed)
            .unwrap();
        assert!(decompressed == actual, "path={path}");
    }
    let tree_query = format!("format=tar&revision={}", local.resolve_revision("main:private"));
    assert_eq!(read_with_tar(&download_archive(&remote, &tree_query))[1], "ignored");
}

#[test]
fn rejects_imported_paths_that_are_unsafe_to_extract() {
    let cluster = TestCluster::get_shared();
    let (remote, local, mut pack) =
        (cluster.create_remote(), GitRepository::create_empty(), PackWriter::new(FORMAT));
    let blob = add_object(&mut pack, ObjectKind::Blob, b"target");
    let safe_tree = add_tree(&mut pack, FileMode::FILE, [blob]);
    let mut commits = Vec::<(&str, String)>::new();
    for name in ["..", ".git", ".GIT", "a/../..", "link"] {
        let mut entries = [
            TreeEntry { mode: FileMode::SYMLINK, name: b"link", oid: blob },
            TreeEntry { mode: FileMode::TREE, name: name.as_bytes(), oid: safe_tree },
        ];
        let unsafe_tree = add_object(&mut pack, ObjectKind::Tree, &encode_tree(&mut entries));
        let root = add_tree(&mut pack, FileMode::TREE, [safe_tree, unsafe_tree]);
        commits.push((name, add_commit(&mut pack, root, commits.last().map(|(_, oid)| oid.as_str()))));
    }
    local.run_git_with_input(&["unpack-objects"], &pack.finish_pack().unwrap());
    remote.call_api(EAST_1, "PATCH", "", &json!({"allow_fsck_errors": true})).expect_status(200);
    local.run_git(&["push", "-o", "import", &remote.get_url(EAST_1), &format!("{}:{MAIN}", commits[4].1)]);
    for (name, oid) in commits {
        let response = remote.send_get(EAST_2, &format!("/archive?revision={oid}")).expect_status(422);
        assert_contains(&response.text, &format!("000001/{name}\\\" is unsafe"));
        remote.send_get(EAST_2, &format!("/archive?revision={oid}&path=000001/{name}")).expect_status(422);
        remote.send_get(EAST_2, &format!("/archive?revision={oid}&path=000000")).expect_status(200);
    }
}
