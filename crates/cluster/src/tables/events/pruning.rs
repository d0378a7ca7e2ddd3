//! Deletes the events that have expired or are purged.

use std::io;
use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{ClusterVersion, RepositoryId};

use super::rows::{BucketEntry, StampEntry, build_key, put_event, scan_stamp_index, visit_buckets};
use crate::NodeContext;
use crate::event_log::clock::Stamp;
use crate::event_log::event::{Event, build_creation_replica};
use crate::tables::erasure_counts::read_collected_count;
use crate::tables::keys::PURGED_EVENTS_KEY;
use crate::tables::registers::catalog::{Root, read_stored_root};
use crate::tables::registers::horizon::Horizon;

const PAGE_LENGTH: usize = 1024;

/// Replaces each event of `replica` in `stamps` by the result of `rewrite_event`. `None` deletes it. Blocks.
fn rewrite_events(
    storage: &Storage,
    replica: &RepositoryId,
    stamps: RangeInclusive<Stamp>,
    rewrite_event: impl Fn(Event) -> Option<Event>,
) -> io::Result<()> {
    let mut start_after = None;
    loop {
        let (entries, mut batch) =
            (scan_stamp_index(storage, replica, &stamps, start_after, PAGE_LENGTH)?, StateBatch::new());
        start_after = entries.get(PAGE_LENGTH - 1).map(|last| last.key.clone());
        for StampEntry { key, stamp, event } in entries {
            if let Some(new_event) = event.clone().and_then(&rewrite_event) {
                if event.as_ref() != Some(&new_event) {
                    put_event(&mut batch, &new_event);
                }
            } else {
                batch.delete_key(&key);
                let event = event.filter(|event| event.stamp <= stamp);
                event.iter().for_each(|event| batch.delete_key(&build_key(&event.id)));
            }
        }
        if !batch.is_empty() {
            storage.append_batch(replica, batch);
        }
        if start_after.is_none() {
            return Ok(());
        }
        storage.block_until_indexed(storage.get_last_position())?;
    }
}

/// Returns whether this node has observed the age of the events of `entry` to exceed `max_age`.
fn is_expired(context: &NodeContext, entry: &BucketEntry, max_age: Duration) -> bool {
    entry.observed_at.compute_age(context.get_running_time()) > max_age
        && *entry.stamps.end() < context.event_log.clock.get_stamp()
}

/// Raises the stamp that this node reports as older than `max_age`. Its events date stamps too, because their ages
/// outlast the replacement of a disk, and its samples do not. Blocks.
fn raise_expired_stamp(context: &NodeContext, max_age: Duration) -> io::Result<()> {
    let expired_stamps = &context.event_log.expired_stamps;
    let mut stamp = expired_stamps.get_stamp(context.node_id).max(context.sample_event_clock(max_age));
    visit_buckets(&context.storage, stamp, |entry| {
        if !is_expired(context, &entry, max_age) {
            return Ok(ControlFlow::Break(()));
        }
        stamp = stamp.max(*entry.stamps.end());
        Ok(ControlFlow::Continue(()))
    })?;
    expired_stamps.set_stamp(context.node_id, stamp);
    Ok(())
}

/// Deletes the events from `start` on whose age this node and a majority of each of its groups have observed to exceed
/// `max_age`, in the order of their stamps. Returns the `start` of the next call. Blocks.
pub(crate) fn prune_expired_events(
    context: &NodeContext,
    mut start: Stamp,
    max_age: Duration,
) -> io::Result<Stamp> {
    raise_expired_stamp(context, max_age)?;
    let Some(map) = context.membership.get_map() else { return Ok(start) };
    let proven_stamp = context.event_log.expired_stamps.compute_proven_stamp(&map, context.node_id);
    let (storage, mut entry_count) = (&context.storage, 0_usize);
    let pacer = storage.create_pacer();
    visit_buckets(storage, start, |entry| {
        if *entry.stamps.end() > proven_stamp || !is_expired(context, &entry, max_age) {
            return Ok(ControlFlow::Break(()));
        }
        context.event_log.raise_pruned_stamp(*entry.stamps.end());
        (start, entry_count) = (*entry.stamps.start(), entry_count + 1);
        let map = context.membership.get_map();
        let recovery = map.as_ref().and_then(|map| map.recoveries.get(&entry.replica.group));
        rewrite_events(storage, &entry.replica, entry.stamps, |event| {
            if let Some(recovery) = recovery.filter(|recovery| recovery.generation == event.id.generation) {
                context.event_log.raise_pruned_epoch(recovery.epoch);
            }
            None
        })?;
        let position = storage.put_metadata(&entry.key, None);
        if entry_count.is_multiple_of(PAGE_LENGTH) {
            storage.block_until_indexed(position)?;
        }
        pacer.pace_task();
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(start)
}

/// Returns whether `repository` is purged, although its events may still be stored. An expiry writes the same root as a
/// purge, but begins no erasure, and so keeps the events.
pub(crate) fn is_purged(storage: &Storage, repository: &RepositoryId, root: &Root) -> io::Result<bool> {
    Ok(matches!(root, Root::Deleted)
        || (root.is_permanently_deleted()
            && (Horizon::read_stored(storage, repository)?.erasure_count
                > read_collected_count(storage, repository)?
                || has_purged_events(storage, repository)?)))
}

/// Returns whether [`erase_purged_events`] has begun for `repository`.
pub(super) fn has_purged_events(storage: &Storage, repository: &RepositoryId) -> io::Result<bool> {
    Ok(storage.get_state(repository, PURGED_EVENTS_KEY)?.is_some())
}

/// Applies [`Event::redact_for_purge`] to the events of `repository`, if it is permanently deleted. Blocks.
pub(crate) fn erase_purged_events(context: &NodeContext, repository: &RepositoryId) -> io::Result<()> {
    let storage = &context.storage;
    storage.block_until_indexed(storage.get_last_position())?;
    let root = read_stored_root(storage, repository)?;
    if !root.is_permanently_deleted() || !context.has_version(ClusterVersion::V7) {
        return Ok(());
    }
    let mut batch = StateBatch::new();
    batch.put_key(PURGED_EVENTS_KEY, &[]);
    storage.append_batch(repository, batch);
    let name = root.get_record().map(|record| record.entry.get_creation_name().clone());
    let redact_event =
        |event: Event| if event.repository == *repository { event.redact_for_purge() } else { Some(event) };
    for replica in name.map(|name| build_creation_replica(repository, name)).iter().chain([repository]) {
        rewrite_events(storage, replica, Stamp(0)..=Stamp(u64::MAX), redact_event)?;
    }
    context.event_log.invalidate_caches(repository);
    storage.block_until_indexed(storage.get_last_position())
}

#[cfg(test)]
mod tests {
    use refquorum_types::RefName;

    use super::*;
    use crate::encoding::decode_value;
    use crate::event_log::event::EventKind;
    use crate::tables::find_table;
    use crate::tables::keys::{EVENT_PREFIX, EVENT_STAMP_PREFIX};
    use crate::test_node::{TestNode, push_blob_to_ref};
    use crate::{Credential, PurgeScope};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn node_without_events_reports_an_expired_stamp() {
        const MAX_AGE: Duration = Duration::from_millis(100);
        let nodes = TestNode::start_cluster().await;
        let context = &nodes[0].cluster.context;
        tokio::time::sleep(MAX_AGE).await;
        let start_stamp = context.event_log.clock.get_stamp();
        for _ in 0..3 {
            raise_expired_stamp(context, MAX_AGE).unwrap();
            tokio::time::sleep(2 * MAX_AGE).await;
        }
        let stamp = context.event_log.expired_stamps.get_stamp(context.node_id);
        let max_stamp = context.event_log.clock.get_stamp().subtract_duration(3 * MAX_AGE);
        assert!((start_stamp..max_stamp).contains(&stamp), "stamp={stamp:?}, start_stamp={start_stamp:?}");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn purge_leaves_only_the_row_of_the_deletion() {
        let nodes = TestNode::start_cluster().await;
        let repository = TestNode::create_repository(&nodes).await.swap_remove(0);
        push_blob_to_ref(&repository, RefName::from_trusted("refs/tags/secret"), 10).await.unwrap();
        let (cluster, name, id) = (&nodes[0].cluster, &repository.entry.name, repository.get_id());
        let list_kinds = async || {
            let (storage, mut kinds) = (&cluster.context.storage, Vec::new());
            storage.wait_until_indexed(storage.get_last_position()).await;
            for replica in [&build_creation_replica(id, name.clone()), id] {
                let [rows, index] = [EVENT_PREFIX, EVENT_STAMP_PREFIX]
                    .map(|prefix| storage.scan_state(replica, prefix, None, usize::MAX).unwrap());
                assert_eq!(rows.len(), index.len());
                kinds.extend(rows.iter().map(|(_, value)| decode_value::<Event>(value).unwrap().id.kind));
            }
            kinds
        };
        assert_eq!(list_kinds().await, [EventKind::Created, EventKind::Ref]);
        let storage = &cluster.context.storage;
        let row = storage.scan_state(id, EVENT_PREFIX, None, 1).unwrap().remove(0);
        cluster.repositories.purge_repositories(Credential::for_node(), name, PurgeScope::All).await.unwrap();
        assert_eq!(list_kinds().await, [EventKind::Deleted]);
        assert!(is_purged(storage, id, &read_stored_root(storage, id).unwrap()).unwrap());
        assert_eq!(find_table(&row.0).unwrap().redact_copied_row(storage, row).unwrap(), None);
    }
}
