//! Message delivery, and the heartbeats that spread epochs, rounds and digests.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use refquorum_replication::{Message, Sequence, Vote};
use refquorum_types::{Epoch, NodeId, RefName};

use crate::simulation::Event;
use crate::workload::Attachment;
use crate::{NODE_COUNT, Simulation};

/// The number of values of [`get_message_kind`].
pub(crate) const MESSAGE_KIND_COUNT: usize = 13;

#[derive(Clone, Debug)]
pub struct Envelope {
    pub sender: usize,
    pub receiver: usize,
    pub epoch: Epoch,
    pub message: Message,
    pub attachment: Bytes,
}

/// The decision of a script's message filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Deliver,
    Drop,
    /// Keeps the message until the filter is replaced.
    Hold,
}

type MessageFilter = Box<dyn FnMut(&Envelope) -> Delivery>;

#[derive(Default)]
pub(crate) struct Network {
    /// Indexed by sender, then receiver.
    pub blocked_links: [[bool; NODE_COUNT]; NODE_COUNT],
    last_delivery_times: [[Duration; NODE_COUNT]; NODE_COUNT],
    filter: Option<MessageFilter>,
    held_envelopes: Vec<Envelope>,
}

/// The versions that a peer had durably when the node had allocated `sequence`.
pub(crate) struct MergeMark {
    sequence: Sequence,
    /// The latest epoch at that time. In a later one the peer may have lost its disk.
    epoch: Epoch,
    versions: Vec<(RefName, u64)>,
}

/// Messages of one kind share a loss probability.
fn get_message_kind(message: &Message) -> usize {
    match message {
        Message::Prepare { .. } => 0,
        Message::Promise(_) => 1,
        Message::Accept { .. } | Message::Unconfirmed(_) => 2,
        Message::Accepted { .. } => 3,
        Message::Refusal { .. } | Message::Objection { .. } => 4,
        Message::Commit { .. } => 5,
        Message::Barrier(_) => 6,
        Message::BarrierReply(_) | Message::Loading => 7,
        Message::Release { .. } | Message::Confirmation { .. } => 8,
        Message::Delegate { .. } => 9,
        Message::OutcomeQuery { .. } => 10,
        Message::Outcome { .. } => 11,
        Message::Diverged(_) | Message::Endorsements(_) => 12,
    }
}

impl Simulation {
    /// Replaces the message filter, and passes the held messages through the new one.
    pub fn set_message_filter(&mut self, filter: impl FnMut(&Envelope) -> Delivery + 'static) {
        self.network.filter = Some(Box::new(filter));
        for envelope in std::mem::take(&mut self.network.held_envelopes) {
            self.send_envelope(envelope);
        }
    }

    pub(crate) fn send_envelope(&mut self, envelope: Envelope) {
        let Envelope { sender, receiver, .. } = envelope;
        let transaction = match &envelope.message {
            Message::Accept { vote: Vote { transaction, .. }, .. }
            | Message::Delegate { transaction, .. } => Some(transaction),
            Message::Unconfirmed(message) => Some(message.submission.get_transaction()),
            _ => None,
        };
        if let Some(transaction) = transaction
            && let Some(attachment) = Attachment::decode_bytes(&envelope.attachment)
        {
            self.checker.bind_transaction(transaction.id, attachment.operation_id);
        }
        match self.network.filter.as_mut().map_or(Delivery::Deliver, |filter| filter(&envelope)) {
            Delivery::Deliver => {}
            Delivery::Drop => return,
            Delivery::Hold => return self.network.held_envelopes.push(envelope),
        }
        let loss_probability = self.scenario.loss_probabilities[get_message_kind(&envelope.message)];
        if self.network.blocked_links[sender][receiver] || self.random.random_bool(loss_probability) {
            return;
        }
        if self.random.random_bool(self.scenario.duplication_probability) {
            let delay = self.sample_duration(self.scenario.max_long_delay);
            self.schedule_event(delay, receiver, Event::Message(Box::new(envelope.clone())));
        }
        let mut delay = self.sample_delay(self.scenario.latencies[sender][receiver]);
        if self.scenario.preserves_order {
            let delivery_time = &mut self.network.last_delivery_times[sender][receiver];
            delay = delay.max(delivery_time.saturating_sub(self.now));
            *delivery_time = self.now + delay;
        }
        self.schedule_event(delay, receiver, Event::Message(Box::new(envelope)));
    }

    pub(crate) fn deliver_envelope(&mut self, envelope: Envelope) {
        let Envelope { sender, receiver, epoch, message, attachment } = envelope;
        if let Message::Accept { vote: Vote { transaction, .. }, .. } | Message::Delegate { transaction, .. } =
            &message
            && !attachment.is_empty()
        {
            self.nodes[receiver].machine.borrow_mut().verified_ids.insert(transaction.id);
        }
        if !matches!(message, Message::Unconfirmed(_)) {
            self.store_attachment(receiver, &attachment);
        }
        self.call_replica(receiver, |replica| replica.handle_message(NodeId(sender as u64), epoch, message));
    }

    pub(crate) fn store_attachment(&mut self, node: usize, attachment: &[u8]) {
        if let Some(Attachment { operation_id, objects }) = Attachment::decode_bytes(attachment) {
            self.checker.check_stored_update(node, operation_id);
            let mut machine = self.nodes[node].machine.borrow_mut();
            let prerequisites = self.graph.compute_closure(objects) & !objects;
            if prerequisites & !machine.disk.current.objects == 0 {
                machine.store_objects(objects);
            }
        }
    }

    /// Returns whether a request from `node` to `peer` gets a response.
    pub(crate) fn is_reachable(&self, node: usize, peer: usize) -> bool {
        let blocked_links = &self.network.blocked_links;
        self.nodes[peer].is_running() && !blocked_links[node][peer] && !blocked_links[peer][node]
    }

    pub(crate) fn measure_round_trips(&mut self, node: usize) {
        for peer in 0..NODE_COUNT {
            let is_wrong = self.random.random_bool(self.scenario.detection_error_probability);
            let round_trip = self.scenario.latencies[node][peer] + self.scenario.latencies[peer][node];
            self.nodes[node].machine.borrow_mut().round_trips[peer] =
                (self.is_reachable(node, peer) != is_wrong).then_some(round_trip);
            self.nodes[node].machine.borrow_mut().has_large_message[peer] =
                self.scenario.long_delay_probability > 0.0
                    && self.random.random_bool(self.scenario.long_delay_probability / 2.0);
        }
    }

    fn set_merge_mark(&mut self, node: usize, peer: usize) {
        let sequence = self.nodes[node].machine.borrow().sequence;
        let machine = self.nodes[peer].machine.borrow();
        let registers = machine.disk.durable.registers.iter();
        let versions = registers.map(|(name, stored)| (name.clone(), stored.register.version)).collect();
        drop(machine);
        let mark = MergeMark { sequence, epoch: self.group.epoch, versions };
        self.nodes[node].get_process_mut().merge_marks[peer] = Some(mark);
    }

    /// Checks the replica's claim that it has merged what `peer` had at the last mark.
    fn check_merge_mark(&mut self, node: usize, peer: usize) {
        let mark = self.nodes[node].get_process_mut().merge_marks[peer].take();
        if let Some(MergeMark { sequence, epoch, versions }) = mark
            && epoch == self.group.epoch
            && let Some(replica) = self.nodes[node].get_replica()
            && replica.has_merged_since(NodeId(peer as u64), sequence)
            && versions
                .iter()
                .any(|(name, version)| replica.get_registers().get_version(name.as_str()) < *version)
        {
            self.checker
                .report_violation(format!("catch-up: n{node} has not merged {versions:?} of n{peer}"));
        }
    }

    pub(crate) fn handle_heartbeat(&mut self, node: usize) {
        self.measure_round_trips(node);
        for peer in 0..NODE_COUNT {
            if peer == node || !self.is_reachable(node, peer) {
                continue;
            }
            let peer_machine = self.nodes[peer].machine.borrow();
            let (group, digest) = (peer_machine.disk.durable.group, peer_machine.disk.current.digest);
            drop(peer_machine);
            if self.scenario.max_epoch_delay.is_zero() {
                self.adopt_group(node, group);
            }
            if self.scenario.exchanges_rounds {
                let round = self.nodes[peer].get_process_mut().ballot_clock.get_round();
                self.nodes[node].get_process_mut().ballot_clock.observe_round(round);
            }
            self.check_merge_mark(node, peer);
            let own_digest = self.nodes[node].machine.borrow().disk.current.digest;
            if self.scenario.runs_anti_entropy && digest != own_digest {
                self.set_merge_mark(node, peer);
                self.call_replica(node, |replica| replica.request_peer_changes(NodeId(peer as u64)));
            }
        }
        let delay = self.sample_delay(self.scenario.heartbeat_interval);
        self.schedule_event(delay, node, Event::Heartbeat);
    }
}
