//! Prepares a new manifest: writes its new files durably, and commits it. The caller holds `maintenance_lock`.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::sync::Arc;

use refquorum_git::packed::{PackPlan, write_planned_pack};
use refquorum_git::{EntryHeader, StoredEntry, TemporaryFile};
use refquorum_types::ObjectId;

use super::MaintenanceSource;
use crate::SpaceUse;
use crate::background::WRITEBACK_BYTES;
use crate::objects::convert_git_error;
use crate::objects::insert::Payload;
use crate::pacing::Urgency;
use crate::packs::{
    ChecksumWriter, FileRecord, IndexLayout, LocatorRecord, Manifest, PackRecord, PackSet, PackedEntry,
    select_located_packs, write_locator, write_pack_index,
};
use crate::scheduler::generate_random;

pub(super) struct ManifestUpdate<'a> {
    source: &'a MaintenanceSource<'a>,
    space_use: SpaceUse,
    /// Whether the file of [`Self::account_for_links`] has other links.
    pub is_shared: bool,
    /// The current packs.
    pub packs: Arc<PackSet>,
    pub manifest: Manifest,
    /// See [`crate::record::Header::ReplacePacks`].
    pub packed_young_bytes: u64,
    /// Deleted on drop.
    pub uncommitted_files: Vec<u64>,
}

struct CheckedFile<'a> {
    update: &'a ManifestUpdate<'a>,
    file: &'a File,
}

impl Write for CheckedFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let ManifestUpdate { source, space_use, .. } = self.update;
        source.pace_step()?;
        source.store.engine.space.check_write(bytes.len() as u64, *space_use)?;
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<'a> ManifestUpdate<'a> {
    pub fn begin_update(source: &'a MaintenanceSource<'a>, space_use: SpaceUse) -> io::Result<Self> {
        let packs = source.store.load_packs()?;
        let mut manifest = packs.manifest.clone();
        if manifest.packs.is_empty() {
            manifest.hash_seed = generate_random();
        }
        Ok(Self {
            source,
            space_use,
            is_shared: false,
            packs,
            manifest,
            packed_young_bytes: 0,
            uncommitted_files: Vec::new(),
        })
    }

    /// Precedes the replacement of `file` by `new_bytes`. If it has other links, its deletion frees nothing, so the new
    /// files need the space of a push, and in the `Background` the space above the watermark. A requested replacement
    /// may use the reserve if space is gained once each link has been replaced in the same way.
    pub fn account_for_links(&mut self, file: FileRecord, new_bytes: u64, urgency: Urgency) {
        let engine = &self.source.store.engine;
        let link_count = engine.data_files.count_links(file.number);
        self.is_shared = link_count > 1;
        if !self.is_shared {
            return;
        }
        self.space_use = if urgency == Urgency::Background {
            SpaceUse::Cache
        } else if new_bytes.saturating_mul(link_count) < file.length {
            engine.space.measure_now().find_next_update_limit()
        } else {
            SpaceUse::PushedObjects { growth_bytes: new_bytes }
        };
    }

    pub fn replace_packs(
        &mut self,
        replaced: Range<usize>,
        mut plan: PackPlan,
        tip: Option<ObjectId>,
    ) -> io::Result<()> {
        let replaced_samples =
            self.manifest.packs[replaced.clone()].iter().flat_map(|pack| &pack.commit_sample);
        let commit_sample =
            replaced_samples.copied().chain(std::mem::take(&mut plan.sample_candidates)).collect();
        let pack = self.write_pack(plan, tip, replaced.start, |_| Ok(true))?;
        let Manifest { packs, promoted_bytes, .. } = &mut self.manifest;
        let sum =
            packs[replaced.clone()].iter().filter_map(|pack| promoted_bytes.get(&pack.data.number)).sum();
        promoted_bytes.extend(pack.iter().filter(|_| sum > 0).map(|pack| (pack.data.number, sum)));
        self.manifest.packs.splice(replaced, pack.map(|pack| PackRecord { commit_sample, ..pack }));
        self.manifest.reduce_commit_samples();
        Ok(())
    }

    /// Writes a pack that follows the first `older_count` current packs, and is a segment if it has a `tip`. An entry of
    /// those can be a delta base if `is_retained` returns true for it. Returns `None` if `plan` is empty.
    pub fn write_pack(
        &mut self,
        plan: PackPlan,
        tip: Option<ObjectId>,
        older_count: usize,
        is_retained: impl Fn(&PackedEntry) -> io::Result<bool>,
    ) -> io::Result<Option<PackRecord>> {
        let (source, packs) = (self.source, self.packs.clone());
        if plan.get_size().object_count == 0 {
            return Ok(None);
        }
        source
            .store
            .engine
            .space
            .measure_before_write(0)
            .check_room(plan.get_size().byte_count, self.space_use)?;
        let find_older_header = |oid: &ObjectId| -> io::Result<Option<EntryHeader>> {
            let Some(found) = packs.find_oldest_entry(oid, older_count)? else { return Ok(None) };
            Ok(is_retained(&found)?.then_some(found.entry.header))
        };
        let max_size = source.store.engine.options.packing.max_deltified_size;
        let (data, (written, checksums)) = self.write_file(|output| {
            let mut output = ChecksumWriter::new(output);
            let written =
                write_planned_pack(&source.get_reader(), plan, &find_older_header, max_size, &mut output);
            Ok((written.map_err(convert_git_error)?, output.finish_checksums()))
        })?;
        let (index, layout) = self.write_index(written.plan.iterate_entries(), &checksums)?;
        let (ranges, commit_sample) = (written.ranges, Vec::new());
        Ok(Some(PackRecord { data, ranges, index, layout, tip, commit_sample, is_linked: false }))
    }

    pub fn write_index<'b>(
        &mut self,
        entries: impl Iterator<Item = &'b StoredEntry>,
        checksums: &[u8],
    ) -> io::Result<(FileRecord, IndexLayout)> {
        let (source, hash_seed) = (self.source, self.manifest.hash_seed);
        let entries = entries.inspect(|_| source.pacer.pace_task());
        self.write_file(|output| write_pack_index(output, hash_seed, entries, checksums))
    }

    fn write_file<T>(
        &mut self,
        write_content: impl FnOnce(&mut dyn Write) -> io::Result<T>,
    ) -> io::Result<(FileRecord, T)> {
        let store = self.source.store;
        let spool_file = TemporaryFile::create_file(&store.engine.directory.spool)?;
        let mut output = BufWriter::with_capacity(
            WRITEBACK_BYTES as usize,
            CheckedFile { update: self, file: spool_file.as_file() },
        );
        let result = write_content(&mut output)?;
        output.into_inner()?;
        Ok((self.adopt_file(spool_file)?, result))
    }

    pub fn adopt_file(&mut self, spool_file: TemporaryFile) -> io::Result<FileRecord> {
        let store = self.source.store;
        let length = spool_file.as_file().metadata()?.len();
        let Payload::File { file: number, .. } = store.prepare_file_payload(spool_file)? else {
            unreachable!("a file is never logged")
        };
        self.uncommitted_files.push(number);
        Ok(FileRecord { number, length })
    }

    pub fn commit_update(mut self) -> io::Result<()> {
        self.commit_update_if(|| Ok(true)).map(drop)
    }

    /// See [`crate::ObjectStore::replace_manifest`].
    pub fn commit_update_if(&mut self, is_allowed: impl FnOnce() -> io::Result<bool>) -> io::Result<bool> {
        // Once the record is appended, it may become durable whatever the result.
        let keep_files = |is_allowed: &bool| self.uncommitted_files.retain(|_| !is_allowed);
        self.source.store.replace_manifest(self.manifest.clone(), self.packed_young_bytes, || {
            is_allowed().inspect(keep_files)
        })
    }
}

impl Drop for ManifestUpdate<'_> {
    fn drop(&mut self) {
        let data_files = &self.source.store.engine.data_files;
        _ = data_files.delete_files(self.uncommitted_files.drain(..));
    }
}

/// Writes a locator if a lookup would probe too many packs, unless the disk is full.
pub(super) fn update_locators(source: &MaintenanceSource<'_>) -> io::Result<()> {
    // A locator only speeds up lookups, and each fork may write its own.
    let mut update = ManifestUpdate::begin_update(source, SpaceUse::TemporaryFile)?;
    let Some(pack_indexes) = select_located_packs(&mut update.manifest) else { return Ok(()) };
    let packs = update.packs.clone();
    let records = pack_indexes.iter().map(|index| &packs.manifest.packs[*index]);
    let object_count = records.clone().map(|pack| pack.ranges.count_objects()).sum();
    let (file, table) =
        match update.write_file(|output| write_locator(output, &packs, &pack_indexes, object_count)) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => return Ok(()),
            result => result?,
        };
    let packs = records.map(|pack| pack.data.number).collect();
    update.manifest.locators.push(LocatorRecord { file, table, packs, object_count });
    update.commit_update()
}
