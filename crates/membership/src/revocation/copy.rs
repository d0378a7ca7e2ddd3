//! Copies the log of a peer whose retained batches do not continue the own log.

use serde::{Deserialize, Serialize};

use super::log::Head;
use super::{BatchPosition, PruningBounds, RevocationEntry, RevocationLog};

/// The entries of a range of ids.
#[derive(Serialize, Deserialize)]
pub struct RevocationPage {
    head: Head,
    bounds: PruningBounds,
    entries: Vec<(u128, RevocationEntry)>,
    pub next_id: Option<u128>,
}

impl RevocationPage {
    pub fn get_position(&self) -> BatchPosition {
        self.head.position
    }
}

impl RevocationLog {
    pub fn build_page(&self, start_id: u128, max_length: usize) -> RevocationPage {
        let mut entries = self.iterate_tokens(start_id).map(|token| (token.0, self.build_entry(token)));
        RevocationPage {
            head: self.head,
            bounds: self.bounds,
            entries: entries.by_ref().take(max_length).collect(),
            next_id: entries.next().map(|(id, _)| id),
        }
    }

    /// Adds `page` to a copy that began as an empty log. The copy takes the position of its first page, and is
    /// complete once it has all pages and the batches up to the position of the last one.
    pub fn add_page(&mut self, page: RevocationPage) {
        if self.head == Head::default() {
            self.head = page.head;
        }
        self.bounds.merge_bounds(page.bounds);
        page.entries.into_iter().for_each(|(id, entry)| self.load_entry(id, entry));
    }

    /// Continues with a complete `copy` if that is ahead. What only this log revokes becomes uncommitted.
    pub fn adopt_copy(&mut self, mut copy: Self) {
        if copy.get_position() <= self.get_position() {
            return;
        }
        copy.add_uncommitted(self.iterate_tokens(0), self.bounds);
        let (mut changed_ids, mut changed_sequences) = self.take_changed_keys();
        changed_ids.extend(self.expiry_times.keys().filter(|id| !copy.expiry_times.contains_key(*id)));
        changed_ids
            .extend(copy.expiry_times.keys().filter(|id| copy.get_entry(**id) != self.get_entry(**id)));
        changed_sequences.extend(self.tail.keys().chain(copy.tail.keys()));
        (copy.changed_ids, copy.changed_sequences) = (changed_ids, changed_sequences);
        *self = copy;
    }
}
