//! Serves depth-1 clones from snapshots. See `docs/fetch.md` and `journal/clone-snapshot.md`.
//!
//! A snapshot is an append-only file of pack entries. If it has a tree, it has every object that the tree reaches,
//! or every such tree if it is blobless. A clone appends the objects that the snapshot lacks (`update`), marks those
//! that its own tree reaches (`index`), and copies the marked entries (`selection`). The file outlasts the process
//! (`directory`), and the first clone after a start loads its index (`batch`).

mod appender;
mod batch;
mod cache;
mod compaction;
mod directory;
mod file;
mod index;
mod parallel;
mod selection;
mod shortage;
mod similarity;
mod update;

use std::sync::atomic::Ordering::SeqCst;

pub(crate) use cache::SnapshotCache;
pub use cache::SnapshotOptions;
pub use directory::SNAPSHOT_FILE_PREFIX;
use file::{Snapshot, SnapshotKey};
use refquorum_types::ObjectId;
use selection::Selection;
use shortage::{retry_on_shortage, run_temporary_step};
use update::MissingObjects;

use super::writer::{EntryFormat, PackOutput, WAITING_KEEPALIVE_INTERVAL, write_entries};
use super::{PackPrefix, PackSpecification, list_objects};
use crate::pack::encode_pack_header;
use crate::{ObjectKind, ObjectReader, Result};

/// An update with more objects holds [`Snapshot::bulk_lock`], so that concurrent clones do not repeat its work.
const MAX_CONCURRENT_UPDATE_COUNT: usize = 4096;
/// A clone whose snapshot is erased or full tries one new snapshot.
const MAX_ATTEMPT_COUNT: usize = 2;
/// A request for fewer blobs is served per object, so that identical requests share its pack.
const MIN_BLOB_COUNT: usize = 32;

/// Writes the pack of `specification` from a snapshot. Returns false, after at most keepalives, if none applies.
pub(super) fn write_snapshot_pack(
    reader: &ObjectReader<'_>,
    specification: &PackSpecification,
    output: &mut dyn std::io::Write,
) -> Result<bool> {
    let is_enabled = |cache: &&SnapshotCache| cache.options.disk_capacity_bytes > 0;
    let Some(cache) =
        reader.cache.snapshots.as_ref().filter(is_enabled).filter(|_| specification.haves.is_empty())
    else {
        return Ok(false);
    };
    let mut output = PackOutput::new(Some(reader.get_object_format()), output);
    let Some(selection) = select_objects(cache, reader, specification, &mut output)? else {
        return Ok(false);
    };
    let list = retry_on_shortage(reader, &mut output, |output| {
        list_objects(reader, specification, Some(&selection), &mut || output.keep_alive())
    })?;
    output.write_bytes(&encode_pack_header((list.objects.len() + selection.count_objects()) as u32))?;
    // The commit comes first, as in Git's packs. No listed object has a delta base in the selection.
    write_entries(reader, &list, &specification.options, EntryFormat::Git, &mut output)?;
    selection.copy_entries(&mut output)?;
    output.finish_pack().map(|()| true)
}

fn select_objects<'a>(
    cache: &SnapshotCache,
    reader: &ObjectReader<'a>,
    specification: &PackSpecification,
    output: &mut PackOutput<'_>,
) -> Result<Option<Selection<'a>>> {
    let PackSpecification { wants, options, .. } = specification;
    if !options.use_offset_deltas {
        return Ok(None);
    } else if wants.len() >= MIN_BLOB_COUNT && wants.iter().all(|(_, kind)| *kind == ObjectKind::Blob) {
        return select_blobs(cache, reader, wants.iter().map(|(oid, _)| oid));
    }
    let kinds = options.filter.list_whole_kinds().filter(|kinds| kinds.contains(&ObjectKind::Tree));
    let (Some(tip), Some(kinds)) = (specification.find_depth_one_tip(reader)?, kinds) else {
        return Ok(None);
    };
    let key = SnapshotKey { repository: reader.cache_key, has_blobs: kinds.contains(&ObjectKind::Blob) };
    select_tree(cache, reader, key, reader.load_commit(&tip, |commit| commit.tree)?, output)
}

/// Selects those of `blobs` that the snapshot has. The checkout of a sparse or blobless clone requests them.
fn select_blobs<'a, 'b>(
    cache: &SnapshotCache,
    reader: &ObjectReader<'a>,
    blobs: impl Iterator<Item = &'b ObjectId>,
) -> Result<Option<Selection<'a>>> {
    let key = SnapshotKey { repository: reader.cache_key, has_blobs: true };
    let Some(snapshot) = cache.find_snapshot(key) else { return Ok(None) };
    let roots: Vec<_> = blobs.filter_map(|oid| snapshot.find_row(oid)).collect();
    (!roots.is_empty()).then(|| Selection::from_roots(reader, snapshot, &roots)).transpose()
}

fn select_tree<'a>(
    cache: &SnapshotCache,
    reader: &ObjectReader<'a>,
    key: SnapshotKey,
    tree: ObjectId,
    output: &mut PackOutput<'_>,
) -> Result<Option<Selection<'a>>> {
    if cache.find_snapshot(key).is_none() && update::is_small_tree(cache, reader, tree, output)? {
        return Ok(None);
    }
    retry_on_shortage(reader, output, |output| select_large_tree(cache, reader, key, tree, output))
}

fn select_large_tree<'a>(
    cache: &SnapshotCache,
    reader: &ObjectReader<'a>,
    key: SnapshotKey,
    tree: ObjectId,
    output: &mut PackOutput<'_>,
) -> Result<Option<Selection<'a>>> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let Some(snapshot) = cache.open_snapshot(key) else { break };
        let root = match run_temporary_step(reader, || add_tree(cache, reader, &snapshot, tree, output)) {
            Err(_) if snapshot.is_closed() => continue,
            result => result?,
        };
        snapshot.index.write().record_root(root);
        let selection = Selection::from_roots(reader, snapshot, &[root])?;
        if let Some(replacement) =
            run_temporary_step(reader, || compaction::compact_if_due(cache, &selection))
            && let Some(root) = replacement.find_row(&tree)
        {
            return Selection::from_roots(reader, replacement, &[root]).map(Some);
        }
        return Ok(Some(selection));
    }
    Ok(None)
}

/// Appends what `snapshot` lacks of `tree`, and returns the row of `tree`.
fn add_tree(
    cache: &SnapshotCache,
    reader: &ObjectReader<'_>,
    snapshot: &Snapshot,
    tree: ObjectId,
    output: &mut PackOutput<'_>,
) -> Result<u32> {
    let mut bulk_guard = None;
    let mut max_count = if snapshot.has_root() { MAX_CONCURRENT_UPDATE_COUNT } else { 0 };
    loop {
        if snapshot.is_loaded.load(SeqCst)
            && let Some(missing) =
                MissingObjects::list_objects(reader, Some(snapshot), tree, max_count, output)?
        {
            missing.append_objects(cache, reader, snapshot, output)?;
            return Ok(snapshot.find_row(&tree).expect("the update has appended the tree"));
        } else if bulk_guard.is_some() {
            parallel::prefetch_trees(reader, snapshot, tree, output)?;
            max_count = usize::MAX;
            continue;
        }
        // The first keepalive starts the response, after which a shortage of memory means a wait.
        reader.reservation.map_or(Ok(()), |reservation| reservation.reserve_headroom())?;
        while bulk_guard.is_none() {
            bulk_guard = snapshot.bulk_lock.try_lock_for(WAITING_KEEPALIVE_INTERVAL);
            if bulk_guard.is_none() {
                output.send_keepalive()?;
            }
        }
        snapshot.check_open()?;
        batch::load_index(cache, snapshot, output)?;
        max_count = MAX_CONCURRENT_UPDATE_COUNT;
    }
}
