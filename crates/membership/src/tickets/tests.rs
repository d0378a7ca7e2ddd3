//! Simulates shutdowns, restored images and single grant messages on nodes that each have seats in several groups.
//! No node has a mark, so only the tickets and the witness keep a stale disk from voting.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_placement::{ClusterMap, NodeDescription};

use super::*;
use crate::{Continuity, Founding, PeerObserver, Report, SeatTask, StateUpdate, create_first_map};

const STEP_COUNT: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    ThreeRollbacks,
    StoreNonce,
    ForgetGrants,
    IgnoreContinuityId,
    TrustUnverifiedGrantor,
    WitnessOverridesTicket,
    RedeemByOneGroup,
    SilenceIsRefusal,
}

#[derive(Clone, Default)]
struct Disk {
    state: State,
    ticket_file: Option<ShutdownTicket>,
    /// The votes under the storage id of `state`.
    vote_count: u64,
}

#[derive(Default)]
struct Machine {
    disk: Disk,
    images: Vec<Disk>,
    nonce: u64,
    rounds: [GrantResponses; 2],
    round_index: usize,
}

struct Simulation {
    generator: StdRng,
    mutation: Option<Mutation>,
    map: Arc<ClusterMap>,
    machines: BTreeMap<NodeId, Machine>,
    rolled_back_nodes: BTreeSet<NodeId>,
    /// By storage id.
    vote_counts: BTreeMap<u64, u64>,
    redemption_count: usize,
    has_stale_vote: bool,
}

/// Reaches no peer, so only refusals discard a ticket.
struct IsolatedObserver;

impl PeerObserver for IsolatedObserver {
    fn test_peer(&self, _: NodeId, _: impl FnOnce(&Report) -> bool) -> bool {
        false
    }
}

impl Simulation {
    fn new(seed: u64, node_count: usize, group_count: u32, mutation: Option<Mutation>) -> Self {
        let mut generator = StdRng::seed_from_u64(seed);
        let describe_node = |index| NodeDescription {
            name: format!("east-{index}"),
            site: "east".into(),
            peer_address: "host:1".into(),
            weight: 1,
        };
        let map =
            ClusterMap::create_initial((0..node_count).map(describe_node).collect(), group_count).unwrap();
        let (mut machines, mut storage_ids) = (BTreeMap::<_, Machine>::new(), BTreeMap::new());
        for node in &map.nodes {
            let state = &mut machines.entry(node.id).or_default().disk.state;
            state.founding = Founding::Permitted;
            state.handle_start(node.id, Continuity::Unverified, generator.random());
            storage_ids.insert(node.id, state.promise_founding(7).unwrap());
        }
        let mut simulation = Self {
            generator,
            mutation,
            map: create_first_map(map, 7, &storage_ids).into(),
            machines,
            rolled_back_nodes: BTreeSet::new(),
            vote_counts: BTreeMap::new(),
            redemption_count: 0,
            has_stale_vote: false,
        };
        storage_ids.keys().for_each(|node| simulation.adopt_map(*node));
        simulation
    }

    fn get_machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.get_mut(&node).unwrap()
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        self.machines.keys().copied().collect()
    }

    fn build_view(&self, node: NodeId) -> View {
        View::new(node, 0, self.machines[&node].disk.state.clone(), false)
    }

    fn adopt_map(&mut self, node: NodeId) {
        let (map, revocations, random_id) =
            (Some(self.map.clone()), Some(Arc::default()), self.generator.random());
        let update = StateUpdate { cluster_id: 7, map, revocations, ..StateUpdate::default() };
        self.get_machine(node).disk.state.handle_update(node, update, random_id);
    }

    fn start_process(&mut self, node: NodeId, continuity: Continuity) {
        let (mutation, nonce, random_id) = (self.mutation, self.generator.random(), self.generator.random());
        let machine = self.get_machine(node);
        (machine.nonce, machine.rounds, machine.round_index) = (nonce, Default::default(), 0);
        if let Some(ticket) = machine.disk.ticket_file.take() {
            machine.disk.state.import_ticket(ticket);
        }
        if mutation == Some(Mutation::WitnessOverridesTicket) && continuity == Continuity::Verified {
            machine.disk.state.redeem_ticket(random_id);
        }
        machine.disk.state.handle_start(node, continuity, random_id);
    }

    /// Creates an image while the machine is off. The node has had no contact with `absent_nodes`.
    fn reboot_with_ticket(&mut self, node: NodeId, absent_nodes: &[NodeId]) {
        let peers = self.machines.iter().filter(|(peer, _)| !absent_nodes.contains(peer));
        let contacts = peers.map(|(peer, machine)| {
            (
                *peer,
                PeerContact { continuity_id: machine.disk.state.get_continuity_id(), age: Duration::ZERO },
            )
        });
        let Some(ticket) = self.build_view(node).create_ticket(&contacts.collect()) else { return };
        let machine = self.get_machine(node);
        machine.disk.ticket_file = Some(ticket);
        machine.images.push(machine.disk.clone());
        self.start_process(node, Continuity::Unverified);
    }

    /// Has no effect if a group would exceed the fault model.
    fn restore_image(&mut self, node: NodeId, age: usize) {
        let nodes = &self.rolled_back_nodes | &BTreeSet::from([node]);
        let max_count = 2 + usize::from(self.mutation == Some(Mutation::ThreeRollbacks));
        let count_rollbacks = |group| self.map.list_members(group).intersection(&nodes).count();
        if self.map.iterate_groups().all(|(group, _)| count_rollbacks(group) <= max_count)
            && let Some(image) = self.machines[&node].images.iter().nth_back(age).cloned()
        {
            self.rolled_back_nodes = nodes;
            self.get_machine(node).disk = image;
            self.start_process(node, Continuity::Unverified);
        }
    }

    fn request_grant(&mut self, node: NodeId, peer: NodeId) {
        let (mutation, machine) = (self.mutation, &self.machines[&node]);
        let Some(ticket) = machine.disk.state.tickets.pending_ticket.clone() else { return };
        let Some((_, mut request)) = ticket.build_requests(machine.nonce).find(|(id, _)| *id == peer) else {
            return;
        };
        let Machine { disk, nonce, .. } = self.get_machine(peer);
        match mutation {
            Some(Mutation::StoreNonce) => request.nonce = 0,
            Some(Mutation::ForgetGrants) => {
                disk.state.tickets.granted_nonces.retain(|id, _| *id == ticket.id)
            }
            Some(Mutation::IgnoreContinuityId) => request.continuity_id = disk.state.get_continuity_id(),
            _ => {}
        }
        let mut grant = disk.state.grant_ticket(request, *nonce);
        if let Some(grant) = &mut grant {
            grant.is_verified |= mutation == Some(Mutation::TrustUnverifiedGrantor);
        }
        let machine = self.get_machine(node);
        machine.rounds[machine.round_index].insert(peer, grant);
    }

    fn finish_round(&mut self, node: NodeId) {
        let (mut view, random_id) = (self.build_view(node), self.generator.random::<u64>());
        if self.mutation == Some(Mutation::RedeemByOneGroup)
            && let Some(ticket) = view.state.tickets.pending_ticket.as_mut().map(Arc::make_mut)
        {
            let selected_group = self.generator.random_range(0..self.map.groups.len());
            ticket.group_peers.retain(|group, _| group.0 as usize == selected_group);
        }
        let silent_nodes = (self.mutation == Some(Mutation::SilenceIsRefusal)).then(|| self.list_nodes());
        let machine = self.get_machine(node);
        for peer in silent_nodes.into_iter().flatten() {
            machine.rounds[machine.round_index].entry(peer).or_insert(None);
        }
        machine.round_index ^= 1;
        if machine.round_index == 0 {
            match view.select_redemption_step(&IsolatedObserver, &std::mem::take(&mut machine.rounds)) {
                RedemptionStep::Redeem => {
                    machine.disk.state.redeem_ticket(random_id);
                    self.redemption_count += 1;
                }
                RedemptionStep::Discard
                | RedemptionStep::DiscardAfterShortTimeout
                | RedemptionStep::DiscardAfterLongTimeout => machine.disk.state.discard_ticket(random_id),
                RedemptionStep::Retry => {}
            }
            self.cast_vote(node);
        }
    }

    fn run_rounds(&mut self, node: NodeId, peers: &[NodeId], round_count: usize) {
        for _ in 0..round_count {
            peers.iter().for_each(|peer| self.request_grant(node, *peer));
            self.finish_round(node);
        }
    }

    fn merge_seats(&mut self, node: NodeId) {
        self.adopt_map(node);
        let identity = self.machines[&node].disk.state.identity;
        if !identity.is_registered {
            self.map = self.map.replace_storage(node, identity.storage_id).unwrap().into();
            self.adopt_map(node);
            self.get_machine(node).disk.vote_count = 0;
        }
        let view = self.build_view(node);
        for group in view.joining_groups.iterate_groups() {
            if let Some(SeatTask::Copy(task)) = view.select_task(&IsolatedObserver, group) {
                self.get_machine(node).disk.state.finish_copy(task);
            }
        }
    }

    fn cast_vote(&mut self, node: NodeId) {
        if !self.build_view(node).voting_groups.is_empty() {
            let disk = &mut self.machines.get_mut(&node).unwrap().disk;
            let expected_count = self.vote_counts.entry(disk.state.identity.storage_id).or_default();
            self.has_stale_vote |= disk.vote_count != *expected_count;
            *expected_count += 1;
            disk.vote_count += 1;
            self.rolled_back_nodes.remove(&node);
        }
    }

    fn run_step(&mut self) {
        let mut nodes = self.list_nodes();
        let node = nodes[self.generator.random_range(0..nodes.len())];
        let (count, random_id) = (self.generator.random_range(0..3), self.generator.random());
        let absence_probability = [0.2, 0.3, 0.6][self.generator.random_range(0..3)];
        let other_nodes: Vec<_> =
            nodes.extract_if(.., |_| self.generator.random_bool(absence_probability)).collect();
        match self.generator.random_range(0..24) {
            0..4 => self.reboot_with_ticket(node, &other_nodes),
            4..8 => self.restore_image(node, count / 2),
            8 => self.start_process(node, [Continuity::Verified, Continuity::Unverified][count / 2]),
            9 if count == 0 => self.get_machine(node).disk.state.discard_ticket(random_id),
            9 => {
                let machine = self.get_machine(node);
                machine.images.push(machine.disk.clone());
            }
            10..13 => self.merge_seats(node),
            13 => other_nodes.iter().for_each(|peer| self.request_grant(node, *peer)),
            _ => self.run_rounds(node, &nodes, count.max(1)),
        }
        self.cast_vote(node);
    }
}

fn run_schedule(seed: u64, mutation: Option<Mutation>) -> Simulation {
    let (node_count, group_count) = [(5, 1), (6, 3), (12, 6)][seed as usize % 3];
    let mut simulation = Simulation::new(seed, node_count, group_count, mutation);
    (0..STEP_COUNT).for_each(|_| simulation.run_step());
    simulation
}

#[test]
fn restored_images_cast_no_stale_vote() {
    let seed_count = std::env::var("REFQUORUM_TICKET_SEED_COUNT").map_or(300, |text| text.parse().unwrap());
    let mut redemption_count = 0;
    for seed in 0..seed_count {
        let simulation = run_schedule(seed, None);
        assert!(!simulation.has_stale_vote, "seed={seed}");
        redemption_count += simulation.redemption_count as u64;
    }
    assert!(redemption_count > seed_count, "redemption_count={redemption_count}");
}

#[test]
fn each_mutation_causes_a_stale_vote() {
    use Mutation::*;
    let mut mutations = vec![
        ThreeRollbacks,
        StoreNonce,
        ForgetGrants,
        IgnoreContinuityId,
        TrustUnverifiedGrantor,
        WitnessOverridesTicket,
        RedeemByOneGroup,
        SilenceIsRefusal,
    ];
    mutations.retain(|mutation| !(0..5000).any(|seed| run_schedule(seed, Some(*mutation)).has_stale_vote));
    assert_eq!(mutations, [], "undetected mutations");
}

/// Each grantor is restored, grants again and is repaired, so at most two nodes are rolled back at any time.
#[test]
fn consecutive_rollbacks_of_grantors_redeem_no_ticket_twice() {
    for ignores_process_run in [false, true] {
        let mut simulation = Simulation::new(0, 5, 1, None);
        let nodes = simulation.list_nodes();
        let (owner, grantors) = (nodes[0], &nodes[1..3]);
        nodes[..3].iter().for_each(|node| simulation.reboot_with_ticket(*node, &nodes[3..]));
        simulation.run_rounds(owner, grantors, 2);
        assert_eq!(simulation.redemption_count, 1);
        simulation.restore_image(owner, 0);
        for _ in 0..2 {
            for &grantor in grantors {
                simulation.restore_image(grantor, 0);
                if ignores_process_run {
                    simulation.get_machine(grantor).nonce = 0;
                }
                simulation.request_grant(owner, grantor);
                let random_id = simulation.generator.random();
                simulation.get_machine(grantor).disk.state.discard_ticket(random_id);
                simulation.merge_seats(grantor);
                simulation.cast_vote(grantor);
            }
            simulation.finish_round(owner);
        }
        assert_eq!(simulation.has_stale_vote, ignores_process_run);
    }
}

#[test]
fn ticket_omits_peers_that_were_absent_before_the_last_majority() {
    let simulation = Simulation::new(0, 5, 1, None);
    let nodes = simulation.list_nodes();
    let cases: [(&[u64], _); 4] = [
        (&[0, 0, 30, 31], Some(3)),
        (&[0, 100, 130, 130], Some(4)),
        (&[0, 0, 99, 99], Some(2)),
        (&[0], None),
    ];
    for (ages, expected) in cases {
        let contacts =
            ages.iter().map(|age| PeerContact { continuity_id: 1, age: Duration::from_secs(*age) });
        let ticket = simulation
            .build_view(nodes[0])
            .create_ticket(&nodes[1..].iter().copied().zip(contacts).collect());
        assert_eq!(ticket.map(|ticket| ticket.continuity_ids.len()), expected, "ages={ages:?}");
    }
}
