//! A weight estimates work and message size: one per register, and one more per 128 bytes of its name and data.
//!
//! Timeouts grow with it, and the host uses it to keep long steps and large messages away from other repositories.

use bytes::Bytes;
use refquorum_types::{NodeId, RefName};

use crate::message::BarrierRequest;
use crate::{Host, Message, Replica, Transaction, UpdateRequest, Value};

pub(crate) const BYTES_PER_WEIGHT: usize = 128;
/// A step of a greater weight takes milliseconds.
pub const MAX_SMALL_WEIGHT: usize = 1024;

pub(crate) fn compute_weight(name: &RefName, value: Option<&Value>) -> usize {
    1 + (name.as_str().len() + value.and_then(Value::get_data).map_or(0, Bytes::len)) / BYTES_PER_WEIGHT
}

pub(crate) fn sum_name_weights<'a>(names: impl IntoIterator<Item = &'a RefName>) -> usize {
    names.into_iter().map(|name| compute_weight(name, None)).sum()
}

impl Transaction {
    pub fn compute_weight(&self) -> usize {
        let write_weights = self.writes.iter().map(|write| compute_weight(&write.name, write.value.as_ref()));
        write_weights.sum::<usize>()
            + sum_name_weights(self.read_set.iter().map(|(name, _)| name))
            + size_of_val(&self.attached_oids[..]) / BYTES_PER_WEIGHT
    }
}

impl UpdateRequest {
    pub fn compute_weight(&self) -> usize {
        let name_weight = sum_name_weights(self.commands.iter().map(|command| &command.name));
        self.fixed_transaction
            .as_ref()
            .map_or(0, |transaction| transaction.compute_weight())
            .max(2 * name_weight)
    }
}

impl Message {
    pub fn compute_weight(&self) -> usize {
        match self {
            Self::Prepare { names, .. } | Self::Release { names, .. } => sum_name_weights(names),
            Self::Promise(promise) => {
                let vote_weights = promise.votes.iter().map(|vote| vote.transaction.compute_weight());
                sum_name_weights(promise.versions.iter().map(|(name, ..)| name)) + vote_weights.sum::<usize>()
            }
            Self::Unconfirmed(message) => message.submission.get_transaction().compute_weight(),
            Self::Accept { vote, .. } => vote.transaction.compute_weight(),
            Self::Delegate { transaction, .. } | Self::OutcomeQuery { transaction, .. } => {
                transaction.compute_weight()
            }
            Self::BarrierReply(reply) => {
                let register_weights = reply
                    .registers
                    .iter()
                    .map(|(name, register)| compute_weight(name, register.value.as_ref()));
                register_weights
                    .chain(reply.votes.iter().map(|(_, transaction)| transaction.compute_weight()))
                    .sum()
            }
            Self::Accepted { .. }
            | Self::Refusal { .. }
            | Self::Commit { .. }
            | Self::Barrier(_)
            | Self::Outcome { .. }
            | Self::Diverged(_)
            | Self::Endorsements(_)
            | Self::Objection { .. }
            | Self::Confirmation { .. }
            | Self::Loading => 0,
        }
    }
}

impl<H: Host> Replica<H> {
    /// Returns the weight of the large transactions and of the merge in progress, which any step may continue.
    pub fn get_backlog_weight(&self) -> usize {
        self.pending.large_weight + self.proposals.large_weight + self.get_max_missing_count()
    }

    /// Returns the weight of the local registers that an answer to `message` lists, counting up to just above
    /// [`MAX_SMALL_WEIGHT`] of them.
    pub fn estimate_answer_weight(&self, sender: NodeId, message: &Message) -> usize {
        let registers = &self.committed.registers;
        match message {
            Message::Prepare { names, .. } => {
                let descendants = names.iter().flat_map(|name| registers.iterate_descendants(name));
                sum_name_weights(descendants.map(|(name, _)| name).take(MAX_SMALL_WEIGHT + 1))
            }
            Message::Barrier(request @ BarrierRequest { digest, .. })
                if *digest != self.get_digest().to_le_bytes() =>
            {
                let Some(seat) = self.group.find_seat(sender) else { return self.committed.get_weight() };
                let changes = self.committed.iterate_changes(self.get_reply_start(seat, request));
                sum_name_weights(changes.map(|(name, _)| name).take(MAX_SMALL_WEIGHT + 1))
            }
            _ => 0,
        }
    }

    /// Returns the weight of the vacuum that [`Self::handle_timeout`] may start.
    pub fn estimate_timeout_weight(&self) -> usize {
        if self.needs_vacuum() { self.committed.get_weight() } else { 0 }
    }
}

/// Returns `weight` if it exceeds [`MAX_SMALL_WEIGHT`], and else 0.
pub(crate) fn select_large_weight(weight: usize) -> usize {
    if weight > MAX_SMALL_WEIGHT { weight } else { 0 }
}
