//! Erases the bytes of removed groups after an unverified start.
//!
//! The disk may be a backup from before an erasure, of which no merge tells a node without a seat. Each removal therefore
//! leaves a record with the storage id of the data. Its bytes are erased once the node has another storage id.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::{SeatTask, View};
use refquorum_types::GroupId;

use crate::context::write_metadata;
use crate::encoding::{decode_value, encode_value};
use crate::environment::BlockingPool;
use crate::membership::MembershipDriver;

const RECORD_KEY_PREFIX: &[u8] = b"removed_groups/";
/// Exists once every removal has a record. Versions up to 0.4.0 wrote none.
const COMPLETENESS_KEY: &[u8] = b"removed_groups_are_recorded";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_mins(1);

/// A removed group, and the storage id of its data.
type Removal = (GroupId, u64);

fn build_key(removal: &Removal) -> Vec<u8> {
    [RECORD_KEY_PREFIX, &encode_value(removal)].concat()
}

impl MembershipDriver {
    /// Follows the removal of the data of `group`, and precedes that of its occupancy.
    pub(crate) async fn record_removal(&self, group: GroupId, storage_id: u64) {
        let (storage, removal) = (&self.context.storage, (group, storage_id));
        storage
            .wait_until_indexed(storage.put_metadata(&build_key(&removal), Some(&encode_value(&removal))))
            .await;
    }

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

    fn list_unverified_removals(&self, view: &View) -> io::Result<Vec<Removal>> {
        let records = self.context.storage.scan_metadata(RECORD_KEY_PREFIX)?.into_iter();
        let mut removals: Vec<Removal> =
            records.map(|(_, value)| decode_value(&value)).collect::<io::Result<_>>()?;
        removals.retain(|(_, storage_id)| *storage_id != view.state.identity.storage_id);
        Ok(removals)
    }

    pub(crate) fn list_unerased_groups(&self, view: &View) -> io::Result<BTreeSet<GroupId>> {
        Ok(self.list_unverified_removals(view)?.into_iter().map(|(group, _)| group).collect())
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
