//! Replaces damaged entries with copies from a peer.

use std::io::{self, Read};
use std::os::unix::fs::FileExt;

use foldhash::HashMap;
use refquorum_git::{
    CacheKey, EntrySource, IndexedPack, ObjectCache, ObjectReader, PackData, PackEntry, StoredEntry,
};
use refquorum_types::{ObjectFormat, ObjectId};

use super::insert::check_manifest;
use super::{ObjectStore, OidSet, convert_git_error};

const OBJECT_CACHE_BYTES: u64 = 16 << 20;
/// The `file` of an entry that is in the pack and not in the store.
const PACK_FILE: u64 = u64::MAX;

impl ObjectStore {
    /// Replaces each damaged stored object of which `pack` has a copy, and returns their count. Blocks.
    /// The base of each delta in `pack` must be in `pack` or intact in the store.
    pub fn repair_pack(&self, pack: IndexedPack) -> io::Result<u64> {
        check_manifest(&pack).map_err(io::Error::other)?;
        let _guard = self.maintenance_lock.lock();
        let entries = pack.manifest.entries.iter().map(|entry| (entry.oid, entry)).collect();
        let source = PackSource { store: self, entries, data: &pack.data };
        let cache = ObjectCache::new(OBJECT_CACHE_BYTES);
        let reader = ObjectReader::new(&source, &cache, CacheKey::from_repository(&self.repository));
        let stored_cache = ObjectCache::new(OBJECT_CACHE_BYTES);
        let stored_reader =
            ObjectReader::new(self, &stored_cache, CacheKey::from_repository(&self.repository));
        let mut damaged_entries = Vec::new();
        let mut whole_oids = OidSet::default();
        let mut repaired_count = 0;
        for entry in &pack.manifest.entries {
            let Some(stored) = self.find_entry(&entry.oid)? else { continue };
            // A young delta does not hide a packed entry that is a base.
            let base = self.find_base(&entry.oid)?.filter(|base| *base != stored);
            let previous_count = damaged_entries.len();
            for stored in [stored].into_iter().chain(base) {
                if !self.verify_entry(&stored_reader, &stored, |_| Ok(()))? {
                    damaged_entries.push(stored);
                }
            }
            if damaged_entries.len() == previous_count {
                continue;
            }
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
        if !whole_oids.is_empty() {
            let entries = &pack.manifest.entries;
            let position = self.store_entries(entries, self.prepare_payload(pack.data)?, |index, _| {
                whole_oids.contains(&entries[index].oid)
            })?;
            self.engine.block_until_indexed(position)?;
        }
        damaged_entries.iter().for_each(|entry| self.request_pack_repair(entry));
        Ok(repaired_count)
    }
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
            PackData::File(file) => file.as_file().read_exact_at(buffer, offset),
        }
    }

    fn report_corruption(&self, entry: &StoredEntry) {
        if entry.file != PACK_FILE {
            self.store.report_corruption(entry);
        }
    }
}
