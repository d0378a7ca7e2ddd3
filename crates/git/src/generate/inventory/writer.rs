//! Writes the marked rows in storage order, each base before its deltas.

use foldhash::HashMap;
use gix_zlib::Compression;

use super::Inventory;
use super::table::{NO_ROW, Row};
use super::window::ReadWindow;
use crate::generate::entries::{LoadedEntry, load_new_delta, load_whole_entry};
use crate::generate::writer::{MAX_NEW_DELTA_DEPTH, MIN_DELTA_CANDIDATE_SIZE, PackOutput};
use crate::object::TreeDiff;
use crate::pack::EntryType;
use crate::{ObjectKind, Result};

/// A whole entry can become a delta against a similar row of at most this stored depth. A deeper chain comes
/// from Git's own delta search, which chose to keep the entry whole.
const MAX_SIMILAR_ROW_DEPTH: u16 = 4;
/// The sizes of two versions of a blob that are worth comparing differ by at most this fraction.
const SIZE_DIFFERENCE_DIVISOR: u32 = 4;
const UNVISITED: u64 = u64::MAX;
/// The row is written after its base.
const WAITING: u64 = u64::MAX - 1;

struct RowWriter<'a, 'b> {
    inventory: &'a Inventory<'a>,
    output: &'a mut PackOutput<'b>,
    window: ReadWindow<'a>,
    /// The offset of each written row in the pack, or `UNVISITED` or `WAITING`.
    offsets: Vec<u64>,
    depths: Vec<u16>,
    /// Versions that the comparison of two whole trees has found.
    similar_rows: HashMap<u32, u32>,
    /// For an unreachable base, the last written row that derives from it.
    substitute_bases: HashMap<u32, u32>,
}

pub(super) fn write_inventory(inventory: &Inventory<'_>, output: &mut PackOutput<'_>) -> Result<()> {
    let (table, is_marked) = (&inventory.table, &inventory.reachability.is_marked);
    let mut writer = RowWriter {
        inventory,
        output,
        window: ReadWindow::new(inventory.reader.source),
        offsets: vec![UNVISITED; is_marked.len()],
        depths: vec![0; is_marked.len()],
        similar_rows: HashMap::default(),
        substitute_bases: HashMap::default(),
    };
    let mut chain = Vec::new();
    for mut row in inventory.first_row.into_iter().chain(0..is_marked.len() as u32) {
        while row != NO_ROW && is_marked[row as usize] && writer.offsets[row as usize] == UNVISITED {
            writer.offsets[row as usize] = WAITING;
            chain.push(row);
            row = table.get_row(row).base;
        }
        chain.drain(..).rev().try_for_each(|row| writer.write_row(row))?;
    }
    Ok(())
}

impl<'a> RowWriter<'a, '_> {
    fn get_row(&self, row: u32) -> &'a Row {
        self.inventory.table.get_row(row)
    }

    fn is_written(&self, row: u32) -> bool {
        self.offsets.get(row as usize).is_some_and(|offset| *offset < WAITING)
    }

    fn write_row(&mut self, row: u32) -> Result<()> {
        let stored = self.get_row(row);
        let new_base = match stored.is_whole() {
            true => self.find_similar_row(row)?,
            false if self.is_written(stored.base) => None,
            false => self.find_substitute_base(row),
        };
        if let Some(base) = new_base.filter(|base| self.depths[*base as usize] < MAX_NEW_DELTA_DEPTH)
            && let Some(entry) = load_new_delta(
                &self.inventory.reader,
                &stored.oid,
                stored.size.into(),
                &self.get_row(base).oid,
                Compression::BEST_SPEED,
            )?
        {
            return self.write_loaded_entry(row, &entry, base);
        }
        if stored.is_whole() || self.is_written(stored.base) {
            let entry_type = self.start_entry(row, stored.base);
            if let Some(stream) = self.window.read_stream(stored) {
                self.output.write_entry_header(entry_type, stored.inflated_size.into());
                return self.output.write_bytes(stream);
            }
        }
        self.write_whole_object(row)
    }

    /// Returns a written row against which the whole entry of `row` is likely to have a small delta.
    fn find_similar_row(&mut self, row: u32) -> Result<Option<u32>> {
        let stored = self.get_row(row);
        let known_row = self.inventory.reachability.similar_rows.get(&row).copied();
        let is_usable = |similar_row: &u32| {
            let similar = self.get_row(*similar_row);
            self.is_written(*similar_row)
                && similar.kind == stored.kind
                && similar.depth <= MAX_SIMILAR_ROW_DEPTH
        };
        let found_row = self.similar_rows.get(&row).copied();
        let Some(similar_row) = found_row.into_iter().chain(known_row).find(is_usable) else {
            return Ok(None);
        };
        let similar = self.get_row(similar_row);
        if stored.kind == ObjectKind::Tree {
            self.compare_trees(similar, stored)?;
        }
        let is_candidate = u64::from(stored.compressed_size) >= MIN_DELTA_CANDIDATE_SIZE
            && stored.size.abs_diff(similar.size) <= stored.size / SIZE_DIFFERENCE_DIVISOR;
        Ok(is_candidate.then_some(similar_row))
    }

    fn compare_trees(&mut self, old: &Row, new: &Row) -> Result<()> {
        let Inventory { reader, table, .. } = self.inventory;
        // The cache keeps both trees for their delta.
        let reader = crate::ObjectReader { caches_delta_results: true, ..*reader };
        let (old_data, new_data) =
            (reader.load_data(&old.oid, old.kind)?, reader.load_data(&new.oid, new.kind)?);
        for change in TreeDiff::new(reader.get_object_format(), &old_data, &new_data) {
            let change = change.map_err(|error| error.attach_object(&new.oid, new.kind))?;
            if let Some(new_row) = change.new.and_then(|entry| table.find_row(&entry.oid))
                && table.get_row(new_row).is_whole()
            {
                self.similar_rows
                    .extend(change.old.and_then(|entry| Some((new_row, table.find_row(&entry.oid)?))));
            }
        }
        Ok(())
    }

    /// Returns the nearest written relative of a delta whose base is not in the pack.
    fn find_substitute_base(&mut self, row: u32) -> Option<u32> {
        let mut ancestor = self.get_row(row).base;
        for _ in 0..MAX_NEW_DELTA_DEPTH {
            if ancestor == NO_ROW || self.is_written(ancestor) {
                break;
            } else if let Some(relative) = self.substitute_bases.insert(ancestor, row) {
                return Some(relative).filter(|relative| self.is_written(*relative));
            }
            ancestor = self.get_row(ancestor).base;
        }
        Some(ancestor).filter(|ancestor| self.is_written(*ancestor))
    }

    /// Records that `row` starts at the current offset. `base` is a written row, or `NO_ROW`.
    fn start_entry(&mut self, row: u32, base: u32) -> EntryType {
        let offset = self.output.get_offset();
        self.offsets[row as usize] = offset;
        self.depths[row as usize] = self.depths.get(base as usize).map_or(0, |depth| depth.saturating_add(1));
        match self.offsets.get(base as usize) {
            None => EntryType::Whole(self.get_row(row).kind),
            Some(base_offset) if self.inventory.use_offset_deltas => {
                EntryType::OffsetDelta { distance: offset - base_offset }
            }
            Some(_) => EntryType::RefDelta { base: self.get_row(base).oid },
        }
    }

    fn write_loaded_entry(&mut self, row: u32, entry: &LoadedEntry, base: u32) -> Result<()> {
        let entry_type = self.start_entry(row, base);
        let size = entry.header.delta.map_or(entry.header.size, |delta| delta.size);
        self.output.write_entry_header(entry_type, size);
        self.output.write_bytes(entry.stream.as_deref().expect("an encoded entry has a stream"))
    }

    /// Reads the object at its current location, and streams it if it is stored whole.
    fn write_whole_object(&mut self, row: u32) -> Result<()> {
        let reader = &self.inventory.reader;
        let entry = reader.get_entry(&self.get_row(row).oid)?;
        if entry.header.delta.is_some() {
            return self.write_loaded_entry(row, &*load_whole_entry(reader, &entry.oid)?, NO_ROW);
        }
        let (mut stream, entry_type) = (reader.open_stream(&entry)?, self.start_entry(row, NO_ROW));
        self.output.write_entry_header(entry_type, entry.header.size);
        self.output.copy_stream(&mut stream)
    }
}
