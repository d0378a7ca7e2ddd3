//! `refquorum check`: records what clients send and receive while nodes fail, and checks that history
//! against the guarantees in `docs/guarantees.md`.
//!
//! The check treats the cluster as a black box. It uses the client interface, and shares no logic with
//! the replication protocol or its simulation.

mod balancer;
pub mod checker;
mod client;
pub mod commits;
mod faults;
pub mod feed;
mod final_state;
mod git;
pub mod history;
mod http;
pub mod landing;
mod report;
mod workload;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use clap::ValueEnum;
use refquorum_dev::{ClusterDescription, ClusterProcess, DevCluster};

use crate::faults::FaultKind;
use crate::final_state::RECOVERY_TIMEOUT;
use crate::history::{Record, Recorder, Time};
use crate::workload::{ClientKind, Workload};

const DEFAULT_DURATION: Duration = Duration::from_secs(60);
const DEFAULT_LOCAL_RETENTION: Duration = Duration::from_hours(14 * 24);
/// The model of the catalog has no expiry, so a deleted repository must outlast the run.
const MIN_UNDELETE_RETENTION: Duration = Duration::from_hours(1);

#[derive(clap::Args)]
pub struct CheckArguments {
    /// Check a saved history file instead of recording one
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cluster", "faults", "sites", "retention", "seed", "duration", "dir"])]
    history: Option<PathBuf>,
    /// Use the running cluster in this cluster.json, and inject no faults
    #[arg(long, value_name = "FILE", conflicts_with_all = ["faults", "sites"])]
    cluster: Option<PathBuf>,
    /// A new directory for the history and the local cluster [default: a temporary one, kept on failure]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Determines the fault schedule and the choices of each client [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// How long the clients run [default: until each fault has run once, or 60s with --cluster or --no-faults]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// The faults to inject [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<FaultKind>,
    /// Inject no faults and expect none from outside, so that no failed request is excused
    #[arg(long, conflicts_with_all = ["faults", "history"])]
    no_faults: bool,
    /// Clients to omit
    #[arg(long, value_delimiter = ',', conflicts_with = "history")]
    skip_clients: Vec<ClientKind>,
    /// Node counts of the local cluster
    #[arg(long, default_value = "east=2,west=2,far=1")]
    sites: String,
    /// The `retention` of the local cluster, or a lower bound of that of --cluster [default: 14days, or 0s with --cluster]
    #[arg(long, value_parser = humantime::parse_duration)]
    retention: Option<Duration>,
    #[arg(long, default_value_t = 4)]
    clients_per_node: usize,
    /// Skip the checks that an overloaded machine can fail: refusal time, availability and notification time
    #[arg(long)]
    ignore_timing: bool,
}

/// The exit code is non-zero if the history violates a guarantee.
pub fn run_check(arguments: &CheckArguments) -> Result<ExitCode> {
    if let Some(path) = &arguments.history {
        return check_file(path, arguments);
    }
    let directory = match &arguments.dir {
        Some(directory) => fs::create_dir(directory).map(|()| directory.clone()),
        None => {
            tempfile::Builder::new().prefix("refquorum-check-").tempdir().map(|directory| directory.keep())
        }
    };
    let directory = directory.context("cannot create the directory of the run")?;
    let (history_path, seed) =
        (directory.join("history.jsonl"), arguments.seed.unwrap_or_else(|| rand::random::<u32>().into()));
    println!("seed {seed}, history in {}", history_path.display());
    let recorder = Recorder::create_file(&history_path)?;
    let is_local = arguments.cluster.is_none();
    let retention =
        arguments.retention.unwrap_or(if is_local { DEFAULT_LOCAL_RETENTION } else { Duration::ZERO });
    recorder.append_record(&Record::Setup {
        retention: retention.as_nanos().try_into().unwrap_or(Time::MAX),
        are_faults_recorded: is_local || arguments.no_faults,
    });
    let mut skipped_clients = arguments.skip_clients.clone();
    if retention < MIN_UNDELETE_RETENTION + arguments.duration.unwrap_or_default() {
        skipped_clients.push(ClientKind::Undelete);
    }
    let create_workload =
        |description| Workload::create_repositories(&recorder, description, seed, &skipped_clients);
    if let Some(path) = &arguments.cluster {
        let description = ClusterDescription::read_file(path)?;
        for node in &description.nodes {
            anyhow::ensure!(
                node.url.starts_with("http://"),
                "the check needs http:// URLs, but url={}",
                node.url
            );
        }
        let workload = create_workload(description)?;
        record_history(&workload, None, &directory, arguments)?;
    } else {
        let options = [
            "--sites",
            &arguments.sites,
            "--set",
            &format!("retention={}", humantime::format_duration(retention)),
            // The repositories of a check are too small for packs of the default sizes.
            "--set",
            "packing.min_object_count=16",
            "--set",
            "packing.max_object_count=512",
            "--set",
            "packing.delay=3s",
        ];
        let cluster = ClusterProcess::start_cluster(
            &std::env::current_exe()?,
            &directory.join("cluster"),
            &options,
            RECOVERY_TIMEOUT,
        )?;
        let workload = create_workload(cluster.read_description()?)?;
        record_history(&workload, Some(&cluster), &directory, arguments)?;
    }
    recorder.close_file()?;
    let exit_code = check_file(&history_path, arguments)?;
    if exit_code == ExitCode::SUCCESS && arguments.dir.is_none() {
        fs::remove_dir_all(&directory)?;
    }
    Ok(exit_code)
}

fn record_history(
    workload: &Workload<'_>,
    cluster: Option<&DevCluster>,
    directory: &Path,
    arguments: &CheckArguments,
) -> Result<()> {
    let mut consumers = workload.create_event_consumers();
    let fault_result = thread::scope(|scope| {
        workload.spawn_clients(scope, arguments.clients_per_node, directory)?;
        consumers.iter_mut().for_each(|consumer| consumer.spawn_follower(scope));
        let kinds = if arguments.faults.is_empty() { FaultKind::value_variants() } else { &arguments.faults };
        let result = match cluster.filter(|_| !arguments.no_faults) {
            Some(cluster) => faults::run_faults(cluster, workload, kinds, arguments.duration),
            None => {
                thread::sleep(arguments.duration.unwrap_or(DEFAULT_DURATION));
                Ok(())
            }
        };
        workload.stop_clients();
        anyhow::Ok(result)
    })?;
    match fault_result.and_then(|()| final_state::wait_until_ready(workload)) {
        Ok(()) => {
            workload.recorder.append_record(&Record::Healed(workload.recorder.get_time()));
            thread::scope(|scope| {
                consumers.into_iter().for_each(|consumer| _ = scope.spawn(|| consumer.finish_feed()))
            });
            final_state::read_final_state(workload, directory);
        }
        Err(error) => workload.recorder.record_recovery_failure(format!("{error:#}")),
    }
    Ok(())
}

fn check_file(path: &Path, arguments: &CheckArguments) -> Result<ExitCode> {
    let records = history::read_history(path)?;
    report::print_counts(&records);
    let mut violations = checker::check_history(&records);
    violations.retain(|violation| !(arguments.ignore_timing && violation.guarantee.depends_on_speed()));
    report::print_violations(&violations);
    Ok(if violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
