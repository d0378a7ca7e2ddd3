//! Erases the bytes of removed groups after an unverified start.
//!
//! The disk may be a backup from before an erasure, of which no merge tells a node without a seat. Each removal therefore
//! leaves a record with the storage id of the data. Its bytes are erased once the node has another storage id.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::SeatTask;

use crate::environment::BlockingPool;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::membership::MembershipDriver;
use crate::membership::removals::build_key;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_mins(1);
pub(super) const REMOVED_GROUP_ERASURE_JOB: JobSpec = JobSpec::new("removed_group_erasure")
    .with_start_delay(POLL_INTERVAL)
    .with_retry(RETRY_DELAY, "cannot erase the bytes of the removed groups yet");

impl MembershipDriver {
    pub(super) async fn poll_removed_groups(self: &Arc<Self>, _: &mut Job) -> JobResult {
        self.erase_removed_groups().await?;
        Ok(NextStep::After(POLL_INTERVAL))
    }

    async fn erase_removed_groups(&self) -> io::Result<()> {
        let (view, storage) = (self.context.membership.get_view(), &self.context.storage);
        let removals = self.list_unverified_removals(&view)?;
        // The groups share their files, so one erasure follows a series of removals.
        let is_removing = |group| view.select_task(&*self.context, group) == Some(SeatTask::Removal);
        if removals.is_empty() || view.iterate_retained_groups().any(is_removing) {
            return Ok(());
        }
        let (groups, task_storage): (BTreeSet<_>, _) =
            (removals.iter().map(|(group, _)| *group).collect(), storage.clone());
        let transfer = self.transfer.clone();
        let erase_bytes = move || {
            task_storage.erase_selected_bytes(|repository| groups.contains(&repository.group))?;
            // A snapshot's key does not reveal its group.
            transfer.object_cache.erase_all_snapshots()
        };
        self.context.run_in_pool(BlockingPool::NormalPriority, erase_bytes).await?;
        removals.iter().for_each(|removal| _ = storage.put_metadata(&build_key(removal), None));
        storage.wait_until_indexed(storage.get_last_position()).await;
        Ok(())
    }
}
