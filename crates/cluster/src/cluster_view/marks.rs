//! Records the durable log position outside the data directory: in the witness before each vote, and in the mark
//! file once a second.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use refquorum_config::NodeConfig;
use refquorum_membership::{Continuity, Identity, Mark, RunHistory};
use refquorum_storage::Storage;
use refquorum_types::LogPosition;

use super::state::put_value;
use super::witness::Witness;
use crate::StartError;
use crate::context::read_metadata;
use crate::environment::Environment;

const HISTORY_KEY: &[u8] = b"run_history";

/// Returns `None` for a missing or damaged file.
pub(crate) fn read_mark_file(path: &Path) -> Option<Mark> {
    Mark::decode_bytes(&std::fs::read(path).ok()?)
}

/// The marks of the current run.
pub(crate) struct Marks {
    history: RunHistory,
    /// Advances only after the witness has it.
    position: AtomicU64,
    /// The lock orders the writes of the witness.
    identity: Mutex<Identity>,
    witness: Witness,
    path: PathBuf,
    /// Has its own lock, so that a slow disk delays no vote.
    file: Mutex<File>,
    is_dirty: AtomicBool,
    has_failed: AtomicBool,
}

impl Marks {
    /// Classifies the start of the data directory `storage_id`, and appends a run to its history.
    pub fn begin_run(
        config: &NodeConfig,
        storage: &Storage,
        storage_id: u64,
        environment: &dyn Environment,
    ) -> Result<(Self, Continuity), StartError> {
        let path = &config.mark_file;
        let open_file = || {
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            path.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())?;
            Ok(file)
        };
        let file = open_file().map_err(|source| StartError::File { path: path.into(), source })?;
        let witness = Witness::open_file(&config.witness_file, environment.get_vm_generation())
            .map_err(|source| StartError::File { path: config.witness_file.clone(), source })?;
        let mut history: RunHistory = read_metadata(storage, HISTORY_KEY)?.unwrap_or_default();
        let position = storage.get_recovered_position();
        let continuity =
            history.classify_start(storage_id, position, witness.read_mark(), read_mark_file(path));
        history.add_run(environment.generate_random(), position);
        put_value(storage, HISTORY_KEY, Some(&history));
        let marks = Self {
            history,
            position: AtomicU64::new(0),
            identity: Mutex::default(),
            witness,
            path: path.into(),
            file: Mutex::new(file),
            is_dirty: AtomicBool::new(false),
            has_failed: AtomicBool::new(false),
        };
        Ok((marks, continuity))
    }

    /// Returns whether the log contains everything that it contained when `mark` was taken.
    pub fn is_in_history(&self, mark: &Mark, storage: &Storage) -> bool {
        self.history.contains_mark(mark, storage.get_durable_position())
    }

    pub fn get_position(&self) -> LogPosition {
        LogPosition(self.position.load(Ordering::Acquire))
    }

    pub fn get_mark(&self, storage_id: u64) -> Mark {
        self.history.create_mark(storage_id, self.get_position())
    }

    /// `position` must be durable.
    pub fn advance_position(&self, position: LogPosition) {
        let identity = self.identity.lock();
        if self.get_position() < position {
            self.write_witness(&identity, position);
        }
    }

    /// Blocks. The log must be durable up to `position`, and contain `identity` there.
    pub fn set_identity(&self, identity: Identity, position: LogPosition) {
        let mut current = self.identity.lock();
        *current = identity;
        self.write_witness(&current, position.max(self.get_position()));
        drop(current);
        self.write_file();
    }

    fn write_witness(&self, identity: &Identity, position: LogPosition) {
        self.witness.write_mark(&self.history.create_mark(identity.storage_id, position));
        self.position.store(position.0, Ordering::Release);
        self.is_dirty.store(true, Ordering::Release);
    }

    pub fn is_dirty(&self) -> bool {
        self.is_dirty.load(Ordering::Acquire)
    }

    /// Blocks. Until the storage is registered, the mark file keeps the evidence of the previous one.
    pub fn write_file(&self) {
        let file = self.file.lock();
        let identity = *self.identity.lock();
        self.is_dirty.store(false, Ordering::Release);
        if !identity.is_registered {
            return;
        }
        let result = file.write_all_at(&self.get_mark(identity.storage_id).encode_bytes(), 0);
        // An outdated mark is still true, so the node continues.
        if let Err(error) = result.and_then(|()| file.sync_data())
            && !self.has_failed.swap(true, Ordering::Relaxed)
        {
            tracing::error!(mark_file = %self.path.display(), %error, "cannot update the mark file");
        }
    }
}
