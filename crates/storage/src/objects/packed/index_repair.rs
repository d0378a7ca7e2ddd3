//! Rebuilds the derived files of the packed tier: an index from a scan of its pack, and a locator from the indexes.

use std::io::{self, BufReader, Read, Write};

use foldhash::HashMap;
use parking_lot::Mutex;
use refquorum_git::packed::scan_stored_pack;
use refquorum_git::{CacheKey, EntrySource, ObjectCache, ObjectReader, StoredEntry};
use refquorum_types::{ObjectFormat, ObjectId};

use super::MaintenanceSource;
use super::writer::{ManifestUpdate, update_locators};
use crate::SpaceUse;
use crate::error::{create_corruption_error, is_data_loss, is_device_error, repeat_failed_read};
use crate::objects::{COPY_CHUNK_BYTES, Damage, ObjectStore, convert_git_error};
use crate::pacing::Urgency;
use crate::packs::{ChecksumWriter, FileRecord, PackSet};

const OBJECT_CACHE_BYTES: u64 = 64 << 20;

/// The entries that the scan of one pack has found so far, and those of the older packs.
struct ScannedSource<'a> {
    source: &'a MaintenanceSource<'a>,
    packs: &'a PackSet,
    pack_index: usize,
    entries: Mutex<HashMap<ObjectId, StoredEntry>>,
}

impl EntrySource for ScannedSource<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        self.source.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        if let Some(entry) = self.entries.lock().get(oid) {
            return Ok(Some(*entry));
        }
        let Some(found) = self.packs.find_oldest_entry(oid, self.pack_index)? else { return Ok(None) };
        let is_damaged = self.source.store.list_recorded_packs().contains(&found.entry.file);
        Ok(Some(if is_damaged {
            self.source.find_repaired_copy(oid)?.unwrap_or(found.entry)
        } else {
            found.entry
        }))
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.source.read_entry(entry, start, buffer)
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        self.source.report_corruption(entry);
    }
}

/// Ends where the file is deleted or truncated, so that the scan finds the pack invalid.
struct PackInput<'a> {
    source: &'a MaintenanceSource<'a>,
    file: FileRecord,
    offset: u64,
    checksums: ChecksumWriter<'a>,
}

impl Read for PackInput<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.file.length - self.offset).min(buffer.len() as u64) as usize;
        match self.source.store.engine.data_files.read_data(
            self.file.number,
            self.offset,
            &mut buffer[..length],
        ) {
            Err(error) if is_data_loss(&error) && !is_device_error(&error) => return Ok(0),
            result => result?,
        }
        self.offset += length as u64;
        self.checksums.write_all(&buffer[..length]).map(|()| length)
    }
}

impl ObjectStore {
    /// Does only the part of [`Self::run_due_packing`] without which lookups fail. It needs no refs. Blocks.
    pub fn repair_pack_indexes(&self) -> io::Result<()> {
        if !self.has_damaged_files() {
            return Ok(());
        }
        self.repair_indexes(&MaintenanceSource::new(self, Urgency::Requested))
    }

    /// Replaces the damaged indexes and locators.
    pub(super) fn repair_indexes(&self, source: &MaintenanceSource<'_>) -> io::Result<()> {
        let get_file = |damage| if let Damage::PackIndex(file) = damage { Some(file) } else { None };
        // A scan looks up bases in older packs, so it can reveal the next damaged file.
        while let files @ [_, ..] = &Vec::from_iter(self.list_damage().into_iter().filter_map(get_file))[..] {
            let _guard = source.lock_maintenance()?;
            let mut update = ManifestUpdate::begin_update(source, SpaceUse::Maintenance)?;
            update.manifest.locators.retain(|locator| !files.contains(&locator.file.number));
            let pack_index = update.manifest.packs.iter().position(|pack| files.contains(&pack.index.number));
            let result = if update.manifest != update.packs.manifest {
                update.commit_update()
            } else if let Some(pack_index) = pack_index {
                let file = update.manifest.packs[pack_index].index;
                update.account_for_links(file, file.length, Urgency::Requested);
                rebuild_index(source, &mut update, pack_index).and_then(|()| update.commit_update())
            } else {
                files.iter().for_each(|file| self.clear_damage(Damage::PackIndex(*file)));
                update_locators(source)
            };
            let has_new_damage =
                || self.list_damage().into_iter().filter_map(get_file).any(|file| !files.contains(&file));
            result.or_else(|error| if has_new_damage() { Ok(()) } else { Err(error) })?;
        }
        Ok(())
    }
}

/// If the pack is damaged too, its oids are unknown, which counts as damage of the node's index.
fn rebuild_index(
    source: &MaintenanceSource<'_>,
    update: &mut ManifestUpdate<'_>,
    pack_index: usize,
) -> io::Result<()> {
    let (store, packs) = (source.store, update.packs.clone());
    let file = packs.manifest.packs[pack_index].data;
    let scan_pack = || {
        let scanned = ScannedSource { source, packs: &packs, pack_index, entries: Mutex::default() };
        let (cache, mut sink) = (ObjectCache::new(OBJECT_CACHE_BYTES), io::sink());
        let reader = ObjectReader::new(&scanned, &cache, CacheKey::from_repository(&store.repository));
        let input = PackInput { source, file, offset: 0, checksums: ChecksumWriter::new(&mut sink) };
        let mut input = BufReader::with_capacity(COPY_CHUNK_BYTES as usize, input);
        let mut add_entry = |entry: StoredEntry| {
            scanned.entries.lock().insert(entry.oid, entry);
            source.pace_step()
        };
        match scan_stored_pack(&reader, file.number, &mut input, &mut add_entry) {
            Ok(()) => Ok((scanned.entries.into_inner(), input.into_inner().checksums.finish_checksums())),
            Err(error @ refquorum_git::Error::InvalidPack(_)) => Err(create_corruption_error(format!(
                "pack {} of {:?} and its index are damaged: {error}",
                file.number, store.repository
            ))),
            Err(error) => Err(convert_git_error(error)),
        }
    };
    let (health, path) = (&store.engine.health, store.engine.data_files.get_path(file.number));
    let (entries, checksums) = repeat_failed_read(scan_pack).map_err(|error| {
        health.inspect_index_error(match is_device_error(&error) && health.has_bad_sector(&path) {
            true => create_corruption_error(format!(
                "pack {} of {:?} has a bad sector, and its index is damaged",
                file.number, store.repository
            )),
            false => error,
        })
    })?;
    let (index, layout) = update.write_index(entries.values(), &checksums)?;
    let pack = &mut update.manifest.packs[pack_index];
    (pack.index, pack.layout) = (index, layout);
    tracing::warn!(repository = ?store.repository, file = file.number, "rebuilt the damaged index of a pack");
    Ok(())
}
