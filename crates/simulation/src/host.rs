//! The [`Host`] of a simulated node. It queues the replica's effects for the event loop.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use refquorum_replication::{
    BallotClock, FetchRequest, Host, Message, ReadError, Record, Registers, Sequence, Timestamp, Transaction,
    TransactionId, Unconfirmed, UpdateOutcome, Value,
};
use refquorum_types::{Epoch, Group, LogPosition, NodeId, ObjectId, RefName};

use crate::disk::{Disk, Entry};
use crate::endorsements::{Conditions, Invalidations};
use crate::full_disks::FreeSpace;
use crate::objects::{ObjectSet, build_object_set};
use crate::{Envelope, NODE_COUNT, OperationId, Random};

/// Low enough that some schedules reach it.
const MAX_RESERVATION_COUNT: usize = 12;

#[derive(Debug)]
pub(crate) struct Reservation {
    pub conditions: Conditions,
    pinned_objects: Rc<Cell<ObjectSet>>,
}

pub(crate) enum Effect {
    Send(Envelope),
    Append {
        have_registers_changed: bool,
    },
    /// The replica has voted without the new or the replaced values of a transaction.
    VoteWithoutObjects,
    /// The replica has voted for attached objects, and has neither received their attachment nor verified them.
    VoteWithoutVerification,
    Sync(LogPosition),
    Fetch(FetchRequest),
    Verify(TransactionId),
    PinPrerequisites(OperationId),
    Store(TransactionId, Bytes, Reservation),
    CompleteRead(OperationId, Result<Registers, ReadError>),
    CompleteUpdate(OperationId, UpdateOutcome),
}

/// The state that a replica's host shares with the event loop.
pub(crate) struct Machine {
    pub node_id: NodeId,
    pub local_time: Timestamp,
    pub random: Random,
    pub disk: Disk,
    pub sequence: Sequence,
    pub round_trips: [Option<Duration>; NODE_COUNT],
    /// The peers to which a large message is in transit.
    pub has_large_message: [bool; NODE_COUNT],
    /// Set during a collection: the objects that were pinned, stored or touched since it began.
    pub touched_objects: Option<ObjectSet>,
    /// The transactions whose attachment the node has received, or whose objects it has verified.
    pub verified_ids: BTreeSet<TransactionId>,
    /// The transactions that have needed endorsements, so that even their coordinator had not stored the attachment.
    pub unconfirmed_ids: BTreeSet<TransactionId>,
    pub effects: Vec<Effect>,
    pub free_space: FreeSpace,
    /// The epoch that began with the last reboot on an intact disk.
    pub reboot_epoch: Option<Epoch>,
    pub invalidations: Invalidations,
    /// The pinned objects of each [`Reservation`].
    pub reservations: Vec<Weak<Cell<ObjectSet>>>,
}

impl Machine {
    pub fn find_voting_seat(&self) -> Option<usize> {
        self.disk.durable.find_voting_seat(self.node_id)
    }

    /// Stores the absent ones of `objects`, whose links the caller has found present.
    pub fn store_objects(&mut self, objects: ObjectSet) {
        self.record_touch(objects);
        if objects & !self.disk.current.objects != 0 {
            self.disk.append_entry(Entry::StoreObjects(objects));
        }
    }

    fn record_touch(&mut self, objects: ObjectSet) {
        if let Some(touched_objects) = &mut self.touched_objects {
            *touched_objects |= objects;
        }
    }
}

pub(crate) struct SimulatedHost {
    pub machine: Rc<RefCell<Machine>>,
    pub ballot_clock: Rc<BallotClock>,
}

impl SimulatedHost {
    fn queue_effect(&self, effect: Effect) {
        self.machine.borrow_mut().effects.push(effect);
    }
}

impl Host for SimulatedHost {
    type ReadToken = OperationId;
    type UpdateToken = OperationId;
    type Reservation = Reservation;

    fn get_time(&self) -> Timestamp {
        self.machine.borrow().local_time
    }

    fn generate_random(&mut self) -> u64 {
        self.machine.borrow_mut().random.random()
    }

    fn get_node_id(&self) -> NodeId {
        self.machine.borrow().node_id
    }

    fn get_group(&mut self) -> Option<Group> {
        let machine = self.machine.borrow();
        machine.find_voting_seat().map(|_| machine.disk.durable.group)
    }

    fn get_round_trip(&self, peer: NodeId) -> Option<Duration> {
        self.machine.borrow().round_trips[peer.0 as usize]
    }

    fn get_ballot_clock(&self) -> &BallotClock {
        &self.ballot_clock
    }

    fn allocate_sequence(&mut self) -> Sequence {
        let sequence = &mut self.machine.borrow_mut().sequence;
        sequence.counter += 1;
        *sequence
    }

    fn send_message(&mut self, peers: &[NodeId], epoch: Epoch, message: Message, attachment: Bytes) {
        let sender = self.get_node_id().0 as usize;
        for peer in peers {
            let (message, attachment) = (message.clone(), attachment.clone());
            let envelope = Envelope { sender, receiver: peer.0 as usize, epoch, message, attachment };
            self.queue_effect(Effect::Send(envelope));
        }
    }

    fn reserve_memory(&mut self, message: &Unconfirmed) -> Option<Reservation> {
        self.machine.borrow_mut().unconfirmed_ids.insert(message.submission.get_transaction().id);
        let reservations = &mut self.machine.borrow_mut().reservations;
        reservations.retain(|reservation| reservation.strong_count() > 0);
        (reservations.len() < MAX_RESERVATION_COUNT).then(|| {
            let pinned_objects = Rc::default();
            reservations.push(Rc::downgrade(&pinned_objects));
            Reservation { conditions: Conditions::decode_bytes(&message.conditions), pinned_objects }
        })
    }

    fn check_conditions(&mut self, reservation: &mut Reservation) -> bool {
        let Conditions { operation_id, token, erasure_count, prerequisites } = reservation.conditions;
        let mut machine = self.machine.borrow_mut();
        let are_satisfied = machine.invalidations.revocation_count <= token
            && machine.invalidations.erasure_count <= erasure_count
            && prerequisites & !machine.disk.current.objects == 0;
        if are_satisfied {
            machine.record_touch(prerequisites);
            reservation.pinned_objects.set(prerequisites);
            machine.effects.push(Effect::PinPrerequisites(operation_id));
        }
        are_satisfied
    }

    fn store_attachment(&mut self, id: TransactionId, attachment: Bytes, reservation: Reservation) {
        self.queue_effect(Effect::Store(id, attachment, reservation));
    }

    fn is_sending_large_message(&self, peer: NodeId) -> bool {
        self.machine.borrow().has_large_message[peer.0 as usize]
    }

    fn append_records(&mut self, records: Vec<Record>, digest: Option<u128>) -> LogPosition {
        self.queue_effect(Effect::Append { have_registers_changed: digest.is_some() });
        let mut machine = self.machine.borrow_mut();
        let is_import = machine.find_voting_seat().is_none();
        let (mut required_objects, mut changed_names) = (0, Vec::new());
        for record in records.iter().filter(|_| !is_import) {
            match record {
                Record::Register { name, .. } => changed_names.push(name),
                Record::Vote { vote: Some(vote), .. } => {
                    let names = vote.transaction.iterate_names().filter(|name| !changed_names.contains(name));
                    let old_oids =
                        names.filter_map(|name| machine.disk.current.registers.get(name)?.register.get_oid());
                    required_objects |= build_object_set(old_oids.chain(vote.transaction.collect_oids()));
                    let id = vote.transaction.id;
                    if !vote.transaction.attached_oids.is_empty()
                        && (id.proposer != self.ballot_clock.get_proposer()
                            || machine.unconfirmed_ids.contains(&id))
                        && !machine.verified_ids.contains(&id)
                    {
                        machine.effects.push(Effect::VoteWithoutVerification);
                    }
                }
                _ => {}
            }
        }
        if required_objects & !machine.disk.current.objects != 0 {
            machine.effects.push(Effect::VoteWithoutObjects);
        }
        machine.disk.append_entry(Entry::Records { records, digest, is_import })
    }

    fn append_ballot_ceiling(&self, round: u64) -> LogPosition {
        self.machine.borrow_mut().disk.append_entry(Entry::BallotCeiling(round))
    }

    fn get_durable_position(&self) -> LogPosition {
        self.machine.borrow().disk.durable.position
    }

    fn request_sync(&mut self, position: LogPosition) {
        self.queue_effect(Effect::Sync(position));
    }

    fn touch_objects(&mut self, oids: &[ObjectId]) -> bool {
        let mut machine = self.machine.borrow_mut();
        let objects = build_object_set(oids.iter().copied());
        let are_present = objects & !machine.disk.current.objects == 0;
        let present_objects = objects & machine.disk.current.objects;
        machine.record_touch(present_objects);
        are_present
    }

    fn has_space<'a>(
        &self,
        _writes: impl Iterator<Item = (&'a RefName, Option<&'a Value>)>,
        is_urgent: bool,
    ) -> bool {
        self.machine.borrow().free_space
            >= if is_urgent { FreeSpace::UrgentRegisters } else { FreeSpace::Registers }
    }

    fn record_absent_objects(&mut self) {
        self.machine.borrow_mut().disk.append_entry(Entry::MayLackObjects(true));
    }

    fn may_lack_objects(&self) -> bool {
        self.machine.borrow().disk.current.may_lack_objects
    }

    fn fetch_objects(&mut self, request: FetchRequest) {
        self.queue_effect(Effect::Fetch(request));
    }

    fn verify_objects(&mut self, transaction: Arc<Transaction>) {
        self.queue_effect(Effect::Verify(transaction.id));
    }

    fn complete_read(&mut self, token: OperationId, result: Result<Registers, ReadError>) {
        self.queue_effect(Effect::CompleteRead(token, result));
    }

    fn complete_update(&mut self, token: OperationId, outcome: UpdateOutcome) {
        self.queue_effect(Effect::CompleteUpdate(token, outcome));
    }
}
