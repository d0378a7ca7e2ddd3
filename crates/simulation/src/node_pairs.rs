//! Runs [`NodeBarriers`] alone, for one reader and two peers with several repositories and groups. Any message or scan
//! may be delayed across any other event, which a whole simulation rarely does.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use refquorum_replication::{
    NodeBarrier, NodeBarrierAction, NodeBarrierMode, NodeBarrierResult, NodeBarriers, NodeMessage, ScanPage,
    ScanRequest, Sequence, Settings, Summary,
};
use refquorum_types::{Epoch, GroupId, NodeId, ObjectFormat, RepositoryId, RepositoryKey};

use crate::{Random, Violation};

const SEED_COUNT: u64 = 4000;
const STEP_COUNT: usize = 1500;
const REPOSITORY_COUNT: usize = 4;
/// The peers are nodes 1 and 2.
const READER: usize = 0;

/// The digest of a replica is its version.
#[derive(Clone, Copy, Default)]
struct ReplicaState {
    version: u128,
    has_vote: bool,
}

impl ReplicaState {
    fn get_summary(self) -> Summary {
        Summary::new(self.version, !self.has_vote)
    }
}

struct Node {
    barriers: NodeBarriers,
    replicas: [ReplicaState; REPOSITORY_COUNT],
    epoch: Epoch,
}

struct Barrier {
    repository_index: usize,
    epoch: Epoch,
    /// For each node, its epoch when the barrier began, and its first version without a vote since then.
    start_epochs: [Epoch; 3],
    settled_versions: [Option<u128>; 3],
}

#[derive(Clone)]
enum Event {
    Message { sender: usize, receiver: usize, message: NodeMessage },
    ScanStart(usize, ScanRequest),
    ScanEnd(usize, ScanRequest, Option<ScanPage>),
}

struct Model {
    random: Random,
    settings: Settings,
    now: Duration,
    nodes: [Node; 3],
    events: Vec<Event>,
    /// Messages that are delivered much later, or once more.
    delayed_messages: Vec<Event>,
    barriers: BTreeMap<Sequence, Barrier>,
    counted_reply_count: u64,
}

/// The last repository is in a second group.
fn build_repository_id(index: usize) -> RepositoryId {
    let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: [index as u8; 12] };
    RepositoryId { group: GroupId((index / (REPOSITORY_COUNT - 1)) as u32), key }
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let settings = Settings {
            change_log_capacity: random.random_range(1..=REPOSITORY_COUNT),
            max_reported_change_count: random.random_range(1..=REPOSITORY_COUNT),
            scan_page_length: random.random_range(1..=REPOSITORY_COUNT),
            misses_per_scan_page: 1,
            ..Settings::default()
        };
        let nodes = std::array::from_fn(|_| Node {
            barriers: NodeBarriers::new(random.random(), settings.clone()),
            replicas: Default::default(),
            epoch: Epoch(1),
        });
        let (events, delayed_messages, barriers) = Default::default();
        Self {
            random,
            settings,
            now: Duration::ZERO,
            nodes,
            events,
            delayed_messages,
            barriers,
            counted_reply_count: 0,
        }
    }

    fn run_step(&mut self) -> Result<(), String> {
        self.now += Duration::from_millis(self.random.random_range(0..10));
        let (node, index) = (self.random.random_range(0..3), self.random.random_range(0..REPOSITORY_COUNT));
        match self.random.random_range(0..500) {
            0..3 => self.restart_node(node),
            3 => self.nodes[node].epoch.0 += 1,
            4..20 => self.nodes[node].epoch = self.nodes[node].epoch.max(self.nodes[(node + 1) % 3].epoch),
            20..90 => self.change_replica(node, index),
            90..220 => self.start_barrier(index),
            220..240 => self.handle_event(true),
            _ => self.handle_event(false),
        }
        (0..3).try_for_each(|node| self.perform_actions(node))
    }

    fn restart_node(&mut self, node: usize) {
        self.nodes[node].barriers = NodeBarriers::new(self.random.random(), self.settings.clone());
        self.events.retain(|event| node != READER || matches!(event, Event::Message { .. }));
    }

    fn change_replica(&mut self, node: usize, index: usize) {
        let latest_version = self.nodes.iter().map(|node| node.replicas[index].version).fold(0, u128::max);
        let Node { barriers, replicas, .. } = &mut self.nodes[node];
        let replica = &mut replicas[index];
        replica.has_vote = self.random.random_bool(0.2);
        replica.version = match self.random.random_range(0..4) {
            0 => latest_version + 1,
            1 => latest_version.min(replica.version + 1),
            _ => latest_version,
        };
        barriers.record_change(&build_repository_id(index), replica.get_summary());
        for barrier in self.barriers.values_mut().filter(|barrier| barrier.repository_index == index) {
            let version = &mut barrier.settled_versions[node];
            *version = version.or((!replica.has_vote).then_some(replica.version));
        }
    }

    fn start_barrier(&mut self, index: usize) {
        let Node { replicas, epoch, .. } = self.nodes[READER];
        let barrier = NodeBarrier {
            id: Sequence { generation: 0, counter: self.barriers.len() as u64 },
            epoch,
            digest: replicas[index].version,
            mode: if self.random.random() { NodeBarrierMode::Shared } else { NodeBarrierMode::Immediate },
            peers: [1, 2].map(|peer| (Duration::ZERO, NodeId(peer))).into_iter().collect(),
        };
        if self.nodes[READER].barriers.start_barrier(&build_repository_id(index), &barrier, self.now) {
            let nodes = self.nodes.each_ref();
            let settled_versions = nodes
                .map(|node| node.replicas[index])
                .map(|replica| (!replica.has_vote).then_some(replica.version));
            let start_epochs = nodes.map(|node| node.epoch);
            self.barriers.insert(
                barrier.id,
                Barrier { repository_index: index, epoch, start_epochs, settled_versions },
            );
        }
    }

    fn handle_event(&mut self, is_delayed: bool) {
        let events = if is_delayed { &mut self.delayed_messages } else { &mut self.events };
        let Some(last_index) = events.len().checked_sub(1) else { return };
        let event = events.swap_remove(self.random.random_range(0..=last_index));
        if matches!(event, Event::Message { .. }) && self.random.random_bool(0.1) {
            self.delayed_messages.push(event.clone());
            if self.random.random() {
                return;
            }
        }
        match event {
            Event::Message { sender, receiver, message } => {
                let Node { barriers, epoch, .. } = &mut self.nodes[receiver];
                barriers.handle_message(NodeId(sender as u64), message, self.now, |_| Some(*epoch));
            }
            Event::ScanStart(peer, request) => {
                let page = (self.nodes[peer].epoch == request.epoch).then(|| self.scan_peer(peer, &request));
                self.events.push(Event::ScanEnd(peer, request, page));
            }
            Event::ScanEnd(peer, request, page) => {
                self.nodes[READER].barriers.handle_scan_end(NodeId(peer as u64), &request, page);
            }
        }
    }

    fn scan_peer(&mut self, peer: usize, request: &ScanRequest) -> ScanPage {
        self.nodes[peer].barriers.add_subscription(NodeId(READER as u64), request.group);
        let is_selected = |index: &usize| {
            let repository = build_repository_id(*index);
            repository.group == request.group && Some(repository) > request.start_after
        };
        let indexes: Vec<_> = (0..REPOSITORY_COUNT).filter(is_selected).take(request.limit).collect();
        let next_start = indexes.get(request.limit - 1).copied().map(build_repository_id);
        let summaries = indexes.into_iter().filter_map(|index| {
            let summary = self.nodes[peer].replicas[index].get_summary();
            let is_equal = summary.matches_digest(self.nodes[READER].replicas[index].version);
            (!is_equal).then(|| (build_repository_id(index), summary))
        });
        ScanPage { summaries: summaries.collect(), next_start }
    }

    fn perform_actions(&mut self, node: usize) -> Result<(), String> {
        for action in self.nodes[node].barriers.take_actions() {
            match action {
                NodeBarrierAction::Send(peer, message) => {
                    self.events.push(Event::Message { sender: node, receiver: peer.0 as usize, message });
                }
                NodeBarrierAction::Scan(peer, request) => {
                    self.events.push(Event::ScanStart(peer.0 as usize, request))
                }
                NodeBarrierAction::Deliver(_, result) => self.check_result(result)?,
                NodeBarrierAction::StartTimer(..) => unreachable!("no peer is far"),
            }
        }
        Ok(())
    }

    fn check_result(
        &mut self,
        NodeBarrierResult { id, peer, mark }: NodeBarrierResult,
    ) -> Result<(), String> {
        let (barrier, peer) = (&self.barriers[&id], peer.0 as usize);
        let version = self.nodes[READER].replicas[barrier.repository_index].version;
        if mark.is_some_and(|mark| !mark.matches_digest(version)) {
            return Ok(());
        }
        self.counted_reply_count += 1;
        let (peer_version, peer_epoch) = (barrier.settled_versions[peer], barrier.start_epochs[peer]);
        if peer_version.is_some_and(|peer_version| peer_version <= version) && peer_epoch <= barrier.epoch {
            return Ok(());
        }
        Err(format!(
            "a reader with version={version} in {:?} counts a peer with version={peer_version:?} in {peer_epoch:?}",
            barrier.epoch
        ))
    }
}

pub(crate) fn run_node_pairs() -> Result<(), Violation> {
    let mut counted_reply_count = 0;
    for seed in 0..SEED_COUNT {
        let mut model = Model::new(seed);
        let result = (0..STEP_COUNT).try_for_each(|_| model.run_step());
        result.map_err(|error| Violation(format!("node barrier: seed={seed}: {error}")))?;
        counted_reply_count += model.counted_reply_count;
    }
    assert!(counted_reply_count >= 10 * SEED_COUNT, "counted_reply_count={counted_reply_count} is too low");
    Ok(())
}
