//! The names of the snapshots' files, and their deletion.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use super::file::{Snapshot, SnapshotKey};
use crate::CacheKey;
use crate::temporary_file::delete_file;

/// Starts the name of each snapshot, and has the version of its format. A start must delete every other file of the
/// directory, so that no release keeps a snapshot that its erasures would miss.
pub const SNAPSHOT_FILE_PREFIX: &str = "snapshot1-";

/// Returns the start of the names of the files of `repository`, or of all repositories.
fn format_prefix(repository: Option<CacheKey>) -> String {
    SNAPSHOT_FILE_PREFIX.to_owned() + &repository.map(|key| format!("{:032x}-", key.0)).unwrap_or_default()
}

fn parse_key(path: &Path) -> Option<SnapshotKey> {
    let mut fields = path.file_name()?.to_str()?.strip_prefix(SNAPSHOT_FILE_PREFIX)?.split('-');
    let repository = CacheKey(u128::from_str_radix(fields.next()?, 16).ok()?);
    Some(SnapshotKey { repository, has_blobs: fields.next()?.parse().ok()? })
}

fn list_paths(directory: &Path, repository: Option<CacheKey>) -> io::Result<Vec<PathBuf>> {
    let (prefix, mut paths) = (format_prefix(repository), Vec::new());
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        paths.extend(entry.file_name().to_string_lossy().starts_with(&prefix).then(|| entry.path()));
    }
    Ok(paths)
}

pub(super) fn create_snapshot(directory: &Path, key: SnapshotKey) -> io::Result<Snapshot> {
    let prefix = format!("{}{}-", format_prefix(Some(key.repository)), key.has_blobs);
    let (file, path) = tempfile::Builder::new().prefix(&prefix).tempfile_in(directory)?.keep()?;
    Ok(Snapshot::new(key, path, file, 0))
}

/// Opens the files of earlier processes without reading them. Tries to delete those that it cannot open.
pub(super) fn open_snapshots(directory: &Path) -> Vec<Snapshot> {
    let open_snapshot = |path: &Path| {
        let file = File::options().read(true).write(true).open(path).ok()?;
        let file_size = file.metadata().ok()?.len();
        Some(Snapshot::new(parse_key(path)?, path.into(), file, file_size))
    };
    let mut snapshots = Vec::new();
    for path in list_paths(directory, None).unwrap_or_default() {
        match open_snapshot(&path) {
            Some(snapshot) => snapshots.push(snapshot),
            None => _ = delete_file(&path),
        }
    }
    snapshots
}

/// Durably deletes the files of `repository`, or of all repositories. That includes those whose deletion has failed
/// earlier, and those that a power loss could bring back.
pub(super) fn delete_files(directory: &Path, repository: Option<CacheKey>) -> io::Result<()> {
    for path in list_paths(directory, repository)? {
        delete_file(&path).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot delete {}: {error}", path.display()))
        })?;
    }
    File::open(directory)?.sync_all()
}
