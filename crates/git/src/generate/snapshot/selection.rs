//! Copies the entries of one request from a snapshot.

use std::sync::Arc;

use foldhash::HashMap;
use refquorum_types::ObjectId;

use super::file::{MAX_ROWS_PER_READ, READ_SIZE, Snapshot};
use super::index::{Row, RowSet};
use super::shortage::retry_on_shortage;
use crate::generate::PackPrefix;
use crate::generate::entries::load_whole_entry;
use crate::generate::writer::PackOutput;
use crate::pack::{EntryType, read_entry_header};
use crate::{ObjectReader, Result};

/// The memory of the pack offset of one delta base.
const BYTES_PER_BASE: usize = 40;

pub(super) struct Selection<'a> {
    pub(super) reader: ObjectReader<'a>,
    pub(super) snapshot: Arc<Snapshot>,
    pub(super) rows: RowSet,
    row_count: usize,
    /// The selected rows that are the base of a selected delta.
    base_rows: RowSet,
    /// The number of selected deltas whose base is not selected. Each is read from the object store.
    pub(super) unusable_delta_count: usize,
}

impl<'a> Selection<'a> {
    /// Selects the rows that `roots` reach, whose objects the caller has pinned.
    pub(super) fn from_roots(
        reader: &ObjectReader<'a>,
        snapshot: Arc<Snapshot>,
        roots: &[u32],
    ) -> Result<Self> {
        let index = snapshot.index.read();
        let (rows, mut base_rows) = (index.mark_reachable(roots, false), index.create_row_set());
        let (mut row_count, mut base_count, mut unusable_delta_count, mut buffer_size) = (0, 0, 0, READ_SIZE);
        for row in rows.iterate_rows().map(|row_index| index.get_row(row_index)) {
            row_count += 1;
            buffer_size = buffer_size.max(row.extent.length as usize);
            match row.get_base() {
                Some(base) if rows.has_row(base) => base_count += usize::from(base_rows.insert_row(base)),
                Some(_) => unusable_delta_count += 1,
                None => {}
            }
        }
        drop(index);
        let table_size = 2 * rows.get_size_bytes() + BYTES_PER_BASE * base_count;
        reader.charge_bytes(buffer_size + MAX_ROWS_PER_READ * size_of::<(u32, Row)>() + table_size)?;
        Ok(Self { reader: *reader, snapshot, rows, row_count, base_rows, unusable_delta_count })
    }

    pub(super) fn is_selected(&self, oid: &ObjectId) -> bool {
        self.snapshot.find_row(oid).is_some_and(|row_index| self.rows.has_row(row_index))
    }

    fn write_from_store(&self, oid: &ObjectId, output: &mut PackOutput<'_>) -> Result<()> {
        // The next clone needs the same objects, unless this snapshot is being replaced.
        let reader = ObjectReader { caches_entries: !self.snapshot.is_retired(), ..self.reader };
        let entry = reader.get_entry(oid)?;
        output.write_entry_header(EntryType::Whole(entry.header.kind), entry.header.size);
        if entry.header.delta.is_some() {
            let whole_entry = retry_on_shortage(&reader, output, |_| load_whole_entry(&reader, oid))?;
            output.write_bytes(whole_entry.stream.as_ref().expect("an encoded whole entry has a stream"))
        } else if entry.header.compressed_size <= READ_SIZE as u64 {
            output.write_bytes(&reader.read_stream(&entry)?)
        } else {
            output.copy_stream(&mut reader.open_stream(&entry)?)
        }
    }
}

impl PackPrefix for Selection<'_> {
    fn count_objects(&self) -> usize {
        self.row_count
    }

    fn has_object(&self, oid: &ObjectId) -> Result<bool> {
        Ok(self.is_selected(oid))
    }

    fn copy_entries(&self, output: &mut PackOutput<'_>) -> Result<()> {
        let mut base_offsets = HashMap::default();
        self.snapshot.visit_entries(&self.rows, |row_index, row, entry| {
            let offset = output.get_offset();
            if self.base_rows.has_row(row_index) {
                base_offsets.insert(row_index, offset);
            }
            match (entry, row.get_base().map(|base| base_offsets.get(&base))) {
                (Some(entry), None) => output.write_bytes(entry),
                (Some(mut entry), Some(Some(base_offset))) => {
                    let (_, size) = read_entry_header(&mut entry, self.reader.get_object_format())?;
                    output
                        .write_entry_header(EntryType::OffsetDelta { distance: offset - base_offset }, size);
                    output.write_bytes(entry)
                }
                (None, _) | (_, Some(None)) => self.write_from_store(&row.oid, output),
            }
        })
    }
}
