//! Drops tombstones by no-op writes of ranges of names. Only the updates within such a range wait.

use refquorum_types::{RefName, SEAT_COUNT, iterate_ancestors};

use crate::proposal::Goal;
use crate::{Host, Priority, Registers, Replica};

/// Limits the ranges that one replica purges at a time.
const MAX_PURGE_COUNT: usize = 8;
/// A purge moves each live register of its range to a new version, so it needs one tombstone in this many registers.
const MAX_REGISTERS_PER_TOMBSTONE: usize = 4;

/// The state of a replica's sweep over its names.
#[derive(Debug, Default)]
pub(crate) struct PurgeSweep {
    /// The last name of the range that was examined last.
    cursor: Option<RefName>,
    /// The number of proposals with [`Goal::Purge`].
    pub proposal_count: usize,
}

impl Registers {
    /// Returns the largest range around the stored `name` that has fewer than `radius` names on either side of it.
    fn find_range(&self, name: &RefName, radius: usize) -> Option<RefName> {
        let text = name.get_range_prefix().unwrap_or(name.as_str());
        let before = self.0.range::<_, RefName>(..name).rev().nth(radius - 1);
        let after = self.0.range::<_, RefName>(name..).nth(radius);
        let count_shared_bytes = |(other, _): (&RefName, _)| {
            text.bytes().zip(other.as_str().bytes()).take_while(|(left, right)| left == right).count()
        };
        let shared_length =
            before.into_iter().chain(after).map(count_shared_bytes).fold(text.find('/')?, usize::max);
        (shared_length < text.len())
            .then(|| RefName::from_range_prefix(&text[..text.ceil_char_boundary(shared_length + 1)]))
    }

    /// Returns whether a write of `name` drops enough tombstones for the registers that it moves.
    pub(crate) fn is_purgeable(&self, name: &RefName) -> bool {
        let descendants = self.iterate_descendants(name).map(|(_, register)| register);
        let (mut register_count, mut tombstone_count) = (0, 0);
        for register in descendants.chain(self.get_register(name.as_str())) {
            register_count += 1;
            tombstone_count += usize::from(register.value.is_none());
        }
        // The purge leaves one tombstone.
        tombstone_count > 1 && tombstone_count * MAX_REGISTERS_PER_TOMBSTONE >= register_count
    }
}

impl<H: Host> Replica<H> {
    /// Returns the number of tombstones that a replica may keep. The sweep starts at half of it.
    fn get_max_tombstone_count(&self) -> usize {
        let statistics = &self.committed.statistics;
        let live_count = self.committed.registers.count_registers() - statistics.tombstone_count;
        let is_nearly_full = statistics.size > self.settings.max_registers_size / 8 * 7;
        self.settings.min_purge_count.max(if is_nearly_full { live_count / 16 } else { live_count })
    }

    pub(crate) fn needs_purge(&self) -> bool {
        self.committed.statistics.tombstone_count > self.get_max_tombstone_count()
    }

    /// Follows a transaction of this replica that has written `deleted_names`. A purge is such a transaction too, so the
    /// sweep continues for as long as it finds tombstones.
    pub(crate) fn purge_after_deletion(&mut self, deleted_names: &[RefName]) {
        let Some(name) = deleted_names.first() else { return };
        // Updates wait for a purge, so a replica whose majority is far away starts a sweep later than the others.
        let divisor = if name.get_range_prefix().is_some() || self.has_near_majority() { 2 } else { 1 };
        if self.own_seat.is_some()
            && self.committed.statistics.tombstone_count > self.get_max_tombstone_count() / divisor
        {
            self.sweep_ranges(2 * (self.get_range_radius() + deleted_names.len()));
        }
    }

    /// Purges what the deletions have left. If no small range qualifies, it purges the deepest directory that holds
    /// most of the tombstones.
    pub(crate) fn purge_excess_tombstones(&mut self) {
        let odds = if self.has_near_majority() { SEAT_COUNT } else { 16 * SEAT_COUNT };
        if !self.needs_purge() || !self.host.generate_random().is_multiple_of(odds as u64) {
            return;
        }
        self.sweep_ranges(self.committed.registers.count_registers());
        if self.purge_sweep.proposal_count > 0 {
            return;
        }
        let tombstones =
            self.committed.registers.iterate_prefix("").filter(|(_, register)| register.value.is_none());
        let names: Vec<&RefName> = tombstones.map(|(name, _)| name).collect();
        let (first, last) = (names[names.len() / 8], names[names.len() - 1 - names.len() / 8]);
        let directories =
            iterate_ancestors(first.as_str()).chain([first.as_str()]).map(RefName::from_trusted);
        if let Some(directory) = directories.filter(|directory| directory.covers_name(last.as_str())).last() {
            self.start_purge(directory);
        }
    }

    /// By default, the purge of a range is a small step of a replica.
    fn get_range_radius(&self) -> usize {
        self.settings.min_purge_count / 16 + 2
    }

    /// Moves the cursor over about `register_count` registers, and purges the ranges that qualify. It skips those with
    /// an update in progress while it can.
    fn sweep_ranges(&mut self, register_count: usize) {
        let (registers, radius) = (self.committed.registers.clone(), self.get_range_radius());
        let mut remaining_count = register_count.min(registers.count_registers());
        while remaining_count > 0 && self.purge_sweep.proposal_count < MAX_PURGE_COUNT {
            let cursor = self.purge_sweep.cursor.take();
            let start = cursor.as_ref().map_or("", RefName::as_str);
            let mut following =
                registers.iterate_from(start).skip_while(|(name, _)| Some(*name) == cursor.as_ref());
            let Some((name, register)) = following.next() else { continue };
            let range = register.value.is_none().then(|| registers.find_range(name, radius)).flatten();
            let is_in_range =
                |other: &&RefName| range.as_ref().is_some_and(|range| range.covers_name(other.as_str()));
            let passed_names = following.map(|(name, _)| name).take_while(is_in_range);
            let (passed_count, last_name) =
                passed_names.fold((1, name), |(count, _), name| (count + 1, name));
            self.purge_sweep.cursor = Some(last_name.clone());
            remaining_count = remaining_count.saturating_sub(passed_count);
            if let Some(range) = range
                && (self.needs_purge() || !self.has_undecided_transaction(&range))
                && registers.is_purgeable(&range)
            {
                self.start_purge(range);
            }
        }
    }

    fn has_undecided_transaction(&self, range: &RefName) -> bool {
        self.pending
            .ids_by_name
            .find_overlapping([range])
            .iter()
            .any(|id| !self.pending.by_id[id].is_committed)
    }

    fn start_purge(&mut self, name: RefName) {
        let names = vec![name.clone()];
        if !self.proposals.iterate_overlapping(&names).any(|other| matches!(other.goal, Goal::Purge(_))) {
            self.purge_sweep.proposal_count += 1;
            self.start_proposal(Goal::Purge(name), names, Priority::Exclusive);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Register, TransactionId};

    #[test]
    fn finds_the_largest_range_within_the_radius() {
        let names =
            ["a", "r/t-10", "r/t-11", "r/t-12", "r/t-2*", "r/t-20", "r/u", "r/u/v", "r/u/w", "r/é", "r/ê"];
        let register = Register {
            version: 1,
            value: None,
            transaction: TransactionId { proposer: 0, counter: 0 },
            origin: None,
        };
        let mut registers = Registers::default();
        registers.merge_registers(names.map(|name| (RefName::from_trusted(name), register.clone())).into());
        let cases = [
            ("r/t-11", 1, Some("r/t-11*")),
            ("r/t-11", 2, Some("r/t-1*")),
            ("r/t-11", 5, Some("r/t*")),
            ("r/t-11", 20, Some("r/*")),
            ("r/t-2*", 2, Some("r/t-2*")),
            ("r/u", 2, None),
            ("r/é", 1, Some("r/é*")),
            ("a", 20, None),
        ];
        for (name, radius, expected) in cases {
            let actual = registers.find_range(&RefName::from_trusted(name), radius);
            assert_eq!(actual.as_ref().map(RefName::as_str), expected, "name={name}, radius={radius}");
        }
    }
}
