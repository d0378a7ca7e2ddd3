//! Local repositories, used through the `git` client without the user's configuration.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::io::{Seek, Write};
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use super::{TIMEOUT, create_directory, expect_failure, expect_success};

pub struct GitRepository {
    directory: TempDir,
}

impl GitRepository {
    /// Creates only the directory, for a test that clones into it.
    pub fn create_uninitialized() -> Self {
        Self { directory: create_directory() }
    }

    pub fn create_with_format(object_format: &str) -> Self {
        let repository = Self::create_uninitialized();
        repository.run_git(&["init", "--initial-branch=main", "--object-format", object_format]);
        repository
    }

    pub fn create_empty() -> Self {
        Self::create_with_format("sha1")
    }

    /// Runs `git clone ARGUMENTS`, whose last argument is the URL.
    #[track_caller]
    pub fn clone_remote(arguments: &[&str]) -> Self {
        let repository = Self::create_uninitialized();
        repository.run_git(&[&["clone"], arguments, &["."]].concat());
        repository
    }

    /// Creates `commit_count` commits on `main`, with merges, branches, notes and every kind of tag.
    pub fn create_with_history(commit_count: usize) -> Self {
        let mut stream = String::new();
        for index in 1..=commit_count {
            let ref_name =
                if index % 10 == 5 { format!("refs/heads/topic/{index}") } else { "refs/heads/main".into() };
            let identity = format!("Tester <tester@example.com> {} +0000", 1_700_000_000 + index * 60);
            write!(
                stream,
                "commit {ref_name}\nmark :{index}\ncommitter {identity}\ndata <<END\nChange {index}\nEND\n"
            )
            .unwrap();
            match index % 10 {
                5 => writeln!(stream, "from :{}", index - 2).unwrap(),
                6 => writeln!(stream, "merge :{}", index - 1).unwrap(),
                _ => {}
            }
            let content: String =
                (0..50 + index / 4).map(|line| format!("line {line} of file {}\n", index % 13)).collect();
            write!(
                stream,
                "M 100644 inline directory-{}/file-{}\ndata <<END\n{content}{index}\nEND\n\n",
                index % 3,
                index % 13
            )
            .unwrap();
            if index % 25 == 0 {
                write!(
                    stream,
                    "tag v{index}\nfrom :{index}\ntagger {identity}\ndata <<END\nVersion {index}\nEND\n"
                )
                .unwrap();
            }
        }
        let repository = Self::create_empty();
        repository.run_git_with_input(&["fast-import", "--quiet"], stream.as_bytes());
        repository.run_git(&["reset", "--hard"]);
        repository.run_git(&["notes", "add", "-m", "A note"]);
        repository.run_git(&["tag", "lightweight", "main~1"]);
        repository.run_git(&["tag", "-m", "A tree", "tree", "main^{tree}"]);
        repository.run_git(&["tag", "-m", "A tag", "nested", "tree"]);
        repository.run_git(&["repack", "-adf"]);
        repository
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("git");
        // After `env_clear`, `spawn` forks instead of using `posix_spawn`, which stalls all tests of this process.
        for (name, _) in std::env::vars_os().filter(|(name, _)| name != "PATH") {
            command.env_remove(name);
        }
        command.args(arguments).current_dir(self.get_path()).env("HOME", self.get_path());
        command.env("GIT_CEILING_DIRECTORIES", self.get_path().parent().unwrap());
        command
            .env("GIT_HTTP_LOW_SPEED_LIMIT", "1")
            .env("GIT_HTTP_LOW_SPEED_TIME", TIMEOUT.as_secs().to_string());
        command.envs([("GIT_CONFIG_NOSYSTEM", "1"), ("GIT_TERMINAL_PROMPT", "0"), ("LC_ALL", "C")]);
        for role in ["AUTHOR", "COMMITTER"] {
            command
                .env(format!("GIT_{role}_NAME"), "Tester")
                .env(format!("GIT_{role}_EMAIL"), "tester@example.com");
        }
        command
    }

    /// Returns the trimmed standard output of a command that must succeed.
    #[track_caller]
    pub fn run_git(&self, arguments: &[&str]) -> String {
        expect_success(&mut self.create_command(arguments))
    }

    /// Returns all output of a command that must fail.
    #[track_caller]
    pub fn run_failing_git(&self, arguments: &[&str]) -> String {
        expect_failure(&mut self.create_command(arguments))
    }

    #[track_caller]
    pub fn run_git_with_input(&self, arguments: &[&str], input: &[u8]) -> Vec<u8> {
        let mut input_file = tempfile::tempfile().unwrap();
        input_file.write_all(input).unwrap();
        input_file.rewind().unwrap();
        let output = self.create_command(arguments).stdin(input_file).output().unwrap();
        assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    /// Commits `content` at `path` and returns the commit's oid.
    pub fn commit_file(&self, path: &str, content: impl AsRef<[u8]>) -> String {
        std::fs::write(self.get_path().join(path), content).unwrap();
        self.run_git(&["add", path]);
        self.run_git(&["commit", "-m", path]);
        self.resolve_revision("HEAD")
    }

    #[track_caller]
    pub fn resolve_revision(&self, revision: &str) -> String {
        self.run_git(&["rev-parse", "--verify", revision])
    }

    pub fn count_commits(&self, revision: &str) -> usize {
        self.run_git(&["rev-list", "--count", revision]).parse().unwrap()
    }

    pub fn list_refs(&self) -> BTreeMap<String, String> {
        let listing = self.run_git(&["for-each-ref", "--format=%(refname) %(objectname)"]);
        listing
            .lines()
            .map(|line| line.split_once(' ').unwrap())
            .map(|(name, oid)| (name.into(), oid.into()))
            .collect()
    }

    /// Returns a thin pack of the objects in `revisions`, such as `["new", "^old"]`.
    pub fn create_pack(&self, revisions: &[&str]) -> Vec<u8> {
        let input: String = revisions.iter().map(|revision| format!("{revision}\n")).collect();
        self.run_git_with_input(&["pack-objects", "--stdout", "--revs", "--thin"], input.as_bytes())
    }

    #[track_caller]
    pub fn check_objects(&self) {
        self.run_git(&["fsck", "--full", "--strict"]);
    }

    /// Checks that a mirror clone of `url` is intact and has exactly this repository's refs.
    #[track_caller]
    pub fn assert_mirrored_at(&self, url: &str) {
        let mirror = Self::clone_remote(&["--mirror", url]);
        mirror.check_objects();
        assert_eq!(mirror.list_refs(), self.list_refs());
    }
}
