//! All entries of a repository, in the order of their locations.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use refquorum_types::ObjectId;

use crate::generate::writer::PackOutput;
use crate::{ObjectKind, ObjectReader, Result, StoredEntry};

/// The index of no row. It is also the `base` of a short delta, and of one whose base the scan did not see.
pub(super) const NO_ROW: u32 = u32::MAX;
/// The memory of a row, with its marks, its links and its state in a writer.
const BYTES_PER_ROW: usize = 144;

/// A [`StoredEntry`] that refers to its base by row index. Its sizes saturate.
pub(super) struct Row {
    pub(super) oid: ObjectId,
    pub(super) kind: ObjectKind,
    /// The recorded delta depth, which is 0 for a whole entry.
    pub(super) depth: u16,
    pub(super) base: u32,
    /// The inflated size of the zlib stream.
    pub(super) inflated_size: u32,
    pub(super) compressed_size: u32,
    pub(super) crc32: u32,
    pub(super) size: u32,
    pub(super) file: u64,
    pub(super) offset: u64,
}

impl Row {
    fn from_entry(entry: &StoredEntry, base: u32) -> Self {
        let StoredEntry { oid, header, file, offset } = *entry;
        let saturate_size = |size: u64| size.try_into().unwrap_or(u32::MAX);
        Self {
            oid,
            kind: header.kind,
            depth: header.delta.map_or(0, |delta| delta.depth.max(1)),
            base: if header.is_short_delta() { NO_ROW } else { base },
            inflated_size: saturate_size(header.delta.map_or(header.size, |delta| delta.size)),
            compressed_size: saturate_size(header.compressed_size),
            crc32: header.crc32,
            size: saturate_size(header.size),
            file,
            offset,
        }
    }

    pub(super) fn is_whole(&self) -> bool {
        self.depth == 0
    }
}

pub(super) struct EntryTable {
    /// The scanned entries by file and offset, then those that were stored too recently for the scan.
    pub(super) rows: Vec<Row>,
    /// An open-addressed table of each row with 32 bits of its hash. A lookup has one cache miss before the row,
    /// whereas a table with separate control bytes has two.
    slots: Vec<(u32, u32)>,
    hasher: RandomState,
}

impl EntryTable {
    pub(super) fn scan_store(reader: &ObjectReader<'_>, output: &mut PackOutput<'_>) -> Result<Self> {
        let scanner = reader.source.get_scanner().expect("the caller requires a source with a scanner");
        // Objects can arrive during the scan, and a reallocation would double the peak memory.
        let capacity = scanner.count_entries()? as usize * 9 / 8;
        reader.charge_bytes(BYTES_PER_ROW * capacity)?;
        let (mut rows, mut base_oids) = (Vec::with_capacity(capacity), Vec::new());
        let mut keepalive_result = Ok(());
        scanner.scan_entries(&mut |entry| {
            rows.push(Row::from_entry(&entry, entry.header.delta.map_or(NO_ROW, |_| base_oids.len() as u32)));
            base_oids.extend(entry.header.delta.map(|delta| delta.base));
            if keepalive_result.is_ok() {
                keepalive_result = output.keep_alive();
            }
        })?;
        keepalive_result?;
        rows.sort_unstable_by_key(|row| (row.file, row.offset));
        let mut table = Self { rows, slots: Vec::new(), hasher: RandomState::default() };
        table.rebuild_slots();
        for index in 0..table.rows.len() {
            if let Some(base_oid) = base_oids.get(table.rows[index].base as usize) {
                table.rows[index].base = table.find_row(base_oid).unwrap_or(NO_ROW);
            }
        }
        Ok(table)
    }

    fn rebuild_slots(&mut self) {
        self.slots = vec![(0, NO_ROW); 3 * self.rows.len() / 2 + 2];
        (0..self.rows.len() as u32).for_each(|row| self.index_row(row));
    }

    /// Returns the tag of `oid`, and the index of the slot that has it or of the empty one that ends its search.
    fn find_slot(&self, oid: &ObjectId) -> (u32, usize) {
        let hash = self.hasher.hash_one(oid.as_bytes().first_chunk().copied().map_or(0, u128::from_le_bytes));
        let (tag, mut index) = (hash as u32, (((hash >> 32) * self.slots.len() as u64) >> 32) as usize);
        loop {
            let (slot_tag, row) = self.slots[index];
            if row == NO_ROW || slot_tag == tag && self.get_row(row).oid == *oid {
                return (tag, index);
            }
            index = if index + 1 == self.slots.len() { 0 } else { index + 1 };
        }
    }

    fn index_row(&mut self, row: u32) {
        let (tag, index) = self.find_slot(&self.get_row(row).oid);
        self.slots[index] = (tag, row);
    }

    pub(super) fn get_row(&self, row: u32) -> &Row {
        &self.rows[row as usize]
    }

    pub(super) fn find_row(&self, oid: &ObjectId) -> Option<u32> {
        Some(self.slots[self.find_slot(oid).1].1).filter(|row| *row != NO_ROW)
    }

    /// Returns the row of a stored object, and adds one if the scan missed it.
    pub(super) fn load_row(&mut self, reader: &ObjectReader<'_>, oid: &ObjectId) -> Result<u32> {
        if let Some(row) = self.find_row(oid) {
            return Ok(row);
        }
        let (entry, row) = (reader.get_entry(oid)?, self.rows.len() as u32);
        let base = entry.header.delta.and_then(|delta| self.find_row(&delta.base));
        self.rows.push(Row::from_entry(&entry, base.unwrap_or(NO_ROW)));
        if 4 * self.rows.len() > 3 * self.slots.len() {
            self.rebuild_slots()
        } else {
            self.index_row(row)
        }
        Ok(row)
    }
}
