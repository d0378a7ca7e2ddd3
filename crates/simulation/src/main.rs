//! Runs and replays simulated schedules, and tests the simulation with mutations.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::Context;
use clap::Parser;
use refquorum_simulation::{SCRIPTS, Statistics, Violation, mutation, run_schedule};

thread_local! {
    /// The seed that this thread runs, for the panic hook.
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

#[derive(Parser)]
#[command(about = "Deterministic simulation of the replication protocol")]
enum Arguments {
    /// Runs the schedules of a range of seeds.
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 10_000)]
        count: u64,
        /// The default is the number of cores.
        #[arg(long)]
        threads: Option<NonZeroUsize>,
        /// Stops after this many failed schedules.
        #[arg(long, default_value_t = 1)]
        max_violations: usize,
        /// Counts a schedule that violates only liveness as passed.
        #[arg(long)]
        safety_only: bool,
    },
    /// Runs the schedule of one seed and prints every event.
    Replay { seed: u64 },
    /// Runs one scripted schedule and prints every event.
    Script { name: String },
    /// Builds a copy of the source with each known fault, and checks that the simulation detects it.
    Mutate {
        /// The default is every mutation.
        names: Vec<String>,
        /// The number of schedules after which a mutation counts as undetected.
        #[arg(long, default_value_t = 300_000)]
        count: u64,
    },
}

fn main() -> anyhow::Result<ExitCode> {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        if let Some(seed) = CURRENT_SEED.get() {
            println!("seed {seed}: panic: {information}");
        }
        default_hook(information);
    }));
    let is_success = match Arguments::parse() {
        Arguments::Run { first_seed, count, threads, max_violations, safety_only } => {
            let thread_count = threads.map_or_else(std::thread::available_parallelism, Ok)?;
            run_seeds(first_seed, count, thread_count, max_violations, safety_only)
        }
        Arguments::Replay { seed } => {
            let result = run_schedule(seed, true);
            println!("{result:?}");
            result.is_ok()
        }
        Arguments::Script { name } => {
            let names = SCRIPTS.map(|script| script.name);
            let script = SCRIPTS.iter().find(|script| script.name == name);
            let script =
                script.with_context(|| format!("unknown script {name:?}, expected one of {names:?}"))?;
            let result = script.run_script(true);
            if let Err(violation) = &result {
                println!("script {name}: {violation}");
            }
            result.is_ok()
        }
        Arguments::Mutate { names, count } => mutation::run_mutations(&names, count)?,
    };
    Ok(if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Prints the violations by seed, then a summary, and returns whether there was no violation.
fn run_seeds(
    first_seed: u64,
    count: u64,
    thread_count: NonZeroUsize,
    max_violations: usize,
    safety_only: bool,
) -> bool {
    let started_at = Instant::now();
    let next_index = AtomicU64::new(0);
    let results = Mutex::new((0_u64, Statistics::default(), Vec::<(u64, Violation)>::new()));
    let run_worker = || {
        while let index = next_index.fetch_add(1, Ordering::Relaxed)
            && index < count
        {
            let seed = first_seed.wrapping_add(index);
            CURRENT_SEED.set(Some(seed));
            let result = run_schedule(seed, false);
            let (schedule_count, total, violations) = &mut *results.lock().expect("no worker panicked");
            *schedule_count += 1;
            match result {
                Ok(statistics) => *total += statistics,
                Err(violation) if safety_only && violation.is_liveness() => {}
                Err(violation) => violations.push((seed, violation)),
            }
            if violations.len() >= max_violations {
                break;
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count.get()).for_each(|_| drop(scope.spawn(run_worker))));
    let (schedule_count, total, mut violations) = results.into_inner().expect("no worker panicked");
    violations.sort_by_key(|(seed, _)| *seed);
    for (seed, violation) in &violations {
        println!("seed {seed}: {violation}");
    }
    let (violation_count, elapsed) = (violations.len(), started_at.elapsed());
    println!("{schedule_count} schedules, {violation_count} violations, {elapsed:.1?}\n{total:?}");
    violations.is_empty()
}
