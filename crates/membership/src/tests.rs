//! Decisions of whole clusters whose nodes exchange their states directly.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use refquorum_placement::{ClusterMap, Move, NodeDescription, PlacementError};
use refquorum_types::{NodeId, RepositoryId};

use crate::*;

const FOUNDERS: [&str; 5] = ["a", "b", "c", "d", "e"];

fn describe_node(name: &str) -> NodeDescription {
    NodeDescription { name: name.into(), site: "east".into(), peer_address: "host:1".into(), weight: 1 }
}

/// A cluster with one group.
#[derive(Clone, Default)]
struct Cluster {
    states: BTreeMap<&'static str, State>,
    stopped_names: BTreeSet<&'static str>,
    last_random_id: u64,
}

impl PeerObserver for Cluster {
    fn test_peer(&self, node: NodeId, predicate: impl FnOnce(&Report) -> bool) -> bool {
        let name = self.get_name(node);
        !self.stopped_names.contains(name) && predicate(&self.build_view(name).build_report(node, None, None))
    }
}

impl Cluster {
    fn create_cluster() -> Self {
        let (mut cluster, mut storage_ids) = (Self::default(), BTreeMap::new());
        for name in FOUNDERS {
            cluster.start_node(name, State { founding: Founding::Permitted, ..State::default() });
            storage_ids.insert(NodeId::from_name(name), cluster.get_state(name).promise_founding(7).unwrap());
        }
        let map = ClusterMap::create_initial(FOUNDERS.map(describe_node).into(), 1).unwrap();
        cluster.broadcast_map(create_first_map(map, 7, &storage_ids));
        cluster
    }

    fn generate_id(&mut self) -> u64 {
        self.last_random_id += 1;
        self.last_random_id
    }

    fn get_name(&self, node: NodeId) -> &'static str {
        self.states.keys().find(|name| NodeId::from_name(name) == node).unwrap()
    }

    fn get_state(&mut self, name: &str) -> &mut State {
        self.states.get_mut(name).unwrap()
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.states.values().filter_map(|state| state.map.clone()).max_by_key(|map| map.version).unwrap()
    }

    fn list_running_names(&self) -> Vec<&'static str> {
        self.states.keys().copied().filter(|name| !self.stopped_names.contains(name)).collect()
    }

    fn build_view(&self, name: &str) -> View {
        View::new(NodeId::from_name(name), 0, self.states[name].clone(), false)
    }

    fn is_voting(&self, name: &str) -> bool {
        self.build_view(name).get_voting_group(SYSTEM_GROUP).is_some()
    }

    fn build_inventory(&self, name: &str) -> Inventory {
        Inventory::new(&self.states[name], self.states[name].build_registration(describe_node(name), true))
    }

    fn start_node(&mut self, name: &'static str, mut state: State) {
        state.handle_start(NodeId::from_name(name), Continuity::Unverified, self.generate_id());
        self.states.insert(name, state);
    }

    fn reboot_nodes(&mut self, names: &[&'static str]) {
        names.iter().for_each(|name| self.start_node(name, self.states[name].clone()));
    }

    fn send_map(&mut self, name: &str, map: &Arc<ClusterMap>) {
        let (map, revocations, random_id) = (Some(map.clone()), Some(Arc::default()), self.generate_id());
        let update = StateUpdate { cluster_id: 7, map, revocations, ..StateUpdate::default() };
        self.get_state(name).handle_update(NodeId::from_name(name), update, random_id);
    }

    fn broadcast_map(&mut self, map: impl Into<Arc<ClusterMap>>) {
        let map = map.into();
        self.list_running_names().into_iter().for_each(|name| self.send_map(name, &map));
    }

    fn register_node(&mut self, name: &str) {
        self.broadcast_map(self.get_map());
        let is_member = self.get_map().get_node(NodeId::from_name(name)).is_some();
        let registration = self.states[name].build_registration(describe_node(name), is_member).unwrap();
        self.broadcast_map(registration.edit_map(&self.get_map()).unwrap().unwrap());
    }

    /// Runs a round of `coordinator`, and calls `inject_fault` before each promise and each acceptance.
    fn run_restart(
        &mut self,
        coordinator: &str,
        mut inject_fault: impl FnMut(&mut Self) -> Option<()>,
    ) -> Option<Arc<ClusterMap>> {
        let plan = self.build_view(coordinator).plan_restart(self)?;
        let names: Vec<_> = plan.members.iter().map(|node| self.get_name(*node)).collect();
        let inventories: Vec<_> = names.iter().map(|name| self.build_inventory(name)).collect();
        let (version, mut promises) = (plan.select_version(&inventories).ok()?, Vec::new());
        for name in &names {
            inject_fault(self)?;
            let accepted_map = self.get_state(name).promise_restart(7, plan.base.version, version).ok()?;
            let inventory = self.build_inventory(name);
            promises.push(RestartPromise::<u64> {
                inventory,
                accepted_map,
                committed_map: None,
                voted_maps: Vec::new(),
            });
        }
        let map = Arc::new(plan.build_map(version, &promises).ok()?);
        for name in &names {
            inject_fault(self)?;
            self.get_state(name).accept_restart(map.clone()).ok()?;
        }
        Some(map)
    }

    fn restart_group(&mut self) -> bool {
        self.broadcast_map(self.get_map());
        let map = self.list_running_names().into_iter().find_map(|name| self.run_restart(name, |_| Some(())));
        map.map(|map| self.broadcast_map(map)).is_some()
    }

    /// Returns the role of the sources if the merge of `repository` completes.
    fn merge_seat(&mut self, name: &str, repository: Option<&RepositoryId>) -> Option<SourceRole> {
        let view = self.build_view(name);
        let SeatTask::Copy(task) = view.select_task(self, SYSTEM_GROUP)? else { return None };
        let voters = self.list_running_names().into_iter().filter(|name| self.is_voting(name));
        let sources = view.select_sources(self, &task, &voters.map(NodeId::from_name).collect::<Vec<_>>())?;
        let occupancies = sources.assumptions.iter().map(|(node, assumption)| {
            assumption
                .check_source(&self.build_view(self.get_name(*node)), NodeId::from_name(name))
                .unwrap()
                .cloned()
        });
        sources.is_sufficient(&view, &occupancies.collect::<Vec<_>>(), repository).then_some(())?;
        self.get_state(name).finish_copy(task);
        self.is_voting(name).then_some(sources.role)
    }

    /// Moves the seat of "a" to the new node "x".
    fn move_seat(&mut self) {
        self.start_node("x", State::default());
        self.register_node("x");
        let (map, from, to) = (self.get_map(), NodeId::from_name("a"), NodeId::from_name("x"));
        let seat_index = map.groups[0].find_seat(from).unwrap();
        self.broadcast_map(map.apply_moves(&[Move { group: SYSTEM_GROUP, seat_index, from, to }]).unwrap());
    }

    fn recover_group(&mut self) {
        let map = self.get_map();
        self.broadcast_map(map.clone());
        let inventories =
            self.states.keys().map(|name| (NodeId::from_name(name), self.build_inventory(name))).collect();
        let plan =
            ClusterInventory { map: map.clone(), inventories, lost_nodes: BTreeSet::new() }.plan_recovery();
        let generation = self.generate_id();
        self.broadcast_map(plan.unwrap().edit_map(&map, generation).unwrap());
    }
}

#[test]
fn votes_after_a_reboot_only_under_a_new_epoch_and_after_a_merge() {
    let mut cluster = Cluster::create_cluster();
    cluster.get_state("a").handle_start(NodeId::from_name("a"), Continuity::Verified, 99);
    assert!(cluster.is_voting("a"));
    cluster.reboot_nodes(&["a"]);
    assert_eq!((cluster.merge_seat("a", None), cluster.restart_group()), (None, false));
    cluster.register_node("a");
    assert!(!cluster.is_voting("a"));
    for (stopped_names, expected) in [(vec!["b", "c"], None), (vec!["b"], Some(SourceRole::Voter))] {
        cluster.stopped_names = stopped_names.into_iter().collect();
        assert_eq!(cluster.merge_seat("a", None), expected);
    }
}

#[test]
fn restarts_only_with_all_members_and_three_intact_replicas() {
    let cases: [(&[_], &[_], bool, bool); 6] = [
        (&[], &[], false, true),
        (&["a", "b"], &[], false, true),
        (&["a", "b", "c"], &[], false, false),
        (&[], &["d"], false, false),
        (&["a"], &["d"], true, true),
        (&["a", "b"], &["d"], true, false),
    ];
    for case @ (empty_names, stopped_names, is_declared, expected) in cases {
        let mut cluster = Cluster::create_cluster();
        cluster.reboot_nodes(&FOUNDERS);
        empty_names.iter().for_each(|name| cluster.start_node(name, State::default()));
        cluster.broadcast_map(cluster.get_map());
        cluster.stopped_names.extend(stopped_names);
        let stopped_nodes: BTreeSet<_> = stopped_names.iter().map(|name| NodeId::from_name(name)).collect();
        assert_eq!(cluster.build_view("e").list_awaited_nodes(&cluster), stopped_nodes);
        for state in cluster.states.values_mut().filter(|_| is_declared) {
            let map = state.map.clone().unwrap();
            let mut declare_node =
                |node| state.declare_node_lost(Declaration::new(&map, node, false).unwrap());
            stopped_nodes.iter().for_each(|node| declare_node(*node).unwrap());
            assert!(declare_node(NodeId::from_name("c")).is_err());
        }
        assert_eq!(cluster.restart_group(), expected, "{case:?}");
        assert_eq!(cluster.merge_seat("a", None), expected.then_some(SourceRole::Member), "{case:?}");
    }
}

#[test]
fn only_one_unconfirmed_declaration_of_a_group_takes_effect() {
    let mut cluster = Cluster::create_cluster();
    cluster.reboot_nodes(&FOUNDERS);
    cluster.stopped_names.extend(["d", "e"]);
    let map = cluster.get_map();
    let declarations = ["d", "e"].map(|name| Declaration::new(&map, NodeId::from_name(name), false).unwrap());
    cluster.states.values_mut().for_each(|state| state.declarations.extend(declarations));
    assert!(!cluster.restart_group());
    let view = cluster.build_view("a");
    assert_eq!(view.list_awaited_nodes(&cluster).len(), 1);
    let next = view.resolve_declarations(&cluster, &map).unwrap();
    assert_eq!(next.lost_nodes.len(), 1);
    assert!(!declarations.iter().any(|declaration| declaration.is_pending(&next)));
}

#[test]
fn restored_image_does_not_revive_a_withdrawn_declaration() {
    let mut cluster = Cluster::create_cluster();
    let declaration = Declaration::new(&cluster.get_map(), NodeId::from_name("e"), false).unwrap();
    cluster.get_state("a").declare_node_lost(declaration).unwrap();
    let update = cluster.states["a"].build_update(0, 0).unwrap();
    assert!(cluster.states["b"].needs_update(&update));
    let map = cluster.build_view("a").resolve_declarations(&cluster, &cluster.get_map()).unwrap();
    cluster.broadcast_map(map);
    assert!(cluster.is_voting("e") && cluster.states["a"].declarations.is_empty());
    assert!(!cluster.states["b"].needs_update(&update));
}

#[test]
fn restart_continues_from_the_vote_with_the_highest_ballot() {
    let mut cluster = Cluster::create_cluster();
    cluster.reboot_nodes(&FOUNDERS);
    let plan = FOUNDERS.iter().find_map(|name| cluster.build_view(name).plan_restart(&cluster)).unwrap();
    let promises = plan.members.iter().zip([(1, "x"), (3, "y"), (2, "z"), (1, "x"), (1, "x")]).map(
        |(node, (ballot, name))| RestartPromise {
            inventory: cluster.build_inventory(cluster.get_name(*node)),
            accepted_map: None,
            committed_map: None,
            voted_maps: vec![(ballot, Arc::new(plan.base.add_node(describe_node(name), 1).unwrap()))],
        },
    );
    let map = plan.build_map(2000, &promises.collect::<Vec<_>>()).unwrap();
    assert_eq!(map.nodes.last().unwrap().name, "y");
}

#[test]
fn successor_without_a_copy_does_not_substitute_for_its_predecessor() {
    let mut cluster = Cluster::create_cluster();
    cluster.move_seat();
    let result = cluster.get_map().remove_node(NodeId::from_name("a"));
    assert!(matches!(result, Err(PlacementError::SuccessorsDoNotVote { group_count: 1, .. })));
    let mut rebooted = cluster.clone();
    rebooted.reboot_nodes(&["b", "c", "d", "e", "x"]);
    rebooted.stopped_names.insert("a");
    assert!(!rebooted.restart_group());

    cluster.stopped_names.extend(["b", "c"]);
    assert_eq!(cluster.merge_seat("x", None), Some(SourceRole::Predecessor));
    let view = cluster.build_view("d");
    let map =
        cluster.get_map().record_complete_copies(|group, node| view.has_complete_copy(&cluster, group, node));
    map.unwrap().remove_node(NodeId::from_name("a")).unwrap();
}

#[test]
fn supplies_only_the_direct_successor() {
    let mut cluster = Cluster::create_cluster();
    cluster.start_node("y", State::default());
    cluster.register_node("y");
    let outdated = cluster.clone();
    cluster.move_seat();
    let (first_map, from, to) = (cluster.get_map(), NodeId::from_name("x"), NodeId::from_name("y"));
    let seat_index = first_map.groups[0].find_seat(from).unwrap();
    let second_map = first_map.apply_moves(&[Move { group: SYSTEM_GROUP, seat_index, from, to }]).unwrap();
    for (map, expected) in [(first_map, true), (Arc::new(second_map), false)] {
        let mut cluster = outdated.clone();
        cluster.send_map("a", &map);
        assert_eq!(cluster.build_view("a").released_groups.contains_group(SYSTEM_GROUP), expected);
    }
}

#[test]
fn voter_is_no_source_of_a_repository_that_it_lacks() {
    let mut cluster = Cluster::create_cluster();
    cluster
        .get_state("b")
        .occupancies
        .get_mut(&SYSTEM_GROUP)
        .unwrap()
        .missing_repositories
        .insert(RepositoryId::SYSTEM);
    assert!(
        cluster.is_voting("b") && cluster.build_view("b").get_voting_seats(&RepositoryId::SYSTEM).is_none()
    );
    cluster.start_node("a", State::default());
    cluster.register_node("a");
    assert_eq!(cluster.merge_seat("a", Some(&RepositoryId::SYSTEM)), None);
    assert_eq!(cluster.merge_seat("a", None), Some(SourceRole::Voter));
}

#[test]
fn recovery_counts_the_repositories_that_no_source_has() {
    let mut cluster = Cluster::create_cluster();
    let count_absent_repositories = |cluster: &Cluster| {
        let inventories =
            FOUNDERS.map(|name| (NodeId::from_name(name), cluster.build_inventory(name))).into();
        let inventory = ClusterInventory { map: cluster.get_map(), inventories, lost_nodes: BTreeSet::new() };
        inventory.plan_recovery().unwrap().describe_groups()[0].absent_repository_count
    };
    for (index, name) in FOUNDERS.into_iter().enumerate() {
        let own = cluster.get_state(name).occupancies.get_mut(&SYSTEM_GROUP).unwrap();
        own.missing_repositories.insert(RepositoryId::SYSTEM);
        if index >= 2 {
            assert_eq!(count_absent_repositories(&cluster), usize::from(name == "e"), "name={name}");
        }
    }
}

#[test]
fn recovery_survives_a_reboot_and_excludes_another_image_of_its_source() {
    let mut cluster = Cluster::create_cluster();
    let image = cluster.states["a"].clone();
    FOUNDERS[1..].iter().for_each(|name| cluster.start_node(name, State::default()));
    cluster.recover_group();
    cluster.reboot_nodes(&FOUNDERS);
    assert!(cluster.restart_group());
    assert!(FOUNDERS.iter().all(|name| cluster.merge_seat(name, None).is_some()));
    for (name, expected) in [("a", true), ("b", false)] {
        assert_eq!(
            cluster.build_view(name).can_delete_damaged_files(&cluster, true),
            expected,
            "name={name}"
        );
    }

    cluster.start_node("a", image);
    cluster.register_node("a");
    assert!(cluster.states["a"].has_obsolete_data(SYSTEM_GROUP));
    assert_eq!(cluster.merge_seat("a", None), None);
}

#[test]
fn repeats_an_unfinished_recovery_of_the_first_release_from_all_its_sources() {
    let mut cluster = Cluster::create_cluster();
    FOUNDERS[2..].iter().for_each(|name| cluster.start_node(name, State::default()));
    let sources = [(SYSTEM_GROUP, BTreeMap::new())].into();
    let mut map = cluster.get_map().recover_groups(&sources, 100, 0).unwrap();
    map.recoveries.values_mut().for_each(|recovery| recovery.sources = None);
    // That release relabelled a source when it began to merge.
    let occupancy = cluster.get_state("a").occupancies.get_mut(&SYSTEM_GROUP).unwrap();
    (occupancy.phase, occupancy.since_epoch) = (Phase::Incomplete, map.groups[0].epoch);
    cluster.broadcast_map(map);
    cluster.recover_group();
    for name in ["a", "b"] {
        assert_eq!(
            cluster.states[name].occupancies[&SYSTEM_GROUP].phase,
            Phase::RecoverySource,
            "name={name}"
        );
    }
}

/// Returns a cluster that was recovered from `backup` of "a" alone. Its random ids follow `last_random_id`.
fn recover_from_backup(backup: &State, last_random_id: u64) -> Cluster {
    let mut cluster = Cluster { last_random_id, ..Cluster::default() };
    cluster.start_node("a", backup.clone());
    FOUNDERS[1..].iter().for_each(|name| cluster.start_node(name, State::default()));
    cluster.recover_group();
    assert!(FOUNDERS.iter().all(|name| cluster.merge_seat(name, None).is_some()));
    cluster
}

#[test]
fn recovered_map_replaces_that_of_a_backup_with_many_later_versions() {
    let mut original = Cluster::create_cluster();
    let old_backup = original.states["a"].clone();
    for _ in 0..250 {
        original.reboot_nodes(&FOUNDERS);
        assert!(original.restart_group());
        assert!(FOUNDERS.iter().all(|name| original.merge_seat(name, None).is_some()));
    }
    let mut cluster = recover_from_backup(&old_backup, 10_000);
    let expected_version = cluster.get_map().version;
    cluster.send_map("b", &original.get_map());
    assert_eq!(cluster.states["b"].get_map_version(), expected_version);

    cluster.start_node("a", original.states["a"].clone());
    cluster.register_node("a");
    assert!(cluster.states["a"].has_obsolete_data(SYSTEM_GROUP));
    assert!(FOUNDERS[1..].iter().all(|name| cluster.is_voting(name)));
}

#[test]
fn independent_recoveries_of_one_backup_refuse_each_other() {
    let backup = Cluster::create_cluster().states["a"].clone();
    let [first, second] = [100, 200].map(|last_random_id| recover_from_backup(&backup, last_random_id));
    let descendant = recover_from_backup(&first.states["a"], 300);
    for (sender, receiver) in [(&second, &first), (&first, &second), (&descendant, &second)] {
        let (mut sender, mut receiver) = (sender.clone(), receiver.clone());
        receiver.send_map("b", &sender.get_map());
        assert!(receiver.is_voting("b"));
        Arc::make_mut(&mut sender.get_state("a").revocations).version = u64::MAX;
        assert!(!receiver.states["b"].needs_update(&sender.states["a"].build_update(u64::MAX, 0).unwrap()));
        let report = sender.build_view("a").build_report(NodeId::from_name("b"), None, None);
        assert_eq!(receiver.build_view("b").classify_report(&report, |_| true), ReportClass::ForeignCluster);
    }
}

/// Records `map`, and checks that it and all maps that were decided before form one chain.
fn assert_one_lineage(decided_maps: &mut Vec<Arc<ClusterMap>>, map: Arc<ClusterMap>, seed: u64) {
    for other in &*decided_maps {
        let (old, new) = if other.version < map.version { (other, &map) } else { (&map, other) };
        let [old_group, new_group] = [old, new].map(|map| map.groups[0]);
        assert!(old.version < new.version && old_group.epoch < new_group.epoch, "seed={seed}");
        for (old_seat, new_seat) in old_group.seats.into_iter().zip(new_group.seats) {
            let [old_id, new_id] = [old, new].map(|map| map.get_node(new_seat.node).unwrap().storage_id);
            assert!(
                (old_id, old_seat) == (new_id, new_seat) || new_seat.since_epoch > old_group.epoch,
                "seed={seed}"
            );
        }
    }
    decided_maps.push(map);
}

#[test]
fn interrupted_restarts_with_two_restored_images_never_fork_the_map() {
    let mut decision_count = 0;
    for seed in 0..300 {
        let (mut cluster, mut generator) = (Cluster::create_cluster(), StdRng::seed_from_u64(seed));
        let (mut decided_maps, mut images) = (vec![cluster.get_map()], vec![cluster.states.clone()]);
        for _ in 0..100 {
            let mut inject_fault = |cluster: &mut Cluster| {
                let name = FOUNDERS[generator.random_range(0..FOUNDERS.len())];
                match generator.random_range(0..24) {
                    0 | 1 => return None,
                    2..=5 => cluster.reboot_nodes(&[name]),
                    6 => images.push(cluster.states.clone()),
                    7 if name < "c" => cluster
                        .start_node(name, images[generator.random_range(0..images.len())][name].clone()),
                    8 | 9 => {
                        cluster.send_map(name, &decided_maps[generator.random_range(0..decided_maps.len())])
                    }
                    10..=13 => cluster.broadcast_map(cluster.get_map()),
                    _ => {}
                }
                Some(())
            };
            inject_fault(&mut cluster);
            if let Some(map) = FOUNDERS.iter().find_map(|name| cluster.run_restart(name, &mut inject_fault)) {
                assert_one_lineage(&mut decided_maps, map, seed);
                decision_count += 1;
            }
        }
    }
    assert!(decision_count > 1000, "decision_count={decision_count}");
}

#[test]
fn upgrade_needs_every_node_that_is_not_dead_and_a_majority_of_each_group() {
    let mut cluster = Cluster::create_cluster();
    let cases = [("e", None), ("d", None), ("c", Some(UpgradeBlocker::Group(SYSTEM_GROUP)))];
    for (name, expected_after_death) in cases {
        let find_blocker = |cluster: &Cluster| {
            let has_confirmed = |node| cluster.get_name(node) < name;
            cluster.build_view("a").find_upgrade_blocker(cluster, &cluster.get_map(), has_confirmed)
        };
        let node = NodeId::from_name(name);
        assert_eq!(find_blocker(&cluster), Some(UpgradeBlocker::Nodes(vec![node])));
        cluster.broadcast_map(cluster.get_map().mark_node_dead(node).unwrap());
        assert_eq!(find_blocker(&cluster), expected_after_death, "name={name}");
    }
}
