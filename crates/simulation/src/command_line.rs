//! Runs and replays simulated schedules, and tests the simulation with mutations.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::num::NonZeroUsize;
use std::ops::AddAssign;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;

use crate::mutation::{Mutation, run_mutations};
use crate::{Script, Violation};

/// The seconds that one schedule may take. A pause of the whole process counts as one.
const MAX_TICK_COUNT: u32 = 180;

/// A simulation whose schedules each return the counters `S`.
pub struct Simulator<S> {
    pub package_name: &'static str,
    /// Takes a seed, and whether to print every event.
    pub run_schedule: fn(u64, bool) -> Result<S, Violation>,
    pub scripts: &'static [Script],
    pub mutations: &'static [&'static [Mutation]],
    /// The default of `mutate --count`.
    pub mutation_schedule_count: u64,
}

thread_local! {
    /// The seed that this thread runs, for the panic hook.
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

#[derive(Parser)]
#[command(about = "Runs a deterministic simulation")]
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
        #[arg(long)]
        count: Option<u64>,
    },
}

impl<S: AddAssign + Debug + Default + Send> Simulator<S> {
    pub fn run_command_line(&self) -> anyhow::Result<ExitCode> {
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
                self.run_seeds(first_seed, count, thread_count, max_violations, safety_only)
            }
            Arguments::Replay { seed } => {
                let result = (self.run_schedule)(seed, true);
                println!("{result:?}");
                result.is_ok()
            }
            Arguments::Script { name } => {
                let names = Vec::from_iter(self.scripts.iter().map(|script| script.name));
                let script = self.scripts.iter().find(|script| script.name == name);
                let script =
                    script.with_context(|| format!("unknown script {name:?}, expected one of {names:?}"))?;
                let result = script.run_script(true);
                if let Err(violation) = &result {
                    println!("script {name}: {violation}");
                }
                result.is_ok()
            }
            Arguments::Mutate { names, count } => run_mutations(
                self.package_name,
                self.mutations,
                &names,
                count.unwrap_or(self.mutation_schedule_count),
            )?,
        };
        Ok(if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// Prints each violation, then a summary, and returns whether there was no violation.
    fn run_seeds(
        &self,
        first_seed: u64,
        count: u64,
        thread_count: NonZeroUsize,
        max_violations: usize,
        safety_only: bool,
    ) -> bool {
        let (started_at, next_index) = (Instant::now(), AtomicU64::new(0));
        let results = Mutex::new((0_u64, 0, S::default()));
        let tick_counts = Mutex::new(BTreeMap::new());
        let run_worker = |_sender: mpsc::Sender<()>| {
            while let index = next_index.fetch_add(1, Ordering::Relaxed)
                && index < count
            {
                let seed = first_seed.wrapping_add(index);
                CURRENT_SEED.set(Some(seed));
                tick_counts.lock().expect("no worker panicked").insert(seed, 0);
                let result = std::panic::catch_unwind(|| (self.run_schedule)(seed, false));
                tick_counts.lock().expect("no worker panicked").remove(&seed);
                let (schedule_count, violation_count, total) =
                    &mut *results.lock().expect("no worker panicked");
                *schedule_count += 1;
                match result {
                    Ok(Ok(statistics)) => *total += statistics,
                    Ok(Err(violation)) if safety_only && violation.is_liveness() => {}
                    Ok(Err(violation)) => {
                        println!("seed {seed}: {violation}");
                        *violation_count += 1;
                    }
                    // The panic hook has printed the seed.
                    Err(_) => *violation_count += 1,
                }
                if *violation_count >= max_violations {
                    break;
                }
            }
        };
        std::thread::scope(|scope| {
            // The channel closes when the last worker ends.
            let (sender, receiver) = mpsc::channel();
            vec![sender; thread_count.get()]
                .into_iter()
                .for_each(|sender| drop(scope.spawn(|| run_worker(sender))));
            while receiver.recv_timeout(Duration::from_secs(1)) == Err(mpsc::RecvTimeoutError::Timeout) {
                let mut tick_counts = tick_counts.lock().expect("no worker panicked");
                tick_counts.values_mut().for_each(|count| *count += 1);
                if let Some((seed, _)) = tick_counts.iter().find(|(_, count)| **count > MAX_TICK_COUNT) {
                    println!("seed {seed}: deadlock: no result within {MAX_TICK_COUNT} s of real time");
                    std::process::exit(1);
                }
            }
        });
        let (schedule_count, violation_count, total) = results.into_inner().expect("no worker panicked");
        println!(
            "{schedule_count} schedules, {violation_count} violations, {:.1?}\n{total:?}",
            started_at.elapsed()
        );
        violation_count == 0
    }
}
