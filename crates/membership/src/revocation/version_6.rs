//! The list of revoked tokens in cluster version 6, which travels and is stored with the map.

use std::collections::BTreeMap;

use refquorum_types::encoding::UnknownFields;
use serde::{Deserialize, Serialize};

use super::{EXPIRY_MARGIN_SECONDS, PruningBounds};
use crate::token_id::correct_expiry_time;
use crate::{MembershipError, Result};

/// Applies separately to the entries with `UNKNOWN_EXPIRY`, which are never pruned, and to the others.
const MAX_REVOCATION_COUNT: usize = 50_000;
/// Applies to a restore. Such a list leaves room for the cluster map under the lowest `max_refs_size`.
const MAX_RESTORED_REVOCATION_COUNT: usize = 150_000;
const UNKNOWN_EXPIRY: u64 = u64::MAX;

/// A token that one list revokes is revoked by every list that is derived from it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Revocations {
    pub version: u64,
    /// The Unix time at which each token expires.
    expiry_times: BTreeMap<u128, u64>,
    /// At least the expiry time of each pruned entry. Every token that expires no later counts as revoked.
    #[serde(with = "refquorum_types::added_field")]
    pruned_until: u64,
    /// Set if the list revokes more than the committed one of its version, after a recovery or an unknown outcome.
    #[serde(with = "refquorum_types::added_field")]
    pub has_uncommitted_entries: bool,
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
    /// `adopted` and `tokens`, ids with their expiry times, and with `may_prune` omits the entries that have expired at `now`.
    /// Its version exceeds `bypass_version`, so that no version from before a bypass of the register is used again.
    /// With `is_restore`, `tokens` are from an export, and the limit is `MAX_RESTORED_REVOCATION_COUNT`.
    pub fn build_next_version(
        &self,
        adopted: &Self,
        tokens: impl IntoIterator<Item = (u128, u64)>,
        now: u64,
        may_prune: bool,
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
        if may_prune {
            next.prune_entries(now);
        }
        let expiry_times = &next.expiry_times;
        let has_added_entry = tokens.iter().any(|(id, _)| expiry_times.contains_key(id));
        if has_added_entry && expiry_times.len() > MAX_RESTORED_REVOCATION_COUNT {
            return Err(MembershipError::Invalid(format!(
                "more than {MAX_RESTORED_REVOCATION_COUNT} unexpired tokens would be revoked; rotate the token key instead"
            )));
        }
        for (has_expiry, explanation) in [
            (true, "unexpired tokens are already revoked; rotate the token key instead"),
            (false, "ids are already revoked without an expiry; pass the token itself"),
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

    fn prune_entries(&mut self, now: u64) {
        self.expiry_times.iter_mut().for_each(|(id, time)| *time = correct_expiry_time(*id, *time));
        let is_full = count_entries(&self.expiry_times, true, 0) > MAX_REVOCATION_COUNT;
        let end_time = now.saturating_sub(if is_full { 0 } else { EXPIRY_MARGIN_SECONDS });
        let entries = self.expiry_times.extract_if(.., |_, time| *time < end_time);
        self.pruned_until = entries.map(|(_, time)| time).fold(self.pruned_until, u64::max);
    }

    pub fn get_bounds(&self) -> PruningBounds {
        PruningBounds::from_pruned_until(self.pruned_until)
    }

    /// Returns a list that adds `tokens` to the list of the node that adopts it.
    pub fn from_tokens(tokens: &[(u128, u64)]) -> Self {
        Self { expiry_times: tokens.iter().copied().collect(), ..Self::default() }
    }

    /// Returns the union under the version of this list, or `None` if `other` adds nothing.
    pub(crate) fn merge_list(&self, other: &Self) -> Option<Self> {
        let is_new = |(id, time): &(&u128, &u64)| {
            **time > self.pruned_until && self.expiry_times.get(id).is_none_or(|own| own < time)
        };
        let mut new_entries = other.expiry_times.iter().filter(is_new).peekable();
        let has_higher_bound = other.pruned_until > self.pruned_until;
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
            unknown_fields: UnknownFields::default(),
        })
    }

    /// Returns the id and the expiry time of each entry.
    pub fn list_tokens(&self) -> Vec<(u128, u64)> {
        self.expiry_times.iter().map(|(id, time)| (*id, *time)).collect()
    }

    /// `expires_at` is the Unix time at which the token expires.
    pub fn contains_token(&self, id: u128, expires_at: u64) -> bool {
        expires_at <= self.pruned_until || self.expiry_times.contains_key(&id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_token(list: &Revocations, id: u128, expires_at: u64, now: u64) -> Option<Revocations> {
        list.build_next_version(list, Some((id, expires_at)), now, true, 0, false).unwrap()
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
            let next =
                list.build_next_version(&list, Some((0, new_expiry)), now, true, 0, false).ok().flatten();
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
        let next = list.build_next_version(&list, Some((0, 9500)), 9000, false, 0, false).unwrap().unwrap();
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
            list.build_next_version(list, Some(token), 101, true, 0, true).ok().flatten()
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
        let next = left.build_next_version(&adopted, None, 0, true, 50, false).unwrap().unwrap();
        assert!(next.contains_token(1, 100) && next.contains_token(2, 100));
        assert_eq!((next.version, next.has_uncommitted_entries), (51, false));
        assert!(next.build_next_version(&adopted, None, 0, true, 50, false).unwrap().is_none());
    }
}
