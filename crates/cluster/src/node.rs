//! The components of a node, and its start and shutdown.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Instant, SystemTime};

use refquorum_config::NodeConfig;
use refquorum_git::{BasePackOptions, Limits, ObjectCache};
use refquorum_replication::{BallotClock, Sequence, Settings};
use refquorum_storage::{Storage, StorageOptions};
use refquorum_transport::{Credentials, Transport, TransportOptions};
use refquorum_types::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use tokio::runtime::Handle;

use crate::anti_entropy::AntiEntropy;
use crate::catalog::NameCache;
use crate::claims::Attempts;
use crate::clone_tips::CloneTips;
use crate::membership::{Membership, open_storage};
use crate::metrics::Counters;
use crate::peer::PeerEndpoint;
use crate::pushed_pack::PushedPacks;
use crate::repair::RepairQueue;
use crate::replicas::{ReplicaTable, Timers};
use crate::rpc::{decode_value, encode_value};
use crate::runtimes::BackgroundRuntime;
use crate::validation::ValidationQueue;
use crate::{ProxyHandler, StartError};

pub(crate) const BALLOT_CEILING_KEY: &[u8] = b"ballot_ceiling";
const MIN_BASE_PACK_OBJECT_COUNT: usize = 4096;
const WORKERS_PER_FRAME_THREAD: usize = 3;
const GENERATION_KEY: &[u8] = b"generation";

/// The components that every replica uses.
pub(crate) struct Shared {
    pub config: NodeConfig,
    pub node_id: NodeId,
    pub storage: Arc<Storage>,
    pub transport: Transport,
    pub membership: Membership,
    pub ballot_clock: BallotClock,
    pub started_at: Instant,
    generation: u64,
    sequence_counter: AtomicU64,
}

impl Shared {
    pub fn allocate_sequence(&self) -> Sequence {
        Sequence {
            generation: self.generation,
            counter: self.sequence_counter.fetch_add(1, Ordering::Relaxed),
        }
    }
}

/// One node of the cluster.
pub struct Cluster {
    pub(crate) shared: Arc<Shared>,
    pub(crate) settings: Arc<Settings>,
    pub(crate) replicas: ReplicaTable,
    pub(crate) timers: Timers,
    pub(crate) names: NameCache,
    pub(crate) clone_tips: CloneTips,
    pub(crate) anti_entropy: AntiEntropy,
    pub(crate) object_cache: ObjectCache,
    pub(crate) pack_limits: Limits,
    pub(crate) pushed_packs: PushedPacks,
    /// Set by the server while one repository has hot writes and another one has requests.
    pub has_contention: Arc<AtomicBool>,
    pub(crate) validation_queue: ValidationQueue,
    pub(crate) blocking_pool: BackgroundRuntime,
    pub(crate) runtime: Handle,
    /// Runs the peers' messages, so that client requests cannot delay a vote or a barrier.
    pub(crate) frame_runtime: BackgroundRuntime,
    pub(crate) proxy_handler: OnceLock<Box<dyn ProxyHandler>>,
    pub(crate) attempts: Attempts,
    pub(crate) repairs: Arc<RepairQueue>,
    pub(crate) counters: Counters,
}

pub(crate) fn build_storage_options(config: &NodeConfig) -> StorageOptions {
    StorageOptions {
        index_cache_bytes: config.cache.index_size,
        unreferenced_object_lifetime: config.retention,
        scrub_interval: config.scrub_interval,
        ..StorageOptions::new(&config.data_directory)
    }
}

pub(crate) fn read_metadata<T: DeserializeOwned>(storage: &Storage, key: &[u8]) -> io::Result<Option<T>> {
    storage.get_metadata(key)?.map(|bytes| decode_value(&bytes)).transpose()
}

/// Returns once the value is durable and readable.
pub(crate) async fn write_metadata(storage: &Storage, key: &[u8], value: &impl Serialize) {
    storage.wait_until_indexed(storage.put_metadata(key, Some(&encode_value(value)))).await;
}

fn read_credentials(config: &NodeConfig) -> Result<Credentials, StartError> {
    let read_file = |path: &Path| {
        std::fs::read_to_string(path).map_err(|source| StartError::File { path: path.into(), source })
    };
    Ok(Credentials {
        ca_bundle_pem: read_file(&config.peer_network.ca_file)?,
        certificate_chain_pem: read_file(&config.peer_network.certificate_file)?,
        private_key_pem: read_file(&config.peer_network.key_file)?,
    })
}

impl Cluster {
    /// Opens the storage and connects to the peers. [`Self::is_ready`] tells when the node votes.
    pub async fn start_node(config: NodeConfig) -> Result<Arc<Self>, StartError> {
        let repairs = Arc::new(RepairQueue::default());
        let storage = open_storage(repairs.install_callbacks(build_storage_options(&config)))?;
        let node_id = NodeId::from_name(&config.name);
        let membership = Membership::begin_run(&config, &storage, node_id).await?;
        let frame_runtime =
            BackgroundRuntime::new_for_frames(config.worker_threads.div_ceil(WORKERS_PER_FRAME_THREAD))?;
        let options = TransportOptions {
            frame_runtime: Some(frame_runtime.clone()),
            ..TransportOptions::new(
                &config.name,
                config.peer_network.listen_address,
                read_credentials(&config)?,
            )
        };
        let transport = Transport::bind_listener(options).await?;

        // The wall clock makes a repeated generation unlikely even on a disk that was restored unnoticed.
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let generation = unix_time.max(read_metadata::<u64>(&storage, GENERATION_KEY)?.unwrap_or(0) + 1);
        write_metadata(&storage, GENERATION_KEY, &generation).await;
        let ballot_ceiling = read_metadata(&storage, BALLOT_CEILING_KEY)?.unwrap_or(0);

        let spool_file = storage.create_spool_file()?;
        let pack_limits = Limits {
            max_pack_size: config.limits.max_pack_size,
            max_object_count: config.limits.max_object_count.into(),
            max_blob_size: config.limits.max_object_size,
            temporary_directory: spool_file.path().parent().unwrap_or(&config.data_directory).into(),
            ..Limits::default()
        };
        let base_pack_options = BasePackOptions {
            directory: pack_limits.temporary_directory.clone(),
            capacity_bytes: config.cache.clone_disk_size,
            min_object_count: MIN_BASE_PACK_OBJECT_COUNT,
        };
        let settings =
            Settings { max_registers_size: config.limits.max_refs_size as usize, ..Settings::default() };
        let cluster = Arc::new(Self {
            pushed_packs: PushedPacks::default(),
            has_contention: Arc::default(),
            validation_queue: ValidationQueue::new(config.limits.max_object_count),
            object_cache: ObjectCache::new(config.cache.object_size).enable_base_packs(base_pack_options),
            shared: Arc::new(Shared {
                config,
                node_id,
                storage,
                transport,
                membership,
                ballot_clock: BallotClock::new(rand::random(), ballot_ceiling),
                started_at: Instant::now(),
                generation,
                sequence_counter: AtomicU64::new(1),
            }),
            settings: Arc::new(settings),
            replicas: ReplicaTable::default(),
            timers: Timers::default(),
            names: NameCache::default(),
            clone_tips: CloneTips::default(),
            anti_entropy: AntiEntropy::default(),
            pack_limits,
            blocking_pool: BackgroundRuntime::new_for_blocking()?,
            runtime: Handle::current(),
            frame_runtime,
            proxy_handler: OnceLock::new(),
            attempts: Attempts::default(),
            repairs,
            counters: Counters::default(),
        });
        cluster.start_timer_thread()?;
        cluster.shared.transport.start_serving(Arc::new(PeerEndpoint(cluster.clone())));
        cluster.start_membership();
        tokio::spawn(cluster.clone().run_repairs());
        tokio::spawn(cluster.clone().run_eviction());
        tokio::spawn(cluster.clone().run_anti_entropy());
        tokio::spawn(cluster.clone().run_collections());
        Ok(cluster)
    }

    /// Closes the peer connections and checkpoints the storage. The process exits afterwards.
    pub async fn stop_node(&self) {
        self.shared.transport.shutdown().await;
        let storage = self.shared.storage.clone();
        self.run_blocking(move || storage.close_storage()).await;
    }

    /// Reads the peer certificate files again, for new connections.
    pub fn reload_credentials(&self) -> Result<(), StartError> {
        Ok(self.shared.transport.reload_credentials(&read_credentials(&self.shared.config)?)?)
    }

    pub fn get_config(&self) -> &NodeConfig {
        &self.shared.config
    }

    /// Starts `task` on a low-priority thread. It runs to its end even if the future is dropped.
    pub fn run_blocking<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let runtime = self.runtime.clone();
        let join_handle = self.blocking_pool.spawn_blocking(move || {
            let _context = runtime.enter();
            task()
        });
        async { join_handle.await.expect("a blocking task neither panics nor is cancelled") }
    }

    /// Creates a file for a pack that is larger than [`MAX_INLINE_PACK_SIZE`](crate::MAX_INLINE_PACK_SIZE).
    pub fn create_spool_file(&self) -> io::Result<NamedTempFile> {
        self.shared.storage.create_spool_file()
    }
}
