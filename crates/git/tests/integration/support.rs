//! An in-memory repository and a wrapper around the `git` binary.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::RwLock;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_git::object::{FileMode, Signature, TreeEntry, encode_tree};
use refquorum_git::*;
use refquorum_types::{ObjectFormat, ObjectId, RefTarget};
use tempfile::TempDir;

pub const SHA1: ObjectFormat = ObjectFormat::Sha1;
pub const FIRST_COMMIT_TIME: u64 = 1_600_000_000;

pub struct Repository {
    pub source: MemorySource,
    pub cache: ObjectCache,
    pub refs: RwLock<BTreeMap<String, RefTarget>>,
    pub lookup_count: AtomicUsize,
}

impl EntrySource for Repository {
    fn get_object_format(&self) -> ObjectFormat {
        self.source.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.lookup_count.fetch_add(1, Ordering::Relaxed);
        self.source.find_entry(oid)
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.source.read_entry(entry, start, buffer)
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        self.source.report_corruption(entry);
    }

    fn get_scanner(&self) -> Option<&dyn EntryScanner> {
        Some(&self.source)
    }
}

impl Repository {
    pub fn new(format: ObjectFormat) -> Self {
        let mut cache = ObjectCache::new(64 << 20);
        cache.min_inventory_object_count = 0;
        Self { source: MemorySource::new(format), cache, refs: RwLock::default(), lookup_count: 0.into() }
    }

    pub fn get_reader(&self) -> ObjectReader<'_> {
        ObjectReader::new(self, &self.cache, CacheKey(1))
    }

    pub fn take_lookup_count(&self) -> usize {
        self.lookup_count.swap(0, Ordering::Relaxed)
    }

    pub fn validate_pack(&self, pack: Vec<u8>) -> Result<IndexedPack> {
        index_pack(PackData::Memory(pack.into()), &self.get_reader(), &Limits::default())
    }

    pub fn store_pack(&self, pack: Vec<u8>) -> Result<PackManifest> {
        let indexed = self.validate_pack(pack)?;
        self.source.insert_pack(&indexed)?;
        Ok(indexed.manifest)
    }

    /// Commits `files`, given as path and content, and returns the commit and its manifest.
    pub fn commit_files(&self, parent: Option<ObjectId>, files: &[(&str, &str)]) -> (ObjectId, PackManifest) {
        let built = build_commit(&self.get_reader(), &create_commit_request(parent, files)).unwrap();
        (built.oid, self.store_pack(built.pack.into()).unwrap())
    }

    pub fn generate_pack(&self, wants: &[ObjectId], haves: &[ObjectId]) -> Vec<u8> {
        let mut pack = Vec::new();
        write_pack(&self.get_reader(), wants, haves, &PackOptions::THIN, &mut pack).unwrap();
        pack
    }
}

pub fn create_signature() -> Signature {
    Signature {
        name: "Test".into(),
        email: "test@example.com".into(),
        unix_seconds: 1_700_000_000,
        utc_offset_minutes: -90,
    }
}

pub fn create_commit_request(parent: Option<ObjectId>, files: &[(&str, &str)]) -> CommitRequest {
    let create_change = |(path, content): &(&str, &str)| FileChange::Write {
        path: path.as_bytes().into(),
        mode: Some(FileMode::FILE),
        content: content.to_string().into(),
    };
    CommitRequest {
        parent,
        changes: files.iter().map(create_change).collect(),
        author: create_signature(),
        committer: create_signature(),
        message: "Change files".into(),
    }
}

pub fn create_tree(entries: &[(FileMode, &str, ObjectId)]) -> Vec<u8> {
    let mut entries: Vec<_> = entries
        .iter()
        .map(|(mode, name, oid)| TreeEntry { mode: *mode, name: name.as_bytes(), oid: *oid })
        .collect();
    encode_tree(&mut entries)
}

pub fn create_pack(objects: &[(ObjectKind, &[u8])]) -> Vec<u8> {
    let mut writer = PackWriter::new(SHA1);
    objects.iter().for_each(|(kind, data)| _ = writer.add_object(*kind, data));
    writer.finish_pack().unwrap()
}

pub fn count_pack_objects(pack: &[u8]) -> u32 {
    pack::read_pack_header(&mut &pack[..]).unwrap()
}

/// A temporary directory in which `git` runs without the user's configuration.
pub struct GitDirectory(TempDir);

impl GitDirectory {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn init_repository(format: ObjectFormat) -> Self {
        let directory = Self::new();
        directory.run_git(&format!("init -q -b main --object-format={}", format.as_str()));
        directory
    }

    pub fn get_path(&self) -> &Path {
        self.0.path()
    }

    pub fn join_path(&self, path: &str) -> PathBuf {
        self.get_path().join(path)
    }

    /// Runs `git` with the space-separated `arguments`.
    pub fn try_git(&self, arguments: &str, input: &[u8]) -> Output {
        let mut input_file = tempfile::tempfile().unwrap();
        input_file.write_all(input).and_then(|()| io::Seek::rewind(&mut input_file)).unwrap();
        let mut command = Command::new("git");
        // After `env_clear`, `spawn` forks instead of using `posix_spawn`, which stalls all tests of this process.
        for (name, _) in std::env::vars_os().filter(|(name, _)| name != "PATH") {
            command.env_remove(name);
        }
        command
            .args([
                "-c",
                "user.name=Test",
                "-c",
                "user.email=test@example.com",
                "-c",
                "transfer.fsckObjects=true",
            ])
            .args(["-c", "transfer.unpackLimit=1", "-c", "maintenance.auto=false", "-c", "core.fsync=none"])
            .args(arguments.split_whitespace())
            .current_dir(self.get_path())
            .env("GIT_CONFIG_NOSYSTEM", "1")
            .stdin(Stdio::from(input_file))
            .output()
            .unwrap()
    }

    pub fn pipe_git(&self, arguments: &str, input: &[u8]) -> Vec<u8> {
        let output = self.try_git(arguments, input);
        assert!(output.status.success(), "git {arguments}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    pub fn run_git(&self, arguments: &str) -> String {
        String::from_utf8(self.pipe_git(arguments, b"")).unwrap().trim_end().into()
    }

    pub fn resolve_name(&self, name: &str) -> ObjectId {
        self.run_git(&format!("rev-parse {name}")).parse().unwrap()
    }

    pub fn list_objects(&self) -> BTreeSet<String> {
        self.run_git("cat-file --batch-all-objects --batch-check=%(objectname)")
            .lines()
            .map(String::from)
            .collect()
    }

    /// Checks that `pack` has exactly what the space-separated `names` reach here, once each.
    pub fn check_full_pack(&self, names: &str, pack: &[u8]) {
        let clone = Self::init_repository(SHA1);
        clone.pipe_git("index-pack --stdin --strict", pack);
        let expected = self.run_git(&format!("rev-list --objects --no-object-names {names}"));
        assert_eq!(clone.list_objects(), expected.lines().map(String::from).collect(), "names={names}");
        assert_eq!(count_pack_objects(pack) as usize, expected.lines().count(), "names={names}");
    }

    pub fn commit_file(&self, path: &str, content: &str) {
        std::fs::write(self.join_path(path), content).unwrap();
        self.run_git("add -A");
        self.run_git("commit -q -m change");
    }

    /// Creates a seeded history of `main` and `side` with merges, renames, gitlinks and tags.
    /// Commit `n` has the time `FIRST_COMMIT_TIME + 100 * n`.
    pub fn generate_history(format: ObjectFormat, seed: u64, commit_count: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut files: BTreeMap<String, Vec<u64>> = BTreeMap::new();
        let mut script = String::new();
        let (mut main_mark, mut side_mark) = (0, 0);
        for mark in 1..=commit_count {
            let is_side = mark % 5 == 3;
            let branch = if is_side { "side" } else { "main" };
            let identity = format!("Test <test@example.com> {} +0000", FIRST_COMMIT_TIME + 100 * mark);
            script += &format!(
                "commit refs/heads/{branch}\nmark :{mark}\ncommitter {identity}\ndata <<END\ncommit {mark}\nEND\n"
            );
            if is_side && side_mark == 0 {
                script += &format!("from :{main_mark}\n");
            }
            if mark % 15 == 0 {
                script += &format!("merge :{side_mark}\n");
            }
            *(if is_side { &mut side_mark } else { &mut main_mark }) = mark;
            for _ in 0..if mark == 1 { 80 } else { 3 } {
                let path = format!(
                    "d{}/e{}/f{}",
                    random.random_range(0..3),
                    random.random_range(0..2),
                    random.random_range(0..12)
                );
                let line_count = random.random_range(1..100);
                let lines = files
                    .entry(path.clone())
                    .or_insert_with(|| (0..line_count).map(|_| random.random()).collect());
                lines.insert(random.random_range(0..lines.len()), mark);
                let content: String = lines.iter().map(|line| format!("line {line}\n")).collect();
                script += &format!("M 100644 inline {path}\ndata {}\n{content}\n", content.len());
            }
            match mark % 20 {
                1 => {
                    script +=
                        &format!("M 160000 {} submodule\n", "1".repeat(format.to_hash_kind().len_in_hex()))
                }
                7 => script += &format!("C d0 copy{mark}\n"),
                12 => script += &format!("R copy{} d1/moved{mark}\n", mark - 5),
                _ => {}
            }
            if mark % 10 == 4 {
                script += &format!("tag v{mark}\nfrom :{mark}\ntagger {identity}\ndata <<END\ntag\nEND\n");
            }
        }
        let directory = Self::init_repository(format);
        directory.pipe_git("fast-import --quiet", script.as_bytes());
        for arguments in [
            "-m nested nested v4",
            "-m tree tree-tag main~3:d1",
            "-m blob blob-tag main~1:d2/e0/f1",
            "lightweight main~2",
        ] {
            directory.run_git(&format!("tag {arguments}"));
        }
        directory.run_git("repack -adfq");
        directory.run_git("reset -q --hard");
        directory.run_git("config uploadpack.allowFilter true");
        directory.run_git("config uploadpack.allowAnySHA1InWant true");
        directory
    }
}
