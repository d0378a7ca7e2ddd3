//! Reduces the events of five replicas to one per change. A failed request only leaves duplicates.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use refquorum_types::{ObjectId, QUORUM_SIZE, SEAT_COUNT};
use smallvec::SmallVec;

use super::Events;
use super::cursor::Positions;
use super::feed::Feed;
use super::source::{EventQuery, FindEvents, QueryResult};
use crate::event_log::event::{Event, EventId, EventKind, Evidence};

/// Replicas that keep up record a change within this time of each other.
const USUAL_STAMP_DIFFERENCE: Duration = Duration::from_millis(10);

/// One change that some source has after its position.
pub(super) struct Candidate {
    /// Has the lowest stamp and the best evidence of all sources.
    event: Event,
    /// Whether the change may be too old for the caches to show that it was delivered.
    is_uncached: bool,
    is_delivered: bool,
    answer_count: usize,
    previous_value: Option<(u64, Option<ObjectId>)>,
}

impl Candidate {
    fn add_evidence(&mut self, evidence: Evidence, subject: Option<Box<str>>) {
        if evidence > self.event.evidence {
            (self.event.evidence, self.event.subject) = (evidence, subject);
        }
    }

    fn is_merged(&self) -> bool {
        self.event.evidence < Evidence::AppliedTransaction
    }

    fn build_query(&self) -> EventQuery {
        EventQuery {
            id: self.event.id.clone(),
            needs_previous_value: self.is_merged() && self.event.id.kind == EventKind::Ref,
        }
    }

    /// Returns whether a merged version has the previous value of its ref, which any majority has recorded.
    fn is_no_op(&self) -> bool {
        let has_previous_value = match self.previous_value {
            Some((_, oid)) => oid == self.event.oid,
            None => self.event.evidence == Evidence::MergedVersion,
        };
        self.event.id.kind == EventKind::Ref
            && self.is_merged()
            && self.answer_count >= QUORUM_SIZE
            && has_previous_value
    }
}

/// Combines equal changes. `events` is sorted by stamp, and tells for each event whether it is from a cache.
pub(super) fn collect_candidates<'a>(events: impl IntoIterator<Item = (&'a Event, bool)>) -> Vec<Candidate> {
    let (mut candidates, mut indexes) = (Vec::<Candidate>::new(), HashMap::<&EventId, usize>::default());
    for (event, is_cached) in events {
        let index = *indexes.entry(&event.id).or_insert_with(|| {
            let (is_uncached, is_delivered, answer_count, previous_value) = Default::default();
            candidates.push(Candidate {
                event: event.clone(),
                is_uncached,
                is_delivered,
                answer_count,
                previous_value,
            });
            candidates.len() - 1
        });
        candidates[index].is_uncached |= !is_cached;
        candidates[index].add_evidence(event.evidence, event.subject.clone());
    }
    candidates
}

/// Marks the `candidates` that the caches show as delivered. Returns for each source the indexes of the others that it
/// must be asked for.
fn consult_caches(
    feed: &Feed,
    positions: &Positions,
    candidates: &mut [Candidate],
) -> BTreeMap<usize, Vec<usize>> {
    let mut candidate_indexes = BTreeMap::<_, Vec<_>>::new();
    for (index, candidate) in candidates.iter_mut().enumerate() {
        let source_indexes = &feed.topology.groups[&candidate.event.id.replica.group];
        let max_position = source_indexes.iter().map(|index| positions.get_position(*index)).max();
        let min_stamp = candidate
            .event
            .stamp
            .min(max_position.unwrap_or_default())
            .subtract_duration(USUAL_STAMP_DIFFERENCE);
        let mut queried_indexes = SmallVec::<[usize; SEAT_COUNT]>::new();
        for &source_index in source_indexes {
            let (cache, position) = (feed.caches[source_index].lock(), positions.get_position(source_index));
            let stamp = cache.find_stamp(&candidate.event.id);
            candidate.is_delivered |= stamp.is_some_and(|stamp| positions.has_delivered(source_index, stamp));
            // Another node has answered the previous request, with a newer cache of this source.
            let is_outdated = stamp.is_none() && !cache.has_reached(position) && position >= min_stamp;
            if (is_outdated || candidate.is_uncached || candidate.is_merged())
                && cache.failing_since.is_none()
            {
                queried_indexes.push(source_index);
            }
        }
        for source_index in queried_indexes.into_iter().filter(|_| !candidate.is_delivered) {
            candidate_indexes.entry(source_index).or_default().push(index);
        }
    }
    candidate_indexes
}

impl Events {
    /// Returns the events of the `candidates` that no source has before its position, in their order.
    pub(super) async fn remove_duplicates(
        self: &Arc<Self>,
        feed: &Arc<Feed>,
        positions: &Positions,
        mut candidates: Vec<Candidate>,
    ) -> Vec<Event> {
        let mut pending_indexes = consult_caches(feed, positions, &mut candidates);
        let mut responses = FuturesUnordered::new();
        for (&source_index, indexes) in &pending_indexes {
            let queries = indexes.iter().map(|index| candidates[*index].build_query()).collect();
            let request = FindEvents { seats: feed.build_expected_seats(source_index), queries };
            let (events, feed) = (self.clone(), feed.clone());
            // A task completes a request that is no longer needed, because a cancellation closes its connection.
            let call = async move {
                let results = events.call_source_for_consumer(&feed, source_index, request).await;
                (source_index, results.ok().flatten())
            };
            responses.push(self.context.spawn_task(call));
        }
        while pending_indexes.values().flatten().any(|index| !candidates[*index].is_delivered)
            && let Some((source_index, results)) = responses.next().await
        {
            let indexes = pending_indexes.remove(&source_index).unwrap_or_default();
            for (index, result) in indexes.into_iter().zip(results.unwrap_or_default()) {
                let Some(QueryResult { event, previous_value }) = result else { continue };
                let candidate = &mut candidates[index];
                candidate.answer_count += 1;
                candidate.previous_value = candidate.previous_value.max(previous_value);
                if let Some(found) = event {
                    candidate.is_delivered |= positions.has_delivered(source_index, found.stamp);
                    candidate.add_evidence(found.evidence, found.subject);
                }
            }
        }
        candidates.retain(|candidate| !candidate.is_delivered && !candidate.is_no_op());
        candidates.into_iter().map(|candidate| candidate.event).collect()
    }
}
