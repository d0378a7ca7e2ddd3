//! Replaces a snapshot with a copy of the entries of its recently cloned trees.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use super::SnapshotCache;
use super::appender::{Appender, NewEntry};
use super::file::Snapshot;
use super::selection::Selection;
use super::similarity::encode_object;
use crate::Result;

/// Reading an object from the object store costs a clone about as much as skipping this many bytes.
const UNUSABLE_DELTA_WEIGHT: u64 = 32 << 10;

/// Compacts the snapshot of `selection` if it has grown by half, so that the cost per appended byte is constant.
/// Returns the replacement.
pub(super) fn compact_if_due(cache: &SnapshotCache, selection: &Selection<'_>) -> Option<Arc<Snapshot>> {
    let source = &*selection.snapshot;
    let _bulk_guard = source.bulk_lock.try_lock()?;
    let size = source.file_size.load(SeqCst) + UNUSABLE_DELTA_WEIGHT * selection.unusable_delta_count as u64;
    let compacted_size = source.compacted_size.compare_exchange(0, size, SeqCst, SeqCst).err()?;
    if size <= compacted_size * 3 / 2 {
        return None;
    }
    // After a failure, `source` stays in use, and the next attempt needs further growth.
    source.compacted_size.store(size, SeqCst);
    let _guard = source.append_lock.lock();
    let target = cache.create_replacement(source)?;
    copy_recent_trees(cache, selection, &target).ok()?;
    target.compacted_size.store(target.file_size.load(SeqCst), SeqCst);
    cache.publish_replacement(source, &target);
    Some(target)
}

fn copy_recent_trees(cache: &SnapshotCache, selection: &Selection<'_>, target: &Snapshot) -> Result<()> {
    let (source, mut appender) = (&*selection.snapshot, Appender::new(cache, target));
    let roots = Vec::from(source.index.read().roots.clone());
    // Only the objects of `selection` are pinned, so the deltas of the other trees need their bases.
    let rows = source.index.read().mark_reachable(&roots, true);
    source.visit_entries(&rows, |row_index, row, bytes| {
        let index = source.index.read();
        let get_oid = |row_index: u32| index.get_row(row_index).oid;
        let is_selected = selection.rows.has_row(row_index);
        let mut entry = NewEntry {
            oid: row.oid,
            bytes: bytes.unwrap_or_default().to_vec(),
            base: row.get_base().map(get_oid),
            links: index.get_links(row).iter().copied().map(get_oid).collect(),
            min_hash: row.min_hash.filter(|_| is_selected),
        };
        drop(index);
        if is_selected && row.get_base().is_some_and(|base| !selection.rows.has_row(base)) {
            let (reader, is_in_tree) = (&selection.reader, |oid: &_| selection.is_selected(oid));
            let encoded = encode_object(
                reader,
                &appender,
                (row.oid, &reader.load_object(&row.oid)?),
                None,
                is_in_tree,
            )?;
            entry = NewEntry { links: entry.links, ..encoded };
        }
        Ok(appender.add_entry(entry)?)
    })?;
    appender.flush_batch()?;
    for root in roots {
        let oid = source.index.read().get_row(root).oid;
        let row_index = target.find_row(&oid).expect("each root has been copied");
        target.index.write().record_root(row_index);
    }
    Ok(())
}
