//! Lists the objects of a pack.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use refquorum_types::ObjectId;

use super::changes::{Change, CommitChanges, compute_changes, load_changes};
use super::entries::{LoadedEntry, load_object_size, load_whole_entry};
use super::{CommitGraph, Filter, PackPrefix, PackSpecification, TypedOid, peel_to_commits};
use crate::cache::HeapSize;
use crate::memory::PeakSize;
use crate::object::TreeIterator;
use crate::{BYTES_PER_OID, Error, ObjectKind, ObjectReader, OidMap, OidSet, Result};

/// Number of the receiver's commits that replace the parents of a shallow commit.
const MAX_REFERENCE_COMMIT_COUNT: usize = 2;
/// The memory of a listed object, with its index and its state in the writer.
const BYTES_PER_OBJECT: usize = 2 * size_of::<PackObject>() + BYTES_PER_OID;

pub(super) struct PackObject {
    pub(super) oid: ObjectId,
    /// An earlier version at the same path, which is the best base for a new delta.
    pub(super) previous: Option<ObjectId>,
}

#[derive(Default)]
pub(super) struct ObjectList<'a> {
    /// Entries that precede `objects` in the pack.
    pub(super) base: Option<&'a dyn PackPrefix>,
    pub(super) objects: Vec<PackObject>,
    pub(super) indexes: OidMap<u32>,
    /// Objects outside the pack that the receiver's commits reach.
    pub(super) receiver_oids: OidSet,
    /// Entries of optional tags, which are not pinned and so are read when they are listed.
    pub(super) tag_entries: OidMap<Arc<LoadedEntry>>,
}

impl ObjectList<'_> {
    fn add_object(&mut self, oid: ObjectId, previous: Option<ObjectId>) {
        if let Entry::Vacant(slot) = self.indexes.entry(oid) {
            slot.insert(self.objects.len() as u32);
            self.objects.push(PackObject { oid, previous });
        }
    }

    pub(super) fn is_in_base(&self, oid: &ObjectId) -> Result<bool> {
        self.base.map_or(Ok(false), |base| base.has_object(oid))
    }

    /// Records an object of a parent commit. Parents are listed first, so it is in the pack or at the receiver.
    /// Returns whether it is newly known to be at the receiver.
    fn add_receiver_object(&mut self, oid: ObjectId) -> bool {
        !self.indexes.contains_key(&oid) && self.receiver_oids.insert(oid)
    }
}

struct Lister<'a, 'b> {
    reader: &'a ObjectReader<'a>,
    filter: Filter,
    /// False if the receiver has nothing, or if the depth of an object decides whether it has it.
    tracks_receiver_objects: bool,
    list: ObjectList<'b>,
    /// The smallest depth at which the entries of each tree are listed. It is 0 without a depth limit.
    tree_depths: OidMap<u32>,
    /// The smallest depth comes first, because a tree is listed again at each smaller one, and then the newest tree.
    pending_trees: BinaryHeap<(Reverse<u32>, usize, ObjectId)>,
    peak_size: PeakSize,
    keep_alive: &'a mut dyn FnMut() -> Result<()>,
}

pub(super) fn list_objects<'b>(
    reader: &ObjectReader<'_>,
    specification: &PackSpecification,
    base: Option<&'b dyn PackPrefix>,
    keep_alive: &mut dyn FnMut() -> Result<()>,
) -> Result<ObjectList<'b>> {
    let filter = specification.options.filter;
    let have_commits = peel_to_commits(reader, &specification.haves)?;
    let want_commits = peel_to_commits(reader, &specification.wants)?;
    let mut graph = CommitGraph::new(reader, &specification.shallow_commits);
    let commits = match specification.has_exact_boundary {
        true => graph.select_until_boundary(&want_commits, &have_commits, keep_alive)?,
        false => graph.select_commits(&want_commits, &have_commits, None, keep_alive)?,
    };

    let tracks_receiver_objects = !have_commits.is_empty() && filter.depth_limit.is_none();
    let mut lister = Lister {
        reader,
        filter,
        tracks_receiver_objects,
        list: ObjectList { base, ..ObjectList::default() },
        tree_depths: OidMap::default(),
        pending_trees: BinaryHeap::new(),
        peak_size: PeakSize::default(),
        keep_alive,
    };
    lister.list.receiver_oids.extend(specification.haves.iter().map(|(oid, _)| *oid));
    let requested_commits: OidSet = if filter.includes_kind(ObjectKind::Commit) {
        OidSet::default()
    } else {
        want_commits.into_iter().collect()
    };
    for node in commits.iter().map(|index| graph.get_node(*index)) {
        if filter.includes_kind(ObjectKind::Commit) || requested_commits.contains(&node.oid) {
            lister.list.add_object(node.oid, None);
        }
        let parents = node.parents.iter().map(|parent| graph.get_node(*parent));
        lister
            .list
            .receiver_oids
            .extend(parents.filter(|parent| parent.is_excluded).map(|parent| parent.oid));
    }
    for (oid, kind) in specification.wants.iter().filter(|(_, kind)| *kind != ObjectKind::Commit) {
        lister.add_requested_object(*oid, *kind)?;
    }
    if filter.includes_depth(0)
        && (filter.includes_kind(ObjectKind::Tree) || filter.includes_kind(ObjectKind::Blob))
    {
        let mut reference_commits =
            have_commits[..have_commits.len().min(MAX_REFERENCE_COMMIT_COUNT)].to_vec();
        for node in commits.iter().map(|index| graph.get_node(*index)) {
            if node.is_shallow {
                lister.add_changes(&compute_changes(reader, &node.oid, &reference_commits)?)?;
                if reference_commits.is_empty() {
                    reference_commits.push(node.oid);
                }
            } else {
                lister.add_changes(&*load_changes(reader, &node.oid)?)?;
            }
        }
    }
    lister.add_optional_tags(&specification.optional_tags)?;
    Ok(lister.list)
}

impl Lister<'_, '_> {
    /// Adds a tag, tree or blob that the request names, regardless of the filter.
    fn add_requested_object(&mut self, oid: ObjectId, kind: ObjectKind) -> Result<()> {
        if self.list.receiver_oids.contains(&oid) {
            return Ok(());
        }
        let (oid, kind) = self.reader.peel_tags(oid, kind, |tag| self.list.add_object(tag, None))?;
        if kind != ObjectKind::Commit && !self.list.is_in_base(&oid)? {
            self.list.add_object(oid, None);
        }
        if kind == ObjectKind::Tree {
            // As in Git, the depth of a filter counts from the entries of a requested tree.
            self.add_entries(&oid, 0)?;
        }
        self.expand_pending_trees()
    }

    fn add_changes(&mut self, changes: &CommitChanges) -> Result<()> {
        if changes.added.is_empty() {
            return (self.keep_alive)();
        } else if self.tracks_receiver_objects {
            for previous in changes.added.iter().filter_map(|change| change.previous) {
                self.list.add_receiver_object(previous);
            }
            if changes.added.iter().any(|change| change.previous.is_none()) {
                self.add_moved_objects(&changes.removed)?;
            }
        }
        changes.added.iter().try_for_each(|change| self.add_change(change))?;
        self.expand_pending_trees()
    }

    /// Records the content of removed paths, so that a renamed file or directory is not sent again.
    fn add_moved_objects(&mut self, removed: &[TypedOid]) -> Result<()> {
        let add_object = |list: &mut ObjectList<'_>, (oid, kind): TypedOid| {
            (list.add_receiver_object(oid) && kind == ObjectKind::Tree).then_some(oid)
        };
        let mut trees: Vec<_> = removed.iter().filter_map(|link| add_object(&mut self.list, *link)).collect();
        while let Some(tree) = trees.pop() {
            visit_entries(self.reader, &tree, |link| {
                trees.extend(add_object(&mut self.list, link));
                Ok(())
            })?;
            self.charge_growth()?;
        }
        Ok(())
    }

    fn expand_pending_trees(&mut self) -> Result<()> {
        while let Some((Reverse(depth), _, oid)) = self.pending_trees.pop() {
            if self.tree_depths[&oid] == depth {
                self.add_entries(&oid, depth + 1)?;
            }
        }
        self.charge_growth()
    }

    fn add_entries(&mut self, tree: &ObjectId, depth: u32) -> Result<()> {
        visit_entries(self.reader, tree, |(oid, kind)| {
            self.add_change(&Change { oid, kind, depth, previous: None })
        })?;
        self.charge_growth()
    }

    /// Adds one object. A tree without a previous version is queued for its entries, unless it is a duplicate.
    fn add_change(&mut self, change: &Change) -> Result<()> {
        (self.keep_alive)()?;
        let Change { oid, kind, depth, previous } = *change;
        if !self.filter.includes_depth(depth)
            || self.list.receiver_oids.contains(&oid)
            || self.list.is_in_base(&oid)?
        {
            return Ok(());
        }
        let is_too_large = match self.filter.blob_size_limit {
            Some(limit) if kind == ObjectKind::Blob => load_object_size(self.reader, &oid)? >= limit,
            _ => false,
        };
        if self.filter.includes_kind(kind) && !is_too_large {
            self.list.add_object(oid, previous);
        }
        if kind == ObjectKind::Tree && previous.is_none() && self.filter.includes_depth(depth + 1) {
            let relevant_depth = if self.filter.depth_limit.is_some() { depth } else { 0 };
            let known_depth = self.tree_depths.entry(oid).or_insert(u32::MAX);
            if relevant_depth < *known_depth {
                *known_depth = relevant_depth;
                self.pending_trees.push((Reverse(relevant_depth), self.tree_depths.len(), oid));
            }
        }
        Ok(())
    }

    fn charge_growth(&self) -> Result<()> {
        let oid_count = self.list.receiver_oids.len() + self.tree_depths.len() + self.pending_trees.len();
        let size = BYTES_PER_OBJECT * self.list.objects.len() + BYTES_PER_OID * oid_count;
        self.reader.charge_bytes(self.peak_size.record_size(size))
    }

    fn add_optional_tags(&mut self, tags: &[(ObjectId, ObjectId)]) -> Result<()> {
        for (tag, target) in tags {
            if self.list.indexes.contains_key(tag)
                || !(self.list.indexes.contains_key(target) || self.list.is_in_base(target)?)
            {
                continue;
            }
            let mut chain = Vec::new();
            let entries =
                self.reader.peel_tags(*tag, ObjectKind::Tag, |tag| chain.push(tag)).and_then(|_| {
                    while chain.last().map_or(Ok(false), |tag| self.list.is_in_base(tag))? {
                        chain.pop();
                    }
                    chain.iter().map(|tag| load_whole_entry(self.reader, tag)).collect::<Result<Vec<_>>>()
                });
            let entries = match entries {
                // The tag was deleted and collected after the snapshot of refs.
                Err(Error::MissingObject { .. }) => continue,
                entries => entries?,
            };
            self.reader.charge_bytes(
                entries.iter().map(|entry| 2 * BYTES_PER_OBJECT + entry.get_heap_size()).sum(),
            )?;
            chain.iter().for_each(|tag| self.list.add_object(*tag, None));
            self.list.tag_entries.extend(chain.into_iter().zip(entries));
        }
        Ok(())
    }
}

pub(super) fn visit_entries(
    reader: &ObjectReader<'_>,
    tree: &ObjectId,
    mut visit_entry: impl FnMut(TypedOid) -> Result<()>,
) -> Result<()> {
    for entry in TreeIterator::new(reader.get_object_format(), &reader.load_data(tree, ObjectKind::Tree)?) {
        let entry = entry.map_err(|error| error.attach_object(tree, ObjectKind::Tree))?;
        entry.get_link().map_or(Ok(()), &mut visit_entry)?;
    }
    Ok(())
}
