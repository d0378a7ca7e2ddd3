//! Shares segments between repositories by hard links. See `docs/forks.md`.
//!
//! A link has its own file number and belongs to one manifest, so each repository deletes and repairs only its own names.
//! No file of a manifest is ever written again: it has no dead bytes, which compaction and truncation require.

use std::io;
use std::sync::atomic::Ordering;

use refquorum_git::packed::{PackSize, UnpackedCommits};
use refquorum_types::{ObjectId, RefName};

use super::MaintenanceSource;
use super::writer::{ManifestUpdate, update_locators};
use crate::SpaceUse;
use crate::objects::{ObjectStore, Pin, convert_git_error};
use crate::pacing::Urgency;
use crate::packs::{FileRecord, LocatorRecord, PackRecord, PackSet};

/// Each fork copies a smaller history after the last segment. A larger one first becomes a segment.
const MIN_SHARED_SIZE: PackSize = PackSize { object_count: 512, byte_count: 256 << 10 };

impl ObjectStore {
    /// Appends segments up to the pinned `commit`, which `branch` reaches, unless few objects follow the last segment
    /// or `commit` does not reach that. Blocks.
    pub fn pack_for_sharing(&self, branch: &RefName, commit: ObjectId) -> io::Result<()> {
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
            let Some((packs, mut commits)) = list_commits()? else { return Ok(false) };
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
        self.link_segments(donor, Some(branch.clone()), count_segments, |_| true)
    }

    /// Links the first `count_segments` segments of `donor`. `is_linked` returns that field for the index of a segment.
    pub(super) fn link_segments(
        &self,
        donor: &ObjectStore,
        branch: Option<RefName>,
        count_segments: impl Fn(&PackSet) -> io::Result<usize>,
        is_linked: impl Fn(usize) -> bool,
    ) -> io::Result<Option<(ObjectId, Pin)>> {
        let (_guard, source) =
            (self.maintenance_lock.lock(), MaintenanceSource::new(self, Urgency::Immediate));
        loop {
            donor.check_intact()?;
            let (_donor_pin, packs) = (donor.register_pin([].into()), donor.load_packs()?);
            let segments = &packs.manifest.packs[..count_segments(&packs)?];
            let Some(tip) = segments.last().and_then(|segment| segment.tip) else { return Ok(None) };
            let pin = self.register_pin([tip].into());
            let mut update = ManifestUpdate::begin_update(&source, SpaceUse::Maintenance)?;
            if update.packs.count_packs() > 0 {
                return Err(io::Error::other(format!("{:?} has packs already", self.repository)));
            }
            match add_links(&mut update, donor, &packs, segments) {
                Err(_) if packs.is_replaced.load(Ordering::SeqCst) => continue,
                result => result?,
            }
            update.manifest.branch = branch;
            for (index, pack) in update.manifest.packs.iter_mut().enumerate() {
                pack.is_linked = is_linked(index);
            }
            if let Err(error) = self.engine.data_files.sync_directory() {
                self.engine.stop_after_error("cannot sync the links of segments", error);
                return Err(crate::error::create_stopped_error());
            }
            self.schedule_collection();
            update.commit_update()?;
            return update_locators(&source).map(|()| Some((tip, pin)));
        }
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

/// Adds `segments`, which are the first of `packs`, and the locators that cover any of them.
fn add_links(
    update: &mut ManifestUpdate<'_>,
    donor: &ObjectStore,
    packs: &PackSet,
    segments: &[PackRecord],
) -> io::Result<()> {
    let link_file = |update: &mut ManifestUpdate<'_>, file: FileRecord| {
        let number = donor.link_file(packs, file)?;
        update.uncommitted_files.push(number);
        io::Result::Ok(FileRecord { number, ..file })
    };
    update.manifest.hash_seed = packs.manifest.hash_seed;
    for segment in segments {
        let (data, index) = (link_file(update, segment.data)?, link_file(update, segment.index)?);
        update.manifest.packs.push(PackRecord { data, index, ..segment.clone() });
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
