//! An acceptor's promises. They live in memory, under the node's durable ballot ceiling.

use std::time::Duration;

use refquorum_types::{NodeId, RefName};

use crate::name_index::NameMap;
use crate::{Ballot, Priority, Timestamp};

/// An uncontested reservation lasts this many times its protection, to be in force when the next race starts.
const RESERVATION_FACTOR: u32 = 32;

#[derive(Debug)]
struct NamePromise {
    ballot: Ballot,
    priority: Priority,
    /// Until then, other proposers' Prepares with a lower priority are refused.
    protected_until: Timestamp,
    /// The length of a reservation's protection, which starts only when another Prepare contests it.
    contested_protection: Option<Duration>,
    /// The node that an exclusive promise protects.
    coordinator: Option<NodeId>,
    updated_at: Timestamp,
}

#[derive(Debug)]
pub(crate) struct Promises {
    by_name: NameMap<NamePromise>,
    /// Stands for all forgotten promises: ballots with a round up to this one are refused.
    floor: u64,
}

impl Promises {
    pub fn new(floor: u64) -> Self {
        Self { by_name: NameMap::default(), floor }
    }

    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    pub fn get_floor(&self) -> u64 {
        self.floor
    }

    pub fn has_exclusive_promise(&self, names: &[RefName]) -> bool {
        !self.check_overlapping(names, |promise| promise.priority != Priority::Exclusive)
    }

    /// Returns whether the highest exclusive ballot that protects a name overlapping `names` is of another proposer.
    /// The order of the ballots keeps two proposers from waiting for each other.
    pub fn protects_other_proposer(&self, names: &[RefName], proposer: u64, now: Timestamp) -> bool {
        let overlapping = names.iter().flat_map(|name| self.by_name.iterate_overlapping(name));
        overlapping
            .filter(|(_, promise)| promise.priority == Priority::Exclusive && promise.protected_until > now)
            .map(|(_, promise)| promise.ballot)
            .max()
            .is_some_and(|ballot| ballot.proposer != proposer)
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
            .all(|name| self.by_name.iterate_overlapping(name).all(|(_, promise)| predicate(promise)))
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
        let mut new = NamePromise {
            ballot,
            priority,
            protected_until,
            contested_protection: None,
            coordinator: None,
            updated_at: now,
        };
        if priority == Priority::Reserved {
            let protection = protected_until.saturating_sub(now);
            (new.protected_until, new.contested_protection) =
                (now + protection * RESERVATION_FACTOR, Some(protection));
        }
        if priority == Priority::Exclusive {
            // This promise implies the lower ones in its directory, which every later vacuum would scan again.
            self.by_name.remove_descendants(name);
        }
        match self.by_name.get_value_mut(name) {
            Some(promise) if promise.protected_until > now && promise.priority > priority => {
                (promise.ballot, promise.updated_at) = (ballot, now);
            }
            Some(promise) => *promise = new,
            None => self.by_name.insert_value(name.clone(), new),
        }
    }

    /// Gives the refused exclusive Prepare of `ballot` its protection, so that the next one finds no higher promise.
    /// This only adds a promise, which is never sent. It does nothing if `name` itself has a higher one.
    pub fn protect_next_prepare(
        &mut self,
        name: &RefName,
        ballot: Ballot,
        coordinator: NodeId,
        protected_until: Timestamp,
        now: Timestamp,
    ) {
        let new = NamePromise {
            ballot,
            priority: Priority::Exclusive,
            protected_until,
            contested_protection: None,
            coordinator: Some(coordinator),
            updated_at: now,
        };
        match self.by_name.get_value_mut(name) {
            Some(promise) if promise.ballot > ballot => {}
            Some(promise) => *promise = new,
            None => self.by_name.insert_value(name.clone(), new),
        }
    }

    /// Follows the exclusive promise of `name` to `coordinator`.
    pub fn set_coordinator(&mut self, name: &RefName, coordinator: NodeId) {
        self.by_name
            .get_value_mut(name)
            .into_iter()
            .for_each(|promise| promise.coordinator = Some(coordinator));
    }

    /// Ends the protection of the exclusive promises that overlap `names`, if their coordinator `is_absent`.
    /// It lasts for a time in proportion to the repository. Returns whether one remains in force.
    pub fn end_abandoned_protections(
        &mut self,
        names: &[RefName],
        now: Timestamp,
        is_absent: impl Fn(NodeId) -> bool,
    ) -> bool {
        let overlapping = names.iter().flat_map(|name| self.by_name.iterate_overlapping(name));
        let protected = overlapping.filter(|(_, promise)| promise.protected_until > now);
        let (abandoned, remaining): (Vec<_>, Vec<_>) = protected
            .filter_map(|(name, promise)| Some((name.clone(), promise.coordinator?)))
            .partition(|(_, coordinator)| is_absent(*coordinator));
        for (name, _) in abandoned {
            if let Some(promise) = self.by_name.get_value_mut(&name) {
                promise.protected_until = Timestamp::ZERO;
            }
        }
        !remaining.is_empty()
    }

    /// Starts the protection of the reservations that overlap `names`, whose Prepare was refused.
    pub fn contest_reservations(&mut self, names: &[RefName], now: Timestamp) {
        let overlapping = names.iter().flat_map(|name| self.by_name.iterate_overlapping(name));
        let reserved = overlapping.filter(|(_, promise)| promise.contested_protection.is_some());
        for name in reserved.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            if let Some(promise) = self.by_name.get_value_mut(&name)
                && let Some(protection) = promise.contested_protection.take()
            {
                promise.protected_until = promise.protected_until.min(now + protection);
            }
        }
    }

    /// Ends the protection of `name` because `writer` has updated it. A prioritized Prepare stays protected
    /// against the commit of another proposer's update, which was already in flight.
    pub fn end_protection(&mut self, name: &RefName, writer: u64) {
        if let Some(promise) = self.by_name.get_value_mut(name)
            && (promise.priority <= Priority::Normal || promise.ballot.proposer == writer)
        {
            promise.protected_until = Timestamp::ZERO;
        }
    }

    /// Replaces the promises made before `cutoff` by a higher floor, and returns the floor.
    pub fn forget_promises(&mut self, cutoff: Timestamp) -> u64 {
        self.by_name.retain_entries(|_, promise| {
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
    fn replaces_the_promises_in_a_directory_by_its_exclusive_promise() {
        let mut promises = Promises::new(0);
        let [inside, outside, directory] = ["a/b", "a-b", "a"].map(RefName::from_trusted);
        for name in [&inside, &outside] {
            promises.raise_promise(name, build_ballot(5, 1), Priority::Normal, NOW, NOW);
        }
        promises.raise_promise(&directory, build_ballot(6, 1), Priority::Exclusive, NOW, NOW);
        assert_eq!(promises.by_name.iterate_overlapping(&directory).count(), 1);
        assert!(!promises.allows_ballot([&inside], build_ballot(5, 1)));
        assert!(!promises.allows_ballot([&outside], build_ballot(4, 1)));
    }

    #[test]
    fn starts_the_protection_of_a_reservation_when_it_is_contested() {
        let names = [RefName::from_trusted("a")];
        let mut promises = Promises::new(0);
        promises.raise_promise(&names[0], build_ballot(5, 1), Priority::Reserved, LATER, NOW);
        let allows = |promises: &Promises, seconds| {
            promises.allows_prepare(
                &names,
                build_ballot(6, 2),
                Priority::Normal,
                Timestamp::from_secs(seconds),
            )
        };
        assert!(!allows(&promises, 20) && allows(&promises, 40));
        promises.contest_reservations(&names, Timestamp::from_secs(10));
        assert!(!allows(&promises, 10) && allows(&promises, 11));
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
