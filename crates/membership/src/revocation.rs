//! The list of revoked tokens, which travels and is stored with the map.

#[cfg(test)]
mod clock_tests;

use std::collections::BTreeMap;
use std::time::Duration;

use refquorum_types::MAX_RESTORED_REVOCATION_COUNT;
use refquorum_types::encoding::UnknownFields;
use serde::{Deserialize, Serialize};

use crate::token_id::find_deadline;
use crate::{MembershipError, Result};

/// Applies separately to the entries with `UNKNOWN_EXPIRY`, which are never pruned, and to the others.
const MAX_REVOCATION_COUNT: usize = 50_000;
const UNKNOWN_EXPIRY: u64 = u64::MAX;
/// An entry outlives its token by this many seconds, unless the list is full, so that clock skew does not make it valid again.
const EXPIRY_MARGIN_SECONDS: u64 = 3600;
/// The maximum that one commit adds to the age. It bounds how much time from before a token's issue counts for it.
const MAX_AGE_STEP_MINUTES: u64 = 10;
/// Covers `MAX_AGE_STEP_MINUTES`, and an issuer whose list is outdated by the remainder.
const DEADLINE_MARGIN_MINUTES: u64 = 60;

/// Selects which of the entries that have expired by the clocks a commit prunes.
#[derive(Clone, Copy)]
pub enum Pruning {
    /// All of them, as in cluster version 6.
    ByTimeOfDay,
    /// Those whose deadline precedes the list's age, which the commit raises to `age_minutes`.
    ByDeadline { age_minutes: u64 },
}

impl Pruning {
    /// `elapsed` is the node's running time since it adopted a list with `age_minutes`.
    pub fn from_observation(age_minutes: u64, elapsed: Duration) -> Self {
        Self::ByDeadline { age_minutes: age_minutes + (elapsed.as_secs() / 60).min(MAX_AGE_STEP_MINUTES) }
    }
}

/// A token that one list revokes is revoked by every list that is derived from it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Revocations {
    pub version: u64,
    /// The Unix time at which each token expires.
    expiry_times: BTreeMap<u128, u64>,
    /// At least the expiry time of each entry that was pruned regardless of a deadline. Every token that expires no
    /// later counts as revoked.
    #[serde(with = "refquorum_types::added_field")]
    pruned_until: u64,
    /// Set if the list revokes more than the committed one of its version, after a recovery or an unknown outcome.
    #[serde(with = "refquorum_types::added_field")]
    pub has_uncommitted_entries: bool,
    /// The running time that the committing nodes have observed. No time of day affects it.
    #[serde(with = "refquorum_types::added_field")]
    pub age_minutes: u64,
    /// These two are the maximums of the entries that were pruned by their deadlines. A token with a deadline counts
    /// as revoked if it exceeds neither.
    #[serde(with = "refquorum_types::added_field")]
    pruned_deadline: u64,
    #[serde(with = "refquorum_types::added_field")]
    pruned_expiry_time: u64,
    unknown_fields: UnknownFields,
}

/// Counts the entries whose expiry time is known and at least `min_time`, or those whose expiry time is unknown.
fn count_entries(expiry_times: &BTreeMap<u128, u64>, has_expiry: bool, min_time: u64) -> usize {
    expiry_times
        .values()
        .filter(|time| (**time != UNKNOWN_EXPIRY) == has_expiry && **time >= min_time)
        .count()
}

impl Revocations {
    /// Returns the list that replaces this one in the register, or `None` if that needs no change. It includes
    /// `adopted` and `tokens`, ids with their expiry times, and omits the entries that `pruning` selects.
    /// Others that have expired at `now` count towards `MAX_RESTORED_REVOCATION_COUNT` alone.
    /// Its version exceeds `bypass_version`, so that no version from before a bypass of the register is used again.
    /// With `is_restore`, `tokens` are from an export, and the limit is `MAX_RESTORED_REVOCATION_COUNT`.
    pub fn build_next_version(
        &self,
        adopted: &Self,
        tokens: impl IntoIterator<Item = (u128, u64)>,
        now: u64,
        pruning: Pruning,
        bypass_version: u64,
        is_restore: bool,
    ) -> Result<Option<Self>> {
        let is_new = |(id, time): &(u128, u64)| self.expiry_times.get(id).is_none_or(|stored| stored < time);
        let tokens: Vec<_> = tokens.into_iter().filter(is_new).collect();
        let merged = self.merge_list(adopted);
        let is_flag_outdated = adopted.has_uncommitted_entries && adopted.version >= self.version;
        if tokens.is_empty() && merged.is_none() && !self.has_uncommitted_entries && !is_flag_outdated {
            return Ok(None);
        }
        let mut next = merged.unwrap_or_else(|| self.clone());
        for (id, expires_at) in tokens.iter().copied() {
            next.expiry_times
                .entry(id)
                .and_modify(|time| *time = expires_at.max(*time))
                .or_insert(expires_at);
        }
        next.prune_entries(now, pruning);
        next.prune_overflow(now);
        let expiry_times = &next.expiry_times;
        let has_added_entry = tokens.iter().any(|(id, _)| expiry_times.contains_key(id));
        if has_added_entry && expiry_times.len() > MAX_RESTORED_REVOCATION_COUNT {
            return Err(MembershipError::Invalid(format!(
                "more than {MAX_RESTORED_REVOCATION_COUNT} unexpired tokens would be revoked; rotate the token key instead"
            )));
        }
        for (has_expiry, explanation) in [
            (true, "unexpired tokens are already revoked; rotate the token key instead"),
            (false, "ids are already revoked without an expiry; pass expires_at, or the token itself"),
        ] {
            let has_new_entry = tokens.iter().any(|(_, time)| (*time != UNKNOWN_EXPIRY) == has_expiry);
            if !is_restore
                && has_new_entry
                && count_entries(expiry_times, has_expiry, now) > MAX_REVOCATION_COUNT
            {
                return Err(MembershipError::Invalid(format!("{MAX_REVOCATION_COUNT} {explanation}")));
            }
        }
        let version = self.version.max(adopted.version).max(bypass_version) + 1;
        Ok(Some(Self {
            version,
            has_uncommitted_entries: false,
            unknown_fields: UnknownFields::default(),
            ..next
        }))
    }

    fn prune_entries(&mut self, now: u64, pruning: Pruning) {
        let is_full = count_entries(&self.expiry_times, true, 0) > MAX_REVOCATION_COUNT;
        let end_time = now.saturating_sub(if is_full { 0 } else { EXPIRY_MARGIN_SECONDS });
        let Pruning::ByDeadline { age_minutes } = pruning else { return self.prune_by_expiry(end_time) };
        if age_minutes > self.age_minutes {
            self.advance_pruned_until((age_minutes - self.age_minutes) * 60, end_time);
            self.age_minutes = age_minutes;
        }
        self.expiry_times.retain(|id, time| match find_deadline(*id) {
            Some(deadline) if deadline < self.age_minutes && *time < end_time => {
                self.pruned_deadline = self.pruned_deadline.max(deadline);
                self.pruned_expiry_time = self.pruned_expiry_time.max(*time);
                false
            }
            _ => true,
        });
    }

    /// Prunes entries without a deadline, such as those of cluster version 6. The true time had passed `pruned_until`
    /// before `elapsed_seconds` of running time, so it has passed their sum, whatever the clocks show.
    fn advance_pruned_until(&mut self, elapsed_seconds: u64, end_time: u64) {
        let entries = self.expiry_times.iter().filter(|(id, _)| find_deadline(**id).is_none());
        let last_expiry_time = entries.map(|(_, time)| *time).filter(|time| *time != UNKNOWN_EXPIRY).max();
        if let Some(last_expiry_time) = last_expiry_time
            && (1..end_time).contains(&self.pruned_until)
        {
            self.pruned_until = (self.pruned_until + elapsed_seconds)
                .min(last_expiry_time)
                .clamp(self.pruned_until, end_time - 1);
            self.prune_by_expiry(self.pruned_until + 1);
        }
    }

    /// Prunes the earliest entries in excess of `MAX_RESTORED_REVOCATION_COUNT`, if they have expired at `now`.
    fn prune_overflow(&mut self, now: u64) {
        if let Some(last_index) = self.expiry_times.len().checked_sub(MAX_RESTORED_REVOCATION_COUNT + 1) {
            let mut times = Vec::from_iter(self.expiry_times.values().copied());
            self.prune_by_expiry(now.min(times.select_nth_unstable(last_index).1.saturating_add(1)));
        }
    }

    fn prune_by_expiry(&mut self, end_time: u64) {
        let entries = self.expiry_times.extract_if(.., |_, time| *time < end_time);
        self.pruned_until = entries.map(|(_, time)| time).fold(self.pruned_until, u64::max);
    }

    /// Returns an age that the list exceeds only after `ttl` has elapsed, whatever the clocks show.
    pub fn compute_deadline(&self, ttl: Duration) -> u64 {
        self.age_minutes + ttl.as_secs().div_ceil(60) + DEADLINE_MARGIN_MINUTES
    }

    fn is_in_pruned_range(&self, id: u128, expires_at: u64) -> bool {
        expires_at <= self.pruned_until
            || (expires_at <= self.pruned_expiry_time
                && find_deadline(id).is_some_and(|deadline| deadline <= self.pruned_deadline))
    }

    /// Returns a list that adds `tokens` to the list of the node that adopts it.
    pub fn from_tokens(tokens: &[(u128, u64)]) -> Self {
        Self { expiry_times: tokens.iter().copied().collect(), ..Self::default() }
    }

    /// Returns the union under the version of this list, or `None` if `other` adds nothing.
    pub(crate) fn merge_list(&self, other: &Self) -> Option<Self> {
        let is_new = |(id, time): &(&u128, &u64)| {
            !self.is_in_pruned_range(**id, **time) && self.expiry_times.get(id).is_none_or(|own| own < time)
        };
        let mut new_entries = other.expiry_times.iter().filter(is_new).peekable();
        let has_higher_bound = other.pruned_until > self.pruned_until
            || other.age_minutes > self.age_minutes
            || other.pruned_deadline > self.pruned_deadline
            || other.pruned_expiry_time > self.pruned_expiry_time;
        (new_entries.peek().is_some() || has_higher_bound).then(|| Self {
            version: self.version,
            expiry_times: self
                .expiry_times
                .iter()
                .chain(new_entries)
                .map(|(id, time)| (*id, *time))
                .collect(),
            pruned_until: self.pruned_until.max(other.pruned_until),
            has_uncommitted_entries: true,
            age_minutes: self.age_minutes.max(other.age_minutes),
            pruned_deadline: self.pruned_deadline.max(other.pruned_deadline),
            pruned_expiry_time: self.pruned_expiry_time.max(other.pruned_expiry_time),
            unknown_fields: UnknownFields::default(),
        })
    }

    /// Returns the id and the expiry time of each entry.
    pub fn list_tokens(&self) -> Vec<(u128, u64)> {
        self.expiry_times.iter().map(|(id, time)| (*id, *time)).collect()
    }

    /// `expires_at` is the Unix time at which the token expires.
    pub fn contains_token(&self, id: u128, expires_at: u64) -> bool {
        self.is_in_pruned_range(id, expires_at) || self.expiry_times.contains_key(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_token(list: &Revocations, id: u128, expires_at: u64, now: u64) -> Option<Revocations> {
        list.build_next_version(list, Some((id, expires_at)), now, Pruning::ByTimeOfDay, 0, false).unwrap()
    }

    #[test]
    fn prunes_an_entry_only_after_the_margin() {
        let list = add_token(&Revocations::default(), 1, 100, 0).unwrap();
        assert!(add_token(&list, 1, 100, 0).is_none());
        for (now, expected) in [(100 + EXPIRY_MARGIN_SECONDS, true), (101 + EXPIRY_MARGIN_SECONDS, false)] {
            let next = add_token(&list, 2, u64::MAX, now).unwrap();
            assert_eq!((next.version, next.expiry_times.contains_key(&1)), (2, expected), "now={now}");
            assert!(next.contains_token(1, 100) && !next.contains_token(3, 101), "now={now}");
            assert!(next.merge_list(&list).is_none(), "now={now}");
        }
    }

    #[test]
    fn full_list_rejects_only_while_its_tokens_are_unexpired() {
        for (stored_expiry, new_expiry, now, expected) in [
            (100, 200, 100, false),
            (100, 200, 101, true),
            (u64::MAX, 200, 0, true),
            (u64::MAX, u64::MAX, 0, false),
        ] {
            let tokens: Vec<_> = (1..=MAX_REVOCATION_COUNT as u128).map(|id| (id, stored_expiry)).collect();
            let list = Revocations::from_tokens(&tokens);
            let next = list
                .build_next_version(&list, Some((0, new_expiry)), now, Pruning::ByTimeOfDay, 0, false)
                .ok()
                .flatten();
            assert_eq!(next.is_some(), expected, "stored_expiry={stored_expiry}, now={now}");
            assert!(
                next.is_none_or(|next| next.contains_token(1, stored_expiry) && next.contains_token(0, 200))
            );
        }
    }

    #[test]
    fn full_list_accepts_an_expired_token() {
        let tokens: Vec<_> = (1..=MAX_REVOCATION_COUNT as u128).map(|id| (id, 200)).collect();
        assert!(add_token(&Revocations::from_tokens(&tokens), 0, 100, 101).unwrap().contains_token(0, 100));
    }

    #[test]
    fn full_list_accepts_a_token_before_its_expired_entries_are_pruned() {
        let tokens: Vec<_> = (1..=MAX_REVOCATION_COUNT as u128).map(|id| (id, 200)).collect();
        let list = Revocations::from_tokens(&tokens);
        let next = list
            .build_next_version(
                &list,
                Some((0, 9500)),
                9000,
                Pruning::ByDeadline { age_minutes: 0 },
                0,
                false,
            )
            .unwrap()
            .unwrap();
        assert!(
            next.contains_token(0, 9500)
                && next.contains_token(1, 200)
                && !next.contains_token(u128::MAX, 200)
        );
    }

    #[test]
    fn restore_has_its_own_limit() {
        let tokens: Vec<_> = (1..MAX_RESTORED_REVOCATION_COUNT as u128).map(|id| (id, 200)).collect();
        let restore_token = |list: &Revocations, token| {
            list.build_next_version(list, Some(token), 101, Pruning::ByDeadline { age_minutes: 0 }, 0, true)
                .ok()
                .flatten()
        };
        let full_list = restore_token(&Revocations::from_tokens(&tokens), (0, 200)).unwrap();
        for (expires_at, expected) in [(100, true), (200, false), (UNKNOWN_EXPIRY, false)] {
            let next = restore_token(&full_list, (u128::MAX, expires_at));
            assert_eq!(next.is_some(), expected, "expires_at={expires_at}");
        }
    }

    #[test]
    fn commits_the_union_of_two_branches_once() {
        let [left, right] = [1, 2].map(|id| add_token(&Revocations::default(), id, 100, 0).unwrap());
        let adopted = left.merge_list(&right).unwrap();
        assert!(adopted.has_uncommitted_entries);
        let next =
            left.build_next_version(&adopted, None, 0, Pruning::ByTimeOfDay, 50, false).unwrap().unwrap();
        assert!(next.contains_token(1, 100) && next.contains_token(2, 100));
        assert_eq!((next.version, next.has_uncommitted_entries), (51, false));
        assert!(
            next.build_next_version(&adopted, None, 0, Pruning::ByTimeOfDay, 50, false).unwrap().is_none()
        );
    }
}
