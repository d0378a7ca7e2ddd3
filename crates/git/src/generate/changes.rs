//! The trees and blobs that a commit adds to those of its parents.

use std::collections::VecDeque;
use std::sync::Arc;

use refquorum_types::ObjectId;
use smallvec::{SmallVec, smallvec};

use super::TypedOid;
use crate::cache::HeapSize;
use crate::object::{TreeDiff, TreeEntry};
use crate::{ObjectKind, ObjectReader, OidSet, Result};

/// Further parents of an octopus merge are ignored, which can only add objects.
const MAX_COMPARED_PARENT_COUNT: usize = 8;

#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub(crate) oid: ObjectId,
    pub(crate) kind: ObjectKind,
    /// Number of path components. A root tree has 0.
    pub(super) depth: u32,
    /// The object of the same kind at the same path in a parent. The entries of a tree without one are not listed.
    pub(crate) previous: Option<ObjectId>,
}

#[derive(Default)]
pub(crate) struct CommitChanges {
    pub(crate) added: Vec<Change>,
    /// Entries of the first parent whose path no longer exists. They may have moved.
    pub(super) removed: Vec<TypedOid>,
}

impl HeapSize for Arc<CommitChanges> {
    fn get_heap_size(&self) -> usize {
        size_of::<CommitChanges>() + size_of_val(&self.added[..]) + size_of_val(&self.removed[..])
    }
}

/// Returns the changes of `commit` against its real parents.
pub(crate) fn load_changes(reader: &ObjectReader<'_>, commit: &ObjectId) -> Result<Arc<CommitChanges>> {
    let key = (reader.cache_key, *commit);
    if let Some(changes) = reader.cache.commit_changes.get(&key) {
        return Ok(changes);
    }
    let mut changes = compute_changes(reader, commit, &reader.load_commit(commit, |commit| commit.parents)?)?;
    changes.added.shrink_to_fit();
    changes.removed.shrink_to_fit();
    let changes = Arc::new(changes);
    reader.cache.commit_changes.insert(key, changes.clone());
    Ok(changes)
}

/// The objects at one path in the parents that have an object of the right kind there.
type PreviousOids = SmallVec<[ObjectId; 2]>;

/// Lists the objects of `commit` that none of `parents` has at the same path.
pub(crate) fn compute_changes(
    reader: &ObjectReader<'_>,
    commit: &ObjectId,
    parents: &[ObjectId],
) -> Result<CommitChanges> {
    let load_tree_oid = |commit: &ObjectId| reader.load_commit(commit, |commit| commit.tree);
    let parent_trees = parents
        .iter()
        .take(MAX_COMPARED_PARENT_COUNT)
        .map(load_tree_oid)
        .collect::<Result<PreviousOids>>()?;
    let mut changes = CommitChanges::default();
    // A tree can occur at exponentially many paths. Breadth first, it is queued once, at its smallest depth.
    let (mut listed_keys, mut removed_oids) = (foldhash::HashSet::default(), OidSet::default());
    let (mut children, mut child_depth) =
        (vec![((load_tree_oid(commit)?, ObjectKind::Tree), parent_trees)], 0);
    let mut pending = VecDeque::new();
    loop {
        for ((oid, kind), previous_oids) in children {
            // Each previous version of a blob is an object that the receiver has.
            let previous_key =
                previous_oids.first().map(|previous| if kind == ObjectKind::Tree { oid } else { *previous });
            if previous_oids.contains(&oid) || !listed_keys.insert((oid, previous_key)) {
                continue;
            }
            changes.added.push(Change {
                oid,
                kind,
                depth: child_depth,
                previous: previous_oids.first().copied(),
            });
            if kind == ObjectKind::Tree && !previous_oids.is_empty() {
                pending.push_back((oid, child_depth, previous_oids));
            }
        }
        // These tables are temporary, like the buffers of an object.
        reader.charge_object((size_of::<Change>() * (listed_keys.len() + removed_oids.len())) as u64)?;
        let Some((tree, depth, previous_oids)) = pending.pop_front() else { break };
        let add_removed =
            |link: TypedOid| changes.removed.extend(removed_oids.insert(link.0).then_some(link));
        (children, child_depth) = (compare_trees(reader, &tree, &previous_oids, add_removed)?, depth + 1);
    }
    Ok(changes)
}

/// Returns the entries of `tree` that differ from each of `old_trees`.
fn compare_trees(
    reader: &ObjectReader<'_>,
    tree: &ObjectId,
    old_trees: &[ObjectId],
    mut add_removed: impl FnMut(TypedOid),
) -> Result<Vec<(TypedOid, PreviousOids)>> {
    let data = reader.load_data(tree, ObjectKind::Tree)?;
    // Each child with the address of its name in `data`, which identifies it across diffs, and its diff count.
    let mut children: Vec<(usize, usize, TypedOid, PreviousOids)> = Vec::new();
    let mut old_data = SmallVec::<[_; 2]>::new();
    for old_tree in old_trees {
        old_data.push(reader.load_data(old_tree, ObjectKind::Tree)?);
    }
    reader
        .charge_object((2 * data.len() + old_data.iter().map(|data| data.len() / 4).sum::<usize>()) as u64)?;
    for (old_index, old_data) in old_data.iter().enumerate() {
        for change in TreeDiff::new(reader.get_object_format(), old_data, &data) {
            let change = change.map_err(|error| error.attach_object(tree, ObjectKind::Tree))?;
            let old_link = change.old.and_then(TreeEntry::get_link);
            let Some((entry, link)) = change.new.and_then(|entry| Some((entry, entry.get_link()?))) else {
                old_link.filter(|_| old_index == 0).into_iter().for_each(&mut add_removed);
                continue;
            };
            let name_address = entry.name.as_ptr().addr();
            if old_index == 0 {
                children.push((name_address, 0, link, smallvec![]));
            }
            if let Ok(index) = children.binary_search_by_key(&name_address, |child| child.0) {
                let (_, diff_count, _, previous_oids) = &mut children[index];
                *diff_count += 1;
                previous_oids.extend(old_link.map(|(oid, _)| oid));
            }
        }
    }
    let children = children.into_iter().filter(|(_, diff_count, ..)| *diff_count == old_trees.len());
    Ok(children.map(|(_, _, link, previous_oids)| (link, previous_oids)).collect())
}
