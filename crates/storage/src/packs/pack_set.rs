//! Reads the packs of one manifest.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use refquorum_git::packed::{PackedHistory, Segment};
use refquorum_git::{ObjectKind, StoredEntry};
use refquorum_types::{ObjectId, RepositoryId};

use super::manifest::{FileRecord, Manifest};
use super::pack_file::hash_oid;
use crate::engine::Engine;
use crate::error::is_damage;
use crate::objects::Damage;
use crate::scrub::{PACK_READ_COUNT, ScrubLimiter};

#[derive(Clone, Copy)]
pub struct PackedEntry {
    pub pack_index: usize,
    /// See [`super::PackRecord::count_positions`].
    pub position: u64,
    pub entry: StoredEntry,
}

pub struct PackSet {
    engine: Arc<Engine>,
    repository: RepositoryId,
    pub manifest: Manifest,
    /// Set before a successor of the manifest deletes any of its files.
    pub is_replaced: AtomicBool,
    segments: Vec<Segment>,
    pack_indexes: BTreeMap<u64, usize>,
    /// Sorted: each pack without a locator, and the oldest pack of each locator with the index of that locator.
    probes: Vec<(usize, Option<usize>)>,
}

impl PackSet {
    /// Drops the locators of `manifest` that cover none of its packs.
    pub fn new(engine: Arc<Engine>, repository: RepositoryId, mut manifest: Manifest) -> Self {
        let pack_indexes = manifest.map_pack_indexes();
        manifest.locators.retain(|locator| locator.packs.iter().any(|file| pack_indexes.contains_key(file)));
        let (mut unlocated, mut probes) = (pack_indexes.clone(), Vec::new());
        for (locator_index, locator) in manifest.locators.iter().enumerate() {
            let oldest_index = locator.packs.iter().filter_map(|file| unlocated.remove(file)).min();
            probes.extend(oldest_index.map(|index| (index, Some(locator_index))));
        }
        probes.extend(unlocated.into_values().map(|index| (index, None)));
        probes.sort_unstable();
        let segments = (manifest.packs.iter())
            .map_while(|pack| {
                Some(Segment {
                    id: pack.data.number,
                    tip: pack.tip?,
                    ranges: pack.ranges.clone(),
                    commit_sample: pack.commit_sample.clone(),
                })
            })
            .collect();
        Self { engine, repository, manifest, is_replaced: false.into(), segments, pack_indexes, probes }
    }

    pub fn count_packs(&self) -> usize {
        self.manifest.packs.len()
    }

    pub fn find_pack_index(&self, data_file: u64) -> Option<usize> {
        self.pack_indexes.get(&data_file).copied()
    }

    /// Returns the oldest entry of `oid` in the first `pack_count` packs.
    pub fn find_oldest_entry(
        &self,
        oid: &ObjectId,
        mut pack_count: usize,
    ) -> io::Result<Option<PackedEntry>> {
        let (files, hash, mut result) =
            (&self.engine.data_files, hash_oid(self.manifest.hash_seed, oid), None);
        for &(oldest_index, locator_index) in &self.probes {
            if oldest_index >= pack_count {
                break;
            }
            let mut probe_pack = |pack_index: usize| {
                let pack = &self.manifest.packs[pack_index];
                if pack_index < pack_count
                    && let Some((position, entry)) =
                        self.check_index(pack.index, pack.find_entry(files, oid, hash))?
                {
                    (result, pack_count) = (Some(PackedEntry { pack_index, position, entry }), pack_index);
                }
                Ok(())
            };
            match locator_index.map(|index| &self.manifest.locators[index]) {
                None => probe_pack(oldest_index)?,
                Some(locator) => {
                    let probe_file = |file| self.find_pack_index(file).map_or(Ok(()), &mut probe_pack);
                    self.check_index(locator.file, locator.visit_candidates(files, hash, probe_file))?
                }
            }
        }
        Ok(result)
    }

    /// Returns the entry of `oid` in each pack that has one, oldest first.
    pub fn list_entries(&self, oid: &ObjectId) -> io::Result<Vec<StoredEntry>> {
        let (hash, mut entries) = (hash_oid(self.manifest.hash_seed, oid), Vec::new());
        for pack in &self.manifest.packs {
            let found = self.check_index(pack.index, pack.find_entry(&self.engine.data_files, oid, hash))?;
            entries.extend(found.map(|(_, entry)| entry));
        }
        Ok(entries)
    }

    /// Iterates over the entries of one pack in the order of their hashes.
    pub fn iterate_entries(&self, pack_index: usize) -> impl Iterator<Item = io::Result<PackedEntry>> {
        let pack = &self.manifest.packs[pack_index];
        let oid_length = self.repository.get_object_format().to_hash_kind().len_in_bytes();
        (0..pack.layout.table.block_count).flat_map(move |block_index| {
            let (entries, error) = match self
                .check_index(pack.index, pack.read_entries(&self.engine.data_files, oid_length, block_index))
            {
                Ok(entries) => (entries, None),
                Err(error) => (Vec::new(), Some(Err(error))),
            };
            entries
                .into_iter()
                .map(move |(position, entry)| Ok(PackedEntry { pack_index, position, entry }))
                .chain(error)
        })
    }

    /// Passes verified `bytes` of a pack to `consume_chunk`. At damage, it requests a repair and returns false.
    pub fn copy_bytes<E: From<io::Error>>(
        &self,
        pack_index: usize,
        bytes: Range<u64>,
        consume_chunk: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<bool, E> {
        let (pack, files) = (&self.manifest.packs[pack_index], &self.engine.data_files);
        let checksums = self.check_index(pack.index, pack.read_checksums(files))?;
        let is_intact = pack.copy_bytes(files, &checksums, bytes, consume_chunk)?;
        if !is_intact {
            self.engine.record_damage(&self.repository, Damage::Pack(pack.data.number));
        }
        Ok(is_intact)
    }

    /// Reads all of `file` if the manifest has it, and reports any damage. Fails if an index is damaged.
    pub fn verify_file(&self, file: u64, limiter: &mut ScrubLimiter<'_>) -> io::Result<()> {
        let (files, Manifest { packs, locators, .. }) = (&self.engine.data_files, &self.manifest);
        if let Some(index) = self.find_pack_index(file) {
            self.copy_bytes(index, 0..packs[index].data.length, |chunk| {
                limiter.record_read(chunk.len() as u64, PACK_READ_COUNT)
            })?;
        } else if let Some(pack) = packs.iter().find(|pack| pack.index.number == file) {
            self.check_index(pack.index, pack.layout.table.verify_blocks(files, file, limiter))?;
            self.check_index(pack.index, pack.read_checksums(files))?;
        } else if let Some(locator) = locators.iter().find(|locator| locator.file.number == file) {
            self.check_index(locator.file, locator.table.verify_blocks(files, file, limiter))?;
        }
        Ok(())
    }

    /// Requests the repair of `file`, an index or a locator, if `result` shows damage. The returned error does not.
    fn check_index<T>(&self, file: FileRecord, result: io::Result<T>) -> io::Result<T> {
        result.map_err(|error| {
            if !is_damage(&error) {
                return error;
            }
            if !self.is_replaced.load(Ordering::SeqCst) {
                self.engine.record_damage(&self.repository, Damage::PackIndex(file.number));
            }
            io::Error::other(format!("cannot read the pack index in data file {}: {error}", file.number))
        })
    }
}

impl PackedHistory for PackSet {
    fn get_segments(&self) -> &[Segment] {
        &self.segments
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<(usize, StoredEntry)>> {
        Ok(self.find_oldest_entry(oid, self.segments.len())?.map(|found| (found.pack_index, found.entry)))
    }

    fn visit_entries(
        &self,
        segment_index: usize,
        visit_entry: &mut dyn FnMut(&StoredEntry) -> refquorum_git::Result<()>,
    ) -> refquorum_git::Result<()> {
        self.iterate_entries(segment_index).try_for_each(|found| visit_entry(&found?.entry))
    }

    fn copy_range(
        &self,
        segment_index: usize,
        kind: ObjectKind,
        consume_chunk: &mut dyn FnMut(&[u8]) -> refquorum_git::Result<()>,
    ) -> refquorum_git::Result<()> {
        let Segment { id, ranges, .. } = &self.segments[segment_index];
        if self.copy_bytes(segment_index, ranges.get_range(kind).bytes.clone(), consume_chunk)? {
            return Ok(());
        }
        Err(io::Error::other(format!("the pack in data file {id} is damaged")).into())
    }
}
