//! The recent changes to the objects of one repository, which shadow the entry cache and the index.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use refquorum_git::StoredEntry;
use refquorum_types::{LogPosition, ObjectId};

use super::OidSet;

#[derive(Default)]
pub struct Overlay {
    pub entries: HashMap<ObjectId, OverlayEntry>,
    /// Sets of deleted objects, oldest first. Adding a whole set takes constant time.
    pub deletions: VecDeque<(LogPosition, Arc<OidSet>)>,
    /// The last record that has left the overlay. An index lookup that began before this record was
    /// indexed may have missed it and must be repeated.
    pub evicted_position: LogPosition,
    /// The last record that deleted or replaced an entry, other than a `MoveObjects`.
    pub superseding_position: LogPosition,
    /// Whether the repository is being removed, during which it has no objects.
    pub is_removing: bool,
}

pub struct OverlayEntry {
    pub position: LogPosition,
    pub entry: StoredEntry,
    /// The zlib stream, if the record holds it. It may not be in its data file yet.
    pub stream: Option<Bytes>,
}

impl Overlay {
    /// Returns `None` if the overlay says nothing about `oid`, and `Some(None)` if `oid` is deleted.
    pub fn find_change(&self, oid: &ObjectId) -> Option<Option<StoredEntry>> {
        if self.is_removing {
            return Some(None);
        }
        let deletion = self.deletions.iter().rev().find(|(_, oids)| oids.contains(oid));
        match (self.entries.get(oid), deletion) {
            (Some(stored), Some((position, _))) => {
                Some((stored.position > *position).then_some(stored.entry))
            }
            (Some(stored), None) => Some(Some(stored.entry)),
            (None, Some(_)) => Some(None),
            (None, None) => None,
        }
    }
}
