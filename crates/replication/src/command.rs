//! Update requests and their preconditions.

use std::sync::Arc;

use bytes::Bytes;
use refquorum_types::{Actor, ObjectId, RefName};

use crate::name_index::NameMap;
use crate::{Registers, Transaction, TransactionId, Value, Write};

/// One compare-and-swap. `None` means absent. Expected objects are compared by oid alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    pub name: RefName,
    pub expected: Option<Value>,
    pub new: Option<Value>,
}

/// A precondition on a register that is not written. Its name is a directory prefix of every command's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Guard {
    pub name: RefName,
    pub expected: Option<Value>,
}

/// Commands with distinct names that take effect together or not at all. There is at least one.
#[derive(Clone, Debug, Default)]
pub struct UpdateRequest {
    pub commands: Vec<Command>,
    pub guard: Option<Guard>,
    /// Set for a write of a directory name: it takes priority over updates in that directory.
    pub is_exclusive: bool,
    /// Deletes every register in the directories of the written names.
    pub removes_descendants: bool,
    /// Set for a small register that a deletion of refs or a collection may need.
    pub ignores_size_limit: bool,
    /// Replaces [`Settings::max_registers_size`](crate::Settings::max_registers_size) for an import. The registers that
    /// no client can remove do not count towards it.
    pub max_import_size: Option<usize>,
    /// See [`Transaction::actor`].
    pub actor: Option<Arc<Actor>>,
    /// Opaque bytes that travel with the Accept: the new objects, if they are small.
    pub attachment: Bytes,
    /// See [`Transaction::attached_oids`].
    pub attached_oids: Vec<ObjectId>,
    /// The result of [`Self::build_transaction`], if the update may commit only as that transaction.
    /// Whoever knows it can learn the outcome from [`Replica::start_settlement`](crate::Replica::start_settlement).
    pub fixed_transaction: Option<Arc<Transaction>>,
    /// Without a `fixed_transaction`, receives each transaction of the update before it is sent. Only the latest
    /// one can commit, so its settlement tells an `Unknown` outcome.
    pub latest_transaction: Option<Arc<std::sync::Mutex<Option<Arc<Transaction>>>>>,
    /// Evaluated directly before a transaction is first sent. If it fails, the outcome is `Superseded`.
    pub authorization: Option<Authorization>,
    /// Set if no barrier has preceded the update. No replica then stores `attachment` or votes before three have
    /// checked the version of `guard`, whose name has one component, and have passed these bytes to
    /// [`Host::check_conditions`](crate::Host::check_conditions). If too few do, the outcome is that of a settlement.
    pub conditions: Option<Bytes>,
}

/// Returns whether the caller of an update may still write. It must not call into the replica.
#[derive(Clone)]
pub struct Authorization(pub Arc<dyn Fn() -> bool + Send + Sync>);

impl std::fmt::Debug for Authorization {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Authorization")
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Rejection {
    Stale {
        actual: Option<Value>,
    },
    /// The new ref and `other` cannot coexist, because one is a directory prefix of the other.
    NameConflict {
        other: RefName,
    },
    GuardFailed,
    /// The registers would exceed [`Settings::max_registers_size`](crate::Settings::max_registers_size).
    SizeLimit {
        max_size: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UpdateOutcome {
    /// Durable on a majority, and applied on this replica.
    Committed,
    /// Did not happen and never will. Lists the failed commands by index.
    Rejected(Vec<(usize, Rejection)>),
    /// Did not happen and never will: no majority answered in time, or other updates held it up.
    Refused,
    /// Did not happen and never will: the fixed transaction, the authorization or the conditions are outdated,
    /// although the commands may still pass.
    Superseded,
    /// May have happened, or may still happen.
    Unknown,
}

fn is_same_value(actual: Option<&Value>, expected: Option<&Value>) -> bool {
    match (actual, expected) {
        (Some(Value::Object(actual)), Some(Value::Object(expected))) => actual.oid == expected.oid,
        _ => actual == expected,
    }
}

fn is_object(value: Option<&Value>) -> bool {
    matches!(value, Some(Value::Object(_)))
}

impl UpdateRequest {
    /// Returns the transaction that performs the commands on `registers`. `id` must be new.
    pub fn build_transaction(&self, id: TransactionId, registers: &Registers) -> Transaction {
        let build_write =
            |command: &Command| Write { name: command.name.clone(), value: command.new.clone() };
        let writes = self.commands.iter().map(build_write).collect();
        let attached_oids = self.attached_oids.clone();
        Transaction {
            attached_oids,
            actor: self.actor.clone(),
            ..Transaction::new(id, writes, self.removes_descendants, registers)
        }
    }

    /// Returns the commands that fail against `registers`, by index. A failure may be reported to a
    /// client only if `registers` came from a read that covers the names and began after the request.
    ///
    /// No failure depends on another command that fails, so the remaining commands need another check.
    pub fn find_rejections(&self, registers: &Registers) -> Vec<(usize, Rejection)> {
        let rejections = self.find_register_rejections(registers);
        if rejections.is_empty() { self.find_conflicting_creations() } else { rejections }
    }

    /// Like [`Self::find_rejections`], without the conflicts among the commands. It suits a caller that may still
    /// remove commands for other reasons.
    pub fn find_register_rejections(&self, registers: &Registers) -> Vec<(usize, Rejection)> {
        if let Some(guard) = &self.guard
            && !is_same_value(registers.get_value(guard.name.as_str()), guard.expected.as_ref())
        {
            return (0..self.commands.len()).map(|index| (index, Rejection::GuardFailed)).collect();
        }
        let check_value = |(index, command): (usize, &Command)| {
            let actual = registers.get_value(command.name.as_str());
            (!is_same_value(actual, command.expected.as_ref()))
                .then(|| (index, Rejection::Stale { actual: actual.cloned() }))
        };
        let stale: Vec<_> = self.commands.iter().enumerate().filter_map(check_value).collect();
        if !stale.is_empty() {
            return stale;
        }
        let removals = self.commands.iter().filter(|command| !is_object(command.new.as_ref()));
        let removed_names: NameMap<()> = removals.map(|command| (command.name.clone(), ())).collect();
        let check_creation = |(index, command): (usize, &Command)| {
            let (other, _) = registers.iterate_overlapping(&command.name).find(|(name, register)| {
                is_object(register.value.as_ref()) && removed_names.get_key_value(name.as_str()).is_none()
            })?;
            Some((index, Rejection::NameConflict { other: other.clone() }))
        };
        self.iterate_creations().filter_map(check_creation).collect()
    }

    fn iterate_creations(&self) -> impl Iterator<Item = (usize, &Command)> {
        let commands = self.commands.iter().enumerate();
        commands
            .filter(|(_, command)| !is_object(command.expected.as_ref()) && is_object(command.new.as_ref()))
    }

    /// Returns the creations that conflict with an earlier one which is not rejected itself.
    fn find_conflicting_creations(&self) -> Vec<(usize, Rejection)> {
        let (mut created_names, mut rejections) = (NameMap::default(), Vec::new());
        for (index, Command { name, .. }) in self.iterate_creations() {
            let other = created_names.iterate_overlapping(name).next().map(|(other, ())| other.clone());
            match other {
                Some(other) => rejections.push((index, Rejection::NameConflict { other })),
                None => created_names.insert_value(name.clone(), ()),
            }
        }
        rejections
    }
}
