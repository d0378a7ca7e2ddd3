//! Moves objects from the young tier into packs, and merges packs.
//!
//! Each step makes its files durable, commits a manifest, and only then deletes the young entries. A crash in between
//! leaves duplicates, which a later step removes.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use refquorum_git::packed::{PackPlan, PackSize, PackedHistory, SegmentPlan, UnpackedCommits};
use refquorum_git::{EntrySource, ObjectKind, StoredEntry};
use refquorum_types::{LogPosition, ObjectId, RefName, RepositoryId};

use super::MaintenanceSource;
use super::link_order::sort_topologically;
use super::unpacked_size::measure_unpacked_bytes;
use super::writer::{ManifestUpdate, update_locators};
use crate::batch::to_unix_ms;
use crate::objects::census::{Census, Marks};
use crate::objects::duplicates::DuplicateVerifier;
use crate::objects::garbage::Garbage;
use crate::objects::{ObjectStore, OidSet, convert_git_error};
use crate::pacing::Urgency;
use crate::record::Header;
use crate::scheduler::get_system_time;
use crate::{SpaceUse, Storage};

/// The insertion of a smaller pack never postpones packing.
const MIN_LARGE_PIN_LENGTH: usize = 2048;
/// A smaller entry enters a branch pack without a lookup in the older packs. A collection removes the duplicates.
const MIN_DEDUPLICATED_BYTES: u64 = 512;
/// A collection is due at once if a segment has duplicated 1 in this many bytes of the branch packs.
const DUPLICATE_SHARE_DIVISOR: u64 = 32;
/// A reader gets a smaller entry with one read, directly after its lookup.
const MIN_STREAMED_BYTES: u64 = 8 << 10;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct YoungEntry {
    oid: ObjectId,
    file: u64,
    is_streamed: bool,
}

impl YoungEntry {
    fn from_entry(entry: &StoredEntry) -> Self {
        Self {
            oid: entry.oid,
            file: entry.file,
            is_streamed: entry.header.compressed_size >= MIN_STREAMED_BYTES,
        }
    }
}

impl Storage {
    /// Lists the repositories for which [`ObjectStore::run_due_packing`] has work. It does no I/O.
    pub fn list_due_packings(&self) -> Vec<RepositoryId> {
        self.engine.packing_queue.list_due_repositories()
    }
}

impl ObjectStore {
    /// Returns the branch whose history was last packed.
    pub fn get_packed_branch(&self) -> io::Result<Option<RefName>> {
        Ok(self.load_packs()?.manifest.branch.clone())
    }

    /// Like [`Self::run_due_packing`]. If another task holds `maintenance_lock` before any step, it returns and the packing
    /// stays due, so that the caller can pack other repositories.
    pub fn try_run_due_packing(&self, default_branch: Option<(RefName, ObjectId)>) -> io::Result<()> {
        if self.maintenance_lock.is_locked() {
            return Ok(());
        }
        match self.pack_due_objects(default_branch, false) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.engine.packing_queue.request_complete_packing(&self.repository);
                Ok(())
            }
            result => result,
        }
    }

    /// Packs what is due, in the background. `default_branch` has the name and the current value. Blocks.
    pub fn run_due_packing(&self, default_branch: Option<(RefName, ObjectId)>) -> io::Result<()> {
        self.pack_due_objects(default_branch, true)
    }

    fn pack_due_objects(
        &self,
        default_branch: Option<(RefName, ObjectId)>,
        waits_for_lock: bool,
    ) -> io::Result<()> {
        let (options, young_size) = (&self.engine.options.packing, self.get_young_size()?);
        // The objects of an import would go into branch packs, because no ref reaches them yet.
        let min_pin_length = MIN_LARGE_PIN_LENGTH.max(young_size.object_count as usize / 2);
        if self.pins.lock().pins.values().any(|roots| roots.len() >= min_pin_length)
            && !self.has_damaged_files()
        {
            return Ok(());
        }
        let urgency =
            if young_size.reaches_limit(options.max_size) { Urgency::Requested } else { Urgency::Background };
        self.run_packing(
            default_branch,
            self.engine.packing_queue.begin_packing(&self.repository),
            urgency,
            waits_for_lock,
        )
    }

    /// Packs all objects now and without pauses, except for a remainder below the minimum size. Blocks.
    pub fn pack_objects(&self, default_branch: Option<(RefName, ObjectId)>) -> io::Result<()> {
        self.engine.block_until_all_indexed()?;
        self.run_packing(default_branch, true, Urgency::Immediate, true)
    }

    fn get_young_size(&self) -> io::Result<PackSize> {
        Ok(self.engine.index.get_object_usage(&self.repository)?.get_young_size())
    }

    /// Returns whether an interrupted step has left young entries that a pack has too. The caller holds `maintenance_lock`.
    fn has_packed_young_entries(&self) -> io::Result<bool> {
        Ok(self.engine.index.get_object_usage(&self.repository)?.packed_young_bytes > 0)
    }

    fn run_packing(
        &self,
        default_branch: Option<(RefName, ObjectId)>,
        is_complete: bool,
        urgency: Urgency,
        waits_for_lock: bool,
    ) -> io::Result<()> {
        let mut source = MaintenanceSource::new(self, urgency);
        source.waits_for_lock = waits_for_lock;
        let (source, options) = (&source, &self.engine.options.packing);
        let is_young_tier_due = || {
            let size = self.get_young_size()?;
            io::Result::Ok(
                size.reaches_limit(options.min_size)
                    && (is_complete || size.get_fraction(options.max_size) >= 0.5),
            )
        };
        if !self.repair_packs(source)? {
            return Ok(());
        }
        let was_due = is_young_tier_due()?;
        let pack_history = |(branch, tip)| self.pack_history(source, branch, tip, was_due);
        if default_branch.map_or(Ok(0), pack_history)? > 1 && urgency != Urgency::Immediate {
            // The default branch may have gained many objects meanwhile, which belong in no branch pack.
            self.engine.packing_queue.request_complete_packing(&self.repository);
        } else if was_due && is_young_tier_due()? {
            self.pack_young_tier(source)?;
        }
        while self.merge_packs(source)? {}
        Ok(())
    }

    /// Appends segments up to `tip`, and returns their count. Unless `is_forced`, they must reach the
    /// minimum size.
    fn pack_history(
        &self,
        source: &MaintenanceSource<'_>,
        branch: RefName,
        tip: ObjectId,
        is_forced: bool,
    ) -> io::Result<usize> {
        let (reader, options) = (source.get_reader(), &self.engine.options.packing);
        let (mut listing, mut segment_count) = (None::<(u64, UnpackedCommits)>, 0);
        let mut deletion_guard = None;
        loop {
            // A collection or a removal can run between two segments.
            let _guard = source.lock_maintenance()?;
            if source.find_entry(&tip)?.is_none_or(|entry| entry.header.kind != ObjectKind::Commit) {
                break;
            }
            let mut commits = match listing.take() {
                Some((version, commits)) if version == self.load_packs()?.manifest.version => commits,
                _ => self.list_unpacked_commits(source, tip)?,
            };
            let first = commits.plan_segment(&reader, &*self.load_packs()?, options.max_size);
            let Some(first) = first.map_err(convert_git_error)? else { break };
            if !is_forced && segment_count == 0 && !first.plan.get_size().reaches_limit(options.min_size) {
                break;
            }
            // Compaction would copy the young entries that the next segment takes.
            deletion_guard.get_or_insert_with(|| self.engine.data_files.deletion_lock.lock_shared());
            segment_count += self.add_segments(source, &branch, first, &mut commits)?;
            listing = Some((self.load_packs()?.manifest.version, commits));
        }
        Ok(segment_count)
    }

    /// Adds `first`, and if it is partial the next segments of `commits` up to a real tip. Returns their count. The
    /// caller holds `maintenance_lock`, because a new listing would demote a partial segment.
    pub(super) fn add_segments(
        &self,
        source: &MaintenanceSource<'_>,
        branch: &RefName,
        first: SegmentPlan,
        commits: &mut UnpackedCommits,
    ) -> io::Result<usize> {
        let mut total_bytes = 0;
        if first.is_partial
            && let Some(tip) = commits.find_next_tip()
        {
            // This upper bound saves the traversal on a disk with enough space.
            let usage = self.engine.index.get_object_usage(&self.repository)?;
            total_bytes = usage.stored_bytes + usage.branch_packs.byte_count;
            if self.check_packing_space(total_bytes).is_err() {
                total_bytes = measure_unpacked_bytes(source, tip)?;
                self.check_packing_space(total_bytes)?;
            }
        }
        let (mut segment, mut segment_count) = (Some(first), 0);
        while let Some(SegmentPlan { tip, plan, is_partial }) = segment.take() {
            self.add_pack(source, plan, Some((branch.clone(), tip)), total_bytes)?;
            segment_count += 1;
            if is_partial {
                let (packs, limit) = (self.load_packs()?, self.engine.options.packing.max_size);
                segment =
                    commits.plan_segment(&source.get_reader(), &*packs, limit).map_err(convert_git_error)?;
            }
        }
        Ok(segment_count)
    }

    /// Precedes the first pack of a divided commit or batch of `total_bytes`. Its old file stays until the last one.
    fn check_packing_space(&self, total_bytes: u64) -> io::Result<()> {
        self.engine.space.measure_now().check_room(total_bytes, choose_space_use(total_bytes))
    }

    /// Also demotes the segments whose tips `tip` does not reach.
    fn list_unpacked_commits(
        &self,
        source: &MaintenanceSource<'_>,
        tip: ObjectId,
    ) -> io::Result<UnpackedCommits> {
        let mut update = ManifestUpdate::begin_update(source, SpaceUse::Maintenance)?;
        let commits = UnpackedCommits::list_commits(&source.get_reader(), &*update.packs, tip)
            .map_err(convert_git_error)?;
        if commits.segment_count < update.manifest.count_segments() {
            update.manifest.demote_segments(commits.segment_count);
            update.commit_update()?;
        }
        Ok(commits)
    }

    /// Moves the objects that the young tier has at one moment, which are closed under links, into branch packs.
    fn pack_young_tier(&self, source: &MaintenanceSource<'_>) -> io::Result<()> {
        let _guard = source.lock_maintenance()?;
        let bulk_insert_guard = self.bulk_insert_lock.lock();
        self.overlay.write().inserted_oids = Some(Vec::new());
        drop(bulk_insert_guard);
        let census =
            self.engine.block_until_all_indexed().and_then(|()| Census::scan_store(self, &source.pacer));
        let inserted_oids = self.overlay.write().inserted_oids.take().unwrap_or_default();
        let (census, reader) = (census?, source.get_reader());

        // The scan may have seen a later object without its links.
        let mut excluded = Marks::new(&census);
        inserted_oids.into_iter().for_each(|oid| _ = refquorum_git::MarkSet::insert_mark(&mut excluded, oid));
        let pack_count =
            self.get_young_size()?.get_fraction(self.engine.options.packing.max_size).ceil().max(1.0);
        let batch_length = census.count_objects().div_ceil(pack_count as usize);
        let max_batch_length = self.engine.options.packing.max_size.get_max_object_count();
        let min_deduplicated_bytes =
            if self.has_packed_young_entries()? { 0 } else { MIN_DEDUPLICATED_BYTES };
        let is_deduplicated = |entry: &StoredEntry| entry.header.compressed_size >= min_deduplicated_bytes;
        let mut batches = Vec::new();
        for batch in Garbage::from_marks(&excluded, &source.pacer)?.split_into_batches(
            &reader,
            &excluded,
            batch_length,
        ) {
            if batch.len() as u64 <= max_batch_length {
                batches.push((batch, 0, false));
            } else {
                let (packs, mut total_bytes) = (self.load_packs()?, 0);
                for rank in &batch {
                    source.pace_step()?;
                    let entry = census.entries.read_entry(*rank as usize)?;
                    if !is_deduplicated(&entry) || packs.find_oldest_entry(&entry.oid, usize::MAX)?.is_none()
                    {
                        total_bytes += entry.header.compressed_size;
                    }
                }
                let ranks = sort_topologically(source, &census, batch)?;
                let parts = ranks.chunks(self.engine.options.packing.max_size.object_count as usize);
                batches
                    .extend(parts.enumerate().map(|(index, part)| (part.to_vec(), total_bytes, index == 0)));
            }
        }
        census.check_lookups()?;
        let _deletion_guard = self.engine.data_files.deletion_lock.lock_shared();
        let verifier = DuplicateVerifier::new(self);
        for (mut batch, total_bytes, is_first_part) in
            batches.into_iter().filter(|(batch, ..)| !batch.is_empty())
        {
            if is_first_part && total_bytes > 0 {
                self.check_packing_space(total_bytes)?;
            }
            batch.sort_unstable();
            let read_entry =
                |rank| source.pace_step().and_then(|()| census.entries.read_entry(rank as usize));
            let (packs, mut entries, mut duplicates) =
                (self.load_packs()?, Vec::with_capacity(batch.len()), Vec::new());
            for entry in batch.into_iter().map(read_entry) {
                let entry = entry?;
                if is_deduplicated(&entry)
                    && let Some(oldest) = packs.find_oldest_entry(&entry.oid, usize::MAX)?
                {
                    if !verifier.repair_packed_entry(&oldest.entry, &entry)? {
                        duplicates.push(YoungEntry::from_entry(&entry));
                    }
                } else {
                    entries.push(entry)
                }
            }
            self.delete_young_entries(source, duplicates)?;
            self.add_pack(
                source,
                PackPlan::from_unordered_entries(&reader, entries).map_err(convert_git_error)?,
                None,
                total_bytes,
            )?;
        }
        Ok(())
    }

    /// Adds the youngest branch pack, or with a branch and a tip the youngest segment. `total_bytes` is the size of the
    /// divided commit or batch of which `plan` is a part, or 0.
    fn add_pack(
        &self,
        source: &MaintenanceSource<'_>,
        plan: PackPlan,
        segment: Option<(RefName, ObjectId)>,
        total_bytes: u64,
    ) -> io::Result<()> {
        let space_use = choose_space_use(total_bytes.max(plan.get_size().byte_count));
        let mut update = ManifestUpdate::begin_update(source, space_use)?;
        let (mut young_entries, mut promoted_bytes) = (Vec::new(), 0);
        let has_packed_young_entries = self.has_packed_young_entries()?;
        for mut entry in plan.iterate_entries().copied() {
            let mut is_packed = update.packs.find_pack_index(entry.file).is_some();
            if !is_packed {
                young_entries.push(YoungEntry::from_entry(&entry));
                if has_packed_young_entries
                    && let Some(found) = update.packs.find_oldest_entry(&entry.oid, usize::MAX)?
                {
                    (entry, is_packed) = (found.entry, true);
                }
            }
            if is_packed {
                promoted_bytes += entry.header.compressed_size;
                *update.manifest.promoted_bytes.entry(entry.file).or_default() +=
                    entry.header.compressed_size;
            } else {
                update.packed_young_bytes += entry.header.compressed_size;
            }
        }
        let (branch, tip) = segment.unzip();
        let index =
            if tip.is_some() { update.packs.get_segments().len() } else { update.packs.count_packs() };
        update.manifest.branch = branch.or(update.manifest.branch.take());
        update.replace_packs(index..index, plan, tip)?;
        update.commit_update()?;
        self.delete_young_entries(source, young_entries)?;

        let branch_pack_bytes = self.engine.index.get_object_usage(&self.repository)?.branch_packs.byte_count;
        if promoted_bytes > branch_pack_bytes / DUPLICATE_SHARE_DIVISOR {
            let collection_due_ms = Some(to_unix_ms(get_system_time()));
            self.engine.append_header(&Header::UpdateState {
                repository: self.repository.clone(),
                digest: None,
                collection_due_ms,
            });
        }
        update_locators(source)
    }

    /// Deletes `entries` from the young tier. The packs must have them.
    fn delete_young_entries(
        &self,
        source: &MaintenanceSource<'_>,
        mut entries: Vec<YoungEntry>,
    ) -> io::Result<()> {
        // The indexer looks up each entry, which is fastest in key order.
        entries.sort_unstable();
        let files: BTreeSet<_> = entries.iter().map(|entry| entry.file).collect();
        self.record_locations_for_pins(
            entries.iter().filter(|entry| entry.is_streamed).map(|entry| entry.oid),
        )?;
        let has_dead_bytes = |file: &u64| {
            self.engine.data_files.get_usage(*file).is_none_or(|usage| usage.live_bytes < usage.total_bytes)
        };
        let files_with_dead_bytes: BTreeSet<_> = files.iter().copied().filter(has_dead_bytes).collect();
        let mut previous_position = LogPosition::default();
        for batch in entries.chunks(self.engine.options.deletion_batch_length) {
            source.pace_step()?;
            let batch: OidSet = batch.iter().map(|entry| entry.oid).collect();
            let record = self.encode_deletion(&batch);
            let position = self.delete_entries(&mut self.overlay.write(), batch, record);
            self.engine.block_until_indexed(std::mem::replace(&mut previous_position, position))?;
        }
        self.retain_files_for_pins(files.into_iter(), |file| files_with_dead_bytes.contains(&file));
        self.engine.block_until_indexed(previous_position)
    }

    /// Runs one merge, and returns false if none is due.
    fn merge_packs(&self, source: &MaintenanceSource<'_>) -> io::Result<bool> {
        let _guard = source.lock_maintenance()?;
        let packs = self.load_packs()?;
        let Some(Range { start, end }) = packs.manifest.select_merge(self.engine.options.packing.max_size)
        else {
            return Ok(false);
        };
        let (mut plan, mut promoted_bytes) = (PackPlan::default(), packs.manifest.promoted_bytes.clone());
        let verifier = DuplicateVerifier::new(self);
        for pack_index in start..end {
            for found in source.list_pack_entries(&packs, pack_index)? {
                source.pace_step()?;
                if plan.has_object(&found.entry.oid) {
                    if let Some(oldest) = source.find_packed_entry(&packs, &found.entry.oid)?
                        && verifier.repair_packed_entry(&oldest.entry, &found.entry)?
                    {
                        // The requested rewrite of the damaged pack precedes the next merge.
                        return Ok(false);
                    }
                    if let Some(byte_count) = promoted_bytes.get_mut(&found.entry.file) {
                        *byte_count = byte_count.saturating_sub(found.entry.header.compressed_size);
                    }
                }
                plan.add_entry(found.entry);
            }
        }
        let mut update = ManifestUpdate::begin_update(source, choose_space_use(plan.get_size().byte_count))?;
        update.manifest.promoted_bytes = promoted_bytes;
        update.replace_packs(start..end, plan, packs.manifest.packs[end - 1].tip)?;
        update.commit_update()?;
        update_locators(source).map(|()| true)
    }
}

/// Packing needs the free space of a push of the same size, so that its temporary copy uses none of the reserve.
fn choose_space_use(growth_bytes: u64) -> SpaceUse {
    SpaceUse::PushedObjects { growth_bytes }
}
