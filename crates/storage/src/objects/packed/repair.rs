//! Verifies packs, and rewrites a damaged one once the young tier has a copy of each damaged object.

use std::collections::BTreeSet;
use std::io;

use refquorum_git::StoredEntry;
use refquorum_git::packed::PackPlan;

use super::MaintenanceSource;
use super::writer::ManifestUpdate;
use crate::background::RateLimiter;
use crate::objects::ObjectStore;
use crate::pacing::Urgency;
use crate::{Corruption, SpaceUse};

impl ObjectStore {
    fn list_damaged_packs(&self) -> io::Result<BTreeSet<u64>> {
        let packs = self.load_packs()?;
        let is_current = |file: &u64| packs.find_pack_index(*file).is_some();
        Ok(self.engine.packing_queue.list_damaged_packs(&self.repository, is_current))
    }

    pub(in crate::objects) fn has_damaged_pack(&self) -> io::Result<bool> {
        Ok(!self.list_damaged_packs()?.is_empty())
    }

    /// Requests a rewrite of the pack of `entry`, if it is in one.
    pub(in crate::objects) fn request_pack_repair(&self, entry: &StoredEntry) {
        if self.load_packs().is_ok_and(|packs| packs.find_pack_index(entry.file).is_some()) {
            self.engine.packing_queue.request_repair(&self.repository, entry.file);
        }
    }

    /// Returns false if a pack is still damaged. The objects that it needs have then been reported.
    pub(super) fn repair_packs(&self, source: &MaintenanceSource<'_>) -> io::Result<bool> {
        for file in self.list_damaged_packs()? {
            let _guard = self.maintenance_lock.lock();
            let mut update = ManifestUpdate::begin_update(source, SpaceUse::Maintenance)?;
            let Some(pack_index) = update.packs.find_pack_index(file) else { continue };
            let (mut plan, mut is_complete) = (PackPlan::default(), true);
            for found in source.list_pack_entries(&update.packs, pack_index)? {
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
            if is_complete {
                let tip = update.manifest.packs[pack_index].tip;
                update.replace_packs(pack_index..pack_index + 1, plan, tip)?;
                update.commit_update()?;
                tracing::warn!(repository = ?self.repository, file, "rewrote a damaged pack");
            }
        }
        Ok(!self.has_damaged_pack()?)
    }

    /// Verifies the checksums of `file` if it belongs to the packed tier. Passes each entry of a pack to `verify_entry`.
    pub(crate) fn scrub_packed_file(
        &self,
        file: u64,
        limiter: &mut RateLimiter<'_>,
        mut verify_entry: impl FnMut(&mut RateLimiter<'_>, &StoredEntry) -> io::Result<()>,
    ) -> io::Result<()> {
        let _pin = self.register_pin([].into());
        let packs = self.load_packs()?;
        packs.verify_file(file, limiter)?;
        let Some(pack_index) = packs.find_pack_index(file) else { return Ok(()) };
        let source = MaintenanceSource::new(self, Urgency::Background);
        for found in source.list_pack_entries(&packs, pack_index)? {
            if self.load_packs()?.find_pack_index(file).is_none() {
                break;
            }
            verify_entry(limiter, &found.entry)?;
        }
        Ok(())
    }
}
