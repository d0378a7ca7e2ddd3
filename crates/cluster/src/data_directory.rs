//! Opens the data directory, and moves the contents of a damaged one aside.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, io};

use refquorum_config::NodeConfig;
use refquorum_git::packed::PackSize;
use refquorum_storage::{OpenError, PackingOptions, ScrubRate, Storage, StorageOptions};

use crate::StartError;

/// Starts the name of a subdirectory of the data directory that holds damaged contents.
const QUARANTINE_PREFIX: &str = "damaged-";

/// Opens the storage, or an empty one if it is corrupt. The damaged contents may be the last copy of some
/// data, so they are kept until the node has been rebuilt.
pub(crate) fn open_storage(options: StorageOptions, now: SystemTime) -> Result<Arc<Storage>, StartError> {
    let detail = match Storage::open_directory(options.clone()) {
        Err(OpenError::Corrupt(detail)) => detail,
        result => return Ok(result?),
    };
    let unix_time = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
    // A clock that has stopped or gone back can repeat the time of an earlier directory.
    let mut paths =
        (unix_time..).map(|number| options.data_directory.join(format!("{QUARANTINE_PREFIX}{number}")));
    let directory = paths.find(|path| !path.exists()).expect("the range is unbounded");
    tracing::error!(
        %detail,
        quarantine_directory = %directory.display(),
        "the storage is corrupt; moving it aside and rebuilding from the peers"
    );
    Storage::move_contents(&options.data_directory, &directory)?;
    Ok(Storage::open_directory(options).inspect(|storage| storage.count_replaced_storage())?)
}

pub(crate) fn list_quarantine_directories(data_directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut directories = Vec::new();
    for entry in fs::read_dir(data_directory)? {
        let entry = entry?;
        let name = entry.file_name();
        if name.to_str().and_then(|name| name.strip_prefix(QUARANTINE_PREFIX)?.parse::<u128>().ok()).is_some()
        {
            directories.push(entry.path());
        }
    }
    directories.extend(Storage::list_abandoned_directories(data_directory)?);
    Ok(directories)
}

pub(crate) fn build_storage_options(config: &NodeConfig) -> StorageOptions {
    let (packing, defaults) = (&config.packing, PackingOptions::default());
    StorageOptions {
        index_cache_bytes: config.cache.index_size,
        unreferenced_object_lifetime: config.retention,
        scrub_rate: config.scrub_rate.map_or(ScrubRate::Automatic, ScrubRate::BytesPerSecond),
        scrub_interval: config.scrub_interval,
        packing: PackingOptions {
            min_size: PackSize { object_count: packing.min_object_count, ..defaults.min_size },
            max_size: PackSize { object_count: packing.max_object_count, ..defaults.max_size },
            delay: packing.delay,
            max_deltified_size: refquorum_git::compute_max_deltified_size(config.limits.memory_budget),
        },
        ..StorageOptions::new(&config.data_directory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quarantines_two_corruptions_at_the_same_time_of_day() {
        let directory = tempfile::tempdir().unwrap();
        for expected_count in 0..=2 {
            open_storage(StorageOptions::new(directory.path()), SystemTime::UNIX_EPOCH)
                .unwrap()
                .close_storage();
            assert_eq!(list_quarantine_directories(directory.path()).unwrap().len(), expected_count);
            fs::remove_dir_all(directory.path().join("log")).unwrap();
        }
    }
}
