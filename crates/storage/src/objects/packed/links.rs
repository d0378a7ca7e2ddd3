//! Shares segments between repositories by hard links. See `docs/forks.md`.
//!
//! A link has its own file number and belongs to one manifest, so each repository deletes and repairs only its own names.
//! No file of a manifest is ever written again: it has no dead bytes, which compaction and truncation require.

use std::io;
use std::sync::atomic::Ordering;

use refquorum_git::packed::{PackSize, UnpackedCommits};
use refquorum_git::{EntrySource, ObjectKind};
use refquorum_types::{ObjectId, RefName};

use super::MaintenanceSource;
use super::writer::{ManifestUpdate, update_locators};
use crate::SpaceUse;
use crate::objects::{ObjectStore, Pin, convert_git_error};
use crate::pacing::Urgency;
use crate::packs::{FileRecord, LocatorRecord, Manifest, PackRecord, PackSet};

/// Each fork copies a smaller history after the last segment. A larger one first becomes a segment.
const MIN_SHARED_SIZE: PackSize = PackSize { object_count: 512, byte_count: 256 << 10 };

impl ObjectStore {
    /// Appends segments up to the pinned `commit`, which `branch` reaches, unless few objects follow the last segment
    /// or `commit` does not reach that. The segments that `branch_tip` does not reach are demoted first. Blocks.
    pub fn pack_for_sharing(
        &self,
        branch: &RefName,
        branch_tip: Option<ObjectId>,
        commit: ObjectId,
    ) -> io::Result<()> {
        if self.load_packs()?.manifest.packs.iter().any(|pack| pack.tip == Some(commit)) {
            return Ok(());
        }
        let (source, options) =
            (&MaintenanceSource::new(self, Urgency::Immediate), &self.engine.options.packing);
        let reader = source.get_reader();
        let list_commits = || {
            let packs = self.load_packs()?;
            let walk_source = MaintenanceSource::for_commit_walk(self);
            let commits = UnpackedCommits::list_following_commits(&walk_source.get_reader(), &*packs, commit);
            io::Result::Ok(commits.map_err(convert_git_error)?.map(|commits| (packs, commits)))
        };
        let plan_segment = |commits: &mut UnpackedCommits, packs: &PackSet, limit| {
            commits.plan_segment(&reader, packs, limit).map_err(convert_git_error)
        };
        let is_due = || {
            // A collection can take longer than a copy of the young tier's minimum size.
            let limit = if self.maintenance_lock.is_locked() { options.min_size } else { MIN_SHARED_SIZE };
            let listing = match (list_commits()?, branch_tip) {
                (None, Some(tip)) if self.demote_unreached_segments(tip)? => list_commits()?,
                (listing, _) => listing,
            };
            let Some((packs, mut commits)) = listing else { return Ok(false) };
            let segment = plan_segment(&mut commits, &packs, limit)?;
            io::Result::Ok(segment.is_some_and(|segment| segment.plan.get_size().reaches_limit(limit)))
        };
        let _sharing_guard = self.sharing_lock.lock();
        if !is_due()? {
            return Ok(());
        }
        let _guard = self.maintenance_lock.lock();
        let _deletion_guard = self.engine.data_files.deletion_lock.lock_shared();
        self.check_intact()?;
        let Some((_, mut commits)) = list_commits()? else { return Ok(()) };
        while let Some(first) = plan_segment(&mut commits, &*self.load_packs()?, options.max_size)? {
            self.add_segments(source, branch, first, &mut commits)?;
        }
        if self.load_packs()?.manifest.select_merge(options.max_size).is_some() {
            self.engine.packing_queue.request_complete_packing(&self.repository);
        }
        Ok(())
    }

    /// Returns whether a forced update to `tip` has left segments to demote. It does not wait for a collection.
    fn demote_unreached_segments(&self, tip: ObjectId) -> io::Result<bool> {
        let Some(_guard) = self.maintenance_lock.try_lock() else { return Ok(false) };
        let source = MaintenanceSource::for_commit_walk(self);
        if source.find_entry(&tip)?.is_none_or(|entry| entry.header.kind != ObjectKind::Commit) {
            return Ok(false);
        }
        let mut update = ManifestUpdate::begin_update(&source, SpaceUse::Maintenance)?;
        let reached_count =
            UnpackedCommits::count_reached_segments(&source.get_reader(), &*update.packs, tip)
                .map_err(convert_git_error)?;
        if reached_count == update.manifest.count_segments() {
            return Ok(false);
        }
        update.manifest.demote_segments(reached_count);
        update.commit_update()?;
        self.engine.packing_queue.request_complete_packing(&self.repository);
        Ok(true)
    }

    /// Links the segments of `donor` whose tips the pinned `commit` reaches, as the history of `branch`. Returns the
    /// last tip and its pin. Fails if this repository has a pack. Blocks.
    pub fn link_reachable_segments(
        &self,
        donor: &ObjectStore,
        commit: ObjectId,
        branch: &RefName,
    ) -> io::Result<Option<(ObjectId, Pin)>> {
        let count_segments = |packs: &PackSet| {
            if let Some(index) = packs.manifest.packs.iter().position(|pack| pack.tip == Some(commit)) {
                return Ok(index + 1);
            } else if packs.manifest.count_segments() == 0 {
                return Ok(0);
            }
            let source = MaintenanceSource::for_commit_walk(donor);
            let reader = source.get_reader();
            if UnpackedCommits::list_following_commits(&reader, packs, commit)
                .map_err(convert_git_error)?
                .is_some()
            {
                return Ok(packs.manifest.count_segments());
            }
            let _guard = self.engine.segment_walk_lock.lock();
            UnpackedCommits::count_reached_segments(&reader, packs, commit).map_err(convert_git_error)
        };
        let select_packs = |packs: &PackSet| {
            let segments = packs.manifest.packs[..count_segments(packs)?].iter();
            Ok(segments.map(|segment| (PackRecord { is_linked: true, ..segment.clone() }, None)).collect())
        };
        let linked = self.link_packs(donor, Some(branch.clone()), select_packs)?;
        Ok(linked.and_then(|(records, pin)| Some((records.last()?.tip?, pin))))
    }

    /// Links the first packs of `donor`. `select_packs` returns their new records, with the files of `donor`, and their
    /// promoted bytes. Returns the linked packs, unless there is none, and a pin of their last tip.
    pub(super) fn link_packs(
        &self,
        donor: &ObjectStore,
        branch: Option<RefName>,
        select_packs: impl Fn(&PackSet) -> io::Result<Vec<(PackRecord, Option<u64>)>>,
    ) -> io::Result<Option<(Vec<PackRecord>, Pin)>> {
        let (_guard, source) =
            (self.maintenance_lock.lock(), MaintenanceSource::new(self, Urgency::Immediate));
        loop {
            donor.check_intact()?;
            let (_donor_pin, packs) = (donor.register_pin([].into()), donor.load_packs()?);
            let selected = select_packs(&packs)?;
            if selected.is_empty() {
                return Ok(None);
            }
            let last_tip = selected.iter().rev().find_map(|(record, _)| record.tip);
            let pin = self.register_pin(last_tip.into_iter().collect());
            let mut update = ManifestUpdate::begin_update(&source, SpaceUse::Maintenance)?;
            if update.packs.count_packs() > 0 {
                return Err(io::Error::other(format!("{:?} has packs already", self.repository)));
            }
            match add_links(&mut update, donor, &packs, selected) {
                Err(_) if packs.is_replaced.load(Ordering::SeqCst) => continue,
                result => result?,
            }
            update.manifest.branch = branch;
            self.sync_links()?;
            self.schedule_collection();
            let records = update.manifest.packs.clone();
            update.commit_update()?;
            return update_locators(&source).map(|()| Some((records, pin)));
        }
    }

    /// Replaces the damaged segment `pack_index` by a link to the files that the repair of another repository has written
    /// for it. Returns false if there are no such intact files.
    pub(super) fn link_repaired_segment(
        &self,
        update: &mut ManifestUpdate<'_>,
        pack_index: usize,
    ) -> io::Result<bool> {
        let key = update.manifest.packs[pack_index].build_segment_key(update.manifest.hash_seed);
        let Some((donor, file)) = key.and_then(|key| self.engine.stores.repaired_segments.get(&key)) else {
            return Ok(false);
        };
        let donor = Self::open_store(&self.engine, &donor);
        let (_donor_pin, packs) = (donor.register_pin([].into()), donor.load_packs()?);
        // The older segments have the delta bases.
        let list_older_keys = |manifest: &Manifest| {
            let older_packs = manifest.packs[..pack_index].iter();
            Vec::from_iter(older_packs.map(|pack| pack.build_segment_key(manifest.hash_seed)))
        };
        if packs.find_pack_index(file) != Some(pack_index)
            || list_older_keys(&packs.manifest) != list_older_keys(&update.manifest)
            || donor.has_damage()
        {
            return Ok(false);
        }
        let repaired = &packs.manifest.packs[pack_index];
        if !packs.copy_bytes(pack_index, 0..repaired.data.length, |_| io::Result::Ok(())).unwrap_or(false) {
            return Ok(false);
        }
        let links = [repaired.data, repaired.index].map(|file| self.engine.data_files.link_file(file.number));
        let [Ok(data_number), Ok(index_number)] = links else {
            return self.engine.data_files.delete_files(links.into_iter().flatten()).map(|_| false);
        };
        update.uncommitted_files.extend([data_number, index_number]);
        let record = &mut update.manifest.packs[pack_index];
        record.data = FileRecord { number: data_number, ..repaired.data };
        record.index = FileRecord { number: index_number, ..repaired.index };
        (record.ranges, record.layout) = (repaired.ranges.clone(), repaired.layout.clone());
        self.sync_links().map(|()| true)
    }

    fn sync_links(&self) -> io::Result<()> {
        self.engine.data_files.sync_directory().map_err(|error| {
            self.engine.stop_after_error("cannot sync the links of segments", error);
            crate::error::create_stopped_error()
        })
    }

    /// A repository that gets a link does not get the records of its damage.
    pub(crate) fn check_intact(&self) -> io::Result<()> {
        match self.has_damage() {
            true => Err(io::Error::other(format!("{:?} awaits the repair of damage", self.repository))),
            false => Ok(()),
        }
    }

    /// Returns a new number for `file` of `packs`, which belong to this repository.
    fn link_file(&self, packs: &PackSet, file: FileRecord) -> io::Result<u64> {
        let data_files = &self.engine.data_files;
        match data_files.link_file(file.number) {
            Err(error) if error.kind() == io::ErrorKind::TooManyLinks => {}
            result => return result,
        }
        // The lock keeps the name from being deleted, after which the copy would restore it.
        let _guard = self.maintenance_lock.lock();
        match data_files.link_file(file.number) {
            Err(error) if error.kind() == io::ErrorKind::TooManyLinks => {
                if packs.is_replaced.load(Ordering::SeqCst) {
                    return Err(error);
                }
                let space_use = SpaceUse::PushedObjects { growth_bytes: file.length };
                let check_write = |byte_count| self.engine.space.check_write(byte_count, space_use);
                data_files.replace_inode(file.number, &self.engine.directory.spool, check_write)?;
                data_files.link_file(file.number)
            }
            result => result,
        }
    }
}

/// Adds the `selected` packs, which are the first of `packs`, and the locators that cover any of them.
fn add_links(
    update: &mut ManifestUpdate<'_>,
    donor: &ObjectStore,
    packs: &PackSet,
    selected: Vec<(PackRecord, Option<u64>)>,
) -> io::Result<()> {
    let link_file = |update: &mut ManifestUpdate<'_>, file: FileRecord| {
        let number = donor.link_file(packs, file)?;
        update.uncommitted_files.push(number);
        io::Result::Ok(FileRecord { number, ..file })
    };
    update.manifest.hash_seed = packs.manifest.hash_seed;
    for (record, promoted_bytes) in selected {
        let (data, index) = (link_file(update, record.data)?, link_file(update, record.index)?);
        update.manifest.packs.push(PackRecord { data, index, ..record });
        update.manifest.promoted_bytes.extend(promoted_bytes.map(|byte_count| (data.number, byte_count)));
    }
    for locator in &packs.manifest.locators {
        // A lookup ignores the number of another pack, like that of a replaced one.
        let find_link = |file: &u64| {
            let link = packs.find_pack_index(*file).and_then(|index| update.manifest.packs.get(index));
            link.map_or(*file, |link| link.data.number)
        };
        let files: Vec<_> = locator.packs.iter().map(find_link).collect();
        if files != locator.packs {
            let file = link_file(update, locator.file)?;
            update.manifest.locators.push(LocatorRecord { file, packs: files, ..locator.clone() });
        }
    }
    Ok(())
}
