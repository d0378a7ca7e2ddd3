//! Limits the total nesting of trees, across pushes. See `journal/clonability.md`.
//!
//! The height of a tree is the length of its longest path of subtree links. No stored tree is higher than
//! `max_tree_depth`, so one that lies `n` levels below another is at most `max_tree_depth - n` high. A delta is no
//! higher than its base and the subtrees that it adds. These bounds accept an ordinary push without a read.
//! Where they do not suffice, as for a directory that moves deeper, the trees are read for their exact heights.
//! Version 0.1.0 stored higher trees, which [`crate::Auditor::check_added_objects`] keeps unreachable.

use std::ops::Range;

use refquorum_types::ObjectId;

use crate::error::check_limit;
use crate::memory::PeakSize;
use crate::object::visit_links;
use crate::{BYTES_PER_OID, ObjectKind, ObjectReader, OidMap, Result};

/// Further trees are read again, because the number of links is not bounded by the object count.
const MIN_RECORDED_LINK_COUNT: usize = 1 << 17;
const RECORDED_LINKS_PER_TREE: usize = 4;
/// Further stored trees are read for their heights.
const MAX_STORED_PARENT_COUNT: usize = 1 << 18;
/// A stored tree at a greater depth is read for its height.
const MAX_ANCESTOR_COUNT: u32 = 64;

struct NewTree {
    /// The indexes in `TreeGraph::links` of the delta base, if `has_base`, and of the added subtrees.
    links: Range<u32>,
    has_base: bool,
}

#[derive(Clone, Copy)]
struct Height {
    value: u32,
    /// Otherwise `value` is an upper bound.
    is_exact: bool,
}

/// A tree whose height is being computed.
struct Frame {
    oid: ObjectId,
    /// The number of subtree links from the root of the traversal.
    depth: u32,
    height: Height,
    /// The remaining subtrees with the distance 1, and the delta base with the distance 0.
    pending: Vec<(ObjectId, u8)>,
}

#[derive(Default)]
pub(crate) struct TreeGraph {
    /// The trees of a pack that no traversal has reached yet.
    new_trees: OidMap<NewTree>,
    links: Vec<ObjectId>,
    /// For a stored tree, another one that lists it.
    stored_parents: OidMap<ObjectId>,
    heights: OidMap<Height>,
    peak_size: PeakSize,
}

impl TreeGraph {
    /// `stack_link_count` is the capacity of the `pending` lists of a traversal.
    pub(super) fn charge_growth(&self, reader: &ObjectReader<'_>, stack_link_count: usize) -> Result<()> {
        let oid_count = self.new_trees.capacity() / 2 + self.stored_parents.len() + self.heights.len();
        let link_size = size_of::<(ObjectId, u8)>() * (self.links.capacity() + stack_link_count);
        reader.charge_bytes(self.peak_size.record_size(BYTES_PER_OID * oid_count + link_size))
    }

    /// `added_subtrees` are those that the delta `base` lacks, or all of a whole tree.
    pub(crate) fn add_new_tree(
        &mut self,
        oid: ObjectId,
        base: Option<ObjectId>,
        added_subtrees: impl Iterator<Item = ObjectId>,
    ) {
        let start = self.links.len();
        self.links.extend(base.into_iter().chain(added_subtrees));
        let max_link_count = MIN_RECORDED_LINK_COUNT + RECORDED_LINKS_PER_TREE * self.new_trees.len();
        if self.links.len() > max_link_count.min(u32::MAX as usize) || self.new_trees.contains_key(&oid) {
            return self.links.truncate(start);
        }
        let links = start as u32..self.links.len() as u32;
        self.new_trees.insert(oid, NewTree { links, has_base: base.is_some() });
    }

    pub(crate) fn add_stored_link(&mut self, parent: ObjectId, subtree: ObjectId) {
        if self.stored_parents.len() < MAX_STORED_PARENT_COUNT {
            self.stored_parents.insert(subtree, parent);
        }
    }

    /// Fails if `root` is higher than `max_depth`. `add_stored_links` is called before a tree is read.
    pub(crate) fn check_depth(
        &mut self,
        reader: &ObjectReader<'_>,
        root: ObjectId,
        max_depth: u32,
        add_stored_links: &mut dyn FnMut(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let (mut stack, mut stack_link_count) = (Vec::<Frame>::new(), 0);
        let (mut oid, mut depth, mut needs_exact) = (root, 0, false);
        loop {
            let find_height = |graph: &Self| graph.find_height(&oid, depth, max_depth, needs_exact);
            let mut height = find_height(self);
            if height.is_none() {
                let mut pending = self.take_recorded_links(&oid).filter(|_| !needs_exact);
                let is_exact = pending.is_none();
                if is_exact {
                    add_stored_links(self)?;
                    height = find_height(self);
                    pending = height.is_none().then(|| read_subtrees(reader, &oid)).transpose()?;
                }
                stack_link_count += pending.as_ref().map_or(0, Vec::capacity);
                self.charge_growth(reader, stack_link_count)?;
                let height = Height { value: 0, is_exact };
                stack.extend(pending.map(|pending| Frame { oid, depth, height, pending }));
            }
            let mut total_depth = depth + height.unwrap_or(0);
            if total_depth > max_depth {
                // The path may pass through a subtree that a delta has removed from its base.
                if stack.iter().all(|frame| frame.height.is_exact) {
                    return check_limit("max_tree_depth", max_depth.into(), total_depth.into());
                }
                stack.clear();
                (oid, depth, needs_exact, stack_link_count) = (root, 0, true, 0);
                continue;
            }
            (oid, depth, needs_exact) = loop {
                let Some(frame) = stack.last_mut() else { return Ok(()) };
                frame.height.value = frame.height.value.max(total_depth - frame.depth);
                if let Some((oid, distance)) = frame.pending.pop() {
                    break (oid, frame.depth + u32::from(distance), frame.height.is_exact);
                }
                total_depth = frame.depth + frame.height.value;
                self.heights.insert(frame.oid, frame.height);
                stack_link_count -= frame.pending.capacity();
                stack.pop();
            };
        }
    }

    /// Returns the exact height of `oid`, or unless `needs_exact` a bound with which it fits at `depth`.
    fn find_height(&self, oid: &ObjectId, depth: u32, max_depth: u32, needs_exact: bool) -> Option<u32> {
        let bound = match self.heights.get(oid) {
            Some(height) if height.is_exact => return Some(height.value),
            _ if needs_exact => return None,
            Some(height) if height.value < max_depth => height.value,
            known_height => {
                let get_parent = |oid| self.stored_parents.get(oid);
                let ancestors = std::iter::successors(get_parent(oid), |oid| get_parent(oid));
                let ancestor_count =
                    ancestors.take(max_depth.min(MAX_ANCESTOR_COUNT) as usize).count() as u32;
                (known_height.is_some() || ancestor_count > 0).then_some(max_depth - ancestor_count)?
            }
        };
        (depth + bound <= max_depth).then_some(bound)
    }

    /// Records that `oid` is stored, and so at most `max_depth` high.
    pub(crate) fn add_stored_tree(&mut self, oid: ObjectId, max_depth: u32) {
        self.heights.insert(oid, Height { value: max_depth, is_exact: false });
    }

    /// A tree that is reached again, also in a cycle of delta bases and subtrees, has no recorded links.
    fn take_recorded_links(&mut self, oid: &ObjectId) -> Option<Vec<(ObjectId, u8)>> {
        let NewTree { links, has_base } = self.new_trees.remove(oid)?;
        let links = self.links[links.start as usize..links.end as usize].iter().enumerate();
        Some(links.map(|(index, oid)| (*oid, u8::from(index > 0 || !has_base))).collect())
    }
}

fn read_subtrees(reader: &ObjectReader<'_>, oid: &ObjectId) -> Result<Vec<(ObjectId, u8)>> {
    let (data, mut subtrees) = (reader.load_data(oid, ObjectKind::Tree)?, Vec::new());
    visit_links(reader.get_object_format(), ObjectKind::Tree, &data, |link, kind| {
        subtrees.extend((kind == ObjectKind::Tree).then_some((link, 1)));
    })
    .map_err(|error| error.attach_object(oid, ObjectKind::Tree))?;
    subtrees.sort_unstable();
    subtrees.dedup();
    subtrees.shrink_to_fit();
    Ok(subtrees)
}
