//! Verifies packs, and rewrites a damaged one once the young tier has a copy of each damaged object.

use std::collections::BTreeSet;
use std::io;

use refquorum_git::StoredEntry;
use refquorum_git::packed::PackPlan;

use super::MaintenanceSource;
use super::writer::ManifestUpdate;
use crate::SpaceUse;
use crate::objects::{Damage, ObjectStore};
use crate::pacing::Urgency;
use crate::scrub::ScrubLimiter;

impl ObjectStore {
    /// Returns the data files of the damaged packs, and forgets those that have been replaced.
    pub(in crate::objects) fn list_damaged_packs(&self) -> io::Result<BTreeSet<u64>> {
        let mut files = self.list_recorded_packs();
        let packs = self.load_packs()?;
        let replaced_files = files.extract_if(.., |file| packs.find_pack_index(*file).is_none());
        replaced_files.for_each(|file| self.clear_damage(Damage::Pack(file)));
        Ok(files)
    }

    pub(in crate::objects) fn has_damaged_pack(&self) -> io::Result<bool> {
        Ok(!self.list_damaged_packs()?.is_empty())
    }

    /// Requests a rewrite of the pack of `entry`, if it is in one.
    pub(in crate::objects) fn request_pack_repair(&self, entry: &StoredEntry) {
        if self.load_packs().is_ok_and(|packs| packs.find_pack_index(entry.file).is_some()) {
            self.engine.record_damage(&self.repository, Damage::Pack(entry.file));
        }
    }

    /// Rewrites the damaged packs now, so that the next collection can remove the repaired copies of their objects.
    pub(crate) fn repair_damaged_packs(&self) -> io::Result<()> {
        self.repair_packs(&MaintenanceSource::new(self, Urgency::Requested)).map(drop)
    }

    /// Returns false if a pack is still damaged. The objects that it needs have then been reported.
    pub(super) fn repair_packs(&self, source: &MaintenanceSource<'_>) -> io::Result<bool> {
        self.repair_indexes(source)?;
        for file in self.list_damaged_packs()? {
            let _guard = source.lock_maintenance()?;
            let mut update = ManifestUpdate::begin_update(source, SpaceUse::Maintenance)?;
            let Some(pack_index) = update.packs.find_pack_index(file) else { continue };
            // The repository is not packed until the repair, so that does not wait for the watermark.
            let data = update.manifest.packs[pack_index].data;
            update.account_for_links(data, data.length, Urgency::Requested);
            let (mut plan, mut is_complete) = (PackPlan::default(), true);
            for found in source.list_pack_entries(&update.packs, pack_index)? {
                let oid = found.entry.oid;
                let copy = source.find_repaired_copy(&oid)?;
                let oldest = source.find_packed_entry(&update.packs, &oid)?.map(|oldest| oldest.entry);
                // A read uses the copy or else the oldest entry, so a repair replaces no other.
                let mut entry = copy.unwrap_or(found.entry);
                if copy.is_none() && !self.verify_stream(&entry, |_| Ok(()))? {
                    entry = oldest.unwrap_or(entry);
                    if entry == found.entry || !self.verify_stream(&entry, |_| Ok(()))? {
                        self.engine.record_damage(&self.repository, Damage::Object(oid));
                    }
                }
                is_complete &= !self.is_object_damaged(&oid);
                plan.add_entry(entry);
            }
            if is_complete {
                let damaged = update.manifest.packs[pack_index].clone();
                if !self.link_repaired_segment(&mut update, pack_index)? {
                    update.replace_packs(pack_index..pack_index + 1, plan, damaged.tip)?;
                    update.manifest.packs[pack_index].is_linked = damaged.is_linked;
                }
                let key = damaged.build_segment_key(update.manifest.hash_seed);
                let repaired_file = update.manifest.packs[pack_index].data.number;
                update.commit_update()?;
                if let Some(key) = key {
                    self.engine
                        .stores
                        .repaired_segments
                        .insert(key, (self.repository.clone(), repaired_file));
                }
                tracing::warn!(repository = ?self.repository, file, "rewrote a damaged pack");
            }
        }
        Ok(!self.has_damaged_pack()?)
    }

    /// Passes each packed entry to `visit_entry`, after its base.
    pub(in crate::objects) fn visit_packed_entries(
        &self,
        mut visit_entry: impl FnMut(&StoredEntry),
    ) -> io::Result<()> {
        let (source, packs) = (MaintenanceSource::new(self, Urgency::Requested), self.load_packs()?);
        for pack_index in 0..packs.count_packs() {
            source.list_pack_entries(&packs, pack_index)?.iter().for_each(|found| visit_entry(&found.entry));
        }
        Ok(())
    }

    /// Verifies the checksums of `file` if it belongs to the packed tier. Passes each entry of a pack to `verify_entry`.
    pub(crate) fn scrub_packed_file(
        &self,
        file: u64,
        limiter: &mut ScrubLimiter<'_>,
        mut verify_entry: impl FnMut(&mut ScrubLimiter<'_>, &StoredEntry) -> io::Result<()>,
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
