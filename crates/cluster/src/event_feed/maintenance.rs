//! Copies the event log of a group with its seat, and deletes the entries that no cursor needs.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::GroupId;
use serde::{Deserialize, Serialize};

use super::store::{Bound, Entry, delete_entries, read_bound, scan_entries, write_bound};
use super::{MAX_CLOCK_SKEW, MAX_COPY_OVERLAP, OVERLAP, Stamp};
use crate::NodeContext;

const PAGE_LENGTH: usize = 4096;
const MAINTENANCE_INTERVAL: Duration = Duration::from_mins(1);

/// A stamp and an id.
pub(crate) type EntryKey = (Stamp, u128);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ExportedEvents {
    entries: Vec<Entry>,
    horizon: Stamp,
}

impl ExportedEvents {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Returns `None` for the last page.
    pub fn get_next_start(&self) -> Option<EntryKey> {
        self.entries.get(PAGE_LENGTH - 1).map(|last| (last.stamp, last.id))
    }
}

impl NodeContext {
    /// Returns the stamp up to which entries are deleted. A valid cursor reads a little before its position.
    fn get_expiry_stamp(&self) -> Stamp {
        self.get_oldest_stamp().saturating_sub(MAX_CLOCK_SKEW + MAX_COPY_OVERLAP)
    }

    /// Returns where a copy of `group` starts. With `is_incremental`, this node has completed an earlier one.
    pub(crate) fn find_event_copy_start(&self, group: GroupId, is_incremental: bool) -> io::Result<EntryKey> {
        let stamp = if is_incremental { read_bound(&self.storage, group, Bound::CompleteUntil)? } else { 0 };
        Ok((stamp, u128::MAX))
    }

    pub(crate) fn export_events(&self, group: GroupId, start: EntryKey) -> io::Result<ExportedEvents> {
        let entries = scan_entries(&self.storage, group, start, PAGE_LENGTH)?;
        Ok(ExportedEvents { entries, horizon: read_bound(&self.storage, group, Bound::Horizon)? })
    }

    /// Stores the entries of a page, except those of an event that this node has at about the same stamp. Otherwise
    /// each copy would multiply the log by the number of its sources. Returns the size of what it has stored.
    pub(crate) fn import_events(&self, group: GroupId, page: ExportedEvents) -> io::Result<usize> {
        let (ExportedEvents { mut entries, horizon }, storage) = (page, &*self.storage);
        if horizon > read_bound(storage, group, Bound::Horizon)? {
            write_bound(storage, group, Bound::Horizon, horizon);
        }
        let Some(first) = entries.first() else { return Ok(0) };
        storage.block_until_indexed(storage.get_last_position())?;
        let own_entries =
            scan_entries(storage, group, (first.stamp.saturating_sub(OVERLAP), 0), 2 * PAGE_LENGTH)?;
        let own_keys: BTreeSet<_> = own_entries.iter().map(|entry| (entry.id, entry.stamp)).collect();
        entries.retain(|&Entry { id, stamp, .. }| {
            own_keys.range((id, stamp.saturating_sub(OVERLAP))..=(id, stamp + OVERLAP)).next().is_none()
        });
        let size = entries.iter().map(|entry| size_of::<EntryKey>() + entry.event.len()).sum();
        self.event_log.insert_copies(storage, group, entries);
        Ok(size)
    }

    /// Records that the log of `group` needs no copy of the entries up to `stamp`, by this node's clock.
    pub(crate) fn mark_events_complete(&self, group: GroupId, stamp: Stamp) {
        write_bound(&self.storage, group, Bound::CompleteUntil, stamp.saturating_sub(MAX_CLOCK_SKEW));
    }

    /// Deletes the expired entries after `start`, and advances it so that no scan passes their tombstones again.
    fn expire_events(&self, group: GroupId, start: &mut EntryKey) -> io::Result<()> {
        let (pacer, mut limit) = (self.storage.create_pacer(), 1);
        while self.membership.get_voting_group(group).is_some() {
            let mut entries = scan_entries(&self.storage, group, *start, limit)?;
            entries.retain(|entry| entry.stamp <= self.get_expiry_stamp());
            let Some(last) = entries.last() else { break };
            delete_entries(&self.storage, group, &entries)?;
            (*start, limit) = ((last.stamp, last.id), PAGE_LENGTH);
            pacer.pace_task();
        }
        Ok(())
    }

    pub(super) async fn run_event_maintenance(self: Arc<Self>) {
        let mut starts = BTreeMap::new();
        loop {
            tokio::time::sleep(MAINTENANCE_INTERVAL.min(self.config.event_retention)).await;
            let context = self.clone();
            let run_pass = move || {
                let changed_groups = context.event_log.take_changed_groups();
                for (group, _) in context.membership.list_voting_groups() {
                    if changed_groups.contains(&group) {
                        context.mark_events_complete(group, context.get_stamp());
                    }
                    if let Err(error) = context.expire_events(group, starts.entry(group).or_default()) {
                        tracing::warn!(group = group.0, %error, "cannot delete expired events");
                    }
                }
                starts
            };
            starts = self.run_blocking(run_pass).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::source::ReadEntries;
    use super::*;
    use crate::rpc::Rpc;
    use crate::test_node::TestNode;

    const GROUP: GroupId = GroupId(0);

    async fn list_stamps(context: &NodeContext) -> Vec<Stamp> {
        context.storage.wait_until_indexed(context.storage.get_last_position()).await;
        let entries = scan_entries(&context.storage, GROUP, EntryKey::default(), usize::MAX).unwrap();
        entries.iter().map(|entry| entry.stamp).collect()
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn copies_all_pages_and_reports_the_entries_that_have_expired() {
        let nodes = TestNode::start_cluster().await;
        let [source, target] = [0, 1].map(|index| &nodes[index].cluster.context);
        let copy_entries = || {
            let mut next_start = Some(target.find_event_copy_start(GROUP, false).unwrap());
            while let Some(start) = next_start {
                let page = source.export_events(GROUP, start).unwrap();
                next_start = page.get_next_start();
                tokio::task::block_in_place(|| target.import_events(GROUP, page)).unwrap();
            }
        };
        let (last_expired_stamp, retained_stamp) =
            (2 * PAGE_LENGTH as Stamp, source.get_oldest_stamp() + MAX_CLOCK_SKEW);
        let stamps: Vec<_> = (1..=last_expired_stamp).chain([retained_stamp]).collect();
        let build_entry = |&stamp: &Stamp| Entry {
            stamp,
            id: stamp.into(),
            repository_hash: 0,
            is_copy: false,
            event: "event".into(),
        };
        source.event_log.insert_copies(&source.storage, GROUP, stamps.iter().map(build_entry).collect());
        assert_eq!(list_stamps(source).await, stamps);
        copy_entries();
        assert_eq!(list_stamps(target).await, stamps);

        let context = source.clone();
        source.run_blocking(move || context.expire_events(GROUP, &mut EntryKey::default())).await.unwrap();
        assert_eq!(list_stamps(source).await, [retained_stamp]);
        copy_entries();
        for node in &nodes[..2] {
            for (after, is_expired) in [(last_expired_stamp - 1, true), (last_expired_stamp, false)] {
                let until = source.get_stamp();
                let request = ReadEntries {
                    repository: None,
                    after,
                    copies_after: after,
                    until,
                    overlap_start: after,
                    limit: 9,
                };
                let page = request.execute(&node.cluster.events, source.node_id).await.unwrap();
                assert_eq!(
                    (page.has_expired_entries, page.groups.is_empty()),
                    (is_expired, is_expired),
                    "after={after}"
                );
            }
        }
    }
}
