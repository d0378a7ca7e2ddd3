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

    /// Ends the protection of `name` because `writer` has updated it. A prioritized Prepare stays protected
    /// against the commit of another proposer's update, which was already in flight.
    pub fn end_protection(&mut self, name: &RefName, writer: u64) {
        if let Some(promise) = self.by_name.get_mut(name)
            && (promise.priority <= Priority::Normal || promise.ballot.proposer == writer)
        {
            promise.protected_until = Timestamp::ZERO;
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

#[cfg(test)]
mod tests {
    use refquorum_types::Epoch;

    use super::*;

    const NOW: Timestamp = Timestamp::from_secs(1);
    const LATER: Timestamp = Timestamp::from_secs(2);

    fn build_ballot(round: u64, proposer: u64) -> Ballot {
        Ballot { epoch: Epoch(1), round, proposer }
    }

    #[test]
    fn refuses_lower_ballots_on_overlapping_names_and_on_all_names_once_forgotten() {
        let mut promises = Promises::new(0);
        promises.raise_promise(&RefName::from_trusted("a/b"), build_ballot(5, 1), Priority::Normal, NOW, NOW);
        let cases = [("a", false), ("a/b", false), ("a/b/c", false), ("a/c", true), ("a/b-c", true)];
        let allows = |promises: &Promises, name, round| {
            promises.allows_ballot([&RefName::from_trusted(name)], build_ballot(round, 2))
        };
        for (name, expected) in cases {
            assert_eq!(allows(&promises, name, 4), expected, "name={name}");
        }
        assert_eq!(promises.forget_promises(LATER), 5);
        for (name, _) in cases {
            assert!(!allows(&promises, name, 5) && allows(&promises, name, 6), "name={name}");
        }
    }

    #[test]
    fn ends_a_reservation_only_for_its_own_proposer() {
        let names = [RefName::from_trusted("a")];
        let mut promises = Promises::new(0);
        promises.raise_promise(&names[0], build_ballot(5, 1), Priority::Reserved, LATER, NOW);
        for (writer, expected) in [(2, false), (1, true)] {
            promises.end_protection(&names[0], writer);
            let actual = promises.allows_prepare(&names, build_ballot(6, 2), Priority::Normal, NOW);
            assert_eq!(actual, expected, "writer={writer}");
        }
    }
}
