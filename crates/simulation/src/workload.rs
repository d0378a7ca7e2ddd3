//! The requests of simulated clients.

use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use rand::RngExt;
use rand::seq::IndexedRandom;
use refquorum_replication::{
    Command, Guard, Host, Priority, ReadOptions, Selector, Transaction, TransactionId, UpdateRequest, Value,
};
use refquorum_types::{ObjectId, RefName};

use crate::checker::Input;
use crate::model::{NAMES, ROOT_NAME};
use crate::node::PinOwner;
use crate::objects::{ObjectSet, build_object_set, build_value};
use crate::scenario::Workload;
use crate::{OperationId, Simulation};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Request {
    SingleUpdate,
    AtomicUpdate,
    Settlement,
    NameRead,
    PrefixRead,
    SpeculativeHold,
    ReservedHold,
    RenameRepository,
    DeleteRepository,
}

impl Request {
    /// Each request with its weight in a workload that enables it.
    pub const WEIGHTS: [(Self, u32); 9] = [
        (Self::SingleUpdate, 8),
        (Self::AtomicUpdate, 10),
        (Self::Settlement, 3),
        (Self::NameRead, 6),
        (Self::PrefixRead, 4),
        (Self::SpeculativeHold, 4),
        (Self::ReservedHold, 1),
        (Self::RenameRepository, 1),
        (Self::DeleteRepository, 1),
    ];
}

/// Travels with an Accept. It also tells the checker which operation a transaction belongs to.
pub(crate) struct Attachment {
    pub operation_id: OperationId,
    pub objects: ObjectSet,
}

impl Attachment {
    pub fn encode_bytes(&self) -> Bytes {
        let mut bytes = Vec::new();
        bytes.put_u64(self.operation_id as u64);
        bytes.put_u128(self.objects);
        bytes.into()
    }

    pub fn decode_bytes(mut bytes: &[u8]) -> Option<Self> {
        (!bytes.is_empty())
            .then(|| Self { operation_id: bytes.get_u64() as usize, objects: bytes.get_u128() })
    }
}

fn list_new_oids(request: &UpdateRequest) -> Vec<ObjectId> {
    request.commands.iter().filter_map(|command| command.new.as_ref()?.get_oid()).collect()
}

impl Simulation {
    /// Starts an update at `node`. Its new objects travel with the Accept if `attaches_objects` is set.
    pub fn start_update(
        &mut self,
        node: usize,
        mut request: UpdateRequest,
        attaches_objects: bool,
    ) -> OperationId {
        let id = self.checker.start_operation(node, Input::Update(request.clone()), self.now);
        trace!(self, "n{node} starts update {id}: {request:?}");
        let objects = build_object_set(list_new_oids(&request));
        self.nodes[node].pin_objects(PinOwner::Update(id), self.graph.compute_closure(objects));
        let objects = if attaches_objects { objects } else { 0 };
        request.attachment = Attachment { operation_id: id, objects }.encode_bytes();
        self.call_replica(node, |replica| replica.start_update(request, id));
        id
    }

    /// Starts an atomic update of `names` from their latest chosen values to new objects.
    pub fn start_push(&mut self, node: usize, names: &[&str]) -> OperationId {
        let request = self.build_push(names);
        self.start_update(node, request, true)
    }

    pub fn build_push(&mut self, names: &[&str]) -> UpdateRequest {
        let build_command = |name: &&str| {
            let expected = self.get_chosen_value(name);
            let new = Some(self.create_value(expected.as_ref()));
            Command { name: RefName::from_trusted(name), expected, new }
        };
        let commands = names.iter().map(build_command).collect();
        let request = UpdateRequest { commands, ..UpdateRequest::default() };
        UpdateRequest { attached_oids: list_new_oids(&request), ..request }
    }

    /// Starts an exclusive write of the register that holds the repository's name.
    pub fn start_rename(&mut self, node: usize, removes_descendants: bool) -> OperationId {
        let new = Some(Value::Data(self.checker.operations.len().to_string().into()));
        let command = Command {
            name: RefName::from_trusted(ROOT_NAME),
            expected: self.get_chosen_value(ROOT_NAME),
            new,
        };
        let request = UpdateRequest {
            commands: vec![command],
            is_exclusive: true,
            removes_descendants,
            ..UpdateRequest::default()
        };
        self.start_update(node, request, false)
    }

    pub fn start_read(&mut self, node: usize, selector: Selector, waits_while_lagging: bool) -> OperationId {
        let id = self.checker.start_operation(node, Input::Read(selector.clone()), self.now);
        trace!(self, "n{node} starts read {id}: {selector:?}");
        let selectors = std::iter::once(selector).collect();
        let read_variant = self.scenario.varies_reads.then_some(id % 4);
        self.call_replica(node, |replica| {
            let options = ReadOptions { waits_while_lagging, is_deferrable: read_variant == Some(0) };
            replica.start_reads([(selectors, options, id)]);
            if read_variant == Some(1) {
                replica.expedite_barrier();
            }
        });
        id
    }

    /// Builds the transaction of `request` from the registers of `node`, as a replica does before it claims one.
    pub fn fix_transaction(&mut self, node: usize, request: &mut UpdateRequest) -> Arc<Transaction> {
        let transaction = self.call_replica(node, |replica| {
            let host = replica.get_host_mut();
            let counter = host.allocate_sequence().counter;
            let id = TransactionId { proposer: host.get_ballot_clock().get_proposer(), counter };
            request.build_transaction(id, replica.get_registers())
        });
        request.fixed_transaction.insert(Arc::new(transaction)).clone()
    }

    pub fn start_settlement(&mut self, node: usize, transaction: Arc<Transaction>) -> OperationId {
        let id = self.checker.start_operation(node, Input::Settlement(transaction.id), self.now);
        trace!(self, "n{node} starts settlement {id}: {transaction:?}");
        self.call_replica(node, |replica| replica.start_settlement(transaction, id));
        id
    }

    pub fn hold_ballot(&mut self, node: usize, name: &str, priority: Priority) {
        trace!(self, "n{node} holds a ballot for {name} with {priority:?}");
        self.call_replica(node, |replica| replica.hold_ballot(RefName::from_trusted(name), priority));
    }

    /// Returns the value of `name` in the reference model.
    pub fn get_chosen_value(&self, name: &str) -> Option<Value> {
        self.checker.model.get_latest(name).value.clone()
    }

    /// Returns a new object that links to `parent`, or an existing one if no more can be created.
    pub fn create_value(&mut self, parent: Option<&Value>) -> Value {
        let index = self.graph.create_object(build_object_set(parent.and_then(Value::get_oid)));
        let next_index = || {
            let parent_oid = parent.and_then(Value::get_oid);
            let parent_index = parent_oid.map_or(0, |oid| usize::from(oid.as_slice()[0]));
            (parent_index + self.random.random_range(1..8)) % self.graph.count_objects()
        };
        build_value(index.unwrap_or_else(next_index))
    }

    pub(crate) fn issue_request(&mut self, node: usize, request: Request, workload: &Workload) {
        let any_name = NAMES[self.random.random_range(0..NAMES.len())];
        let written_name = workload.names[self.random.random_range(0..workload.names.len())];
        let name = if self.random.random_bool(0.3) { any_name } else { written_name };
        let waits_while_lagging = self.random.random();
        match request {
            Request::SingleUpdate => self.issue_update(node, &[written_name], workload),
            Request::AtomicUpdate => {
                let name_count = self.random.random_range(2..=3);
                let names: Vec<&str> = workload.names.sample(&mut self.random, name_count).copied().collect();
                self.issue_update(node, &names, workload);
            }
            Request::Settlement => {
                let index = self.random.random_range(0..3);
                let transaction = self.checker.iterate_fixed_transactions().nth(index).cloned();
                transaction.into_iter().for_each(|transaction| _ = self.start_settlement(node, transaction));
            }
            Request::NameRead => {
                self.start_read(node, Selector::Name(RefName::from_trusted(name)), waits_while_lagging);
            }
            Request::PrefixRead => {
                let prefix = &name[..self.random.random_range(0..=name.len())];
                let selector = match prefix.len() % 2 {
                    0 => Selector::Prefix(prefix.into()),
                    _ => Selector::Range((prefix.into()..format!("{name}0")).into()),
                };
                self.start_read(node, selector, waits_while_lagging);
            }
            Request::SpeculativeHold => self.hold_ballot(node, name, Priority::Speculative),
            Request::ReservedHold => self.hold_ballot(node, name, Priority::Reserved),
            Request::RenameRepository => drop(self.start_rename(node, false)),
            Request::DeleteRepository => drop(self.start_rename(node, true)),
        }
    }

    fn issue_update(&mut self, node: usize, names: &[&str], workload: &Workload) {
        // Clients expect the latest chosen values, or the values that the node has, which may be stale.
        let is_current = self.random.random();
        let local_registers = self.call_replica(node, |replica| replica.get_registers().clone());
        let get_expected = |simulation: &Self, name: &str| match is_current {
            true => simulation.get_chosen_value(name),
            false => local_registers.get_value(name).cloned(),
        };
        let mut commands = Vec::new();
        for name in names {
            let expected = get_expected(self, name);
            let object_count = self.graph.count_objects();
            let new = if self.random.random_bool(workload.deletion_probability) {
                None
            } else if object_count > 0 && self.random.random_bool(0.15) {
                Some(build_value(self.random.random_range(0..object_count)))
            } else {
                let is_forced = self.random.random_bool(0.4);
                Some(self.create_value(expected.as_ref().filter(|_| !is_forced)))
            };
            commands.push(Command { name: RefName::from_trusted(name), expected, new });
        }
        let guard = Guard { name: RefName::from_trusted(ROOT_NAME), expected: get_expected(self, ROOT_NAME) };
        let mut request = UpdateRequest { commands, guard: Some(guard), ..UpdateRequest::default() };
        let is_fixed = self.random.random_bool(0.4);
        let attaches_objects = self.random.random_bool(workload.attachment_probability);
        if attaches_objects {
            request.attached_oids = list_new_oids(&request);
        }
        if is_fixed {
            self.fix_transaction(node, &mut request);
        }
        if self.scenario.uses_endorsements && self.random.random_bool(0.8) {
            return self.issue_endorsed_update(node, request, attaches_objects);
        }
        self.start_update(node, request, attaches_objects);
    }
}
