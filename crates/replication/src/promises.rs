//! An acceptor's promises. They live in memory, under the node's durable ballot ceiling.

use std::collections::BTreeMap;

use refquorum_types::RefName;

use crate::name_index::iterate_overlapping;
use crate::{Ballot, Priority, Timestamp};

#[derive(Debug)]
struct NamePromise {
    ballot: Ballot,
    priority: Priority,
    /// Until then, other proposers' Prepares with a lower priority are refused.
    protected_until: Timestamp,
    updated_at: Timestamp,
}

#[derive(Debug)]
pub(crate) struct Promises {
    by_name: BTreeMap<RefName, NamePromise>,
    /// Stands for all forgotten promises: ballots with a round up to this one are refused.
    floor: u64,
}

impl Promises {
    pub fn new(floor: u64) -> Self {
        Self { by_name: BTreeMap::new(), floor }
    }

    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    /// Returns whether `ballot` is at least every promise on a name that overlaps one of `names`.
    pub fn allows_ballot<'a>(&self, names: impl IntoIterator<Item = &'a RefName>, ballot: Ballot) -> bool {
        ballot.round > self.floor && self.check_overlapping(names, |promise| promise.ballot <= ballot)
    }

    /// Like [`Self::allows_ballot`], and no protected promise outranks `priority`.
    pub fn allows_prepare(
        &self,
        names: &[RefName],
        ballot: Ballot,
        priority: Priority,
        now: Timestamp,
    ) -> bool {
        ballot.round > self.floor
            && self.check_overlapping(names, |promise| {
                let is_protected = promise.priority > priority && promise.protected_until > now;
                promise.ballot <= ballot && (!is_protected || promise.ballot.proposer == ballot.proposer)
            })
    }

    fn check_overlapping<'a>(
        &self,
        names: impl IntoIterator<Item = &'a RefName>,
        predicate: impl Fn(&NamePromise) -> bool,
    ) -> bool {
        names
            .into_iter()
            .all(|name| iterate_overlapping(&self.by_name, name).all(|(_, promise)| predicate(promise)))
    }

    /// Raises the promise on `name` to `ballot`, which [`Self::allows_ballot`] has accepted.
    pub fn raise_promise(
        &mut self,
        name: &RefName,
        ballot: Ballot,
        priority: Priority,
        protected_until: Timestamp,
        now: Timestamp,
    ) {
        match self.by_name.get_mut(name) {
            Some(promise) if promise.protected_until > now && promise.priority > priority => {
                (promise.ballot, promise.updated_at) = (ballot, now);
            }
            Some(promise) => *promise = NamePromise { ballot, priority, protected_until, updated_at: now },
            None => {
                self.by_name
                    .insert(name.clone(), NamePromise { ballot, priority, protected_until, updated_at: now });
            }
        }
    }

    /// Ends the protection of `name`, because the update that it protected has been decided.
    pub fn end_protection(&mut self, name: &RefName) {
        if let Some(promise) = self.by_name.get_mut(name) {
            promise.protected_until = Timestamp::ZERO;
        }
    }

    /// Ends the protection of those `names` that are promised to `proposer`, whose proposal has ended.
    pub fn release_protection(&mut self, proposer: u64, names: &[RefName]) {
        for name in names {
            if self.by_name.get(name).is_some_and(|promise| promise.ballot.proposer == proposer) {
                self.end_protection(name);
            }
        }
    }

    /// Replaces the promises made before `cutoff` by a higher floor, and returns the floor.
    pub fn forget_promises(&mut self, cutoff: Timestamp) -> u64 {
        self.by_name.retain(|_, promise| {
            if promise.updated_at < cutoff {
                self.floor = self.floor.max(promise.ballot.round);
            }
            promise.updated_at >= cutoff
        });
        self.floor
    }
}
