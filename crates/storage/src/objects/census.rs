//! The objects of a repository at one time, as a sorted array. A set of them takes one bit per object.

use std::io;

use refquorum_git::{MarkSet, StoredEntry};
use refquorum_types::ObjectId;

use super::ObjectStore;
use super::location_list::LocationList;
use crate::index::keys::{Key, Location, Table, decode_oid};
use crate::pacing::Pacer;
use crate::record::decode_value;

const SCAN_PAGE_LENGTH: usize = 1024;
/// Further locations go to a temporary file.
const MAX_LOCATION_MEMORY_BYTES: usize = 32 << 20;
/// The mean number of oids that a lookup searches after the fanout table.
const BUCKET_LENGTH: usize = 4;

/// The index of an object in a [`Census`].
pub type Rank = u32;

pub struct Census {
    oid_length: usize,
    /// The sorted oids, concatenated.
    oid_bytes: Vec<u8>,
    /// The first rank of each bucket, and the object count.
    fanout: Vec<Rank>,
    /// As of the scan. Compaction may have moved an entry since.
    pub locations: LocationList,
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
            for (key, value) in page {
                let entry = decode_value::<Location>(value)?.into_entry(decode_oid(&key[prefix.len()..])?);
                if self.is_visible(&entry) {
                    visit_entry(entry)?;
                }
            }
            Ok(())
        })
    }
}

impl Census {
    pub fn scan_store(store: &ObjectStore, pacer: &Pacer) -> io::Result<Self> {
        let oid_length = store.repository.get_object_format().to_hash_kind().len_in_bytes();
        let expected_count = store.engine.index.get_object_usage(&store.repository)?.object_count as usize;
        // The slack is for objects that arrive during the scan: a reallocation would double the peak memory.
        let mut oid_bytes = Vec::with_capacity((expected_count + expected_count / 8) * oid_length);
        let mut locations =
            LocationList::new(store.engine.directory.spool.clone(), MAX_LOCATION_MEMORY_BYTES);
        store.scan_entries(pacer, |StoredEntry { oid, header, file, offset }| {
            oid_bytes.extend_from_slice(oid.as_bytes());
            locations.add_location(&Location { header, file, offset })
        })?;
        locations.finish_list()?;
        let count = oid_bytes.len() / oid_length;
        if Rank::try_from(count).is_err() {
            return Err(io::Error::other(format!("object_count={count} exceeds the limit of {}", Rank::MAX)));
        }
        let mut census =
            Self { oid_length, oid_bytes, locations, fanout: vec![0; count / BUCKET_LENGTH + 2] };
        for rank in 0..count as Rank {
            let bucket = census.select_bucket(census.get_oid_bytes(rank));
            census.fanout[bucket + 1] += 1;
            if rank.is_multiple_of(SCAN_PAGE_LENGTH as Rank) {
                pacer.pace_task();
            }
        }
        for bucket in 1..census.fanout.len() {
            census.fanout[bucket] += census.fanout[bucket - 1];
        }
        Ok(census)
    }

    pub fn count_objects(&self) -> usize {
        self.oid_bytes.len() / self.oid_length
    }

    pub fn get_oid(&self, rank: Rank) -> ObjectId {
        ObjectId::from_bytes_or_panic(self.get_oid_bytes(rank))
    }

    pub fn find_rank(&self, oid: &ObjectId) -> Option<Rank> {
        let bucket = self.select_bucket(oid.as_bytes());
        let (mut start, mut end) = (self.fanout[bucket], self.fanout[bucket + 1]);
        while start < end {
            let middle = start.midpoint(end);
            match self.get_oid_bytes(middle).cmp(oid.as_bytes()) {
                std::cmp::Ordering::Less => start = middle + 1,
                std::cmp::Ordering::Equal => return Some(middle),
                std::cmp::Ordering::Greater => end = middle,
            }
        }
        None
    }

    fn get_oid_bytes(&self, rank: Rank) -> &[u8] {
        &self.oid_bytes[rank as usize * self.oid_length..][..self.oid_length]
    }

    fn select_bucket(&self, oid: &[u8]) -> usize {
        let prefix = u32::from_be_bytes(*oid.first_chunk().expect("an oid has at least 20 bytes"));
        ((u64::from(prefix) * (self.fanout.len() as u64 - 1)) >> u32::BITS) as usize
    }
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
}

impl MarkSet for Marks<'_> {
    fn insert_mark(&mut self, oid: ObjectId) -> bool {
        self.census.find_rank(&oid).is_some_and(|rank| self.mark_rank(rank))
    }

    fn contains_mark(&self, oid: &ObjectId) -> bool {
        self.census.find_rank(oid).is_none_or(|rank| self.is_marked(rank))
    }
}
