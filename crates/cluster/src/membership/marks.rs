//! Detects a data directory that was restored from an older copy.
//!
//! A mark names a log position in one run of the node process. The data directory keeps the history of its
//! runs, so a mark can be checked at any later time, whatever has been appended since the restoration.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use refquorum_storage::Storage;
use refquorum_types::LogPosition;
use serde::{Deserialize, Serialize};

use super::state::put_value;
use super::view::Identity;
use crate::StartError;
use crate::context::read_metadata;

const HISTORY_KEY: &[u8] = b"run_history";
/// A mark of an earlier run than these is accepted unchecked.
const MAX_RUN_COUNT: usize = 1024;
/// Four numbers and their checksum.
const ENCODED_LENGTH: usize = 36;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Mark {
    pub storage_id: u64,
    run_index: u64,
    /// Random, because a restored directory repeats indexes.
    run_id: u64,
    pub position: LogPosition,
}

/// The part of a mark that advances within a run. Votes carry it, because a heartbeat may come too late.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RunPosition {
    run_id: u64,
    position: LogPosition,
}

impl Mark {
    pub fn get_run_position(&self) -> RunPosition {
        RunPosition { run_id: self.run_id, position: self.position }
    }

    /// Has no effect if `other` belongs to another run.
    pub fn raise_position(&mut self, other: RunPosition) {
        if self.run_id == other.run_id {
            self.position = self.position.max(other.position);
        }
    }

    fn encode_bytes(&self) -> [u8; ENCODED_LENGTH] {
        let mut bytes = [0; ENCODED_LENGTH];
        let (content, checksum) = bytes.split_at_mut(ENCODED_LENGTH - 4);
        let numbers = [self.storage_id, self.run_index, self.run_id, self.position.0];
        content.copy_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
        checksum.copy_from_slice(&crc32fast::hash(content).to_le_bytes());
        bytes
    }

    fn decode_bytes(bytes: &[u8]) -> Option<Self> {
        let numbers: &[[u8; 8]; 4] = bytes.as_chunks().0.first_chunk()?;
        let [storage_id, run_index, run_id, position] = numbers.map(u64::from_le_bytes);
        let mark = Self { storage_id, run_index, run_id, position: LogPosition(position) };
        bytes.starts_with(&mark.encode_bytes()).then_some(mark)
    }

    /// Returns `None` for a missing or damaged file.
    pub fn read_file(path: &Path) -> Option<Self> {
        Self::decode_bytes(&std::fs::read(path).ok()?)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct RunHistory {
    first_index: u64,
    /// The id of each run and the position at which it began, which is the end of the previous run.
    runs: VecDeque<(u64, LogPosition)>,
}

impl RunHistory {
    fn add_run(&mut self, id: u64, start: LogPosition) {
        self.runs.push_back((id, start));
        if self.runs.len() > MAX_RUN_COUNT {
            self.runs.pop_front();
            self.first_index += 1;
        }
    }

    fn contains_mark(&self, mark: &Mark, durable_position: LogPosition) -> bool {
        let Some(index) = mark.run_index.checked_sub(self.first_index) else { return true };
        let mut runs = self.runs.iter().skip(usize::try_from(index).unwrap_or(usize::MAX));
        runs.next().is_some_and(|(id, _)| *id == mark.run_id)
            && mark.position <= runs.next().map_or(durable_position, |(_, start)| *start)
    }
}

/// The marks of the current run.
pub(super) struct Marks {
    history: RunHistory,
    /// Advances only after the file has it.
    position: AtomicU64,
    path: PathBuf,
    file: File,
    /// The storage id for the file, or `None` to leave the file unchanged. The lock orders the writes.
    file_storage_id: Mutex<Option<u64>>,
    is_dirty: AtomicBool,
    has_failed: AtomicBool,
}

impl Marks {
    /// Appends a run to the history. Also returns the mark that the file holds.
    pub fn begin_run(path: &Path, storage: &Storage) -> Result<(Self, Option<Mark>), StartError> {
        let open_file = || {
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            path.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())?;
            Ok(file)
        };
        let file = open_file().map_err(|source| StartError::File { path: path.into(), source })?;
        let mut history: RunHistory = read_metadata(storage, HISTORY_KEY)?.unwrap_or_default();
        history.add_run(rand::random(), storage.get_recovered_position());
        put_value(storage, HISTORY_KEY, Some(&history));
        let marks = Self {
            history,
            position: AtomicU64::new(0),
            path: path.into(),
            file,
            file_storage_id: Mutex::new(None),
            is_dirty: AtomicBool::new(false),
            has_failed: AtomicBool::new(false),
        };
        Ok((marks, Mark::read_file(path)))
    }

    /// Returns whether the log contains everything that it contained when `mark` was taken.
    pub fn is_in_history(&self, mark: &Mark, storage: &Storage) -> bool {
        self.history.contains_mark(mark, storage.get_durable_position())
    }

    pub fn get_position(&self) -> LogPosition {
        LogPosition(self.position.load(Ordering::Acquire))
    }

    pub fn get_mark(&self, storage_id: u64) -> Mark {
        let RunHistory { first_index, runs } = &self.history;
        Mark {
            storage_id,
            run_index: first_index + runs.len() as u64 - 1,
            run_id: runs.back().expect("the history contains the current run").0,
            position: self.get_position(),
        }
    }

    /// Rewrites the file without a sync. `position` must be durable.
    pub fn advance_position(&self, position: LogPosition) {
        let storage_id = self.file_storage_id.lock();
        if self.get_position() < position {
            self.write_file(*storage_id, position);
            self.position.store(position.0, Ordering::Release);
        }
    }

    /// Blocks. Until the storage is registered, the file keeps the evidence of the previous one.
    pub fn set_identity(&self, identity: Identity) {
        let mut storage_id = self.file_storage_id.lock();
        *storage_id = identity.is_registered.then_some(identity.storage_id);
        self.write_file(*storage_id, self.get_position());
        drop(storage_id);
        self.sync_file();
    }

    fn write_file(&self, storage_id: Option<u64>, position: LogPosition) {
        if let Some(storage_id) = storage_id {
            let mark = Mark { position, ..self.get_mark(storage_id) };
            self.report_error(self.file.write_all_at(&mark.encode_bytes(), 0));
            self.is_dirty.store(true, Ordering::Release);
        }
    }

    pub fn is_dirty(&self) -> bool {
        self.is_dirty.load(Ordering::Acquire)
    }

    /// Blocks.
    pub fn sync_file(&self) {
        self.is_dirty.store(false, Ordering::Release);
        self.report_error(self.file.sync_data());
    }

    /// An outdated mark is still true, so the node continues with the marks of its peers.
    fn report_error(&self, result: io::Result<()>) {
        if let Err(error) = result
            && !self.has_failed.swap(true, Ordering::Relaxed)
        {
            tracing::error!(mark_file = %self.path.display(), %error, "cannot update the mark file");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_mark(run_index: u64, run_id: u64, position: u64) -> Mark {
        Mark { storage_id: 9, run_index, run_id, position: LogPosition(position) }
    }

    #[test]
    fn rejects_every_truncated_or_flipped_encoding() {
        let mark = create_mark(3, 77, 1 << 40);
        let bytes = mark.encode_bytes();
        assert_eq!(Mark::decode_bytes(&bytes), Some(mark));
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes;
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Mark::decode_bytes(&flipped), None, "bit={bit}");
            assert_eq!(Mark::decode_bytes(&bytes[..bit / 8]), None, "length={}", bit / 8);
        }
    }

    #[test]
    fn raises_a_position_only_within_its_run() {
        for (run_id, position, expected) in [(7, 200, 200), (7, 50, 100), (8, 200, 100)] {
            let mut mark = create_mark(0, 7, 100);
            mark.raise_position(create_mark(0, run_id, position).get_run_position());
            assert_eq!(mark, create_mark(0, 7, expected), "run_id={run_id}, position={position}");
        }
    }

    #[test]
    fn detects_a_rollback_after_the_log_has_grown_past_the_mark() {
        let mut history = RunHistory::default();
        for (id, start) in [(10, 0), (11, 100), (12, 900)] {
            history.add_run(id, LogPosition(start));
        }
        let cases = [
            (create_mark(0, 10, 100), true),
            (create_mark(0, 10, 101), false),
            (create_mark(1, 99, 100), false),
            (create_mark(2, 12, 1000), true),
            (create_mark(2, 12, 1001), false),
            (create_mark(3, 13, 0), false),
        ];
        for (mark, expected) in cases {
            assert_eq!(history.contains_mark(&mark, LogPosition(1000)), expected, "{mark:?}");
        }
    }
}
