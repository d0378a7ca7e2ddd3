//! Lists and appends the objects of a tree that a snapshot lacks.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use refquorum_types::ObjectId;

use super::appender::{Appender, BATCH_SIZE, NewEntry, compress_object, encode_entry};
use super::file::Snapshot;
use super::index::RowSet;
use super::{MAX_CONCURRENT_UPDATE_COUNT, SnapshotCache};
use crate::generate::objects::visit_entries;
use crate::generate::writer::PackOutput;
use crate::memory::PeakSize;
use crate::pack::EntryType;
use crate::{BYTES_PER_OID, Delta, ObjectKind, ObjectReader, OidSet, Result, StoredEntry};

/// The threads that load the blobs of a large update, including the caller's.
const BULK_THREAD_COUNT: usize = 4;
/// Only one thread of an update at a time loads a larger object.
const MAX_CONCURRENT_OBJECT_SIZE: u64 = 1 << 20;
const BLOBS_PER_TASK: usize = 256;
/// A larger blob that is stored whole is not copied to the snapshot, because its lookup costs little per byte.
const MAX_COPIED_STREAM_SIZE: u64 = 128 << 10;

#[derive(Default)]
pub(super) struct MissingObjects {
    blobs: Vec<ObjectId>,
    /// Each tree follows its subtrees.
    trees: Vec<ObjectId>,
    oids: OidSet,
    /// The rows of the snapshot to which `trees` link.
    linked_rows: Vec<u32>,
}

/// Returns whether `tree` has too few objects for a snapshot.
pub(super) fn is_small_tree(
    cache: &SnapshotCache,
    reader: &ObjectReader<'_>,
    tree: ObjectId,
    output: &mut PackOutput<'_>,
) -> Result<bool> {
    let max_count = cache.options.min_object_count.saturating_sub(1);
    Ok(MissingObjects::list_objects(reader, None, tree, max_count, output)?.is_some())
}

impl MissingObjects {
    /// Reads only the trees that `snapshot` lacks. Returns `None` if more than `max_count` objects are missing.
    pub(super) fn list_objects(
        reader: &ObjectReader<'_>,
        snapshot: Option<&Snapshot>,
        root: ObjectId,
        max_count: usize,
        output: &mut PackOutput<'_>,
    ) -> Result<Option<Self>> {
        let find_row = |oid: &ObjectId| snapshot?.find_row(oid);
        let has_blobs = snapshot.is_none_or(|snapshot| snapshot.key.has_blobs);
        let (mut missing, peak_size) = (Self::default(), PeakSize::default());
        // Each tree with whether its subtrees have been listed.
        let mut pending = Vec::from_iter(find_row(&root).is_none().then_some((root, false)));
        while let Some((tree, is_expanded)) = pending.pop() {
            if is_expanded {
                missing.trees.push(tree);
                continue;
            } else if !missing.oids.insert(tree) {
                continue;
            }
            pending.push((tree, true));
            visit_entries(reader, &tree, |(oid, kind)| {
                if (has_blobs || kind == ObjectKind::Tree) && missing.oids.len() <= max_count {
                    match find_row(&oid) {
                        Some(row) => missing.linked_rows.push(row),
                        None if kind == ObjectKind::Tree => pending.push((oid, false)),
                        None => missing.blobs.extend(missing.oids.insert(oid).then_some(oid)),
                    }
                }
                Ok(())
            })?;
            if missing.oids.len() > max_count {
                return Ok(None);
            }
            // The smaller list of an ordinary clone is freed before its response fills the output buffers.
            let size = (BYTES_PER_OID + size_of::<ObjectId>())
                * missing.oids.len().saturating_sub(MAX_CONCURRENT_UPDATE_COUNT)
                + 2 * (size_of_val(&pending[..]) + size_of_val(&missing.linked_rows[..]));
            reader.charge_bytes(peak_size.record_size(size))?;
            output.keep_alive()?;
        }
        Ok(Some(missing))
    }

    /// After a failure, the next update continues with the remaining objects.
    pub(super) fn append_objects(
        &self,
        cache: &SnapshotCache,
        reader: &ObjectReader<'_>,
        snapshot: &Snapshot,
        output: &mut PackOutput<'_>,
    ) -> Result<()> {
        if self.trees.is_empty() {
            return Ok(());
        }
        let thread_count = if self.blobs.len() > MAX_CONCURRENT_UPDATE_COUNT { BULK_THREAD_COUNT } else { 1 };
        reader.charge_bytes(2 * BATCH_SIZE * thread_count)?;
        let reached_rows = snapshot.index.read().mark_reachable(&self.linked_rows, false);
        let update = Update {
            cache,
            reader: *reader,
            snapshot,
            missing: self,
            reached_rows,
            thread_count,
            large_object_lock: Mutex::default(),
        };
        update.append_blobs(output)?;
        let mut appender = Appender::new(cache, snapshot);
        for tree in &self.trees {
            update.append_tree(&mut appender, tree)?;
            output.keep_alive()?;
        }
        Ok(appender.flush_batch()?)
    }
}

struct Update<'a> {
    cache: &'a SnapshotCache,
    reader: ObjectReader<'a>,
    snapshot: &'a Snapshot,
    missing: &'a MissingObjects,
    /// The objects of the cloned tree that are not in `missing`.
    reached_rows: RowSet,
    thread_count: usize,
    large_object_lock: Mutex<()>,
}

impl Update<'_> {
    fn append_blobs(&self, output: &mut PackOutput<'_>) -> Result<()> {
        let (blobs, next_task) = (&self.missing.blobs, AtomicUsize::new(0));
        let run_tasks = |keep_alive: &mut dyn FnMut() -> Result<()>| -> Result<()> {
            let mut appender = Appender::new(self.cache, self.snapshot);
            while let Some(oids) = blobs.chunks(BLOBS_PER_TASK).nth(next_task.fetch_add(1, Relaxed)) {
                oids.iter()
                    .try_for_each(|oid| self.append_blob(&mut appender, *oid).and_then(|()| keep_alive()))
                    .inspect_err(|_| next_task.store(blobs.len(), Relaxed))?;
            }
            Ok(appender.flush_batch()?)
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> =
                (1..self.thread_count).map(|_| scope.spawn(|| run_tasks(&mut || Ok(())))).collect();
            run_tasks(&mut || output.keep_alive())?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("loading a blob does not panic"))
        })
    }

    /// Returns the delta of `entry` if its base is in the cloned tree.
    fn find_usable_delta(&self, entry: &StoredEntry) -> Option<Delta> {
        let is_reached = |oid| self.snapshot.find_row(oid).is_some_and(|row| self.reached_rows.has_row(row));
        let delta = entry.header.delta.as_ref().filter(|_| !entry.header.is_short_delta())?;
        (self.missing.oids.contains(&delta.base) || is_reached(&delta.base)).then_some(*delta)
    }

    /// Appends `oid` after its usable delta bases.
    fn append_blob(&self, appender: &mut Appender<'_>, oid: ObjectId) -> Result<()> {
        let (mut chain, mut next_oid) = (Vec::<StoredEntry>::new(), Some(oid));
        while let Some(oid) = next_oid
            && !appender.has_object(&oid)
            && chain.iter().all(|entry| entry.oid != oid)
        {
            let entry = self.reader.get_entry(&oid)?;
            next_oid = self.find_usable_delta(&entry).map(|delta| delta.base);
            chain.push(entry);
        }
        chain.iter().rev().try_for_each(|entry| self.append_entry(appender, entry, Vec::new()))
    }

    fn append_tree(&self, appender: &mut Appender<'_>, tree: &ObjectId) -> Result<()> {
        if appender.has_object(tree) {
            return Ok(());
        }
        let mut links = Vec::new();
        visit_entries(&self.reader, tree, |(oid, kind)| {
            links.extend((self.snapshot.key.has_blobs || kind == ObjectKind::Tree).then_some(oid));
            Ok(())
        })?;
        self.append_entry(appender, &self.reader.get_entry(tree)?, links)
    }

    fn append_entry(
        &self,
        appender: &mut Appender<'_>,
        entry: &StoredEntry,
        links: Vec<ObjectId>,
    ) -> Result<()> {
        // Earlier versions of the object would only evict reusable objects.
        let (reader, header) = (ObjectReader { caches_delta_results: false, ..self.reader }, &entry.header);
        let is_whole_blob = header.delta.is_none() && header.kind == ObjectKind::Blob;
        let delta = self.find_usable_delta(entry).filter(|delta| appender.has_object(&delta.base));
        let mut bytes = Vec::new();
        if !is_whole_blob || header.compressed_size <= MAX_COPIED_STREAM_SIZE {
            let buffer_size = if is_whole_blob { header.compressed_size } else { header.size };
            let _guard = (buffer_size > MAX_CONCURRENT_OBJECT_SIZE).then(|| self.large_object_lock.lock());
            let other_size = buffer_size.min(MAX_CONCURRENT_OBJECT_SIZE) * (self.thread_count as u64 - 1);
            reader.charge_object(buffer_size + other_size)?;
            bytes = match delta {
                Some(Delta { base, size, .. }) => {
                    encode_entry(EntryType::RefDelta { base }, size, &reader.read_stream(entry)?)
                }
                None if is_whole_blob => {
                    encode_entry(EntryType::Whole(header.kind), header.size, &reader.read_stream(entry)?)
                }
                None => compress_object(&reader.resolve_entry(entry)?.object),
            };
        }
        Ok(appender.add_entry(NewEntry {
            oid: entry.oid,
            bytes,
            base: delta.map(|delta| delta.base),
            links,
        })?)
    }
}
