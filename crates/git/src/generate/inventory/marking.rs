//! Marks the rows that roots reach.
//!
//! A delta family is a whole entry and the deltas that derive from it. When a marked object needs its links,
//! its whole family is resolved depth first, and a tree records only the links that its base lacks. Those
//! are all it needs if its base is marked as well. Otherwise it is read again for the others.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use refquorum_types::ObjectId;

use super::table::{EntryTable, NO_ROW};
use super::window::ReadWindow;
use crate::delta::apply_delta;
use crate::generate::writer::PackOutput;
use crate::object::{TreeDiff, visit_links};
use crate::zlib::inflate_bytes;
use crate::{ObjectKind, ObjectReader, Result};

/// Memory for the bases that wait for more deltas. Further members of the family are read one by one.
const MAX_WAITING_BASE_SIZE: usize = 32 << 20;
/// Bounds the recorded links in the same way.
const MAX_LINKS_PER_ROW: usize = 16;

pub(super) struct Reachability {
    pub(super) is_marked: Vec<bool>,
    /// For a whole entry, the row of another version of the same path.
    pub(super) similar_rows: foldhash::HashMap<u32, u32>,
}

const UNRESOLVED: u32 = u32::MAX;
/// The family has been resolved without this row.
const UNAVAILABLE: u32 = u32::MAX - 1;

/// The position of a row in its delta family.
#[derive(Clone, Copy)]
struct Node {
    first_delta: u32,
    next_sibling: u32,
    /// `UNRESOLVED`, `UNAVAILABLE`, or the index in `link_targets` of the link count, which the targets follow.
    links: u32,
}

struct ResolvedObject {
    data: Vec<u8>,
    /// See [`TreeDiff::track_boundaries`].
    entry_boundaries: Vec<u32>,
}

pub(super) struct Marker<'a, 'b> {
    reader: ObjectReader<'a>,
    table: &'a mut EntryTable,
    output: &'a mut PackOutput<'b>,
    window: ReadWindow<'a>,
    result: Reachability,
    /// One per scanned row.
    nodes: Vec<Node>,
    link_targets: Vec<u32>,
    /// Marked rows whose links are not marked yet: commits first, then in storage order.
    pending: BinaryHeap<Reverse<(bool, u32)>>,
}

impl<'a, 'b> Marker<'a, 'b> {
    pub(super) fn new(
        reader: ObjectReader<'a>,
        table: &'a mut EntryTable,
        output: &'a mut PackOutput<'b>,
    ) -> Self {
        let node = Node { first_delta: NO_ROW, next_sibling: NO_ROW, links: UNRESOLVED };
        let mut nodes = vec![node; table.rows.len()];
        let row_count = nodes.len();
        for (index, row) in table.rows.iter().enumerate().rev() {
            if row.kind != ObjectKind::Blob && (row.base as usize) < row_count {
                nodes[index].next_sibling =
                    std::mem::replace(&mut nodes[row.base as usize].first_delta, index as u32);
            }
        }
        let result = Reachability { is_marked: vec![false; row_count], similar_rows: Default::default() };
        let (window, link_targets, pending) = (ReadWindow::new(reader.source), Vec::new(), BinaryHeap::new());
        Self { reader, table, output, window, result, nodes, link_targets, pending }
    }

    pub(super) fn mark_closure(mut self, roots: &[u32]) -> Result<Reachability> {
        roots.iter().for_each(|row| self.mark_row(*row));
        let (mut partial_trees, mut commits) = (Vec::new(), Vec::new());
        loop {
            while let Some(Reverse((_, row))) = self.pending.pop() {
                self.output.keep_alive()?;
                let Some(links) = self.load_links(row)? else {
                    self.mark_all_links(row)?;
                    continue;
                };
                links.clone().for_each(|index| self.mark_row(self.link_targets[index]));
                match self.table.get_row(row) {
                    stored if stored.kind == ObjectKind::Commit && links.len() > 1 => {
                        commits.push(links.start)
                    }
                    stored if stored.kind == ObjectKind::Tree && !stored.is_whole() => {
                        partial_trees.push(row)
                    }
                    _ => {}
                }
            }
            let is_base_marked = |row: &u32| self.result.is_marked[self.table.get_row(*row).base as usize];
            let Some(row) = std::iter::from_fn(|| partial_trees.pop()).find(|row| !is_base_marked(row))
            else {
                break;
            };
            self.mark_all_links(row)?;
        }
        for start in commits {
            let (tree, parent) = (self.link_targets[start], self.link_targets[start + 1]);
            if let Some(links) = self.get_links(parent) {
                self.record_similar_row(tree, self.link_targets[links.start]);
            }
        }
        Ok(self.result)
    }

    fn mark_row(&mut self, row: u32) {
        if self.result.is_marked.len() < self.table.rows.len() {
            self.result.is_marked.resize(self.table.rows.len(), false);
        }
        if !std::mem::replace(&mut self.result.is_marked[row as usize], true) {
            let kind = self.table.get_row(row).kind;
            self.pending
                .extend((kind != ObjectKind::Blob).then_some(Reverse((kind == ObjectKind::Tree, row))));
        }
    }

    fn record_similar_row(&mut self, row: u32, similar_row: u32) {
        if self.table.get_row(row).is_whole() {
            self.result.similar_rows.entry(row).or_insert(similar_row);
        }
    }

    fn mark_all_links(&mut self, row: u32) -> Result<()> {
        let (oid, kind) = (self.table.get_row(row).oid, self.table.get_row(row).kind);
        let (data, mut targets) = (self.reader.load_data(&oid, kind)?, Vec::new());
        visit_links(self.reader.get_object_format(), kind, &data, |target, _| targets.push(target))
            .map_err(|error| error.attach_object(&oid, kind))?;
        for target in targets {
            let target_row = self.table.load_row(&self.reader, &target)?;
            self.mark_row(target_row);
        }
        self.output.keep_alive()
    }

    /// Returns the recorded links of `row` as a range of `link_targets`.
    fn load_links(&mut self, row: u32) -> Result<Option<Range<usize>>> {
        if matches!(self.nodes.get(row as usize), Some(Node { links: UNRESOLVED, .. })) {
            // The walk ends even if entries that were scanned at different times form a cycle.
            let mut root = row;
            while let Some(node @ Node { links: UNRESOLVED, .. }) = self.nodes.get_mut(root as usize) {
                node.links = UNAVAILABLE;
                if self.table.get_row(root).is_whole() {
                    self.resolve_family(root)?;
                }
                root = self.table.get_row(root).base;
            }
        }
        Ok(self.get_links(row))
    }

    fn get_links(&self, row: u32) -> Option<Range<usize>> {
        let index = self.nodes.get(row as usize)?.links as usize;
        self.link_targets.get(index).map(|count| index + 1..index + 1 + *count as usize)
    }

    /// Skips what it cannot read, because the collector may be removing the unreachable members.
    fn resolve_family(&mut self, root: u32) -> Result<()> {
        // Each base with its next delta.
        let mut bases: Vec<(ResolvedObject, u32)> = Vec::new();
        let (mut waiting_size, mut row) = (0, root);
        loop {
            self.output.keep_alive()?;
            self.reader.charge_object(u64::from(self.table.get_row(row).size) + waiting_size as u64 / 4)?;
            let object = self.resolve_row(row, bases.last().map(|(base, _)| base));
            let Node { first_delta, next_sibling, .. } = self.nodes[row as usize];
            if let Some((_, next_delta)) = bases.last_mut() {
                *next_delta = next_sibling;
            }
            if let Some((base, _)) = bases.pop_if(|(_, next_delta)| *next_delta == NO_ROW) {
                waiting_size -= base.data.len();
            }
            if let Some(object) =
                object.filter(|_| first_delta != NO_ROW && waiting_size < MAX_WAITING_BASE_SIZE)
            {
                waiting_size += object.data.len();
                bases.push((object, first_delta));
            }
            let Some((_, next_delta)) = bases.last() else { return Ok(()) };
            row = *next_delta;
        }
    }

    /// Returns the content of `row`, and records its links.
    fn resolve_row(&mut self, row: u32, base: Option<&ResolvedObject>) -> Option<ResolvedObject> {
        let stored = self.table.get_row(row);
        let (kind, start) = (stored.kind, self.link_targets.len());
        let (mut data, _) = inflate_bytes(self.window.read_stream(stored)?, stored.inflated_size.into())?;
        if let Some(base) = base {
            data = apply_delta(&base.data, &data).ok()?;
        }
        let base =
            base.unwrap_or(const { &ResolvedObject { data: Vec::new(), entry_boundaries: Vec::new() } });
        let entry_boundaries = Vec::with_capacity(base.entry_boundaries.len() * 9 / 8);
        let mut object = ResolvedObject { data, entry_boundaries };
        let is_within_limit = start < (MAX_LINKS_PER_ROW * self.nodes.len()).min(i32::MAX as usize);
        self.link_targets.push(0);
        if is_within_limit && self.record_links(kind, &mut object, base).is_some() {
            self.link_targets[start] = (self.link_targets.len() - start - 1) as u32;
            self.nodes[row as usize].links = start as u32;
        } else {
            self.link_targets.truncate(start);
        }
        Some(object)
    }

    /// Fails if a target has no scanned row. A commit links to its tree first, and then to its parents.
    fn record_links(
        &mut self,
        kind: ObjectKind,
        object: &mut ResolvedObject,
        base: &ResolvedObject,
    ) -> Option<()> {
        let ResolvedObject { data, entry_boundaries } = object;
        let (format, row_count) = (self.reader.get_object_format(), self.nodes.len());
        let find_row = |table: &EntryTable, oid: &ObjectId| {
            table.find_row(oid).filter(|row| (*row as usize) < row_count)
        };
        if kind != ObjectKind::Tree {
            let start = self.link_targets.len();
            let add_link = |oid, _| self.link_targets.push(find_row(self.table, &oid).unwrap_or(NO_ROW));
            visit_links(format, kind, data, add_link).ok()?;
            return (!self.link_targets[start..].contains(&NO_ROW)).then_some(());
        }
        for change in
            TreeDiff::new(format, &base.data, data).track_boundaries(&base.entry_boundaries, entry_boundaries)
        {
            let change = change.ok()?;
            let Some(entry) = change.new.filter(|entry| entry.mode.get_link_kind().is_some()) else {
                continue;
            };
            let target = find_row(self.table, &entry.oid)?;
            if !self.result.is_marked[target as usize] {
                self.link_targets.push(target);
            }
            if let Some(old) = change.old.filter(|_| self.table.get_row(target).is_whole())
                && let Some(old_row) = self.table.find_row(&old.oid)
            {
                self.record_similar_row(target, old_row);
            }
        }
        Some(())
    }
}
