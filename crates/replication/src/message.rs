//! Messages between the replicas of one repository. The host adds the repository id and the epoch.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use refquorum_types::{NodeId, RefName};
use serde::{Deserialize, Serialize};

use crate::{Ballot, Divergence, Priority, Register, Sequence, Transaction, TransactionId};

/// Dates the values that a transaction replaces. Only the host interprets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AcceptTime {
    /// The truncations of the whole history that the coordinator knew of before the Prepare of its ballot.
    #[serde(rename = "purge_count")]
    pub truncation_count: u128,
    pub unix_time: Duration,
}

/// A transaction that an acceptor has accepted and not yet seen superseded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub ballot: Ballot,
    pub transaction: Arc<Transaction>,
    /// The result of [`Host::get_accept_time`](crate::Host::get_accept_time) for its latest Accept.
    #[serde(with = "refquorum_types::added_field")]
    pub accept_time: Option<AcceptTime>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub ballot: Ballot,
    /// The version and last transaction of each register that overlaps a prepared name.
    pub versions: Vec<(RefName, u64, TransactionId)>,
    /// The votes whose writes overlap a prepared name.
    pub votes: Vec<Vote>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BarrierRequest {
    pub id: Sequence,
    /// The sender has received the receiver's changes up to this sequence.
    pub cursor: Sequence,
    /// If set, the reply omits what earlier replies reported, although they may still be in flight.
    pub is_incremental: bool,
    /// The sender's digest. An equal digest makes the registers of a reply unnecessary.
    pub digest: [u8; 16],
}

/// One snapshot of a replica, as the changes in the sequence range `(start, end]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BarrierReply {
    pub id: Sequence,
    /// If not set, `votes` lists every vote, regardless of `start`.
    pub is_incremental: bool,
    /// Set if the sender would commit a delegated transaction quickly.
    pub has_near_majority: bool,
    pub start: Sequence,
    pub end: Sequence,
    pub registers: Vec<(RefName, Register)>,
    pub votes: Vec<(Sequence, Arc<Transaction>)>,
    pub references: References,
    /// Set while the sender coordinates or settles a large transaction.
    #[serde(with = "refquorum_types::added_field")]
    pub has_large_proposal: bool,
}

/// The large transactions that an incremental [`BarrierReply`] omits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct References {
    pub votes: Vec<(Sequence, TransactionId)>,
    /// Committed transactions whose registers are omitted.
    pub commits: Vec<TransactionId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Asks for a promise on `names`, and for `protection` against Prepares of a lower priority.
    Prepare {
        ballot: Ballot,
        names: Vec<RefName>,
        priority: Priority,
        protection: Duration,
    },
    Promise(Promise),
    /// Asks for a vote. With `broadcast`, the acceptor sends its vote to every replica.
    Accept {
        vote: Vote,
        broadcast: bool,
        /// Set by a delegate or a recovery, which has no pack for the transaction.
        #[serde(with = "refquorum_types::added_field")]
        is_relayed: bool,
    },
    /// The sender's vote is durable, with the transaction's objects.
    Accepted {
        ballot: Ballot,
        transaction: TransactionId,
    },
    /// Refuses a Prepare, or the Accept of `transaction`. `round` is the sender's ballot clock, and it
    /// refuses every round up to `floor`.
    Refusal {
        ballot: Ballot,
        transaction: Option<TransactionId>,
        round: u64,
        floor: u64,
    },
    /// Asks `delegate` to propose the transaction. The other receivers only store its objects.
    Delegate {
        delegate: NodeId,
        transaction: Arc<Transaction>,
    },
    Commit {
        transaction: TransactionId,
    },
    Barrier(BarrierRequest),
    BarrierReply(BarrierReply),
    /// Ends the protection that the Prepares of `proposer` have on `names`.
    Release {
        proposer: u64,
        names: Vec<RefName>,
    },
    /// Asks whether a superseded transaction has committed. Only a replica that knows replies.
    OutcomeQuery {
        proposal: u64,
        transaction: Arc<Transaction>,
    },
    /// Unless `is_committed`, the transaction never commits.
    Outcome {
        proposal: u64,
        transaction: TransactionId,
        is_committed: bool,
    },
    /// The sender refuses the repository, and the receiver must too.
    Diverged(Divergence),
    /// Sent by the host for a barrier that it will deliver once it has loaded its replica.
    Loading,
    /// Implies the sender's endorsement. The receiving host must not store its attachment.
    Unconfirmed(Box<Unconfirmed>),
    /// The sender has checked the guards and conditions of these transactions after it received them. A host may
    /// concatenate the messages of one epoch.
    Endorsements(Vec<TransactionId>),
    /// Tells the coordinator that the sender does not endorse the transaction.
    Objection {
        transaction: TransactionId,
    },
    /// Three seats have endorsed the transaction.
    Confirmation {
        transaction: TransactionId,
    },
}

/// A [`Message::Accept`] or [`Message::Delegate`] of a coordinator's own transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Submission {
    Accept { vote: Vote, broadcast: bool },
    Delegate { delegate: NodeId, transaction: Arc<Transaction> },
}

impl Submission {
    pub fn get_transaction(&self) -> &Arc<Transaction> {
        let (Self::Accept { vote: Vote { transaction, .. }, .. } | Self::Delegate { transaction, .. }) = self;
        transaction
    }

    pub fn into_message(self, is_relayed: bool) -> Message {
        match self {
            Self::Accept { vote, broadcast } => Message::Accept { vote, broadcast, is_relayed },
            Self::Delegate { delegate, transaction } => Message::Delegate { delegate, transaction },
        }
    }
}

/// A submission that takes effect only after three endorsements.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unconfirmed {
    pub submission: Submission,
    /// An endorser has no version of this register above the read set, and no vote that writes it.
    pub guard_name: Option<RefName>,
    /// Interpreted only by [`Host::check_conditions`](crate::Host::check_conditions).
    pub conditions: Bytes,
    /// It travels beside the encoded message, and the receiving host sets this field.
    #[serde(skip)]
    pub attachment: Bytes,
}
