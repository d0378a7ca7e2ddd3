//! Moves whole repositories into and out of a cluster.

mod bundle;
mod chain_objects;
mod checked_json;
mod checkpoint;
mod clock;
pub(crate) mod export;
mod export_locks;
mod fast_forward;
mod fetch;
mod former_names;
mod fsck;
mod generation;
mod generation_store;
mod git;
pub(crate) mod import;
mod legacy_export;
mod loose_refs;
mod marker;
mod omissions;
pub(crate) mod prune;
mod push;
mod recorded_settings;
pub(crate) mod restore;
mod revocations;
mod shard;
mod source;
mod tombstone;
mod upload;
mod version_6;
mod volumes;

use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{fs, io};

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::bulk::Parallelism;

/// Returns false only if the directory has no such entry. A symbolic link without a target is an error.
fn is_path_present(path: &Path) -> Result<bool> {
    let result = match fs::symlink_metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        result => result.and_then(|_| fs::metadata(path)),
    };
    result.map(|_| true).with_context(|| format!("cannot read {}", path.display()))
}

#[derive(clap::Args)]
struct TransferArguments {
    /// Holds up to two copies of a repository per job [default: $TMPDIR, else /tmp]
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

fn read_modification_time(path: &Path) -> Result<SystemTime> {
    fs::metadata(path)
        .and_then(|metadata| metadata.modified())
        .with_context(|| format!("cannot read {}", path.display()))
}
