//! Lists and appends the objects of a tree that a snapshot lacks.

use parking_lot::Mutex;
use refquorum_types::ObjectId;

use super::appender::{Appender, BATCH_SIZE, NewEntry, encode_entry};
use super::file::Snapshot;
use super::index::RowSet;
use super::parallel::{MAX_CONCURRENT_OBJECT_SIZE, count_threads, run_tasks};
use super::similarity::{COMPARED_SIZES, encode_object};
use super::{MAX_CONCURRENT_UPDATE_COUNT, SnapshotCache};
use crate::generate::objects::visit_entries;
use crate::generate::writer::PackOutput;
use crate::memory::PeakSize;
use crate::pack::EntryType;
use crate::zlib::inflate_bytes;
use crate::{BYTES_PER_OID, Delta, Object, ObjectKind, ObjectReader, OidSet, Result, StoredEntry};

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
        let thread_count = count_threads(reader, &self.blobs);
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
        run_tasks(&self.reader, &self.missing.blobs, output, |oids, keep_alive| {
            let mut appender = Appender::new(self.cache, self.snapshot);
            oids.iter()
                .try_for_each(|oid| self.append_blob(&mut appender, *oid).and_then(|()| keep_alive()))?;
            Ok(appender.flush_batch()?)
        })
    }

    fn is_in_tree(&self, oid: &ObjectId) -> bool {
        self.missing.oids.contains(oid)
            || self.snapshot.find_row(oid).is_some_and(|row| self.reached_rows.has_row(row))
    }

    /// Returns the delta of `entry` if its base is in the cloned tree.
    fn find_usable_delta(&self, entry: &StoredEntry) -> Option<Delta> {
        entry.header.delta.filter(|delta| !entry.header.is_short_delta() && self.is_in_tree(&delta.base))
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
        if is_whole_blob && header.compressed_size > MAX_COPIED_STREAM_SIZE {
            return Ok(appender.add_entry(NewEntry::from_oid(entry.oid))?);
        }
        let is_copied = is_whole_blob && !COMPARED_SIZES.contains(&header.size);
        let buffer_size = if is_copied { header.compressed_size } else { header.size };
        let _guard = (buffer_size > MAX_CONCURRENT_OBJECT_SIZE).then(|| self.large_object_lock.lock());
        let other_size = buffer_size.min(MAX_CONCURRENT_OBJECT_SIZE) * (self.thread_count as u64 - 1);
        reader.charge_object(buffer_size + other_size)?;
        let copy_entry = |entry_type, size, base| -> Result<NewEntry> {
            let bytes = encode_entry(entry_type, size, &reader.read_stream(entry)?);
            Ok(NewEntry { bytes, base, ..NewEntry::from_oid(entry.oid) })
        };
        let new_entry = match self.find_usable_delta(entry).filter(|delta| appender.has_object(&delta.base)) {
            Some(Delta { base, size, .. }) => copy_entry(EntryType::RefDelta { base }, size, Some(base))?,
            None if is_copied => copy_entry(EntryType::Whole(header.kind), header.size, None)?,
            None => {
                // The object cache gets no whole blob, and `resolve_entry` reports an invalid stream.
                let stream = is_whole_blob.then(|| reader.read_stream(entry)).transpose()?;
                let object = match stream.as_ref().and_then(|stream| inflate_bytes(stream, header.size)) {
                    Some((data, _)) => Object { kind: header.kind, data: data.into() },
                    None => reader.resolve_entry(entry)?.object,
                };
                encode_object(&reader, appender, (entry.oid, &object), stream, |oid| self.is_in_tree(oid))?
            }
        };
        Ok(appender.add_entry(NewEntry { links, ..new_entry })?)
    }
}
