//! A locator tells which of many packs has an object. Locators merge geometrically and have no maximum size, so a
//! lookup reads a logarithmic number of files.
//!
//! It is a block table whose records have the low 4 bytes of an oid's hash, and an index in [`LocatorRecord::packs`].

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, Write};

use super::block_table::BlockTableWriter;
use super::manifest::{BlockTable, LocatorRecord, Manifest};
use super::pack_file::hash_oid;
use super::pack_set::PackSet;
use crate::objects::DataFiles;

/// A lookup probes up to this many packs directly.
const MAX_UNLOCATED_PACK_COUNT: usize = 5;
const RECORD_BYTES: usize = 8;

impl LocatorRecord {
    /// Passes the data file of each pack that may have an oid with `hash` to `visit_pack`.
    pub(super) fn visit_candidates(
        &self,
        files: &DataFiles,
        hash: u64,
        mut visit_pack: impl FnMut(u64) -> io::Result<()>,
    ) -> io::Result<()> {
        let match_record = |_, _, record: &[u8]| {
            let record = u64::from_le_bytes(record.try_into().expect("the block has passed its checksum"));
            if record as u32 == hash as u32 {
                visit_pack(self.packs[(record >> u32::BITS) as usize])?;
            }
            Ok(None::<()>)
        };
        self.table.find_record(files, self.file.number, hash, match_record).map(drop)
    }
}

/// Returns the indexes of the packs for a new locator, if one is due, and removes the locators that it replaces.
pub fn select_located_packs(manifest: &mut Manifest) -> Option<Vec<usize>> {
    let indexes = manifest.map_pack_indexes();
    let list_unlocated = |locators: &[LocatorRecord]| {
        let mut unlocated = indexes.clone();
        locators.iter().flat_map(|locator| &locator.packs).for_each(|file| _ = unlocated.remove(file));
        unlocated.into_values().collect::<Vec<_>>()
    };
    let unlocated = list_unlocated(&manifest.locators);
    if unlocated.len() <= MAX_UNLOCATED_PACK_COUNT {
        return None;
    }
    let count_objects = |index: &usize| manifest.packs[*index].ranges.count_objects();
    let count_live_objects = |locator: &LocatorRecord| -> u64 {
        locator.packs.iter().filter_map(|file| indexes.get(file)).map(count_objects).sum()
    };
    manifest.locators.retain(|locator| 2 * count_live_objects(locator) >= locator.object_count);
    manifest.locators.sort_by_key(|locator| Reverse(count_live_objects(locator)));
    let mut object_count: u64 = list_unlocated(&manifest.locators).iter().map(count_objects).sum();
    while let Some(locator) =
        manifest.locators.pop_if(|locator| count_live_objects(locator) <= 4 * object_count)
    {
        object_count += count_live_objects(&locator);
    }
    Some(list_unlocated(&manifest.locators))
}

/// Merges the tables of the packs `pack_indexes`, which have `object_count` entries, with one block of each in memory.
pub fn write_locator(
    output: &mut dyn Write,
    packs: &PackSet,
    pack_indexes: &[usize],
    object_count: u64,
) -> io::Result<BlockTable> {
    let mut inputs: Vec<_> = pack_indexes.iter().map(|index| packs.iterate_entries(*index)).collect();
    let mut read_next = |slot: usize| {
        let next = inputs[slot].next().transpose()?;
        io::Result::Ok(next.map(|next| Reverse((hash_oid(packs.manifest.hash_seed, &next.entry.oid), slot))))
    };
    let mut heap = BinaryHeap::new();
    for slot in 0..pack_indexes.len() {
        heap.extend(read_next(slot)?);
    }
    let mut writer = BlockTableWriter::new(output, object_count, object_count * RECORD_BYTES as u64);
    while let Some(Reverse((hash, slot))) = heap.pop() {
        writer.add_record(hash, &((slot as u64) << u32::BITS | u64::from(hash as u32)).to_le_bytes())?;
        heap.extend(read_next(slot)?);
    }
    writer.finish_table()
}
