//! Scripted sequences of faults and commands that are too long for random schedules. The seed varies only the timing.

mod addresses;
mod availability;
mod catalog;
mod catalog_duplicates;
mod clocks;
mod declarations;
mod endorsements;
mod events;
mod excluded_bundles;
mod forks;
mod name_duplicates;
mod proxying;
mod recovery;
mod ref_duplicates;
mod rejected_keys;
mod renames;
mod retention;
mod revocations;
mod seats;
mod tickets;
mod tokens;
mod truncations;
pub mod upgrade;
mod write_rules;

use std::rc::Rc;
use std::time::Duration;

use refquorum_check::history::{Request, Response};
use refquorum_cluster::{ClusterStatus, Credential, NodeCommand, NodeStatus};
use refquorum_simulation::Violation;
use refquorum_types::{NodeId, RepositoryName};
use tokio::time::{Instant, sleep};

use crate::frontend::Call;
use crate::machine::{Machine, Scope};
use crate::network::Conditions;
use crate::operator::{describe_cluster, run_command};
use crate::scenario::{FOUNDER_NAMES, LONG_RETENTION, Scenario};
use crate::schedule::{build_listing, run_simulation};
use crate::simulation::Simulation;
use crate::workload::{REF_NAMES, REPOSITORY_NAMES};

const SEED_COUNT: u64 = 8;
const STATE_TIMEOUT: Duration = Duration::from_secs(60);
/// Exceeds the time in which the nodes detect a fault and react to it.
const REACTION_TIME: Duration = Duration::from_secs(8);
const REPOSITORY: &str = REPOSITORY_NAMES[0];
/// With these, two groups have no node in common.
const SECOND_NODE_SET: [&str; 5] = ["east-3", "east-4", "west-3", "west-4", "far-2"];

/// Runs `run_steps` on a settled cluster without clients. It has the founders and `spare_names`.
fn run_sequence(
    spare_names: &'static [&'static str],
    group_count: u32,
    run_steps: impl AsyncFnOnce(&Simulation) -> Result<(), Violation> + Copy + 'static,
) {
    run_sequence_with_retention(spare_names, group_count, LONG_RETENTION, run_steps);
}

fn run_sequence_with_retention(
    spare_names: &'static [&'static str],
    group_count: u32,
    retention: Duration,
    run_steps: impl AsyncFnOnce(&Simulation) -> Result<(), Violation> + Copy + 'static,
) {
    let create_scenario = move || {
        let scenario = Scenario::generate_scenario();
        Scenario {
            node_names: [&FOUNDER_NAMES[..], spare_names].concat(),
            group_count,
            retention,
            replacement_timeout: Duration::from_hours(1),
            conditions: Conditions {
                loss_probability: 0.0,
                long_delay_probability: 0.0,
                ..scenario.conditions
            },
            stall_probability: 0.0,
            ..scenario
        }
    };
    for seed in 0..SEED_COUNT {
        let run_all_steps = async move |simulation: &Rc<Simulation>| {
            simulation.create_cluster();
            simulation.settle_cluster().await?;
            run_steps(simulation).await?;
            simulation.settle_cluster().await?;
            simulation.read_final_state().await
        };
        let result =
            run_simulation(seed, std::env::var_os("RUST_LOG").is_some(), create_scenario, run_all_steps);
        assert_eq!(result.err().map(|violation| violation.0), None, "seed={seed}");
    }
}

fn find_node<'a>(status: &'a ClusterStatus, name: &str) -> &'a NodeStatus {
    status.nodes.iter().find(|node| node.name == name).expect("the map lists the node")
}

fn is_voting(status: &ClusterStatus, name: &str) -> bool {
    find_node(status, name).report.as_ref().is_some_and(|report| report.voting_seat_count > 0)
}

impl Simulation {
    fn apply_to_machines(&self, names: &[&str], action: impl Fn(&Machine)) {
        names.iter().for_each(|name| action(self.get_machine(name)));
    }

    /// Blocks every request that transfers the objects of an update from or to the node. Messages still carry small packs.
    fn block_object_transfers(&self, name: &str) {
        let paths = ["/pack", "/pack-files", "/pack-stream", "/pushed-pack"];
        self.network.blocked_requests.lock().extend(paths.map(|path| (NodeId::from_name(name), path)));
    }

    fn start_nodes(&self, names: &[&str]) {
        names.iter().for_each(|name| self.get_machine(name).start_process(false));
    }

    fn erase_machines(&self, names: &[&str]) {
        self.apply_to_machines(names, |machine| _ = machine.erase_files(Scope::WholeMachine));
    }

    fn isolate_node(&self, name: &str) {
        self.isolate_nodes([NodeId::from_name(name)].into());
    }

    async fn send_request(
        &self,
        node: &str,
        repository: &str,
        request: Request,
    ) -> Result<Response, Violation> {
        self.repeat_until_answered(self.get_machine(node), || Call::new(repository, request.clone())).await
    }

    async fn create_repository(&self, node: &str, repository: &str) -> Result<Response, Violation> {
        let default_branch = REF_NAMES[0].into();
        self.send_request(node, repository, Request::CreateRepository { default_branch }).await
    }

    async fn read_branch(&self, node: &str, repository: &str) -> Result<Option<String>, Violation> {
        Ok(match self.repeat_until_answered(self.get_machine(node), || build_listing(repository)).await? {
            Response::Refs(mut refs) => refs.remove(REF_NAMES[0]),
            _ => None,
        })
    }

    /// Returns the acknowledged value of the branch.
    async fn push_commit(&self, node: &str, repository: &str, is_forced: bool) -> Result<String, Violation> {
        self.read_branch(node, repository).await?;
        let build_push = || self.workload.build_push(repository, &REF_NAMES[..1], is_forced);
        let response = self.repeat_until_answered(self.get_machine(node), build_push).await?;
        assert!(response.is_success(), "{response:?}");
        Ok(self.read_branch(node, repository).await?.expect("the push has created the branch"))
    }

    async fn list_replica_names(&self, repository: &str) -> Vec<&'static str> {
        let mut replica_names = Vec::new();
        for machine in &self.machines {
            let name = RepositoryName::parse_str(repository).unwrap();
            let open = run_command(machine, async move |cluster| {
                cluster.repositories.open_repository(&name, 1).await.map(drop)
            });
            replica_names.extend(open.await.ok().map(|()| machine.name));
        }
        assert_eq!(replica_names.len(), FOUNDER_NAMES.len(), "replica_names={replica_names:?}");
        replica_names
    }

    async fn change_node_through(&self, coordinator: &str, name: &'static str, command: NodeCommand) {
        let change = run_command(self.get_machine(coordinator), async move |cluster| {
            cluster.membership.change_node(Credential::for_node(), name, command).await
        });
        change.await.unwrap();
    }

    async fn wait_for_status(
        &self,
        observer: &str,
        description: &str,
        predicate: impl Fn(&ClusterStatus) -> bool,
    ) -> Result<ClusterStatus, Violation> {
        let deadline = Instant::now() + STATE_TIMEOUT;
        loop {
            match describe_cluster(self.get_machine(observer)).await {
                Ok(status) if predicate(&status) => return Ok(status),
                _ if Instant::now() < deadline => sleep(Duration::from_millis(50)).await,
                status => {
                    return Err(Violation(format!("liveness: expected that {description}: {status:?}")));
                }
            }
        }
    }
}

/// For a cluster with two groups that have no node in common.
impl Simulation {
    /// Creates a repository in `group`, and returns its name, which starts with `prefix`.
    async fn create_repository_in_group(&self, prefix: &str, group: u32) -> String {
        for index in 0.. {
            let text = format!("simulation/{prefix}-{index}");
            self.create_repository("east-1", &text).await.unwrap();
            let name = RepositoryName::parse_str(&text).unwrap();
            let id = run_command(&self.machines[0], async move |cluster| {
                cluster.repositories.find_repository(&name).await
            });
            if id.await.unwrap().group.0 == group {
                return text;
            }
        }
        unreachable!("some name hashes to each group")
    }

    async fn list_system_names(&self) -> Vec<&'static str> {
        self.list_replica_names(&self.create_repository_in_group("system", 0).await).await
    }
}
