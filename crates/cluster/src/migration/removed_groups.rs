//! Schedules the erasure of the groups that versions up to 0.4.0 have removed without a record.

use std::sync::Arc;
use std::time::Duration;

use crate::context::write_metadata;
use crate::encoding::encode_value;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::membership::MembershipDriver;
use crate::membership::removals::build_key;

/// Exists once every removal has a record. Versions up to 0.4.0 wrote none.
const COMPLETENESS_KEY: &[u8] = b"removed_groups_are_recorded";
const RETRY_DELAY: Duration = Duration::from_mins(1);
pub(super) const REMOVAL_MIGRATION_JOB: JobSpec = JobSpec::new("removal_migration")
    .with_retry(RETRY_DELAY, "cannot record the earlier removals of groups yet");

impl MembershipDriver {
    /// Records, once per storage, an unverified removal of each group that an earlier version may have removed.
    pub(super) async fn record_earlier_removals(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let (view, storage) = (self.context.membership.get_view(), &self.context.storage);
        if storage.get_metadata(COMPLETENESS_KEY)?.is_some() {
            return Ok(NextStep::Never);
        }
        // A new storage has no map yet.
        for (group, _) in view.state.map.iter().flat_map(|map| map.iterate_groups()) {
            if !view.state.occupancies.contains_key(&group) {
                let removal = (group, !view.state.identity.storage_id);
                storage.put_metadata(&build_key(&removal), Some(&encode_value(&removal)));
            }
        }
        write_metadata(storage, COMPLETENESS_KEY, &true).await;
        Ok(NextStep::Never)
    }
}
