//! Catch-up: the exchange of changes in barrier replies, object fetches, and merges of whole snapshots.

use refquorum_types::{NodeId, ObjectId, RefName, SEAT_COUNT};

use crate::message::{BarrierReply, BarrierRequest, References};
use crate::outcome::RecentCommits;
use crate::pending::Pending;
use crate::replica::lower_deadline;
use crate::transaction::Status;
use crate::{
    Cursor, FetchKind, FetchRequest, Host, Message, Record, Register, Registers, Replica, Sequence, Timestamp,
};

/// What this replica knows of the occupant of another seat.
#[derive(Debug, Default)]
pub(crate) struct Peer {
    /// The cursor in the log.
    stored_cursor: Cursor,
    /// The peer's changes up to here are merged.
    merged_cursor: Cursor,
    /// The peer's changes up to here are merged or in `missing_registers`, and its votes are pending.
    received_sequence: Sequence,
    /// The part of the peer's latest snapshot that is newer than the local registers.
    pub missing_registers: Registers,
    /// When the oldest of `missing_registers` was reported, or a later time at which all before were merged.
    missing_since: Option<Timestamp>,
    /// Set once a reply has listed all of the peer's votes, and until a reply is lost.
    has_complete_report: bool,
    complete_request_at: Option<Timestamp>,
    /// The last barrier whose reply was received, and the last whose reply is wholly merged.
    received_barrier_id: Sequence,
    merged_barrier_id: Sequence,
    /// When the first barrier since the peer's last message was sent.
    pub unanswered_since: Option<Timestamp>,
    /// As of the peer's last Accept or barrier reply.
    pub has_near_majority: bool,
    /// As of the peer's last barrier reply, unless a Prepare or an Accept of a large transaction has followed.
    pub has_large_proposal: bool,
    /// The end of the last reply that this replica sent to the peer.
    sent_sequence: Sequence,
}

#[derive(Debug)]
pub(crate) struct CatchUp {
    pub peers: [Peer; SEAT_COUNT],
    /// Replies to barriers with a lower id belong to an earlier load or process.
    first_barrier_id: Sequence,
    pub check_at: Option<Timestamp>,
    should_try_merge: bool,
    next_request_at: Timestamp,
    has_deferred_request: bool,
    /// The seat whose snapshot is being fetched, the snapshot, and the start of the fetch.
    merge: Option<(usize, Registers, Timestamp)>,
    next_merge_at: Timestamp,
    /// Rotates the source after a failed fetch.
    failure_count: usize,
    is_fetching_transactions: bool,
    pub should_fetch_transactions: bool,
}

impl CatchUp {
    pub fn new(cursors: [Cursor; SEAT_COUNT], first_barrier_id: Sequence) -> Self {
        Self {
            peers: cursors.map(|cursor| Peer {
                stored_cursor: cursor,
                merged_cursor: cursor,
                received_sequence: cursor.sequence,
                ..Peer::default()
            }),
            first_barrier_id,
            check_at: None,
            should_try_merge: false,
            next_request_at: Timestamp::ZERO,
            has_deferred_request: false,
            merge: None,
            next_merge_at: Timestamp::ZERO,
            failure_count: 0,
            is_fetching_transactions: false,
            should_fetch_transactions: false,
        }
    }

    pub fn is_fetching(&self) -> bool {
        self.merge.is_some() || self.is_fetching_transactions
    }

    pub fn get_fetched_snapshot(&self) -> Option<&Registers> {
        self.merge.as_ref().map(|(_, snapshot, _)| snapshot)
    }

    pub fn has_unstored_cursors(&self) -> bool {
        self.peers.iter().any(Peer::has_unstored_cursor)
    }
}

impl Peer {
    fn has_unstored_cursor(&self) -> bool {
        self.merged_cursor != self.stored_cursor && self.merged_cursor.sequence != Sequence::default()
    }

    /// Advances the cursor if nothing is missing. The log gets it later than the merges that it implies.
    fn advance_cursor(&mut self) {
        if self.missing_registers.is_empty() {
            self.merged_cursor.sequence = self.received_sequence;
            self.merged_barrier_id = self.received_barrier_id;
            self.missing_since = None;
        }
    }
}

impl<H: Host> Replica<H> {
    /// Asks `peer` for its changes, because its digest differs. The request may be lost.
    pub fn request_peer_changes(&mut self, peer: NodeId) {
        self.run_step(|replica| {
            if let Some(seat) =
                replica.iterate_peer_seats().find(|seat| replica.group.seats[*seat].node == peer)
            {
                let id = replica.host.allocate_sequence();
                replica.send_barrier_request(seat, id);
            }
        });
    }

    /// Returns whether the local registers include everything that `peer` had at some time after
    /// the node allocated `sequence`.
    pub fn has_merged_since(&self, peer: NodeId, sequence: Sequence) -> bool {
        self.group.find_seat(peer).is_some_and(|seat| self.catch_up.peers[seat].merged_barrier_id > sequence)
    }

    /// Returns whether this replica is so far behind a peer that another replica would answer sooner.
    pub fn is_lagging(&self) -> bool {
        let oldest_report = self.catch_up.peers.iter().filter_map(|peer| peer.missing_since).min();
        oldest_report.is_some_and(|since| {
            self.is_far_behind() || self.now >= since + self.add_round_trips(self.settings.lag_timeout, 2)
        })
    }

    /// Returns whether this replica lacks so many updates that it probably lacks the objects that a push needs.
    pub fn is_far_behind(&self) -> bool {
        self.get_max_missing_count() > self.settings.max_missing_count
    }

    pub(crate) fn get_max_missing_count(&self) -> usize {
        self.catch_up.peers.iter().map(|peer| peer.missing_registers.count_registers()).max().unwrap_or(0)
    }

    /// Returns the peers that have updates which this replica lacks, and that can serve requests instead of it.
    /// It omits a peer that has missed most of the same updates, such as one at the same site.
    pub fn list_ahead_peers(&self) -> Vec<NodeId> {
        let min_count = self.get_max_missing_count() / 2;
        let is_ahead =
            |seat: &usize| self.catch_up.peers[*seat].missing_registers.count_registers() > min_count;
        self.iterate_peer_seats().filter(is_ahead).map(|seat| self.group.seats[seat].node).collect()
    }

    pub fn handle_fetch_end(&mut self, kind: FetchKind) {
        self.run_step(|replica| match kind {
            FetchKind::Merge => replica.finish_merge(),
            FetchKind::Transactions => {
                replica.catch_up.is_fetching_transactions = false;
                let waiting = replica.pending.by_id.iter().filter(|(_, pending)| pending.lacks_objects);
                replica.woken_transactions.extend(waiting.map(|(id, _)| *id));
            }
        });
    }

    /// Forgets the previous occupant of each seat that has a new one, whose sequences are unrelated.
    pub(crate) fn reset_changed_seats(&mut self) {
        for seat in self.iterate_peer_seats() {
            let since_epoch = self.group.seats[seat].since_epoch;
            let peer = &mut self.catch_up.peers[seat];
            if peer.merged_cursor.since_epoch != since_epoch {
                let merged_cursor = Cursor { since_epoch, sequence: Sequence::default() };
                *peer = Peer { stored_cursor: peer.stored_cursor, merged_cursor, ..Peer::default() };
                for pending in self.pending.by_id.values_mut() {
                    pending.reported_sequences[seat] = None;
                }
            }
            self.catch_up.peers[seat].complete_request_at = None;
        }
    }

    /// Forgets the updates that this replica knows of but has not logged, as a reload would. A recovery ends every
    /// occupancy, and may lose those updates and reuse their versions.
    pub(crate) fn discard_occupancy_state(&mut self) {
        self.discard_peer_reports();
        self.catch_up.first_barrier_id = self.host.allocate_sequence();
        self.recent_commits = RecentCommits::default();
        let unvoted = self.pending.by_id.iter().filter(|(_, pending)| pending.get_vote_sequence().is_none());
        for id in unvoted.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.pending.remove_transaction(id);
        }
    }

    /// Forgets the registers that the peers have reported and this replica has not merged.
    pub(crate) fn discard_peer_reports(&mut self) {
        for peer in &mut self.catch_up.peers {
            let Peer { stored_cursor, merged_cursor, .. } = *peer;
            *peer = Peer {
                stored_cursor,
                merged_cursor,
                received_sequence: merged_cursor.sequence,
                ..Peer::default()
            };
        }
        if let Some((_, snapshot, _)) = &mut self.catch_up.merge {
            *snapshot = Registers::default();
        }
    }

    pub(crate) fn store_cursors(&mut self) {
        for (seat, peer) in self.catch_up.peers.iter_mut().enumerate() {
            if peer.has_unstored_cursor() {
                peer.stored_cursor = peer.merged_cursor;
                self.records.push(Record::Cursor { seat, cursor: peer.stored_cursor });
            }
        }
    }

    pub(crate) fn send_barrier_request(&mut self, seat: usize, id: Sequence) {
        // A complete reply can be large, so the next request for one waits for its time to transfer.
        let interval =
            self.settings.lag_timeout * 2 + self.get_size_allowance(self.committed.get_weight()) / 16;
        let peer = &mut self.catch_up.peers[seat];
        peer.unanswered_since.get_or_insert(self.now);
        let is_incremental =
            peer.has_complete_report || peer.complete_request_at.is_some_and(|at| self.now < at + interval);
        if !is_incremental {
            peer.complete_request_at = Some(self.now);
        }
        let digest = self.committed.statistics.digest.to_le_bytes();
        let request = BarrierRequest { id, cursor: peer.received_sequence, is_incremental, digest };
        self.send_message(&[self.group.seats[seat].node], Message::Barrier(request));
    }

    /// Asks every peer for its changes, at most once per round trip.
    pub(crate) fn request_changes(&mut self) {
        if self.now >= self.catch_up.next_request_at {
            self.catch_up.next_request_at = self.now + self.add_round_trips(self.settings.catch_up_delay, 1);
            let id = self.host.allocate_sequence();
            for seat in self.iterate_peer_seats() {
                self.send_barrier_request(seat, id);
            }
        } else {
            self.catch_up.has_deferred_request = true;
            lower_deadline(&mut self.catch_up.check_at, self.catch_up.next_request_at);
        }
    }

    pub(crate) fn get_reply_start(&self, seat: usize, request: &BarrierRequest) -> Sequence {
        if request.is_incremental {
            request.cursor.max(self.catch_up.peers[seat].sent_sequence)
        } else {
            request.cursor
        }
    }

    pub(crate) fn handle_barrier(&mut self, seat: usize, request: BarrierRequest) {
        let BarrierRequest { id, is_incremental, digest, .. } = request;
        // The peer repeats its request while a large reply is in transit, and asks again if that one is lost.
        if !is_incremental && self.host.is_sending_large_message(self.group.seats[seat].node) {
            return;
        }
        let (start, end) = (self.get_reply_start(seat, &request), self.latest_sequence);
        self.catch_up.peers[seat].sent_sequence = end;
        let is_equal = digest == self.committed.statistics.digest.to_le_bytes();
        let registers = if is_equal { Vec::new() } else { self.committed.collect_changes(start) };
        let votes =
            self.pending.collect_votes_after(if is_incremental { start } else { Sequence::default() });
        let has_near_majority = self.has_near_majority();
        let reply = BarrierReply {
            id,
            is_incremental,
            has_near_majority,
            start,
            end,
            registers,
            votes,
            references: References::default(),
            has_large_proposal: self.proposals.large_weight > 0,
        };
        let reply = self.insert_references(reply);
        self.send_message(&[self.group.seats[seat].node], Message::BarrierReply(reply));
    }

    pub(crate) fn handle_barrier_reply(&mut self, seat: usize, mut reply: BarrierReply) {
        let peer = &mut self.catch_up.peers[seat];
        (peer.has_near_majority, peer.has_large_proposal) =
            (reply.has_near_majority, reply.has_large_proposal);
        if reply.id < self.catch_up.first_barrier_id {
            return;
        }
        let is_resolved = self.resolve_references(&mut reply);
        let peer = &mut self.catch_up.peers[seat];
        peer.has_complete_report &= is_resolved;
        if reply.start > peer.received_sequence || (reply.is_incremental && !peer.has_complete_report) {
            // A reply was lost or a reference is unknown, so this one is not a whole snapshot.
            peer.has_complete_report = false;
            let interval = self.settings.lag_timeout * 2;
            if peer.complete_request_at.is_none_or(|at| self.now >= at + interval) {
                let id = self.host.allocate_sequence();
                self.send_barrier_request(seat, id);
            }
            return;
        }
        let divergence = self.committed.registers.find_divergences(&reply.registers).next();
        if let Some(divergence) = divergence {
            return self.record_divergence(divergence);
        }
        let peer = &mut self.catch_up.peers[seat];
        if !reply.is_incremental {
            (peer.has_complete_report, peer.complete_request_at) = (true, None);
        }
        peer.received_sequence = peer.received_sequence.max(reply.end);
        peer.received_barrier_id = peer.received_barrier_id.max(reply.id);
        self.reads.record_reply(seat, reply.id, peer.received_sequence);

        for (sequence, transaction) in reply.votes {
            let is_known = self.pending.by_id.contains_key(&transaction.id);
            if is_known || transaction.get_status(&self.committed.registers) != Status::Superseded {
                let reported =
                    &mut self.pending.get_or_insert(&transaction, self.now).reported_sequences[seat];
                *reported = Some(reported.map_or(sequence, |earlier| earlier.min(sequence)));
            }
        }
        self.committed.registers.retain_newer(&mut reply.registers);
        for (name, register) in &reply.registers {
            self.host.report_unapplied_change(name);
            self.mark_committed(register.transaction);
        }
        let peer = &mut self.catch_up.peers[seat];
        if !reply.registers.is_empty() {
            peer.missing_registers.merge_registers(reply.registers);
            peer.missing_since.get_or_insert(self.now);
            self.catch_up.should_try_merge = true;
        }
        peer.advance_cursor();
    }

    /// Removes from each peer's missing registers those that a change of `names` has made unnecessary.
    pub(crate) fn prune_missing_registers(&mut self, names: &[RefName]) {
        let mut divergence = None;
        for peer in self.catch_up.peers.iter_mut().filter(|peer| !peer.missing_registers.is_empty()) {
            let overlapping = names.iter().flat_map(|name| peer.missing_registers.iterate_overlapping(name));
            let reached = overlapping.filter(|(name, register)| {
                register.version <= self.committed.registers.get_version(name.as_str())
            });
            for name in reached.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
                if let Some(stored) = peer.missing_registers.0.remove(&name)
                    && divergence.is_none()
                {
                    let Register { version, transaction, .. } = stored.register;
                    divergence = self.committed.registers.check_register(&name, version, transaction);
                }
            }
            peer.advance_cursor();
        }
        divergence.into_iter().for_each(|divergence| self.record_divergence(divergence));
    }

    pub(crate) fn schedule_catch_up(&mut self) {
        lower_deadline(&mut self.catch_up.check_at, self.now + self.settings.catch_up_delay);
    }

    /// Fetches the objects that transactions lack. Then merges the snapshots whose objects are already
    /// present, and returns whether it tried.
    pub(crate) fn advance_catch_up(&mut self) -> bool {
        if std::mem::take(&mut self.catch_up.should_fetch_transactions) && self.own_seat.is_some() {
            self.fetch_transaction_objects();
        }
        if self.catch_up.merge.is_some() || !std::mem::take(&mut self.catch_up.should_try_merge) {
            return false;
        }
        for seat in self.iterate_peer_seats() {
            let snapshot = self.catch_up.peers[seat].missing_registers.clone();
            if !snapshot.is_empty() && !self.merge_snapshot(&snapshot) {
                self.schedule_catch_up();
            }
        }
        true
    }

    /// Returns the registers that a merge of `snapshot` changes, and their objects.
    pub(crate) fn select_newer_registers(
        &self,
        snapshot: &Registers,
    ) -> (Vec<(RefName, Register)>, Vec<ObjectId>) {
        let mut registers = snapshot.collect_registers();
        self.committed.registers.retain_newer(&mut registers);
        let oids = registers.iter().filter_map(|(_, register)| register.get_oid()).collect();
        (registers, oids)
    }

    /// Merges a whole snapshot if it fits and its objects are present, and returns whether it did.
    fn merge_snapshot(&mut self, snapshot: &Registers) -> bool {
        if !self.has_space_for_merge(snapshot) {
            return false;
        }
        let (registers, oids) = self.select_newer_registers(snapshot);
        let has_objects = self.host.touch_objects(&oids);
        if has_objects {
            self.change_registers(registers, None);
        }
        has_objects
    }

    fn finish_merge(&mut self) {
        let Some((seat, snapshot, started_at)) = self.catch_up.merge.take() else { return };
        if self.merge_snapshot(&snapshot) {
            if let Some(since) = &mut self.catch_up.peers[seat].missing_since {
                *since = started_at.max(*since);
            }
        } else {
            // The source is down, or has moved on and collected the objects: get newer snapshots.
            self.catch_up.failure_count += 1;
            self.catch_up.next_merge_at =
                self.now + self.add_round_trips(self.settings.catch_up_delay * 4, 1);
            self.request_changes();
        }
        self.catch_up.should_try_merge = true;
    }

    /// Fetches what is still missing after the messages in flight have had time to arrive.
    pub(crate) fn check_catch_up(&mut self) {
        let now = self.now;
        if self.catch_up.check_at.take_if(|check_at| *check_at <= now).is_none() || self.own_seat.is_none() {
            return;
        }
        let mut waiting = self
            .pending
            .by_id
            .values()
            .filter(|pending| pending.is_committed || pending.open_accept.is_some());
        if std::mem::take(&mut self.catch_up.has_deferred_request)
            || waiting.any(|pending| !pending.lacks_objects)
        {
            self.request_changes();
        }
        self.fetch_transaction_objects();
        self.fetch_snapshot_objects();
    }

    /// Returns `preferred` if it is responsive, except that every second failure tries another peer.
    fn choose_source(&self, preferred: Option<NodeId>, failure_count: usize) -> Option<NodeId> {
        let nodes: Vec<NodeId> =
            self.list_responsive_peers().iter().map(|(_, seat)| self.group.seats[*seat].node).collect();
        let fallback = nodes.get(failure_count / 2 % nodes.len().max(1)).copied();
        preferred.filter(|node| failure_count.is_multiple_of(2) && nodes.contains(node)).or(fallback)
    }

    /// Fetches from one source, for the transaction that has waited longest and all others with that source.
    fn fetch_transaction_objects(&mut self) {
        if self.catch_up.is_fetching_transactions {
            return;
        }
        let waiting = self.pending.by_id.values().filter(|pending| pending.lacks_objects);
        let Some(first) = waiting.clone().min_by_key(|pending| pending.next_fetch_at) else { return };
        if self.now < first.next_fetch_at {
            return lower_deadline(&mut self.catch_up.check_at, first.next_fetch_at);
        }
        let retry_at = self.now + self.add_round_trips(self.settings.catch_up_delay * 4, 1);
        let choose_source = |pending: &Pending| {
            self.choose_source(pending.open_accept.map(|accept| accept.coordinator), pending.fetch_count)
        };
        let Some(source) = choose_source(first) else {
            return lower_deadline(&mut self.catch_up.check_at, retry_at);
        };
        let batch = waiting
            .filter(|pending| pending.next_fetch_at <= self.now && choose_source(pending) == Some(source));
        let transactions: Vec<_> = batch.map(|pending| pending.transaction.clone()).collect();
        for transaction in &transactions {
            let pending = self.pending.get_or_insert(transaction, self.now);
            (pending.fetch_count, pending.next_fetch_at) = (pending.fetch_count + 1, retry_at);
        }
        let wants =
            transactions.iter().flat_map(|transaction| self.collect_required_oids(transaction)).collect();
        let haves =
            self.collect_local_oids(transactions.iter().flat_map(|transaction| transaction.iterate_names()));
        self.catch_up.is_fetching_transactions = true;
        self.host.fetch_objects(FetchRequest { kind: FetchKind::Transactions, source, wants, haves });
    }

    fn fetch_snapshot_objects(&mut self) {
        let has_missing = |seat: &usize| !self.catch_up.peers[*seat].missing_registers.is_empty();
        if self.catch_up.merge.is_some() || !self.iterate_peer_seats().any(|seat| has_missing(&seat)) {
            return;
        }
        let has_space =
            |seat: &usize| self.has_space_for_merge(&self.catch_up.peers[*seat].missing_registers);
        let mergeable_seats: Vec<usize> =
            self.iterate_peer_seats().filter(has_missing).filter(has_space).collect();
        if mergeable_seats.is_empty() {
            return lower_deadline(&mut self.catch_up.check_at, self.now + self.settings.request_timeout);
        }
        let responsive_seats = self.list_responsive_peers().into_iter().map(|(_, seat)| seat);
        let seats: Vec<usize> = responsive_seats.filter(|seat| mergeable_seats.contains(seat)).collect();
        if seats.is_empty() || self.now < self.catch_up.next_merge_at {
            // If only unresponsive peers have reported the registers, the others report or recover them.
            self.request_changes();
            let delay = if seats.is_empty() {
                self.settings.attempt_timeout
            } else {
                self.settings.catch_up_delay * 4
            };
            return lower_deadline(&mut self.catch_up.check_at, self.now + delay);
        }
        let seat = seats[self.catch_up.failure_count % seats.len()];
        let snapshot = self.catch_up.peers[seat].missing_registers.clone();
        let wants = snapshot.iterate_prefix("").filter_map(|(_, register)| register.get_oid()).collect();
        let haves = self.collect_local_oids(snapshot.iterate_prefix("").map(|(name, _)| name));
        self.catch_up.merge = Some((seat, snapshot, self.now));
        let source = self.group.seats[seat].node;
        self.host.fetch_objects(FetchRequest { kind: FetchKind::Merge, source, wants, haves });
    }

    pub(crate) fn collect_local_oids<'a>(&self, names: impl Iterator<Item = &'a RefName>) -> Vec<ObjectId> {
        names.filter_map(|name| self.committed.registers.get_register(name.as_str())?.get_oid()).collect()
    }
}
