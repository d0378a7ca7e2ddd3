//! The values in which a node stores its log: a summary, the entries by id, and the retained batches by sequence.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::log::Head;
use super::{PruningBounds, RevocationBatch, RevocationLog, RevokedToken};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevocationEntry {
    expires_at: u64,
    is_committed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevocationSummary {
    head: Head,
    bounds: PruningBounds,
    /// Set during a change of several records, whose entries may belong to batches after `head`.
    is_partial: bool,
}

impl RevocationLog {
    pub fn build_summary(&self) -> RevocationSummary {
        RevocationSummary { head: self.head, bounds: self.bounds, is_partial: false }
    }

    /// Returns the summary that must precede the changes from `old` to this log, unless they are stored atomically.
    pub fn build_partial_summary(&self, old: &Self) -> RevocationSummary {
        RevocationSummary { head: old.head, bounds: self.bounds, is_partial: true }
    }

    /// Returns the ids and the sequences whose stored values are outdated.
    pub fn take_changed_keys(&mut self) -> (Vec<u128>, Vec<u64>) {
        (std::mem::take(&mut self.changed_ids), std::mem::take(&mut self.changed_sequences))
    }

    pub fn list_keys(&self) -> (Vec<u128>, Vec<u64>) {
        (self.expiry_times.keys().copied().collect(), self.tail.keys().copied().collect())
    }

    pub fn get_entry(&self, id: u128) -> Option<RevocationEntry> {
        Some(self.build_entry((id, *self.expiry_times.get(&id)?)))
    }

    pub(super) fn build_entry(&self, (id, expires_at): RevokedToken) -> RevocationEntry {
        RevocationEntry { expires_at, is_committed: !self.uncommitted_ids.contains(&id) }
    }

    pub fn get_batch(&self, sequence: u64) -> Option<&Arc<RevocationBatch>> {
        self.tail.get(&sequence)
    }

    /// Adds a stored entry to a log that began empty. [`Self::finish_loading`] follows the last one.
    pub fn load_entry(&mut self, id: u128, entry: RevocationEntry) {
        self.insert_entry((id, entry.expires_at), entry.is_committed);
        self.changed_ids.clear();
    }

    pub fn finish_loading(&mut self, summary: RevocationSummary, batches: Vec<Arc<RevocationBatch>>) {
        (self.head, self.bounds) = (summary.head, summary.bounds);
        batches.into_iter().for_each(|batch| self.retain_batch(batch));
        if summary.is_partial {
            self.changed_ids = self.expiry_times.keys().copied().collect();
            self.uncommitted_ids = self.changed_ids.iter().copied().collect();
        }
    }
}
