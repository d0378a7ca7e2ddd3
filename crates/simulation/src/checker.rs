//! The safety checks. Each compares an answer or a replica's state with the reference model.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use refquorum_replication::{
    Ballot, ReadError, Registers, Rejection, Selector, Transaction, TransactionId, UpdateOutcome,
    UpdateRequest, Value, Vote,
};
use refquorum_types::{QUORUM_SIZE, SEAT_COUNT};

use crate::disk::Image;
use crate::endorsements::EndorsementModel;
use crate::model::{
    ByName, Model, NAMES, are_overlapping, find_name_conflict, get_name_index, is_affected, is_in_directory,
};
use crate::objects::{ObjectGraph, build_object_set};

/// A violated property. The text begins with the name of the property.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation(pub String);

impl Violation {
    pub fn is_liveness(&self) -> bool {
        self.0.starts_with("liveness")
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for Violation {}

pub type OperationId = usize;

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "most operations are updates")]
pub(crate) enum Input {
    Read(Selector),
    Update(UpdateRequest),
    Settlement(TransactionId),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Read(Result<(), ReadError>),
    Update(UpdateOutcome),
    /// The node crashed before it answered.
    Aborted,
}

#[derive(Clone, Debug)]
pub struct Operation {
    pub outcome: Option<Outcome>,
    /// The virtual time from the start to the outcome.
    pub latency: Duration,
    pub(crate) node: usize,
    input: Input,
    started_at: Duration,
    /// The index of each name's latest revision when the operation started.
    start_indexes: ByName<usize>,
    has_taken_effect: bool,
}

#[derive(Default)]
pub(crate) struct Checker {
    pub model: Model,
    pub endorsements: EndorsementModel,
    /// Set by a script that rewrites disks. Only the closure of the objects is then checked.
    pub is_model_void: bool,
    pub operations: Vec<Operation>,
    operations_by_transaction: BTreeMap<TransactionId, OperationId>,
    voters: BTreeMap<(TransactionId, Ballot), BTreeSet<usize>>,
    chosen_ids: BTreeSet<TransactionId>,
    /// A settlement has reported that these never commit.
    superseded_ids: BTreeSet<TransactionId>,
    first_violation: Option<Violation>,
}

impl Checker {
    pub fn get_result(&self) -> Result<(), Violation> {
        self.first_violation.clone().map_or(Ok(()), Err)
    }

    pub fn report_violation(&mut self, text: String) {
        if !self.is_model_void || text.starts_with("closure") {
            self.first_violation.get_or_insert(Violation(text));
        }
    }

    pub fn start_operation(&mut self, node: usize, input: Input, now: Duration) -> OperationId {
        self.operations.push(Operation {
            outcome: None,
            latency: Duration::ZERO,
            node,
            input,
            started_at: now,
            start_indexes: self.model.get_revision_indexes(),
            has_taken_effect: false,
        });
        self.operations.len() - 1
    }

    pub fn abort_operations(&mut self, node: usize) {
        for operation in self.operations.iter_mut().filter(|operation| operation.node == node) {
            operation.outcome.get_or_insert(Outcome::Aborted);
        }
    }

    /// Returns the fixed transactions of all updates, latest first.
    pub fn iterate_fixed_transactions(&self) -> impl Iterator<Item = &Arc<Transaction>> {
        self.operations.iter().rev().filter_map(|operation| match &operation.input {
            Input::Update(request) => request.fixed_transaction.as_ref(),
            _ => None,
        })
    }

    pub fn bind_transaction(&mut self, transaction: TransactionId, id: OperationId) {
        self.operations_by_transaction.insert(transaction, id);
    }

    /// Counts a durable vote, and returns whether it makes its transaction chosen for the first time.
    pub fn count_vote(&mut self, node: usize, vote: &Vote) -> bool {
        if let Some(&id) = self.operations_by_transaction.get(&vote.transaction.id) {
            self.check_stored_update(node, id);
        }
        let voters = self.voters.entry((vote.transaction.id, vote.ballot)).or_default();
        voters.insert(node);
        let is_chosen = voters.len() >= QUORUM_SIZE && self.chosen_ids.insert(vote.transaction.id);
        if is_chosen {
            let effect_result = self.record_effect(&vote.transaction);
            if let Err(text) = self.model.apply_transaction(&vote.transaction).and(effect_result) {
                self.report_violation(text);
            }
        }
        is_chosen
    }

    /// Checks that a transaction which is about to enter the model is what a client asked for.
    fn record_effect(&mut self, transaction: &Transaction) -> Result<(), String> {
        if self.superseded_ids.contains(&transaction.id) {
            return Err(format!("outcome: {transaction:?} takes effect after it was settled as superseded"));
        }
        let has_value = |name: &str, value: &Option<Value>| self.model.get_latest(name).value == *value;
        let mut writes = transaction.writes.iter();
        let Some(&id) = self.operations_by_transaction.get(&transaction.id) else {
            let is_no_op = writes.all(|write| has_value(write.name.as_str(), &write.value));
            return (is_no_op && !transaction.removes_descendants)
                .then_some(())
                .ok_or_else(|| format!("validity: no client asked for {transaction:?}"));
        };
        let operation = &mut self.operations[id];
        let Input::Update(request) = &operation.input else { unreachable!("a read has no transaction") };
        let commands = request.commands.iter();
        if std::mem::replace(&mut operation.has_taken_effect, true) {
            Err(format!("outcome: update {id} takes effect twice"))
        } else if !matches!(
            operation.outcome,
            None | Some(Outcome::Aborted | Outcome::Update(UpdateOutcome::Unknown))
        ) {
            Err(format!("outcome: update {id} takes effect after {:?}", operation.outcome))
        } else if transaction.removes_descendants != request.removes_descendants
            || !writes
                .map(|write| (&write.name, &write.value))
                .eq(commands.clone().map(|command| (&command.name, &command.new)))
        {
            Err(format!("validity: {transaction:?} differs from update {id}"))
        } else if !commands.clone().all(|command| has_value(command.name.as_str(), &command.expected))
            || !request.guard.iter().all(|guard| has_value(guard.name.as_str(), &guard.expected))
        {
            Err(format!("compare-and-swap: update {id} takes effect although an expected value differs"))
        } else {
            Ok(())
        }
    }

    fn end_operation(&mut self, id: OperationId, outcome: Outcome, now: Duration) {
        let operation = &mut self.operations[id];
        operation.latency = now - operation.started_at;
        if operation.outcome.replace(outcome).is_some() {
            self.report_violation(format!("outcome: operation {id} ends twice"));
        }
    }

    pub fn complete_update(&mut self, id: OperationId, outcome: UpdateOutcome, now: Duration) {
        let operation = &self.operations[id];
        let mut has_taken_effect = operation.has_taken_effect;
        if let Input::Settlement(transaction) = operation.input {
            has_taken_effect = self.chosen_ids.contains(&transaction);
            self.superseded_ids.extend((outcome == UpdateOutcome::Superseded).then_some(transaction));
        }
        let is_justified = |(index, rejection): &(usize, Rejection)| {
            self.is_rejection_justified(operation, *index, rejection)
        };
        if outcome != UpdateOutcome::Unknown && has_taken_effect != (outcome == UpdateOutcome::Committed) {
            self.report_violation(format!(
                "outcome: update {id} ends with {outcome:?}, but has_taken_effect={has_taken_effect}"
            ));
        } else if let UpdateOutcome::Rejected(rejections) = &outcome
            && (rejections.is_empty() || !rejections.iter().all(is_justified))
        {
            self.report_violation(format!("linearizability: no state during update {id} gives {outcome:?}"));
        }
        self.end_operation(id, Outcome::Update(outcome), now);
    }

    /// Returns whether the model had a value that causes `rejection` at some time during the operation.
    fn is_rejection_justified(&self, operation: &Operation, index: usize, rejection: &Rejection) -> bool {
        let Input::Update(request) = &operation.input else { return false };
        let iterate_values = |name: &str| {
            let name_index = get_name_index(name);
            let revisions = &self.model.histories[name_index][operation.start_indexes[name_index]..];
            revisions.iter().map(|revision| &revision.value)
        };
        let is_ref = |value: &Option<Value>| matches!(value, Some(Value::Object(_)));
        let command = &request.commands[index];
        match rejection {
            Rejection::Stale { actual } => {
                *actual != command.expected
                    && iterate_values(command.name.as_str()).any(|value| value == actual)
            }
            Rejection::SizeLimit { max_size } => *max_size < 1024,
            Rejection::GuardFailed => request
                .guard
                .iter()
                .any(|guard| iterate_values(guard.name.as_str()).any(|value| *value != guard.expected)),
            Rejection::NameConflict { other } => {
                let is_other_ref = match request.commands.iter().find(|command| command.name == *other) {
                    Some(other_command) => is_ref(&other_command.new),
                    None => iterate_values(other.as_str()).any(is_ref),
                };
                is_other_ref
                    && is_ref(&command.new)
                    && *other != command.name
                    && are_overlapping(other.as_str(), command.name.as_str())
            }
        }
    }

    pub fn complete_read(&mut self, id: OperationId, result: Result<Registers, ReadError>, now: Duration) {
        let Operation { node, input, start_indexes, .. } = self.operations[id].clone();
        if let (Ok(registers), Input::Read(selector)) = (&result, input) {
            self.check_snapshot(node, registers);
            for (name_index, name) in NAMES.into_iter().enumerate() {
                let is_selected = match &selector {
                    Selector::Name(selected) => are_overlapping(name, selected.as_str()),
                    Selector::Range(range) => {
                        range.contains(&name.to_owned()) || range.start.starts_with(&format!("{name}/"))
                    }
                    Selector::Prefix(prefix) => {
                        name.starts_with(&**prefix) || prefix.starts_with(&format!("{name}/"))
                    }
                };
                let expected = self.model.histories[name_index][start_indexes[name_index]].version;
                let actual = registers.get_version(name);
                if is_selected && actual < expected {
                    self.report_violation(format!(
                        "linearizability: read {id} returns {name} at {actual}, but {expected} was chosen before"
                    ));
                }
            }
        }
        self.end_operation(id, Outcome::Read(result.map(drop)), now);
    }

    /// Checks that a snapshot holds only chosen revisions, and each transaction entirely or not at all.
    pub fn check_snapshot(&mut self, node: usize, registers: &Registers) {
        if let Err(text) = self.compare_snapshot(registers) {
            self.report_violation(format!("{text} on n{node}"));
        }
    }

    fn compare_snapshot(&self, registers: &Registers) -> Result<(), String> {
        let versions = NAMES.map(|name| registers.get_version(name));
        let values = NAMES.map(|name| registers.get_value(name));
        for (index, name) in NAMES.into_iter().enumerate() {
            let (version, value) = (versions[index], values[index]);
            let writer = registers.get_register(name).map(|register| register.transaction);
            let revision = self.model.histories[index].iter().rfind(|revision| revision.version == version);
            let Some(revision) = revision.filter(|revision| {
                revision.value.as_ref() == value && (writer.is_none() || writer == revision.writer)
            }) else {
                return Err(format!("agreement: {name} at {version} has {value:?}, which was not chosen"));
            };
            let Some(transaction) = &revision.transaction else { continue };
            let mut others = NAMES.into_iter().zip(versions);
            if let Some((other, _)) = others
                .find(|(other, other_version)| *other_version < version && is_affected(other, transaction))
            {
                return Err(format!("atomic visibility: {name} has {transaction:?}, but {other} does not"));
            }
        }
        find_name_conflict(values)
            .map_or(Ok(()), |names| Err(format!("directory/file rule: {names:?} exist")))
    }

    /// Checks that the store is closed under links and holds the objects of every register and vote.
    pub fn check_objects(&mut self, node: usize, image: &Image, graph: &ObjectGraph) {
        let vote_objects =
            build_object_set(image.votes.values().flat_map(|vote| vote.transaction.collect_oids()));
        let voted_names = image.votes.values().flat_map(|vote| vote.transaction.iterate_names());
        let replaced_objects =
            build_object_set(voted_names.filter_map(|name| image.registers.get(name)?.register.get_oid()));
        let register_objects = if image.may_lack_objects { 0 } else { image.collect_register_objects() };
        let roots = image.objects | vote_objects | replaced_objects | register_objects;
        let absent_objects = graph.compute_closure(roots) & !image.objects;
        if absent_objects != 0 {
            self.report_violation(format!("closure: n{node} lacks the objects {absent_objects:#b}"));
        }
    }

    /// Checks that fewer than a majority of the voters' durable `images` lack a name's latest revision.
    pub fn check_durability(&mut self, images: &[&Image]) {
        for name in NAMES {
            let Some(transaction) = self.model.get_latest(name).transaction.clone() else { continue };
            let has_revision = |image: &Image| {
                image.votes.contains_key(&transaction.id)
                    || image.registers.iter().any(|(directory, stored)| {
                        is_in_directory(name, directory.as_str())
                            && stored.register.version >= transaction.version
                    })
            };
            let lacking_count = images.iter().filter(|image| !has_revision(image)).count();
            if lacking_count > SEAT_COUNT - QUORUM_SIZE {
                self.report_violation(format!("durability: {lacking_count} voters lack {transaction:?}"));
            }
            let object =
                build_object_set(self.model.get_latest(name).value.as_ref().and_then(Value::get_oid));
            if images.iter().filter(|image| object & !image.objects != 0).count() > SEAT_COUNT - QUORUM_SIZE {
                self.report_violation(format!("durability: a majority lacks the object of {name}"));
            }
        }
    }
}
