//! Generates packs.
//!
//! 1. The commit graph selects the commits that the receiver lacks.
//! 2. `objects` lists their new trees and blobs, from the cached tree diffs of `changes`.
//! 3. `writer` copies stored entries, and encodes an entry only if its base cannot be used.
//!
//! A pack with packed commits starts with a `history_prefix`, and a shallow clone with a
//! `base_pack`. These steps then produce only the rest.

mod base_pack;
mod changes;
mod entries;
mod filter;
mod history_prefix;
mod objects;
mod peer;
mod sharing;
mod writer;

use std::cell::Cell;
use std::io::Write;
use std::sync::Arc;

pub use base_pack::BasePackOptions;
use base_pack::TreeClosure;
pub(crate) use base_pack::{BasePackCache, Difference};
pub(crate) use changes::CommitChanges;
pub(crate) use entries::{EntryVariant, LoadedEntry, cache_stored_entry};
pub use filter::Filter;
use history_prefix::HistoryPrefix;
use objects::{ObjectList, list_objects};
pub use peer::{
    HistoryNode, SpooledEntries, charge_peer_pack, list_history, read_peer_pack, write_peer_pack,
};
pub(crate) use peer::{copy_stream, encode_header, encode_record, read_bytes, read_record};
use refquorum_types::ObjectId;
pub(crate) use sharing::{SharedPack, find_shared_pack, write_shared_pack};
use writer::{EntryFormat, PackOutput, write_entries};

use crate::graph::CommitSelection;
use crate::pack::encode_pack_header;
use crate::upload_pack::TagIndex;
use crate::{CommitGraph, Error, ObjectKind, ObjectReader, OidSet, Result};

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
    /// A tag is included if its target is.
    pub(crate) optional_tags: Option<Arc<TagIndex>>,
    pub(crate) options: PackOptions,
}

impl PackSpecification {
    fn select_commits<'a>(
        &self,
        reader: &'a ObjectReader<'a>,
        output: &mut PackOutput<'_>,
    ) -> Result<(CommitGraph<'a>, CommitSelection)> {
        let (wants, haves) = (peel_to_commits(reader, &self.wants)?, peel_to_commits(reader, &self.haves)?);
        let mut graph = CommitGraph::with_shallow_commits(reader, &self.shallow_commits);
        let selection = match self.has_exact_boundary {
            true => graph.select_until_boundary(&wants, &haves, &mut || output.keep_alive())?,
            false => graph.select_commits(&wants, &haves, &mut || output.keep_alive())?,
        };
        Ok((graph, selection))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Holder {
    Pack,
    Receiver,
}

/// Entries that start a pack. With the receiver's objects, they are closed under delta bases, and under the links that
/// the filter keeps.
trait PackPrefix {
    fn count_objects(&self) -> usize;

    fn count_copied_bytes(&self) -> u64;

    fn find_object(&self, oid: &ObjectId) -> Result<Option<Holder>>;

    fn visit_commits(&self, _visit_commit: &mut dyn FnMut(ObjectId)) -> Result<()> {
        Ok(())
    }

    fn copy_entries(&self, output: &mut PackOutput<'_>) -> Result<()>;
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
    generate_pack(reader, &specification, &Cell::default(), output)
}

/// Sets `min_size` before the first byte, if part of the pack's size is known.
fn generate_pack(
    reader: &ObjectReader<'_>,
    specification: &PackSpecification,
    min_size: &Cell<u64>,
    output: &mut dyn Write,
) -> Result<()> {
    let reader = &ObjectReader { caches_entries: true, ..*reader };
    let mut output = PackOutput::new(Some(reader.get_object_format()), output);
    let (mut graph, mut selection) = specification.select_commits(reader, &mut output)?;
    if specification.haves.is_empty()
        && specification.shallow_commits.is_empty()
        && graph.open_stored_graph()?.is_none()
    {
        reader.source.report_unpacked_clone();
    }
    let prefix: Option<Box<dyn PackPrefix>> =
        match HistoryPrefix::from_runs(reader, &mut graph, &mut selection.packed, specification)? {
            Some(history) => Some(Box::new(history)),
            None => load_shallow_closure(reader, specification, &graph, &selection, &mut output)?
                .map(|closure| Box::new(closure) as _),
        };
    min_size.set(prefix.as_ref().map_or(0, |prefix| prefix.count_copied_bytes()));
    let list = list_objects(reader, specification, (graph, selection), prefix.as_deref(), &mut output)?;
    write_listed_pack(reader, &list, &specification.options, output)
}

/// Returns the closure of the first tree of a shallow clone.
fn load_shallow_closure<'a>(
    reader: &ObjectReader<'a>,
    specification: &PackSpecification,
    graph: &CommitGraph<'_>,
    selection: &CommitSelection,
    output: &mut PackOutput<'_>,
) -> Result<Option<TreeClosure<'a>>> {
    let commit = selection.nodes.iter().map(|index| graph.get_node(*index)).find(|node| node.is_shallow);
    let cache = reader.cache.base_packs.as_ref().filter(|_| specification.haves.is_empty());
    let Some((cache, commit)) = cache.zip(commit) else { return Ok(None) };
    let tree = reader.load_commit(&commit.oid, |commit| commit.tree)?;
    cache.load_closure(reader, tree, specification.options.filter, output)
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
