//! Validates a pack and describes its entries for the object store.
//!
//! 1. `scan` reads the pack once: checksum, entry boundaries and the oids of whole objects.
//! 2. `resolve` applies the deltas, checks each object with `fsck`, and collects links.
//! 3. `connectivity` checks the links that leave the pack and the total `tree_depth`, and chooses the prerequisites.

mod connectivity;
mod content_stack;
mod entry_name;
mod fsck;
mod gitmodules;
mod linked_objects;
mod resolve;
mod scan;
mod stored_base;
mod submodule_url;
mod table;
mod tree_depth;

use std::path::PathBuf;

pub(crate) use entry_name::{SpecialFile, check_entry_name};
pub use fsck::CheckLevel;
pub(crate) use fsck::{Links, check_object, check_special_file};
use refquorum_types::ObjectId;
pub(crate) use resolve::iterate_trees;
pub(crate) use scan::BYTES_PER_ENTRY;
pub(crate) use tree_depth::TreeGraph;

use crate::content::{Content, append_to_pack};
use crate::error::check_limit;
use crate::{
    Error, IndexedPack, MAX_DELTA_DEPTH, ObjectKind, ObjectReader, PackData, PackManifest, Result, SpaceCheck,
};

pub(crate) const MAX_TREE_DEPTH: u32 = 2048;

/// Limits of one pack. Commits, trees and tags are limited to [`crate::MAX_BUFFERED_OBJECT_SIZE`].
#[derive(Clone, Debug)]
pub struct Limits {
    pub max_pack_size: u64,
    pub max_object_count: u64,
    pub max_blob_size: u64,
    /// Deltas may produce 1 GiB, plus this many bytes per byte of the pack, plus four times their stored bases.
    pub max_expansion_ratio: u64,
    /// Maximum total of the inflated entries, the results of deltas and the stored bases, which bounds the
    /// time of validation. Unlimited by default. See [`Limits::MAX_INFLATED_SIZE_NAME`].
    pub max_inflated_size: u64,
    /// Maximum number of distinct objects outside the pack that its objects link to.
    pub max_external_link_count: u64,
    /// Maximum nesting of trees, stored ones included. The default is Git's `core.maxTreeDepth`.
    /// Version 0.1.0 stored deeper trees, so no traversal may rely on this limit.
    pub max_tree_depth: u32,
    pub check_level: CheckLevel,
    /// Also checks the entries that a tree shares with its stored delta base. Needed if the store has objects that were
    /// accepted with [`CheckLevel::Clonable`].
    pub checks_inherited_entries: bool,
    /// A delta at a greater depth is accepted, and stored as a whole object.
    pub max_delta_depth: u16,
    /// Replaces `max_delta_depth` in packs of a few objects, whose entries are the bases of the next push.
    /// See `journal/delta-depth.md`.
    pub max_small_pack_delta_depth: u16,
    /// Number of threads that resolve the deltas of a large pack.
    pub thread_count: usize,
    /// Directory for temporary files, including a [`PackData::File`] that replaces a memory pack.
    pub temporary_directory: PathBuf,
    pub space_check: SpaceCheck,
}

impl Limits {
    /// The `name` of the [`Error::LimitExceeded`] for `max_inflated_size`.
    pub const MAX_INFLATED_SIZE_NAME: &str = "max_inflated_size";

    fn check_inflated_size(&self, inflated_size: u64) -> Result<()> {
        check_limit(Self::MAX_INFLATED_SIZE_NAME, self.max_inflated_size, inflated_size)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_pack_size: 16 << 30,
            max_object_count: 16_000_000,
            max_blob_size: 4 << 30,
            max_expansion_ratio: 4096,
            max_inflated_size: u64::MAX,
            max_external_link_count: 1_500_000,
            max_tree_depth: MAX_TREE_DEPTH,
            check_level: CheckLevel::Strict,
            checks_inherited_entries: false,
            max_delta_depth: MAX_DELTA_DEPTH,
            max_small_pack_delta_depth: 4,
            thread_count: 4,
            temporary_directory: std::env::temp_dir(),
            space_check: SpaceCheck::default(),
        }
    }
}

/// A valid pack.
pub struct CheckedPack {
    pub pack: IndexedPack,
    /// The stored objects, other than commits, that the pack links at a path where the parents of its commits do not
    /// have them, such as a renamed file. The prerequisites include or imply them. Sorted.
    pub linked_oids: Vec<ObjectId>,
}

/// A pack that depends on an object that the store lacks. It can be validated again.
pub struct IncompletePack {
    pub data: PackData,
    pub missing_oid: ObjectId,
    /// The oids whose lookups have failed: the unresolved delta bases, or else `missing_oid`. A base may be an
    /// unresolved delta of the pack. The pack stays incomplete for as long as all of them are absent.
    pub absent_oids: Vec<ObjectId>,
    /// The unchecked links to commits. These and `other_oids` may be stored, or be unresolved deltas of the pack.
    pub commit_oids: Vec<ObjectId>,
    /// The other unchecked links.
    pub other_oids: Vec<ObjectId>,
}

impl IncompletePack {
    fn new(data: PackData, missing_oid: ObjectId, table: table::PackTable) -> Self {
        let (mut commit_oids, mut other_oids, mut absent_oids) =
            (Vec::new(), Vec::new(), table.unresolved_bases);
        absent_oids.push(missing_oid);
        for (oid, kind) in table.open_links {
            if kind == ObjectKind::Commit { commit_oids.push(oid) } else { other_oids.push(oid) }
        }
        for oids in [&mut commit_oids, &mut other_oids, &mut absent_oids] {
            oids.sort_unstable();
            oids.dedup();
        }
        Self { data, missing_oid, absent_oids, commit_oids, other_oids }
    }
}

/// Validates a pack against the store. The returned data may have whole entries appended after the trailer.
///
/// Every object of an accepted pack has all its links in the pack, or in the store as long as the
/// manifest's prerequisites are. The caller must pin the prerequisites and check them again when it stores.
pub fn index_pack(data: PackData, reader: &ObjectReader<'_>, limits: &Limits) -> Result<IndexedPack> {
    try_index_pack(data, reader, limits, &mut |_| Ok(()))?
        .map(|checked| checked.pack)
        .map_err(|pack| Error::MissingObject { oid: pack.missing_oid })
}

/// Like [`index_pack`], but returns an [`IncompletePack`] instead of the error for a missing link or delta base.
/// `pin_prerequisites` is the last check. It fails with [`Error::MissingObject`] for an oid that has been collected.
pub fn try_index_pack(
    data: PackData,
    reader: &ObjectReader<'_>,
    limits: &Limits,
    pin_prerequisites: &mut dyn FnMut(&[ObjectId]) -> Result<()>,
) -> Result<Result<CheckedPack, IncompletePack>> {
    // The pack supersedes its bases, so another push is unlikely to need them.
    let reader = &ObjectReader { caches_delta_results: false, ..*reader };
    if let PackData::Memory(bytes) = &data {
        // Of the bases that are cached but not stored, the final check reports only the first.
        match validate_pack(PackData::Memory(bytes.clone()), reader, limits, true, pin_prerequisites)? {
            Err(pack) if reader.find_cached_object(&pack.missing_oid).is_some() => {}
            result => return Ok(result),
        }
    }
    validate_pack(data, reader, limits, false, pin_prerequisites)
}

/// With `uses_cached_bases`, a cached delta base is looked up only if no other prerequisite implies it.
fn validate_pack(
    data: PackData,
    reader: &ObjectReader<'_>,
    limits: &Limits,
    uses_cached_bases: bool,
    pin_prerequisites: &mut dyn FnMut(&[ObjectId]) -> Result<()>,
) -> Result<Result<CheckedPack, IncompletePack>> {
    let pack = Content::open_pack(&data);
    check_limit("max_pack_size", limits.max_pack_size, pack.get_size())?;
    let (table, scanned) = scan::scan_pack(&pack, reader, limits)?;
    let (mut table, appendix) =
        resolve::resolve_pack(&pack, scanned, table, reader, limits, uses_cached_bases)?;
    if let Some(&oid) = table.unresolved_bases.first() {
        return Ok(Err(IncompletePack::new(data, oid, table)));
    }
    let mut data = append_to_pack(data, appendix, limits)?;
    let result = connectivity::check_connectivity(&Content::open_pack(&data), &mut table, reader, limits);
    match result.and_then(|links| pin_prerequisites(&links.prerequisites).map(|()| links)) {
        Ok(connectivity::ExternalLinks { prerequisites, linked_oids }) => {
            let manifest = PackManifest { entries: table.entries.into_entries(), prerequisites };
            Ok(Ok(CheckedPack { pack: IndexedPack { manifest, data }, linked_oids }))
        }
        Err(Error::MissingObject { oid }) => {
            // The next validation expects the trailer at the end, so the appendix is removed.
            match &mut data {
                PackData::Memory(bytes) => bytes.truncate(pack.get_size() as usize),
                PackData::File(file) => file.truncate_file(pack.get_size())?,
            }
            for base in &table.duplicate_bases {
                if reader.find_header(base)?.is_none() {
                    // The pack's own delta replaces the absent base.
                    drop(table);
                    return validate_pack(data, reader, limits, false, pin_prerequisites);
                }
            }
            // A delta of the pack is unreadable if its stored base has been collected since it was resolved.
            let find_base = |oid: &ObjectId| Some(table.entries.find_entry(oid)?.header.delta?.base);
            let chain =
                std::iter::successors(Some(oid), find_base).take(usize::from(limits.max_delta_depth) + 1);
            let missing_oid = chain.last().unwrap_or(oid);
            Ok(Err(IncompletePack::new(data, missing_oid, table)))
        }
        Err(error) => Err(error),
    }
}
