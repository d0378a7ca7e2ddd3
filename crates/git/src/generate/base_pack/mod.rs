//! Sends the closure of a tree as a copy of a base pack, which has the closure of a similar one, without the objects
//! that it lacks and with those that it adds. A new base pack is written the same way. See `journal/clone-base-packs.md`.

mod cache;
mod difference;
mod file;

use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

pub(crate) use cache::BasePackCache;
pub use cache::BasePackOptions;
pub(crate) use difference::Difference;
use difference::KINDS;
use file::{BasePack, BasePackWriter, Contents, Row};
use refquorum_types::{ObjectId, RepositoryId};

use super::writer::{PackOutput, write_whole_entry};
use super::{Holder, PackPrefix};
use crate::{ObjectKind, ObjectReader, Result};

type KeepAlive<'a> = &'a mut dyn FnMut() -> Result<()>;

/// The objects that a tree reaches, itself included.
pub(super) struct TreeClosure<'a> {
    reader: ObjectReader<'a>,
    tree: ObjectId,
    base: Option<Arc<BasePack>>,
    difference: Arc<Difference>,
    /// The trees, or the trees and the blobs.
    kinds: &'static [ObjectKind],
}

impl TreeClosure<'_> {
    fn copy_retained_entries(
        &self,
        range_index: usize,
        consume_chunk: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let Some(base) = &self.base else { return Ok(()) };
        base.copy_ranges(self.difference.iterate_retained_ranges(base, range_index), consume_chunk)
    }

    fn write_base_pack(
        &self,
        repository: RepositoryId,
        file: impl Write,
        keep_alive: KeepAlive<'_>,
    ) -> Result<()> {
        let (difference, mut writer) = (&*self.difference, BasePackWriter::new(file));
        self.reader.charge_bytes(size_of::<Row>() * difference.count_added_objects())?;
        let mut output = PackOutput::new(None, &mut writer);
        // Each moved range of the base is given by its old and its new start.
        let (mut added_rows, mut moves, mut ranges) = (Vec::new(), Vec::new(), [0..0, 0..0]);
        for (range_index, range) in ranges.iter_mut().enumerate() {
            range.start = output.get_offset();
            let mut new_start = range.start;
            for retained in
                self.base.iter().flat_map(|base| difference.iterate_retained_ranges(base, range_index))
            {
                moves.push((retained.start, new_start));
                new_start += retained.end - retained.start;
            }
            self.copy_retained_entries(range_index, |chunk| {
                output.write_bytes(chunk).and_then(|()| keep_alive())
            })?;
            for index in &difference.added[range_index] {
                let ((oid, link_count), start) =
                    (difference.link_counts[*index as usize], output.get_offset());
                write_whole_entry(&self.reader, &oid, &mut output)?;
                added_rows.push(Row { oid, link_count, bytes: start..output.get_offset() });
                keep_alive()?;
            }
            range.end = output.get_offset();
        }
        output.finish_pack()?;

        let update_row = |Row { oid, link_count, bytes: Range { start, end } }| {
            let link_count = difference.find_link_count(&oid).unwrap_or(link_count);
            let (old_start, new_start) =
                moves[moves.partition_point(|(old_start, _)| *old_start <= start) - 1];
            let bytes = start - old_start + new_start..end - old_start + new_start;
            (link_count > 0).then_some(Row { oid, link_count, bytes })
        };
        let base_rows = self.base.iter().flat_map(|base| base.iterate_rows());
        added_rows.sort_unstable_by_key(|row| row.oid);
        let rows = merge_rows(base_rows.filter_map(|row| row.map(update_row).transpose()), added_rows);
        let object_counts = difference.count_objects(self.base.as_deref());
        Ok(writer.finish_file(Contents { repository, tree: self.tree, object_counts, ranges }, rows)?)
    }
}

fn merge_rows(
    left: impl Iterator<Item = io::Result<Row>>,
    right: Vec<Row>,
) -> impl Iterator<Item = io::Result<Row>> {
    let (mut left, mut right) = (left.peekable(), right.into_iter().peekable());
    std::iter::from_fn(move || {
        let is_first =
            |row: &Row| left.peek().is_none_or(|other| other.as_ref().is_ok_and(|other| row.oid < other.oid));
        right.next_if(is_first).map(Ok).or_else(|| left.next())
    })
}

impl PackPrefix for TreeClosure<'_> {
    fn count_objects(&self) -> usize {
        self.difference.count_objects(self.base.as_deref())[..self.kinds.len()].iter().sum()
    }

    fn count_copied_bytes(&self) -> u64 {
        let Some(base) = &self.base else { return 0 };
        let ranges =
            (0..self.kinds.len()).flat_map(|index| self.difference.iterate_retained_ranges(base, index));
        ranges.map(|bytes| bytes.end - bytes.start).sum()
    }

    fn find_object(&self, oid: &ObjectId) -> Result<Option<Holder>> {
        let is_in_closure = match (self.difference.find_link_count(oid), &self.base) {
            (None, Some(base)) => base.find_row(oid)?.is_some(),
            (link_count, _) => link_count > Some(0),
        };
        let is_sent = is_in_closure
            && (self.kinds == KINDS || self.kinds.contains(&self.reader.get_entry(oid)?.header.kind));
        Ok(is_sent.then_some(Holder::Pack))
    }

    fn copy_entries(&self, output: &mut PackOutput<'_>) -> Result<()> {
        (0..self.kinds.len()).try_for_each(|range_index| {
            self.copy_retained_entries(range_index, |chunk| output.write_bytes(chunk))?;
            self.difference.added[range_index].iter().try_for_each(|index| {
                write_whole_entry(&self.reader, &self.difference.link_counts[*index as usize].0, output)
            })
        })
    }
}
