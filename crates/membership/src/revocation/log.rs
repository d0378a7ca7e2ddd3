//! The set of revoked tokens as the result of a sequence of batches, and the latest of those batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::{AgeObservation, EXPIRY_MARGIN_SECONDS, PruningBounds, RevokedToken};
use crate::token_id::{correct_expiry_time, find_deadline};

/// Applies separately to the entries with and without a deadline, because the latter may never be pruned.
pub(super) const MAX_ENTRY_COUNT: usize = 4_000_000;
/// Bounds the tokens of the retained batches, plus one per batch.
pub(super) const MAX_TAIL_WEIGHT: usize = 100_000;
/// The number of entries that a batch examines for pruning: a minimum, and more for each of its tokens.
const MIN_SWEEP_LENGTH: usize = 256;
const SWEEP_LENGTH_PER_TOKEN: usize = 4;
/// Applies to the rare batches without tokens, which are all that an idle cluster commits.
const IDLE_SWEEP_LENGTH: usize = 4000;
/// Exceeds every version of a list of cluster version 6.
const FIRST_VERSION: u64 = 1 << 60;

/// Identifies a batch and all its predecessors. The default precedes the first batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchPosition {
    pub sequence: u64,
    /// Random. It distinguishes the branches that a recovery or a divergence creates.
    pub id: u64,
}

impl BatchPosition {
    /// Returns the number that frames carry, or 0 before the first batch.
    pub fn get_version(self) -> u64 {
        if self.sequence == 0 { 0 } else { FIRST_VERSION + self.sequence }
    }

    /// Returns the lowest position with `version`, or `None` if that is a version of a list of cluster version 6.
    pub fn from_version(version: u64) -> Option<Self> {
        Some(Self { sequence: version.checked_sub(FIRST_VERSION)?, id: 0 })
    }
}

/// What a batch passes to its successor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Head {
    pub position: BatchPosition,
    bounds: PruningBounds,
    /// The id at which the sweep of the next batch starts.
    sweep_start: u128,
    /// The latest expiry that cluster version 6 has pruned, plus the running time since then, or 0 if it has pruned none.
    proven_unix_milliseconds: u64,
    /// The time of day of the first batch, plus the running time since then.
    reference_unix_milliseconds: u64,
}

#[derive(Serialize, Deserialize)]
pub struct RevocationBatch {
    previous_id: u64,
    head: Head,
    pub tokens: Vec<RevokedToken>,
}

impl RevocationBatch {
    pub fn get_position(&self) -> BatchPosition {
        self.head.position
    }

    pub fn get_bounds(&self) -> PruningBounds {
        self.head.bounds
    }

    pub fn follows_position(&self, position: BatchPosition) -> bool {
        self.previous_id == position.id && self.head.position > position
    }

    fn get_weight(&self) -> usize {
        self.tokens.len() + 1
    }
}

/// A clone takes constant time. A token that a log revokes is revoked after each of its changes.
#[derive(Clone, Default)]
pub struct RevocationLog {
    pub(super) head: Head,
    /// Those of `head`, merged with those of other branches.
    pub(super) bounds: PruningBounds,
    pub(super) expiry_times: OrdMap<u128, u64>,
    /// The entries that no batch up to `head` contains.
    pub(super) uncommitted_ids: OrdSet<u128>,
    deadline_count: usize,
    /// Consecutive batches that end with `head`, by sequence.
    pub(super) tail: OrdMap<u64, Arc<RevocationBatch>>,
    tail_weight: usize,
    /// The keys of `expiry_times` and `tail` that have changed since [`Self::take_changed_keys`].
    pub(super) changed_ids: Vec<u128>,
    pub(super) changed_sequences: Vec<u64>,
}

impl RevocationLog {
    pub fn get_position(&self) -> BatchPosition {
        self.head.position
    }

    pub fn get_bounds(&self) -> PruningBounds {
        self.bounds
    }

    pub fn count_entries(&self) -> usize {
        self.expiry_times.len()
    }

    /// `expires_at` is the Unix time at which the token expires.
    pub fn contains_token(&self, id: u128, expires_at: u64) -> bool {
        self.bounds.covers_token((id, expires_at)) || self.expiry_times.contains_key(&id)
    }

    /// Omits the entries that have expired both by the clocks, which show `now`, and by running time.
    pub fn iterate_unexpired_tokens(&self, now: u64) -> impl Iterator<Item = RevokedToken> {
        let now = now.min(self.head.reference_unix_milliseconds / 1000);
        self.iterate_tokens(0).filter(move |(_, time)| time.saturating_add(EXPIRY_MARGIN_SECONDS) >= now)
    }

    pub(super) fn iterate_tokens(&self, start_id: u128) -> impl Iterator<Item = RevokedToken> {
        self.expiry_times.range(start_id..).map(|(id, time)| (*id, *time))
    }

    /// Returns false if the token with `id` needs an entry in excess of `MAX_ENTRY_COUNT`.
    pub fn has_capacity(&self, id: u128) -> bool {
        let entry_count = match find_deadline(id) {
            Some(_) => self.deadline_count,
            None => self.count_entries() - self.deadline_count,
        };
        entry_count < MAX_ENTRY_COUNT || self.expiry_times.contains_key(&id)
    }

    /// Returns the successor of this log's last batch. `bounds` are those of other branches, and three clocks have
    /// reached the Unix time `now`.
    pub fn build_batch(
        &self,
        position: BatchPosition,
        mut tokens: Vec<RevokedToken>,
        mut bounds: PruningBounds,
        now: u64,
        observation: AgeObservation,
    ) -> RevocationBatch {
        // The map keeps the last expiry time of each id, which is then the highest.
        tokens.sort_unstable();
        let tokens = Vec::from_iter(BTreeMap::from_iter(tokens));
        bounds.merge_bounds(self.bounds);
        let step = bounds.advance_age(observation);
        let advance_time = |milliseconds: u64, initial_time: u64| match milliseconds {
            0 => initial_time.saturating_mul(1000),
            _ => (now * 1000).clamp(milliseconds, milliseconds.saturating_add(step)),
        };
        let mut head = Head {
            position,
            bounds,
            sweep_start: 0,
            proven_unix_milliseconds: advance_time(self.head.proven_unix_milliseconds, bounds.pruned_until),
            reference_unix_milliseconds: advance_time(self.head.reference_unix_milliseconds, now),
        };
        let mut entries = self.iterate_tokens(self.head.sweep_start);
        for token in entries.by_ref().take(compute_sweep_length(&tokens)) {
            head.bounds.cover_if_expired(token, now, head.proven_unix_milliseconds / 1000);
        }
        head.sweep_start = entries.next().map_or(0, |(id, _)| id);
        RevocationBatch { previous_id: self.head.position.id, head, tokens }
    }

    /// Does nothing and returns false unless `batch` is the successor of this log's last batch.
    pub fn append_batch(&mut self, batch: Arc<RevocationBatch>) -> bool {
        if !batch.follows_position(self.head.position) {
            return false;
        }
        let swept_tokens =
            self.iterate_tokens(self.head.sweep_start).take(compute_sweep_length(&batch.tokens));
        let pruned_tokens =
            Vec::from_iter(swept_tokens.filter(|token| batch.head.bounds.covers_token(*token)));
        pruned_tokens.into_iter().for_each(|(id, _)| self.remove_entry(id));
        self.head = batch.head;
        self.bounds.merge_bounds(batch.head.bounds);
        batch.tokens.iter().for_each(|token| self.insert_entry(*token, true));
        self.changed_sequences.push(batch.head.position.sequence);
        self.retain_batch(batch);
        true
    }

    pub(super) fn retain_batch(&mut self, batch: Arc<RevocationBatch>) {
        self.tail_weight += batch.get_weight();
        self.tail.insert(batch.head.position.sequence, batch);
        while let Some((sequence, weight)) =
            self.tail.get_min().map(|(key, batch)| (*key, batch.get_weight()))
            && self.tail_weight - weight >= MAX_TAIL_WEIGHT
        {
            self.tail.remove(&sequence);
            self.tail_weight -= weight;
            self.changed_sequences.push(sequence);
        }
    }

    /// Returns the successors of `position` until they reach `max_weight`, or `None` if this log is ahead of
    /// `position` and has no successor of it.
    pub fn list_batches(
        &self,
        position: BatchPosition,
        max_weight: usize,
    ) -> Option<Vec<Arc<RevocationBatch>>> {
        let (mut batches, mut weight) = (Vec::new(), 0);
        for (_, batch) in self.tail.range(position.sequence.saturating_add(1)..) {
            batches.push(batch.clone());
            weight += batch.get_weight();
            if weight >= max_weight {
                break;
            }
        }
        let has_successor = batches.first().is_some_and(|first| first.follows_position(position));
        (has_successor || position >= self.head.position).then_some(batches)
    }

    /// Revokes `tokens` and what `bounds` cover in this log alone, until a batch commits them.
    pub fn add_uncommitted(&mut self, tokens: impl IntoIterator<Item = RevokedToken>, bounds: PruningBounds) {
        self.bounds.merge_bounds(bounds);
        for token in tokens {
            if !self.bounds.covers_token(token) {
                self.insert_entry(token, false);
            }
        }
    }

    /// Returns up to `max_count` uncommitted tokens, or `None` if the batches revoke all that this log does.
    pub fn list_uncommitted(&self, max_count: usize) -> Option<Vec<RevokedToken>> {
        let tokens = self.uncommitted_ids.iter().take(max_count).map(|id| (*id, self.expiry_times[id]));
        (!self.uncommitted_ids.is_empty() || self.bounds != self.head.bounds).then(|| tokens.collect())
    }

    pub(super) fn insert_entry(&mut self, (id, stated_time): RevokedToken, is_committed: bool) {
        let expires_at = correct_expiry_time(id, stated_time);
        // A node of release 0.7.0 prunes the entry by `stated_time`, so another batch must carry the correct one.
        let is_committed = is_committed && expires_at == stated_time;
        let old_time = self.expiry_times.get(&id).copied();
        if old_time < Some(expires_at) {
            self.expiry_times.insert(id, expires_at);
            self.deadline_count += usize::from(old_time.is_none() && find_deadline(id).is_some());
        } else if old_time > Some(expires_at) || !is_committed || !self.uncommitted_ids.contains(&id) {
            return;
        }
        match is_committed {
            true => self.uncommitted_ids.remove(&id),
            false => self.uncommitted_ids.insert(id),
        };
        self.changed_ids.push(id);
    }

    fn remove_entry(&mut self, id: u128) {
        self.expiry_times.remove(&id);
        self.uncommitted_ids.remove(&id);
        self.deadline_count -= usize::from(find_deadline(id).is_some());
        self.changed_ids.push(id);
    }
}

fn compute_sweep_length(tokens: &[RevokedToken]) -> usize {
    match tokens.len() {
        0 => IDLE_SWEEP_LENGTH,
        token_count => MIN_SWEEP_LENGTH + token_count * SWEEP_LENGTH_PER_TOKEN,
    }
}
