//! Advances a cursor by one page.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_types::SEAT_COUNT;

use super::Events;
use super::cursor::{EventCursor, Positions};
use super::duplicates::collect_candidates;
use super::feed::Feed;
use super::source::{LogSlice, ReadEventLog};
use crate::event_log::event::Event;
use crate::{Error, Result};

const MAX_PAGE_LENGTH: usize = 1000;
/// A slice must hold all events of a node that have one stamp, of which there can be several after a seat copy.
const MIN_SLICE_LENGTH: usize = 64;
/// See [`Positions::advance_positions`].
const MAX_LAG: Duration = Duration::from_mins(10);

pub(super) struct Page {
    pub events: Vec<Event>,
    /// Whether the next page would advance the cursor without a new change.
    pub has_more: bool,
    /// Whether the cursor can advance in the logs of a majority of every group.
    pub has_majority: bool,
}

enum SliceResult {
    Read { slice: LogSlice, is_cached: bool },
    Pruned,
    Unavailable,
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
    ) -> SliceResult {
        let limit = MIN_SLICE_LENGTH.max(SEAT_COUNT * MAX_PAGE_LENGTH / feed.caches.len());
        let after = positions.get_position(source_index);
        {
            let cache = feed.caches[source_index].lock();
            if let Some(slice) = cache.read_slice(after, limit) {
                return SliceResult::Read { slice, is_cached: true };
            } else if cache.failing_since.is_some() {
                return SliceResult::Unavailable;
            }
        }
        let request = ReadEventLog { seats: feed.build_expected_seats(source_index), after, limit };
        match self.call_source(feed, source_index, request).await {
            Some(slice) if positions.is_pruned(source_index, slice.pruned_stamp) => SliceResult::Pruned,
            Some(slice) => SliceResult::Read { slice, is_cached: false },
            None => SliceResult::Unavailable,
        }
    }

    /// Returns the next events after `cursor`, and moves it past them. The topology of `feed` is at least as new as that
    /// of `cursor`.
    pub(super) async fn advance_cursor(
        self: &Arc<Self>,
        feed: &Arc<Feed>,
        cursor: &mut EventCursor,
    ) -> Result<Page> {
        let topology = &feed.topology;
        let mut positions = Positions::from_cursor(topology, cursor);
        let results =
            join_all((0..feed.caches.len()).map(|index| self.read_slice(feed, &positions, index))).await;
        if !topology.compute_majority_value(|index| !matches!(results[index], SliceResult::Pruned)) {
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
        let ends = slices.iter().map(|(index, slice, _)| (*index, slice.end));
        positions.advance_positions(topology, ends, self.get_max_lag());
        *cursor = positions.build_cursor(topology);
        Ok(Page { events, has_more: slices.iter().any(|(_, slice, _)| slice.has_more), has_majority })
    }
}
