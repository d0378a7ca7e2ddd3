//! Reports the values that changes of the registers replace, from which the host keeps a history.

use std::sync::Arc;

use refquorum_types::{Actor, ObjectId, RefName};

use crate::divergence::ERA_SHIFT;
use crate::{AcceptTime, Host, Record, Replica, TransactionId, Value, Vote, Write};

/// The value that a name had at `version`, and that a later version has replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplacedValue {
    pub name: RefName,
    pub version: u64,
    pub oid: Option<ObjectId>,
    pub cause: ReplacementCause,
    /// That of the transaction that the replica has applied or voted for.
    pub actor: Option<Arc<Actor>>,
    /// The transaction that wrote `oid`, if the name had a register.
    pub old_transaction: Option<TransactionId>,
    /// The transaction that replaced `oid`, if the replica has applied it.
    pub new_transaction: Option<TransactionId>,
}

/// How a replica knows of a replacement. Each `accept_time` is that of a [`Vote`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplacementCause {
    Applied {
        accept_time: Option<AcceptTime>,
        new_oid: Option<ObjectId>,
    },
    /// The replica has voted for a write of the name, which may have failed, and merges a later version.
    Voted {
        accept_time: Option<AcceptTime>,
        voted_oid: Option<ObjectId>,
    },
    /// The resolution of a divergence may have discarded the value without a transaction.
    Resolved,
    /// The replica cannot tell when the value was replaced, or by what. The three replicas whose votes replaced it
    /// report it as `Applied` or `Voted`.
    Missed,
}

impl ReplacementCause {
    /// `write` belongs to the transaction of `vote`.
    pub fn from_vote(vote: &Vote, write: &Write) -> Self {
        Self::Voted {
            accept_time: vote.accept_time,
            voted_oid: write.value.as_ref().and_then(Value::get_oid),
        }
    }
}

impl<H: Host> Replica<H> {
    /// Returns the current values of what the local votes that overlap `names` write.
    pub fn list_voted_values(&self, names: &[RefName]) -> Vec<ReplacedValue> {
        let (registers, mut values) = (&self.committed.registers, Vec::new());
        for vote in self.pending.collect_overlapping_votes(names) {
            values.extend(vote.transaction.writes.iter().map(|write @ Write { name, .. }| ReplacedValue {
                name: name.clone(),
                version: registers.get_version(name.as_str()),
                oid: registers.get_register(name.as_str()).and_then(|register| register.get_oid()),
                cause: ReplacementCause::from_vote(&vote, write),
                actor: vote.transaction.actor.clone(),
                old_transaction: registers.get_register(name.as_str()).map(|register| register.transaction),
                new_transaction: None,
            }));
        }
        values
    }

    /// Reports the values that the records from `start_index` on replace. They apply the pending transaction
    /// `applied_id`, or else are a merge, for which `voted_values` is the result of [`Self::list_voted_values`]
    /// before it.
    pub(crate) fn record_replaced_values(
        &mut self,
        start_index: usize,
        applied_id: Option<TransactionId>,
        voted_values: Option<Vec<ReplacedValue>>,
    ) {
        // A replica can learn of a commit without an Accept, which has its time.
        let accepted = applied_id.map(|id| &self.pending.by_id[&id]);
        let actor = accepted.and_then(|pending| pending.transaction.actor.as_ref());
        let accepted =
            accepted.filter(|pending| pending.accept_time.is_some() || pending.get_vote_sequence().is_some());
        let accept_time = accepted.map(|pending| pending.accept_time);
        for index in start_index..self.records.len() {
            let Record::Register { name, old, new } = &self.records[index] else { continue };
            let [oid, new_oid] = [old, new].map(|stored| stored.as_ref()?.register.get_oid());
            if oid != new_oid && (oid.is_some() || applied_id.is_some()) {
                let new_version = self.committed.registers.get_version(name.as_str());
                let version = old.as_ref().map_or(new_version - 1, |old| old.register.version);
                let cause = match accept_time {
                    Some(accept_time) => ReplacementCause::Applied { accept_time, new_oid },
                    None if new_version >> ERA_SHIFT > version >> ERA_SHIFT => ReplacementCause::Resolved,
                    None => ReplacementCause::Missed,
                };
                self.records.push(Record::Replaced(ReplacedValue {
                    name: name.clone(),
                    version,
                    oid,
                    cause,
                    actor: actor.cloned(),
                    old_transaction: old.as_ref().map(|old| old.register.transaction),
                    new_transaction: applied_id,
                }));
            }
        }
        // A merge can skip other values and end at the same one.
        for value in voted_values.into_iter().flatten() {
            if self.committed.registers.get_version(value.name.as_str()) > value.version {
                self.records.push(Record::Replaced(value));
            }
        }
    }
}
