//! The limit on the size of a repository's registers.

use bytes::Bytes;
use refquorum_types::RefName;

use crate::{Command, Host, Registers, Rejection, Replica, Transaction, UpdateRequest, Value};

/// Exceeds the internal records that do not expire, such as the root and the lock of large updates.
const MAX_PERMANENT_DATA_SIZE: usize = 16 << 10;

/// Returns about the size of a register in a message.
pub fn estimate_size(name: &RefName, value: Option<&Value>) -> usize {
    name.as_str().len() + 64 + value.and_then(Value::get_data).map_or(0, Bytes::len)
}

/// Internal records belong to no token's scope, so they must leave room for refs.
pub fn compute_max_data_size(max_registers_size: usize) -> usize {
    max_registers_size / 4 * 3
}

impl Command {
    /// Returns the most that the command adds to the size. The deletion of an absent name may add a tombstone.
    pub fn compute_max_growth(&self) -> usize {
        let old_size = self.expected.as_ref().map_or(0, |value| estimate_size(&self.name, Some(value)));
        estimate_size(&self.name, self.new.as_ref()).saturating_sub(old_size)
    }

    fn compute_growth(&self, registers: &Registers) -> usize {
        match (&self.expected, &self.new) {
            (None, None) if registers.get_register(self.name.as_str()).is_some() => 0,
            _ => self.compute_max_growth(),
        }
    }
}

impl Transaction {
    /// Returns the size of the registers that the transaction creates.
    pub(crate) fn compute_growth(&self) -> usize {
        let is_new = |name: &RefName| self.read_set.binary_search_by(|(other, _)| other.cmp(name)).is_err();
        let creations = self.writes.iter().filter(|write| is_new(&write.name));
        creations.map(|write| estimate_size(&write.name, write.value.as_ref())).sum()
    }
}

impl<H: Host> Replica<H> {
    /// Returns the sum of [`estimate_size`] over the local registers.
    pub fn get_registers_size(&self) -> usize {
        self.committed.statistics.size
    }

    /// Returns the size of the permanent internal records, and of the tombstones if they are too few for a vacuum.
    fn compute_overhead_size(&self) -> usize {
        let statistics = &self.committed.statistics;
        let allows_vacuum = statistics.tombstone_count > self.settings.min_vacuum_count;
        statistics.data_size.min(MAX_PERMANENT_DATA_SIZE)
            + if allows_vacuum { 0 } else { statistics.tombstone_size }
    }

    /// Returns the growth of `request`. Rejects the commands that enlarge their registers, if together with the
    /// updates in progress they exceed the size limit. A rename or deletion of the repository is exempt.
    pub(crate) fn check_size_limit(&self, request: &UpdateRequest) -> Result<usize, Vec<(usize, Rejection)>> {
        let statistics = &self.committed.statistics;
        let get_growth = |command: &Command| command.compute_growth(&self.committed.registers);
        let growth: usize = request.commands.iter().map(get_growth).sum();
        if growth == 0 || request.is_exclusive || request.ignores_size_limit {
            return Ok(growth);
        }
        let (size, max_size) = match request.max_import_size {
            Some(max_size) => (statistics.size - self.compute_overhead_size(), max_size),
            None => (statistics.size, self.settings.max_registers_size),
        };
        let is_full = size + self.pending.peer_growth + self.proposals.growth + growth > max_size;
        let max_data_size = compute_max_data_size(max_size);
        let find_rejection = |(index, command): (usize, &Command)| {
            let is_data = matches!(command.new, Some(Value::Data(_)));
            let max_size = match is_full {
                true => max_size,
                false => (is_data && statistics.data_size > max_data_size).then_some(max_data_size)?,
            };
            (get_growth(command) > 0).then_some((index, Rejection::SizeLimit { max_size }))
        };
        let rejections: Vec<_> = request.commands.iter().enumerate().filter_map(find_rejection).collect();
        if rejections.is_empty() { Ok(growth) } else { Err(rejections) }
    }
}
