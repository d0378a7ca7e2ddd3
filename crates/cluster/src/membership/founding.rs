//! `refquorum init` and `refquorum create-cluster`, and the creation of the first map once all founders run.

use std::fs::{self, File};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use refquorum_config::NodeConfig;
use refquorum_membership::{Founding, PeerObserver, State, StateUpdate, create_first_map};
use refquorum_placement::{ClusterMap, NodeDescription, PlacementError};
use refquorum_storage::{OpenError, Storage};
use refquorum_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::MembershipDriver;
use crate::StartError;
use crate::cluster_view::marks::read_mark_file;
use crate::cluster_view::state::{append_changes, load_state};
use crate::data_directory::{build_storage_options, list_quarantine_directories};
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::rpc::{Rpc, RpcResult, Service};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const REQUEST_REMOVAL_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
pub(super) const FOUNDING_JOB: JobSpec =
    JobSpec::new("founding").with_retry(RETRY_DELAY, "cannot create the cluster");
const FOUNDING_REQUEST_REMOVAL_JOB: JobSpec = JobSpec::new("founding_request_removal")
    .with_retry(REQUEST_REMOVAL_INTERVAL, "cannot delete the request of `refquorum create-cluster`");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Initialization {
    /// The node takes part in the creation of a cluster, unless a peer already has one.
    Founder,
    /// Nothing was changed, for this reason.
    Unchanged(&'static str),
}

/// Its `cluster_id` is a hash of the settings in which all founders must agree.
fn build_initial_map(config: &NodeConfig) -> Result<ClusterMap, PlacementError> {
    let nodes = config.peers.iter().map(|peer| NodeDescription {
        name: peer.name.clone(),
        site: peer.site.clone(),
        peer_address: peer.address.clone(),
        weight: peer.weight,
    });
    ClusterMap::create_initial(nodes.collect(), config.group_count)
}

/// Permits a new node to create a cluster together with all of its `peers`. It never changes a member.
pub fn initialize_node(config: &NodeConfig) -> Result<Initialization, StartError> {
    if config.find_own_peer_entry().is_none() {
        return Ok(Initialization::Unchanged("it is not in peers, so it joins their cluster when it starts"));
    }
    if Storage::has_earlier_format(&config.data_directory) {
        return Ok(Initialization::Unchanged(
            "its data directory has the format of an earlier release, which only a start of the node upgrades",
        ));
    }
    let storage = match Storage::open_directory(build_storage_options(config)) {
        Err(OpenError::Locked(_)) => return Ok(Initialization::Unchanged("it is running")),
        Err(OpenError::Corrupt(_)) => return Ok(Initialization::Unchanged("its data directory is damaged")),
        result => result?,
    };
    let result = permit_founding(config, &storage);
    storage.close_storage();
    result
}

/// Asks the first founder, which may be running, to create the cluster. Founders that were all reinstalled cannot know
/// that their cluster exists on later members, so this is not a part of `init`, which every installation runs.
pub fn request_founding(config: &NodeConfig) -> Result<(), StartError> {
    let first_name = config.find_first_founder().unwrap_or_default();
    if first_name != config.name {
        return Err(StartError::NotFirstFounder(first_name.into()));
    }
    let path = config.get_founding_request_file();
    let result = File::create(&path).and_then(|_| File::open(&config.data_directory)?.sync_all());
    result.map_err(|source| StartError::File { path, source })
}

fn permit_founding(config: &NodeConfig, storage: &Storage) -> Result<Initialization, StartError> {
    let state = load_state(storage)?;
    if state.map.is_some() {
        return Ok(Initialization::Unchanged("it already belongs to a cluster"));
    }
    if !list_quarantine_directories(&config.data_directory)?.is_empty() {
        return Ok(Initialization::Unchanged("its data directory has damaged files of a cluster"));
    }
    if read_mark_file(&config.mark_file).is_some() {
        return Ok(Initialization::Unchanged(
            "mark_file shows that it already belongs to a cluster, from which it rebuilds itself when it starts; to \
             create a new cluster, delete that file first",
        ));
    }
    build_initial_map(config)?;
    // The first map may already rely on a promise.
    if !state.can_found_cluster() {
        append_changes(storage, &state, &State { founding: Founding::Permitted, ..state.clone() });
    }
    storage.block_until_indexed(storage.get_last_position())?;
    Ok(Initialization::Founder)
}

/// Returns the receiver's storage id for the first map of `cluster_id`.
#[derive(Serialize, Deserialize)]
pub(crate) struct PromiseFounding {
    cluster_id: u64,
    settings_hash: u64,
}

impl Rpc for PromiseFounding {
    const PATH: &'static str = "/promise-founding";
    type Service = MembershipDriver;
    type Response = u64;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<u64> {
        if driver.build_initial_map().await?.cluster_id != self.settings_hash {
            let name = &driver.context.config.name;
            return Err(format!("node {name:?} has other peers or another group_count").into());
        }
        Ok(driver.update_state(move |state| state.promise_founding(self.cluster_id)).await?)
    }
}

impl MembershipDriver {
    /// The founder with the first name creates the cluster, after [`request_founding`]. The state has the time of the
    /// last warning, and the time since which all founders are present.
    pub(super) async fn run_founding(
        self: &Arc<Self>,
        job: &mut Job<Option<(Instant, Instant)>>,
    ) -> JobResult {
        if !self.context.membership.view.load().state.can_found_cluster() {
            self.context.spawn_job(FOUNDING_REQUEST_REMOVAL_JOB, self, Self::remove_founding_request);
            return Ok(NextStep::Never);
        }
        let config = &self.context.config;
        let (warned_at, all_present_since) =
            job.state.get_or_insert_with(|| (Instant::now(), Instant::now()));
        let peer_names: Vec<_> =
            config.peers.iter().map(|peer| &peer.name).filter(|name| **name != config.name).collect();
        let mut absent_names = peer_names.clone();
        absent_names.retain(|name| {
            !self.context.test_peer(NodeId::from_name(name), |report| report.can_found_cluster)
        });
        if !absent_names.is_empty() {
            *all_present_since = Instant::now();
            if warned_at.elapsed() >= WARNING_INTERVAL {
                tracing::warn!(
                    ?absent_names,
                    "a new cluster needs all peers running, each after `refquorum init`"
                );
                *warned_at = Instant::now();
            }
        } else if !config.get_founding_request_file().exists() {
            if warned_at.elapsed() >= WARNING_INTERVAL && config.find_first_founder() == Some(&config.name) {
                tracing::warn!(
                    "no peer has a cluster; for a new one, run `refquorum create-cluster` on this node"
                );
                *warned_at = Instant::now();
            }
        } else if peer_names.iter().all(|name| config.name < **name)
            && all_present_since.elapsed() >= config.founding_delay
        {
            self.create_cluster().await?;
        }
        Ok(NextStep::After(POLL_INTERVAL))
    }

    /// Deletes every request that a member has or receives. It must not outlast the storage, which a repair or a
    /// reinstallation may replace alone.
    async fn remove_founding_request(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let path = self.context.config.get_founding_request_file();
        if self.context.membership.get_map().is_some()
            && let Err(error) = self.context.run_blocking(move || fs::remove_file(path)).await
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(error.into());
        }
        Ok(NextStep::After(REQUEST_REMOVAL_INTERVAL))
    }

    async fn build_initial_map(&self) -> Result<ClusterMap, PlacementError> {
        let context = self.context.clone();
        let mut map = self.context.run_blocking(move || build_initial_map(&context.config)).await?;
        let version = self.find_common_version(&map);
        (map.prepared_version, map.cluster_version) = (version, version);
        Ok(map)
    }

    async fn create_cluster(self: &Arc<Self>) -> RpcResult<()> {
        let (map, cluster_id) = (self.build_initial_map().await?, self.context.environment.generate_random());
        let (nodes, settings_hash): (Vec<_>, _) =
            (map.nodes.iter().map(|node| node.id).collect(), map.cluster_id);
        let promises =
            nodes.iter().map(|node| self.call_node(*node, PromiseFounding { cluster_id, settings_hash }));
        let storage_ids = try_join_all(promises).await?;
        let map = match map.cluster_version >= refquorum_types::ClusterVersion::V7 {
            true => self.context.run_blocking(move || map.create_initial_cells()).await,
            false => map,
        };
        let map = Arc::new(create_first_map(map, cluster_id, &nodes.into_iter().zip(storage_ids).collect()));
        self.adopt_first_map(map.clone()).await;
        Ok(self.broadcast_update(Some(map), Some(Arc::default())).await?)
    }

    async fn adopt_first_map(self: &Arc<Self>, map: Arc<ClusterMap>) {
        let (cluster_id, revocations) = (map.cluster_id, Some(Arc::default()));
        self.adopt_update(StateUpdate { cluster_id, map: Some(map), revocations, ..StateUpdate::default() })
            .await;
    }

    /// Makes this node a voter without the promises of the other founders.
    #[cfg(test)]
    pub(crate) async fn create_cluster_alone(self: &Arc<Self>) {
        let map = self.build_initial_map().await.unwrap();
        let storage_id = self.update_state(|state| state.promise_founding(1)).await.unwrap();
        let storage_ids = map.nodes.iter().map(|node| (node.id, storage_id)).collect();
        self.adopt_first_map(Arc::new(create_first_map(map, 1, &storage_ids))).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_config() -> (tempfile::TempDir, NodeConfig) {
        let directory = tempfile::tempdir().unwrap();
        let peers =
            ('a'..='e').map(|name| format!("{{ name = '{name}', site = 'east', address = '{name}:1' }}"));
        let text = format!(
            "name = 'a'\nsite = 'east'\ndata_directory = 'data'\ntoken_key_file = 'unused'\npeers = [{}]\n\
             [http]\nlisten_address = '127.0.0.1:0'\n[peer_network]\nlisten_address = '127.0.0.1:0'\n\
             ca_file = 'unused'\ncertificate_file = 'unused'\nkey_file = 'unused'",
            peers.collect::<Vec<_>>().join(", ")
        );
        let config = NodeConfig::parse_toml(&text, &directory.path().join("node.toml")).unwrap();
        (directory, config)
    }

    #[test]
    fn init_succeeds_after_an_interrupted_creation_of_the_directory() {
        let (_directory, config) = create_config();
        let index_path = config.data_directory.join("index");
        fs::create_dir(&config.data_directory).unwrap();
        // The creation fails at this dangling link, after that of the other subdirectories.
        std::os::unix::fs::symlink("absent/index", &index_path).unwrap();
        initialize_node(&config).unwrap_err();
        fs::remove_file(index_path).unwrap();
        assert_eq!(initialize_node(&config).unwrap(), Initialization::Founder);

        // A complete directory that loses the file is damaged, not new.
        fs::remove_file(config.data_directory.join("FORMAT")).unwrap();
        assert_ne!(initialize_node(&config).unwrap(), Initialization::Founder);
    }

    #[test]
    fn init_keeps_a_founding_promise() {
        let (_directory, config) = create_config();
        let open_storage = || Storage::open_directory(build_storage_options(&config)).unwrap();
        let founding = Founding::Promised { cluster_id: 1, storage_id: 2 };
        append_changes(&open_storage(), &State::default(), &State { founding, ..State::default() });
        assert_eq!(initialize_node(&config).unwrap(), Initialization::Founder);
        assert_eq!(load_state(&open_storage()).unwrap().founding, founding);
    }

    #[test]
    fn init_does_not_upgrade_the_disk_format() {
        let (_directory, config) = create_config();
        initialize_node(&config).unwrap();
        let path = config.data_directory.join("FORMAT");
        let mut expected = fs::read(&path).unwrap();
        expected["refquorum".len()] -= 1;
        let (content, checksum) = expected.split_last_chunk_mut().unwrap();
        *checksum = crc32fast::hash(content).to_le_bytes();
        fs::write(&path, &expected).unwrap();
        let result = initialize_node(&config).unwrap();
        assert_eq!(fs::read(&path).unwrap(), expected);
        assert!(
            matches!(result, Initialization::Unchanged(reason) if reason.contains("format")),
            "{result:?}"
        );
    }
}
