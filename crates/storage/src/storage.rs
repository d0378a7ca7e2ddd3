//! The lifecycle and the write interface of a node's storage.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_git::SpoolFile;
use refquorum_types::{GroupId, LogPosition, RepositoryId};
use tokio::sync::oneshot;

use crate::RootSource;
use crate::directory::{DISK_FORMAT_VERSION, Directory, DirectoryLock};
use crate::engine::{Engine, ThreadState};
use crate::error::{is_inode_damage, may_be_device_error};
use crate::index::keys::{Key, Table};
use crate::index::run_indexer;
use crate::log::Callback;
use crate::objects::{ExternalDataWriter, compact_data_files, compact_listed_files, run_data_compactor};
use crate::pacing::Urgency;
use crate::priority::{ThreadPriority, set_thread_priority};
use crate::record::{Header, Record};
use crate::scheduler::{JoinHandle, get_virtual_scheduler, is_storage_thread, spawn_thread};
use crate::scrub::{ScrubRate, run_scrub, scrub_storage};
use crate::{DiskSpace, ObjectStore, OpenError, Pacer, SpaceUse, StateBatch, StorageOptions};

/// Repositories of a group that are removed together.
const REMOVAL_BATCH_LENGTH: usize = 128;

/// The storage of one node. Reads see the index, which lags the log: see [`Storage::wait_until_indexed`].
pub struct Storage {
    pub(crate) engine: Arc<Engine>,
    recovered_position: LogPosition,
    threads: Mutex<Threads>,
}

#[derive(Default)]
struct Threads {
    /// Joined in this order, after the log is closed.
    handles: Vec<JoinHandle>,
    directory_lock: Option<DirectoryLock>,
}

#[derive(Clone, Debug, Default)]
pub struct Statistics {
    pub log_bytes: u64,
    pub index_bytes: u64,
    /// Bytes of live and dead entries in the data files.
    pub data_bytes: u64,
    pub backlog_bytes: u64,
    pub sync_count: u64,
    /// Total time of all log writes and their syncs.
    pub sync_duration: Duration,
    pub removed_object_count: u64,
    pub scrubbed_bytes: u64,
    pub corruption_count: u64,
}

impl Storage {
    /// Locks the directory and replays the log into the index.
    pub fn open_directory(options: StorageOptions) -> Result<Arc<Self>, OpenError> {
        let options = match get_virtual_scheduler() {
            Some(scheduler) => scheduler.adjust_options(options),
            None => options,
        };
        let (directory, listing_result) = Directory::locate_storage(&options.data_directory)?;
        let directory = Arc::new(directory);
        let directory_lock = Some(directory.acquire_lock()?);
        let bad_sector_timeout = options.bad_sector_timeout;
        let result = listing_result
            .map_err(OpenError::Io)
            .and_then(|()| Engine::open_directory(options, directory.clone()));
        if let Err(OpenError::Io(error)) = &result
            && may_be_device_error(error)
        {
            directory.check_sectors(bad_sector_timeout)?;
        }
        let (engine, thread_state) = result.map_err(|error| match error {
            OpenError::Io(error) if is_inode_damage(&error) => {
                OpenError::Corrupt(format!("the file system reports a damaged file: {error}"))
            }
            error => error,
        })?;
        let threads = Mutex::new(Threads { handles: Vec::new(), directory_lock });
        let storage =
            Self { recovered_position: engine.log.get_last_position(), engine: Arc::new(engine), threads };
        storage.start_threads(thread_state)?;
        storage.resume_listed_removals(&Key::new(Table::Removal))?;
        Ok(Arc::new(storage))
    }

    /// Returns whether [`Self::open_directory`] would upgrade `data_directory`.
    pub fn has_earlier_format(data_directory: &Path) -> bool {
        let format =
            Directory::new(data_directory).ok().and_then(|directory| directory.read_format().ok()?);
        format.is_some_and(|format| format.version < DISK_FORMAT_VERSION)
    }

    /// Moves the contents of a closed `data_directory` into the new directory `destination`, which must be
    /// on the same file system. The next open finds a new storage.
    pub fn move_contents(data_directory: &Path, destination: &Path) -> Result<(), OpenError> {
        let (directory, listing_result) = Directory::locate_storage(data_directory)?;
        let _lock = directory.acquire_lock()?;
        Ok(directory.move_contents(destination, listing_result)?)
    }

    /// Lists the damaged directories that [`Self::move_contents`] has left in `data_directory`.
    pub fn list_abandoned_directories(data_directory: &Path) -> io::Result<Vec<PathBuf>> {
        Directory::new(data_directory)?.list_abandoned_directories()
    }

    fn start_threads(&self, state: ThreadState) -> io::Result<()> {
        self.start_thread("log-writer", |engine| {
            set_thread_priority(ThreadPriority::High);
            let forward_records = |records| engine.index_queue.push_records(records);
            let delay = engine.options.lazy_sync_delay;
            let mut data_writer = ExternalDataWriter::default();
            let write_data = |records: &[Record]| data_writer.write_data(&engine.data_files, records);
            engine.log.run_writer(state.frame_writer, delay, &engine.health, write_data, forward_records);
            engine.ring.close_ring();
            engine.index_queue.finish_input();
        })?;
        self.start_thread("log-preparer", |engine| {
            if let Err(error) = engine.ring.run_preparer() {
                engine.stop_after_error("cannot create a log segment", error);
            }
        })?;
        self.start_thread("indexer", move |engine| {
            run_indexer(engine, state.data_writer, state.checkpoint_position);
        })?;
        self.start_thread("index-compactor", run_index_compactor)?;
        self.start_thread("index-writeback", |engine| engine.index.run_table_writeback())?;
        self.start_thread("data-compactor", run_data_compactor)?;
        self.start_thread("scrub", run_scrub)
    }

    fn start_thread(&self, name: &str, run: impl FnOnce(Arc<Engine>) + Send + 'static) -> io::Result<()> {
        let engine = self.engine.clone();
        self.threads.lock().handles.push(spawn_thread(name, || run(engine))?);
        Ok(())
    }

    /// Syncs and indexes every record, stops the threads and unlocks the directory. Also runs on drop.
    /// Records appended afterwards never become durable, and their waiters are never called.
    pub fn close_storage(&self) {
        self.engine.stop_maintenance();
        self.engine.log.close_log();
        let engine = self.engine.clone();
        let join_threads = move |threads: Threads| {
            threads.handles.into_iter().for_each(|handle| _ = handle.join());
            engine.stores.close_registry();
            drop(threads.directory_lock);
        };
        if !is_storage_thread() {
            join_threads(std::mem::take(&mut self.threads.lock()));
        } else if let Some(mut threads) = self.threads.try_lock() {
            // A callback dropped the last reference, and its thread cannot join itself.
            let threads = std::mem::take(&mut *threads);
            spawn_thread("shutdown", move || join_threads(threads)).expect("cannot start a thread");
        }
    }

    /// Appends `batch` to the log without blocking on I/O.
    pub fn append_batch(&self, repository: &RepositoryId, batch: StateBatch) -> LogPosition {
        let StateBatch { operations, digest, collection_due_ms } = batch;
        let header = Header::UpdateState { repository: repository.clone(), digest, collection_due_ms };
        self.engine.log.append_record(Record::new(&header, operations.into()))
    }

    /// Writes node metadata through the log. `None` deletes the key.
    pub fn put_metadata(&self, key: &[u8], value: Option<&[u8]>) -> LogPosition {
        let mut batch = StateBatch::new();
        batch.add_operation((key, value));
        self.update_metadata(batch)
    }

    /// Atomically writes the keys of `batch` as node metadata.
    pub fn update_metadata(&self, batch: StateBatch) -> LogPosition {
        self.engine.log.append_record(Record::new(&Header::UpdateMetadata, batch.operations.into()))
    }

    /// Triggers a sync and calls `callback`, never inline, once `position` and all earlier records are
    /// durable. The callback runs on the log's thread and delays the next sync, so it must not block.
    pub fn notify_when_durable(&self, position: LogPosition, callback: Box<dyn FnOnce() + Send>) {
        self.engine.log.add_waiter(position, callback);
    }

    /// Never completes if the storage stops first.
    pub async fn wait_until_durable(&self, position: LogPosition) {
        if position > self.get_durable_position() {
            wait_for_callback(|callback| self.notify_when_durable(position, callback)).await;
        }
    }

    /// Only durable records are indexed, so this triggers a sync. Never completes if the storage stops first.
    pub async fn wait_until_indexed(&self, position: LogPosition) {
        if position > self.get_indexed_position() {
            wait_for_callback(|callback| self.engine.notify_when_indexed(position, callback)).await;
        }
    }

    /// The blocking form of `wait_until_indexed`. It fails if the storage stops first.
    pub fn block_until_indexed(&self, position: LogPosition) -> io::Result<()> {
        self.engine.block_until_indexed(position)
    }

    /// Returns the end of the log as the open found it, before any background task appended to it.
    pub fn get_recovered_position(&self) -> LogPosition {
        self.recovered_position
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.engine.log.get_last_position()
    }

    /// After a crash, the result is at least every earlier result. It is 0 for a new directory.
    pub fn get_durable_position(&self) -> LogPosition {
        self.engine.log.get_durable_position()
    }

    /// Repeated calls return the same number for as long as one read of a data file or of the index does not end.
    pub fn find_blocked_read(&self) -> Option<u64> {
        self.engine.data_files.read_progress.find_blocked_generation()
    }

    pub fn get_indexed_position(&self) -> LogPosition {
        self.engine.index_queue.get_indexed_position()
    }

    /// Returns the bytes of the records that are appended but not yet indexed, and so held in memory.
    pub fn get_backlog_bytes(&self) -> u64 {
        let indexed_position = self.get_indexed_position();
        self.get_last_position().0 - indexed_position.0 + self.engine.stores.get_external_bytes()
    }

    /// Appends never block, so the caller must refuse new work while this is true.
    pub fn is_overloaded(&self) -> bool {
        self.get_backlog_bytes() >= self.engine.options.max_backlog_bytes
    }

    pub fn get_disk_space(&self) -> DiskSpace {
        self.engine.space.measure_before_write(0)
    }

    /// Like [`Self::check_write`], for a caller that checks the result itself.
    pub fn measure_before_write(&self, byte_count: u64) -> DiskSpace {
        self.engine.space.measure_before_write(byte_count)
    }

    /// Must precede each write of the caller to the data directory. The error kind is `StorageFull`.
    pub fn check_write(&self, byte_count: u64, space_use: SpaceUse) -> io::Result<()> {
        self.engine.space.check_write(byte_count, space_use)
    }

    /// Removes every repository of `group`. Blocks; after a crash during the call, call it again. After an error,
    /// this or [`Self::resume_removals`] must succeed before anything is stored in `group`.
    pub fn remove_group(&self, group: GroupId) -> io::Result<()> {
        self.engine.block_until_all_indexed()?;
        self.resume_removals(group)?;
        for table in [Table::State, Table::Existence, Table::Usage, Table::Schedule] {
            let prefix = Key::new(table).add_group(group);
            let mut start_after = None;
            loop {
                let repositories =
                    self.scan_repositories(&prefix, start_after.as_deref(), REMOVAL_BATCH_LENGTH)?;
                let Some(last) = repositories.last() else { break };
                let stores: Vec<_> =
                    repositories.iter().map(|repository| self.open_objects(repository)).collect();
                ObjectStore::remove_repositories(&self.engine, &stores)?;
                start_after = Some(Key::for_repository(table, last));
            }
        }
        Ok(())
    }

    /// Removes the rest of each repository in which [`Self::remove_group`] has failed. Blocks.
    pub fn resume_removals(&self, group: GroupId) -> io::Result<()> {
        self.resume_listed_removals(&Key::new(Table::Removal).add_group(group))
    }

    fn resume_listed_removals(&self, prefix: &Key) -> io::Result<()> {
        let repositories = self.scan_repositories(prefix, None, usize::MAX)?;
        repositories.iter().try_for_each(|repository| self.open_objects(repository).resume_removal())
    }

    /// Creates a file that `insert_pack` can take over. Leftovers are deleted at the next start.
    pub fn create_spool_file(&self) -> io::Result<SpoolFile> {
        SpoolFile::create_named(&self.engine.directory.spool)
    }

    /// Returns the objects of `repository` without I/O. Concurrent users share one instance.
    pub fn open_objects(&self, repository: &RepositoryId) -> Arc<ObjectStore> {
        ObjectStore::open_store(&self.engine, repository)
    }

    /// Removes the objects that neither the roots nor a pin reach, and returns their count. Blocks.
    /// A root that is not stored is ignored. It is fastest if the default branch is the first root.
    ///
    /// It clears the scheduled collection of `repository`, except for a due time in the future or one that
    /// is scheduled from `get_roots` on. The background compaction then frees the space.
    pub fn collect_garbage<R: RootSource>(
        &self,
        repository: &RepositoryId,
        get_roots: impl FnOnce() -> io::Result<R>,
    ) -> io::Result<u64> {
        Ok(self.open_objects(repository).collect_garbage(Urgency::Background, get_roots)?.removed_count)
    }

    /// Runs [`Storage::collect_garbage`], and then compacts the data files that held the garbage, with a
    /// lower threshold than the background compaction. Fails if a shared pack keeps its garbage for lack of space.
    pub fn collect_and_compact_garbage<R: RootSource>(
        &self,
        repository: &RepositoryId,
        get_roots: impl FnOnce() -> io::Result<R>,
    ) -> io::Result<u64> {
        let result = self.open_objects(repository).collect_garbage(Urgency::Requested, get_roots)?;
        compact_listed_files(&self.engine, result.files)?;
        result.postponement_cause.map_or(Ok(result.removed_count), Err)
    }

    /// Returns a pacer for a long maintenance task of the caller.
    pub fn create_pacer(&self) -> Pacer {
        self.engine.write_load.create_pacer(Urgency::Background)
    }

    /// Frees the dead space of the data files now, without a rate limit. Blocks.
    pub fn compact_data_files(&self) -> io::Result<()> {
        self.engine.block_until_all_indexed()?;
        compact_data_files(&self.engine, Urgency::Immediate)
    }

    /// Verifies the index and all objects now, without a rate limit. Blocks.
    /// Damage goes to [`StorageOptions::on_corruption`]; a damaged index is also an error.
    pub fn scrub_all(&self) -> io::Result<()> {
        self.engine.block_until_all_indexed()?;
        scrub_storage(&self.engine, 0, ScrubRate::BytesPerSecond(u64::MAX), |_| ())
    }

    /// Counts the damage for which this storage has replaced an earlier one.
    pub fn count_replaced_storage(&self) {
        self.engine.health.corruption_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn get_statistics(&self) -> Statistics {
        let engine = &self.engine;
        Statistics {
            log_bytes: engine.ring.get_total_bytes(),
            index_bytes: engine.index.get_disk_bytes(),
            data_bytes: engine.data_files.get_total_bytes(),
            backlog_bytes: self.get_backlog_bytes(),
            sync_count: engine.log.sync_count.load(Ordering::Relaxed),
            sync_duration: Duration::from_nanos(engine.log.sync_nanoseconds.load(Ordering::Relaxed)),
            removed_object_count: engine.removed_object_count.load(Ordering::Relaxed),
            scrubbed_bytes: engine.scrubbed_bytes.load(Ordering::Relaxed),
            corruption_count: engine.health.corruption_count.load(Ordering::Relaxed),
        }
    }
}

impl Drop for Storage {
    fn drop(&mut self) {
        self.close_storage();
    }
}

async fn wait_for_callback(register: impl FnOnce(Callback)) {
    let (sender, receiver) = oneshot::channel();
    register(Box::new(move || _ = sender.send(())));
    if receiver.await.is_err() {
        std::future::pending().await
    }
}

fn run_index_compactor(engine: Arc<Engine>) {
    const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(100);
    let signal = &engine.index_compaction_signal;
    signal.notify_work();
    while signal.wait_for_work() {
        let Some(strategy) = engine.index.select_compaction(&engine.space) else {
            signal.pause_task(SPACE_POLL_INTERVAL).ok();
            signal.notify_work();
            continue;
        };
        match engine.index.compact_tables(strategy) {
            Ok(true) => signal.notify_work(),
            Ok(false) => {}
            Err(error) => engine.stop_after_error("cannot compact the index", error),
        }
    }
}
