//! Depth-1 clones from a snapshot, compared with the packs of stock Git.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_git::pkt_line::encode_line;
use refquorum_git::upload_pack::{ProtocolVersion, Request, parse_request};
use refquorum_git::*;
use refquorum_types::ObjectFormat;
use tempfile::TempDir;

use crate::server::take_snapshot;
use crate::support::*;

const BLOBLESS: Option<&str> = Some("blob:none");

struct Fixture {
    origin: GitDirectory,
    repository: Repository,
    snapshot_directory: TempDir,
    written_size: Arc<AtomicU64>,
}

impl Fixture {
    fn new(origin: GitDirectory, format: ObjectFormat) -> Self {
        let repository = Repository::new(format);
        repository
            .store_pack(origin.pipe_git("pack-objects -q --all --delta-base-offset --stdout", b""))
            .unwrap();
        for name in origin.run_git("for-each-ref --format=%(refname)").lines() {
            let (_, target) = repository.get_reader().peel_object(&origin.resolve_name(name)).unwrap();
            repository.refs.write().insert(name.into(), target);
        }
        let mut fixture = Self {
            origin,
            repository,
            snapshot_directory: TempDir::new().unwrap(),
            written_size: Arc::default(),
        };
        fixture.reset_cache(|_| {});
        fixture
    }

    fn reset_cache(&mut self, change_options: impl FnOnce(&mut SnapshotOptions)) {
        self.repository.cache.remove_idle_snapshots(Duration::ZERO);
        self.reopen_cache(change_options);
    }

    /// Replaces the cache as a restart does, which keeps the files.
    fn reopen_cache(&mut self, change_options: impl FnOnce(&mut SnapshotOptions)) {
        let written_size = self.written_size.clone();
        let mut options = SnapshotOptions {
            directory: self.snapshot_directory.path().into(),
            space_check: SpaceCheck::new(move |size| {
                written_size.fetch_add(size, Ordering::Relaxed);
                Ok(())
            }),
            disk_capacity_bytes: 1 << 30,
            memory_capacity_bytes: 1 << 30,
            min_object_count: 10,
        };
        change_options(&mut options);
        // Without cached objects, the lookup count shows how much of a pack is generated.
        self.repository.cache = ObjectCache::new(100).enable_snapshots(options);
    }

    fn store_objects_whole(&mut self) {
        let pack = self.origin.pipe_git("pack-objects -q --all --no-reuse-delta --window=0 --stdout", b"");
        self.reset_cache(|_| {});
        self.repository = Repository::new(SHA1);
        self.repository.store_pack(pack).unwrap();
        self.reset_cache(|_| {});
    }

    fn take_written_size(&self) -> u64 {
        self.written_size.swap(0, Ordering::Relaxed)
    }

    fn get_snapshot_bytes(&self) -> u64 {
        self.repository.cache.get_snapshot_bytes()
    }

    fn list_named_files(&self) -> Vec<PathBuf> {
        fs::read_dir(&self.snapshot_directory).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    /// Returns paths for the open files of the snapshots, including deleted ones.
    fn list_snapshot_files(&self) -> Vec<PathBuf> {
        let directory = self.snapshot_directory.path().canonicalize().unwrap();
        let paths = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
        paths.filter(|path| path.read_link().is_ok_and(|target| target.starts_with(&directory))).collect()
    }

    /// `wants` has one oid per line.
    fn write_response(&self, wants: &str, filter: Option<&str>, output: &mut dyn Write) -> Result<()> {
        self.write_with_reader(self.repository.get_reader(), wants, filter, output)
    }

    fn write_with_reader(
        &self,
        reader: ObjectReader<'_>,
        wants: &str,
        filter: Option<&str>,
        output: &mut dyn Write,
    ) -> Result<()> {
        let mut body = Vec::new();
        for (index, oid) in wants.lines().enumerate() {
            let capabilities = if index == 0 { " ofs-delta include-tag filter" } else { "" };
            encode_line(&mut body, format_args!("want {oid}{capabilities}"));
        }
        encode_line(&mut body, "deepen 1");
        filter.inspect(|filter| encode_line(&mut body, format_args!("filter {filter}")));
        body.extend_from_slice(b"00000009done\n");
        let Request::Fetch(request) = parse_request(ProtocolVersion::V0, reader.get_object_format(), &body)?
        else {
            panic!("the request for wants={wants} is no fetch");
        };
        let refs = take_snapshot(&self.repository, &request.get_ref_selection());
        request.prepare_response(&reader, &refs)?.write_response(&reader, output)
    }

    /// Checks that `response` has the objects of stock Git's pack, once each. Returns the ratio of the pack sizes.
    fn check_response(&self, wants: &str, filter: Option<&str>, response: &[u8]) -> f64 {
        let pack = &response[response.windows(4).position(|bytes| bytes == b"PACK").unwrap()..];
        let commits = self.origin.pipe_git("rev-list --no-walk --stdin", format!("{wants}\n").as_bytes());
        let shallow_lines: String =
            str::from_utf8(&commits).unwrap().lines().map(|oid| format!("--shallow {oid}\n")).collect();
        let filter_option = filter.map(|filter| format!("--filter={filter}")).unwrap_or_default();
        let expected_pack = self.origin.pipe_git(
            &format!("pack-objects -q --threads=1 --revs --include-tag --delta-base-offset --stdout {filter_option}"),
            format!("{shallow_lines}{wants}\n").as_bytes(),
        );
        let directory = GitDirectory::init_repository(self.repository.get_object_format());
        let list_oids = |pack: &[u8]| -> BTreeSet<String> {
            fs::write(directory.join_path("clone.pack"), pack).unwrap();
            _ = fs::remove_file(directory.join_path("clone.idx"));
            directory.run_git("index-pack --no-rev-index clone.pack");
            let listing =
                directory.pipe_git("show-index", &fs::read(directory.join_path("clone.idx")).unwrap());
            str::from_utf8(&listing)
                .unwrap()
                .lines()
                .map(|line| line.split(' ').nth(1).unwrap().into())
                .collect()
        };
        let expected = list_oids(&expected_pack);
        assert_eq!(list_oids(pack), expected, "wants={wants}, filter={filter:?}");
        assert_eq!(count_pack_objects(pack) as usize, expected.len(), "wants={wants}, filter={filter:?}");
        pack.len() as f64 / expected_pack.len() as f64
    }

    /// Clones the space-separated `names`. Returns the lookup count, and the pack size relative to stock Git's.
    fn check_clone(&self, names: &str, filter: Option<&str>) -> (usize, f64) {
        let (wants, mut response) = (self.origin.run_git(&format!("rev-parse {names}")), Vec::new());
        self.repository.take_lookup_count();
        self.write_response(&wants, filter, &mut response).unwrap();
        (self.repository.take_lookup_count(), self.check_response(&wants, filter, &response))
    }
}

fn import_commits(format: ObjectFormat, commits: impl Iterator<Item = String>) -> Fixture {
    let format_commit = |(index, commands)| {
        format!(
            "commit refs/heads/c{index}\ncommitter Test <test@example.com> {FIRST_COMMIT_TIME} +0000\ndata 0\n{commands}"
        )
    };
    let origin = GitDirectory::init_repository(format);
    origin.pipe_git(
        "fast-import --quiet",
        commits.enumerate().map(format_commit).collect::<String>().as_bytes(),
    );
    origin.run_git("repack -adfq --threads=1");
    Fixture::new(origin, format)
}

fn format_file(path: &str, content: &str) -> String {
    format!("M 100644 inline {path}\ndata {}\n{content}\n", content.len())
}

fn generate_text(seed: u64, line_count: usize) -> String {
    let mut random = StdRng::seed_from_u64(seed);
    (0..line_count).map(|_| format!("{:x}\n", random.random::<u64>())).collect()
}

/// Branch `c0` has 400 unrelated files. Each of `c1` to `c20` replaces `change_count` files of its predecessor.
fn create_linear_history(change_count: u64) -> Fixture {
    let format_version =
        |number| format_file(&format!("{}/{}", number % 20, number % 400), &generate_text(number, 100));
    let format_commit = |index: u64| {
        let numbers = (0..change_count).map(|offset| 400 + index * change_count + offset);
        format!("from refs/heads/c{index}\n{}", numbers.map(format_version).collect::<String>())
    };
    import_commits(
        SHA1,
        [(0..400).map(format_version).collect()].into_iter().chain((0..20).map(format_commit)),
    )
}

/// Each of `c1` to `c24` changes a random earlier commit. Few distinct paths and contents cause duplicates, reverts,
/// deltas between files, and files that become directories.
fn create_random_history(format: ObjectFormat, random: &mut StdRng) -> Fixture {
    let generate_path = |random: &mut StdRng, min_depth: usize| {
        let components =
            (0..random.random_range(min_depth..=4)).map(|_| random.random_range(0..4).to_string());
        components.collect::<Vec<_>>().join("/")
    };
    let format_commit = |index| {
        let mut commands = match index {
            0 => format_file("large", &generate_text(0, 16_000)) + &format_file("empty", ""),
            _ => format!("from refs/heads/c{}\n", random.random_range(index.max(3) - 3..index)),
        };
        for _ in 0..if index == 0 { 80 } else { 8 } {
            let (path, other_path) = (generate_path(random, 3), generate_path(random, 2));
            let content = generate_text(random.random_range(0..20), random.random_range(20..24));
            commands += &format_file(&path, &content);
            commands += &match random.random_range(0..30) {
                0 | 1 => format!("D {other_path}\n"),
                2 | 3 => format!("C {} {other_path}\n", &path[..3]),
                4 | 5 => format!("R {} {other_path}\n", &path[..3]),
                6 => format!("M 160000 {} {other_path}\n", "1".repeat(format.to_hash_kind().len_in_hex())),
                _ => String::new(),
            };
        }
        commands
    };
    import_commits(format, (0..25).map(format_commit))
}

#[test]
fn sends_the_objects_of_stock_git_for_random_histories() {
    for (seed, format) in [(1, SHA1), (2, SHA1), (3, SHA1), (4, ObjectFormat::Sha256)] {
        println!("seed={seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let fixture = create_random_history(format, &mut random);
        for _ in 0..40 {
            let filter = BLOBLESS.filter(|_| random.random_bool(0.3));
            fixture.check_clone(&format!("c{}", random.random_range(0..25)), filter);
        }
        assert!(fixture.list_snapshot_files().len() > 2, "seed={seed} has caused no compaction");
    }
}

#[test]
fn sends_the_tags_and_filtered_objects_of_stock_git() {
    let fixture = Fixture::new(GitDirectory::generate_history(SHA1, 1, 34), SHA1);
    for names in ["main", "main~3", "side", "v24", "nested", "main blob-tag", "main side"] {
        for filter in [None, BLOBLESS, Some("blob:limit=1k"), Some("tree:0")] {
            let (_, size_ratio) = fixture.check_clone(names, filter);
            assert!(size_ratio <= 1.2, "names={names}, filter={filter:?}, size_ratio={size_ratio}");
        }
    }
}

#[test]
fn reads_and_writes_only_the_changes_of_a_new_tip() {
    let fixture = create_linear_history(1);
    assert!(fixture.check_clone("c10", None).0 > 400);
    let first_size = fixture.take_written_size();
    for name in ["c11", "c12", "c9", "c13", "c8", "c12"] {
        let (lookup_count, size_ratio) = fixture.check_clone(name, None);
        assert!(
            lookup_count < 60 && size_ratio <= 1.2,
            "name={name}, lookup_count={lookup_count}, size_ratio={size_ratio}"
        );
        assert!(fixture.take_written_size() < first_size / 100, "name={name}");
    }
}

#[test]
fn reads_no_blob_for_a_blobless_clone() {
    let fixture = create_linear_history(1);
    assert!(fixture.check_clone("c20", BLOBLESS).0 < 200);
    assert!(fixture.check_clone("c20", BLOBLESS).0 < 20);
}

#[test]
fn copies_the_blobs_of_a_sparse_checkout() {
    let fixture = create_linear_history(1);
    let names: String = (0..100).map(|number| format!("c5:{}/{number} ", number % 20)).collect();
    assert!(fixture.check_clone(&names, BLOBLESS).0 >= 200);
    fixture.check_clone("c0", None);
    // Each want needs one lookup, and each of the 5 blobs that the snapshot lacks another.
    assert_eq!(fixture.check_clone(&names, BLOBLESS).0, 105);
}

/// Branch `c0` has 400 nearly identical files. Each of `c1` to `c15` deletes 20 of them.
fn create_similar_files() -> Fixture {
    let text = generate_text(0, 100);
    let format_commit = |index: u64| match index {
        0 => (0..400)
            .map(|number| format_file(&format!("{}/{number}", number % 20), &format!("{text}{number}")))
            .collect(),
        _ => format!("from refs/heads/c{}\nD {}\n", index - 1, index - 1),
    };
    import_commits(SHA1, (0..16).map(format_commit))
}

#[test]
fn replaces_the_deleted_bases_of_deltas_between_similar_files() {
    let mut fixture = create_similar_files();
    for keeps_snapshot in [true, false] {
        for name in (0..16).map(|index| format!("c{index}")) {
            if !keeps_snapshot {
                fixture.reset_cache(|_| {});
            }
            let (_, size_ratio) = fixture.check_clone(&name, None);
            println!("keeps_snapshot={keeps_snapshot}, name={name}, size_ratio={size_ratio}");
            assert!(size_ratio <= 1.2);
            assert!(fixture.check_clone(&name, None).0 < 20);
        }
    }
}

#[test]
fn creates_deltas_between_similar_files_that_are_stored_whole() {
    let mut fixture = create_similar_files();
    fixture.store_objects_whole();
    let (_, size_ratio) = fixture.check_clone("c1", None);
    assert!(size_ratio <= 1.2, "size_ratio={size_ratio}");
}

#[test]
fn compacts_a_growing_snapshot_and_removes_an_idle_one() {
    let fixture = create_linear_history(1);
    fixture.check_clone("c0", None);
    let (first_size, mut tip) = (fixture.take_written_size(), fixture.origin.resolve_name("c0"));
    for seed in 1000..1200 {
        (tip, _) = fixture.repository.commit_files(Some(tip), &[("file", &generate_text(seed, 500))]);
        fixture.repository.take_lookup_count();
        fixture.write_response(&tip.to_string(), None, &mut io::sink()).unwrap();
        assert!(fixture.repository.take_lookup_count() < 60, "seed={seed}");
        fixture.repository.cache.remove_idle_snapshots(Duration::from_hours(1));
        assert!((first_size..2 * first_size).contains(&fixture.get_snapshot_bytes()), "seed={seed}");
    }
    assert!((3 * first_size..12 * first_size).contains(&fixture.take_written_size()));
    fixture.check_clone("c1", None);
    fixture.repository.cache.remove_idle_snapshots(Duration::ZERO);
    assert_eq!((fixture.get_snapshot_bytes(), fixture.list_snapshot_files().len()), (0, 0));
    assert_eq!(fixture.list_named_files().len(), 0);
}

#[test]
fn writes_each_object_once_for_concurrent_clones() {
    let format_commit = |index: u64| match index {
        0 => (0..5000)
            .map(|number| {
                format_file(
                    &format!("{}/{number}", number % 70),
                    &generate_text(number / 2, 9 + number as usize % 2),
                )
            })
            .collect(),
        _ => format!("from refs/heads/c0\n{}", format_file("0/0", &index.to_string())),
    };
    let mut fixture = import_commits(SHA1, (0..4).map(format_commit));
    fixture.check_clone("c0", None);
    let first_size = fixture.take_written_size();
    fixture.reset_cache(|_| {});
    let fixture = &fixture;
    std::thread::scope(|scope| {
        (0..8)
            .for_each(|index| _ = scope.spawn(move || fixture.check_clone(&format!("c{}", index % 4), None)))
    });
    assert!(fixture.take_written_size() < first_size * 11 / 10);
}

#[test]
fn serves_clones_within_each_capacity() {
    let mut fixture = create_linear_history(50);
    fixture.check_clone("c0", None);
    let capacity = fixture.get_snapshot_bytes() * 11 / 10;
    fixture.reset_cache(|options| options.disk_capacity_bytes = capacity);
    for (name, filter) in [("c0", BLOBLESS), ("c0", None), ("c1", None), ("c9", BLOBLESS), ("c20", None)] {
        fixture.check_clone(name, filter);
        assert!(fixture.check_clone(name, filter).0 < 20, "name={name}, filter={filter:?}");
        let disk_size: u64 =
            fixture.list_snapshot_files().iter().map(|path| path.metadata().unwrap().len()).sum();
        assert!((1..=capacity).contains(&disk_size), "name={name}, filter={filter:?}");
        assert_eq!(fixture.list_named_files().len(), fixture.list_snapshot_files().len(), "name={name}");
    }
    let restrictions: [fn(&mut SnapshotOptions); 4] = [
        |options| options.disk_capacity_bytes = 200_000,
        |options| options.memory_capacity_bytes = 20_000,
        |options| options.space_check = SpaceCheck::new(|_| Err(io::ErrorKind::StorageFull.into())),
        |options| options.min_object_count = 422,
    ];
    for (index, restrict_options) in restrictions.into_iter().enumerate() {
        fixture.reset_cache(restrict_options);
        fixture.check_clone("c0", None);
        fixture.take_written_size();
        fixture.check_clone("c1", None);
        fixture.repository.cache.remove_idle_snapshots(Duration::from_hours(1));
        assert_eq!(
            (fixture.take_written_size(), fixture.list_snapshot_files().len()),
            (0, 0),
            "index={index}"
        );
    }
}

#[test]
fn completes_a_clone_from_a_damaged_snapshot_and_replaces_it() {
    let fixture = create_linear_history(1);
    fixture.check_clone("c0", None);
    let size = fixture.get_snapshot_bytes();
    // The first entry follows the length, the checksum and the bytes of the first header.
    let header_length =
        u32::from_le_bytes(*fs::read(&fixture.list_named_files()[0]).unwrap().first_chunk().unwrap());
    for (offset, is_truncated) in [
        (12 + u64::from(header_length), false),
        (size / 2, false),
        (size - 1, false),
        (size / 2, true),
        (0, true),
    ] {
        let file = File::options().read(true).write(true).open(&fixture.list_snapshot_files()[0]).unwrap();
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        if is_truncated { file.set_len(offset) } else { file.write_all_at(&[byte[0] ^ 1], offset) }.unwrap();
        fixture.check_clone("c0", None);
        fixture.repository.cache.remove_idle_snapshots(Duration::from_hours(1));
        assert_eq!(fixture.get_snapshot_bytes(), 0, "offset={offset}, is_truncated={is_truncated}");
        fixture.check_clone("c0", None);
        assert_eq!(fixture.get_snapshot_bytes(), size, "offset={offset}, is_truncated={is_truncated}");
    }
}

#[test]
fn reads_and_writes_only_the_changes_of_a_new_tip_after_each_restart() {
    let mut fixture = create_linear_history(1);
    let filters = [None, BLOBLESS];
    filters.into_iter().for_each(|filter| _ = fixture.check_clone("c0", filter));
    let first_size = fixture.take_written_size();
    for index in 1..5 {
        fixture.reopen_cache(|_| {});
        filters.into_iter().for_each(|filter| _ = fixture.check_clone(&format!("c{}", index - 1), filter));
        assert_eq!(fixture.take_written_size(), 0, "index={index}");
        fixture.reopen_cache(|_| {});
        for filter in filters {
            let (lookup_count, _) = fixture.check_clone(&format!("c{index}"), filter);
            assert!(lookup_count < 60, "index={index}, filter={filter:?}, lookup_count={lookup_count}");
        }
        assert!(fixture.take_written_size() < first_size / 100, "index={index}");
    }
}

#[test]
fn sends_exact_packs_after_restarts_with_damaged_files() {
    for (seed, format) in [(1, SHA1), (2, ObjectFormat::Sha256)] {
        println!("seed={seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let mut fixture = create_random_history(format, &mut random);
        for _ in 0..25 {
            for path in fixture.list_named_files() {
                let mut bytes = fs::read(&path).unwrap();
                let offset = random.random_range(0..bytes.len());
                match random.random_range(0..8) {
                    0 => bytes.truncate(offset),
                    1 => bytes[offset] ^= 1,
                    2 => bytes[offset % 20] ^= 0x80,
                    3 => bytes[offset..].fill(0),
                    4 => bytes.extend_from_within(..),
                    _ => {}
                }
                fs::write(&path, bytes).unwrap();
            }
            fixture.reopen_cache(|_| {});
            let fixture = &fixture;
            std::thread::scope(|scope| {
                for filter in [None, None, BLOBLESS] {
                    let name = format!("c{}", random.random_range(0..25));
                    scope.spawn(move || fixture.check_clone(&name, filter));
                }
            });
        }
    }
}

#[test]
fn loads_no_batch_of_another_file() {
    let mut fixture = create_linear_history(1);
    fixture.check_clone("c0", BLOBLESS);
    let blobless_bytes = fs::read(&fixture.list_named_files()[0]).unwrap();
    fixture.reset_cache(|_| {});
    fixture.check_clone("c0", None);
    fs::write(&fixture.list_named_files()[0], blobless_bytes).unwrap();
    fixture.reopen_cache(|_| {});
    fixture.check_clone("c0", None);
}

#[test]
fn keeps_the_complete_batches_of_an_interrupted_build() {
    let mut fixture = create_linear_history(1);
    fixture.check_clone("c0", None);
    let size = fixture.take_written_size();
    File::options().write(true).open(&fixture.list_named_files()[0]).unwrap().set_len(size * 3 / 4).unwrap();
    for expected_sizes in [size / 4..size / 2, 0..1] {
        fixture.reopen_cache(|_| {});
        fixture.check_clone("c0", None);
        let written_size = fixture.take_written_size();
        assert!(expected_sizes.contains(&written_size), "size={size}, written_size={written_size}");
    }
}

#[test]
fn compacts_a_snapshot_that_grows_across_restarts() {
    let mut fixture = create_linear_history(50);
    fixture.check_clone("c0", None);
    for index in 1..=6 {
        fixture.reopen_cache(|_| {});
        fixture.check_clone(&format!("c{index}"), None);
        if fixture.list_named_files().len() == 2 {
            fixture.reopen_cache(|_| {});
            return assert_eq!(fixture.list_named_files().len(), 1);
        }
    }
    panic!("a growth by three quarters has caused no compaction");
}

#[test]
fn deletes_the_files_that_exceed_the_capacities_of_a_restart() {
    let mut fixture = create_linear_history(1);
    let restrictions: [fn(&mut SnapshotOptions); 3] = [
        |options| options.disk_capacity_bytes = 0,
        |options| options.disk_capacity_bytes = 200_000,
        |options| options.memory_capacity_bytes = 20_000,
    ];
    for (index, restrict_options) in restrictions.into_iter().enumerate() {
        fixture.reset_cache(|_| {});
        fixture.check_clone("c0", None);
        fixture.reopen_cache(restrict_options);
        fixture.check_clone("c0", None);
        fixture.repository.cache.remove_idle_snapshots(Duration::from_hours(1));
        assert_eq!(fixture.list_named_files().len(), 0, "index={index}");
    }
}

#[test]
fn erasure_deletes_each_file_of_its_repository_or_names_the_remaining_one() {
    let mut fixture = create_linear_history(1);
    [None, BLOBLESS].into_iter().for_each(|filter| _ = fixture.check_clone("c0", filter));
    fixture.reopen_cache(|_| {});
    let (cache, path) = (&fixture.repository.cache, &fixture.list_named_files()[0]);
    // These stand for files whose deletion has failed, once and permanently.
    fs::copy(path, path.with_extension("copy")).unwrap();
    let directory = path.with_extension("directory");
    fs::create_dir(&directory).unwrap();
    cache.remove_repository(CacheKey(2)).unwrap();
    assert_eq!(fixture.list_named_files().len(), 4);
    let error = cache.remove_repository(CacheKey(1)).unwrap_err().to_string();
    assert!(error.contains(directory.to_str().unwrap()), "error={error}");
    fs::remove_dir(&directory).unwrap();
    cache.remove_repository(CacheKey(1)).unwrap();
    assert_eq!((fixture.list_named_files().len(), fixture.list_snapshot_files().len()), (0, 0));
}

/// Calls `callback` once it has received 1,000 bytes.
struct InterruptedOutput<F> {
    bytes: Vec<u8>,
    callback: Option<F>,
}

impl<F: FnOnce()> Write for InterruptedOutput<F> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.bytes.extend_from_slice(data);
        self.callback.take_if(|_| self.bytes.len() >= 1000).into_iter().for_each(|callback| callback());
        Ok(data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn erasure_truncates_a_replaced_snapshot_that_a_clone_still_reads() {
    let fixture = create_linear_history(50);
    let erase_snapshots = || {
        fixture.check_clone("c20", None);
        assert_eq!(fixture.list_snapshot_files().len(), 2, "a compaction has replaced the snapshot");
        fixture.repository.cache.remove_repository(CacheKey(1)).unwrap();
        let sizes: Vec<_> =
            fixture.list_snapshot_files().iter().map(|path| path.metadata().unwrap().len()).collect();
        assert_eq!(sizes, [0]);
    };
    let (wants, mut output) = (
        fixture.origin.run_git("rev-parse c0"),
        InterruptedOutput { bytes: Vec::new(), callback: Some(erase_snapshots) },
    );
    fixture.write_response(&wants, None, &mut output).unwrap();
    assert!(output.callback.is_none());
    fixture.check_response(&wants, None, &output.bytes);
}

#[test]
fn sends_exact_packs_during_erasures() {
    let fixture = &create_random_history(SHA1, &mut StdRng::seed_from_u64(5));
    let check_clones = |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        (0..25).for_each(|_| _ = fixture.check_clone(&format!("c{}", random.random_range(0..25)), None));
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..4).map(|seed| scope.spawn(move || check_clones(seed))).collect();
        let mut random = StdRng::seed_from_u64(5);
        while !threads.iter().all(|thread| thread.is_finished()) {
            fixture.repository.cache.remove_repository(CacheKey(1)).unwrap();
            std::thread::sleep(Duration::from_micros(100 << random.random_range(0..11)));
        }
    });
    fixture.repository.cache.remove_repository(CacheKey(1)).unwrap();
    assert_eq!(fixture.list_snapshot_files().len(), 0);
}

/// Passes the number of each keepalive to `callback`.
struct KeepaliveOutput<F> {
    bytes: Vec<u8>,
    keepalive_count: usize,
    callback: F,
}

impl<F: FnMut(usize) -> io::Result<()>> Write for KeepaliveOutput<F> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        self.bytes.write(data)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.keepalive_count += 1;
        (self.callback)(self.keepalive_count)
    }
}

#[test]
fn completes_started_clones_one_at_a_time_with_an_exhausted_budget() {
    let (fixture, budget) = (create_linear_history(1), MemoryBudget::new(64 << 20));
    let other_task = budget.create_reservation(ShortagePolicy::Exceed);
    other_task.charge_bytes(64 << 20).unwrap();
    let wants = fixture.origin.run_git("rev-parse c0");
    let run_clone = |callback: &mut dyn FnMut(usize) -> io::Result<()>| {
        fixture.repository.cache.remove_idle_snapshots(Duration::ZERO);
        let reservation = budget.create_read_reservation(ShortagePolicy::WaitOrFail);
        let mut output = KeepaliveOutput { bytes: Vec::new(), keepalive_count: 0, callback };
        let reader = fixture.repository.get_reader().with_reservation(&reservation);
        fixture.write_with_reader(reader, &wants, None, &mut output)?;
        fixture.check_response(&wants, None, &output.bytes);
        Result::Ok(reservation)
    };
    assert!(matches!(run_clone(&mut |_| Err(io::ErrorKind::BrokenPipe.into())), Err(Error::Io(_))));
    let mut first_clone = Some(run_clone(&mut |_| Ok(())).unwrap());
    run_clone(&mut |keepalive_count| {
        first_clone.take_if(|_| keepalive_count == 2);
        Ok(())
    })
    .unwrap();
    assert!(first_clone.is_none(), "two clones have exceeded the budget at once");
}

#[test]
fn creates_a_snapshot_with_a_compressible_1_mib_blob_within_the_minimum_budget() {
    let files =
        (0..4096).map(|number| format_file(&format!("{}/{number}", number % 64), &number.to_string()));
    let commands = format_file("large", &"a".repeat(1 << 20)) + &files.collect::<String>();
    let fixture = import_commits(SHA1, [commands].into_iter());
    let reservation = MemoryBudget::new(64 << 20).create_read_reservation(ShortagePolicy::WaitOrFail);
    let (wants, mut response) = (fixture.origin.run_git("rev-parse c0"), Vec::new());
    let reader = fixture.repository.get_reader().with_reservation(&reservation);
    fixture.write_with_reader(reader, &wants, None, &mut response).unwrap();
    fixture.check_response(&wants, None, &response);
}

#[test]
fn stops_compacting_for_branches_that_each_lack_the_delta_bases_of_the_other() {
    let format_copies = |seed| {
        let text = generate_text(seed, 100);
        ["a", "b", "c"].map(|name| format_file(&format!("{seed}/{name}"), &format!("{text}{name}"))).concat()
    };
    let format_deletions = |name| {
        let commands: String = (0..20).map(|seed| format!("D {seed}/{name}\n")).collect();
        format!("from refs/heads/c0\n{commands}")
    };
    let commits = [(0..20).map(format_copies).collect(), format_deletions("a"), format_deletions("b")];
    let mut fixture = import_commits(SHA1, commits.into_iter());
    fixture.store_objects_whole();
    ["c0", "c1", "c2", "c1", "c2"].iter().for_each(|name| _ = fixture.check_clone(name, None));
    fixture.take_written_size();
    ["c1", "c2"].iter().for_each(|name| _ = fixture.check_clone(name, None));
    assert_eq!(fixture.take_written_size(), 0);
}

#[test]
fn completes_a_started_clone_that_falls_back_to_the_per_object_path() {
    let (mut fixture, budget) = (create_linear_history(1), MemoryBudget::new(64 << 20));
    let wants = fixture.origin.run_git("rev-parse c0");
    let [first_clone, second_clone] = [(); 2].map(|()| budget.create_read_reservation(ShortagePolicy::Fail));
    second_clone.start_stream(0).unwrap();
    let other_task = budget.create_reservation(ShortagePolicy::Exceed);
    other_task.charge_bytes(64 << 20).unwrap();
    // The first clone keeps the permit to exceed the budget.
    let reader = fixture.repository.get_reader().with_reservation(&first_clone);
    fixture.write_with_reader(reader, &wants, None, &mut io::sink()).unwrap();
    fixture.reset_cache(|options| options.disk_capacity_bytes = 1);
    let (fixture, wants, (sender, receiver)) = (&fixture, &wants, std::sync::mpsc::channel());
    std::thread::scope(|scope| {
        // The second clone falls back 1 s after its first keepalive, and the first one ends later.
        scope.spawn(move || {
            _ = receiver.recv();
            std::thread::sleep(Duration::from_secs(3));
            drop(first_clone);
        });
        // During that keepalive, a third clone finds that the snapshot does not fit.
        let callback = move |keepalive_count| {
            if keepalive_count == 1 {
                fixture.write_response(wants, None, &mut io::sink()).unwrap();
                sender.send(()).unwrap();
            }
            Ok(())
        };
        let mut output = KeepaliveOutput { bytes: Vec::new(), keepalive_count: 0, callback };
        let reader = fixture.repository.get_reader().with_reservation(&second_clone);
        let result = fixture.write_with_reader(reader, wants, None, &mut output);
        assert!(output.keepalive_count > 0, "result={result:?}");
        result.expect("the started clone has failed");
        fixture.check_response(wants, None, &output.bytes);
    });
}

/// Returns the reservation of a depth-1 clone whose client has not read the end of the pack yet.
fn run_started_clone(fixture: &Fixture, budget: &Arc<MemoryBudget>) -> Result<Reservation> {
    fixture.repository.cache.remove_idle_snapshots(Duration::ZERO);
    let reservation = budget.create_read_reservation(ShortagePolicy::WaitOrFail);
    let reader = fixture.repository.get_reader().with_reservation(&reservation);
    let callback =
        |keepalive_count| if keepalive_count < 10 { Ok(()) } else { Err(io::ErrorKind::TimedOut.into()) };
    let mut output = KeepaliveOutput { bytes: Vec::new(), keepalive_count: 0, callback };
    fixture.write_with_reader(reader, &fixture.origin.run_git("rev-parse c0"), None, &mut output)?;
    Ok(reservation)
}

#[test]
fn updates_a_snapshot_beside_slow_clones_that_have_exceeded_the_budget() {
    let files: String = (0..20).map(|number| format_file(&number.to_string(), &number.to_string())).collect();
    let fixture = import_commits(SHA1, [format_file("large", &"a".repeat(1 << 20)) + &files].into_iter());
    let budget = MemoryBudget::new(64 << 20);
    // This leaves less than the buffers for the file.
    let other_task = budget.create_reservation(ShortagePolicy::Exceed);
    other_task.charge_bytes(41 << 20).unwrap();
    let initial_size = budget.get_reserved_size();
    let _clones = [(); 3].map(|()| run_started_clone(&fixture, &budget).unwrap());
    assert!(budget.get_reserved_size() - initial_size < 4 << 20, "size={}", budget.get_reserved_size());
}

#[test]
fn refuses_a_started_clone_after_the_timeout_of_its_wait() {
    let (fixture, budget) =
        (create_linear_history(1), MemoryBudget::with_timeout(64 << 20, Duration::from_secs(1)));
    let other_task = budget.create_reservation(ShortagePolicy::Exceed);
    other_task.charge_bytes(64 << 20).unwrap();
    let _slow_clone = run_started_clone(&fixture, &budget).unwrap();
    let result = run_started_clone(&fixture, &budget).map(drop);
    assert!(matches!(result, Err(Error::MemoryShortage { .. })), "{result:?}");
}
