//! The committed registers of a replica, indexed by sequence for catch-up.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use refquorum_types::RefName;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128_with_seed};

use crate::weight::BYTES_PER_WEIGHT;
use crate::{Record, Register, Registers, Sequence, StoredRegister, Value, estimate_size};

#[derive(Debug, Default)]
pub(crate) struct Committed {
    pub registers: Registers,
    pub statistics: Statistics,
}

/// State that is derived from the registers.
#[derive(Debug, Default)]
pub(crate) struct Statistics {
    registers_by_sequence: BTreeMap<Sequence, (RefName, Arc<StoredRegister>)>,
    /// Equal on two replicas if their registers are equal.
    pub digest: u128,
    pub tombstone_count: usize,
    /// The sum of [`estimate_size`] over all registers.
    pub size: usize,
    /// The part of `size` that is internal records.
    pub data_size: usize,
    /// The part of `size` that is tombstones.
    pub tombstone_size: usize,
}

impl Statistics {
    fn add_register(&mut self, name: &RefName, stored: &Arc<StoredRegister>) {
        self.registers_by_sequence.insert(stored.sequence, (name.clone(), stored.clone()));
        self.digest = self.digest.wrapping_add(hash_register(name, &stored.register));
        let size = estimate_size(name, stored.register.value.as_ref());
        self.size += size;
        self.data_size += size * usize::from(matches!(stored.register.value, Some(Value::Data(_))));
        self.tombstone_size += size * usize::from(stored.register.value.is_none());
        self.tombstone_count += usize::from(stored.register.value.is_none());
    }

    fn remove_register(&mut self, name: &RefName, stored: &StoredRegister) {
        self.registers_by_sequence.remove(&stored.sequence);
        self.digest = self.digest.wrapping_sub(hash_register(name, &stored.register));
        let size = estimate_size(name, stored.register.value.as_ref());
        self.size -= size;
        self.data_size -= size * usize::from(matches!(stored.register.value, Some(Value::Data(_))));
        self.tombstone_size -= size * usize::from(stored.register.value.is_none());
        self.tombstone_count -= usize::from(stored.register.value.is_none());
    }
}

/// The seed includes the random proposer id, so a client cannot choose refs whose hashes cancel out.
fn hash_register(name: &RefName, register: &Register) -> u128 {
    let value_bytes = match &register.value {
        Some(Value::Object(target)) => target.oid.as_slice(),
        Some(Value::Data(data)) => data,
        None => &[],
    };
    let seed = xxh3_64_with_seed(&register.version.to_le_bytes(), register.transaction.proposer);
    xxh3_128_with_seed(name.as_str().as_bytes(), xxh3_64_with_seed(value_bytes, seed))
}

impl Committed {
    pub fn new(stored_registers: Vec<(RefName, StoredRegister)>) -> Self {
        let mut committed = Self::default();
        for (name, stored) in stored_registers {
            let stored = Arc::new(stored);
            committed.statistics.add_register(&name, &stored);
            committed.registers.insert_stored(name, stored);
        }
        committed
    }

    /// Inserts `registers` as one change, and appends the log records of that change to `records`.
    pub fn insert_registers(
        &mut self,
        registers: Vec<(RefName, Register)>,
        allocate_sequence: impl FnMut() -> Sequence,
        records: &mut Vec<Record>,
    ) {
        self.registers.insert_registers(registers, allocate_sequence, |name, old, new| {
            if let (Some(old), Some(new)) = (&old, &new) {
                assert!(
                    new.register.version > old.register.version,
                    "the version of {name} does not rise from {old:?} to {new:?}"
                );
            }
            if let Some(old) = &old {
                self.statistics.remove_register(name, old);
            }
            if let Some(new) = &new {
                self.statistics.add_register(name, new);
            }
            records.push(Record::Register { name: name.clone(), old, new });
        });
    }

    /// Replaces or removes a register whatever its version, and returns the log record of that change.
    pub fn replace_register(&mut self, name: RefName, new: Option<Arc<StoredRegister>>) -> Record {
        let old = match &new {
            Some(new) => self.registers.insert_stored(name.clone(), new.clone()),
            None => self.registers.0.remove(&name),
        };
        old.iter().for_each(|old| self.statistics.remove_register(&name, old));
        new.iter().for_each(|new| self.statistics.add_register(&name, new));
        Record::Register { name, old, new }
    }

    /// Returns the registers that changed after `cursor`.
    pub fn iterate_changes(&self, cursor: Sequence) -> impl Iterator<Item = (&RefName, &Register)> {
        let changes =
            self.statistics.registers_by_sequence.range((Bound::Excluded(cursor), Bound::Unbounded));
        changes.map(|(_, (name, stored))| (name, &stored.register))
    }

    pub fn collect_changes(&self, cursor: Sequence) -> Vec<(RefName, Register)> {
        self.iterate_changes(cursor).map(|(name, register)| (name.clone(), register.clone())).collect()
    }

    /// Returns about the weight of all registers.
    pub fn get_weight(&self) -> usize {
        self.registers.count_registers().max(self.statistics.size / BYTES_PER_WEIGHT)
    }
}
