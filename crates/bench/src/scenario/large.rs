//! Prepares the large repository for later runs: in the cache, or on a target.

use anyhow::{Result, ensure};

use crate::load::{MonorepoOptions, Workload, WorkloadPlan};
use crate::monorepo::CachedRepository;
use crate::run::Run;

#[derive(clap::Args, Debug)]
pub struct GenerateOptions {
    #[command(flatten)]
    monorepo: MonorepoOptions,
    /// Also build a bare Git repository with bitmaps and a commit graph, and print its path instead
    #[arg(long = "git")]
    builds_git_repository: bool,
}

/// Prints the directory of the cache entry or of its Git repository.
pub fn generate_repository(options: &GenerateOptions) -> Result<()> {
    let monorepo = &options.monorepo;
    ensure!(monorepo.is_large, "only the large repository is cached; pass --large");
    let cached =
        CachedRepository::open_or_generate(&monorepo.cache_directory, monorepo.get_large_parameters())?;
    let directory = match options.builds_git_repository {
        true => cached.prepare_git_repository(monorepo.branch_count)?,
        false => cached.directory,
    };
    println!("{}", directory.display());
    Ok(())
}

pub fn load_repository(run: &Run, options: &MonorepoOptions) -> Result<()> {
    Workload::set_up(run, WorkloadPlan::from_monorepo(options))?.check_listings()
}
