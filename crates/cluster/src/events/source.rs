//! The requests with which a reader gets the events of one node.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use foldhash::HashMap;
use refquorum_types::{Epoch, GroupId, NodeId, ObjectId};
use serde::{Deserialize, Serialize};

use super::Events;
use super::settlement::Settlement;
use super::topology::compute_epoch_hash;
use crate::environment::BlockingPool;
use crate::event_log::clock::Stamp;
use crate::event_log::event::{Event, EventId, Evidence, Scope};
use crate::rpc::{Rpc, RpcResult};
use crate::tables::events::rows::{read_event, read_previous_event, scan_events};

/// A stopping node waits for the requests of its peers.
const MAX_WAIT_TIME: Duration = Duration::from_secs(1);

/// The seats that a reader expects the receiver to have.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ExpectedSeats {
    pub scope: Scope,
    pub epoch_hash: u64,
    /// The reader omits the seats that the receiver has gained in this epoch or later.
    #[serde(with = "refquorum_types::added_field")]
    pub copy_epoch: Option<Epoch>,
}

impl ExpectedSeats {
    /// Returns the expected groups and epochs, sorted. Fails unless the node votes in exactly these. Otherwise the reader's
    /// position would pass events that the node has removed, or has yet to copy.
    fn check_seats(&self, events: &Events) -> RpcResult<Vec<(GroupId, Epoch)>> {
        let membership = &events.context.membership;
        let groups = match &self.scope {
            Scope::Cluster => {
                let (view, mut groups) = (membership.get_view(), membership.list_voting_groups());
                if let Some(copy_epoch) = self.copy_epoch {
                    let find_since_epoch = |group| view.find_since_epoch(group, events.context.node_id);
                    groups.retain(|(group, _)| {
                        find_since_epoch(*group).is_some_and(|epoch| epoch < copy_epoch)
                    });
                }
                groups
            }
            Scope::Repository(id) => {
                Vec::from_iter(membership.get_voting_seats(id).map(|group| (id.group, group.epoch)))
            }
        };
        match compute_epoch_hash(&groups) == self.epoch_hash {
            true => Ok(groups),
            false => Err("the node has another cluster map than the reader, or is copying a seat".into()),
        }
    }
}

/// Asks for the first `limit` events after `after`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ReadEventLog {
    pub seats: ExpectedSeats,
    pub after: Stamp,
    pub limit: usize,
    /// Makes the receiver settle its votes first. Release 0.7.0 ignores it.
    #[serde(with = "refquorum_types::added_field")]
    pub settles_votes: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct LogSlice {
    /// Sorted by stamp.
    pub events: Vec<Event>,
    /// The node never records another event up to here in its present occupancies.
    pub end: Stamp,
    pub has_more: bool,
    /// The events up to here may be missing.
    pub pruned_stamp: Stamp,
    /// The epoch of the latest recovery whose generation has a missing event, or 0.
    #[serde(with = "refquorum_types::added_field")]
    pub pruned_epoch: Epoch,
    /// Set for the cluster's feed.
    #[serde(with = "refquorum_types::added_field")]
    pub settlement: Settlement,
}

impl LogSlice {
    /// Keeps the first `length` events, except those that share the stamp of a removed one.
    pub fn truncate_events(&mut self, length: usize) {
        if let Some(first_removed) = self.events.get(length) {
            (self.end, self.has_more) = (Stamp(first_removed.stamp.0 - 1), true);
            self.events.retain(|event| event.stamp <= self.end);
        }
    }
}

impl Rpc for ReadEventLog {
    const PATH: &'static str = "/read-event-log";
    type Service = Events;
    type Response = LogSlice;

    async fn execute(self, service: &Arc<Events>, _caller: NodeId) -> RpcResult<LogSlice> {
        let (Self { seats, after, limit, settles_votes }, context) = (self, &service.context);
        let is_cluster_scope = seats.scope == Scope::Cluster;
        service.has_cluster_reader.fetch_or(is_cluster_scope, Ordering::Relaxed);
        let groups = seats.check_seats(service)?;
        if settles_votes {
            service.settle_recent_votes(&groups).await?;
        }
        let settlement =
            if is_cluster_scope { service.combine_settlements(&groups) } else { Settlement::default() };
        let mut end = context.event_log.clock.allocate_durable_stamp().await;
        let (mut events, eviction_mark) =
            context.event_log.recent.list_events(&seats.scope, after, limit + 1);
        let mut has_more = false;
        if after < eviction_mark.stamp {
            context.storage.wait_until_indexed(eviction_mark.position).await;
            let (storage, scope) = (context.storage.clone(), seats.scope.clone());
            let scan_index =
                move || scan_events(&storage, &scope, Stamp(after.0 + 1)..=eviction_mark.stamp, limit + 1);
            let (stored_events, early_end) =
                context.run_in_pool(BlockingPool::NormalPriority, scan_index).await?;
            events.extend(stored_events);
            (end, has_more) = (early_end.map_or(end, |early_end| early_end.min(end)), early_end.is_some());
        }
        events.retain(|event| event.stamp <= end);
        events.sort_by(|left, right| (left.stamp, &left.id).cmp(&(right.stamp, &right.id)));
        events.dedup_by(|left, right| (left.stamp, &left.id) == (right.stamp, &right.id));
        let (pruned_stamp, pruned_epoch) =
            (context.event_log.get_pruned_stamp(), context.event_log.get_pruned_epoch());
        let mut slice = LogSlice { events, end, has_more, pruned_stamp, pruned_epoch, settlement };
        slice.truncate_events(limit);
        // The node has no current roots and catalog entries for the other groups, which it is copying or has lost.
        slice.events.retain(|event| {
            groups.binary_search_by_key(&event.id.replica.group, |(group, _)| *group).is_ok()
        });
        if is_cluster_scope && !slice.events.is_empty() {
            let (service, events) = (service.clone(), slice.events);
            slice.events = context
                .run_in_pool(BlockingPool::NormalPriority, move || service.name_events(events))
                .await?;
        }
        seats.check_seats(service).map(|_| slice)
    }
}

/// Waits until the receiver may have an event of any repository after the stamp. The response is false after a timeout.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct WaitForEvent(pub Stamp);

impl Rpc for WaitForEvent {
    const PATH: &'static str = "/wait-for-event";
    type Service = Events;
    type Response = bool;

    async fn execute(self, service: &Arc<Events>, _caller: NodeId) -> RpcResult<bool> {
        service.has_cluster_reader.store(true, Ordering::Relaxed);
        let wait = service.context.event_log.recent.wait_for_event(&Scope::Cluster, self.0);
        Ok(tokio::time::timeout(MAX_WAIT_TIME, wait).await.is_ok())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct EventQuery {
    pub id: EventId,
    pub needs_previous_value: bool,
}

/// Asks what the receiver has recorded of some changes.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct FindEvents {
    pub seats: ExpectedSeats,
    pub queries: Vec<EventQuery>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct FoundEvent {
    pub stamp: Stamp,
    pub evidence: Evidence,
    pub subject: Option<Box<str>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct QueryResult {
    pub event: Option<FoundEvent>,
    /// The version and the oid of the latest earlier event of the ref.
    pub previous_value: Option<(u64, Option<ObjectId>)>,
}

impl Rpc for FindEvents {
    const PATH: &'static str = "/find-events";
    const TIMEOUT: Duration = Duration::from_secs(2);
    type Service = Events;
    /// `None` for a repository that the receiver's seat copy could not read.
    type Response = Vec<Option<QueryResult>>;

    async fn execute(self, service: &Arc<Events>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (Self { seats, queries }, context) = (self, service.context.clone());
        seats.check_seats(service)?;
        // A missing previous value could make the reader drop a change. A missing event only causes a duplicate.
        if queries.iter().any(|query| query.needs_previous_value) {
            context.storage.wait_until_indexed(context.storage.get_last_position()).await;
        }
        let unindexed = context
            .event_log
            .recent
            .list_unindexed_events(&seats.scope, context.storage.get_indexed_position());
        let mut unindexed: HashMap<_, _> =
            unindexed.into_iter().map(|event| (event.id.clone(), event)).collect();
        let run_query = move |EventQuery { id, needs_previous_value }| {
            if context.membership.get_voting_seats(&id.replica).is_none() {
                return Ok(None);
            }
            let previous =
                if needs_previous_value { read_previous_event(&context.storage, &id)? } else { None };
            let event = read_event(&context.storage, &id)?.or(unindexed.remove(&id));
            Ok(Some(QueryResult {
                event: event.map(|Event { stamp, evidence, subject, .. }| FoundEvent {
                    stamp,
                    evidence,
                    subject,
                }),
                previous_value: previous.map(|previous| (previous.id.version, previous.oid)),
            }))
        };
        let run_queries = move || queries.into_iter().map(run_query).collect::<io::Result<_>>();
        let results = service.context.run_in_pool(BlockingPool::NormalPriority, run_queries).await?;
        seats.check_seats(service).map(|_| results)
    }
}
