//! Detects a data directory that was restored from an older copy.
//!
//! A mark names a log position in one run of the node process. The data directory keeps the history of its
//! runs, so a mark can be checked at any later time, whatever has been appended since the restoration.

use std::collections::VecDeque;

use refquorum_types::LogPosition;
use serde::{Deserialize, Serialize};

/// A mark of an earlier run than these is accepted unchecked.
const MAX_RUN_COUNT: usize = 1024;
/// Four numbers and their checksum.
const ENCODED_LENGTH: usize = 36;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub storage_id: u64,
    run_index: u64,
    /// Random, because a restored directory repeats indexes.
    run_id: u64,
    pub position: LogPosition,
    /// Only in the mark of a peer: a version of the map that names `storage_id`, or 0.
    #[serde(with = "refquorum_types::added_field")]
    pub map_version: u64,
}

/// The part of a mark that advances within a run. Votes carry it, because a heartbeat may come too late.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunPosition {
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

    pub fn encode_bytes(&self) -> [u8; ENCODED_LENGTH] {
        let mut bytes = [0; ENCODED_LENGTH];
        let (content, checksum) = bytes.split_at_mut(ENCODED_LENGTH - 4);
        let numbers = [self.storage_id, self.run_index, self.run_id, self.position.0];
        content.copy_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
        checksum.copy_from_slice(&crc32fast::hash(content).to_le_bytes());
        bytes
    }

    pub fn decode_bytes(bytes: &[u8]) -> Option<Self> {
        let numbers: &[[u8; 8]; 4] = bytes.as_chunks().0.first_chunk()?;
        let [storage_id, run_index, run_id, position] = numbers.map(u64::from_le_bytes);
        let mark = Self { storage_id, run_index, run_id, position: LogPosition(position), map_version: 0 };
        bytes.starts_with(&mark.encode_bytes()).then_some(mark)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct RunHistory {
    first_index: u64,
    /// The id of each run and the position at which it began, which is the end of the previous run.
    runs: VecDeque<(u64, LogPosition)>,
}

impl RunHistory {
    pub fn add_run(&mut self, id: u64, start: LogPosition) {
        self.runs.push_back((id, start));
        if self.runs.len() > MAX_RUN_COUNT {
            self.runs.pop_front();
            self.first_index += 1;
        }
    }

    pub fn contains_mark(&self, mark: &Mark, durable_position: LogPosition) -> bool {
        let Some(index) = mark.run_index.checked_sub(self.first_index) else { return true };
        let mut runs = self.runs.iter().skip(usize::try_from(index).unwrap_or(usize::MAX));
        runs.next().is_some_and(|(id, _)| *id == mark.run_id)
            && mark.position <= runs.next().map_or(durable_position, |(_, start)| *start)
    }

    /// Returns the mark of `position` in the latest run.
    pub fn create_mark(&self, storage_id: u64, position: LogPosition) -> Mark {
        let (run_id, _) = self.runs.back().expect("the history contains the current run");
        Mark {
            storage_id,
            run_index: self.first_index + self.runs.len() as u64 - 1,
            run_id: *run_id,
            position,
            map_version: 0,
        }
    }

    /// Classifies the start of a node whose data directory has `storage_id` and ends at `durable_position`.
    pub fn classify_start(
        &self,
        storage_id: u64,
        durable_position: LogPosition,
        witness: Option<Mark>,
        file_mark: Option<Mark>,
    ) -> Continuity {
        let is_contained = |mark: &Mark| self.contains_mark(mark, durable_position);
        let is_own = |mark: &&Mark| mark.storage_id == storage_id;
        // A witness of another storage may stem from a start on an unmounted volume, which cast no vote.
        if !witness.iter().chain(&file_mark).filter(is_own).all(is_contained) {
            Continuity::RolledBack
        } else if witness.is_some_and(|mark| mark.run_index >= self.first_index && is_contained(&mark)) {
            Continuity::Verified
        } else if file_mark.iter().all(is_contained) {
            Continuity::Unverified
        } else {
            Continuity::RolledBack
        }
    }
}

/// What a starting node knows of its data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// It contains the volatile witness, and therefore every vote.
    Verified,
    /// It may be an older image.
    Unverified,
    /// It lacks a mark.
    RolledBack,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_mark(run_index: u64, run_id: u64, position: u64) -> Mark {
        Mark { storage_id: 9, run_index, run_id, position: LogPosition(position), map_version: 0 }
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
    fn verifies_a_start_only_by_a_witness_that_no_mark_contradicts() {
        let mut history = RunHistory::default();
        history.add_run(7, LogPosition(0));
        let (current, later) = (Some(create_mark(0, 7, 100)), Some(create_mark(0, 7, 101)));
        let foreign = Some(Mark { storage_id: 1, ..create_mark(0, 8, 5) });
        let cases = [
            (current, None, Continuity::Verified),
            (current, foreign, Continuity::Verified),
            (None, current, Continuity::Unverified),
            (foreign, current, Continuity::Unverified),
            (later, current, Continuity::RolledBack),
            (current, later, Continuity::RolledBack),
            (None, foreign, Continuity::RolledBack),
        ];
        for (witness, file_mark, expected) in cases {
            let actual = history.classify_start(9, LogPosition(100), witness, file_mark);
            assert_eq!(actual, expected, "witness={witness:?}, file_mark={file_mark:?}");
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
