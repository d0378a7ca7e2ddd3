//! What a replica needs from the node that runs it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use refquorum_types::{Epoch, Group, LogPosition, NodeId, ObjectId, RefName, SEAT_COUNT};
use serde::{Deserialize, Serialize};

use crate::{
    AcceptTime, BallotClock, Divergence, Message, ReadError, Registers, ReplacedValue, Sequence,
    StoredRegister, Transaction, TransactionId, Unconfirmed, UpdateOutcome, Value, Vote,
};

/// Time since an arbitrary origin.
pub type Timestamp = Duration;

/// This replica has merged all changes up to `sequence` of the occupant that began in `since_epoch`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub since_epoch: Epoch,
    pub sequence: Sequence,
}

/// One change to the [`StoredState`]. `None` removes the item.
#[derive(Clone, Debug)]
pub enum Record {
    Register {
        name: RefName,
        old: Option<Arc<StoredRegister>>,
        new: Option<Arc<StoredRegister>>,
    },
    Vote {
        transaction: TransactionId,
        vote: Option<Vote>,
    },
    Cursor {
        seat: usize,
        cursor: Cursor,
    },
    Divergence(Option<Divergence>),
    /// Precedes the registers that the transaction changes. It is not part of the [`StoredState`].
    Applied(Arc<crate::Transaction>),
    /// Follows the registers of its change. It is not part of the [`StoredState`].
    Replaced(ReplacedValue),
}

/// The result of applying a prefix of a replica's record batches in order.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    pub registers: Vec<(RefName, StoredRegister)>,
    pub votes: Vec<Vote>,
    pub cursors: [Cursor; SEAT_COUNT],
    pub divergence: Option<Divergence>,
}

/// A replica has at most one fetch of each kind in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchKind {
    /// Objects of transactions that wait for a vote or for their application.
    Transactions,
    /// Objects of a peer's snapshot.
    Merge,
}

#[derive(Clone, Debug)]
pub struct FetchRequest {
    pub kind: FetchKind,
    pub source: NodeId,
    pub wants: Vec<ObjectId>,
    /// The local values of the refs that move to `wants`.
    pub haves: Vec<ObjectId>,
}

/// The environment of one replica. No method may call back into the replica.
pub trait Host {
    /// Identifies a read to its caller.
    type ReadToken;
    /// Identifies an update to its caller.
    type UpdateToken;
    /// The memory and the pins of one [`Unconfirmed`] message. Dropping it releases them.
    type Reservation;

    fn get_time(&self) -> Timestamp;

    fn generate_random(&mut self) -> u64;

    fn get_node_id(&self) -> NodeId;

    /// Returns the durably adopted seats of the repository's group, or `None` unless this node votes in it.
    fn get_group(&mut self) -> Option<Group>;

    /// Returns an estimate of the round trip to a peer, or `None` if it is unresponsive.
    fn get_round_trip(&self, peer: NodeId) -> Option<Duration>;

    /// Returns the time that the batching of messages may add to any round trip. It extends only timeouts.
    fn get_write_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns the highest known [`AcceptTime::truncation_count`]. The registers may be older than that truncation.
    fn get_truncation_count(&self) -> u128 {
        0
    }

    /// Returns the time of a new Accept whose ballot was prepared after `truncation_count` was known.
    /// `voted_time` is that of the vote from which a transaction is recovered, and which may have committed it.
    fn get_accept_time(
        &self,
        _truncation_count: u128,
        _voted_time: Option<AcceptTime>,
    ) -> Option<AcceptTime> {
        None
    }

    /// Returns false for an Accept that must be refused, so that its coordinator sends a newer one.
    fn allows_accept_time(&self, _time: AcceptTime) -> bool {
        true
    }

    fn get_ballot_clock(&self) -> &BallotClock;

    /// Returns a sequence greater than any that this node has allocated for any repository.
    fn allocate_sequence(&mut self) -> Sequence;

    /// Sends `message` to peers. It may be lost, duplicated or reordered. A receiving host stores the
    /// objects of a non-empty `attachment`, if it can, before it delivers any message but [`Message::Unconfirmed`].
    fn send_message(&mut self, peers: &[NodeId], epoch: Epoch, message: Message, attachment: Bytes);

    /// Returns `None` if `message` does not fit beside the others that wait for endorsements.
    fn reserve_memory(&mut self, message: &Unconfirmed) -> Option<Self::Reservation>;

    /// Returns whether the [conditions](crate::UpdateRequest::conditions) of the reserved message hold on this node
    /// now. If so, `reservation` pins the objects that they require.
    fn check_conditions(&mut self, reservation: &mut Self::Reservation) -> bool;

    /// Stores the objects of a confirmed transaction, if it can. Whatever the result, the host then calls
    /// [`Replica::handle_store_end`](crate::Replica::handle_store_end), with the objects pinned.
    fn store_attachment(&mut self, id: TransactionId, attachment: Bytes, reservation: Self::Reservation);

    /// Returns whether `peer` has yet to process a large message of this replica.
    fn is_sending_large_message(&self, peer: NodeId) -> bool;

    /// Appends one atomic batch to the node's log. `digest` is set if the registers changed.
    fn append_records(&mut self, records: Vec<Record>, digest: Option<u128>) -> LogPosition;

    /// Appends the node's ballot ceiling to the same log.
    fn append_ballot_ceiling(&self, round: u64) -> LogPosition;

    fn get_durable_position(&self) -> LogPosition;

    /// Asks for [`Replica::handle_sync`](crate::Replica::handle_sync) once the log is durable up to `position`.
    fn request_sync(&mut self, position: LogPosition);

    /// Returns whether the closure of every oid is in the local store, and precedes any record appended
    /// later in the log. If so, a collection in progress treats the oids as roots.
    fn touch_objects(&mut self, oids: &[ObjectId]) -> bool;

    /// Returns whether the disk has room for the registers `writes`. `is_urgent` allows a part of its reserve.
    fn has_space<'a>(
        &self,
        writes: impl Iterator<Item = (&'a RefName, Option<&'a Value>)>,
        is_urgent: bool,
    ) -> bool;

    /// Makes [`Self::may_lack_objects`] true, also after a restart, if any record that is appended later survives.
    fn record_absent_objects(&mut self);

    /// Returns whether the objects of some registers may be absent. The host fetches them once they fit,
    /// and lets other replicas serve those registers meanwhile.
    fn may_lack_objects(&self) -> bool;

    /// Copies from a peer those of the requested objects that it has. Whatever the result, the host then
    /// calls [`Replica::handle_fetch_end`](crate::Replica::handle_fetch_end), with the objects pinned.
    fn fetch_objects(&mut self, request: FetchRequest);

    /// Verifies the stored `attached_oids`, and makes [`Self::touch_objects`] false for what reaches a damaged one.
    /// The host then calls [`Replica::handle_verification_end`](crate::Replica::handle_verification_end).
    fn verify_objects(&mut self, transaction: Arc<Transaction>);

    /// Called when the replica learns of a committed change of `name` that it may be unable to apply for a long time.
    fn report_unapplied_change(&mut self, _name: &RefName) {}

    fn complete_read(&mut self, token: Self::ReadToken, result: Result<Registers, ReadError>);

    fn complete_update(&mut self, token: Self::UpdateToken, outcome: UpdateOutcome);
}
