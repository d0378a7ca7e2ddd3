//! Rewrites a pack whose index is damaged. A scan of the pack replaces that index meanwhile.

use std::io::{self, BufReader, Read};

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_git::packed::{PackPlan, PackSize, UnpackedCommits, scan_stored_pack};
use refquorum_git::{EntrySource, ObjectKind, StoredEntry};
use refquorum_types::{ObjectFormat, ObjectId};

use super::MaintenanceSource;
use super::writer::ManifestUpdate;
use crate::error::create_corruption_error;
use crate::objects::{COPY_CHUNK_BYTES, convert_git_error, is_data_loss};
use crate::packs::{FileRecord, Manifest, PackRecord, PackSet};

const UNLIMITED_SIZE: PackSize = PackSize { object_count: u64::MAX, byte_count: u64::MAX };

/// The scanned entries of one pack, and the older packs.
struct ScannedSource<'a> {
    source: &'a MaintenanceSource<'a>,
    older_packs: PackSet,
    entries: Mutex<HashMap<ObjectId, StoredEntry>>,
}

impl EntrySource for ScannedSource<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        self.source.get_object_format()
    }

    /// A whole young entry may be the repaired copy of a base.
    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        if let Some(entry) = self.entries.lock().get(oid) {
            return Ok(Some(*entry));
        }
        let Some(found) = self.older_packs.find_oldest_entry(oid, usize::MAX)? else { return Ok(None) };
        Ok(self
            .source
            .find_young_entry(oid)?
            .filter(|copy| copy.header.delta.is_none())
            .or(Some(found.entry)))
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.source.read_entry(entry, start, buffer)
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        self.source.report_corruption(entry);
    }
}

/// Ends at lost bytes, so that they count as damage of the pack.
struct FileInput<'a> {
    source: &'a MaintenanceSource<'a>,
    file: FileRecord,
    offset: u64,
}

impl Read for FileInput<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.file.length - self.offset).min(buffer.len() as u64);
        let files = &self.source.store.engine.data_files;
        match files.read_data(self.file.number, self.offset, &mut buffer[..length as usize]) {
            Err(error) if is_data_loss(&error) => return Ok(0),
            result => result?,
        }
        self.offset += length;
        Ok(length as usize)
    }
}

/// Replaces the pack at `pack_index` in `update`. If it is damaged too, its oids are unknown, which counts as damage of
/// the node's index.
pub(super) fn rewrite_unindexed_pack(
    source: &MaintenanceSource<'_>,
    update: &mut ManifestUpdate<'_>,
    pack_index: usize,
) -> io::Result<()> {
    let (store, PackRecord { data, tip, commit_sample, .. }) =
        (source.store, update.manifest.packs[pack_index].clone());
    let manifest = Manifest { packs: update.manifest.packs[..pack_index].into(), ..update.manifest.clone() };
    let older_packs = PackSet::new(store.engine.clone(), store.repository.clone(), manifest);
    let scanned = ScannedSource { source, older_packs, entries: Mutex::default() };
    let (reader, mut plan) = (source.create_reader(&scanned), PackPlan::default());
    let mut input =
        BufReader::with_capacity(COPY_CHUNK_BYTES as usize, FileInput { source, file: data, offset: 0 });
    let mut add_entry = |entry: StoredEntry| {
        scanned.entries.lock().insert(entry.oid, entry);
        plan.add_entry(entry);
        source.pace_step()
    };
    match scan_stored_pack(&reader, data.number, &mut input, &mut add_entry) {
        Err(error @ refquorum_git::Error::InvalidPack(_)) => {
            let detail =
                format!("pack {} of {:?} and its index are damaged: {error}", data.number, store.repository);
            return Err(store.engine.health.inspect_index_error(create_corruption_error(detail)));
        }
        result => result.map_err(convert_git_error)?,
    }
    if tip.is_some() {
        let commits = plan.iterate_entries().filter(|entry| entry.header.kind == ObjectKind::Commit);
        let segment =
            UnpackedCommits::from_lost_segment(&reader, &scanned.older_packs, commits.map(|entry| entry.oid))
                .and_then(|mut commits| commits.plan_segment(&reader, &scanned.older_packs, UNLIMITED_SIZE));
        plan = match segment.map_err(convert_git_error)? {
            Some((actual_tip, new_plan))
                if Some(actual_tip) == tip
                    && new_plan.get_size().object_count == plan.get_size().object_count =>
            {
                new_plan
            }
            _ => return Err(io::Error::other(format!("pack {} is not the segment of {tip:?}", data.number))),
        };
    }
    let pack = update.write_retaining_pack(&reader, plan, tip, pack_index)?;
    update
        .manifest
        .packs
        .splice(pack_index..=pack_index, pack.map(|pack| PackRecord { commit_sample, ..pack }));
    Ok(())
}
