//! The components that the storage, its object stores and its threads share, and their recovery.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use refquorum_types::LogPosition;

use crate::background::Signal;
use crate::directory::{DISK_FORMAT_VERSION, Directory, Format};
use crate::error::create_stopped_error;
use crate::health::Health;
use crate::index::{Applier, Index, IndexQueue};
use crate::log::{Callback, FrameWriter, Log, Ring, create_log, recover_log};
use crate::objects::{DamageTable, DataFiles, DataWriter, StoreRegistry};
use crate::pacing::WriteLoad;
use crate::packs::PackingQueue;
use crate::record::{Header, Record};
use crate::scheduler::{BlockingLock, block_until_callback, generate_random};
use crate::space::{SpaceMonitor, SpaceUse};
use crate::{OpenError, StorageOptions};

pub struct Engine {
    pub options: StorageOptions,
    pub directory: Arc<Directory>,
    /// The durable contents of the format marker.
    pub format: parking_lot::Mutex<Format>,
    pub health: Arc<Health>,
    pub ring: Arc<Ring>,
    pub log: Log,
    pub index: Index,
    pub index_queue: IndexQueue,
    pub data_files: DataFiles,
    pub stores: StoreRegistry,
    pub damage_table: DamageTable,
    pub packing_queue: PackingQueue,
    pub space: SpaceMonitor,
    pub write_load: WriteLoad,
    pub index_compaction_signal: Signal,
    pub scrub_signal: Signal,
    pub erasure_lock: BlockingLock,
    /// Admits one fork at a time to list the commits of a segment, which takes memory outside any budget.
    pub segment_walk_lock: BlockingLock,
    pub removed_object_count: AtomicU64,
    pub scrubbed_bytes: AtomicU64,
}

/// The result of recovery that each thread takes over.
pub struct ThreadState {
    pub frame_writer: FrameWriter,
    pub data_writer: DataWriter,
    pub checkpoint_position: LogPosition,
}

impl Engine {
    /// Creates or recovers the contents of the locked `directory`.
    pub fn open_directory(
        options: StorageOptions,
        directory: Arc<Directory>,
    ) -> Result<(Self, ThreadState), OpenError> {
        directory.revert_creation()?;
        let stored_format = directory.read_format()?;
        let is_new = stored_format.is_none();
        if directory.take_unreadable_marker()? && !is_new {
            directory.check_sectors(options.bad_sector_timeout)?;
        }
        let seed = stored_format.map_or_else(generate_random, |format| format.checksum_seed);
        if is_new {
            directory.begin_creation(seed)?;
        }
        // A new storage has no record of the erasures that snapshots may have missed, and the replay needs the reserve.
        let keeps_snapshots =
            !is_new && SpaceMonitor::new(&options).measure_now().has_room(0, SpaceUse::TemporaryFile);
        directory.prepare_subdirectories(keeps_snapshots)?;
        let space = SpaceMonitor::new(&options);
        let initial_space = space.measure_before_write(0);
        let options = initial_space.limit_log(options);
        let health = Arc::new(Health::new(&options, directory.clone()));
        let write_load = WriteLoad::default();
        let index = Index::open_directory(
            &directory.index,
            is_new,
            options.index_cache_bytes,
            health.clone(),
            write_load.clone(),
        )?;
        let data_files = DataFiles::open_directory(&directory.data, &options, &index)?;
        let (ring, segments) = Ring::open_directory(&directory.log, &options)?;
        let ring = Arc::new(ring);

        let mut data_writer = DataWriter::default();
        let mut applier = Applier::new(&index, &data_files, &mut data_writer)?;
        let checkpoint_position = applier.get_progress().position;
        let tail = if is_new {
            create_log(&ring)?
        } else {
            let is_disk_full = !initial_space.has_room(0, SpaceUse::Maintenance);
            recover_log(
                &ring,
                segments,
                seed,
                checkpoint_position.0,
                is_disk_full,
                |position, header, data| applier.apply_record(position, header, data),
            )?
        };
        applier.commit_records()?;
        data_files.finish_recovery(applier.get_progress().next_file)?;
        drop(applier);

        let version = stored_format.map_or(0, |format| format.version).max(DISK_FORMAT_VERSION);
        let new_format = Format { version, checksum_seed: seed };
        let mut frame_writer = FrameWriter::new(ring.clone(), seed, tail);
        if is_new {
            frame_writer.write_parts([])?;
            directory.finish_creation()?;
        } else if let Some(format) = stored_format.filter(|format| format.version < DISK_FORMAT_VERSION) {
            // The old records remain valid. The marker keeps an older release from reading the new ones.
            directory.write_format(new_format)?;
            tracing::info!(
                old_version = format.version,
                new_version = DISK_FORMAT_VERSION,
                "upgraded the disk format"
            );
        }
        if !is_new {
            directory.sync_contents()?;
        }
        let packing_queue = PackingQueue::new(options.packing);
        let engine = Self {
            damage_table: DamageTable::load_table(&index, &packing_queue)?,
            log: Log::new(frame_writer.get_position()),
            index_queue: IndexQueue::new(frame_writer.get_position()),
            stores: StoreRegistry::new(options.entry_cache_bytes),
            packing_queue,
            options,
            directory,
            format: new_format.into(),
            health,
            ring,
            index,
            data_files,
            space,
            write_load,
            index_compaction_signal: Signal::default(),
            scrub_signal: Signal::default(),
            erasure_lock: BlockingLock::default(),
            segment_walk_lock: BlockingLock::default(),
            removed_object_count: AtomicU64::new(0),
            scrubbed_bytes: AtomicU64::new(0),
        };
        Ok((engine, ThreadState { frame_writer, data_writer, checkpoint_position }))
    }

    /// Appends a record that has no data.
    pub fn append_header(&self, header: &Header) -> LogPosition {
        self.log.append_record(Record::new(header, Bytes::new()))
    }

    pub fn notify_when_indexed(&self, position: LogPosition, callback: Callback) {
        self.index_queue.add_waiter(position, callback);
        if position > self.log.get_durable_position() {
            self.log.add_waiter(position, Box::new(|| ()));
        }
    }

    pub fn block_until_indexed(&self, position: LogPosition) -> io::Result<()> {
        let is_indexed = block_until_callback(|callback| self.notify_when_indexed(position, callback));
        is_indexed.then_some(()).ok_or_else(create_stopped_error)
    }

    pub fn block_until_all_indexed(&self) -> io::Result<()> {
        self.block_until_indexed(self.log.get_last_position())
    }

    /// Reports a failed write or sync. Nothing becomes durable afterwards.
    pub fn stop_after_error(&self, context: &str, error: io::Error) {
        let error = self.health.inspect_index_error(error);
        self.health.report_fatal_error(&io::Error::new(error.kind(), format!("{context}: {error}")));
        self.log.close_log();
        self.ring.close_ring();
        self.stop_maintenance();
    }

    pub fn stop_maintenance(&self) {
        self.index_compaction_signal.stop_task();
        self.index.writeback.signal.stop_task();
        self.scrub_signal.stop_task();
        self.health.stop_signal.stop_task();
        self.data_files.compaction_signal.stop_task();
    }
}
