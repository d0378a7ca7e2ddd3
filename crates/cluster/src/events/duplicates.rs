//! Reduces the events of five replicas to one per change. A failed request only leaves duplicates.

use std::sync::Arc;

use foldhash::HashMap;
use futures_util::future::join_all;
use refquorum_types::{ObjectId, QUORUM_SIZE};

use super::Events;
use super::cursor::Positions;
use super::feed::Feed;
use super::source::{EventQuery, FindEvents, QueryResult};
use crate::event_log::event::{Event, EventId, EventKind, Evidence};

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

impl Events {
    /// Returns the events of the `candidates` that no source has before its position, in their order.
    pub(super) async fn remove_duplicates(
        self: &Arc<Self>,
        feed: &Feed,
        positions: &Positions,
        mut candidates: Vec<Candidate>,
    ) -> Vec<Event> {
        let list_sources =
            |candidate: &Candidate| feed.topology.groups.get(&candidate.event.repository.group);
        candidates.retain(|candidate| {
            let has_delivered = |&index: &usize| {
                let stamp = feed.caches[index].lock().find_stamp(&candidate.event.id);
                stamp.is_some_and(|stamp| positions.has_delivered(index, stamp))
            };
            !list_sources(candidate).into_iter().flatten().any(has_delivered)
        });
        let mut candidate_indexes = vec![Vec::new(); feed.caches.len()];
        for (index, candidate) in candidates.iter().enumerate() {
            let source_indexes =
                list_sources(candidate).filter(|_| candidate.is_uncached || candidate.is_merged());
            source_indexes
                .into_iter()
                .flatten()
                .for_each(|source_index| candidate_indexes[*source_index].push(index));
        }
        let mut requests = Vec::new();
        for (source_index, indexes) in candidate_indexes.into_iter().enumerate() {
            if !indexes.is_empty() && feed.caches[source_index].lock().failing_since.is_none() {
                let build_query = |&index: &usize| {
                    let candidate: &Candidate = &candidates[index];
                    let needs_previous_value =
                        candidate.is_merged() && candidate.event.id.kind == EventKind::Ref;
                    EventQuery { id: candidate.event.id.clone(), needs_previous_value }
                };
                let (seats, queries) =
                    (feed.build_expected_seats(source_index), indexes.iter().map(build_query).collect());
                let response = self.call_source(feed, source_index, FindEvents { seats, queries });
                requests.push(async move { (source_index, indexes, response.await.unwrap_or_default()) });
            }
        }
        for (source_index, indexes, results) in join_all(requests).await {
            for (index, result) in indexes.into_iter().zip(results) {
                let (candidate, Some(QueryResult { event, previous_value })) =
                    (&mut candidates[index], result)
                else {
                    continue;
                };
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
