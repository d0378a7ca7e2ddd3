//! Replaces damaged entries with copies from a peer, from a push or from the store itself.

use std::io::{self, Read, Write};

use foldhash::HashMap;
use refquorum_git::object::visit_links;
use refquorum_git::{
    CacheKey, Content, EntrySource, IndexedPack, ObjectCache, ObjectKind, ObjectReader, PackData, PackEntry,
    StoredEntry, TemporaryFile,
};
use refquorum_types::{ObjectFormat, ObjectId};

use super::insert::{MAX_LOGGED_PACK_BYTES, Payload, check_manifest};
use super::{COPY_CHUNK_BYTES, Damage, ObjectStore, convert_git_error};
use crate::SpaceUse;
use crate::error::is_data_loss;

pub(super) const OBJECT_CACHE_BYTES: u64 = 16 << 20;
/// The `file` of an entry that is in the pack and not in the store.
const PACK_FILE: u64 = u64::MAX;

impl ObjectStore {
    /// Replaces each damaged stored object of which `pack` has a copy, and returns their count. Fails if such a copy
    /// has another hash. The base of each delta in `pack` must be in `pack` or intact in the store. Blocks.
    pub fn repair_pack(&self, pack: IndexedPack) -> io::Result<u64> {
        check_manifest(&pack).map_err(io::Error::other)?;
        let _guard = self.maintenance_lock.lock();
        let repaired_count = self.repair_entries(&pack.manifest.entries, &Content::open_pack(&pack.data))?;
        self.engine.block_until_all_indexed().map(|()| repaired_count)
    }

    /// Stores the whole entries of `pack`, to which stored objects link although they are absent. Fails if one has
    /// another hash. Blocks.
    pub fn restore_absent_objects(&self, pack: IndexedPack) -> io::Result<()> {
        check_manifest(&pack).map_err(io::Error::other)?;
        let (_guard, data) = (self.maintenance_lock.lock(), &Content::open_pack(&pack.data));
        let (source, cache) =
            (PackSource::new(self, &pack.manifest.entries, data), ObjectCache::new(OBJECT_CACHE_BYTES));
        for copy in pack.manifest.entries.iter().map(locate_in_pack) {
            source.check_hash(&cache, &copy)?;
            self.store_whole_copy(&source, &cache, &copy)?;
        }
        self.engine.block_until_all_indexed()
    }

    /// Like [`Self::repair_pack`], for `entries` of `data`. The caller holds `maintenance_lock` or pins the objects.
    pub(super) fn repair_entries(&self, entries: &[PackEntry], data: &Content) -> io::Result<u64> {
        if entries.is_empty() {
            return Ok(0);
        }
        let (source, cache) = (PackSource::new(self, entries, data), ObjectCache::new(OBJECT_CACHE_BYTES));
        let mut repaired_count = 0;
        for copy in entries.iter().map(locate_in_pack) {
            let unreadable_entries = self.list_unreadable_entries(&copy.oid)?;
            if !unreadable_entries.is_empty() {
                source.check_hash(&cache, &copy)?;
                // The record of the damaged pack precedes the copy, which the collector keeps because of it.
                unreadable_entries.iter().for_each(|entry| self.request_pack_repair(entry));
                self.store_whole_copy(&source, &cache, &copy)?;
                repaired_count += 1;
            }
            self.clear_damage(Damage::Object(copy.oid));
            unreadable_entries.iter().for_each(|entry| self.request_pack_repair(entry));
        }
        Ok(repaired_count)
    }

    /// Replaces or hides `damaged` with a young copy of `duplicate`, and requests a rewrite of its pack, if any. Returns
    /// false if `duplicate` is damaged too. The caller holds `maintenance_lock`.
    pub(super) fn repair_from_duplicate(
        &self,
        damaged: &StoredEntry,
        duplicate: &StoredEntry,
    ) -> io::Result<bool> {
        let cache = ObjectCache::new(OBJECT_CACHE_BYTES);
        if self.compute_stored_hash(duplicate, &cache)? != Some(damaged.oid) {
            return Ok(false);
        }
        self.request_pack_repair(damaged);
        if duplicate.header.delta.is_some() || self.find_young_entry(&damaged.oid)? != Some(*duplicate) {
            self.store_whole_copy(&RawSource(self), &cache, duplicate)?;
        }
        self.clear_damage(Damage::Object(damaged.oid));
        self.engine.block_until_all_indexed().map(|()| true)
    }

    /// Replaces the young entry of an object with the verified `copy` in `source`. A delta could form a cycle with
    /// the stored ones, so the object is stored whole.
    fn store_whole_copy(
        &self,
        source: &dyn EntrySource,
        cache: &ObjectCache,
        copy: &StoredEntry,
    ) -> io::Result<()> {
        let StoredEntry { oid, header, .. } = *copy;
        if header.delta.is_some() {
            let reader = ObjectReader::new(source, cache, CacheKey::from_repository(&self.repository));
            let (header, stream) = reader.encode_whole_entry(copy).map_err(convert_git_error)?;
            return self
                .replace_entries(&[PackEntry { oid, header, offset: 0 }], PackData::Memory(stream.into()))
                .map(drop);
        }
        let length = header.compressed_size;
        self.engine.space.check_write(length, SpaceUse::Maintenance)?;
        let payload = if length <= MAX_LOGGED_PACK_BYTES as u64 {
            let mut stream = vec![0; length as usize];
            source.read_entry(copy, 0, &mut stream)?;
            Payload::Logged(stream.into())
        } else {
            let mut file = TemporaryFile::create_file(&self.engine.directory.spool)?;
            let mut buffer = vec![0; COPY_CHUNK_BYTES as usize];
            for start in (0..length).step_by(buffer.len()) {
                let chunk = &mut buffer[..(length - start).min(COPY_CHUNK_BYTES) as usize];
                source.read_entry(copy, start, chunk)?;
                file.write_all(chunk)?;
            }
            self.prepare_file_payload(file)?
        };
        self.store_entries(&[PackEntry { oid, header, offset: 0 }], payload, |_, _| true).map(drop)
    }

    /// Verifies an object that was reported as damaged, and returns whether it needs a copy from a peer. It does not
    /// if it has been deleted, its base has been repaired, the failure was transient, or the store has an intact
    /// duplicate. Blocks.
    pub fn confirm_damage(&self, oid: &ObjectId) -> io::Result<bool> {
        let _guard = self.maintenance_lock.lock();
        let unreadable_entries = self.list_unreadable_entries(oid)?;
        if unreadable_entries.is_empty() {
            self.clear_damage(Damage::Object(*oid));
        }
        if let [damaged] = &unreadable_entries[..] {
            for duplicate in
                self.find_young_entry(oid)?.into_iter().chain(self.load_packs()?.list_entries(oid)?)
            {
                if duplicate != *damaged && self.repair_from_duplicate(damaged, &duplicate)? {
                    return Ok(false);
                }
            }
        }
        unreadable_entries.iter().try_for_each(|entry| self.store_under_actual_oid(entry))?;
        Ok(!unreadable_entries.is_empty())
    }

    /// Returns those of [`Self::list_used_entries`] whose own bytes or bases are damaged.
    pub(super) fn list_unreadable_entries(&self, oid: &ObjectId) -> io::Result<Vec<StoredEntry>> {
        let mut unreadable_entries = Vec::new();
        for entry in self.list_used_entries(oid)? {
            if self.compute_stored_hash(&entry, &ObjectCache::new(OBJECT_CACHE_BYTES))? != Some(*oid) {
                unreadable_entries.push(entry);
            }
        }
        Ok(unreadable_entries)
    }

    /// Returns `None` if `entry` or one of its bases is damaged. Unlike other reads, it accepts a reported entry.
    pub(super) fn compute_stored_hash(
        &self,
        entry: &StoredEntry,
        cache: &ObjectCache,
    ) -> io::Result<Option<ObjectId>> {
        match ObjectReader::new(&RawSource(self), cache, CacheKey::from_repository(&self.repository))
            .compute_hash(entry)
        {
            Err(refquorum_git::Error::Io(error)) if !is_data_loss(&error) => Err(error),
            result => Ok(result.unwrap_or_default()),
        }
    }

    /// If only the oid of `entry` is damaged, it holds an absent object to which others may link. This stores that
    /// object, before a collection takes `entry` for garbage.
    fn store_under_actual_oid(&self, entry: &StoredEntry) -> io::Result<()> {
        let Some(oid) = self.compute_stored_hash(entry, &ObjectCache::new(OBJECT_CACHE_BYTES))? else {
            return Ok(());
        };
        let (kind, mut links) = (entry.header.kind, Vec::new());
        if kind != ObjectKind::Blob {
            let (source, cache) = (RawSource(self), ObjectCache::new(OBJECT_CACHE_BYTES));
            let reader = ObjectReader::new(&source, &cache, CacheKey::from_repository(&self.repository));
            let data = reader.read_object(&entry.oid).map_err(convert_git_error)?.data;
            if visit_links(self.get_object_format(), kind, &data, |link, _| links.push(link)).is_err() {
                return Ok(());
            }
        }
        if self.find_entry(&oid)?.is_none() && self.find_missing(&links)?.is_empty() {
            let mut stream = vec![0; entry.header.compressed_size as usize];
            self.read_location(entry, 0, &mut stream)?;
            let entries = [PackEntry { oid, header: entry.header, offset: 0 }];
            self.engine
                .block_until_indexed(self.replace_entries(&entries, PackData::Memory(stream.into()))?)?;
        }
        Ok(())
    }
}

/// Reads entries whatever has been reported of them, and reports nothing.
struct RawSource<'a>(&'a ObjectStore);

impl EntrySource for RawSource<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        self.0.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.0.find_entry(oid)
    }

    fn find_base(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.0.find_base(oid)
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_current_location(entry, start, buffer, |_| {})
    }

    fn report_corruption(&self, _entry: &StoredEntry) {}
}

fn locate_in_pack(entry: &PackEntry) -> StoredEntry {
    StoredEntry { oid: entry.oid, header: entry.header, file: PACK_FILE, offset: entry.offset }
}

/// Reads from a pack first and from the store second.
struct PackSource<'a> {
    store: &'a ObjectStore,
    entries: HashMap<ObjectId, &'a PackEntry>,
    data: &'a Content,
}

impl<'a> PackSource<'a> {
    fn new(store: &'a ObjectStore, entries: &'a [PackEntry], data: &'a Content) -> Self {
        Self { store, entries: entries.iter().map(|entry| (entry.oid, entry)).collect(), data }
    }

    fn check_hash(&self, cache: &ObjectCache, copy: &StoredEntry) -> io::Result<()> {
        let reader = ObjectReader::new(self, cache, CacheKey::from_repository(&self.store.repository));
        match reader.verify_hash(copy).map_err(convert_git_error)? {
            true => Ok(()),
            false => Err(io::Error::other(format!("the copy of object {} has another hash", copy.oid))),
        }
    }
}

impl EntrySource for PackSource<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        self.store.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        match self.entries.get(oid) {
            Some(entry) => Ok(Some(locate_in_pack(entry))),
            None => self.store.find_entry(oid),
        }
    }

    /// A chain that has reached the store stays there, because a delta of the pack could close a cycle.
    fn find_base_for_entry(&self, entry: &StoredEntry, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        match self.entries.get(oid).filter(|_| entry.file == PACK_FILE) {
            Some(base) => Ok(Some(locate_in_pack(base))),
            None => self.store.find_base(oid),
        }
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        if entry.file != PACK_FILE {
            return self.store.read_entry(entry, start, buffer);
        }
        let offset = entry.offset + start;
        self.data.open_range(offset..offset + buffer.len() as u64).read_exact(buffer)
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        if entry.file != PACK_FILE {
            self.store.report_corruption(entry);
        }
    }
}
