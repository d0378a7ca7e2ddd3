//! Injects faults into a local cluster during the main job, and times each recovery.

use std::str::FromStr;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use serde::Serialize;

use super::HEALTHY_PHASE;
use crate::client::limit_duration;
use crate::failure::Failure;
use crate::load::Workload;
use crate::report::round_value;
use crate::run::{PhaseKind, Run};
use crate::worker::{Worker, run_on_worker};

const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(600);
const PROBE_INTERVAL: Duration = Duration::from_millis(25);
const SLOW_RUN_TIME: Duration = Duration::from_millis(10);
const SLOW_PAUSE_TIME: Duration = Duration::from_millis(90);

#[derive(clap::Args, Debug)]
pub struct FaultOptions {
    /// A fault such as pause:far-1@10s+30s. KIND is pause, slow, kill, partition or erase; NODES is a
    /// comma-separated list of nodes and sites. Repeat the option for more faults
    #[arg(long = "fault", value_name = "KIND:NODES@START+LENGTH")]
    faults: Vec<Fault>,
    /// Apply each of these faults to each node in turn
    #[arg(long = "fault-each", value_name = "KINDS", value_delimiter = ',', conflicts_with = "faults")]
    fault_kinds: Vec<FaultKind>,
    /// Length of each fault of --fault-each
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration, value_name = "DURATION")]
    fault_length: Duration,
    /// Least healthy time after each recovery, and before the first fault of --fault-each
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration, value_name = "DURATION")]
    fault_gap: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum FaultKind {
    Pause,
    /// Let the node run for 10 ms of every 100 ms
    Slow,
    Kill,
    Partition,
    /// Kill the node, and start it again with an empty data directory
    Erase,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Fault {
    kind: FaultKind,
    /// Names of nodes and sites.
    subjects: Vec<String>,
    /// The earliest start, from the end of the warm-up. A fault also waits for the previous recovery.
    start: Duration,
    length: Duration,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let split_fields = || {
            let (kind, rest) = text.split_once(':')?;
            let (subjects, times) = rest.split_once('@')?;
            Some((kind, subjects, times.split_once('+')?))
        };
        let (kind, subjects, (start, length)) =
            split_fields().context("expected a form such as pause:far-1@10s+30s")?;
        Ok(Self {
            kind: FaultKind::from_str(kind, true)
                .map_err(|_| anyhow!("{kind:?} is not pause, slow, kill, partition or erase"))?,
            subjects: subjects.split(',').map(str::to_owned).collect(),
            start: humantime::parse_duration(start)?,
            length: humantime::parse_duration(length)?,
        })
    }
}

/// Seconds from the end of a fault.
#[derive(Serialize)]
struct Recovery {
    fault: String,
    node: String,
    /// Until the node answered a read correctly, from its own copy or by proxy.
    first_answer_seconds: f64,
    /// Until `/readyz` also answered 200.
    ready_seconds: f64,
}

pub struct FaultSchedule {
    /// Each fault with the indexes of its nodes.
    faults: Vec<(Fault, Vec<usize>)>,
    gap: Duration,
}

impl FaultOptions {
    pub fn build_schedule(&self, run: &Run) -> Result<FaultSchedule> {
        let endpoints = &run.target.endpoints;
        let mut faults = self.faults.clone();
        for (kind, endpoint) in
            self.fault_kinds.iter().flat_map(|kind| endpoints.iter().map(move |node| (*kind, node)))
        {
            faults.push(Fault {
                kind,
                subjects: vec![endpoint.name.clone()],
                start: self.fault_gap,
                length: self.fault_length,
            });
        }
        faults.sort_by_key(|fault| fault.start);
        let resolve_nodes = |fault: Fault| {
            run.target.get_dev_cluster()?;
            let is_named = |index: usize, subject: &String| {
                [&endpoints[index].name, &endpoints[index].site].contains(&subject)
            };
            for subject in &fault.subjects {
                ensure!(
                    (0..endpoints.len()).any(|index| is_named(index, subject)),
                    "--fault names {subject:?}, which is no node or site"
                );
            }
            let indexes = (0..endpoints.len())
                .filter(|index| fault.subjects.iter().any(|subject| is_named(*index, subject)))
                .collect();
            Ok((fault, indexes))
        };
        Ok(FaultSchedule {
            faults: faults.into_iter().map(resolve_nodes).collect::<Result<_>>()?,
            gap: self.fault_gap,
        })
    }
}

impl FaultSchedule {
    /// Runs the faults one at a time, and returns after `duration` at the earliest.
    pub fn run_faults(&self, workload: &Workload<'_>, duration: Duration) -> Result<()> {
        let (run, start) = (workload.run, Instant::now());
        let (mut earliest_start, mut recoveries) = (start, Vec::new());
        for (fault, node_indexes) in &self.faults {
            run.wait_in_phase(
                PhaseKind::Baseline,
                HEALTHY_PHASE,
                earliest_start.max(start + fault.start) - Instant::now(),
            )?;
            recoveries.extend(run_fault(workload, fault, node_indexes)?);
            earliest_start = Instant::now() + self.gap;
        }
        if !recoveries.is_empty() {
            run.report_value("recoveries", recoveries);
        }
        run.wait_in_phase(
            PhaseKind::Baseline,
            HEALTHY_PHASE,
            earliest_start.max(start + duration) - Instant::now(),
        )
    }
}

fn run_fault(workload: &Workload<'_>, fault: &Fault, node_indexes: &[usize]) -> Result<Vec<Recovery>> {
    let (run, cluster) = (workload.run, workload.run.target.get_dev_cluster()?);
    let label = format!("{:?}", fault.kind).to_lowercase() + " " + &fault.subjects.join(",");
    let names: Vec<&str> =
        node_indexes.iter().map(|index| run.target.endpoints[*index].name.as_str()).collect();
    let set_flags =
        |value| node_indexes.iter().for_each(|index| run.fault_flags[*index].store(value, Ordering::Relaxed));
    let erase_node = |name: &&str| {
        cluster.kill_node(name)?;
        let directory = cluster.read_description()?.get_node(name)?.data_directory.clone();
        std::fs::remove_dir_all(&directory).with_context(|| format!("cannot erase {}", directory.display()))
    };
    let pause_nodes = || names.iter().try_for_each(|name| cluster.pause_node(name));
    let resume_nodes = || names.iter().try_for_each(|name| cluster.resume_node(name));
    let wait_for_end = |()| {
        let end = Instant::now() + fault.length;
        while fault.kind == FaultKind::Slow && Instant::now() + SLOW_PAUSE_TIME < end {
            run.wait_until(Instant::now() + SLOW_PAUSE_TIME)?;
            resume_nodes()?;
            std::thread::sleep(SLOW_RUN_TIME);
            pause_nodes()?;
        }
        run.wait_until(end)
    };

    set_flags(true);
    run.begin_phase(PhaseKind::Disturbed, &label);
    let result = match fault.kind {
        FaultKind::Pause | FaultKind::Slow => pause_nodes(),
        FaultKind::Kill => names.iter().try_for_each(|name| cluster.kill_node(name)),
        FaultKind::Partition => cluster.partition_nodes(&names),
        FaultKind::Erase => names.iter().try_for_each(erase_node),
    };
    let result = result.and_then(wait_for_end);
    run.begin_phase(PhaseKind::Disturbed, &format!("recovery from {label}"));
    let end = Instant::now();
    // The fault is reverted after an error or an interrupt too.
    result.and(match fault.kind {
        FaultKind::Pause | FaultKind::Slow => resume_nodes(),
        FaultKind::Kill | FaultKind::Erase => names.iter().try_for_each(|name| cluster.start_node(name)),
        FaultKind::Partition => cluster.heal_partition(),
    })?;
    let recoveries = run_on_worker(run, async |worker| {
        try_join_all(node_indexes.iter().map(|index| measure_recovery(workload, worker, *index, &label, end)))
            .await
    });
    set_flags(false);
    recoveries
}

async fn measure_recovery(
    workload: &Workload<'_>,
    worker: &Worker<'_>,
    node_index: usize,
    label: &str,
    end: Instant,
) -> Result<Recovery> {
    let (run, remote) = (workload.run, worker.get_remote(node_index, &workload.repository));
    let node = &remote.pool.endpoint.name;
    let send_probe = async |requires_readiness: bool| {
        if requires_readiness {
            return remote.check_readiness().await;
        }
        workload.read_ref(remote, workload.get_ref(&workload.main)).await.map(drop)
    };
    // Probes overlap, because one that was sent too early can wait for its whole timeout.
    let wait_for_answer = async |requires_readiness| {
        let (mut probes, mut interval) = (FuturesUnordered::new(), tokio::time::interval(PROBE_INTERVAL));
        loop {
            tokio::select! {
                Some(result) = probes.next() => match result {
                    Ok(()) => return anyhow::Ok(round_value(end.elapsed().as_secs_f64())),
                    Err(failure @ Failure::Wrong(_)) => run.report_violation(node, failure),
                    Err(failure) => {
                        let is_running = run.target.get_dev_cluster()?.read_description()?.get_node(node)?.pid.is_some();
                        ensure!(is_running, "{node} exited during the recovery from {label}; see its log");
                        ensure!(end.elapsed() < MAX_RECOVERY_DURATION, "{node} did not recover from {label}: {failure}");
                    }
                },
                _ = interval.tick() => {
                    run.check_interrupt()?;
                    probes.push(limit_duration(run.timeout, send_probe(requires_readiness)));
                }
            }
        }
    };
    let first_answer_seconds = wait_for_answer(false).await?;
    let ready_seconds = wait_for_answer(true).await?;
    Ok(Recovery { fault: label.to_owned(), node: node.clone(), first_answer_seconds, ready_seconds })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_faults() {
        let (start, length) = (Duration::from_millis(1500), Duration::from_secs(600));
        let expected = Fault {
            kind: FaultKind::Partition,
            subjects: vec!["east".into(), "far-1".into()],
            start,
            length,
        };
        assert_eq!("partition:east,far-1@1500ms+10m".parse::<Fault>().unwrap(), expected);
        for text in ["", "pause", "pause:far-1", "pause:far-1@1s", "stop:far-1@1s+1s", "kill:far-1@1+1s"] {
            assert!(text.parse::<Fault>().is_err(), "{text:?}");
        }
    }
}
