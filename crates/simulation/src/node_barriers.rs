//! The host of [`NodeBarriers`], and the check of every reply that counts for a barrier.
//!
//! Two further repositories exist only as changes. They fill the change logs, the replies and the marks.

use std::time::Duration;

use rand::RngExt;
use refquorum_replication::{
    NodeBarrierAction, NodeBarrierResult, NodeBarriers, NodeMessage, ScanPage, ScanRequest, Selector,
    Sequence, Status, Summary, Timestamp,
};
use refquorum_types::{Epoch, GroupId, NodeId, ObjectFormat, RepositoryId, RepositoryKey};

use crate::disk::Image;
use crate::simulation::Event;
use crate::{NODE_COUNT, Simulation};

const fn build_repository_id(number: u8) -> RepositoryId {
    let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [number; 12] };
    RepositoryId { group: GroupId(1), key }
}

pub(crate) static REPOSITORY: RepositoryId = build_repository_id(1);
static OTHER_REPOSITORIES: [RepositoryId; 2] = [build_repository_id(0), build_repository_id(2)];

/// The epoch of a barrier, and the durable image of each node.
pub(crate) type PeerStates = (Epoch, [Image; NODE_COUNT]);

#[derive(Clone, Debug)]
pub(crate) enum NodeBarrierEvent {
    Result(NodeBarrierResult),
    Timer(NodeId),
    ScanStart(usize, ScanRequest),
    ScanEnd(usize, ScanRequest, Option<ScanPage>),
}

impl Simulation {
    fn call_node_barriers(&mut self, node: usize, action: impl FnOnce(&mut NodeBarriers, Timestamp)) {
        let now = self.nodes[node].get_local_time(self.now);
        action(&mut self.nodes[node].get_process_mut().node_barriers.borrow_mut(), now);
        self.perform_node_actions(node);
    }

    pub(crate) fn perform_node_actions(&mut self, node: usize) {
        let actions = self.nodes[node].get_process_mut().node_barriers.borrow_mut().take_actions();
        for action in actions {
            let (delay, event) = match action {
                NodeBarrierAction::Send(peer, message) => {
                    let event = Event::NodeMessage { sender: node, message };
                    self.transmit_event(
                        node,
                        peer.0 as usize,
                        self.scenario.node_message_loss_probability,
                        event,
                    );
                    continue;
                }
                NodeBarrierAction::Deliver(_, result) => (Duration::ZERO, NodeBarrierEvent::Result(result)),
                NodeBarrierAction::StartTimer(peer, delay) => (delay, NodeBarrierEvent::Timer(peer)),
                NodeBarrierAction::Scan(peer, request) => {
                    let peer = peer.0 as usize;
                    (self.scenario.latencies[node][peer], NodeBarrierEvent::ScanStart(peer, request))
                }
            };
            self.schedule_node_barrier_event(delay, node, event);
        }
    }

    fn schedule_node_barrier_event(&mut self, delay: Duration, node: usize, event: NodeBarrierEvent) {
        let delay = self.sample_delay(delay);
        self.schedule_event(delay, node, Event::NodeBarrier(Box::new(event)));
    }

    pub(crate) fn deliver_node_message(&mut self, node: usize, sender: usize, message: NodeMessage) {
        self.change_other_repositories(node);
        let machine = self.nodes[node].machine.borrow();
        let epoch = machine.find_voting_seat().map(|_| machine.disk.durable.group.epoch);
        drop(machine);
        self.call_node_barriers(node, |barriers, now| {
            barriers.handle_message(NodeId(sender as u64), message, now, |_| epoch);
        });
    }

    pub(crate) fn poll_changes(&mut self, node: usize, peer: usize) {
        if self.scenario.runs_anti_entropy {
            let interval = self.scenario.settings.lag_timeout;
            self.call_node_barriers(node, |barriers, now| {
                barriers.poll_peer(NodeId(peer as u64), interval, now)
            });
        }
    }

    pub(crate) fn change_other_repositories(&mut self, node: usize) {
        for repository in &OTHER_REPOSITORIES {
            if self.scenario.uses_node_barriers
                && self.random.random_bool(self.scenario.other_change_probability)
            {
                let summary = Summary::new(0, self.random.random());
                self.call_node_barriers(node, |barriers, _| barriers.record_change(repository, summary));
            }
        }
    }

    /// A node barrier needs a cursor and a baseline, which only earlier reads establish.
    pub(crate) fn issue_background_reads(&mut self) {
        for node in 0..NODE_COUNT {
            if self.nodes[node].is_running() && self.random.random_bool(0.3) {
                self.start_read(node, Selector::Prefix("".into()), true);
            }
        }
    }

    pub(crate) fn handle_node_barrier_event(&mut self, node: usize, event: NodeBarrierEvent) {
        match event {
            NodeBarrierEvent::Result(result) if self.nodes[node].get_replica().is_some() => {
                self.check_result(node, result);
                self.call_replica(node, |replica| replica.handle_node_barrier_result(result));
            }
            NodeBarrierEvent::Result(_) => {}
            NodeBarrierEvent::Timer(peer) => {
                self.call_node_barriers(node, |barriers, now| barriers.send_deferred_request(peer, now));
            }
            NodeBarrierEvent::ScanStart(peer, request) => {
                let event =
                    NodeBarrierEvent::ScanEnd(peer, request.clone(), self.scan_peer(node, peer, &request));
                self.schedule_node_barrier_event(self.scenario.latencies[peer][node], node, event);
            }
            NodeBarrierEvent::ScanEnd(peer, request, mut page) => {
                let digest = self.nodes[node].machine.borrow().disk.current.digest;
                page.iter_mut()
                    .for_each(|page| page.summaries.retain(|(_, summary)| !summary.matches_digest(digest)));
                self.call_node_barriers(node, |barriers, _| {
                    barriers.handle_scan_end(NodeId(peer as u64), &request, page);
                });
            }
        }
    }

    /// With a limit of 1, the simulated repository is on the second page.
    fn scan_peer(&mut self, node: usize, peer: usize, request: &ScanRequest) -> Option<ScanPage> {
        let machine = self.nodes[peer].machine.clone();
        let machine = machine.borrow();
        machine.find_voting_seat()?;
        if !self.is_reachable(node, peer) || machine.disk.durable.group.epoch != request.epoch {
            return None;
        }
        self.call_node_barriers(peer, |barriers, _| {
            barriers.add_subscription(NodeId(node as u64), request.group)
        });
        if request.limit == 1 && request.start_after.is_none() {
            return Some(ScanPage { summaries: Vec::new(), next_start: Some(OTHER_REPOSITORIES[0].clone()) });
        }
        let image = &machine.disk.current;
        let summary = Summary::new(image.digest, image.votes.is_empty() && image.divergence.is_none());
        Some(ScanPage { summaries: vec![(REPOSITORY.clone(), summary)], next_start: None })
    }

    pub(crate) fn record_peer_states(&mut self, node: usize, id: Sequence, epoch: Epoch) {
        let images = std::array::from_fn(|peer| self.nodes[peer].machine.borrow().disk.durable.clone());
        self.nodes[node].get_process_mut().barrier_states.insert(id, (epoch, images));
    }

    /// A reply that counts claims that the peer was not in a later epoch when the barrier began, and had no register
    /// that the replica lacks and no vote that is still undecided.
    fn check_result(&mut self, node: usize, NodeBarrierResult { id, peer, mark }: NodeBarrierResult) {
        let (state, peer) = (&self.nodes[node], peer.0 as usize);
        let (Some(replica), Some(process)) = (state.get_replica(), &state.process) else { return };
        if mark.is_some_and(|mark| !mark.matches_digest(replica.get_digest())) {
            return;
        }
        let (epoch, images) = &process.barrier_states[&id];
        let (image, registers) = (&images[peer], replica.get_registers());
        let current_votes = &self.nodes[peer].machine.borrow().disk.current.votes;
        let lacks_register = image
            .registers
            .iter()
            .any(|(name, stored)| registers.get_version(name.as_str()) < stored.register.version);
        // A rollback can bring back a vote that the peer had dropped.
        let lacks_vote = *epoch == self.group.epoch
            && image.votes.iter().any(|(id, vote)| {
                current_votes.get(id) == Some(vote)
                    && vote.transaction.get_status(registers) != Status::Superseded
            });
        self.statistics.node_reply_count += 1;
        if image.group.epoch > *epoch || lacks_register || lacks_vote {
            self.checker.report_violation(format!(
                "node barrier: n{node} counts n{peer} for {id:?}, which had {image:?}"
            ));
        }
    }
}
