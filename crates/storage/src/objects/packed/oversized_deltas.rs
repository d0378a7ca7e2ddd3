//! Rewrites the packs whose deltas are too large for the memory budget.

use std::io;

use refquorum_git::packed::PackPlan;

use super::MaintenanceSource;
use super::writer::ManifestUpdate;
use crate::SpaceUse;
use crate::objects::{ObjectStore, OidSet};
use crate::pacing::Urgency;

impl ObjectStore {
    /// Returns the number of deltas whose object or base exceeded `max_deltified_size`. The caller holds
    /// `maintenance_lock`.
    pub(in crate::objects) fn rewrite_oversized_deltas(&self) -> io::Result<usize> {
        let (source, max_size) = (
            MaintenanceSource::new(self, Urgency::Background),
            self.engine.options.packing.max_deltified_size,
        );
        let (mut large_oids, mut total_count) = (OidSet::default(), 0);
        // A base is in the same or an older pack.
        for pack_index in 0..self.load_packs()?.count_packs() {
            let mut update = ManifestUpdate::begin_update(&source, SpaceUse::Maintenance)?;
            let listing = source.list_pack_entries(&update.packs, pack_index)?;
            let entries = || listing.iter().map(|found| found.entry);
            large_oids.extend(entries().filter(|entry| entry.header.size > max_size).map(|entry| entry.oid));
            let delta_count = entries()
                .filter_map(|entry| Some([entry.oid, entry.header.delta?.base]))
                .filter(|oids| oids.iter().any(|oid| large_oids.contains(oid)))
                .count();
            if delta_count > 0 {
                let (mut plan, tip) = (PackPlan::default(), update.manifest.packs[pack_index].tip);
                let file = update.manifest.packs[pack_index].data;
                update.account_for_links(file, file.length, Urgency::Requested);
                entries().for_each(|entry| plan.add_entry(entry));
                update.replace_packs(pack_index..pack_index + 1, plan, tip)?;
                update.commit_update()?;
                total_count += delta_count;
            }
        }
        Ok(total_count)
    }
}
