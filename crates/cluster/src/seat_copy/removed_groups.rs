//! Erases the bytes of removed groups after an unverified start.
//!
//! The disk may be a backup from before an erasure, of which no merge tells a node without a seat. Each removal therefore
//! leaves a record with the storage id of the data. Its bytes are erased once the node has another storage id.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::SeatTask;

use crate::context::write_metadata;
use crate::encoding::encode_value;
use crate::environment::BlockingPool;
use crate::membership::MembershipDriver;
use crate::membership::removals::build_key;

/// Exists once every removal has a record. Versions up to 0.4.0 wrote none.
const COMPLETENESS_KEY: &[u8] = b"removed_groups_are_recorded";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_mins(1);

impl MembershipDriver {
    /// Records, once per storage, an unverified removal of each group that an earlier version may have removed.
    async fn record_earlier_removals(&self) -> io::Result<()> {
        let (view, storage) = (self.context.membership.get_view(), &self.context.storage);
        if storage.get_metadata(COMPLETENESS_KEY)?.is_some() {
            return Ok(());
        }
        // A new storage has no map yet.
        for (group, _) in view.state.map.iter().flat_map(|map| map.iterate_groups()) {
            if !view.state.occupancies.contains_key(&group) {
                let removal = (group, !view.state.identity.storage_id);
                storage.put_metadata(&build_key(&removal), Some(&encode_value(&removal)));
            }
        }
        write_metadata(storage, COMPLETENESS_KEY, &true).await;
        Ok(())
    }

    pub(crate) async fn run_removed_group_erasures(self: Arc<Self>) {
        while let Err(error) = self.record_earlier_removals().await {
            tracing::warn!(%error, "cannot record the earlier removals of groups yet");
            tokio::time::sleep(RETRY_DELAY).await;
        }
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if let Err(error) = self.erase_removed_groups().await {
                tracing::warn!(%error, "cannot erase the bytes of the removed groups yet");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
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
        let erase_bytes =
            move || task_storage.erase_selected_bytes(|repository| groups.contains(&repository.group));
        self.context.run_in_pool(BlockingPool::NormalPriority, erase_bytes).await?;
        removals.iter().for_each(|removal| _ = storage.put_metadata(&build_key(removal), None));
        storage.wait_until_indexed(storage.get_last_position()).await;
        Ok(())
    }
}
