//! Updates without a barrier, the revocations and erasures that must stop them, and the check that they do.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, BufMut, Bytes};
use rand::RngExt;
use refquorum_replication::{Guard, TransactionId, UpdateRequest};
use refquorum_types::{QUORUM_SIZE, RefName};

use crate::checker::{Checker, Input};
use crate::host::Reservation;
use crate::model::ROOT_NAME;
use crate::node::PinOwner;
use crate::objects::{ObjectSet, build_object_set};
use crate::workload::Attachment;
use crate::{NODE_COUNT, OperationId, Simulation};

/// The numbers of revocations and erasures that a node has durably adopted. Revocation `n` revokes token `n - 1`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Invalidations {
    pub revocation_count: u64,
    pub erasure_count: u64,
}

impl Invalidations {
    pub fn merge_counts(&mut self, other: Self) {
        self.revocation_count = self.revocation_count.max(other.revocation_count);
        self.erasure_count = self.erasure_count.max(other.erasure_count);
    }
}

/// The content of [`UpdateRequest::conditions`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Conditions {
    pub operation_id: OperationId,
    pub token: u64,
    pub erasure_count: u64,
    pub prerequisites: ObjectSet,
}

impl Conditions {
    fn encode_bytes(&self) -> Bytes {
        let mut bytes = Vec::new();
        [self.operation_id as u64, self.token, self.erasure_count]
            .into_iter()
            .for_each(|field| bytes.put_u64(field));
        bytes.put_u128(self.prerequisites);
        bytes.into()
    }

    pub fn decode_bytes(mut bytes: &[u8]) -> Self {
        Self {
            operation_id: bytes.get_u64() as usize,
            token: bytes.get_u64(),
            erasure_count: bytes.get_u64(),
            prerequisites: bytes.get_u128(),
        }
    }
}

struct EndorsedUpdate {
    /// The acknowledged event that preceded the update and forbids it.
    invalidation: Option<&'static str>,
    prerequisites: ObjectSet,
    /// The endorsers whose disks had the prerequisites, if there are any.
    pinning_nodes: Option<BTreeSet<usize>>,
}

#[derive(Default)]
pub(crate) struct EndorsementModel {
    issued: Invalidations,
    acknowledged: Invalidations,
    updates: BTreeMap<OperationId, EndorsedUpdate>,
}

impl EndorsementModel {
    pub fn contains_update(&self, id: OperationId) -> bool {
        self.updates.contains_key(&id)
    }

    pub fn record_pin(&mut self, node: usize, id: OperationId, stored_objects: ObjectSet) {
        let update = self.updates.get_mut(&id).filter(|update| update.prerequisites & !stored_objects == 0);
        if let Some(nodes) = update.and_then(|update| update.pinning_nodes.as_mut()) {
            nodes.insert(node);
        }
    }
}

impl Checker {
    /// Checks that `node` may store the objects of update `id`, or a vote for it.
    pub fn check_stored_update(&mut self, node: usize, id: OperationId) {
        let text = match self.endorsements.updates.get(&id) {
            Some(EndorsedUpdate { invalidation: Some(event), .. }) => format!("which began after {event}"),
            Some(EndorsedUpdate { pinning_nodes: Some(nodes), .. }) if nodes.len() < QUORUM_SIZE => {
                format!("whose prerequisites only {nodes:?} have pinned")
            }
            _ => return,
        };
        self.report_violation(format!("endorsement: n{node} stores update {id}, {text}"));
    }
}

impl Simulation {
    /// Returns the token that no revocation has covered yet.
    pub fn get_valid_token(&self) -> u64 {
        self.checker.endorsements.issued.revocation_count
    }

    /// Revokes the valid token on `nodes`, and returns it. That is acknowledged if three of them vote.
    pub fn revoke_token(&mut self, nodes: &[usize]) -> u64 {
        let token = self.get_valid_token();
        self.spread_invalidations(Invalidations { revocation_count: token + 1, erasure_count: 0 }, nodes);
        token
    }

    /// Like [`Self::revoke_token`], for the erasure count.
    pub fn raise_erasure_count(&mut self, nodes: &[usize]) {
        let erasure_count = self.checker.endorsements.issued.erasure_count + 1;
        self.spread_invalidations(Invalidations { revocation_count: 0, erasure_count }, nodes);
    }

    pub(crate) fn spread_all_invalidations(&mut self) {
        self.spread_invalidations(self.checker.endorsements.issued, &Vec::from_iter(0..NODE_COUNT));
    }

    fn spread_invalidations(&mut self, invalidations: Invalidations, nodes: &[usize]) {
        trace!(self, "{nodes:?} adopt {invalidations:?}");
        self.checker.endorsements.issued.merge_counts(invalidations);
        for &node in nodes {
            self.nodes[node].machine.borrow_mut().invalidations.merge_counts(invalidations);
        }
        if self.iterate_voters().filter(|voter| nodes.contains(voter)).count() >= QUORUM_SIZE {
            self.checker.endorsements.acknowledged.merge_counts(invalidations);
        }
    }

    /// Like [`Self::start_update`], but `node` stores the attached objects only after three endorsements.
    pub fn start_endorsed_update(
        &mut self,
        node: usize,
        mut request: UpdateRequest,
        attaches_objects: bool,
        token: u64,
    ) -> OperationId {
        let id = self.checker.start_operation(node, Input::Update(request.clone()), self.now);
        let values =
            build_object_set(request.commands.iter().filter_map(|command| command.new.as_ref()?.get_oid()));
        let closure = self.graph.compute_closure(values);
        let prerequisites =
            self.graph.compute_closure(if attaches_objects { closure & !values } else { closure });
        self.nodes[node].pin_objects(PinOwner::Update(id), prerequisites);
        let erasure_count = self.nodes[node].machine.borrow().invalidations.erasure_count;
        let conditions = Conditions { operation_id: id, token, erasure_count, prerequisites };
        trace!(self, "n{node} starts update {id} with {conditions:?}: {request:?}");
        request.conditions = Some(conditions.encode_bytes());
        request.attachment =
            Attachment { operation_id: id, objects: closure & !prerequisites }.encode_bytes();

        let acknowledged = self.checker.endorsements.acknowledged;
        let is_outdated = |guard: &Guard| guard.expected != self.get_chosen_value(guard.name.as_str());
        let events = [
            (token < acknowledged.revocation_count, "its revocation"),
            (erasure_count < acknowledged.erasure_count, "an erasure"),
            (request.guard.as_ref().is_some_and(is_outdated), "a rename or purge"),
        ];
        let invalidation = events.into_iter().find_map(|(has_occurred, event)| has_occurred.then_some(event));
        self.statistics.invalidated_count += u64::from(invalidation.is_some());
        let pinning_nodes = (prerequisites != 0).then(BTreeSet::new);
        self.checker
            .endorsements
            .updates
            .insert(id, EndorsedUpdate { invalidation, prerequisites, pinning_nodes });
        self.call_replica(node, |replica| replica.start_update(request, id));
        id
    }

    /// Like [`Self::start_push`], with endorsements. The guard expects the root that `node` has.
    pub fn start_endorsed_push(&mut self, node: usize, name: &str, token: u64) -> OperationId {
        let expected =
            self.call_replica(node, |replica| replica.get_registers().get_value(ROOT_NAME).cloned());
        let guard = Some(Guard { name: RefName::from_trusted(ROOT_NAME), expected });
        let request = UpdateRequest { guard, ..self.build_push(&[name]) };
        self.start_endorsed_update(node, request, true, token)
    }

    /// Starts an update, sometimes directly after a revocation or an erasure that some nodes miss.
    pub(crate) fn issue_endorsed_update(
        &mut self,
        node: usize,
        request: UpdateRequest,
        attaches_objects: bool,
    ) {
        let nodes: Vec<usize> = (0..NODE_COUNT).filter(|_| self.random.random_bool(0.55)).collect();
        let token = self.get_valid_token().saturating_sub(self.random.random_bool(0.1).into());
        match self.random.random_range(0..16) {
            0..3 => drop(self.revoke_token(&nodes)),
            3 => self.raise_erasure_count(&nodes),
            4..12 => self.spread_invalidations(self.checker.endorsements.issued, &nodes),
            _ => {}
        }
        self.start_endorsed_update(node, request, attaches_objects, token);
    }

    /// Stores a confirmed attachment, unless the node drops it or an erasure has followed its validation.
    pub(crate) fn handle_store(
        &mut self,
        node: usize,
        id: TransactionId,
        attachment: &[u8],
        reservation: &Reservation,
    ) {
        let is_dropped = self.random.random_bool(self.scenario.fetch_failure_probability / 4.0);
        self.nodes[node].machine.borrow_mut().verified_ids.extend((!is_dropped).then_some(id));
        if !is_dropped
            && self.nodes[node].machine.borrow().invalidations.erasure_count
                <= reservation.conditions.erasure_count
        {
            self.store_attachment(node, attachment);
        }
        self.call_replica(node, |replica| replica.handle_store_end(id, is_dropped));
    }
}
