//! Boots the machines of a cluster in every order after an orderly shutdown, while one node stays absent.

use std::collections::BTreeSet;

use refquorum_placement::{ClusterMap, NodeDescription};

use super::*;
use crate::{
    Continuity, Founding, PeerObserver, Report, SYSTEM_GROUP, SeatTask, StateUpdate, create_first_map,
};

const CLUSTER_ID: u64 = 7;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct NodeSummary {
    is_running: bool,
    has_pending_ticket: bool,
    has_new_storage: bool,
    can_vote: bool,
    voting_groups: Vec<GroupId>,
}

/// The longest timeout that expires before the next boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ExpiredTimeout {
    None,
    Short,
    Long,
}

#[derive(Clone)]
struct Model {
    map: Arc<ClusterMap>,
    views: BTreeMap<NodeId, Arc<View>>,
    /// Has only the running nodes.
    reports: BTreeMap<NodeId, Arc<Report>>,
    last_id: u64,
}

impl PeerObserver for Model {
    fn test_peer(&self, node: NodeId, predicate: impl FnOnce(&Report) -> bool) -> bool {
        self.reports.get(&node).is_some_and(|report| predicate(report))
    }
}

impl Model {
    fn create_cluster(site_sizes: [usize; 3], group_count: u32) -> Self {
        let describe_site = |(site, size)| {
            (1..=size).map(move |number| NodeDescription {
                name: format!("{site}-{number}"),
                site: String::from(site),
                peer_address: "host:1".into(),
                weight: 1,
            })
        };
        let nodes = ["east", "west", "far"].into_iter().zip(site_sizes).flat_map(describe_site);
        let map = ClusterMap::create_initial(nodes.collect(), group_count).unwrap();
        let (mut views, mut storage_ids) = (BTreeMap::new(), BTreeMap::new());
        for node in map.nodes.iter().map(|node| node.id) {
            let mut state = State { founding: Founding::Permitted, ..State::default() };
            state.handle_start(node, Continuity::Unverified, node.0);
            storage_ids.insert(node, state.promise_founding(CLUSTER_ID).unwrap());
            views.insert(node, Arc::new(View::new(node, 0, state, false)));
        }
        let map = create_first_map(map, CLUSTER_ID, &storage_ids).into();
        let mut model = Self { map, views, reports: BTreeMap::new(), last_id: 0 };
        storage_ids.keys().for_each(|node| model.edit_state(*node, |_, _| {}));
        model
    }

    /// Starts `node` if necessary, and gives it the current map before `edit`, which receives an unused id.
    fn edit_state<T>(&mut self, node: NodeId, edit: impl FnOnce(&mut State, u64) -> T) -> T {
        let (mut state, map) = (self.views[&node].state.clone(), Some(self.map.clone()));
        self.last_id += 2;
        let revocations = Some(Arc::default());
        let update = StateUpdate { cluster_id: CLUSTER_ID, map, revocations, ..StateUpdate::default() };
        state.handle_update(node, update, self.last_id - 1);
        let result = edit(&mut state, self.last_id);
        let view = View::new(node, 0, state, false);
        self.reports.insert(node, view.build_report(node, None, None).into());
        self.views.insert(node, view.into());
        result
    }

    /// Every ticket also lists `absent_node`, which fails afterwards.
    fn shut_down_machines(&mut self, nodes: &[NodeId], absent_node: NodeId) {
        let describe_contact = |(node, view): (&NodeId, &Arc<View>)| {
            (*node, PeerContact { continuity_id: view.state.get_continuity_id(), age: Duration::ZERO })
        };
        let contacts = self.views.iter().map(describe_contact).collect();
        for node in nodes {
            let ticket = self.views[node].create_ticket(&contacts).unwrap();
            self.edit_state(*node, |state, _| state.import_ticket(ticket));
        }
        self.reports.retain(|node, _| *node != absent_node && !nodes.contains(node));
    }

    fn has_majority(&self, group: GroupId) -> bool {
        let seats = self.map.groups[group.0 as usize].seats.iter();
        seats.filter(|seat| self.test_peer(seat.node, |report| report.is_voting(group))).count()
            >= QUORUM_SIZE
    }

    fn has_all_members(&self, group: GroupId) -> bool {
        self.map.list_members(group).iter().all(|node| self.reports.contains_key(node))
    }

    /// No node restarts or is restored, so the grants need not be stored.
    fn select_step(&self, node: NodeId) -> Option<RedemptionStep> {
        let view = &self.views[&node];
        let requests = view.state.tickets.pending_ticket.as_ref()?.build_requests(node.0);
        let responses: GrantResponses = (requests.filter(|(peer, _)| self.reports.contains_key(peer)))
            .map(|(peer, request)| (peer, self.views[&peer].state.clone().grant_ticket(request, peer.0)))
            .collect();
        Some(view.select_redemption_step(self, &[responses.clone(), responses]))
    }

    /// Registers the nodes that have discarded their tickets, and merges each seat that has its sources.
    fn merge_seats(&mut self) {
        let is_redeeming = |node: &NodeId| self.views[node].state.has_pending_ticket();
        let can_restart = self.has_all_members(SYSTEM_GROUP)
            && !self.map.list_members(SYSTEM_GROUP).iter().any(is_redeeming);
        if !can_restart && !self.has_majority(SYSTEM_GROUP) {
            return;
        }
        let (nodes, old_version) = (Vec::from_iter(self.reports.keys().copied()), self.map.version);
        for node in &nodes {
            let identity = self.views[node].state.identity;
            if !identity.is_registered {
                self.map = self.map.replace_storage(*node, identity.storage_id).unwrap().into();
            }
        }
        for node in nodes {
            if self.map.version != old_version {
                self.edit_state(node, |_, _| {});
            }
            let view = self.views[&node].clone();
            let groups = view.joining_groups.iterate_groups().filter(|_| view.can_vote());
            let tasks: Vec<_> = (groups
                .filter(|group| self.has_majority(*group) || self.has_all_members(*group)))
            .filter_map(|group| match view.select_task(self, group)? {
                SeatTask::Copy(task) => Some(task),
                _ => None,
            })
            .collect();
            if !tasks.is_empty() {
                self.edit_state(node, |state, _| tasks.into_iter().for_each(|task| state.finish_copy(task)));
            }
        }
    }

    /// All running nodes decide at once, as the grace period lets them.
    fn run_until_stable(&mut self, timeout: ExpiredTimeout) {
        loop {
            self.merge_seats();
            let steps = self.reports.keys().filter_map(|node| Some((*node, self.select_step(*node)?)));
            let is_due = |step| match step {
                RedemptionStep::Redeem | RedemptionStep::Discard => true,
                RedemptionStep::DiscardAfterShortTimeout => timeout >= ExpiredTimeout::Short,
                RedemptionStep::DiscardAfterLongTimeout => timeout == ExpiredTimeout::Long,
                RedemptionStep::Retry => false,
            };
            let steps: Vec<_> = steps.filter(|(_, step)| is_due(*step)).collect();
            if steps.is_empty() {
                return;
            }
            for (node, step) in steps {
                self.edit_state(node, |state, id| match step {
                    RedemptionStep::Redeem => state.redeem_ticket(id),
                    _ => state.discard_ticket(id),
                });
            }
        }
    }

    fn boot_machine(&mut self, node: NodeId) {
        self.edit_state(node, |state, id| state.handle_start(node, Continuity::Unverified, id));
    }

    /// Checks the end of every boot order of `nodes`. `timeout` expires after each boot, and the short one after the last.
    fn check_boot_orders(
        mut self,
        nodes: &[NodeId],
        timeout: ExpiredTimeout,
        is_expected_to_serve: &impl Fn(&Self, GroupId) -> bool,
        visited_states: &mut BTreeSet<Vec<NodeSummary>>,
    ) {
        let stopped_nodes = Vec::from_iter(nodes.iter().filter(|node| !self.reports.contains_key(node)));
        self.run_until_stable(if stopped_nodes.is_empty() { ExpiredTimeout::Short } else { timeout });
        let describe_node = |node: &NodeId| {
            let view = &self.views[node];
            NodeSummary {
                is_running: self.reports.contains_key(node),
                has_pending_ticket: view.state.has_pending_ticket(),
                has_new_storage: view.state.identity.storage_id != node.0,
                can_vote: view.can_vote(),
                voting_groups: view.voting_groups.iterate_groups().collect(),
            }
        };
        // Orders that lead to equal states have equal continuations.
        if !visited_states.insert(nodes.iter().map(describe_node).collect()) {
            return;
        }
        for (group, _) in self.map.iterate_groups().filter(|_| stopped_nodes.is_empty()) {
            let is_correct = self.has_majority(group) || !is_expected_to_serve(&self, group);
            assert!(is_correct, "group={} has no majority, timeout={timeout:?}", group.0);
        }
        for node in stopped_nodes {
            let mut next = self.clone();
            next.boot_machine(*node);
            next.check_boot_orders(nodes, timeout, is_expected_to_serve, visited_states);
        }
    }

    fn check_reboot(
        mut self,
        nodes: &[NodeId],
        absent_node: NodeId,
        is_expected_to_serve: impl Fn(&Self, GroupId) -> bool,
    ) {
        self.shut_down_machines(nodes, absent_node);
        for timeout in [ExpiredTimeout::None, ExpiredTimeout::Short, ExpiredTimeout::Long] {
            self.clone().check_boot_orders(nodes, timeout, &is_expected_to_serve, &mut BTreeSet::new());
        }
    }
}

/// After a power loss, the groups serve whose members all run, provided that those of the system group do.
#[test]
fn cluster_reboot_serves_every_group_that_a_power_loss_would() {
    let model = Model::create_cluster([3, 3, 2], 36);
    let system_members = model.map.list_members(SYSTEM_GROUP);
    for absent_node in model.views.keys().filter(|node| !system_members.contains(node)) {
        let nodes = Vec::from_iter(model.views.keys().copied().filter(|node| node != absent_node));
        model.clone().check_reboot(&nodes, *absent_node, Model::has_all_members);
    }
}

#[test]
fn site_reboot_serves_every_group_beside_a_node_that_has_just_failed() {
    for site_sizes in [[6, 2, 1], [5, 5, 1], [6, 3, 2]] {
        let model = Model::create_cluster(site_sizes, 64);
        let nodes = model.map.nodes.iter().filter(|node| node.site == "east").map(|node| node.id);
        let nodes: Vec<_> = nodes.collect();
        for absent_name in ["west-1", "far-1"] {
            model.clone().check_reboot(&nodes, NodeId::from_name(absent_name), |_, _| true);
        }
    }
}

#[test]
fn first_machines_keep_their_tickets_until_the_long_timeout() {
    check_late_boots(ExpiredTimeout::Short);
}

/// Shows the open bug B962.
#[test]
#[should_panic(expected = "has no majority after the late boots")]
fn first_machines_keep_their_tickets_after_the_long_timeout() {
    check_late_boots(ExpiredTimeout::Long);
}

/// `timeout` expires between the boots of the members of the system group and those of the other nodes except one.
fn check_late_boots(timeout: ExpiredTimeout) {
    let mut model = Model::create_cluster([6, 6, 3], 64);
    let first_nodes = model.map.list_members(SYSTEM_GROUP);
    let mut late_nodes =
        Vec::from_iter(model.views.keys().copied().filter(|node| !first_nodes.contains(node)));
    let absent_node = late_nodes.remove(0);
    model.shut_down_machines(&Vec::from_iter(first_nodes.iter().chain(&late_nodes).copied()), absent_node);
    first_nodes.iter().for_each(|node| model.boot_machine(*node));
    model.run_until_stable(timeout);

    let mut timed_out_model = model.clone();
    timed_out_model.run_until_stable(ExpiredTimeout::Long);
    assert!(timed_out_model.has_majority(SYSTEM_GROUP));

    late_nodes.iter().for_each(|node| model.boot_machine(*node));
    model.run_until_stable(ExpiredTimeout::None);
    for (group, _) in model.map.iterate_groups() {
        assert!(model.has_majority(group), "group={} has no majority after the late boots", group.0);
    }
}
