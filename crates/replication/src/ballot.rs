//! Ballots, and the node-wide clock that issues them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};

use refquorum_types::{Epoch, LogPosition};
use serde::{Deserialize, Serialize};

/// Number of rounds that one durable ceiling covers.
const CEILING_STEP: u64 = 1 << 24;
/// Rounds that a prioritized Prepare skips, to exceed the ballots that peers issue while it travels.
const PRIORITY_ROUND_STEP: u64 = 10_000;

/// Identifies one Prepare. The derived `Ord` depends on the field order: every ballot of a later epoch
/// exceeds every ballot of an earlier one, so the new occupant of a seat needs no promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub epoch: Epoch,
    pub round: u64,
    /// Unique to one start of one node process.
    pub proposer: u64,
}

/// An acceptor may refuse a Prepare, for a limited time, in favor of one with a higher priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// Sent in anticipation of an update. It never interrupts one.
    Speculative,
    Normal,
    /// Gives a node that keeps losing a contended ref the next turn.
    Reserved,
    /// For a transaction over a whole directory, which a stream of single updates would starve.
    Exclusive,
}

/// A Lamport clock for ballot rounds, shared by all replicas of a node.
///
/// Promises are not logged. Instead the node logs a ceiling above every round that it has promised,
/// and after a restart it refuses all rounds up to that ceiling.
#[derive(Debug)]
pub struct BallotClock {
    proposer: u64,
    round: AtomicU64,
    /// At least every round whose promise this node has forgotten by a restart or an unload.
    floor: AtomicU64,
    ceiling: Mutex<(u64, LogPosition)>,
}

impl BallotClock {
    /// `stored_ceiling` is the last ceiling in the log, or 0.
    pub fn new(proposer: u64, stored_ceiling: u64) -> Self {
        Self {
            proposer,
            round: AtomicU64::new(stored_ceiling),
            floor: AtomicU64::new(stored_ceiling),
            ceiling: Mutex::new((stored_ceiling, LogPosition::default())),
        }
    }

    /// Returns the highest round seen. Nodes exchange it in heartbeats, which avoids refused ballots.
    pub fn get_round(&self) -> u64 {
        self.round.load(Ordering::Relaxed)
    }

    pub fn observe_round(&self, round: u64) {
        self.round.fetch_max(round, Ordering::Relaxed);
    }

    pub(crate) fn allocate_ballot(&self, epoch: Epoch, priority: Priority) -> Ballot {
        let step = if priority > Priority::Normal { PRIORITY_ROUND_STEP } else { 1 };
        Ballot { epoch, round: self.round.fetch_add(step, Ordering::Relaxed) + step, proposer: self.proposer }
    }

    pub fn get_proposer(&self) -> u64 {
        self.proposer
    }

    pub(crate) fn get_floor(&self) -> u64 {
        self.floor.load(Ordering::SeqCst)
    }

    pub(crate) fn raise_floor(&self, round: u64) {
        self.floor.fetch_max(round, Ordering::SeqCst);
    }

    /// Returns the log position that must be durable before a promise for `round` is sent.
    pub(crate) fn raise_ceiling(
        &self,
        round: u64,
        append_ceiling: impl FnOnce(u64) -> LogPosition,
    ) -> LogPosition {
        let mut ceiling = self.ceiling.lock().unwrap_or_else(PoisonError::into_inner);
        if round > ceiling.0 {
            *ceiling = (round + CEILING_STEP, append_ceiling(round + CEILING_STEP));
        }
        ceiling.1
    }
}
