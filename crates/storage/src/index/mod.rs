//! The index: one LSM tree without a journal of its own.
//!
//! The log is its journal. A checkpoint flushes the memtable at a record boundary, so the tables always
//! hold exactly the records up to the position in [`keys::Progress`].

mod applier;
mod compaction_pacing;
mod compaction_space;
mod indexer;
pub mod keys;
mod memtable;
mod object_buffer;
mod object_scan;
mod verify;
mod view;
mod writeback;
mod writer;

use std::io;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub use applier::Applier;
pub use indexer::{IndexQueue, run_indexer};
use lsm_tree::compaction::CompactionStrategy;
use lsm_tree::config::{
    BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PinningPolicy,
};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, DescriptorTable, Guard, KvPair, SeqNo,
    SequenceNumberCounter, Slice,
};
use parking_lot::{Mutex, RwLock};
use refquorum_git::StoredEntry;
use refquorum_types::{ObjectId, RepositoryId};
use serde::de::DeserializeOwned;

use self::compaction_pacing::CompactionPacing;
use self::keys::{Key, Location, RepositoryUsage, Table};
use self::memtable::{BufferedMemtable, is_object_key};
use self::view::{Tables, View};
use self::writeback::TableWriteback;
use self::writer::IndexWriter;
use crate::directory::sync_directory;
use crate::error::{create_corruption_error, may_be_device_error, read_or_prove_damage};
use crate::health::Health;
use crate::pacing::{Pacer, Urgency, WriteLoad};
use crate::read_progress::ReadProgress;
use crate::record::decode_value;
use crate::scheduler::sleep_thread;

const MAX_OPEN_TABLE_COUNT: usize = 256;
const READER_GRACE_PERIOD: Duration = Duration::from_millis(5);
/// Compaction is not paced from this number of runs in level 0.
const MAX_PACED_LEVEL_0_RUN_COUNT: usize = 8;
/// Checkpoints wait for compaction from this number of runs in level 0.
const MAX_LEVEL_0_RUN_COUNT: usize = 20;
/// The same while the compaction lacks space, which only a checkpoint may free.
const MAX_POSTPONED_LEVEL_0_RUN_COUNT: usize = 250;
/// The tree stores the run count of a level in a byte, and cannot be opened after an overflow.
const MAX_STORED_RUN_COUNT: usize = u8::MAX as usize;

pub struct Index {
    tree: AnyTree,
    view: RwLock<Arc<View>>,
    health: Arc<Health>,
    next_seqno: SequenceNumberCounter,
    /// Snapshots see the writes below this number. Readers hold the lock while they select a tree version,
    /// so the versions that are older than a value read from here are safe to drop.
    visible_seqno: RwLock<SeqNo>,
    write_lock: Mutex<()>,
    pub writeback: TableWriteback,
    pacing: CompactionPacing,
    is_compaction_postponed: AtomicBool,
    /// Shared with the data files.
    pub read_progress: Arc<ReadProgress>,
}

impl Index {
    pub fn open_directory(
        path: &Path,
        is_new: bool,
        cache_bytes: u64,
        health: Arc<Health>,
        write_load: WriteLoad,
    ) -> io::Result<Self> {
        if !is_new {
            verify::verify_manifest(path)?;
            // The last run may have stopped between the rename of the manifest and its sync.
            sync_directory(path)?;
        }
        let next_seqno = SequenceNumberCounter::default();
        let bloom_filter = |bits| FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(bits));
        let pacing = CompactionPacing { write_load, is_behind: Arc::default() };
        let open_tree = || {
            Config::new(path, next_seqno.clone(), SequenceNumberCounter::default())
                .use_cache(Arc::new(Cache::with_capacity_bytes(cache_bytes)))
                .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_TABLE_COUNT))))
                .with_compaction_filter_factory(Some(Arc::new(pacing.clone())))
                // Levels 0 to 2 hold about 700 MiB, and keep 4% of that in memory. Larger levels use the cache.
                .filter_block_pinning_policy(PinningPolicy::new([true, true, true, false]))
                .index_block_pinning_policy(PinningPolicy::new([true, true, true, false]))
                .filter_block_partitioning_policy(PinningPolicy::new([false, false, false, true]))
                .index_block_partitioning_policy(PinningPolicy::new([false, false, false, true]))
                .filter_policy(FilterPolicy::new([bloom_filter(16.0), bloom_filter(12.0)]))
                .data_block_compression_policy(CompressionPolicy::new([
                    CompressionType::None,
                    CompressionType::None,
                    CompressionType::Lz4,
                ]))
                .open()
        };
        let tree = match is_new {
            true => open_tree().map_err(convert_write_error)?,
            false => verify::open_existing_tree(path, open_tree)?,
        };
        next_seqno.set(tree.get_highest_seqno().map_or(1, |seqno| seqno + 1));
        let visible_seqno = RwLock::new(next_seqno.get());
        let view = View {
            active: BufferedMemtable::new(tree.active_memtable()),
            sealed: None,
            tables: Arc::new(Tables::from_tree(&tree)),
        };
        Ok(Self {
            tree,
            view: RwLock::new(Arc::new(view)),
            health,
            next_seqno,
            visible_seqno,
            write_lock: Mutex::default(),
            writeback: TableWriteback::default(),
            pacing,
            is_compaction_postponed: AtomicBool::new(false),
            read_progress: Arc::default(),
        })
    }

    fn get_view(&self) -> Arc<View> {
        self.view.read().clone()
    }

    fn update_view(&self, update: impl FnOnce(&mut View)) {
        update(Arc::make_mut(&mut self.view.write()));
    }

    /// Reads from a snapshot, which never contains part of a record.
    pub fn get_bytes(&self, key: &[u8]) -> io::Result<Option<Slice>> {
        let visible_seqno = self.visible_seqno.read();
        self.run_read(|| self.tree.get(key, *visible_seqno))
    }

    /// Reads the latest value. An object key may be from a record that is still being applied.
    pub fn get_latest<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        let value = self.run_read(|| self.get_view().get_value(key))?;
        value.map(|value| decode_value(&value)).transpose()
    }

    pub fn get_entry(&self, repository: &RepositoryId, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        let location: Option<Location> = self.get_latest(&Key::for_object(repository, oid))?;
        Ok(location.map(|location| location.into_entry(*oid)))
    }

    /// Like `get_entry` for each of `oids`, with one view and one key buffer.
    pub fn get_entries<'a>(
        &self,
        repository: &RepositoryId,
        oids: impl ExactSizeIterator<Item = &'a ObjectId>,
    ) -> io::Result<Vec<Option<StoredEntry>>> {
        let (view, mut entries) = (self.get_view(), Vec::with_capacity(oids.len()));
        let mut key = Key::for_repository(Table::Object, repository).to_vec();
        let prefix_length = key.len();
        for oid in oids {
            key.truncate(prefix_length);
            key.extend_from_slice(oid.as_bytes());
            let value = self.run_read(|| view.get_value(&key))?;
            let location: Option<Location> = value.map(|value| decode_value(&value)).transpose()?;
            entries.push(location.map(|location| location.into_entry(*oid)));
        }
        Ok(entries)
    }

    pub fn get_object_usage(&self, repository: &RepositoryId) -> io::Result<RepositoryUsage> {
        Ok(self.get_latest(&Key::for_repository(Table::Usage, repository))?.unwrap_or_default())
    }

    /// Iterates over a snapshot of the keys that start with `prefix` and are greater than `start_after`.
    /// Object keys need `visit_pages`.
    pub fn scan_prefix(
        &self,
        prefix: &[u8],
        start_after: Option<&[u8]>,
    ) -> impl Iterator<Item = io::Result<KvPair>> + use<'_> {
        let (mut start, end) = lsm_tree::util::prefix_to_range(prefix);
        let start_after = start_after.filter(|key| *key >= prefix);
        if let Some(key) = start_after {
            start = Bound::Excluded(key.into());
        }
        let is_in_range = start_after.is_none_or(|key| key.starts_with(prefix));
        let has_snapshot = !is_object_key(prefix);
        let open_range = move |start| {
            let visible_seqno = self.visible_seqno.read();
            // Object keys are written before their group is published, so they have no snapshots.
            self.tree.range(
                (start, end.clone()),
                if has_snapshot { *visible_seqno } else { SeqNo::MAX },
                None,
            )
        };
        let mut range = is_in_range.then(|| open_range(start.clone()));
        let guards = std::iter::from_fn(move || self.read_progress.track_read(|| range.as_mut()?.next()));
        guards.map(move |guard| match guard.into_inner() {
            Ok(item) => {
                start = Bound::Excluded(item.0.clone());
                Ok(item)
            }
            // The scan cannot continue in its snapshot. A new one from the same key tells whether the failure repeats.
            Err(error) => {
                let read_items =
                    || open_range(start.clone()).take(2).try_for_each(|guard| guard.key().map(drop));
                self.run_read(read_items)?;
                Err(io::Error::other(format!("cannot scan the index: {error}")))
            }
        })
    }

    /// Passes the keys that start with `prefix` to `visit_page`, a page at a time. Each page comes from its
    /// own snapshot, so a long scan does not retain old memtables and tables. It may miss keys
    /// that are written after its start. For object keys, `prefix` must be that of one repository.
    pub fn visit_pages(
        &self,
        prefix: &[u8],
        page_length: usize,
        pacer: &Pacer,
        visit_page: impl FnMut(&[KvPair]) -> io::Result<()>,
    ) -> io::Result<()> {
        if is_object_key(prefix) {
            self.get_view().iterate_memtables().for_each(|memtable| memtable.expose_objects(prefix, pacer));
        }
        self.visit_sorted_pages(prefix, page_length, pacer, visit_page)
    }

    /// Like [`Self::visit_pages`], without the object keys that only a memtable's buffer has.
    fn visit_sorted_pages(
        &self,
        prefix: &[u8],
        page_length: usize,
        pacer: &Pacer,
        mut visit_page: impl FnMut(&[KvPair]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut start_after = None;
        loop {
            let page: Vec<_> = self
                .scan_prefix(prefix, start_after.as_deref())
                .take(page_length)
                .inspect(|_| pacer.pace_task())
                .collect::<io::Result<_>>()?;
            let Some((last_key, _)) = page.last() else { return Ok(()) };
            start_after = Some(last_key.clone());
            visit_page(&page)?;
            if page.len() < page_length {
                return Ok(());
            }
        }
    }

    pub fn get_memtable_bytes(&self) -> u64 {
        self.get_view().active.get_size()
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.get_view().tables.iterate_tables().map(|table| table.metadata.file_size).sum()
    }

    pub fn needs_compaction_first(&self) -> bool {
        self.tree.l0_run_count()
            >= match self.is_compaction_postponed.load(Ordering::Relaxed) {
                true => MAX_POSTPONED_LEVEL_0_RUN_COUNT,
                false => MAX_LEVEL_0_RUN_COUNT,
            }
    }

    /// Must be called at a record boundary. Pass the result to `flush_memtable`.
    pub fn seal_memtable(&self) -> Option<Arc<BufferedMemtable>> {
        self.tree.rotate_memtable()?;
        let active = BufferedMemtable::new(self.tree.active_memtable());
        self.update_view(|view| view.sealed = Some(std::mem::replace(&mut view.active, active)));
        self.get_view().sealed.clone()
    }

    /// Writes the sealed `memtable` to synced tables.
    pub fn flush_memtable(&self, memtable: Arc<BufferedMemtable>) -> io::Result<()> {
        // The checkpoint of a shutdown does not wait for the compaction. After this error, the log keeps its records.
        if self.tree.l0_run_count() >= MAX_STORED_RUN_COUNT {
            let message = format!("level 0 of the index has max_run_count={MAX_STORED_RUN_COUNT} runs");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        let pacer = self.pacing.write_load.create_pacer(Urgency::Background);
        let write_tables = || {
            let result =
                memtable.visit_items(|items| self.tree.flush_to_tables(items.inspect(|_| pacer.pace_task())));
            let (tables, _) = result?.expect("a tree without blob files returns its tables");
            let watermark = *self.visible_seqno.read();
            self.tree.register_tables(&tables, None, None, &[memtable.get_id()], watermark)
        };
        self.writeback.follow_writer(write_tables).map_err(convert_write_error)?;
        self.drop_old_versions()?;
        self.update_view(|view| view.sealed = None);
        // Deallocation takes tens of milliseconds, so no reader should be left with the last reference.
        sleep_thread(READER_GRACE_PERIOD);
        drop(memtable);
        Ok(())
    }

    /// Runs one compaction and returns whether there was any to run.
    pub fn compact_tables(&self, strategy: Arc<dyn CompactionStrategy>) -> io::Result<bool> {
        // Holding the old version moves the deletion of its files out of the tree's lock.
        let old_version = self.tree.current_version();
        let watermark = *self.visible_seqno.read();
        if let Err(error) = self.writeback.follow_writer(|| self.tree.compact(strategy, watermark)) {
            // The error does not tell whether a read or a write has failed.
            self.verify_tables(0, |_| Ok(()), |_| ())?;
            return Err(convert_write_error(error));
        }
        self.drop_old_versions()?;
        Ok(self.tree.current_version().id() != old_version.id())
    }

    fn drop_old_versions(&self) -> io::Result<()> {
        self.pacing
            .is_behind
            .store(self.tree.l0_run_count() >= MAX_PACED_LEVEL_0_RUN_COUNT, Ordering::Relaxed);
        let tables = Arc::new(Tables::from_tree(&self.tree));
        self.update_view(|view| {
            if tables.version_id > view.tables.version_id {
                view.tables = tables;
            }
        });
        // An empty write makes snapshots use the latest version.
        IndexWriter::new(self).publish_writes()?;
        let watermark = *self.visible_seqno.read();
        let path = &self.tree.tree_config().path;
        self.tree.get_version_history_lock().maintenance(path, watermark).map_err(convert_write_error)
    }

    /// Reports the index as damaged if `read` fails repeatedly. It must not write.
    fn run_read<T>(&self, mut read: impl FnMut() -> lsm_tree::Result<T>) -> io::Result<T> {
        read_or_prove_damage("the index", may_be_device_error, || {
            self.read_progress.track_read(&mut read).map_err(convert_read_error)
        })
        .map_err(|error| self.health.inspect_index_error(error))
    }
}

fn convert_read_error(error: lsm_tree::Error) -> io::Error {
    match error {
        // A damaged offset makes a seek invalid.
        lsm_tree::Error::Io(error) if error.kind() != io::ErrorKind::InvalidInput => error,
        error => create_corruption_error(error.to_string()),
    }
}

/// The result never counts as damage.
fn convert_write_error(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) if error.kind() != io::ErrorKind::InvalidData => error,
        error => io::Error::other(error),
    }
}
