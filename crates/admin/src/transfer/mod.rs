//! Moves whole repositories into and out of a cluster.

mod bundle;
pub(crate) mod export;
mod export_directory;
mod fetch;
mod git;
pub(crate) mod import;
mod mirror;
mod packing;
mod push;
pub(crate) mod restore;
mod source;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::bulk::Parallelism;

/// A transfer may take this long, plus one second for each `MIN_BYTES_PER_SECOND` of its pack.
const BASE_TIMEOUT: Duration = Duration::from_mins(5);
const MIN_BYTES_PER_SECOND: u64 = 256 << 10;

fn compute_timeout(pack_size: u64) -> Duration {
    BASE_TIMEOUT + Duration::from_secs(pack_size / MIN_BYTES_PER_SECOND)
}

#[derive(clap::Args)]
struct TransferArguments {
    /// Holds a temporary clone and a pack per job [default: $TMPDIR, else /tmp]
    #[arg(long = "work-dir", value_name = "DIR")]
    work_directory: Option<PathBuf>,
    #[command(flatten)]
    parallelism: Parallelism,
}

impl TransferArguments {
    fn get_work_directory(&self) -> PathBuf {
        self.work_directory.clone().unwrap_or_else(std::env::temp_dir)
    }

    fn create_clone_directory(&self) -> Result<TempDir> {
        let parent = self.get_work_directory();
        TempDir::with_prefix_in("refquorum-", &parent)
            .with_context(|| format!("cannot create a directory in {}", parent.display()))
    }
}
