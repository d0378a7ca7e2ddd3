//! Advances a cursor by one page.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_types::{QUORUM_SIZE, SEAT_COUNT};

use super::Events;
use super::cursor::{EventCursor, Positions};
use super::duplicates::collect_candidates;
use super::feed::{Feed, FeedHandle};
use super::settlement::Settlement;
use super::source::{LogSlice, ReadEventLog};
use crate::event_log::clock::Stamp;
use crate::event_log::event::{Event, Scope};
use crate::{Error, Result};

const MAX_PAGE_LENGTH: usize = 1000;
/// A slice must hold all events of a node that have one stamp, of which there can be several after a seat copy.
const MIN_SLICE_LENGTH: usize = 64;
/// See [`Positions::advance_positions`].
const MAX_LAG: Duration = Duration::from_mins(10);

/// A read of all reachable logs to their ends.
pub(super) struct Refresh {
    pub handle: Arc<FeedHandle>,
    pub log_ends: Vec<Option<Stamp>>,
    /// For each source, whether the votes that it had before the consumer's request were settled before the read.
    pub is_settled: Vec<bool>,
    /// The first [`Feed::settlement_number`] after the consumer's request.
    pub settlement_number: Option<u64>,
}

pub(super) struct Page {
    pub events: Vec<Event>,
    /// Whether the next page would advance the cursor without a new change.
    pub has_more: bool,
    /// Whether the cursor can advance in the logs of a majority of every group.
    pub has_majority: bool,
    /// For each source that was read, the end of its part of the page.
    ends: Vec<Option<Stamp>>,
    /// For each source, the result of [`Settlement::get_settled_stamp`] at its end.
    settled_stamps: Vec<Option<Stamp>>,
}

impl Page {
    /// Returns whether the cursor has passed the ends of `refresh`, and the events of all votes that a majority of every
    /// group had before it. The three voters of an acknowledged change include one of that majority.
    ///
    /// A node of release 0.7.0 settles no votes for the cluster's feed. A group whose majority needs such a node requires all
    /// five logs, which include that of the change's coordinator.
    pub fn has_reached(&self, refresh: &Refresh) -> bool {
        let Refresh { handle, log_ends, is_settled, .. } = refresh;
        let topology = &handle.feed.topology;
        let get_settled_stamp = |index: usize| log_ends[index].and(self.settled_stamps[index]);
        let has_settled = |index: usize| is_settled[index] && get_settled_stamp(index).is_some();
        let reports_settlement =
            |index: usize| topology.scope != Scope::Cluster || get_settled_stamp(index) > Some(Stamp(0));
        let is_complete = |indexes: &[usize]| {
            let count_sources =
                |test: &dyn Fn(usize) -> bool| indexes.iter().filter(|index| test(**index)).count();
            count_sources(&|index| has_settled(index) && reports_settlement(index)) >= QUORUM_SIZE
                || (count_sources(&has_settled) >= QUORUM_SIZE
                    && count_sources(&|index| get_settled_stamp(index).is_some()) == SEAT_COUNT)
        };
        self.ends.iter().zip(log_ends).all(|(end, log_end)| end.is_none() || end >= log_end)
            && !topology.groups.is_empty()
            && topology.groups.values().all(|indexes| is_complete(indexes))
    }
}

enum SliceResult {
    Read { slice: LogSlice, is_cached: bool },
    Pruned,
    Unavailable,
}

/// Returns whether a cursor has expired in the group whose sources have `indexes` in `results`.
///
/// Nodes of release 0.7.0 prune alone, and the others only with a majority that reports its ages. So neither the pruned nor
/// the readable logs may be a majority. A readable log then counts as pruned if its node `has_observed_expiry`.
fn is_group_expired(
    indexes: &[usize],
    results: &[SliceResult],
    has_observed_expiry: impl Fn(usize) -> bool,
) -> bool {
    let pruned_count = indexes.iter().filter(|index| matches!(results[**index], SliceResult::Pruned)).count();
    let read_indexes = indexes.iter().filter(|index| matches!(results[**index], SliceResult::Read { .. }));
    pruned_count >= QUORUM_SIZE
        || (read_indexes.clone().count() < QUORUM_SIZE
            && pruned_count + read_indexes.filter(|index| has_observed_expiry(**index)).count()
                >= QUORUM_SIZE)
}

impl Events {
    pub(super) fn get_max_lag(&self) -> Duration {
        MAX_LAG.min(self.context.config.event_retention)
    }

    async fn read_slice(
        self: &Arc<Self>,
        feed: &Feed,
        positions: &Positions,
        source_index: usize,
    ) -> Result<SliceResult> {
        let limit = MIN_SLICE_LENGTH.max(SEAT_COUNT * MAX_PAGE_LENGTH / feed.caches.len());
        let after = positions.get_position(source_index);
        {
            let cache = feed.caches[source_index].lock();
            if let Some(slice) = cache.read_slice(after, limit) {
                return Ok(SliceResult::Read { slice, is_cached: true });
            } else if cache.failing_since.is_some() {
                return Ok(SliceResult::Unavailable);
            }
        }
        let request = ReadEventLog {
            seats: feed.build_expected_seats(source_index),
            after,
            limit,
            settles_votes: false,
        };
        Ok(match self.call_source_for_consumer(feed, source_index, request).await? {
            Some(slice) if positions.is_pruned(source_index, slice.pruned_stamp, slice.pruned_epoch) => {
                SliceResult::Pruned
            }
            Some(slice) => SliceResult::Read { slice, is_cached: false },
            None => SliceResult::Unavailable,
        })
    }

    /// Returns the next events after `cursor`, and moves it past them. The topology of `feed` is at least as new as that
    /// of `cursor`. `read_settlement` is that of a read of all refs, for a repository's feed.
    pub(super) async fn advance_cursor(
        self: &Arc<Self>,
        feed: &Arc<Feed>,
        cursor: &mut EventCursor,
        read_settlement: Option<Settlement>,
    ) -> Result<Page> {
        let topology = &feed.topology;
        let mut positions = Positions::from_cursor(topology, cursor);
        let results =
            join_all((0..feed.caches.len()).map(|index| self.read_slice(feed, &positions, index))).await;
        let results = results.into_iter().collect::<Result<Vec<_>>>()?;
        let has_observed_expiry = |index: usize| {
            positions
                .is_expired(self.context.event_log.expired_stamps.get_stamp(topology.sources[index].node))
        };
        if topology.groups.values().any(|indexes| is_group_expired(indexes, &results, has_observed_expiry)) {
            let retention = self.context.config.event_retention;
            return Err(Error::CursorExpired(format!(
                "its events are older than event_retention={retention:?}"
            )));
        }
        let has_majority =
            topology.compute_majority_value(|index| matches!(results[index], SliceResult::Read { .. }));
        let get_slice = |(index, result)| match result {
            SliceResult::Read { slice, is_cached } => Some((index, slice, is_cached)),
            SliceResult::Pruned | SliceResult::Unavailable => None,
        };
        let mut slices: Vec<_> = results.into_iter().enumerate().filter_map(get_slice).collect();
        let mut logged_events = Vec::new();
        for (_, slice, is_cached) in &slices {
            logged_events.extend(slice.events.iter().map(|event| (event, *is_cached)));
        }
        logged_events.sort_by_key(|(event, _)| event.stamp);
        let mut events = self.remove_duplicates(feed, &positions, collect_candidates(logged_events)).await;
        if let Some(end_stamp) = events.get(MAX_PAGE_LENGTH).map(|event| event.stamp) {
            events.retain(|event| event.stamp < end_stamp);
            for (_, slice, _) in &mut slices {
                slice.truncate_events(slice.events.partition_point(|event| event.stamp < end_stamp));
            }
        }
        let (mut ends, mut settled_stamps) = (vec![None; feed.caches.len()], vec![None; feed.caches.len()]);
        for (index, slice, _) in &slices {
            (ends[*index], settled_stamps[*index]) =
                (Some(slice.end), slice.settlement.get_settled_stamp(slice.end));
        }
        let settled_stamp = match read_settlement {
            Some(settlement) => {
                // This node may be the only reachable one with the events of its read.
                let own_index =
                    topology.sources.iter().position(|source| source.node == self.context.node_id);
                let end = topology
                    .compute_majority_value(|index| ends[index])
                    .min(own_index.and_then(|index| ends[index]));
                end.and_then(|end| settlement.get_settled_stamp(end))
            }
            None => topology.compute_majority_value(|index| settled_stamps[index]),
        };
        let slice_ends = slices.iter().map(|(index, slice, _)| (*index, slice.end));
        positions.advance_positions(
            topology,
            slice_ends,
            self.get_max_lag(),
            settled_stamp.unwrap_or_default(),
        );
        *cursor = positions.build_cursor(topology);
        Ok(Page {
            events,
            has_more: slices.iter().any(|(_, slice, _)| slice.has_more),
            has_majority,
            ends,
            settled_stamps,
        })
    }
}

#[cfg(test)]
mod tests {
    use refquorum_types::Epoch;

    use super::*;
    use crate::test_node::TestNode;

    /// B772. Each character is a source: `s`ettled, of the `p`revious release, or `u`navailable.
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn needs_all_logs_for_the_end_without_a_settled_majority() {
        let node = TestNode::start_node().await;
        let handle = node.cluster.events.open_feed(&Scope::Cluster).unwrap();
        for (states, expected) in
            [("sssuu", true), ("ssspu", true), ("ssppp", true), ("ssppu", false), ("pppuu", false)]
        {
            let ends = Vec::from_iter(states.bytes().map(|state| (state != b'u').then_some(Stamp(2))));
            let get_settled_stamp = |state| (state != b'u').then_some(Stamp(u64::from(state == b's')));
            let refresh = Refresh {
                handle: handle.clone(),
                log_ends: ends.clone(),
                is_settled: ends.iter().map(Option::is_some).collect(),
                settlement_number: None,
            };
            let settled_stamps = states.bytes().map(get_settled_stamp).collect();
            let page = Page { events: Vec::new(), has_more: false, has_majority: true, ends, settled_stamps };
            assert_eq!(page.has_reached(&refresh), expected, "states={states}");
        }
    }

    /// B860. Each character is a source: `p`runed, `u`navailable, `r`eadable, or readable with an `e`xpired position.
    #[test]
    fn expires_an_unreadable_cursor_after_three_observations() {
        let build_result = |state| match state {
            b'p' => SliceResult::Pruned,
            b'u' => SliceResult::Unavailable,
            _ => SliceResult::Read {
                slice: LogSlice {
                    events: Vec::new(),
                    end: Stamp(0),
                    has_more: false,
                    pruned_stamp: Stamp(0),
                    pruned_epoch: Epoch(0),
                    settlement: Settlement::default(),
                },
                is_cached: false,
            },
        };
        let cases = [
            ("ppprr", true),
            ("ppeeu", true),
            ("pperu", true),
            ("peeuu", true),
            ("pprru", false),
            ("peruu", false),
            ("ppeee", false),
            ("eeuuu", false),
        ];
        for (states, expected) in cases {
            let results = Vec::from_iter(states.bytes().map(build_result));
            let has_observed_expiry = |index: usize| states.as_bytes()[index] == b'e';
            assert_eq!(
                is_group_expired(&[0, 1, 2, 3, 4], &results, has_observed_expiry),
                expected,
                "states={states}"
            );
        }
    }
}
