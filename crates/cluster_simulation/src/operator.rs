//! The operator, who acts only on the status of the cluster and on the results of commands.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use refquorum_cluster::{
    Cluster, ClusterStatus, Credential, Error, NodeCommand, RelatedRefsAction, RelatedRefsChoice, Result,
};
use refquorum_simulation::Violation;
use tokio::time::{Instant, sleep, timeout};

use crate::machine::{Machine, Scope};
use crate::simulation::Simulation;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const REMOVAL_INTERVAL: Duration = Duration::from_millis(10);
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(5);
/// The operator intervenes whenever the cluster has not settled for this long.
const INTERVENTION_INTERVAL: Duration = Duration::from_secs(4);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Runs one command through `machine`.
pub async fn run_command<T: 'static>(
    machine: &Machine,
    command: impl AsyncFnOnce(Arc<Cluster>) -> Result<T> + 'static,
) -> Result<T> {
    let call = machine.call_node(command).ok_or_else(|| Error::NoQuorum("the node does not run".into()))?;
    let result = timeout(COMMAND_TIMEOUT, call).await.ok().flatten();
    result.unwrap_or_else(|| Err(Error::OutcomeUnknown("no response".into())))
}

pub async fn describe_cluster(machine: &Machine) -> Result<ClusterStatus> {
    run_command(machine, async |cluster| cluster.membership.describe_cluster().await).await
}

impl Simulation {
    pub fn create_cluster(&self) {
        self.record_losses(&self.machines, true);
        self.machines.iter().for_each(|machine| _ = machine.erase_files(Scope::WholeMachine));
        self.machines.iter().for_each(|machine| machine.start_process(true));
    }

    /// Returns whether the command was acknowledged.
    pub async fn change_node(&self, name: &'static str, command: NodeCommand) -> bool {
        let change = async move |cluster: Arc<Cluster>| {
            cluster.membership.change_node(Credential::for_node(), name, command).await
        };
        let result = run_command(&self.choose_machine(), change).await;
        tracing::info!(name, ?command, ?result);
        result.inspect(|_| self.count_event(format!("command {command:?}"))).is_ok()
    }

    /// Retires the first of `machines` that can be drained, and returns whether it did.
    pub async fn retire_node(&self, machines: &[Rc<Machine>]) -> bool {
        let deadline = Instant::now() + REMOVAL_TIMEOUT;
        for machine in machines {
            if Instant::now() >= deadline || !self.change_node(machine.name, NodeCommand::Drain).await {
                continue;
            }
            while Instant::now() < deadline {
                if self.change_node(machine.name, NodeCommand::Remove).await {
                    machine.erase_files(Scope::WholeMachine);
                    self.faults.borrow_mut().retired_nodes.insert(machine.name);
                    self.record_losses(&[], false);
                    return true;
                }
                sleep(REMOVAL_INTERVAL).await;
            }
        }
        false
    }

    /// Returns a node that the status names as one for which a group waits.
    pub async fn find_awaited_machine(&self) -> Option<Rc<Machine>> {
        let status = describe_cluster(&self.choose_machine()).await.ok()?;
        status.awaited_nodes.first().map(|name| self.get_machine(name).clone())
    }

    pub async fn declare_node_lost(&self, machine: &Rc<Machine>) {
        if self.try_record_losses(std::slice::from_ref(machine), true) {
            let name = machine.name;
            let declare = async move |cluster: Arc<Cluster>| {
                cluster.membership.declare_node_lost(Credential::for_node(), name, true).await
            };
            let result = run_command(&self.choose_machine(), declare).await;
            tracing::info!(name, ?result, "cluster declare-lost");
            result.iter().for_each(|_| self.count_event("command DeclareLost"));
        }
    }

    /// Starts only `machines`, and declares the awaited nodes lost until all of them are ready.
    pub async fn require_service(&self, machines: &[Rc<Machine>]) -> Result<(), Violation> {
        machines.iter().for_each(|machine| machine.start_process(false));
        let deadline = Instant::now() + SETTLE_TIMEOUT;
        for machine in machines {
            while !run_command(machine, async |cluster| Ok(cluster.context.is_ready())).await.unwrap_or(false)
            {
                if Instant::now() >= deadline {
                    return Err(Violation(format!(
                        "liveness: {} is not ready without the lost nodes",
                        machine.name
                    )));
                }
                sleep(POLL_INTERVAL).await;
                if let Some(awaited) =
                    self.find_awaited_machine().await.filter(|awaited| awaited.get_process().is_none())
                {
                    self.declare_node_lost(&awaited).await;
                }
            }
        }
        Ok(())
    }

    /// Runs `cluster recover`, and accepts the loss of data if that lists a group.
    pub async fn recover_groups(&self) {
        let machine = self.choose_machine();
        let Ok(status) = describe_cluster(&machine).await else { return };
        let names = status.nodes.into_iter().map(|node| node.name);
        let lost_nodes: Vec<_> =
            names.filter(|name| self.get_machine(name).get_process().is_none()).collect();
        for accepts_data_loss in [false, true] {
            let lost_nodes = lost_nodes.clone();
            let recover = async move |cluster: Arc<Cluster>| {
                cluster
                    .membership
                    .recover_groups(
                        Credential::for_node(),
                        &lost_nodes,
                        accepts_data_loss,
                        false,
                        RelatedRefsChoice {
                            action: Some(RelatedRefsAction::Revert),
                            keeps_unrevertible_refs: true,
                        },
                    )
                    .await
            };
            let result = run_command(&machine, recover).await;
            tracing::info!(node = machine.name, accepts_data_loss, ?result, "cluster recover");
            if !result.is_ok_and(|report| !report.groups.is_empty()) {
                return;
            }
            self.faults.borrow_mut().exceeds_fault_model = true;
            self.recorder.borrow_mut().end_period();
        }
        self.count_event("command Recover");
    }

    /// Starts all nodes, and follows the documented procedures until all of them are ready members.
    pub async fn repair_cluster(&self) -> Result<(), Violation> {
        let (started_at, mut intervened_at) = (Instant::now(), Instant::now());
        loop {
            self.machines.iter().for_each(|machine| machine.start_process(false));
            sleep(POLL_INTERVAL).await;
            let statuses = self.machines.iter().map(|machine| describe_cluster(machine));
            let statuses = futures_util::future::join_all(statuses).await;
            if let Some(cluster_id) = self.find_settled_cluster(&statuses) {
                self.faults.borrow_mut().cluster_id = Some(cluster_id);
                return Ok(());
            } else if started_at.elapsed() >= SETTLE_TIMEOUT {
                statuses.iter().for_each(|status| tracing::info!(?status));
                return Err(Violation(format!(
                    "liveness: the cluster has not settled in {SETTLE_TIMEOUT:?}"
                )));
            } else if intervened_at.elapsed() >= INTERVENTION_INTERVAL {
                self.intervene_once(&statuses).await;
                intervened_at = Instant::now();
            }
        }
    }

    fn find_settled_cluster(&self, statuses: &[Result<ClusterStatus>]) -> Option<String> {
        let cluster_id = self.choose_cluster_id(statuses)?;
        let is_settled = |status: &ClusterStatus| {
            let reports = status.nodes.iter().filter_map(|node| node.report.as_ref());
            format_lineage(status) == cluster_id
                && status.is_settled
                && reports.filter(|report| report.is_ready).count() == self.machines.len()
        };
        statuses.iter().all(|status| status.as_ref().is_ok_and(is_settled)).then_some(cluster_id)
    }

    /// Returns the [`format_lineage`] of the cluster that the clients rely on, or else of the one with the most nodes.
    fn choose_cluster_id(&self, statuses: &[Result<ClusterStatus>]) -> Option<String> {
        if self.recorder.borrow().is_recording() {
            return self.faults.borrow().cluster_id.clone();
        }
        let ids = statuses.iter().flatten().map(format_lineage);
        ids.clone().max_by_key(|id| ids.clone().filter(|other| other == id).count())
    }

    async fn intervene_once(&self, statuses: &[Result<ClusterStatus>]) {
        let Some(cluster_id) = self.choose_cluster_id(statuses) else { return self.create_cluster() };
        let is_related = |status: &ClusterStatus| {
            let other_id = format_lineage(status);
            other_id.starts_with(&cluster_id) || cluster_id.starts_with(&other_id)
        };
        let own_statuses = statuses.iter().flatten().filter(|status| is_related(status));
        let newest_status = own_statuses.max_by_key(|status| status.map_version);
        let members: BTreeSet<_> =
            newest_status.iter().flat_map(|status| &status.nodes).map(|node| &*node.name).collect();
        if self.faults.borrow().exceeds_fault_model && statuses.iter().flatten().all(is_related) {
            self.recover_groups().await;
        }
        for (machine, status) in self.machines.iter().zip(statuses) {
            let is_foreign = status.as_ref().is_ok_and(|status| !is_related(status));
            // If the other nodes are restored from images that precede a removal, only the removed node knows of it.
            let is_removed = self.faults.borrow().exceeds_fault_model
                && !self.recorder.borrow().is_recording()
                && status
                    .as_ref()
                    .is_err_and(|error| error.to_string().contains("is not in the cluster map"));
            if is_foreign || is_removed || !members.contains(machine.name) {
                machine.erase_files(Scope::WholeMachine);
            }
            if !members.contains(machine.name) {
                self.change_node(machine.name, NodeCommand::Activate).await;
            }
        }
        for node in
            newest_status.iter().flat_map(|status| &status.nodes).filter(|node| node.state != "active")
        {
            self.change_node(self.get_machine(&node.name).name, NodeCommand::Activate).await;
        }
    }
}

/// Returns the cluster id followed by the lineage. Two nodes are foreign unless one result is a prefix of the other.
fn format_lineage(status: &ClusterStatus) -> String {
    format!("{}{}", status.cluster_id, status.lineage.concat())
}
