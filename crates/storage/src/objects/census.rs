//! The objects of a repository at one time, sorted by oid. They take 5 bytes of memory each, and a set of
//! them one bit each.

use std::io;
use std::ops::Range;
use std::sync::OnceLock;

use refquorum_git::{MarkSet, StoredEntry};
use refquorum_types::ObjectId;

use super::ObjectStore;
use super::entry_list::EntryList;
use crate::index::keys::{Key, Location, Table, decode_oid};
use crate::pacing::Pacer;
use crate::record::decode_value;

const SCAN_PAGE_LENGTH: usize = 1024;
/// Further entries go to a temporary file.
const MAX_ENTRY_MEMORY_BYTES: usize = 8 << 20;
/// The mean number of prefixes that a lookup searches after the fanout table.
const BUCKET_LENGTH: usize = 16;

/// The index of an object in a [`Census`].
pub type Rank = u32;

pub struct Census {
    /// The first bytes of each oid. A client can choose them, so only the oid in `entries` proves a match.
    prefixes: Vec<u32>,
    /// The first rank of each bucket, and the object count.
    fanout: Vec<Rank>,
    /// As of the scan. Compaction may have moved an entry since.
    pub entries: EntryList,
    /// The first error of a lookup that could not return it.
    lookup_error: OnceLock<io::Error>,
}

impl ObjectStore {
    /// Passes the visible indexed entries to `visit_entry` in oid order. It may miss newer ones.
    pub(super) fn scan_entries(
        &self,
        pacer: &Pacer,
        mut visit_entry: impl FnMut(StoredEntry) -> io::Result<()>,
    ) -> io::Result<()> {
        let prefix = Key::for_repository(Table::Object, &self.repository);
        self.engine.index.visit_pages(&prefix, SCAN_PAGE_LENGTH, pacer, |page| {
            page.iter().try_for_each(|(key, value)| {
                self.decode_visible_entry(&key[prefix.len()..], value)?.map_or(Ok(()), &mut visit_entry)
            })
        })
    }

    /// Like [`Self::scan_entries`], in no particular order, which is faster for recent entries.
    pub(super) fn scan_unordered_entries(
        &self,
        pacer: &Pacer,
        visit_entry: &mut dyn FnMut(StoredEntry),
    ) -> io::Result<()> {
        let prefix = Key::for_repository(Table::Object, &self.repository);
        self.engine.index.visit_objects(&prefix, SCAN_PAGE_LENGTH, pacer, |key, value| {
            self.decode_visible_entry(&key[prefix.len()..], value)?.into_iter().for_each(&mut *visit_entry);
            Ok(())
        })
    }

    fn decode_visible_entry(&self, oid: &[u8], location: &[u8]) -> io::Result<Option<StoredEntry>> {
        let entry = decode_value::<Location>(location)?.into_entry(decode_oid(oid)?);
        Ok(self.is_visible(&entry).then_some(entry))
    }
}

impl Census {
    pub fn scan_store(store: &ObjectStore, pacer: &Pacer) -> io::Result<Self> {
        let expected_count = store.engine.index.get_object_usage(&store.repository)?.object_count as usize;
        // The slack is for objects that arrive during the scan: a reallocation would double the peak memory.
        let mut prefixes = Vec::with_capacity(expected_count + expected_count / 8);
        let mut entries = EntryList::new(store.engine.directory.spool.clone(), MAX_ENTRY_MEMORY_BYTES);
        store.scan_entries(pacer, |entry| {
            prefixes.push(get_prefix(&entry.oid));
            entries.add_entry(&entry)
        })?;
        entries.finish_list()?;
        let object_count = prefixes.len();
        if Rank::try_from(object_count).is_err() {
            return Err(io::Error::other(format!(
                "object_count={object_count} exceeds the limit of {}",
                Rank::MAX
            )));
        }
        let fanout = vec![0; object_count / BUCKET_LENGTH + 2];
        let mut census = Self { prefixes, fanout, entries, lookup_error: OnceLock::new() };
        for rank in 0..object_count {
            let bucket = census.select_bucket(census.prefixes[rank]);
            census.fanout[bucket + 1] += 1;
            if rank.is_multiple_of(SCAN_PAGE_LENGTH) {
                pacer.pace_task();
            }
        }
        for bucket in 1..census.fanout.len() {
            census.fanout[bucket] += census.fanout[bucket - 1];
        }
        Ok(census)
    }

    pub fn count_objects(&self) -> usize {
        self.prefixes.len()
    }

    pub fn read_oid(&self, rank: Rank) -> io::Result<ObjectId> {
        Ok(self.entries.read_entry(rank as usize)?.oid)
    }

    /// Returns the ranks whose oids start like `oid`, without I/O. They are rarely more than one.
    pub fn find_candidates(&self, oid: &ObjectId) -> Range<Rank> {
        let prefix = get_prefix(oid);
        let bucket = self.select_bucket(prefix);
        let start = self.fanout[bucket];
        let prefixes = &self.prefixes[start as usize..self.fanout[bucket + 1] as usize];
        let smaller_count = prefixes.partition_point(|other| *other < prefix);
        let equal_count = prefixes[smaller_count..].iter().take_while(|other| **other == prefix).count();
        start + smaller_count as Rank..start + (smaller_count + equal_count) as Rank
    }

    /// Returns the one of `candidates` that has `oid`, with its entry.
    pub fn find_entry(
        &self,
        oid: &ObjectId,
        candidates: impl Iterator<Item = Rank>,
    ) -> io::Result<Option<(Rank, StoredEntry)>> {
        for rank in candidates {
            let entry = self.entries.read_entry(rank as usize)?;
            if entry.oid == *oid {
                return Ok(Some((rank, entry)));
            }
        }
        Ok(None)
    }

    /// Fails if a lookup of a mark has failed. The marks are then incomplete, so nothing may be deleted.
    pub fn check_lookups(&self) -> io::Result<()> {
        self.lookup_error.get().map_or(Ok(()), |error| Err(io::Error::new(error.kind(), error.to_string())))
    }

    fn select_bucket(&self, prefix: u32) -> usize {
        ((u64::from(prefix) * (self.fanout.len() as u64 - 1)) >> u32::BITS) as usize
    }
}

fn get_prefix(oid: &ObjectId) -> u32 {
    u32::from_be_bytes(*oid.as_bytes().first_chunk().expect("an oid has at least 20 bytes"))
}

/// A subset of a census. An object that is newer than the census counts as marked.
#[derive(Clone)]
pub struct Marks<'a> {
    pub census: &'a Census,
    words: Vec<u64>,
    /// If this is `Some`, each newly marked rank is appended.
    pub journal: Option<Vec<Rank>>,
}

impl<'a> Marks<'a> {
    pub fn new(census: &'a Census) -> Self {
        Self { census, words: vec![0; census.count_objects().div_ceil(64)], journal: None }
    }

    pub fn is_marked(&self, rank: Rank) -> bool {
        self.words[rank as usize / 64] >> (rank % 64) & 1 == 1
    }

    /// Returns whether `rank` was unmarked.
    pub fn mark_rank(&mut self, rank: Rank) -> bool {
        let is_new = !self.is_marked(rank);
        if is_new {
            self.words[rank as usize / 64] |= 1 << (rank % 64);
            self.journal.iter_mut().for_each(|journal| journal.push(rank));
        }
        is_new
    }

    pub fn iterate_unmarked(&self) -> impl Iterator<Item = Rank> {
        (0..self.census.count_objects() as Rank).filter(|rank| !self.is_marked(*rank))
    }

    /// Returns false only if `oid` is marked. It reads no file.
    pub fn may_be_unmarked(&self, oid: &ObjectId) -> bool {
        self.census.find_candidates(oid).any(|rank| !self.is_marked(rank))
    }

    /// Returns the rank of `oid` unless it is marked. An error is left for [`Census::check_lookups`].
    pub fn find_unmarked_rank(&self, oid: &ObjectId) -> Option<Rank> {
        let candidates = self.census.find_candidates(oid).filter(|rank| !self.is_marked(*rank));
        let result = self.census.find_entry(oid, candidates);
        result.map_err(|error| self.census.lookup_error.set(error)).ok()?.map(|(rank, _)| rank)
    }
}

impl MarkSet for Marks<'_> {
    fn insert_mark(&mut self, oid: ObjectId) -> bool {
        self.find_unmarked_rank(&oid).is_some_and(|rank| self.mark_rank(rank))
    }

    fn contains_mark(&self, oid: &ObjectId) -> bool {
        self.find_unmarked_rank(oid).is_none()
    }
}
