//! One random schedule: requests and faults, followed by the checks of liveness, convergence and the history.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use refquorum_check::history::{Request, Response, Transaction, Update};
use refquorum_cluster::{Cluster, ReplicaDescription, ReplicaState};
use refquorum_simulation::Violation;
use refquorum_types::RepositoryName;
use tokio::time::{Instant, sleep};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::environment::{is_process_exiting, reset_environment};
use crate::executor::{
    CONTROL_PROCESS, get_current_process, get_elapsed_time, get_process_name, run_executor,
    set_stall_probability, spawn_task,
};
use crate::faults::MAX_CLOCK_OFFSET;
use crate::frontend::Call;
use crate::machine::Machine;
use crate::network::Conditions;
use crate::operator::run_command;
use crate::random::{choose_weighted, sample_bool, sample_duration, sample_range, set_seed};
use crate::scenario::Scenario;
use crate::simulation::Simulation;
use crate::statistics::Statistics;
use crate::workload::{REF_NAMES, REPOSITORY_NAMES};

/// A sync costs nothing there.
const MEMORY_DIRECTORY: &str = "/dev/shm";
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Applies to each request and to the convergence of each repository, in a settled cluster without faults.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(30);
/// This seed and every second one after it have clock faults.
pub const FIRST_CLOCK_SEED: u64 = 10_000;
/// Lets the background collections run that a clock fault has made due.
const COLLECTION_DELAY: Duration = Duration::from_secs(15);

/// Runs the schedule of `seed`. With `is_traced`, it prints every event and the nodes' logs, as `RUST_LOG` selects.
pub fn run_schedule(seed: u64, is_traced: bool) -> Result<Statistics, Violation> {
    let has_clock_faults = seed >= FIRST_CLOCK_SEED && seed.is_multiple_of(2);
    let landing_client_count = crate::landing::count_landing_clients(seed);
    let create_scenario =
        move || Scenario { has_clock_faults, landing_client_count, ..Scenario::generate_scenario() };
    run_simulation(seed, is_traced, create_scenario, async |simulation| simulation.run_steps().await)
}

/// Runs `run_steps` on a new cluster, and checks the history of its clients.
pub fn run_simulation(
    seed: u64,
    is_traced: bool,
    create_scenario: impl FnOnce() -> Scenario + 'static,
    run_steps: impl AsyncFnOnce(&Rc<Simulation>) -> Result<(), Violation> + 'static,
) -> Result<Statistics, Violation> {
    let _subscriber = is_traced.then(|| {
        let format_time: fn(&mut Writer<'_>) -> std::fmt::Result = |writer| {
            write!(
                writer,
                "{:8.3} {:7}",
                get_elapsed_time().as_secs_f64(),
                get_process_name(get_current_process())
            )
        };
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "debug".into());
        let subscriber = tracing_subscriber::fmt().with_env_filter(filter).with_timer(format_time);
        tracing::subscriber::set_default(subscriber.with_target(false).with_ansi(false).finish())
    });
    let directory = tempfile::tempdir_in(MEMORY_DIRECTORY).expect("cannot create a directory in /dev/shm");
    let path = directory.path().to_owned();
    set_seed(seed);
    let execution = run_executor(async move {
        let scenario = create_scenario();
        tracing::info!(?scenario);
        reset_environment(scenario.max_disk_latency);
        let simulation = Rc::new(Simulation::new(scenario, &path));
        let liveness = run_steps(&simulation).await;
        simulation.recorder.borrow_mut().end_period();
        simulation.violation.take().map_or(Ok(()), Err)?;
        simulation.recorder.borrow().check_periods().and(liveness)?;
        simulation.statistics.borrow_mut().add_count("seconds", get_elapsed_time().as_secs());
        Ok(simulation.statistics.take())
    });
    let mut statistics = Statistics { trace_digest: execution.trace_digest, ..execution.output? };
    statistics.add_count("polls", execution.poll_count);
    Ok(statistics)
}

pub fn build_listing(repository: &str) -> Call {
    Call::new(repository, Request::ReadRefs(vec!["refs/*".into()]))
}

impl Simulation {
    pub async fn run_steps(self: &Rc<Self>) -> Result<(), Violation> {
        spawn_task(CONTROL_PROCESS, self.clone().run_service_manager());
        (0..self.scenario.client_count).for_each(|_| spawn_task(CONTROL_PROCESS, self.clone().run_client()));
        self.create_cluster();
        self.settle_cluster().await?;
        self.create_images();
        self.start_consumers();
        for _ in 0..self.scenario.landing_client_count {
            spawn_task(CONTROL_PROCESS, self.clone().run_landing_client());
        }
        if self.scenario.has_clock_faults {
            spawn_task(CONTROL_PROCESS, self.clone().run_clock_faults());
            spawn_task(CONTROL_PROCESS, self.clone().run_retention_client());
            spawn_task(CONTROL_PROCESS, self.clone().run_token_client());
        }
        for _ in 0..self.scenario.fault_count {
            self.wait_for_next_fault().await;
            self.inject_fault(choose_weighted(&self.scenario.fault_weights)).await?;
        }
        self.wait_for_next_fault().await;
        self.end_faults().await?;
        self.stop_clients().await;
        self.finish_consumers().await;
        if self.scenario.has_clock_faults {
            sleep(COLLECTION_DELAY).await;
            self.check_retained_items().await;
        }
        self.read_final_logs().await?;
        self.read_final_state().await
    }

    /// A short interval interrupts the reaction to the previous fault, and a long one lets requests complete.
    async fn wait_for_next_fault(&self) {
        let max_interval = self.scenario.max_fault_interval;
        sleep(if sample_bool(0.5) {
            sample_duration(max_interval)
        } else {
            sample_range(Duration::ZERO..max_interval)
        })
        .await;
    }

    async fn run_service_manager(self: Rc<Self>) {
        loop {
            sleep(RETRY_INTERVAL).await;
            for machine in
                self.machines.iter().filter(|machine| machine.get_process().is_some_and(is_process_exiting))
            {
                machine.kill_process();
                machine.start_process(false);
            }
        }
    }

    /// Returns once every seat votes, which permits further losses.
    pub async fn settle_cluster(&self) -> Result<(), Violation> {
        self.end_faults().await.map(|()| self.resume_faults())
    }

    pub fn resume_faults(&self) {
        *self.network.conditions.lock() = self.scenario.conditions;
        set_stall_probability(self.scenario.stall_probability);
        self.workload.is_running.set(true);
    }

    pub async fn end_faults(&self) -> Result<(), Violation> {
        self.isolate_nodes(BTreeSet::new());
        *self.network.conditions.lock() =
            Conditions { loss_probability: 0.0, long_delay_probability: 0.0, ..self.scenario.conditions };
        set_stall_probability(0.0);
        self.repair_cluster().await?;
        tracing::info!("settled");
        self.faults.borrow_mut().forget_losses();
        if self.recorder.borrow().is_recording() { Ok(()) } else { self.begin_period().await }
    }

    /// Creates the repositories unless they have survived, and records their refs as one acknowledged write.
    async fn begin_period(&self) -> Result<(), Violation> {
        self.stop_clients().await;
        let mut transactions = Vec::new();
        for repository in REPOSITORY_NAMES {
            let creation =
                Call::new(repository, Request::CreateRepository { default_branch: "refs/heads/main".into() });
            self.repeat_until_answered(&self.choose_machine(), || creation.clone()).await?;
            // A read through each node decides the transactions for which only that node has voted.
            let mut updates = Vec::new();
            for machine in &self.machines {
                if let Response::Refs(refs) =
                    self.repeat_until_answered(machine, || build_listing(repository)).await?
                {
                    updates = refs
                        .into_iter()
                        .map(|(name, oid)| Update { name, old_oid: None, new_oid: Some(oid) })
                        .collect();
                }
            }
            transactions.push((repository, Transaction { updates, ..Transaction::default() }));
        }
        self.workload.acknowledged_oids.take();
        let recorder = &mut self.recorder.borrow_mut();
        let tolerance = if self.scenario.has_clock_faults { Duration::ZERO } else { MAX_CLOCK_OFFSET };
        recorder.begin_period(self.scenario.retention.saturating_sub(tolerance));
        for (repository, transaction) in transactions {
            let id = recorder.start_operation("recovery", repository, Request::UpdateRefs(transaction));
            recorder.finish_operation(id, Response::Success);
        }
        Ok(())
    }

    pub async fn repeat_until_answered(
        &self,
        machine: &Machine,
        build_call: impl Fn() -> Call,
    ) -> Result<Response, Violation> {
        let deadline = Instant::now() + LIVENESS_TIMEOUT;
        loop {
            let call = build_call();
            match self.send_call(machine, call.clone()).await {
                response if response.is_success() || matches!(response, Response::Rejected(..)) => {
                    return Ok(response);
                }
                _ if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                response => {
                    let (node, Call { repository, request, .. }) = (machine.name, call);
                    return Err(Violation(format!(
                        "liveness: {response:?} for {request:?} of {repository} on {node}"
                    )));
                }
            }
        }
    }

    /// Requires an answer to each kind of request from every node. The check of the history judges the answers.
    pub async fn read_final_state(&self) -> Result<(), Violation> {
        for repository in REPOSITORY_NAMES {
            self.wait_for_convergence(repository).await?;
        }
        let mut calls = Vec::from(self.list_catalog_names().map(|name| build_listing(&name)));
        for ((repository, ref_name), oids) in self.workload.acknowledged_oids.take() {
            if !REPOSITORY_NAMES.contains(&&*repository) {
                continue;
            }
            for oid in BTreeSet::from_iter(oids) {
                let fetch = Call::new(&repository, Request::Fetch { ref_name: ref_name.clone(), oid });
                self.repeat_until_answered(&self.choose_machine(), || fetch.clone()).await?;
            }
            calls.extend(
                self.can_check_history().then(|| Call::new(&repository, Request::ReadHistory { ref_name })),
            );
        }
        calls.extend(REPOSITORY_NAMES.map(build_listing));
        for machine in &self.machines {
            for call in &calls {
                self.repeat_until_answered(machine, || call.clone()).await?;
            }
            for repository in REPOSITORY_NAMES {
                self.repeat_until_answered(machine, || {
                    self.workload.build_push(repository, &REF_NAMES[..2], false)
                })
                .await?;
            }
        }
        Ok(())
    }

    async fn wait_for_convergence(&self, repository: &'static str) -> Result<(), Violation> {
        let describe_replicas = async move |cluster: Arc<Cluster>| {
            let name = RepositoryName::parse_str(repository).expect("the name is valid");
            Ok(cluster.repositories.open_repository(&name, 0).await?.describe_replicas().await)
        };
        let has_converged = |replicas: &Vec<ReplicaDescription>| {
            replicas.iter().all(|replica| {
                (replica.state, replica.ref_digest) == (ReplicaState::Voting, replicas[0].ref_digest)
            })
        };
        let deadline = Instant::now() + LIVENESS_TIMEOUT;
        loop {
            match run_command(&self.choose_machine(), describe_replicas).await {
                Ok(replicas) if has_converged(&replicas) => return Ok(()),
                _ if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
                result => {
                    return Err(Violation(format!("liveness: {repository} has not converged: {result:?}")));
                }
            }
        }
    }
}
