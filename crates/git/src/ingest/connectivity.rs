//! Checks the links that leave a pack, with as few store lookups as possible.
//!
//! The store is closed under links, so whatever a confirmed object reaches is stored too. Links are
//! acyclic, so every implied object leads back to a confirmed one, and only those are prerequisites.

use std::io;

use refquorum_types::{ObjectFormat, ObjectId};

use super::gitmodules::{MAX_GITMODULES_SIZE, check_gitmodules};
use super::table::{EntryList, MAX_IMPLIED_OBJECT_COUNT, PackTable};
use crate::content::Content;
use crate::error::{check_kind, check_limit};
use crate::object::{Commit, TreeDiff, visit_links};
use crate::{EntrySource, Error, ObjectKind, ObjectReader, OidMap, Result, StoredEntry};

/// Up to this many open links to trees and blobs, lookups cost less than reading the parent's trees.
const MAX_DIRECT_LOOKUP_COUNT: usize = 2;
/// Ignoring further parents of a commit only costs lookups.
const MAX_PAIRED_PARENT_COUNT: usize = 4;

/// The entries of the pack in front of those of the store.
struct PackOverlay<'a> {
    pack: &'a Content,
    entries: &'a EntryList,
    store: &'a dyn EntrySource,
}

impl EntrySource for PackOverlay<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        self.store.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        match self.entries.find_entry(oid) {
            Some(entry) => {
                Ok(Some(StoredEntry { oid: *oid, header: entry.header, file: 0, offset: entry.offset }))
            }
            None => self.store.find_entry(oid),
        }
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.entries.find_entry(&entry.oid).is_none() {
            return self.store.read_entry(entry, start, buffer);
        }
        let offset = entry.offset + start;
        self.pack.open_range(offset..offset + buffer.len() as u64).read_exact(buffer)
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        if self.entries.find_entry(&entry.oid).is_none() {
            self.store.report_corruption(entry);
        }
    }
}

/// Returns the sorted prerequisites of the pack.
pub(super) fn check_connectivity(
    pack: &Content,
    table: &mut PackTable,
    store_reader: &ObjectReader<'_>,
) -> Result<Vec<ObjectId>> {
    let PackTable { entries, open_links, external_bases, implied_objects, gitmodules_blobs, .. } = table;
    let overlay = PackOverlay { pack, entries, store: store_reader.source };
    let reader = ObjectReader { source: &overlay, ..*store_reader };

    let mut prerequisites = Vec::new();
    let mut external_trees = OidMap::default();
    for (oid, kind) in open_links.extract_if(|_, kind| *kind == ObjectKind::Commit) {
        let entry = store_reader.get_entry(&oid)?;
        check_kind(&oid, kind, entry.header.kind)?;
        let data = store_reader.resolve_entry(&entry)?.object.data;
        let commit = Commit::parse_bytes(store_reader.get_object_format(), &data);
        let tree = commit.map_err(|error| error.attach_object(&oid, kind))?.tree;
        implied_objects.insert(tree, ObjectKind::Tree);
        external_trees.insert(oid, tree);
        external_bases.remove(&oid);
        prerequisites.push(oid);
    }
    // A link of the wrong kind stays open, and fails at its lookup.
    open_links.retain(|oid, kind| implied_objects.get(oid) != Some(kind));
    if open_links.len() > MAX_DIRECT_LOOKUP_COUNT {
        for (new_tree, old_tree) in pair_root_trees(&reader, entries, external_trees)? {
            close_shared_links(&reader, entries, (new_tree, old_tree), open_links, implied_objects)?;
        }
    }
    for (oid, kind) in open_links.drain() {
        check_kind(&oid, kind, store_reader.get_entry(&oid)?.header.kind)?;
        external_bases.remove(&oid);
        prerequisites.push(oid);
    }
    for (oid, is_confirmed) in external_bases.drain().filter(|(oid, _)| !implied_objects.contains_key(oid)) {
        if !is_confirmed {
            store_reader.get_entry(&oid)?;
        }
        prerequisites.push(oid);
    }
    for oid in gitmodules_blobs.drain() {
        let entry = reader.get_entry(&oid)?;
        check_limit("max_gitmodules_size", MAX_GITMODULES_SIZE, entry.header.size)?;
        check_gitmodules(&reader.resolve_entry(&entry)?.object.data)
            .map_err(|reason| Error::InvalidObject { oid, kind: ObjectKind::Blob, reason })?;
    }
    prerequisites.sort_unstable();
    Ok(prerequisites)
}

/// Pairs the tree of each new commit with the trees of the nearest external commits behind its parents.
/// `external_trees` starts as the trees of the external parents, and is extended to the new commits.
fn pair_root_trees(
    reader: &ObjectReader<'_>,
    entries: &EntryList,
    mut external_trees: OidMap<ObjectId>,
) -> Result<Vec<(ObjectId, ObjectId)>> {
    let mut children: OidMap<Vec<(ObjectId, ObjectId)>> = OidMap::default();
    if !external_trees.is_empty() {
        for entry in entries.as_slice().iter().filter(|entry| entry.header.kind == ObjectKind::Commit) {
            reader.load_commit(&entry.oid, |commit| {
                commit
                    .parents
                    .iter()
                    .take(MAX_PAIRED_PARENT_COUNT)
                    .for_each(|parent| children.entry(*parent).or_default().push((entry.oid, commit.tree)));
            })?;
        }
    }
    let mut pairs = Vec::new();
    let mut pending: Vec<_> = external_trees.keys().copied().collect();
    while let Some(parent) = pending.pop() {
        let old_tree = external_trees[&parent];
        for (child, new_tree) in children.remove(&parent).unwrap_or_default() {
            pairs.push((new_tree, old_tree));
            external_trees.entry(child).or_insert(old_tree);
            pending.push(child);
        }
    }
    Ok(pairs)
}

/// Removes from `open_links` the entries of the stored trees at the paths where the pack has new trees.
fn close_shared_links(
    reader: &ObjectReader<'_>,
    entries: &EntryList,
    root_trees: (ObjectId, ObjectId),
    open_links: &mut OidMap<ObjectKind>,
    implied_objects: &mut OidMap<ObjectKind>,
) -> Result<()> {
    let format = reader.get_object_format();
    let mut visited_trees = crate::OidSet::default();
    let mut pending = vec![root_trees];
    while let Some((new_oid, old_oid)) = pending.pop().filter(|_| !open_links.is_empty()) {
        if entries.find_entry(&new_oid).is_none() || !visited_trees.insert(new_oid) {
            continue;
        }
        let old_data = reader.load_data(&old_oid, ObjectKind::Tree)?;
        visit_links(format, ObjectKind::Tree, &old_data, |oid, kind| {
            if open_links.get(&oid) == Some(&kind) {
                open_links.remove(&oid);
                implied_objects.insert(oid, kind);
            }
        })
        .map_err(|error| error.attach_object(&old_oid, ObjectKind::Tree))?;
        for change in TreeDiff::new(format, &old_data, &reader.load_data(&new_oid, ObjectKind::Tree)?) {
            let change = change.map_err(|error| error.attach_object(&new_oid, ObjectKind::Tree))?;
            let Some(old) = change.old else { continue };
            if implied_objects.len() < MAX_IMPLIED_OBJECT_COUNT {
                implied_objects.extend(old.get_link());
            }
            pending.extend(change.new.filter(|new| new.mode.is_tree()).map(|new| (new.oid, old.oid)));
        }
    }
    Ok(())
}
