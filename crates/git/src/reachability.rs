//! Marks the objects that roots reach, for garbage collection.

use bytes::Bytes;
use refquorum_types::ObjectId;

use crate::object::{TreeDiff, visit_links};
use crate::{ObjectKind, ObjectReader, OidSet, Result};

/// Stores the marks of a [`ReachableSet`].
pub trait MarkSet {
    /// Returns whether `oid` was unmarked.
    fn insert_mark(&mut self, oid: ObjectId) -> bool;

    fn contains_mark(&self, oid: &ObjectId) -> bool;
}

impl MarkSet for OidSet {
    fn insert_mark(&mut self, oid: ObjectId) -> bool {
        self.insert(oid)
    }

    fn contains_mark(&self, oid: &ObjectId) -> bool {
        self.contains(oid)
    }
}

/// The objects reachable through links (not delta bases) from the roots added so far.
pub struct ReachableSet<M = OidSet> {
    marks: M,
    /// Marked objects whose links are not marked yet. They remain after an error, for the next call.
    pending: Vec<(ObjectId, ObjectKind)>,
    /// Expanded trees. All their links are marked, so only the differences from one need a set lookup.
    recent_trees: RecentTrees,
}

const RECENT_TREE_COUNT: usize = 1024;
const MAX_RECENT_TREE_SIZE: usize = 32 << 10;

/// Trees by a hash of their first bytes, which tends to be equal between versions of a directory.
#[derive(Default)]
pub(crate) struct RecentTrees(Vec<Bytes>);

impl RecentTrees {
    fn select_slot(data: &[u8]) -> usize {
        let first_name = &data[..memchr::memchr(0, data).unwrap_or(0)];
        xxhash_rust::xxh3::xxh3_64_with_seed(first_name, data.len() as u64 / 512) as usize % RECENT_TREE_COUNT
    }

    /// Returns an inserted tree, or the empty one.
    pub(crate) fn find_similar_tree(&self, data: &[u8]) -> Bytes {
        self.0.get(Self::select_slot(data)).cloned().unwrap_or_default()
    }

    pub(crate) fn keeps_tree(data: &[u8]) -> bool {
        data.len() <= MAX_RECENT_TREE_SIZE
    }

    pub(crate) fn insert_tree(&mut self, data: Bytes) {
        if Self::keeps_tree(&data) {
            let slot = Self::select_slot(&data);
            self.0.resize(RECENT_TREE_COUNT, Bytes::new());
            self.0[slot] = data;
        }
    }
}

impl Default for ReachableSet {
    fn default() -> Self {
        Self::from_marks(OidSet::default())
    }
}

impl ReachableSet {
    pub fn get_object_count(&self) -> usize {
        self.marks.len()
    }
}

impl<M: MarkSet> ReachableSet<M> {
    /// Tracing stops at the objects in `marks`.
    pub fn from_marks(marks: M) -> Self {
        Self { marks, pending: Vec::new(), recent_trees: RecentTrees::default() }
    }

    pub fn get_marks(&self) -> &M {
        &self.marks
    }

    pub fn get_marks_mut(&mut self) -> &mut M {
        &mut self.marks
    }

    /// Marks everything that `roots` reach. A root that is not stored is skipped; a missing link is an error.
    pub fn add_roots(
        &mut self,
        reader: &ObjectReader<'_>,
        roots: impl IntoIterator<Item = ObjectId>,
    ) -> Result<()> {
        self.expand_pending(reader)?;
        for root in roots {
            if !self.marks.contains_mark(&root)
                && let Some(header) = reader.find_header(&root)?
            {
                self.mark_object(root, header.kind);
                self.expand_pending(reader)?;
            }
        }
        Ok(())
    }

    pub fn contains_object(&self, oid: &ObjectId) -> bool {
        self.marks.contains_mark(oid)
    }

    fn mark_object(&mut self, oid: ObjectId, kind: ObjectKind) {
        if self.marks.insert_mark(oid) && kind != ObjectKind::Blob {
            self.pending.push((oid, kind));
        }
    }

    fn expand_pending(&mut self, reader: &ObjectReader<'_>) -> Result<()> {
        while let Some((oid, kind)) = self.pending.pop() {
            self.expand_object(reader, &oid, kind).inspect_err(|_| self.pending.push((oid, kind)))?;
        }
        Ok(())
    }

    fn expand_object(&mut self, reader: &ObjectReader<'_>, oid: &ObjectId, kind: ObjectKind) -> Result<()> {
        let format = reader.get_object_format();
        let data = reader.load_data(oid, kind)?;
        if kind != ObjectKind::Tree {
            let start = self.pending.len();
            let result =
                visit_links(format, kind, &data, |link, link_kind| self.mark_object(link, link_kind));
            // The tree is expanded before the parents, while its delta chain is still cached.
            self.pending[start..].reverse();
            return result.map_err(|error| error.attach_object(oid, kind));
        }
        let similar_tree = self.recent_trees.find_similar_tree(&data);
        for change in TreeDiff::new(format, &similar_tree, &data) {
            if let Some(entry) = change.map_err(|error| error.attach_object(oid, kind))?.new
                && let Some(link_kind) = entry.mode.get_link_kind()
            {
                self.mark_object(entry.oid, link_kind);
            }
        }
        self.recent_trees.insert_tree(data);
        Ok(())
    }
}
