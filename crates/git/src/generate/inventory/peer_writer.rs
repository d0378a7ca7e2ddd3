//! Writes the marked rows as the entries of a peer pack, in storage order and each base before its deltas.

use super::Inventory;
use super::table::NO_ROW;
use super::window::ReadWindow;
use crate::generate::entries::load_whole_entry;
use crate::generate::writer::PackOutput;
use crate::{Delta, EntryHeader, Result};

impl Inventory<'_> {
    pub(in crate::generate) fn write_peer_entries(&self, output: &mut PackOutput<'_>) -> Result<()> {
        let (table, is_marked) = (&self.table, &self.reachability.is_marked);
        let (mut window, mut chain) = (ReadWindow::new(self.reader.source), Vec::new());
        let (mut is_visited, mut depths) = (vec![false; is_marked.len()], vec![None; is_marked.len()]);
        for mut row in 0..is_marked.len() as u32 {
            while row != NO_ROW
                && is_marked[row as usize]
                && !std::mem::replace(&mut is_visited[row as usize], true)
            {
                chain.push(row);
                row = table.get_row(row).base;
            }
            while let Some(row) = chain.pop() {
                depths[row as usize] = Some(self.write_peer_entry(row, &depths, &mut window, output)?);
            }
        }
        Ok(())
    }

    /// Returns the delta depth of the written entry. `depths` has those of the earlier ones.
    fn write_peer_entry(
        &self,
        row: u32,
        depths: &[Option<u16>],
        window: &mut ReadWindow<'_>,
        output: &mut PackOutput<'_>,
    ) -> Result<u16> {
        let stored = self.table.get_row(row);
        let delta = depths.get(stored.base as usize).copied().flatten().map(|base_depth| Delta {
            base: self.table.get_row(stored.base).oid,
            size: stored.inflated_size.into(),
            depth: base_depth.saturating_add(1),
        });
        let depth = delta.map_or(0, |delta| delta.depth);
        if (stored.is_whole() || delta.is_some())
            && let Some(stream) = window.read_stream(stored)
        {
            let (size, compressed_size) = (stored.size.into(), stream.len() as u64);
            let header = EntryHeader { kind: stored.kind, size, delta, compressed_size, crc32: stored.crc32 };
            output.write_peer_header(&stored.oid, &header);
            return output.write_bytes(stream).map(|()| depth);
        }
        // The entry is large, has moved since the scan, or has a base that is not in the pack.
        let entry = self.reader.get_entry(&stored.oid)?;
        let delta = entry.header.delta.zip(delta).filter(|(current, scanned)| current.base == scanned.base);
        let header =
            EntryHeader { delta: delta.map(|(current, _)| Delta { depth, ..current }), ..entry.header };
        if entry.header.delta.is_some() && header.delta.is_none() {
            let whole = load_whole_entry(&self.reader, &stored.oid)?;
            output.write_peer_header(&stored.oid, &whole.header);
            output.write_bytes(whole.stream.as_deref().expect("an encoded entry has a stream"))?;
        } else {
            let mut stream = self.reader.open_stream(&entry)?;
            output.write_peer_header(&stored.oid, &header);
            output.copy_stream(&mut stream)?;
        }
        Ok(header.delta.map_or(0, |delta| delta.depth))
    }
}
