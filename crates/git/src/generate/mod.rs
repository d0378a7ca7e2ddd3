//! Generates packs.
//!
//! 1. `commits` selects the commits that the receiver lacks.
//! 2. `objects` lists their new trees and blobs, from the cached tree diffs of `changes`.
//! 3. `writer` copies stored entries, and encodes an entry only if its base cannot be used.
//!
//! A clone or an unshallow fetch starts with a `history_prefix`, and a full clone without history packs with an `inventory`.
//! A depth-1 clone copies its tree from a `snapshot`. These steps then produce only the rest.

mod changes;
mod commits;
mod entries;
mod filter;
mod history_prefix;
mod inventory;
mod objects;
mod omissions;
mod peer;
mod range_copy;
mod sharing;
mod snapshot;
mod writer;

use std::io::Write;

pub(crate) use changes::{CommitChanges, compute_changes, load_changes};
pub(crate) use commits::CommitGraph;
pub(crate) use entries::{EntryVariant, LoadedEntry, cache_stored_entry};
pub use filter::Filter;
use history_prefix::HistoryPrefix;
use inventory::{Inventory, WorkBudget};
use objects::{ObjectList, list_objects};
pub use peer::{
    HistoryNode, SpooledEntries, SpooledPeerPack, charge_peer_pack, list_history, read_peer_pack,
    write_peer_pack, write_scanned_peer_pack,
};
use refquorum_types::ObjectId;
pub(crate) use sharing::{SharedPack, find_shared_pack, write_shared_pack};
pub(crate) use snapshot::SnapshotCache;
pub use snapshot::{SNAPSHOT_FILE_PREFIX, SnapshotOptions};
use writer::{EntryFormat, PackOutput, write_entries};

use crate::pack::encode_pack_header;
use crate::{Error, ObjectKind, ObjectReader, OidSet, Result};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PackOptions {
    /// Allows deltas against objects that the receiver has.
    pub use_thin_pack: bool,
    pub use_offset_deltas: bool,
    pub filter: Filter,
}

impl PackOptions {
    /// The options that give the smallest complete pack.
    pub const THIN: Self = Self { use_thin_pack: true, use_offset_deltas: true, filter: Filter::NONE };
}

pub(crate) type TypedOid = (ObjectId, ObjectKind);

/// Everything that determines the content of a pack. All `wants`, `haves` and `shallow_commits` are stored.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct PackSpecification {
    pub(crate) wants: Vec<TypedOid>,
    pub(crate) haves: Vec<TypedOid>,
    /// The walk from `wants` ends only at `haves` themselves, so their history is not read.
    pub(crate) has_exact_boundary: bool,
    /// Commits whose parents are followed neither from wants nor from haves.
    pub(crate) shallow_commits: Vec<ObjectId>,
    /// Annotated tags and their peeled targets. A tag is included if its target is.
    pub(crate) optional_tags: Vec<(ObjectId, ObjectId)>,
    pub(crate) options: PackOptions,
}

impl PackSpecification {
    fn is_full_clone(&self) -> bool {
        self.haves.is_empty() && self.shallow_commits.is_empty() && self.options.filter == Filter::NONE
    }

    /// Returns the commit of a depth-1 clone of one branch or tag.
    fn find_depth_one_tip(&self, reader: &ObjectReader<'_>) -> Result<Option<ObjectId>> {
        let (&[tip], []) = (&self.shallow_commits[..], &self.haves[..]) else { return Ok(None) };
        Ok(peel_to_commits(reader, &self.wants)?.contains(&tip).then_some(tip))
    }
}

/// Entries that a pack copies in bulk. With the receiver's objects, they are closed under delta bases, and under the links that the filter keeps.
trait PackPrefix {
    fn count_objects(&self) -> usize;

    /// Also true for an object that the prefix omits because the receiver has it.
    fn has_object(&self, oid: &ObjectId) -> Result<bool>;

    /// Returns whether `oid` may be the base of a thin delta.
    fn is_at_receiver(&self, _oid: &ObjectId) -> bool {
        false
    }

    fn copy_entries(&self, output: &mut PackOutput<'_>) -> Result<()>;

    /// Returns the offset at which [`Self::copy_entries`] has written `oid`, if that is known.
    fn find_offset(&self, _oid: &ObjectId) -> Result<Option<u64>> {
        Ok(None)
    }
}

/// Writes a pack of what `wants` reach and `haves` do not. Unknown haves are ignored; the caller pins both lists.
/// Fails with [`Error::UnknownWant`] before any output. `output` is flushed every few seconds as a keepalive.
pub fn write_pack(
    reader: &ObjectReader<'_>,
    wants: &[ObjectId],
    haves: &[ObjectId],
    options: &PackOptions,
    output: &mut dyn Write,
) -> Result<()> {
    let specification = PackSpecification {
        wants: look_up_wants(reader, wants, |_| None)?,
        haves: look_up_haves(reader, haves)?,
        options: *options,
        ..PackSpecification::default()
    };
    generate_pack(reader, &specification, output)
}

fn generate_pack(
    reader: &ObjectReader<'_>,
    specification: &PackSpecification,
    output: &mut dyn Write,
) -> Result<()> {
    let reader = &ObjectReader { caches_entries: true, ..*reader };
    let (options, mut output) =
        (&specification.options, PackOutput::new(Some(reader.get_object_format()), output));
    if let Some((prefix, rest)) = HistoryPrefix::select_prefix(reader, specification, &mut output)? {
        let list = list_objects(reader, &rest, Some(&prefix), &mut || output.keep_alive())?;
        return write_listed_pack(reader, &list, options, output);
    }
    let budget =
        if specification.is_full_clone() { WorkBudget::from_store(reader)? } else { WorkBudget::UNLIMITED };
    let list_all =
        |count_work: &mut dyn FnMut() -> Result<()>| list_objects(reader, specification, None, count_work);
    if budget.covers_count(specification.wants.len())
        && let Some(list) = budget.run_limited(&mut output, list_all)?
    {
        return write_listed_pack(reader, &list, options, output);
    }
    let inventory =
        Inventory::scan_store(reader, &specification.wants, options.use_offset_deltas, &mut output)?;
    let tags = PackSpecification { optional_tags: specification.optional_tags.clone(), ..Default::default() };
    let list = list_objects(reader, &tags, Some(&inventory), &mut || output.keep_alive())?;
    write_listed_pack(reader, &list, options, output)
}

fn write_listed_pack(
    reader: &ObjectReader<'_>,
    list: &ObjectList<'_>,
    options: &PackOptions,
    mut output: PackOutput<'_>,
) -> Result<()> {
    let object_count = list.objects.len() + list.base.map_or(0, PackPrefix::count_objects);
    output.write_bytes(&encode_pack_header(object_count as u32))?;
    list.base.map_or(Ok(()), |base| base.copy_entries(&mut output))?;
    write_entries(reader, list, options, EntryFormat::Git, &mut output)?;
    output.finish_pack()
}

/// Returns the distinct `wants` with their kinds. A result of `find_known_kind` replaces the lookup.
pub(crate) fn look_up_wants(
    reader: &ObjectReader<'_>,
    wants: &[ObjectId],
    find_known_kind: impl Fn(&ObjectId) -> Option<ObjectKind>,
) -> Result<Vec<TypedOid>> {
    let mut distinct_oids = OidSet::default();
    let look_up_want = |oid: &ObjectId| match find_known_kind(oid) {
        Some(kind) => Ok((*oid, kind)),
        None => Ok((*oid, reader.find_header(oid)?.ok_or(Error::UnknownWant { oid: *oid })?.kind)),
    };
    wants.iter().filter(|oid| distinct_oids.insert(**oid)).map(look_up_want).collect()
}

/// Returns the distinct stored `haves` with their kinds.
pub(crate) fn look_up_haves(reader: &ObjectReader<'_>, haves: &[ObjectId]) -> Result<Vec<TypedOid>> {
    let mut distinct_oids = OidSet::default();
    let look_up_have =
        |oid: &ObjectId| reader.find_header(oid).map(|header| Some((*oid, header?.kind))).transpose();
    haves.iter().filter(|oid| distinct_oids.insert(**oid)).filter_map(look_up_have).collect()
}

/// Returns the commits among `objects` after peeling tags.
pub(crate) fn peel_to_commits(reader: &ObjectReader<'_>, objects: &[TypedOid]) -> Result<Vec<ObjectId>> {
    let mut commits = Vec::with_capacity(objects.len());
    for (oid, kind) in objects {
        if let (commit, ObjectKind::Commit) = reader.peel_tags(*oid, *kind, |_| {})? {
            commits.push(commit);
        }
    }
    Ok(commits)
}
