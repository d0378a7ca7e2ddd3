//! Replaces damaged entries with copies from a peer.

use std::io::{self, Read};

use foldhash::HashMap;
use refquorum_git::object::visit_links;
use refquorum_git::{
    CacheKey, EntrySource, IndexedPack, ObjectCache, ObjectKind, ObjectReader, PackData, PackEntry,
    StoredEntry,
};
use refquorum_types::{ObjectFormat, ObjectId};

use super::insert::check_manifest;
use super::{Damage, ObjectStore, OidSet, convert_git_error};
use crate::error::is_data_loss;

const OBJECT_CACHE_BYTES: u64 = 16 << 20;
/// The `file` of an entry that is in the pack and not in the store.
const PACK_FILE: u64 = u64::MAX;

impl ObjectStore {
    /// Replaces each damaged stored object of which `pack` has a copy, and returns their count. Fails if such a copy
    /// has another hash. The base of each delta in `pack` must be in `pack` or intact in the store. Blocks.
    pub fn repair_pack(&self, pack: IndexedPack) -> io::Result<u64> {
        check_manifest(&pack).map_err(io::Error::other)?;
        let _guard = self.maintenance_lock.lock();
        let entries = pack.manifest.entries.iter().map(|entry| (entry.oid, entry)).collect();
        let source = PackSource { store: self, entries, data: &pack.data };
        let cache = ObjectCache::new(OBJECT_CACHE_BYTES);
        let reader = ObjectReader::new(&source, &cache, CacheKey::from_repository(&self.repository));
        let mut damaged_entries = Vec::new();
        let mut whole_oids = OidSet::default();
        let mut repaired_count = 0;
        for entry in &pack.manifest.entries {
            let unreadable_entries = self.list_unreadable_entries(&entry.oid)?;
            if unreadable_entries.is_empty() {
                continue;
            }
            if !reader.verify_hash(&locate_in_pack(entry)).map_err(convert_git_error)? {
                return Err(io::Error::other(format!("the copy of object {} has another hash", entry.oid)));
            }
            // The record of the damaged pack precedes the copy, which the collector keeps because of it.
            unreadable_entries.iter().for_each(|entry| self.request_pack_repair(entry));
            damaged_entries.extend(unreadable_entries);
            repaired_count += 1;
            if entry.header.delta.is_none() {
                whole_oids.insert(entry.oid);
                continue;
            }
            // The peer's delta could form a cycle with the stored ones, so the object is stored whole.
            let (header, stream) =
                reader.encode_whole_entry(&locate_in_pack(entry)).map_err(convert_git_error)?;
            let position = self.replace_entries(
                &[PackEntry { oid: entry.oid, header, offset: 0 }],
                PackData::Memory(stream.into()),
            )?;
            self.engine.block_until_indexed(position)?;
        }
        let entries = &pack.manifest.entries;
        if !whole_oids.is_empty() {
            let position = self.store_entries(entries, self.prepare_payload(pack.data)?, |index, _| {
                whole_oids.contains(&entries[index].oid)
            })?;
            self.engine.block_until_indexed(position)?;
        }
        entries.iter().for_each(|entry| self.clear_damage(Damage::Object(entry.oid)));
        damaged_entries.iter().for_each(|entry| self.request_pack_repair(entry));
        Ok(repaired_count)
    }

    /// Verifies an object that was reported as damaged, and returns whether it needs a copy from a peer. It does not
    /// if it has been deleted, its base has been repaired, or the failure was transient. Blocks.
    pub fn confirm_damage(&self, oid: &ObjectId) -> io::Result<bool> {
        let _guard = self.maintenance_lock.lock();
        let unreadable_entries = self.list_unreadable_entries(oid)?;
        if unreadable_entries.is_empty() {
            self.clear_damage(Damage::Object(*oid));
        }
        unreadable_entries.iter().try_for_each(|entry| self.store_under_actual_oid(entry))?;
        Ok(!unreadable_entries.is_empty())
    }

    /// Returns those of [`Self::list_used_entries`] whose own bytes or bases are damaged.
    fn list_unreadable_entries(&self, oid: &ObjectId) -> io::Result<Vec<StoredEntry>> {
        let mut unreadable_entries = Vec::new();
        for entry in self.list_used_entries(oid)? {
            if self.compute_stored_hash(&entry)? != Some(*oid) {
                unreadable_entries.push(entry);
            }
        }
        Ok(unreadable_entries)
    }

    /// Returns `None` if `entry` or one of its bases is damaged. Unlike other reads, it accepts a reported entry.
    fn compute_stored_hash(&self, entry: &StoredEntry) -> io::Result<Option<ObjectId>> {
        if !self.verify_stream(entry, |_| Ok(()))? {
            return Ok(None);
        }
        let (source, cache) = (RawSource(self), ObjectCache::new(OBJECT_CACHE_BYTES));
        match ObjectReader::new(&source, &cache, CacheKey::from_repository(&self.repository))
            .compute_hash(entry)
        {
            Err(refquorum_git::Error::Io(error)) if !is_data_loss(&error) => Err(error),
            result => Ok(result.unwrap_or_default()),
        }
    }

    /// If only the oid of `entry` is damaged, it holds an absent object to which others may link. This stores that
    /// object, before a collection takes `entry` for garbage.
    fn store_under_actual_oid(&self, entry: &StoredEntry) -> io::Result<()> {
        let Some(oid) = self.compute_stored_hash(entry)? else { return Ok(()) };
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
        self.0.read_location(entry, start, buffer)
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
    data: &'a PackData,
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

    fn find_base(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        if self.entries.contains_key(oid) { self.find_entry(oid) } else { self.store.find_base(oid) }
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        let offset = entry.offset + start;
        match self.data {
            _ if entry.file != PACK_FILE => self.store.read_entry(entry, start, buffer),
            PackData::Memory(bytes) => bytes.get(offset as usize..).unwrap_or_default().read_exact(buffer),
            PackData::File(file) => {
                file.get_content().open_range(offset..offset + buffer.len() as u64).read_exact(buffer)
            }
        }
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        if entry.file != PACK_FILE {
            self.store.report_corruption(entry);
        }
    }
}
