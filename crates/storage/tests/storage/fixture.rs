//! A storage in a temporary directory, and builders of packs.

use std::fs;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use refquorum_git::object::{FileMode, TreeEntry, encode_tree};
use refquorum_git::{
    CacheKey, Delta, EntryHeader, EntrySource, IndexedPack, MemorySource, ObjectCache, ObjectKind,
    ObjectReader, PackData, PackEntry, PackManifest, ReachableSet, hash_object,
};
use refquorum_storage::{Corruption, ObjectStore, OpenError, StateBatch, Storage, StorageOptions};
use refquorum_types::{GroupId, LogPosition, ObjectFormat, ObjectId, RepositoryId, RepositoryKey};
use tempfile::TempDir;

const FORMAT: ObjectFormat = ObjectFormat::Sha1;
pub const REPOSITORY: RepositoryId = create_repository_id(1, 1);

pub const fn create_repository_id(group: u32, serial: u8) -> RepositoryId {
    RepositoryId {
        group: GroupId(group),
        key: RepositoryKey::Git { object_format: FORMAT, serial: [serial; 12] },
    }
}

pub struct Fixture {
    pub options: StorageOptions,
    pub corruptions: Arc<Mutex<Vec<Corruption>>>,
    pub fatal_errors: Arc<Mutex<Vec<String>>>,
    _directory: TempDir,
}

impl Fixture {
    /// The segments are small and there is no checkpoint before the shutdown.
    pub fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let (corruptions, fatal_errors) = (Arc::<Mutex<Vec<_>>>::default(), Arc::<Mutex<Vec<_>>>::default());
        let (corruption_sink, error_sink) = (corruptions.clone(), fatal_errors.clone());
        let options = StorageOptions {
            segment_bytes: 64 << 10,
            data_file_bytes: 256 << 10,
            bad_sector_timeout: Duration::from_millis(8),
            max_logged_pack_bytes_per_second: u64::MAX,
            on_corruption: Arc::new(move |corruption| corruption_sink.lock().push(corruption)),
            on_fatal_error: Arc::new(move |error| error_sink.lock().push(error.to_string())),
            ..StorageOptions::new(directory.path())
        };
        Self { options, corruptions, fatal_errors, _directory: directory }
    }

    pub fn with_checkpoints() -> Self {
        let mut fixture = Self::new();
        fixture.options.checkpoint_bytes = 128 << 10;
        fixture
    }

    pub fn with_small_packs() -> Self {
        let mut fixture = Self::with_checkpoints();
        fixture.options.packing.min_size.object_count = 8;
        fixture.options.packing.max_size.object_count = 100;
        fixture.options.deletion_batch_length = 64;
        fixture
    }

    /// Simulates a disk of 64 MiB, whose reserve is 8 MiB and whose watermark is 24 MiB. The result sets its free space.
    pub fn simulate_free_space(&mut self) -> impl Fn(&Storage, u64) + use<> {
        let available_bytes = Arc::new(std::sync::atomic::AtomicU64::new(64 << 20));
        let (measured_bytes, ordering) = (available_bytes.clone(), std::sync::atomic::Ordering::SeqCst);
        self.options.measure_space = Arc::new(move |_| Ok((measured_bytes.load(ordering), 64 << 20)));
        move |storage, byte_count| {
            available_bytes.store(byte_count, ordering);
            wait_until("the space is measured", || storage.get_disk_space().available_bytes == byte_count);
        }
    }

    /// With `bypasses_log`, every pack goes straight to its data file, and otherwise none does.
    pub fn bypass_log_if(mut self, bypasses_log: bool) -> Self {
        self.options.max_logged_pack_bytes_per_second = if bypasses_log { 0 } else { u64::MAX };
        self
    }

    pub fn try_open_storage(&self) -> Result<Arc<Storage>, OpenError> {
        Storage::open_directory(self.options.clone())
    }

    pub fn open_storage(&self) -> Arc<Storage> {
        self.try_open_storage().unwrap()
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.options.data_directory.join(name)
    }

    pub fn list_files(&self, name: &str) -> Vec<PathBuf> {
        list_files(&self.get_path(name))
    }

    pub fn get_size(&self, name: &str) -> u64 {
        self.list_files(name)
            .iter()
            .filter_map(|path| path.metadata().ok())
            .map(|metadata| metadata.len())
            .sum()
    }

    /// The copy of an open, idle storage is what a crash would leave.
    pub fn copy_directory(&self) -> Self {
        let root = &self.options.data_directory;
        // The log may rename the spare segment that it prepares.
        let list_paths =
            || Vec::from_iter(list_files(root).into_iter().filter(|path| !path.ends_with("partial")));
        let mut result = None;
        // The index compaction that follows an open can still replace files.
        wait_until("no file is created or deleted during the copy", || {
            let (copy, paths) = (result.insert(Self::new()), list_paths());
            fs::create_dir(copy.get_path("data")).unwrap();
            let copy_file = |path: &PathBuf| {
                let target = copy.options.data_directory.join(path.strip_prefix(root).unwrap());
                fs::create_dir_all(target.parent().unwrap()).unwrap();
                match fs::copy(path, target) {
                    Err(error) if error.kind() == std::io::ErrorKind::NotFound => false,
                    result => result.map(|_| true).unwrap(),
                }
            };
            list_files(root)
                .iter()
                .filter(|path| path.ends_with("partial"))
                .for_each(|path| _ = copy_file(path));
            paths.iter().all(copy_file) && paths == list_paths()
        });
        result.unwrap()
    }

    pub fn assert_healthy(&self) {
        assert_eq!(*self.corruptions.lock(), []);
        assert_eq!(*self.fatal_errors.lock(), [""; 0]);
    }
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

pub fn flip_byte(path: &Path, offset: u64) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 0x20], offset).unwrap();
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !condition() {
        assert!(Instant::now() < deadline, "timeout waiting until {description}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub fn index_all_records(storage: &Storage) {
    storage.block_until_indexed(storage.get_last_position()).unwrap();
}

pub fn put_state(storage: &Storage, repository: &RepositoryId, key: &[u8], value: &[u8]) -> LogPosition {
    let mut batch = StateBatch::new();
    batch.put_key(key, value);
    storage.append_batch(repository, batch)
}

/// Returns incompressible bytes.
pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

pub fn hash_blob(content: &[u8]) -> ObjectId {
    hash_object(FORMAT, ObjectKind::Blob, content).unwrap()
}

/// Builds a validated pack directly from its entries.
#[derive(Default)]
pub struct PackBuilder {
    manifest: PackManifest,
    data: Vec<u8>,
}

impl PackBuilder {
    pub fn add_blob(&mut self, content: &[u8]) -> ObjectId {
        self.add_object(ObjectKind::Blob, content)
    }

    /// Adds a tree that links to `blobs` and `trees`. Those outside the pack become prerequisites.
    pub fn add_tree(&mut self, blobs: &[ObjectId], trees: &[ObjectId]) -> ObjectId {
        let links = blobs
            .iter()
            .map(|oid| (FileMode::FILE, oid))
            .chain(trees.iter().map(|oid| (FileMode::TREE, oid)));
        let links: Vec<_> = links.map(|(mode, oid)| (mode, *oid, oid.to_string())).collect();
        links.iter().for_each(|(_, oid, _)| self.require_object(*oid));
        let mut entries: Vec<_> = links
            .iter()
            .map(|(mode, oid, name)| TreeEntry { mode: *mode, name: name.as_bytes(), oid: *oid })
            .collect();
        self.add_object(ObjectKind::Tree, &encode_tree(&mut entries))
    }

    pub fn add_blob_delta(&mut self, base_content: &[u8], content: &[u8]) -> ObjectId {
        let (oid, base) = (hash_blob(content), hash_blob(base_content));
        self.require_object(base);
        self.add_blob(&refquorum_git::delta::create_delta(base_content, content));
        let entry = self.manifest.entries.last_mut().unwrap();
        let delta = Some(Delta { base, size: entry.header.size, depth: 1 });
        (entry.oid, entry.header) = (oid, EntryHeader { size: content.len() as u64, delta, ..entry.header });
        oid
    }

    fn require_object(&mut self, oid: ObjectId) {
        if !self.manifest.entries.iter().any(|entry| entry.oid == oid) {
            self.manifest.prerequisites.push(oid);
        }
    }

    pub fn add_object(&mut self, kind: ObjectKind, content: &[u8]) -> ObjectId {
        let source = MemorySource::new(FORMAT);
        let oid = source.insert_object(kind, content).unwrap();
        let entry = source.find_entry(&oid).unwrap().unwrap();
        let offset = self.data.len();
        self.data.resize(offset + entry.header.compressed_size as usize, 0);
        source.read_entry(&entry, 0, &mut self.data[offset..]).unwrap();
        self.manifest.entries.push(PackEntry { oid, header: entry.header, offset: offset as u64 });
        oid
    }

    pub fn build_pack(&self) -> IndexedPack {
        IndexedPack { manifest: self.manifest.clone(), data: PackData::Memory(self.data.clone().into()) }
    }

    pub fn build_file_pack(&self, storage: &Storage) -> IndexedPack {
        let mut file = storage.create_spool_file().unwrap();
        file.write_all(&self.data).unwrap();
        IndexedPack { manifest: self.manifest.clone(), data: PackData::File(file) }
    }
}

pub fn insert_blob(store: &ObjectStore, content: &[u8]) -> ObjectId {
    let mut builder = PackBuilder::default();
    let oid = builder.add_blob(content);
    store.insert_pack(builder.build_pack()).unwrap();
    oid
}

/// Stores `content` in the young tier, even if a pack has it.
pub fn insert_duplicate_blob(store: &ObjectStore, content: &[u8]) {
    let mut builder = PackBuilder::default();
    builder.add_blob(content);
    store.insert_duplicates(builder.build_pack()).unwrap();
}

pub fn read_blob(store: &ObjectStore, oid: &ObjectId) -> refquorum_git::Result<Vec<u8>> {
    Ok(ObjectReader::new(store, &ObjectCache::new(1 << 20), CacheKey(0)).read_object(oid)?.data.to_vec())
}

/// Asserts that `roots` and all that they reach are present, and returns the count of those objects.
pub fn assert_closure(store: &ObjectStore, roots: &[ObjectId]) -> usize {
    assert_eq!(store.pin_objects(roots).unwrap().get_missing(), [] as [ObjectId; 0]);
    let cache = ObjectCache::new(1 << 20);
    let mut reachable = ReachableSet::default();
    reachable.add_roots(&ObjectReader::new(store, &cache, CacheKey(0)), roots.iter().copied()).unwrap();
    reachable.get_object_count()
}
