//! The marks of a collection of packs. Those of packed objects are bits in a temporary file.

use std::cell::OnceCell;
use std::io;
use std::sync::Arc;

use refquorum_git::{MarkSet, StoredEntry};
use refquorum_types::ObjectId;

use super::MaintenanceSource;
use crate::objects::OidSet;
use crate::objects::census::{Census, Marks};
use crate::objects::spooled_bitmap::SpooledBitmap;
use crate::packs::{PackSet, PackedEntry};

/// The memory for marks, which holds those of about 25 million objects.
const MAX_BITMAP_MEMORY_BYTES: usize = 8 << 20;

/// Of duplicates, only the oldest gets a mark.
pub(super) struct PackMarks<'a> {
    source: &'a MaintenanceSource<'a>,
    /// The current packs. Those before `end_index` are the same as at the start of the collection.
    pub packs: Arc<PackSet>,
    /// The objects of the packs outside `start_index..end_index` count as marked.
    pub start_index: usize,
    pub end_index: usize,
    pub young: Marks<'a>,
    bitmap: SpooledBitmap,
    /// The first bit of each pack.
    first_bits: Vec<u64>,
    pub phase: Phase,
    /// The entries of the last pack before `end_index` that [`Phase::Pins`] has marked.
    pub revived_entries: Vec<StoredEntry>,
    /// The first error of a method that could not return it.
    error: OnceCell<io::Error>,
}

pub(super) enum Phase {
    /// The tip of a segment marks that segment and all older ones.
    Roots,
    /// The packed objects that no root reaches, and their oids if this is `Some`.
    Pins { marked_count: u64, oids: Option<OidSet> },
}

impl<'a> PackMarks<'a> {
    pub fn new(
        source: &'a MaintenanceSource<'a>,
        packs: Arc<PackSet>,
        start_index: usize,
        census: &'a Census,
    ) -> Self {
        let mut bit_count = 0;
        let allocate_bits = |count: u64| {
            bit_count += count;
            bit_count - count
        };
        Self {
            source,
            first_bits: packs
                .manifest
                .packs
                .iter()
                .map(|pack| pack.count_positions())
                .map(allocate_bits)
                .collect(),
            start_index,
            end_index: packs.count_packs(),
            packs,
            young: Marks::new(census),
            bitmap: SpooledBitmap::new(source.store.engine.directory.spool.clone(), MAX_BITMAP_MEMORY_BYTES),
            phase: Phase::Roots,
            revived_entries: Vec::new(),
            error: OnceCell::new(),
        }
    }

    pub fn is_marked(&self, found: &PackedEntry) -> io::Result<bool> {
        if !(self.start_index..self.end_index).contains(&found.pack_index) {
            return Ok(true);
        }
        self.bitmap.get_bit(self.first_bits[found.pack_index] + found.position)
    }

    /// Fails if any lookup has failed. The marks are then incomplete, so nothing may be deleted.
    pub fn check_lookups(&self) -> io::Result<()> {
        self.young.census.check_lookups()?;
        self.error.get().map_or(Ok(()), |error| Err(io::Error::new(error.kind(), error.to_string())))
    }

    fn mark_object(&mut self, oid: ObjectId) -> io::Result<bool> {
        let Some(found) = self.source.find_packed_entry(&self.packs, &oid)? else {
            return Ok(self.young.insert_mark(oid));
        };
        if self.is_marked(&found)? {
            return Ok(false);
        }
        match &mut self.phase {
            Phase::Roots if self.packs.manifest.packs[found.pack_index].tip == Some(oid) => {
                self.start_index = found.pack_index + 1;
                return Ok(false);
            }
            Phase::Roots => {}
            Phase::Pins { marked_count, oids } => {
                *marked_count += 1;
                self.revived_entries.extend((found.pack_index + 1 == self.end_index).then_some(found.entry));
                oids.iter_mut().for_each(|oids| _ = oids.insert(oid));
            }
        }
        self.bitmap.set_bit(self.first_bits[found.pack_index] + found.position).map(|()| true)
    }

    fn record_error(&self, result: io::Result<bool>) -> Option<bool> {
        result.map_err(|error| self.error.set(error)).ok()
    }
}

impl MarkSet for PackMarks<'_> {
    fn insert_mark(&mut self, oid: ObjectId) -> bool {
        let result = self.mark_object(oid);
        self.record_error(result).unwrap_or(false)
    }

    fn contains_mark(&self, oid: &ObjectId) -> bool {
        let result = self.source.find_packed_entry(&self.packs, oid).and_then(|found| match found {
            Some(found) => self.is_marked(&found),
            None => Ok(self.young.contains_mark(oid)),
        });
        self.record_error(result).unwrap_or(true)
    }
}
