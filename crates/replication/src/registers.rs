//! An immutable, cheaply cloned map of versioned registers.

use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use refquorum_types::{ObjectId, RefName, RefTarget, iterate_ancestors};
use serde::{Deserialize, Serialize};

use crate::TransactionId;
use crate::name_index::{NameFilter, iterate_covering_names};

/// Orders the changes of one node. It never repeats, because `generation` grows with each process start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sequence {
    pub generation: u64,
    pub counter: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// A Git ref. A replica votes for it only if it has the object's closure.
    Object(RefTarget),
    /// An internal record, exempt from the directory/file rule.
    Data(Bytes),
}

impl Value {
    pub fn get_target(&self) -> Option<RefTarget> {
        match self {
            Self::Object(target) => Some(*target),
            Self::Data(_) => None,
        }
    }

    pub fn get_oid(&self) -> Option<ObjectId> {
        self.get_target().map(|target| target.oid)
    }

    pub fn get_data(&self) -> Option<&Bytes> {
        match self {
            Self::Object(_) => None,
            Self::Data(data) => Some(data),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    pub version: u64,
    /// `None` is a tombstone.
    pub value: Option<Value>,
    /// The last transaction that named this register in its writes.
    pub transaction: TransactionId,
}

impl Register {
    pub fn get_oid(&self) -> Option<ObjectId> {
        self.value.as_ref().and_then(Value::get_oid)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRegister {
    pub register: Register,
    /// When this node last changed the register.
    pub sequence: Sequence,
}

/// One snapshot of a repository's registers.
///
/// No register is older than a register whose name is a directory prefix of its own. An absent name
/// counts as a tombstone at the version of its newest such ancestor, which lets tombstones be dropped.
#[derive(Clone, Debug, Default)]
pub struct Registers(pub(crate) OrdMap<RefName, Arc<StoredRegister>>, NameFilter);

impl Registers {
    pub fn get_register(&self, name: &str) -> Option<&Register> {
        self.1.may_contain(name).then(|| self.0.get(name))?.map(|stored| &stored.register)
    }

    pub fn get_value(&self, name: &str) -> Option<&Value> {
        self.get_register(name)?.value.as_ref()
    }

    /// Returns the version of `name`, which for an absent name is that of its newest ancestor, or 0.
    pub fn get_version(&self, name: &str) -> u64 {
        self.get_register(name).map(|register| register.version).unwrap_or_else(|| {
            let ancestors = iterate_ancestors(name).filter_map(|ancestor| self.get_register(ancestor));
            ancestors.map(|register| register.version).max().unwrap_or(0)
        })
    }

    /// Returns when this node last changed the register that gives `name` its version.
    pub fn find_change_sequence(&self, name: &str) -> Option<Sequence> {
        let find_ancestor = || {
            let ancestors = iterate_ancestors(name).filter_map(|ancestor| self.0.get(ancestor));
            ancestors.max_by_key(|stored| (stored.register.version, stored.sequence))
        };
        self.0.get(name).or_else(find_ancestor).map(|stored| stored.sequence)
    }

    /// Returns the number of registers, including tombstones.
    pub fn count_registers(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates in byte order over the registers whose names start with `prefix`, including tombstones.
    pub fn iterate_prefix<'a>(
        &'a self,
        prefix: &'a str,
    ) -> impl Iterator<Item = (&'a RefName, &'a Register)> {
        self.iterate_from(prefix).take_while(move |(name, _)| name.as_str().starts_with(prefix))
    }

    /// Iterates in byte order over the registers whose names are in `range`, including tombstones.
    pub fn iterate_range<'a>(
        &'a self,
        range: &'a Range<String>,
    ) -> impl Iterator<Item = (&'a RefName, &'a Register)> {
        self.iterate_from(&range.start).take_while(|(name, _)| name.as_str() < range.end.as_str())
    }

    /// Iterates in byte order over the registers whose names are at least `start`.
    pub fn iterate_from<'a>(
        &'a self,
        start: &str,
    ) -> impl Iterator<Item = (&'a RefName, &'a Register)> + use<'a> {
        self.0
            .range::<_, str>((Bound::Included(start), Bound::Unbounded))
            .map(|(name, stored)| (name, &stored.register))
    }

    /// Iterates over the names whose registers differ in `other`, in time proportional to their number
    /// if one snapshot derives from the other.
    pub fn iterate_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a RefName> {
        self.0.diff(&other.0).map(|item| match item {
            DiffItem::Add(name, _) | DiffItem::Remove(name, _) | DiffItem::Update { new: (name, _), .. } => {
                name
            }
        })
    }

    /// Iterates over the registers in the directory `name`.
    pub fn iterate_descendants<'a>(
        &'a self,
        name: &'a RefName,
    ) -> impl Iterator<Item = (&'a RefName, &'a Register)> {
        let later = self.1.find_descendant_prefix(name.as_str()).map(|prefix| self.iterate_from(&prefix));
        later.into_iter().flatten().take_while(|(other, _)| name.covers_name(other.as_str()))
    }

    pub(crate) fn iterate_overlapping<'a>(
        &'a self,
        name: &'a RefName,
    ) -> impl Iterator<Item = (&'a RefName, &'a Register)> {
        self.find_registers(iterate_covering_names(name.as_str())).chain(self.iterate_descendants(name))
    }

    pub(crate) fn find_registers<'a>(
        &'a self,
        names: impl Iterator<Item = &'a str>,
    ) -> impl Iterator<Item = (&'a RefName, &'a Register)> {
        let candidates = names.filter(|name| self.1.may_contain(name));
        candidates
            .filter_map(|name| self.0.get_key_value(name))
            .map(|(name, stored)| (name, &stored.register))
    }

    pub(crate) fn collect_registers(&self) -> Vec<(RefName, Register)> {
        self.iterate_prefix("").map(|(name, register)| (name.clone(), register.clone())).collect()
    }

    /// Removes the elements of `registers` that are not newer than this snapshot.
    pub(crate) fn retain_newer(&self, registers: &mut Vec<(RefName, Register)>) {
        registers.retain(|(name, register)| register.version > self.get_version(name.as_str()));
    }

    /// Returns the register that `stored` replaces.
    pub(crate) fn insert_stored(
        &mut self,
        name: RefName,
        stored: Arc<StoredRegister>,
    ) -> Option<Arc<StoredRegister>> {
        self.1.add_name(name.as_str());
        self.0.insert(name, stored)
    }

    /// Inserts `registers` as one change, then drops the descendants that they made obsolete.
    /// `report_change` receives each name with its old and its new register.
    pub(crate) fn insert_registers(
        &mut self,
        registers: Vec<(RefName, Register)>,
        mut allocate_sequence: impl FnMut() -> Sequence,
        mut report_change: impl FnMut(&RefName, Option<Arc<StoredRegister>>, Option<Arc<StoredRegister>>),
    ) {
        let mut versions = Vec::with_capacity(registers.len());
        for (name, register) in registers {
            versions.push((name.clone(), register.version));
            let stored = Arc::new(StoredRegister { register, sequence: allocate_sequence() });
            report_change(&name, self.insert_stored(name.clone(), stored.clone()), Some(stored));
        }
        for (name, version) in versions {
            let obsolete = self.iterate_descendants(&name).filter(|(_, register)| register.version < version);
            for obsolete_name in obsolete.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
                report_change(&obsolete_name, self.0.remove(&obsolete_name), None);
            }
        }
    }

    /// Takes the higher version of each register, for a snapshot that is not stored.
    pub fn merge_registers(&mut self, mut registers: Vec<(RefName, Register)>) {
        self.retain_newer(&mut registers);
        self.insert_registers(registers, Sequence::default, |_, _, _| {});
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, VecDeque};

    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// A missed difference would leave an outdated ref in a cached listing.
    #[test]
    fn finds_every_difference_between_snapshots_that_share_nodes() {
        let mut counter = 0u64;
        let mut draw_number = |limit: u64| {
            counter += 1;
            xxh3_64(&counter.to_le_bytes()) % limit
        };
        let (mut registers, mut snapshots) = (Registers::default(), VecDeque::<Registers>::new());
        for version in 1..=300 {
            let (start, is_removal) = (draw_number(6000), draw_number(3) == 0);
            for number in (start..).take([1, 1, 2, 20, 400][draw_number(5) as usize]) {
                let name = RefName::from_trusted(&format!("refs/heads/{number:04}"));
                let transaction = TransactionId { proposer: 0, counter: version };
                let register = Register { version, value: None, transaction };
                let stored = Arc::new(StoredRegister { register, sequence: Sequence::default() });
                if is_removal {
                    registers.0.remove(&name)
                } else {
                    registers.insert_stored(name, stored)
                };
            }
            for old in &snapshots {
                let is_changed = |name: &&RefName| {
                    old.get_register(name.as_str()) != registers.get_register(name.as_str())
                };
                let expected: BTreeSet<_> =
                    old.0.keys().chain(registers.0.keys()).filter(is_changed).collect();
                assert!(
                    old.iterate_differences(&registers).eq(expected.iter().copied()),
                    "version={version}"
                );
                assert!(registers.iterate_differences(old).eq(expected), "version={version}");
            }
            snapshots.truncate(2);
            snapshots.push_front(registers.clone());
        }
    }
}
