//! Reads one page of the feed from the logs of the nodes, and drops the events that several of them report.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use refquorum_placement::ClusterMap;
use refquorum_types::{Group, GroupId, NodeId, QUORUM_SIZE, RepositoryId, SEAT_COUNT};
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::xxh3_64;

use super::log::hash_repository;
use super::source::{EntryPage, ReadEntries};
use super::{EventCursor, EventFeed, EventPage, MAX_COPY_OVERLAP, OVERLAP, SECOND, Stamp};
use crate::encoding::{decode_value, encode_value};
use crate::rpc::Service;
use crate::{Error, Result};

/// A page ends at the first stamp that reaches this many events.
const PAGE_LENGTH: usize = 1000;
/// While the near nodes suffice, a far one is read only once its position is this old.
const MAX_FAR_LAG: Stamp = SECOND / 2;
/// How long a page waits beyond the round trip for a node that no majority needs.
const MAX_ADDED_DELAY: Duration = Duration::from_millis(10);
const NEAR_ROUND_TRIP: Duration = Duration::from_millis(5);

/// The groups of a feed, and the nodes that hold their seats.
pub(super) struct Scope<'a> {
    repository: Option<&'a RepositoryId>,
    cluster_id: u64,
    groups: Vec<(GroupId, Group)>,
    pub nodes: BTreeSet<NodeId>,
}

impl<'a> Scope<'a> {
    pub fn new(map: &ClusterMap, repository: Option<&'a RepositoryId>) -> Self {
        let groups = map.iterate_groups().filter(|(id, _)| repository.is_none_or(|other| other.group == *id));
        let groups: Vec<_> = groups.map(|(id, group)| (id, *group)).collect();
        let nodes = groups.iter().flat_map(|(_, group)| group.seats).map(|seat| seat.node).collect();
        Self { repository, cluster_id: map.cluster_id, groups, nodes }
    }

    /// Returns a cursor without positions.
    fn create_cursor(&self, position: Stamp) -> EventCursor {
        let mut cursor = EventCursor::new(self.cluster_id, self.repository.map(hash_repository), position);
        cursor.nodes_hash = xxh3_64(&encode_value(&self.nodes));
        cursor.epoch_sum = self.groups.iter().fold(0, |sum, (_, group)| sum.wrapping_add(group.epoch.0));
        cursor
    }

    fn find_group_without_majority(&self, pages: &BTreeMap<NodeId, EntryPage>) -> Option<GroupId> {
        let lacks_majority = |(id, group): &&(GroupId, Group)| {
            let pages = group.seats.iter().filter_map(|seat| pages.get(&seat.node));
            pages.filter(|page| page.groups.binary_search(id).is_ok()).count() < QUORUM_SIZE
        };
        self.groups.iter().find(lacks_majority).map(|(id, _)| *id)
    }
}

impl EventFeed {
    /// Returns a cursor after all events that the nodes have logged.
    pub(super) async fn create_cursor(self: &Arc<Self>, scope: &Scope<'_>) -> Result<EventCursor> {
        let mut cursor = scope.create_cursor(self.context.get_stamp());
        let until = cursor.position;
        let request = ReadEntries {
            repository: scope.repository.cloned(),
            after: until,
            copies_after: until,
            until,
            overlap_start: until,
            limit: 1,
        };
        let pages = self.read_nodes(scope, &scope.nodes, |_| request.clone()).await;
        check_majority(scope, &pages)?;
        // An absent node has not raised its floor.
        if pages.len() < scope.nodes.len() {
            cursor.delivered_since = until;
        }
        Ok(cursor)
    }

    /// Returns the events after `cursor`, up to `until` at most.
    pub(super) async fn read_page(
        self: &Arc<Self>,
        scope: &Scope<'_>,
        cursor: &EventCursor,
        until: Stamp,
    ) -> Result<(EventPage, Stamp)> {
        let mut next_cursor = scope.create_cursor(cursor.position);
        self.check_cursor(cursor, &next_cursor)?;
        // A node that is new to the cursor has its position without having been read.
        next_cursor.delivered_since = match next_cursor.nodes_hash == cursor.nodes_hash {
            true => cursor.delivered_since,
            false => cursor.position.max(cursor.delivered_since),
        };
        let has_new_seats = next_cursor.epoch_sum != cursor.epoch_sum;
        let copies_after = cursor.position.saturating_sub(MAX_COPY_OVERLAP * Stamp::from(has_new_seats));
        let mut pages = BTreeMap::new();
        for skips_far_nodes in [true, false] {
            let is_asked = |node: &NodeId| {
                let is_far = self.context.transport.get_round_trip(*node) > Some(NEAR_ROUND_TRIP);
                self.context.is_node_responsive(*node)
                    && !(skips_far_nodes && is_far && until < cursor.get_position(*node) + MAX_FAR_LAG)
            };
            let nodes: BTreeSet<_> = scope.nodes.iter().copied().filter(is_asked).collect();
            let min_position =
                nodes.iter().map(|node| cursor.get_position(*node)).fold(copies_after, Stamp::min);
            let overlap_start = min_position.max(cursor.position.saturating_sub(MAX_COPY_OVERLAP));
            let build_request = |node| ReadEntries {
                repository: scope.repository.cloned(),
                after: cursor.get_position(node),
                copies_after,
                until,
                overlap_start: overlap_start.saturating_sub(OVERLAP).max(next_cursor.delivered_since),
                limit: (SEAT_COUNT * PAGE_LENGTH).div_ceil(scope.nodes.len()),
            };
            pages = self.read_nodes(scope, &nodes, build_request).await;
            if scope.find_group_without_majority(&pages).is_none() {
                break;
            }
        }
        check_majority(scope, &pages)?;

        let mut end = pages.values().map(|page| page.end).fold(until, Stamp::min);
        let mut seen_ids: HashSet<u128> =
            pages.values().flat_map(|page| &page.delivered_ids).copied().collect();
        let mut entries: Vec<_> = pages.values().flat_map(|page| &page.entries).collect();
        entries.sort_unstable_by_key(|entry| (entry.stamp, entry.id));
        let mut events = Vec::new();
        for entry in entries {
            // The copies before the cursor's position are requested only once.
            if (entry.stamp <= end || (entry.is_copy && entry.stamp <= cursor.position))
                && seen_ids.insert(entry.id)
            {
                events.push(decode_value(&entry.event)?);
                if events.len() >= PAGE_LENGTH {
                    end = end.min(entry.stamp.max(cursor.position));
                }
            }
        }
        let advance_position = |node: &NodeId| {
            (cursor.get_position(*node).max(if pages.contains_key(node) { end } else { 0 }), *node)
        };
        next_cursor.set_positions(scope.nodes.iter().map(advance_position).collect());
        Ok((EventPage { events, next_cursor }, end))
    }

    fn check_cursor(&self, cursor: &EventCursor, expected: &EventCursor) -> Result<()> {
        let reason = if cursor.repository_hash.is_some() != expected.repository_hash.is_some() {
            let message = "a repository's feed and the cluster's feed do not accept each other's cursors";
            return Err(Error::InvalidRequest(message.into()));
        } else if cursor.cluster_id != expected.cluster_id {
            "it belongs to another cluster".into()
        } else if cursor.repository_hash != expected.repository_hash {
            "it belongs to another repository, or to an earlier one with this name".into()
        } else if cursor.position < self.context.get_oldest_stamp() {
            format!("it is older than event_retention={:?}", self.context.config.event_retention)
        } else {
            return Ok(());
        };
        Err(Error::ExpiredCursor(reason))
    }

    /// Omits the nodes that fail. For a reader that keeps up, it also omits those that are much slower than a majority.
    async fn read_nodes(
        self: &Arc<Self>,
        scope: &Scope<'_>,
        nodes: &BTreeSet<NodeId>,
        build_request: impl Fn(NodeId) -> ReadEntries,
    ) -> BTreeMap<NodeId, EntryPage> {
        let (started_at, mut max_round_trip, mut calls) =
            (Instant::now(), Some(Duration::ZERO), FuturesUnordered::new());
        for &node in nodes {
            let (request, round_trip) = (build_request(node), self.context.transport.get_round_trip(node));
            max_round_trip = max_round_trip
                .filter(|_| (1..MAX_COPY_OVERLAP).contains(&request.until.saturating_sub(request.after)))
                .map(|time| time.max(round_trip.unwrap_or_default()));
            calls.push(self.call_responsive_node(node, request).map(move |page| Some((node, page?))));
        }
        let (deadline, mut pages) =
            (max_round_trip.map(|round_trip| started_at + round_trip + MAX_ADDED_DELAY), BTreeMap::new());
        if let Some(deadline) = deadline {
            while let Ok(Some(page)) = timeout_at(deadline, calls.next()).await {
                pages.extend(page);
            }
        }
        while (deadline.is_none() || scope.find_group_without_majority(&pages).is_some())
            && let Some(page) = calls.next().await
        {
            pages.extend(page);
        }
        pages
    }
}

fn check_majority(scope: &Scope<'_>, pages: &BTreeMap<NodeId, EntryPage>) -> Result<()> {
    let Some(group) = scope.find_group_without_majority(pages) else { return Ok(()) };
    Err(match pages.values().filter(|page| page.has_expired_entries).count() >= QUORUM_SIZE {
        true => Error::ExpiredCursor("the nodes have deleted its events".into()),
        false => Error::NoQuorum(format!(
            "fewer than {QUORUM_SIZE} replicas of placement group {} sent their events",
            group.0
        )),
    })
}
