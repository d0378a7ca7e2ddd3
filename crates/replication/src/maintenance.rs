//! Background work that keeps a replica's state bounded: settling and expiry.

use std::sync::Arc;
use std::time::Duration;

use crate::name_index::compute_minimal_cover;
use crate::proposal::Goal;
use crate::transaction::Status;
use crate::{Host, Priority, Replica, Transaction};

/// Limits the settling proposals, which would otherwise multiply the load of an overloaded cluster.
const MAX_SETTLE_COUNT: usize = 32;

impl<H: Host> Replica<H> {
    pub(crate) fn schedule_maintenance(&mut self) {
        if self.maintenance_at.is_some() {
            return;
        }
        let has_transient_state = !(self.pending.by_id.is_empty()
            && self.recent_commits.is_empty()
            && self.divergence.is_none()
            && self.tallies.is_empty()
            && self.promises.is_empty()
            && self.held_ballots.is_empty());
        if self.own_seat.is_some()
            && (has_transient_state || self.catch_up.has_unstored_cursors() || self.needs_purge())
        {
            self.maintenance_at = Some(self.now + self.settings.maintenance_interval);
        }
    }

    pub(crate) fn run_maintenance(&mut self) {
        let now = self.now;
        if self.maintenance_at.take_if(|maintenance_at| *maintenance_at <= now).is_none() {
            return;
        }
        self.announce_divergence();
        self.store_cursors();
        self.held_ballots.remove_expired(now);
        self.recent_commits.remove_expired(now);
        self.promises.forget_promises(now.saturating_sub(2 * self.settings.ballot_lifetime));
        self.tallies.retain(|_, tally| match tally.proposal {
            Some(id) => self.proposals.by_id.contains_key(&id),
            None => now < tally.created_at + self.settings.attempt_timeout,
        });
        let max_age = self.settings.request_timeout;
        let old_pending =
            self.pending.by_id.values().filter(|pending| now >= pending.first_seen_at + max_age);
        let old_pending: Vec<_> =
            old_pending.map(|pending| (pending.transaction.clone(), pending.blocks_reads())).collect();
        for (transaction, blocks_reads) in old_pending {
            if blocks_reads {
                self.request_changes();
                self.settle_transaction(&transaction, max_age);
            } else if now >= self.pending.by_id[&transaction.id].first_seen_at + self.settings.ballot_lifetime
            {
                self.pending.remove_transaction(transaction.id);
            }
        }
        self.purge_excess_tombstones();
    }

    /// Starts to settle a transaction that has been undecided for `timeout`, unless that is in progress.
    pub(crate) fn settle_transaction(&mut self, transaction: &Arc<Transaction>, timeout: Duration) {
        let is_due = match self.pending.by_id.get(&transaction.id) {
            Some(pending) => {
                !pending.is_committed
                    && self.now >= pending.first_seen_at + timeout + self.get_size_allowance(pending.weight)
            }
            None => transaction.get_status(&self.committed.registers) != Status::Superseded,
        };
        if !is_due || self.proposals.settle_count >= MAX_SETTLE_COUNT {
            return;
        }
        let names = compute_minimal_cover(transaction.iterate_names().cloned());
        if self
            .proposals
            .iterate_overlapping(&names)
            .all(|other| !other.has_lock && !matches!(other.goal, Goal::Settle(..)))
        {
            self.proposals.settle_count += 1;
            self.start_proposal(Goal::Settle(transaction.clone(), None), names, Priority::Normal);
        }
    }
}
