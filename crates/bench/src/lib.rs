//! `refquorum bench`: an open-loop load generator that checks every answer.
//!
//! A [`run::Run`] owns the target, the phases and the measurements. Its workers are threads with a
//! runtime, connections and histograms of their own. `load` is the standard load, each module of
//! `scenario` is one subcommand, and `history` decides which answers are allowed.

mod arguments;
mod client;
mod clock;
mod failure;
mod fetched_pack;
mod history;
mod http;
mod load;
mod monorepo;
mod plot;
mod pool;
pub mod protocol;
mod random;
mod recorder;
mod ref_table;
mod remote;
mod report;
mod run;
mod scenario;
mod stock;
mod summary;
mod target;
#[cfg(test)]
mod testing;
#[cfg(test)]
mod tests;
mod usage;
mod worker;

use std::process::ExitCode;

use anyhow::Context;
pub use arguments::BenchArguments;
pub use failure::Failure;
pub use fetched_pack::FetchedPack;
pub use history::Outcome;

use crate::arguments::Scenario;
use crate::run::Run;
use crate::target::Target;

/// Runs one scenario on threads of its own. The exit code is non-zero if any answer was wrong.
pub fn run_bench(arguments: BenchArguments) -> anyhow::Result<ExitCode> {
    let BenchArguments { common, scenario, main } = arguments;
    let run = Run::start_run(Target::open_target(&common.target)?, &common)?;
    let result = match scenario.unwrap_or(Scenario::Main(main)) {
        Scenario::Main(options) => scenario::main_job::run_scenario(&run, &options),
        Scenario::Race(options) => scenario::race::run_scenario(&run, &options),
        Scenario::Land(options) => scenario::landing::run_scenario(&run, &options),
        Scenario::Cleanup(options) => scenario::cleanup::run_scenario(&run, &options),
        Scenario::Churn(options) => scenario::churn::run_scenario(&run, &options),
        Scenario::Fetch(options) => scenario::fetch::run_scenario(&run, &options),
        Scenario::Fleet(options) => scenario::fleet::run_scenario(&run, &options),
        Scenario::Isolation(options) => scenario::isolation::run_scenario(&run, &options, &common),
        Scenario::LargePushes(options) => scenario::large_pushes::run_scenario(&run, &options),
        Scenario::Api(options) => scenario::api::run_scenario(&run, &options),
    };
    // A run that ends early still reports what it measured.
    let report = run.finish_report(result.as_ref().err());
    let json = serde_json::to_string_pretty(&report)? + "\n";
    print!("{}", if common.json { json.clone() } else { report.to_string() });
    for (path, content) in [(common.output, json), (common.plot, plot::render_svg(&report))] {
        if let Some(path) = path {
            std::fs::write(&path, content).with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    result.map(|()| if report.wrong_answer_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
