//! Barriers per node pair: one request to a peer serves the reads of all repositories that have not changed.
//!
//! The peer reports the repositories that changed since a cursor, and this node marks those in which it may be behind.
//! For an unmarked repository, the reply counts as a barrier reply without registers or votes. `docs/protocol.md`
//! has the argument. The host serializes all calls, and performs [`NodeBarriers::take_actions`] after them.

mod baseline;
mod change_log;
mod marks;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use refquorum_types::{Epoch, GroupId, NodeId, QUORUM_SIZE, RepositoryId, SEAT_COUNT};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::baseline::Baseline;
pub use self::baseline::{ScanPage, ScanRequest};
use self::change_log::ChangeLog;
use self::marks::Marks;
use crate::{Sequence, Settings, Timestamp};

/// Further barriers do not use a peer for which this many wait.
const MAX_WAITER_COUNT: usize = 8192;

/// The state of one replica, as far as a reader needs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Summary {
    /// The replica has no vote, and its registers have this digest.
    Settled([u8; 16]),
    /// The replica has a vote or a divergence.
    Unsettled,
}

impl Summary {
    pub fn new(digest: u128, is_settled: bool) -> Self {
        if is_settled { Self::Settled(digest.to_le_bytes()) } else { Self::Unsettled }
    }

    /// Returns whether a replica that has, or has had, `digest` lacks nothing of the summarized one.
    pub fn matches_digest(self, digest: u128) -> bool {
        self == Self::new(digest, true)
    }
}

/// A counter of one process. `run` is the proposer id of that process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct RunCounter {
    run: u64,
    counter: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeBarrierRequest {
    id: RunCounter,
    cursor: Option<RunCounter>,
    /// The groups of the waiting barriers.
    groups: Vec<GroupId>,
}

/// The changes in the positions `(start, end]` of the sender's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeBarrierReply {
    id: RunCounter,
    start: RunCounter,
    end: u64,
    is_truncated: bool,
    changes: Vec<(RepositoryId, Summary)>,
    /// The epochs of those requested groups in which the sender votes for every repository.
    epochs: Vec<(GroupId, Epoch)>,
}

/// It may be lost, duplicated or reordered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeMessage {
    Request(NodeBarrierRequest),
    Reply(NodeBarrierReply),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeBarrierMode {
    /// Asks two peers, and waits for a request that other barriers can share.
    Shared,
    /// Asks two peers at once.
    Immediate,
    /// Asks at least three peers, because a reply is overdue.
    Hedged,
}

/// A barrier of one replica.
#[derive(Clone, Debug)]
pub struct NodeBarrier {
    pub id: Sequence,
    pub epoch: Epoch,
    pub digest: u128,
    pub mode: NodeBarrierMode,
    /// The peers that may be asked, with their round trips, nearest first.
    pub peers: SmallVec<[(Duration, NodeId); SEAT_COUNT]>,
}

/// What the reply of `peer` means for one barrier.
#[derive(Clone, Copy, Debug)]
pub struct NodeBarrierResult {
    pub id: Sequence,
    pub peer: NodeId,
    /// `None` if the repository is not marked. [`Summary::Unsettled`] also stands for a reply that does not cover it.
    pub mark: Option<Summary>,
}

#[derive(Debug)]
pub enum NodeBarrierAction {
    Send(NodeId, NodeMessage),
    /// Asks for [`Replica::handle_node_barrier_result`](crate::Replica::handle_node_barrier_result), if it is loaded.
    Deliver(RepositoryId, NodeBarrierResult),
    /// Asks for [`NodeBarriers::send_deferred_request`] after this delay.
    StartTimer(NodeId, Duration),
    /// Asks for one call of [`NodeBarriers::handle_scan_end`], also after a failure.
    Scan(NodeId, ScanRequest),
}

struct Waiter {
    repository: RepositoryId,
    barrier_id: Sequence,
    epoch: Epoch,
    /// Requests with a greater id were sent after the barrier began.
    previous_id: u64,
}

/// What this node knows of one peer.
#[derive(Default)]
struct Link {
    cursor: Option<RunCounter>,
    /// The marks of these groups are current up to `cursor`.
    baselines: BTreeMap<GroupId, Baseline>,
    scan_id: Option<u64>,
    waiters: VecDeque<Waiter>,
    sent_id: u64,
    sent_at: Timestamp,
    answered_id: u64,
    /// Set while a request is in flight: the time of the oldest one, or of the last reply.
    unanswered_since: Option<Timestamp>,
}

impl Link {
    fn has_deferred_request(&self) -> bool {
        self.waiters.back().is_some_and(|waiter| waiter.previous_id >= self.sent_id)
    }

    /// Returns whether no request is in flight, or the last one is probably lost.
    fn is_idle(&self, now: Timestamp, timeout: Duration) -> bool {
        self.unanswered_since.is_none() || now.abs_diff(self.sent_at) >= timeout
    }

    fn discard_baselines(&mut self) {
        self.baselines.clear();
        self.scan_id = None;
    }
}

/// The barriers of one process with all of its peers. Nothing in it is stored.
pub struct NodeBarriers {
    settings: Settings,
    log: ChangeLog,
    marks: Marks,
    links: BTreeMap<NodeId, Link>,
    last_id: RunCounter,
    actions: Vec<NodeBarrierAction>,
}

impl NodeBarriers {
    /// `run` is unique to this start of the process.
    pub fn new(run: u64, settings: Settings) -> Self {
        Self {
            settings,
            log: ChangeLog::new(run),
            marks: Marks::default(),
            links: BTreeMap::new(),
            last_id: RunCounter { run, counter: 0 },
            actions: Vec::new(),
        }
    }

    pub fn has_actions(&self) -> bool {
        !self.actions.is_empty()
    }

    pub fn take_actions(&mut self) -> Vec<NodeBarrierAction> {
        std::mem::take(&mut self.actions)
    }

    /// Implements [`Host::record_change`](crate::Host::record_change).
    pub fn record_change(&mut self, repository: &RepositoryId, summary: Summary) {
        self.log.append_change(repository, summary, self.settings.change_log_capacity);
        if summary != Summary::Unsettled {
            self.marks.remove_marks(repository, |_, mark| mark == summary);
        }
    }

    /// Reports the later changes of `group` to `peer`.
    pub fn add_subscription(&mut self, peer: NodeId, group: GroupId) {
        self.log.add_subscription(peer, group);
    }

    /// Implements [`Host::start_node_barrier`](crate::Host::start_node_barrier).
    pub fn start_barrier(
        &mut self,
        repository: &RepositoryId,
        barrier: &NodeBarrier,
        now: Timestamp,
    ) -> bool {
        let mut peers = barrier.peers.clone();
        peers.retain(|(_, peer)| self.is_peer_usable(*peer, repository, barrier, now));
        let is_hedged = barrier.mode == NodeBarrierMode::Hedged;
        if peers.len() < QUORUM_SIZE - usize::from(!is_hedged) {
            return false;
        }
        if !is_hedged {
            // A request that is already due costs nothing more.
            peers.sort_by_key(|(round_trip, peer)| {
                let (link, timeout) =
                    (&self.links[peer], self.settings.barrier_hedge_delay + 2 * *round_trip);
                (
                    link.unanswered_since.is_some_and(|since| now >= since + timeout),
                    !link.has_deferred_request(),
                )
            });
            peers.truncate(QUORUM_SIZE - 1);
        }
        for (round_trip, peer) in peers {
            let link = self.links.get_mut(&peer).expect("a usable peer has a link");
            let was_deferred = link.has_deferred_request();
            link.waiters.push_back(Waiter {
                repository: repository.clone(),
                barrier_id: barrier.id,
                epoch: barrier.epoch,
                previous_id: self.last_id.counter,
            });
            // A near peer has one request in flight, so requests become fewer as the network becomes slower.
            let is_far = round_trip > self.settings.near_round_trip;
            let interval =
                if is_far { self.settings.deferred_barrier_interval } else { self.settings.lag_timeout };
            if barrier.mode == NodeBarrierMode::Immediate || link.is_idle(now, interval) {
                self.send_request(peer, now);
            } else if is_far && !was_deferred {
                let delay = interval - now.abs_diff(link.sent_at);
                self.actions.push(NodeBarrierAction::StartTimer(peer, delay));
            }
        }
        true
    }

    fn is_peer_usable(
        &mut self,
        peer: NodeId,
        repository: &RepositoryId,
        barrier: &NodeBarrier,
        now: Timestamp,
    ) -> bool {
        let link = self.links.entry(peer).or_default();
        let has_capacity = link.waiters.len() < MAX_WAITER_COUNT;
        let is_usable = self.require_baseline(peer, repository.group, barrier.epoch)
            && self.marks.get_mark(repository, peer).is_none_or(|mark| mark.matches_digest(barrier.digest))
            && has_capacity;
        // The reply sets the first cursor, or may replace an outdated mark.
        if !is_usable {
            self.poll_peer(peer, self.settings.lag_timeout, now);
        }
        is_usable
    }

    /// Asks `peer` for its changes unless the last request is younger than `min_interval`. The host calls it while
    /// the peer changes, so that no barrier meets a backlog or a gap.
    pub fn poll_peer(&mut self, peer: NodeId, min_interval: Duration, now: Timestamp) {
        let is_due = |link: &Link| link.sent_id == 0 || now.abs_diff(link.sent_at) >= min_interval;
        if self.links.get(&peer).is_some_and(is_due) {
            self.send_request(peer, now);
        }
    }

    pub fn send_deferred_request(&mut self, peer: NodeId, now: Timestamp) {
        if self.links.get(&peer).is_some_and(Link::has_deferred_request) {
            self.send_request(peer, now);
        }
    }

    fn send_request(&mut self, peer: NodeId, now: Timestamp) {
        let link = self.links.get_mut(&peer).expect("the caller has found the link");
        self.last_id.counter += 1;
        (link.sent_id, link.sent_at) = (self.last_id.counter, now);
        link.unanswered_since.get_or_insert(now);
        let mut groups: Vec<_> = link.waiters.iter().map(|waiter| waiter.repository.group).collect();
        groups.sort_unstable();
        groups.dedup();
        let request = NodeBarrierRequest { id: self.last_id, cursor: link.cursor, groups };
        self.actions.push(NodeBarrierAction::Send(peer, NodeMessage::Request(request)));
    }

    /// `get_voting_epoch` returns the durably adopted epoch of a group, if this node votes for all of its repositories.
    pub fn handle_message(
        &mut self,
        peer: NodeId,
        message: NodeMessage,
        now: Timestamp,
        get_voting_epoch: impl Fn(GroupId) -> Option<Epoch>,
    ) {
        match message {
            NodeMessage::Request(request) => {
                let max_change_count = self.settings.max_reported_change_count;
                let reply = self.log.build_reply(peer, &request, max_change_count, get_voting_epoch);
                self.actions.push(NodeBarrierAction::Send(peer, NodeMessage::Reply(reply)));
            }
            NodeMessage::Reply(reply) => self.handle_reply(peer, reply, now),
        }
    }

    fn handle_reply(&mut self, peer: NodeId, mut reply: NodeBarrierReply, now: Timestamp) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        if reply.id.run != self.last_id.run || reply.id.counter <= link.answered_id {
            return;
        }
        link.answered_id = reply.id.counter;
        link.unanswered_since = (link.answered_id < link.sent_id).then_some(now);
        let end = RunCounter { run: reply.start.run, counter: reply.end };
        match link
            .cursor
            .filter(|cursor| cursor.run == reply.start.run && cursor.counter >= reply.start.counter)
        {
            None => {
                link.cursor = Some(end);
                link.discard_baselines();
                self.marks.remove_peer(peer);
            }
            // The peer has answered the requests out of order, and the marks are newer than this reply.
            Some(cursor) if end.counter <= cursor.counter => {}
            Some(_) => {
                link.cursor = Some(end);
                reply.changes.retain(|(repository, _)| link.baselines.contains_key(&repository.group));
                for (repository, summary) in std::mem::take(&mut reply.changes) {
                    self.record_report(peer, repository, summary);
                }
                self.limit_marks();
            }
        }
        let link = self.links.get_mut(&peer).expect("links are never removed");
        while !reply.is_truncated
            && let Some(waiter) = link.waiters.pop_front_if(|waiter| waiter.previous_id < reply.id.counter)
        {
            let Waiter { repository, barrier_id, epoch, .. } = waiter;
            let is_covered = reply.epochs.binary_search(&(repository.group, epoch)).is_ok()
                && link
                    .baselines
                    .get(&repository.group)
                    .is_some_and(|baseline| baseline.is_complete_in(epoch));
            let mark =
                if is_covered { self.marks.get_mark(&repository, peer) } else { Some(Summary::Unsettled) };
            let result = NodeBarrierResult { id: barrier_id, peer, mark };
            self.actions.push(NodeBarrierAction::Deliver(repository, result));
        }
        if link.unanswered_since.is_none() && (reply.is_truncated || !link.waiters.is_empty()) {
            self.send_request(peer, now);
        }
    }

    fn record_report(&mut self, peer: NodeId, repository: RepositoryId, summary: Summary) {
        if summary != Summary::Unsettled && self.log.get_summary(&repository) == Some(summary) {
            self.marks.remove_marks(&repository, |node, _| node == peer);
        } else {
            self.marks.set_mark(repository, peer, summary);
        }
    }

    fn limit_marks(&mut self) {
        if self.marks.count_repositories() > self.settings.change_log_capacity {
            self.marks = Marks::default();
            self.links.values_mut().for_each(Link::discard_baselines);
        }
    }
}
