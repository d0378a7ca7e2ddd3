//! The group-commit log, the index and the object store of one node.
#![allow(unused_variables)]

mod error;
mod options;

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use refquorum_git::{EntrySource, IndexedPack, StoredEntry};
use refquorum_types::{GroupId, LogPosition, ObjectFormat, ObjectId, RepositoryId, RepositoryName};
use tempfile::NamedTempFile;

pub use error::{Corruption, InsertError, OpenError};
pub use options::{CorruptionCallback, FatalErrorCallback, StorageOptions};

/// Maximum length of a state or metadata key.
pub const MAX_KEY_LENGTH: usize = 16 * 1024;
/// Largest pack that goes into the log. `insert_pack` treats a larger memory pack as a file pack.
pub const MAX_LOGGED_PACK_BYTES: usize = 8 << 20;

/// A key and its value.
pub type KeyValue = (Vec<u8>, Vec<u8>);

/// An atomic change to the opaque state of one repository. Operations apply in order.
#[derive(Clone, Debug, Default)]
pub struct StateBatch {}

impl StateBatch {
    pub fn new() -> Self {
        todo!()
    }
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        todo!()
    }
    pub fn delete(&mut self, key: &[u8]) {
        todo!()
    }
    /// Records that the committed state changed and now has `digest`.
    pub fn set_digest(&mut self, digest: u128) {
        todo!()
    }
    /// Records that objects may be unreachable from `due_time` on. The earliest pending time wins.
    pub fn schedule_collection(&mut self, due_time: SystemTime) {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
}

/// The latest digest change of one repository.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub position: LogPosition,
    pub repository: RepositoryId,
    pub digest: u128,
}

/// A repository that awaits `collect_garbage`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DueCollection {
    pub repository: RepositoryId,
    pub due_time: SystemTime,
    pub usage: ObjectUsage,
}

/// The indexed objects of one repository.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ObjectUsage {
    pub object_count: u64,
    pub stored_bytes: u64,
    /// Bytes stored since the last collection.
    pub added_bytes: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Statistics {
    pub log_bytes: u64,
    pub index_bytes: u64,
    pub data_bytes: u64,
    pub backlog_bytes: u64,
    pub sync_count: u64,
    /// Total time of all log writes and their syncs.
    pub sync_duration: Duration,
    pub removed_object_count: u64,
    pub scrubbed_bytes: u64,
    pub corruption_count: u64,
}

/// The storage of one node. Reads see the index, which lags the log: see `wait_until_indexed`.
pub struct Storage {}

impl Storage {
    /// Locks the directory and replays the log into the index.
    pub fn open(options: StorageOptions) -> Result<Arc<Self>, OpenError> {
        todo!()
    }
    /// Syncs and indexes every record, stops the threads and unlocks the directory. Also runs on drop.
    pub fn shutdown(&self) {
        todo!()
    }

    /// Appends `batch` to the log without blocking on I/O.
    pub fn append(&self, repository: &RepositoryId, batch: StateBatch) -> LogPosition {
        todo!()
    }
    /// Triggers a sync and calls `callback` on a storage thread, never inline, once `position` is durable.
    pub fn notify_when_durable(&self, position: LogPosition, callback: Box<dyn FnOnce() + Send>) {
        todo!()
    }
    pub async fn wait_until_durable(&self, position: LogPosition) {
        todo!()
    }
    /// Only durable records are indexed, so this also triggers a sync.
    pub async fn wait_until_indexed(&self, position: LogPosition) {
        todo!()
    }
    /// The blocking form of `wait_until_indexed`. It fails after a fatal error or a shutdown.
    pub fn block_until_indexed(&self, position: LogPosition) -> io::Result<()> {
        todo!()
    }
    pub fn get_last_position(&self) -> LogPosition {
        todo!()
    }
    /// After a crash, the result is at least every earlier result. It is 0 for a new directory.
    pub fn get_durable_position(&self) -> LogPosition {
        todo!()
    }
    pub fn get_indexed_position(&self) -> LogPosition {
        todo!()
    }
    pub fn get_backlog_bytes(&self) -> u64 {
        todo!()
    }
    pub fn is_overloaded(&self) -> bool {
        todo!()
    }

    pub fn get_state(&self, repository: &RepositoryId, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        todo!()
    }
    /// Returns up to `limit` keys that start with `key_prefix`, in order, from one snapshot.
    /// `start_after` and the returned keys include the prefix.
    pub fn scan_state(
        &self,
        repository: &RepositoryId,
        key_prefix: &[u8],
        start_after: Option<&[u8]>,
        limit: usize,
    ) -> io::Result<Vec<KeyValue>> {
        todo!()
    }
    pub fn get_digest(&self, repository: &RepositoryId) -> io::Result<Option<u128>> {
        todo!()
    }
    /// Lists, in order, the repositories of `group` that have a state key or a digest.
    pub fn list_repositories(
        &self,
        group: GroupId,
        start_after: Option<&RepositoryId>,
        limit: usize,
    ) -> io::Result<Vec<RepositoryId>> {
        todo!()
    }
    /// Lists, in order, the names of the catalog entries of `group` that start with `name_prefix`.
    pub fn list_catalog_names(
        &self,
        group: GroupId,
        name_prefix: &str,
        start_after: Option<&str>,
        limit: usize,
    ) -> io::Result<Vec<RepositoryName>> {
        todo!()
    }
    /// Lists, by position, each repository whose latest indexed digest change is later than `after`.
    pub fn list_changes(&self, after: LogPosition, limit: usize) -> io::Result<Vec<Change>> {
        todo!()
    }

    /// Writes node metadata through the log. `None` deletes the key.
    pub fn put_metadata(&self, key: &[u8], value: Option<&[u8]>) -> LogPosition {
        todo!()
    }
    pub fn get_metadata(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        todo!()
    }
    pub fn scan_metadata(&self, key_prefix: &[u8]) -> io::Result<Vec<KeyValue>> {
        todo!()
    }

    /// Drops the state, digest and objects of `repository`. Blocks until that is indexed.
    pub fn remove_repository(&self, repository: &RepositoryId) -> io::Result<()> {
        todo!()
    }
    /// Removes every repository of `group`. Blocks; after a crash during the call, call it again.
    pub fn remove_group(&self, group: GroupId) -> io::Result<()> {
        todo!()
    }
    /// Creates a file that `insert_pack` can take over. Leftovers are deleted at the next start.
    pub fn create_spool_file(&self) -> io::Result<NamedTempFile> {
        todo!()
    }

    /// Returns the objects of `repository` without I/O. Concurrent users share one instance.
    pub fn open_objects(&self, repository: &RepositoryId) -> Arc<ObjectStore> {
        todo!()
    }
    /// Removes the objects that neither the roots nor a pin reach, and returns their count. Blocks.
    /// It clears the scheduled collection of `repository`, unless that is scheduled again from `get_roots` on.
    pub fn collect_garbage(
        &self,
        repository: &RepositoryId,
        get_roots: impl FnOnce() -> Vec<ObjectId>,
    ) -> io::Result<u64> {
        todo!()
    }
    /// Lists the scheduled collections that are due at `now`, earliest first.
    pub fn list_due_collections(&self, now: SystemTime, limit: usize) -> io::Result<Vec<DueCollection>> {
        todo!()
    }
    pub fn get_object_usage(&self, repository: &RepositoryId) -> io::Result<ObjectUsage> {
        todo!()
    }

    pub fn get_statistics(&self) -> Statistics {
        todo!()
    }
}

/// Keeps objects and everything that they reach from being collected until it is dropped.
#[derive(Debug)]
pub struct Pin {}

impl Pin {
    /// Returns the requested objects that were absent and are therefore not pinned.
    pub fn get_missing(&self) -> &[ObjectId] {
        todo!()
    }
    pub fn is_complete(&self) -> bool {
        todo!()
    }
}

/// The objects of one repository.
pub struct ObjectStore {}

impl ObjectStore {
    /// Checks the prerequisites, makes the objects visible and pins them and the prerequisites.
    /// The pack is durable once any later log record is. A file pack blocks on I/O.
    pub fn insert_pack(&self, pack: IndexedPack) -> Result<Pin, InsertError> {
        todo!()
    }
    /// Pins those of `oids` that are present.
    pub fn pin(&self, oids: &[ObjectId]) -> io::Result<Pin> {
        todo!()
    }
    /// Returns whether all `oids` are present. A collection in progress treats them as roots.
    pub fn touch(&self, oids: &[ObjectId]) -> io::Result<bool> {
        todo!()
    }
    /// Replaces each damaged stored object of which `pack` has a copy, and returns their count. Blocks.
    /// `pack` must hold the bases of its deltas.
    pub fn repair_pack(&self, pack: IndexedPack) -> io::Result<u64> {
        todo!()
    }
}

impl EntrySource for ObjectStore {
    fn get_object_format(&self) -> ObjectFormat {
        todo!()
    }
    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        todo!()
    }
    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        todo!()
    }
    fn report_corruption(&self, entry: &StoredEntry) {
        todo!()
    }
}
