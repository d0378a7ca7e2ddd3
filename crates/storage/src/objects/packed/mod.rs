//! The packs of one repository: lookups, and the atomic replacement of their manifest.

mod collector;
mod copy;
mod index_repair;
mod link_order;
mod links;
mod marks;
mod oversized_deltas;
mod packing;
mod repair;
mod source;
mod unpacked_size;
mod writer;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

pub use copy::{InstalledPacks, OfferedPack, ReceivedPack};
use refquorum_git::packed::{PackedHistory, Segment};
use refquorum_git::{ObjectKind, StoredEntry};
use refquorum_types::ObjectId;

use self::source::MaintenanceSource;
use super::{ObjectStore, Pin};
use crate::index::keys::{Key, Table};
use crate::packs::{Manifest, PackSet};
use crate::record::Header;

/// The pin keeps the files of `packs` open when they are deleted.
struct HistorySnapshot {
    packs: Arc<PackSet>,
    _pin: Pin,
}

impl PackedHistory for HistorySnapshot {
    fn get_segments(&self) -> &[Segment] {
        self.packs.get_segments()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<(usize, StoredEntry)>> {
        self.packs.find_entry(oid)
    }

    fn visit_entries(
        &self,
        segment_index: usize,
        visit_entry: &mut dyn FnMut(&StoredEntry) -> refquorum_git::Result<()>,
    ) -> refquorum_git::Result<()> {
        self.packs.visit_entries(segment_index, visit_entry)
    }

    fn copy_range(
        &self,
        segment_index: usize,
        kind: ObjectKind,
        consume_chunk: &mut dyn FnMut(&[u8]) -> refquorum_git::Result<()>,
    ) -> refquorum_git::Result<()> {
        self.packs.copy_range(segment_index, kind, consume_chunk)
    }
}

impl ObjectStore {
    /// Returns the current packs. Their files stay readable under `maintenance_lock`, or under an earlier pin.
    pub(super) fn load_packs(&self) -> io::Result<Arc<PackSet>> {
        if let Some(packs) = &*self.packs.read() {
            return Ok(packs.clone());
        }
        let manifest = self.engine.index.get_latest(&Key::for_repository(Table::Packs, &self.repository))?;
        let packs = PackSet::new(self.engine.clone(), self.repository.clone(), manifest.unwrap_or_default());
        Ok(self.packs.write().get_or_insert(Arc::new(packs)).clone())
    }

    /// Must follow the lookup in the young tier, which loses an object only after a pack has it.
    pub(super) fn find_packed_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        loop {
            let packs = self.load_packs()?;
            if packs.count_packs() == 0 || self.overlay.read().is_removing {
                return Ok(None);
            }
            let (cache, cache_key) = (&self.engine.stores.packed_entry_cache, (packs.manifest.version, *oid));
            if let Some(entry) = cache.get(&cache_key) {
                return Ok(entry);
            }
            let entry = match packs.find_oldest_entry(oid, usize::MAX) {
                Err(_) if packs.is_replaced.load(Ordering::SeqCst) => continue,
                result => result?.map(|found| found.entry),
            };
            cache.insert(cache_key, entry);
            return Ok(entry);
        }
    }

    /// Returns `None` while a pack is damaged, so that readers use the repaired copies in the young tier.
    pub(super) fn open_history(&self) -> io::Result<Option<Arc<dyn PackedHistory>>> {
        if self.load_packs()?.get_segments().is_empty()
            || self.overlay.read().is_removing
            || self.has_damaged_pack()?
        {
            return Ok(None);
        }
        let _pin = self.register_pin([].into());
        let packs = self.load_packs()?;
        Ok((!packs.get_segments().is_empty()).then(|| Arc::new(HistorySnapshot { packs, _pin }) as _))
    }

    /// Replaces the manifest if `is_allowed`, which blocks the lookups in packs and must not wait, returns true.
    /// Then deletes the files that only the old manifest has. The caller holds `maintenance_lock`.
    pub(super) fn replace_manifest(
        &self,
        mut manifest: Manifest,
        packed_young_bytes: u64,
        is_allowed: impl FnOnce() -> io::Result<bool>,
    ) -> io::Result<bool> {
        let (engine, old_packs) = (&self.engine, self.load_packs()?);
        let pack_indexes = manifest.map_pack_indexes();
        manifest.promoted_bytes.retain(|file, _| pack_indexes.contains_key(file));
        manifest.version = engine.data_files.allocate_file();
        let packs = Arc::new(PackSet::new(engine.clone(), self.repository.clone(), manifest));
        let (files, mut old_files) = (packs.manifest.list_files(), old_packs.manifest.list_files());
        old_files.retain(|file, _| !files.contains_key(file));
        let header = Header::ReplacePacks {
            repository: self.repository.clone(),
            manifest: packs.manifest.clone(),
            packed_young_bytes,
        };

        let mut current_packs = self.packs.write();
        if !is_allowed()? {
            return Ok(false);
        }
        let position = engine.append_header(&header);
        *current_packs = Some(packs);
        old_packs.is_replaced.store(true, Ordering::SeqCst);
        drop(current_packs);

        self.retain_files_for_pins(old_files.keys().copied(), |_| false);
        engine.block_until_indexed(position)?;
        engine.data_files.delete_files(old_files.into_keys())?;
        Ok(true)
    }
}
