//! The [`Host`] of a replica on a real node. It appends to the log under the replica's lock, which
//! orders the records, and collects all other effects so that they run after the lock is released.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use foldhash::HashMap;
use refquorum_replication::{
    AcceptTime, BallotClock, FetchRequest, Host, Message, ReadError, Record, Registers, Sequence,
    StoredState, Timestamp, Transaction, TransactionId, Unconfirmed, UpdateOutcome, Value,
};
use refquorum_storage::{ObjectStore, SpaceUse};
use refquorum_types::{Epoch, Group, LogPosition, NodeId, ObjectId, RefName, RepositoryId, SEAT_COUNT};
use smallvec::SmallVec;
use tokio::sync::{Notify, oneshot};

use super::endorsements::Reservation;
use super::large_messages::{SendQueues, is_large_message};
use super::recent_pins::RecentPins;
use super::register_space::RegisterChange;
use crate::context::diverged_names::index_divergence;
use crate::context::{BALLOT_CEILING_KEY, NodeContext};
use crate::encoding::encode_value;
use crate::object_transfer::TransferTarget;
use crate::object_transfer::insertion_gate::update_insertion_gate;
use crate::tables::events::recorder::EventRecorder;
use crate::tables::history::fallback_values::record_fallback_values;
use crate::tables::registers::horizon::{HORIZON_NAME, Horizon, KnownTruncationCount};
use crate::tables::registers::records::encode_records;
use crate::tables::{Step, TABLES};

pub(super) type ReadSender = oneshot::Sender<Result<Registers, ReadError>>;

pub(super) enum Effect {
    Send { peers: SmallVec<[NodeId; SEAT_COUNT]>, epoch: Epoch, message: Message, attachment: Bytes },
    Fetch(FetchRequest),
    Verify(Arc<Transaction>),
    Store { id: TransactionId, attachment: Bytes, reservation: Box<Reservation> },
    CompleteRead(ReadSender, Result<Registers, ReadError>),
    CompleteUpdate(oneshot::Sender<UpdateOutcome>, UpdateOutcome),
    CompleteCall(Box<dyn FnOnce() + Send>),
    NotifyWatchers(Arc<Notify>),
}

pub(crate) struct NodeHost {
    context: Arc<NodeContext>,
    repository: RepositoryId,
    objects: Arc<ObjectStore>,
    send_queues: Arc<SendQueues>,
    /// The result of `get_group`, with the membership revision for which it holds.
    cached_group: Option<(u64, Option<Group>)>,
    transfer: Arc<TransferTarget>,
    /// The newest one that the replica has applied or voted for.
    history_horizon: Horizon,
    truncation_count: Arc<KnownTruncationCount>,
    watchers: HashMap<RefName, Arc<Notify>>,
    pub event_recorder: EventRecorder,
    pub(super) recent_pins: RecentPins,
    pub(super) effects: Vec<Effect>,
    /// One sync serves all steps of a batch.
    pub(super) sync_position: Option<LogPosition>,
    pub(super) timer_deadline: Option<Timestamp>,
}

impl NodeHost {
    pub(super) fn new(
        context: Arc<NodeContext>,
        repository: RepositoryId,
        objects: Arc<ObjectStore>,
        send_queues: Arc<SendQueues>,
        transfer: Arc<TransferTarget>,
        truncation_count: Arc<KnownTruncationCount>,
        state: &StoredState,
    ) -> Self {
        let stored = state.registers.iter().find(|(name, _)| name.as_str() == HORIZON_NAME);
        let horizon = Horizon::from_value(stored.and_then(|(_, stored)| stored.register.value.as_ref()));
        truncation_count.raise_count(horizon.truncation_count);
        Self {
            truncation_count,
            event_recorder: EventRecorder::new(repository.clone(), state),
            context,
            repository,
            objects,
            send_queues,
            cached_group: None,
            transfer,
            history_horizon: state.votes.iter().map(Horizon::from_vote).fold(horizon, Horizon::merge_horizon),
            watchers: HashMap::default(),
            recent_pins: RecentPins::default(),
            effects: Vec::new(),
            sync_position: None,
            timer_deadline: None,
        }
    }

    /// Returns a signal that notifies its waiters once, at the next change of `name` or of the whole repository.
    pub fn watch_register(&mut self, name: &RefName) -> Arc<Notify> {
        if self.watchers.len() == self.watchers.capacity() {
            self.watchers.retain(|_, signal| Arc::strong_count(signal) > 1);
            self.watchers.reserve(self.watchers.len());
        }
        self.watchers.entry(name.clone()).or_default().clone()
    }

    /// The endorsements of one batch of events share a frame. Within an epoch, all go to the same peers.
    fn find_queued_endorsements(&mut self, current_epoch: Epoch) -> Option<&mut Vec<TransactionId>> {
        self.effects.iter_mut().rev().find_map(|effect| match effect {
            Effect::Send { epoch, message: Message::Endorsements(ids), .. } if *epoch == current_epoch => {
                Some(ids)
            }
            _ => None,
        })
    }

    fn notify_watchers(&mut self, name: &RefName) {
        if name.as_str().contains('/') {
            self.effects.extend(self.watchers.remove(name).map(Effect::NotifyWatchers));
        } else {
            self.notify_all_watchers();
        }
    }

    pub fn notify_all_watchers(&mut self) {
        self.effects.extend(self.watchers.drain().map(|(_, signal)| Effect::NotifyWatchers(signal)));
    }
}

impl Host for NodeHost {
    type ReadToken = ReadSender;
    type UpdateToken = oneshot::Sender<UpdateOutcome>;
    type Reservation = Box<Reservation>;

    fn get_time(&self) -> Timestamp {
        self.context.started_at.elapsed()
    }

    fn generate_random(&mut self) -> u64 {
        self.context.environment.generate_random()
    }

    fn get_node_id(&self) -> NodeId {
        self.context.node_id
    }

    fn get_group(&mut self) -> Option<Group> {
        let revision = self.context.membership.get_revision();
        match self.cached_group {
            Some((cached_revision, group)) if cached_revision == revision => group,
            _ => {
                let group = self.context.membership.get_acceptor_seats(&self.repository);
                self.cached_group = Some((revision, group));
                group
            }
        }
    }

    fn get_round_trip(&self, peer: NodeId) -> Option<Duration> {
        self.context.transport.get_round_trip(peer)
    }

    fn get_write_delay(&self) -> Duration {
        self.context.transport.get_write_delay()
    }

    /// The read of a watcher then waits for the change, or is proxied.
    fn report_unapplied_change(&mut self, name: &RefName) {
        if !self.watchers.is_empty() {
            self.notify_watchers(name);
        }
    }

    fn get_truncation_count(&self) -> u128 {
        self.truncation_count.get_count()
    }

    /// The time follows the horizon even if the clocks go back. Cluster version 6 deletes by this time, so it does not
    /// keep that of a vote, whose transaction may commit only now.
    fn get_accept_time(&self, truncation_count: u128, voted_time: Option<AcceptTime>) -> Option<AcceptTime> {
        let time = match voted_time.filter(|_| self.context.uses_running_time()) {
            Some(time) => time.unix_time,
            None => self
                .context
                .estimate_cluster_time()
                .duration_since(SystemTime::UNIX_EPOCH)
                .unwrap_or_default(),
        };
        let unix_time = time.max(self.history_horizon.get_unix_time());
        Some(AcceptTime { truncation_count, unix_time })
    }

    /// A majority knows of each acknowledged truncation, so no update that commits after one is dated before it.
    fn allows_accept_time(&self, time: AcceptTime) -> bool {
        time.truncation_count >= self.get_truncation_count()
            && time.unix_time >= self.history_horizon.get_unix_time()
    }

    fn get_ballot_clock(&self) -> &BallotClock {
        &self.context.ballot_clock
    }

    fn allocate_sequence(&mut self) -> Sequence {
        self.context.allocate_sequence()
    }

    fn send_message(&mut self, peers: &[NodeId], epoch: Epoch, message: Message, attachment: Bytes) {
        if let Message::Endorsements(ids) = &message
            && let Some(queued_ids) = self.find_queued_endorsements(epoch)
        {
            return queued_ids.extend(ids);
        }
        self.effects.push(Effect::Send { peers: peers.into(), epoch, message, attachment });
    }

    fn reserve_memory(&mut self, message: &Unconfirmed) -> Option<Self::Reservation> {
        Reservation::try_new(&self.context, message)
    }

    fn check_conditions(&mut self, reservation: &mut Self::Reservation) -> bool {
        reservation.check_conditions(&self.context, &self.objects, &self.transfer.gate)
    }

    fn store_attachment(&mut self, id: TransactionId, attachment: Bytes, reservation: Self::Reservation) {
        self.effects.push(Effect::Store { id, attachment, reservation });
    }

    fn is_sending_large_message(&self, peer: NodeId) -> bool {
        let is_large_send = |effect: &Effect| matches!(effect, Effect::Send { peers, message, .. } if peers.contains(&peer) && is_large_message(message));
        self.send_queues.contains_peer(peer) || self.effects.iter().any(is_large_send)
    }

    fn append_records(&mut self, records: Vec<Record>, digest: Option<u128>) -> LogPosition {
        for record in &records {
            if let Record::Register { name, new: Some(new), .. } = record {
                update_insertion_gate(&self.transfer.gate, name, &new.register);
                if name.as_str() == HORIZON_NAME {
                    let horizon = Horizon::from_value(new.register.value.as_ref());
                    self.history_horizon = self.history_horizon.merge_horizon(horizon);
                    self.truncation_count.raise_count(horizon.truncation_count);
                }
            } else if let Record::Vote { vote: Some(vote), .. } = record {
                self.history_horizon = self.history_horizon.merge_horizon(Horizon::from_vote(vote));
            } else if let Record::Divergence(Some(divergence)) = record {
                tracing::error!(repository = ?self.repository, ?divergence, "{}", ReadError::Diverged);
                self.context.diverged_names.record_divergence(&self.repository);
                index_divergence(&self.context.storage, &self.repository);
                self.notify_all_watchers();
            }
        }
        if !self.watchers.is_empty() {
            for record in &records {
                if let Record::Register { name, .. } = record {
                    self.notify_watchers(name);
                }
            }
        }
        let mut batch = encode_records(&records, digest, &self.context);
        let (truncation_count, horizon) = (self.get_truncation_count(), self.history_horizon);
        let event_recorder = &self.event_recorder;
        let step =
            Step { context: &self.context, records: &records, truncation_count, horizon, event_recorder };
        TABLES.iter().for_each(|table| table.record_step(&mut batch, &step));
        if self.may_lack_objects() {
            record_fallback_values(&mut batch, &step, &self.objects);
        }
        self.event_recorder.update_name(&records);
        self.context.storage.append_batch(&self.repository, batch)
    }

    fn append_ballot_ceiling(&self, round: u64) -> LogPosition {
        self.context.storage.put_metadata(BALLOT_CEILING_KEY, Some(&encode_value(&round)))
    }

    /// No vote may precede the mark that covers it.
    fn get_durable_position(&self) -> LogPosition {
        self.context.membership.get_marked_position()
    }

    fn request_sync(&mut self, position: LogPosition) {
        self.sync_position = self.sync_position.max(Some(position));
    }

    fn touch_objects(&mut self, oids: &[ObjectId]) -> bool {
        (!self.objects.has_damaged_objects() && oids.iter().all(|oid| self.recent_pins.contains_object(oid)))
            || self.objects.touch_objects(oids).unwrap_or_else(|error| {
                tracing::error!(repository = ?self.repository, %error, "cannot look up objects");
                false
            })
    }

    fn has_space<'a>(
        &self,
        writes: impl Iterator<Item = (&'a RefName, Option<&'a Value>)>,
        is_urgent: bool,
    ) -> bool {
        let growth_use = if is_urgent { SpaceUse::UrgentRefUpdate } else { SpaceUse::ReplicatedRefUpdate };
        RegisterChange::from_writes(&self.repository, writes)
            .check_local_space(&self.context, growth_use)
            .is_ok()
    }

    fn record_absent_objects(&mut self) {
        self.context.incomplete_replicas.record_merge(&self.repository);
    }

    fn may_lack_objects(&self) -> bool {
        self.context.incomplete_replicas.contains_replica(&self.repository)
    }

    fn fetch_objects(&mut self, request: FetchRequest) {
        self.effects.push(Effect::Fetch(request));
    }

    fn verify_objects(&mut self, transaction: Arc<Transaction>) {
        self.effects.push(Effect::Verify(transaction));
    }

    fn complete_read(&mut self, token: Self::ReadToken, result: Result<Registers, ReadError>) {
        self.effects.push(Effect::CompleteRead(token, result));
    }

    fn complete_update(&mut self, token: Self::UpdateToken, outcome: UpdateOutcome) {
        self.effects.push(Effect::CompleteUpdate(token, outcome));
    }
}
