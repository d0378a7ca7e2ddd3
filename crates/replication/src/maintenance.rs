//! Background work that keeps a replica's state bounded: settling, expiry and the vacuum of tombstones.

use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{RefName, SEAT_COUNT, iterate_ancestors};

use crate::name_index::{compute_minimal_cover, iterate_covering_names};
use crate::proposal::Goal;
use crate::transaction::Status;
use crate::{Host, MAX_SMALL_WEIGHT, Priority, Replica, Transaction};

/// Limits the settling proposals, which would otherwise multiply the load of an overloaded cluster.
const MAX_SETTLE_COUNT: usize = 32;
/// An early vacuum considers a directory of up to this multiple of `min_vacuum_count` registers.
const EARLY_VACUUM_SIZE_FACTOR: usize = 8;

impl<H: Host> Replica<H> {
    pub(crate) fn schedule_maintenance(&mut self) {
        if self.maintenance_at.is_some() {
            return;
        }
        let has_transient_state = !(self.pending.by_id.is_empty()
            && self.proposals.large_weight == 0
            && self.recent_commits.is_empty()
            && self.divergence.is_none()
            && self.tallies.is_empty()
            && self.endorsements.is_empty()
            && self.promises.is_empty()
            && self.held_ballots.is_empty());
        if self.own_seat.is_some()
            && (has_transient_state || self.catch_up.has_unstored_cursors() || self.needs_vacuum())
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
        self.expire_proposals_without_majority();
        self.expire_endorsements();
        self.held_ballots.remove_expired(now);
        self.recent_commits.remove_expired(now);
        self.promises.forget_promises(now.saturating_sub(2 * self.settings.ballot_lifetime));
        self.tallies.retain(|_, tally| match tally.proposal {
            Some(id) => self.proposals.by_id.contains_key(&id),
            None => now < tally.created_at + self.settings.attempt_timeout,
        });
        let unstored = self.pending.by_id.iter().filter(|(_, pending)| pending.lacks_space);
        self.woken_transactions.extend(unstored.map(|(id, _)| *id));
        // An unresponsive peer may be the coordinator, and may have acknowledged an update for which long polls wait.
        let has_all_peers = self.list_responsive_peers().len() == SEAT_COUNT - 1;
        let max_age = self.settings.request_timeout / if has_all_peers { 1 } else { 3 };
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
        self.has_rejected_growth &= self.needs_vacuum();
        self.vacuum_tombstones();
    }

    /// Starts to settle a transaction that has been undecided for `timeout`, unless that is in progress.
    pub(crate) fn settle_transaction(&mut self, transaction: &Arc<Transaction>, timeout: Duration) {
        let is_due = match self.pending.by_id.get(&transaction.id) {
            // A lost Prepare would be repeated only after its long timeout, even if the majority returns earlier.
            Some(pending) if pending.weight > MAX_SMALL_WEIGHT && self.get_quorum_round_trip().is_none() => {
                false
            }
            Some(pending) => {
                let allowance = self.get_size_allowance(pending.weight);
                // A Prepare would undo the long attempt of another coordinator.
                let due_at = match pending.weight > MAX_SMALL_WEIGHT {
                    true if self.proposals.large_weight > 0 || self.has_large_coordinator() => {
                        pending.attempted_at + allowance
                    }
                    true => pending.first_seen_at,
                    false => pending.first_seen_at + allowance,
                };
                !pending.is_committed && self.now >= due_at + timeout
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

    /// Returns whether a responsive peer is working on a large transaction.
    pub(crate) fn has_large_coordinator(&self) -> bool {
        self.list_responsive_peers().iter().any(|(_, seat)| self.catch_up.peers[*seat].has_large_proposal)
    }

    pub(crate) fn needs_vacuum(&self) -> bool {
        let tombstone_count = self.committed.statistics.tombstone_count;
        let live_count = self.committed.registers.count_registers() - tombstone_count;
        let is_nearly_full = self.committed.statistics.size > self.settings.max_registers_size / 8 * 7;
        let max_count = match is_nearly_full {
            true if self.has_rejected_growth => 0,
            true => live_count / 16,
            false => live_count,
        };
        tombstone_count > self.settings.min_vacuum_count.max(max_count)
    }

    /// Returns whether `directory` is small and mostly tombstones, so that its vacuum is short.
    pub(crate) fn allows_early_vacuum(&self, directory: &RefName) -> bool {
        let max_count = EARLY_VACUUM_SIZE_FACTOR * self.settings.min_vacuum_count;
        let (mut register_count, mut tombstone_count) = (0, 0);
        for (_, register) in self.committed.registers.iterate_descendants(directory).take(max_count) {
            register_count += 1;
            tombstone_count += usize::from(register.value.is_none());
        }
        register_count < max_count && tombstone_count > self.settings.min_vacuum_count.max(register_count / 2)
    }

    /// Updates wait for a vacuum, so a replica whose majority is far away leaves it to a peer with a near
    /// majority for longer, if there is one.
    fn get_vacuum_odds(&self) -> u64 {
        let has_faster_peer = || {
            self.list_responsive_peers().iter().any(|(_, seat)| self.catch_up.peers[*seat].has_near_majority)
        };
        if !self.has_near_majority() && has_faster_peer() {
            16 * SEAT_COUNT as u64
        } else {
            SEAT_COUNT as u64
        }
    }

    /// Follows the deletion of `deleted_names`. Waiting for the maintenance, or for the tombstones to outnumber all
    /// live refs, would make the vacuum and the wait of the updates longer.
    pub(crate) fn vacuum_early(&mut self, deleted_names: &[RefName]) {
        let min_count = self.settings.min_vacuum_count;
        let Some(name) = deleted_names.first() else { return };
        if self.own_seat.is_none() || self.committed.statistics.tombstone_count <= min_count {
            return;
        }
        // The chance per tombstone is low, so that usually one replica starts the vacuum.
        let odds = self.get_vacuum_odds() * min_count.div_ceil(2) as u64;
        if self.host.generate_random() % odds >= deleted_names.len() as u64 {
            return;
        }
        let directories: Vec<_> = iterate_ancestors(name.as_str()).map(RefName::from_trusted).collect();
        if let Some(directory) =
            directories.into_iter().rfind(|directory| self.allows_early_vacuum(directory))
        {
            self.start_vacuum(directory);
        }
    }

    /// Vacuums the deepest directory that holds most of the tombstones.
    fn vacuum_tombstones(&mut self) {
        if !self.needs_vacuum() || !self.host.generate_random().is_multiple_of(self.get_vacuum_odds()) {
            return;
        }
        let tombstones =
            self.committed.registers.iterate_prefix("").filter(|(_, register)| register.value.is_none());
        let names: Vec<&RefName> = tombstones.map(|(name, _)| name).collect();
        let (first, last) = (names[names.len() / 8], names[names.len() - 1 - names.len() / 8]);
        let directories = iterate_covering_names(first.as_str()).map(RefName::from_trusted);
        let Some(directory) = directories.filter(|directory| directory.covers_name(last.as_str())).last()
        else {
            return;
        };
        self.start_vacuum(directory);
    }

    fn start_vacuum(&mut self, directory: RefName) {
        let names = vec![directory.clone()];
        if !self.proposals.iterate_overlapping(&names).any(|other| matches!(other.goal, Goal::Vacuum(_))) {
            self.start_proposal(Goal::Vacuum(directory), names, Priority::Exclusive);
        }
    }
}
