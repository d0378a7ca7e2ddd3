//! The refs of a repository at one moment.

use refquorum_replication::{Register, Registers, Value};
use refquorum_types::{RefName, RefTarget};

/// An immutable view that shows each atomic update entirely or not at all. Cloning it is cheap.
/// It is current only for the refs that its read selected.
#[derive(Clone, Debug, Default)]
pub struct RefSnapshot(pub(crate) Registers);

fn select_ref<'a>((name, register): (&'a RefName, &'a Register)) -> Option<(&'a RefName, RefTarget)> {
    Some((name, register.value.as_ref()?.get_target()?))
}

impl RefSnapshot {
    pub fn get_ref(&self, name: &str) -> Option<RefTarget> {
        self.0.get_value(name).and_then(Value::get_target)
    }

    /// Iterates in byte order over the refs whose names start with `prefix`.
    pub fn iterate_prefix<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = (&'a RefName, RefTarget)> {
        self.0.iterate_prefix(prefix).filter_map(select_ref)
    }

    /// Iterates in byte order over the refs whose names are at least `start`.
    pub fn iterate_from<'a>(
        &'a self,
        start: &str,
    ) -> impl Iterator<Item = (&'a RefName, RefTarget)> + use<'a> {
        self.0.iterate_from(start).filter_map(select_ref)
    }

    /// Iterates in byte order over a superset of the names whose refs differ in `other`. For two snapshots
    /// of one loaded repository, the time is proportional to the changes between them.
    pub fn iterate_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a RefName> {
        self.0.iterate_differences(&other.0)
    }
}
