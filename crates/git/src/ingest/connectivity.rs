//! Checks the links that leave a pack, with as few store lookups as possible.
//!
//! The store is closed under links, so whatever a confirmed object reaches is stored too. Links are
//! acyclic, so every implied object leads back to a confirmed one, and only those are prerequisites.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use refquorum_types::{ObjectFormat, ObjectId};

use super::Limits;
use super::fsck::check_special_file;
use super::linked_objects::{LinkUse, LinkedObjects};
use super::table::{EntryList, PackTable};
use super::tree_depth::TreeGraph;
use crate::content::Content;
use crate::error::check_kind;
use crate::object::{Commit, TreeDiff, TreeEntry, visit_links};
use crate::{BYTES_PER_OID, EntrySource, ObjectKind, ObjectReader, OidMap, OidSet, Result, StoredEntry};

/// Ignoring further parents of a commit only costs lookups.
const MAX_PAIRED_PARENT_COUNT: usize = 4;
/// Above these counts, pairing trees for the depth check costs more than reading the stored subtrees.
const MAX_PAIRED_OBJECT_COUNT: usize = 10_000;
const MAX_PAIRED_ROOT_COUNT: usize = 64;
/// Pairing ends once it has read this many new trees without a result, and one more for each unchecked object.
const MIN_UNPRODUCTIVE_TREE_COUNT: usize = 1024;

/// The lookup and the read of an entry take as long as inflating this many bytes.
const READ_COST: u64 = 4096;

/// The entries of the pack in front of those of the store.
struct PackOverlay<'a> {
    pack: &'a Content,
    entries: &'a EntryList,
    store: &'a dyn EntrySource,
    /// The total size of the objects whose entries were read. Reads fail once it exceeds `max_inflated_size`.
    inflated_size: &'a AtomicU64,
    max_inflated_size: u64,
}

impl PackOverlay<'_> {
    fn find_pack_entry(&self, oid: &ObjectId) -> Option<StoredEntry> {
        let entry = self.entries.find_entry(oid)?;
        Some(StoredEntry { oid: *oid, header: entry.header, file: 0, offset: entry.offset })
    }

    fn is_pack_entry(&self, entry: &StoredEntry) -> bool {
        self.find_pack_entry(&entry.oid).as_ref() == Some(entry)
    }

    fn count_inflated_size(&self, size: u64) -> io::Result<()> {
        if self.inflated_size.fetch_add(size, Relaxed) > self.max_inflated_size {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        Ok(())
    }
}

impl EntrySource for PackOverlay<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        self.store.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.find_pack_entry(oid).map_or_else(|| self.store.find_entry(oid), |entry| Ok(Some(entry)))
    }

    /// A chain that has reached the store must stay there: the pack may have the base of a stored delta as a delta
    /// on that same object.
    fn find_base_for_entry(&self, entry: &StoredEntry, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        match self.find_pack_entry(oid).filter(|_| self.is_pack_entry(entry)) {
            None => self.store.find_base(oid),
            base => Ok(base),
        }
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.count_inflated_size(entry.header.size + READ_COST)?;
        if !self.is_pack_entry(entry) {
            return self.store.read_entry(entry, start, buffer);
        }
        let offset = entry.offset + start;
        self.pack.open_range(offset..offset + buffer.len() as u64).read_exact(buffer)
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        if !self.is_pack_entry(entry) {
            self.store.report_corruption(entry);
        }
    }

    fn report_deep_chain(&self) {
        self.store.report_deep_chain();
    }
}

/// Both lists are sorted.
pub(super) struct ExternalLinks {
    pub(super) prerequisites: Vec<ObjectId>,
    /// See [`super::CheckedPack::linked_oids`].
    pub(super) linked_oids: Vec<ObjectId>,
}

/// After an error, the unchecked links remain in `table.open_links`.
pub(super) fn check_connectivity(
    pack: &Content,
    table: &mut PackTable,
    store_reader: &ObjectReader<'_>,
    limits: &Limits,
) -> Result<ExternalLinks> {
    let inflated_size = AtomicU64::new(0);
    let result = check_links(pack, table, store_reader, limits, &inflated_size);
    limits.check_inflated_size(inflated_size.into_inner()).and(result)
}

fn check_links(
    pack: &Content,
    table: &mut PackTable,
    store_reader: &ObjectReader<'_>,
    limits: &Limits,
    inflated_size: &AtomicU64,
) -> Result<ExternalLinks> {
    let PackTable {
        entries,
        open_links,
        external_bases,
        implied_objects,
        special_files,
        tree_graph,
        root_trees,
        ..
    } = table;
    let overlay = PackOverlay {
        pack,
        entries,
        store: store_reader.source,
        inflated_size,
        max_inflated_size: limits.max_inflated_size,
    };
    let reader = ObjectReader { source: &overlay, ..*store_reader };

    let (mut prerequisites, mut linked_objects) =
        (Vec::new(), LinkedObjects::from_open_links(&reader, open_links)?);
    let mut external_trees = OidMap::default();
    for (&oid, &kind) in open_links.iter().filter(|(_, kind)| **kind == ObjectKind::Commit) {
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
    open_links.retain(|oid, kind| *kind != ObjectKind::Commit && implied_objects.get(oid) != Some(kind));
    external_bases.retain(|oid, _| !implied_objects.contains_key(oid));
    // Even where a lookup would cost less, a prerequisite that no parent implies costs the push a round trip.
    if !open_links.is_empty() || !external_bases.is_empty() {
        let (mut queued_trees, mut unproductive_count) = (OidSet::default(), 0);
        for root_trees in pair_root_trees(&reader, entries, external_trees.clone())? {
            let (unchecked_count, tree_count) = (open_links.len() + external_bases.len(), queued_trees.len());
            if unchecked_count == 0 || unproductive_count > MIN_UNPRODUCTIVE_TREE_COUNT + unchecked_count {
                break;
            }
            visit_replaced_trees(
                &reader,
                &overlay,
                root_trees,
                &mut queued_trees,
                |_, (oid, kind), link_use| {
                    linked_objects.record_use(&oid, link_use);
                    if link_use == LinkUse::InReplacedTree {
                        if open_links.get(&oid) == Some(&kind) {
                            open_links.remove(&oid);
                        }
                        external_bases.remove(&oid);
                    }
                    !open_links.is_empty() || !external_bases.is_empty()
                },
            )?;
            if open_links.len() + external_bases.len() == unchecked_count {
                unproductive_count += queued_trees.len() - tree_count;
            }
        }
    }
    for (oid, kind) in open_links.extract_if(|_, _| true) {
        check_kind(&oid, kind, store_reader.get_entry(&oid)?.header.kind)?;
        external_bases.remove(&oid);
        prerequisites.push(oid);
    }
    for (oid, is_confirmed) in external_bases.drain() {
        if !is_confirmed {
            store_reader.get_entry(&oid)?;
        }
        prerequisites.push(oid);
    }
    for (oid, file) in special_files.drain() {
        // A cached file is not read, but it is parsed.
        overlay.count_inflated_size(reader.get_entry(&oid)?.header.size)?;
        check_special_file(&reader, &oid, file)?;
    }
    check_tree_depths(&reader, &overlay, tree_graph, root_trees, external_trees, limits.max_tree_depth)?;
    prerequisites.sort_unstable();
    Ok(ExternalLinks { prerequisites, linked_oids: linked_objects.into_newly_linked_oids() })
}

/// Pairs the tree of each new commit with the trees of the nearest external commits behind its parents.
/// `external_trees` starts as the trees of the external parents, and is extended to the new commits.
/// The commits without children come first, because they replace almost every tree that their ancestors replace.
fn pair_root_trees(
    reader: &ObjectReader<'_>,
    entries: &EntryList,
    mut external_trees: OidMap<ObjectId>,
) -> Result<Vec<(ObjectId, ObjectId)>> {
    let mut children: OidMap<Vec<(ObjectId, ObjectId)>> = OidMap::default();
    if !external_trees.is_empty() {
        for entry in entries.as_slice().iter().filter(|entry| entry.header.kind == ObjectKind::Commit) {
            reader.charge_bytes(4 * BYTES_PER_OID)?;
            reader.load_commit(&entry.oid, |commit| {
                commit
                    .parents
                    .iter()
                    .take(MAX_PAIRED_PARENT_COUNT)
                    .for_each(|parent| children.entry(*parent).or_default().push((entry.oid, commit.tree)));
            })?;
        }
    }
    let (mut tip_pairs, mut other_pairs) = (Vec::new(), Vec::new());
    let mut pending: Vec<_> = external_trees.keys().copied().collect();
    // The first pair of a merge's tree determines the linked objects, which must not depend on a hash seed.
    pending.sort_unstable();
    while let Some(parent) = pending.pop() {
        let old_tree = external_trees[&parent];
        for (child, new_tree) in children.remove(&parent).unwrap_or_default() {
            let is_new_tip = !children.contains_key(&child) && !external_trees.contains_key(&child);
            let pairs = if is_new_tip { &mut tip_pairs } else { &mut other_pairs };
            pairs.push((new_tree, old_tree));
            external_trees.entry(child).or_insert(old_tree);
            pending.push(child);
        }
    }
    tip_pairs.append(&mut other_pairs);
    Ok(tip_pairs)
}

/// Visits the links of the stored trees at the paths where the pack has new trees, below `root_trees`, a new
/// and a stored tree. `visit_link` gets the stored tree with each of its links, and then with each link in which the
/// two differ. It returns whether to continue after the current tree. The new trees in `queued_trees` are skipped,
/// or each commit of a long history would visit the changes of all earlier ones.
fn visit_replaced_trees(
    reader: &ObjectReader<'_>,
    overlay: &PackOverlay<'_>,
    root_trees: (ObjectId, ObjectId),
    queued_trees: &mut OidSet,
    mut visit_link: impl FnMut(ObjectId, (ObjectId, ObjectKind), LinkUse) -> bool,
) -> Result<()> {
    let format = reader.get_object_format();
    let mut continues = true;
    let mut queue_tree =
        |(oid, _): &(ObjectId, _)| overlay.entries.find_entry(oid).is_some() && queued_trees.insert(*oid);
    let mut pending = Vec::from_iter(Some(root_trees).filter(&mut queue_tree));
    while let Some((new_oid, old_oid)) = pending.pop().filter(|_| continues) {
        let old_data = reader.load_data(&old_oid, ObjectKind::Tree)?;
        // A cached tree is not read, but many new trees can replace it.
        overlay.count_inflated_size(old_data.len() as u64)?;
        visit_links(format, ObjectKind::Tree, &old_data, |oid, kind| {
            continues = visit_link(old_oid, (oid, kind), LinkUse::InReplacedTree);
        })
        .map_err(|error| error.attach_object(&old_oid, ObjectKind::Tree))?;
        for change in TreeDiff::new(format, &old_data, &reader.load_data(&new_oid, ObjectKind::Tree)?) {
            let change = change.map_err(|error| error.attach_object(&new_oid, ObjectKind::Tree))?;
            for link in [change.old, change.new].into_iter().flatten().filter_map(TreeEntry::get_link) {
                continues = visit_link(old_oid, link, LinkUse::InChangedEntry);
            }
            let Some(link) = change.old.and_then(TreeEntry::get_link) else { continue };
            let new_tree = change.new.filter(|new| new.mode.is_tree());
            pending.extend(new_tree.map(|new| (new.oid, link.0)).filter(&mut queue_tree));
        }
    }
    Ok(())
}

/// Checks the total depth of each tree in `entries`. The `root_trees` come first, so that a subtree is usually
/// reached at its real depth.
fn check_tree_depths(
    reader: &ObjectReader<'_>,
    overlay: &PackOverlay<'_>,
    graph: &mut TreeGraph,
    root_trees: &[ObjectId],
    external_trees: OidMap<ObjectId>,
    max_tree_depth: u32,
) -> Result<()> {
    let entries = overlay.entries;
    let mut external_trees =
        Some(external_trees).filter(|_| entries.as_slice().len() <= MAX_PAIRED_OBJECT_COUNT);
    let mut add_stored_links = |graph: &mut TreeGraph| {
        let Some(external_trees) = external_trees.take() else { return Ok(()) };
        let pairs = pair_root_trees(reader, entries, external_trees)?;
        let mut queued_trees = OidSet::default();
        pairs.into_iter().take(MAX_PAIRED_ROOT_COUNT).try_for_each(|pair| {
            visit_replaced_trees(reader, overlay, pair, &mut queued_trees, |parent, (oid, kind), link_use| {
                if kind == ObjectKind::Tree && link_use == LinkUse::InReplacedTree {
                    graph.add_stored_link(parent, oid);
                }
                true
            })
        })
    };
    let roots = root_trees.iter().filter_map(|oid| entries.find_entry(oid)).chain(entries.as_slice());
    roots
        .filter(|entry| entry.header.kind == ObjectKind::Tree)
        .try_for_each(|entry| graph.check_depth(reader, entry.oid, max_tree_depth, &mut add_stored_links))
}
