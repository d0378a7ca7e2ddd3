//! Verifies the files of the packed tier, and replaces the damaged ones. The rewrite of a damaged pack waits until the
//! young tier has a copy of each damaged object.

use std::io;

use refquorum_git::StoredEntry;
use refquorum_git::packed::PackPlan;
use refquorum_types::RepositoryId;

use super::MaintenanceSource;
use super::index_repair::rewrite_unindexed_pack;
use super::writer::{ManifestUpdate, update_locators};
use crate::background::RateLimiter;
use crate::objects::ObjectStore;
use crate::pacing::Urgency;
use crate::packs::{DamagedFiles, FileKind, Manifest, PackSet};
use crate::{Corruption, SpaceUse, Storage};

impl Storage {
    /// Returns whether some lookups in the packs of `repository` fail until its next packing. It does no I/O.
    pub fn has_damaged_pack_index(&self, repository: &RepositoryId) -> bool {
        self.engine.packing_queue.has_damaged_index(repository)
    }
}

impl ObjectStore {
    fn list_damaged_files(&self) -> io::Result<DamagedFiles> {
        let packs = self.load_packs()?;
        Ok(self.engine.packing_queue.list_damaged_files(&self.repository, || packs.manifest.list_files()))
    }

    pub(in crate::objects) fn has_damaged_pack(&self) -> io::Result<bool> {
        Ok(self.list_damaged_files()?.values().any(|kind| *kind != FileKind::Locator))
    }

    /// Runs only the repairs of [`Self::run_due_packing`]. Blocks.
    pub fn run_due_repairs(&self) -> io::Result<()> {
        self.repair_packs(&MaintenanceSource::new(self, Urgency::Requested)).map(drop)
    }

    /// Requests a rewrite of the pack of `entry`, if it is in one.
    pub(in crate::objects) fn request_pack_repair(&self, entry: &StoredEntry) {
        if self.load_packs().is_ok_and(|packs| packs.find_pack_index(entry.file).is_some()) {
            self.engine.packing_queue.request_repair(&self.repository, entry.file, FileKind::Pack);
        }
    }

    /// Returns false if a pack is still damaged. The objects that it needs have then been reported.
    pub(super) fn repair_packs(&self, source: &MaintenanceSource<'_>) -> io::Result<bool> {
        // A failure does not end the loop, because the repair of one file may need that of another.
        let mut result = Ok(());
        for file in self.list_damaged_files()?.into_keys() {
            result = result.and(self.repair_file(source, file));
        }
        let is_intact = !self.has_damaged_pack()?;
        if result.is_err() && self.engine.packing_queue.has_damaged_index(&self.repository) {
            self.engine.packing_queue.request_complete_packing(&self.repository);
        }
        result.map(|()| is_intact)
    }

    fn repair_file(&self, source: &MaintenanceSource<'_>, file: u64) -> io::Result<()> {
        let _guard = self.maintenance_lock.lock();
        let mut update = ManifestUpdate::begin_update(source, SpaceUse::Maintenance)?;
        let Manifest { packs, locators, .. } = &mut update.manifest;
        if let Some(index) = locators.iter().position(|locator| locator.file.number == file) {
            locators.remove(index);
        } else if let Some(pack_index) = packs.iter().position(|pack| pack.index.number == file) {
            rewrite_unindexed_pack(source, &mut update, pack_index)?;
        } else if let Some(pack_index) = update.packs.find_pack_index(file)
            && let Some(plan) = self.plan_repair(source, &update.packs, pack_index)?
        {
            let tip = update.manifest.packs[pack_index].tip;
            update.replace_packs(pack_index..pack_index + 1, plan, tip)?;
        } else {
            return Ok(());
        }
        update.commit_update()?;
        tracing::warn!(repository = ?self.repository, file, "rewrote a damaged pack, index or locator");
        update_locators(source)
    }

    /// Returns `None` if a damaged object has no copy yet.
    fn plan_repair(
        &self,
        source: &MaintenanceSource<'_>,
        packs: &PackSet,
        pack_index: usize,
    ) -> io::Result<Option<PackPlan>> {
        let (mut plan, mut is_complete) = (PackPlan::default(), true);
        for found in source.list_pack_entries(packs, pack_index)? {
            let oid = found.entry.oid;
            let copy = source.find_young_entry(&oid)?.filter(|copy| copy.header.delta.is_none());
            if copy.is_none() && !self.verify_stream(&found.entry, |_| Ok(()))? {
                self.engine
                    .health
                    .report_corruption(Corruption::Object { repository: self.repository.clone(), oid });
                is_complete = false;
            }
            plan.add_entry(copy.unwrap_or(found.entry));
        }
        Ok(is_complete.then_some(plan))
    }

    /// Verifies the checksums of `file` if it belongs to the packed tier. Passes each entry of a pack to `verify_entry`.
    pub(crate) fn scrub_packed_file(
        &self,
        file: u64,
        limiter: &mut RateLimiter<'_>,
        verify_entry: impl FnMut(&mut RateLimiter<'_>, &StoredEntry) -> io::Result<()>,
    ) -> io::Result<()> {
        let _pin = self.register_pin([].into());
        let packs = self.load_packs()?;
        let result = self.verify_packed_file(&packs, file, limiter, verify_entry);
        // The damage has been reported, and must not end the pass.
        if self.engine.packing_queue.has_damaged_index(&self.repository) { Ok(()) } else { result }
    }

    fn verify_packed_file(
        &self,
        packs: &PackSet,
        file: u64,
        limiter: &mut RateLimiter<'_>,
        mut verify_entry: impl FnMut(&mut RateLimiter<'_>, &StoredEntry) -> io::Result<()>,
    ) -> io::Result<()> {
        packs.verify_file(file, limiter)?;
        let Some(pack_index) = packs.find_pack_index(file) else { return Ok(()) };
        let source = MaintenanceSource::new(self, Urgency::Background);
        for found in source.list_pack_entries(packs, pack_index)? {
            if self.load_packs()?.find_pack_index(file).is_none() {
                break;
            }
            verify_entry(limiter, &found.entry)?;
        }
        Ok(())
    }
}
