//! Measures what a commit adds to the segments, in the bounded memory of a collection.

use std::io;

use refquorum_git::{EntrySource, MarkSet, ReachableSet};
use refquorum_types::ObjectId;

use super::MaintenanceSource;
use super::marks::PackMarks;
use crate::objects::census::Census;
use crate::objects::convert_git_error;

struct MeasuringMarks<'a> {
    source: &'a MaintenanceSource<'a>,
    marks: PackMarks<'a>,
    /// The stored bytes of the marked objects, or the first error of a lookup.
    byte_count: io::Result<u64>,
}

impl MarkSet for MeasuringMarks<'_> {
    fn insert_mark(&mut self, oid: ObjectId) -> bool {
        let is_new = self.marks.insert_mark(oid);
        if is_new && let Ok(sum) = self.byte_count {
            let entry = self.source.find_entry(&oid);
            self.byte_count = entry.map(|entry| sum + entry.map_or(0, |entry| entry.header.compressed_size));
        }
        is_new
    }

    fn contains_mark(&self, oid: &ObjectId) -> bool {
        self.marks.contains_mark(oid)
    }
}

/// Returns the stored bytes of the objects that `tip` reaches and that no segment has. The caller holds
/// `maintenance_lock`.
pub(super) fn measure_unpacked_bytes(source: &MaintenanceSource<'_>, tip: ObjectId) -> io::Result<u64> {
    source.store.engine.block_until_all_indexed()?;
    let (census, packs) = (Census::scan_store(source.store, &source.pacer)?, source.store.load_packs()?);
    let marks = PackMarks::new(source, packs.clone(), packs.manifest.count_segments(), &census);
    let mut reachable = ReachableSet::from_marks(MeasuringMarks { source, marks, byte_count: Ok(0) });
    reachable.add_roots(&source.get_reader(), [tip]).map_err(convert_git_error)?;
    reachable.get_marks().marks.check_lookups()?;
    std::mem::replace(&mut reachable.get_marks_mut().byte_count, Ok(0))
}
