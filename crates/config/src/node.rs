//! The keys of the node configuration file and their defaults. `docs/configuration.md` lists them.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::units::{GIB, MIB, deserialize_duration, deserialize_size};
use crate::{ConfigError, file, validation};

/// All refs of a repository must fit in one peer message.
pub(crate) const MAX_REFS_SIZE: u64 = 192 * MIB;

/// The validated configuration of one node. Every path is absolute and every size is in bytes.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Unique in the cluster, and the DNS name in the node's peer certificate.
    pub name: String,
    pub site: String,
    pub data_directory: PathBuf,
    /// Records the log position outside `data_directory`, so that the node detects a restored disk.
    /// The default is `NAME.mark` beside the configuration file.
    #[serde(default)]
    pub mark_file: PathBuf,
    /// Proves to the next process in the same boot that `data_directory` is current. No backup or snapshot may
    /// restore it. The default is a file in `/dev/shm` whose name depends on `name` and `data_directory`.
    #[serde(default)]
    pub witness_file: PathBuf,
    /// The vmclock device, whose generation counter reveals a resumed memory snapshot. If set, the node does not start
    /// without that counter. The default is `/dev/vmclock0` if that has one.
    pub vmclock_file: Option<PathBuf>,
    /// See [`TokenKeys`](crate::TokenKeys).
    pub token_key_file: PathBuf,
    /// Capacity relative to the other nodes of the site.
    #[serde(default = "get_default_weight")]
    pub weight: u32,
    /// Number of placement groups. It is fixed when the cluster is created.
    #[serde(default = "get_default_group_count")]
    pub group_count: u32,
    /// Threads that serve requests. The default is the number of available cores.
    #[serde(default = "get_default_worker_threads")]
    pub worker_threads: usize,
    /// How long objects are kept after they become unreachable.
    #[serde(default = "get_default_retention", deserialize_with = "deserialize_duration")]
    pub retention: Duration,
    /// How long a cursor of an event feed stays valid.
    #[serde(default = "get_default_event_retention", deserialize_with = "deserialize_duration")]
    pub event_retention: Duration,
    /// The pause between two passes that verify all stored data.
    #[serde(default = "get_default_scrub_interval", deserialize_with = "deserialize_duration")]
    pub scrub_interval: Duration,
    /// Stored bytes per second that a pass verifies. The default covers all of them within a week.
    #[serde(default, deserialize_with = "crate::units::deserialize_optional_size")]
    pub scrub_rate: Option<u64>,
    /// How long a node is unreachable before its seats move to other nodes.
    #[serde(default = "get_default_replacement_timeout", deserialize_with = "deserialize_duration")]
    pub replacement_timeout: Duration,
    /// How long the founders wait for a member of an existing cluster to contact them, before they create a new one.
    #[serde(default = "get_default_founding_delay", deserialize_with = "deserialize_duration")]
    pub founding_delay: Duration,
    /// Bytes per second that the node receives for the seats that it copies.
    #[serde(default = "get_default_copy_rate", deserialize_with = "deserialize_size")]
    pub copy_rate: u64,
    #[serde(default, deserialize_with = "crate::units::deserialize_optional_size")]
    pub copy_send_rate: Option<u64>,
    #[serde(default)]
    pub log_format: LogFormat,
    pub http: HttpConfig,
    pub peer_network: PeerNetworkConfig,
    /// The founding members, this node included. For a node that joins later, the members to contact.
    pub peers: Vec<PeerConfig>,
    #[serde(default)]
    pub cache: CacheConfig,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub packing: PackingConfig,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// The listener for clients.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpConfig {
    pub listen_address: SocketAddr,
    /// If set, the listener serves HTTPS only.
    pub tls: Option<HttpsConfig>,
    /// Permits plain HTTP on an address other than loopback, which sends tokens unencrypted.
    #[serde(default)]
    pub allow_plain_http: bool,
}

/// PEM files of the client listener.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpsConfig {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

/// The listener for peers, and the PEM files for mutual TLS.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerNetworkConfig {
    pub listen_address: SocketAddr,
    /// The `HOST:PORT` that peers connect to. The default is this node's address in `peers` if it is
    /// listed there, and otherwise `listen_address`.
    #[serde(default)]
    pub advertised_address: String,
    /// One or more trusted CA certificates.
    pub ca_file: PathBuf,
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerConfig {
    pub name: String,
    pub site: String,
    /// The peer's advertised `HOST:PORT`.
    pub address: String,
    #[serde(default = "get_default_weight")]
    pub weight: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CacheConfig {
    /// Blocks of the ref and object index.
    #[serde(deserialize_with = "deserialize_size")]
    pub index_size: u64,
    /// Git objects and small generated packs.
    #[serde(deserialize_with = "deserialize_size")]
    pub object_size: u64,
    /// Ref listings and advertisements.
    #[serde(deserialize_with = "deserialize_size")]
    pub response_size: u64,
    /// Files with the history of recently cloned branches.
    #[serde(deserialize_with = "deserialize_size")]
    pub clone_disk_size: u64,
}

impl Default for CacheConfig {
    fn default() -> Self {
        Self {
            index_size: 256 * MIB,
            object_size: 256 * MIB,
            response_size: 256 * MIB,
            clone_disk_size: 4 * GIB,
        }
    }
}

/// When the objects of a repository move into packs.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PackingConfig {
    /// Fewer objects stay in the node's index.
    pub min_object_count: u64,
    /// Packs are merged up to this size.
    pub max_object_count: u64,
    /// How long objects outside the default branch wait for more.
    #[serde(deserialize_with = "deserialize_duration")]
    pub delay: Duration,
}

impl Default for PackingConfig {
    fn default() -> Self {
        Self { min_object_count: 4096, max_object_count: 1 << 19, delay: Duration::from_mins(10) }
    }
}

/// Limits on client requests.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Memory of all traversals, validations, request bodies and responses together.
    #[serde(deserialize_with = "deserialize_size")]
    pub memory_budget: u64,
    /// Size of a pushed pack.
    #[serde(deserialize_with = "deserialize_size")]
    pub max_pack_size: u64,
    /// Inflated size of one object.
    #[serde(deserialize_with = "deserialize_size")]
    pub max_object_size: u64,
    /// Objects in a pushed pack.
    pub max_object_count: u32,
    pub max_refs_per_push: usize,
    /// Estimated size of all refs of one repository.
    #[serde(deserialize_with = "deserialize_size")]
    pub max_refs_size: u64,
    /// The part of `max_refs_size` that the refs in one token's scope may use.
    pub max_scope_percent: u64,
    /// Decompressed size of a request body, not counting a pack.
    #[serde(deserialize_with = "deserialize_size")]
    pub max_request_size: u64,
    /// Open client connections. Half of the descriptor limit applies if that is less.
    pub max_connection_count: u32,
    /// How long a client may send or receive nothing during a request.
    #[serde(deserialize_with = "deserialize_duration")]
    pub slow_client_timeout: Duration,
    /// How long a request body may take to arrive, not counting a pack.
    #[serde(deserialize_with = "deserialize_duration")]
    pub command_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            memory_budget: crate::memory::compute_default_budget(),
            max_pack_size: 16 * GIB,
            max_object_size: 512 * MIB,
            max_object_count: 20_000_000,
            max_refs_per_push: 100_000,
            max_refs_size: MAX_REFS_SIZE,
            max_scope_percent: 10,
            max_request_size: 32 * MIB,
            max_connection_count: 100_000,
            slow_client_timeout: Duration::from_secs(60),
            command_timeout: Duration::from_secs(120),
        }
    }
}

fn get_default_weight() -> u32 {
    100
}

fn get_default_group_count() -> u32 {
    4096
}

fn get_default_worker_threads() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

fn get_default_event_retention() -> Duration {
    Duration::from_hours(24)
}

fn get_default_retention() -> Duration {
    Duration::from_hours(14 * 24)
}

fn get_default_scrub_interval() -> Duration {
    Duration::from_hours(6)
}

fn get_default_founding_delay() -> Duration {
    Duration::from_secs(5)
}

fn get_default_replacement_timeout() -> Duration {
    Duration::from_mins(30)
}

fn get_default_copy_rate() -> u64 {
    128 * MIB
}

impl NodeConfig {
    /// Returns the bytes per second that the node sends for the seat copies of all its peers.
    pub fn get_copy_send_rate(&self) -> u64 {
        self.copy_send_rate.unwrap_or(self.copy_rate.max(get_default_copy_rate()))
    }

    pub fn load_file(path: &Path) -> Result<Self, ConfigError> {
        Self::parse_toml(&file::read_text(path)?, path)
    }

    /// Parses and validates `text` as the contents of the file at `path`, which need not exist.
    pub fn parse_toml(text: &str, path: &Path) -> Result<Self, ConfigError> {
        let invalid_file = |reason| ConfigError::InvalidFile { path: path.into(), reason };
        let mut config: Self = toml::from_str(text).map_err(|error| invalid_file(error.to_string()))?;
        let absolute_path = std::path::absolute(path).map_err(|error| invalid_file(error.to_string()))?;
        let base_directory = absolute_path.parent().unwrap_or(&absolute_path);
        config.apply_derived_defaults(base_directory);
        config.resolve_paths(base_directory);
        validation::validate_config(&config).map_err(|violation| violation.into_error(path))?;
        Ok(config)
    }

    /// Returns this node's entry in `peers`, which only a founding member has.
    pub fn find_own_peer_entry(&self) -> Option<&PeerConfig> {
        self.peers.iter().find(|peer| peer.name == self.name)
    }

    /// Returns the name of the founder that creates the cluster.
    pub fn find_first_founder(&self) -> Option<&str> {
        self.peers.iter().map(|peer| peer.name.as_str()).min()
    }

    /// Returns the file whose existence asks the first founder to create the cluster. A reinstallation erases it.
    pub fn get_founding_request_file(&self) -> PathBuf {
        self.data_directory.join("CREATE_CLUSTER")
    }

    fn apply_derived_defaults(&mut self, base_directory: &Path) {
        if self.witness_file.as_os_str().is_empty() {
            let hash = xxh3_64(base_directory.join(&self.data_directory).as_os_str().as_encoded_bytes());
            self.witness_file = format!("/dev/shm/refquorum-{}-{hash:016x}.witness", self.name).into();
        }
        if self.mark_file.as_os_str().is_empty() {
            self.mark_file = format!("{}.mark", self.name).into();
        }
        if self.peer_network.advertised_address.is_empty() {
            self.peer_network.advertised_address = self
                .find_own_peer_entry()
                .map_or_else(|| self.peer_network.listen_address.to_string(), |peer| peer.address.clone());
        }
    }

    fn resolve_paths(&mut self, base_directory: &Path) {
        let https_paths =
            self.http.tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        let paths = [
            &mut self.data_directory,
            &mut self.mark_file,
            &mut self.witness_file,
            &mut self.token_key_file,
            &mut self.peer_network.ca_file,
            &mut self.peer_network.certificate_file,
            &mut self.peer_network.key_file,
        ];
        for path in paths.into_iter().chain(https_paths).chain(&mut self.vmclock_file) {
            *path = base_directory.join(&path);
        }
    }
}
