//! Creates the data directory of a founding node, and moves the contents of a damaged one aside.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;
use std::{fs, io};

use refquorum_config::NodeConfig;
use refquorum_placement::{ClusterMap, INITIAL_EPOCH, NodeDescription};
use refquorum_storage::{OpenError, Storage, StorageOptions};
use refquorum_types::NodeId;

use super::marks::Mark;
use super::view::{Identity, Occupancy, Phase, State};
use crate::StartError;
use crate::node::build_storage_options;

/// Starts the name of a subdirectory of the data directory that holds damaged contents.
const QUARANTINE_PREFIX: &str = "damaged-";

/// Creates the cluster on one founding node. Every founding node runs it once, with the same `peers`.
pub fn initialize_node(config: &NodeConfig) -> Result<(), StartError> {
    let storage = Storage::open_directory(build_storage_options(config))?;
    let old_state = State::load_stored(&storage)?;
    if old_state.map.is_some() {
        return Err(StartError::Membership(format!(
            "{} is already initialized",
            config.data_directory.display()
        )));
    }
    if Mark::read_file(&config.mark_file).is_some() {
        return Err(StartError::Membership(format!(
            "mark_file {} shows that node {} already belongs to a cluster: to replace its disk, start it \
             without init; to create a new cluster, delete the mark file first",
            config.mark_file.display(),
            config.name
        )));
    }
    if config.find_own_peer_entry().is_none() {
        return Err(StartError::Membership(format!(
            "node {} is not in peers, so it is not a founding member: start it without init to join the cluster",
            config.name
        )));
    }
    let nodes = config.peers.iter().map(|peer| NodeDescription {
        name: peer.name.clone(),
        site: peer.site.clone(),
        peer_address: peer.address.clone(),
        weight: peer.weight,
    });
    let map = ClusterMap::create_initial(nodes.collect(), config.group_count)?;
    let identity = Identity::FOUNDER;
    let occupancy =
        Occupancy { storage_id: identity.storage_id, since_epoch: INITIAL_EPOCH, phase: Phase::Complete };
    let groups = map.iterate_groups_of_node(NodeId::from_name(&config.name));
    let occupancies = groups.map(|(group, _)| (group, occupancy)).collect();
    let state = State { identity, map: Some(Arc::new(map)), occupancies, ..old_state.clone() };
    state.append_changes(&old_state, &storage);
    storage.block_until_indexed(storage.get_last_position())?;
    storage.close_storage();
    Ok(())
}

/// Opens the storage, or an empty one if it is corrupt. The damaged contents may be the last copy of some
/// data, so they are kept until the node has been rebuilt.
pub(crate) fn open_storage(options: StorageOptions) -> Result<Arc<Storage>, StartError> {
    let detail = match Storage::open_directory(options.clone()) {
        Err(OpenError::Corrupt(detail)) => detail,
        result => return Ok(result?),
    };
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
    let directory = options.data_directory.join(format!("{QUARANTINE_PREFIX}{unix_time}"));
    tracing::error!(
        %detail,
        quarantine_directory = %directory.display(),
        "the storage is corrupt; moving it aside and rebuilding from the peers"
    );
    Storage::move_contents(&options.data_directory, &directory)?;
    Ok(Storage::open_directory(options)?)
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
    Ok(directories)
}

/// Returns the available and the total bytes of the file system.
pub(crate) fn measure_disk_space(data_directory: &Path) -> io::Result<(u64, u64)> {
    let statistics = rustix::fs::statvfs(data_directory)?;
    Ok((statistics.f_bavail * statistics.f_frsize, statistics.f_blocks * statistics.f_frsize))
}
