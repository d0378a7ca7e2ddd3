//! Ballots whose Prepare and recovery are complete, so that an update needs only an Accept.

use refquorum_types::RefName;

use crate::name_index::{NameMap, iterate_covering_names};
use crate::{Ballot, Timestamp};

/// A prepared ballot with the names that it covers. None of the names lies in the directory of another.
#[derive(Clone, Debug)]
pub(crate) struct PreparedBallot {
    pub ballot: Ballot,
    pub names: Vec<RefName>,
    pub expires_at: Timestamp,
}

/// No two names here overlap, so a ballot that is taken for one transaction cannot be taken for a
/// conflicting one until it is put back.
#[derive(Debug, Default)]
pub(crate) struct HeldBallots {
    by_name: NameMap<(Ballot, Timestamp)>,
    max_discarded_round: u64,
    truncation_count: u128,
}

impl HeldBallots {
    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    /// Discards the ballots up to `max_round`, including those that a transaction puts back later.
    pub fn discard_rounds(&mut self, max_round: u64) {
        self.max_discarded_round = self.max_discarded_round.max(max_round);
    }

    /// Discards the ballots up to `current_round` if `truncation_count` has risen since the last call.
    pub fn observe_truncation_count(&mut self, truncation_count: u128, current_round: u64) {
        if truncation_count > self.truncation_count {
            self.truncation_count = truncation_count;
            self.discard_rounds(current_round);
        }
    }

    pub fn insert_ballot(&mut self, prepared: PreparedBallot) {
        for name in prepared.names {
            let overlapping: Vec<RefName> =
                self.by_name.iterate_overlapping(&name).map(|(name, _)| name.clone()).collect();
            for other in overlapping {
                self.by_name.remove_name(&other);
            }
            self.by_name.insert_value(name, (prepared.ballot, prepared.expires_at));
        }
    }

    /// Returns the unexpired ballot that covers all of `names`, if there is one.
    pub fn find_ballot(&self, names: &[RefName], now: Timestamp) -> Option<PreparedBallot> {
        let mut found: Option<PreparedBallot> = None;
        for name in names {
            let (held_name, &(ballot, expires_at)) =
                iterate_covering_names(name.as_str()).find_map(|other| self.by_name.get_key_value(other))?;
            let prepared = found.get_or_insert(PreparedBallot { ballot, names: Vec::new(), expires_at });
            if prepared.ballot != ballot || expires_at <= now || ballot.round <= self.max_discarded_round {
                return None;
            }
            if prepared.names.last() != Some(held_name) {
                prepared.names.push(held_name.clone());
            }
        }
        found
    }

    pub fn remove_ballot(&mut self, prepared: &PreparedBallot) {
        for name in &prepared.names {
            self.by_name.remove_name(name);
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.by_name.retain_entries(|_, (_, expires_at)| *expires_at > now);
    }
}
