//! What every component of a node uses.

pub(crate) mod diverged_names;
pub(crate) mod incomplete_replicas;
pub(crate) mod push_stages;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::SystemTime;

use arc_swap::{ArcSwap, ArcSwapOption};
use prometheus_client::metrics::counter::Counter;
use rand::SeedableRng;
use rand::rngs::StdRng;
use refquorum_config::{KeyFingerprint, NodeConfig, TokenKeys};
use refquorum_git::MemoryBudget;
use refquorum_replication::{BallotClock, Sequence};
use refquorum_storage::Storage;
use refquorum_types::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use self::diverged_names::DivergedNames;
use self::incomplete_replicas::IncompleteReplicas;
use crate::cluster_clock::ClusterClock;
use crate::cluster_view::Membership;
use crate::cluster_view::health::Health;
use crate::cluster_view::isolation::IsolatedPeers;
use crate::cluster_view::peer_load::PeerLoads;
use crate::cluster_view::relays::{MajorityCache, PeerConnectivity};
use crate::disk_stall::DiskProgress;
use crate::encoding::{decode_value, encode_value};
use crate::environment::{BlockingPool, Environment, Executor, PeerNetwork, TaskHandle};
use crate::event_log::EventLog;
use crate::job::{JobRegistry, JobSpec, JobStep};
use crate::peer_connections::PeerConnections;
use crate::retention::RunningClock;
use crate::{Error, Result, StartError};

pub(crate) const BALLOT_CEILING_KEY: &[u8] = b"ballot_ceiling";
const GENERATION_KEY: &[u8] = b"generation";
/// Bounds the messages and packs that wait for endorsements in all replicas of a node.
const MAX_UNCONFIRMED_BYTES: usize = 64 << 20;

#[derive(Debug, Default)]
pub(crate) struct Counters {
    pub forwarded_requests: Counter,
    pub large_message_bytes: Counter,
    pub streamed_packs: Counter,
    pub failed_pack_streams: Counter,
    pub fetched_packs: Counter,
    pub fetched_bytes: Counter,
    pub failed_fetches: Counter,
    pub validated_packs: Counter,
    pub endorsed_updates: Counter,
    pub endorsement_fallbacks: Counter,
    pub stage_durations: push_stages::StageDurations,
    pub collections: Counter,
    pub landed_changes: Counter,
    pub landed_batches: Counter,
    pub copied_repositories: Counter,
    pub copied_bytes: Counter,
    pub repaired_objects: Counter,
}

pub(crate) fn read_metadata<T: DeserializeOwned>(storage: &Storage, key: &[u8]) -> io::Result<Option<T>> {
    storage.get_metadata(key)?.map(|bytes| decode_value(&bytes)).transpose()
}

/// Returns once the value is durable and readable.
pub(crate) async fn write_metadata(storage: &Storage, key: &[u8], value: &impl Serialize) {
    storage.wait_until_indexed(storage.put_metadata(key, Some(&encode_value(value)))).await;
}

pub struct NodeContext {
    pub config: NodeConfig,
    pub memory_budget: Arc<MemoryBudget>,
    /// The remaining part of [`MAX_UNCONFIRMED_BYTES`].
    pub(crate) unconfirmed_bytes: Arc<Semaphore>,
    pub(crate) node_id: NodeId,
    pub(crate) environment: Arc<dyn Environment>,
    pub storage: Arc<Storage>,
    pub(crate) transport: Arc<dyn PeerNetwork>,
    pub(crate) membership: Membership,
    pub(crate) peer_connectivity: PeerConnectivity,
    pub(crate) isolated_peers: IsolatedPeers,
    pub(crate) health: Health,
    pub(crate) majority_cache: MajorityCache,
    pub(crate) peer_loads: PeerLoads,
    pub(crate) peer_connections: PeerConnections,
    pub(crate) disk_progress: DiskProgress,
    pub(crate) diverged_names: DivergedNames,
    pub(crate) incomplete_replicas: IncompleteReplicas,
    pub(crate) ballot_clock: BallotClock,
    pub(crate) cluster_clock: ClusterClock,
    /// See [`Self::set_token_keys`].
    pub(crate) key_fingerprints: ArcSwap<Vec<KeyFingerprint>>,
    pub(crate) token_keys: ArcSwapOption<TokenKeys>,
    pub(crate) running_clock: RunningClock,
    pub(crate) event_log: EventLog,
    pub(crate) counters: Counters,
    pub(crate) jobs: JobRegistry,
    pub(crate) started_at: Instant,
    generation: u64,
    sequence_counter: AtomicU64,
}

impl NodeContext {
    /// Records a new start of the node in `storage`.
    pub(crate) async fn begin_run(
        config: NodeConfig,
        environment: Arc<dyn Environment>,
        storage: Arc<Storage>,
        transport: Arc<dyn PeerNetwork>,
    ) -> Result<Arc<Self>, StartError> {
        let node_id = NodeId::from_name(&config.name);
        let membership = Membership::begin_run(&config, &*environment, &storage, node_id).await?;
        let transport = membership.add_version_gate(transport, environment.clone());
        // The wall clock makes a repeated generation unlikely even on a disk that was restored unnoticed.
        let unix_time = environment
            .get_system_time()
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs();
        let generation = unix_time.max(read_metadata::<u64>(&storage, GENERATION_KEY)?.unwrap_or(0) + 1);
        write_metadata(&storage, GENERATION_KEY, &generation).await;
        let ballot_ceiling = read_metadata(&storage, BALLOT_CEILING_KEY)?.unwrap_or(0);
        Ok(Arc::new(Self {
            ballot_clock: BallotClock::new(environment.generate_random(), ballot_ceiling),
            unconfirmed_bytes: Arc::new(Semaphore::new(MAX_UNCONFIRMED_BYTES)),
            memory_budget: MemoryBudget::new(config.limits.memory_budget),
            diverged_names: DivergedNames::load_stored(&storage)?,
            incomplete_replicas: IncompleteReplicas::load_stored(storage.clone())?,
            cluster_clock: ClusterClock::load_stored(&storage)?,
            running_clock: RunningClock::load_stored(&storage, environment.get_monotonic_time())?,
            event_log: EventLog::load_stored(storage.clone())?,
            config,
            node_id,
            environment,
            storage,
            transport,
            membership,
            peer_connectivity: PeerConnectivity::default(),
            isolated_peers: IsolatedPeers::default(),
            health: Health::default(),
            majority_cache: MajorityCache::default(),
            peer_loads: PeerLoads::default(),
            peer_connections: PeerConnections::default(),
            disk_progress: DiskProgress::default(),
            key_fingerprints: ArcSwap::default(),
            token_keys: ArcSwapOption::empty(),
            counters: Counters::default(),
            jobs: JobRegistry::default(),
            started_at: Instant::now(),
            generation,
            sequence_counter: AtomicU64::new(1),
        }))
    }

    pub(crate) fn allocate_sequence(&self) -> Sequence {
        Sequence {
            generation: self.generation,
            counter: self.sequence_counter.fetch_add(1, Ordering::Relaxed),
        }
    }

    /// Returns a sequence that exceeds all that are allocated, and none that is allocated later.
    pub(crate) fn peek_sequence(&self) -> Sequence {
        Sequence { generation: self.generation, counter: self.sequence_counter.load(Ordering::Relaxed) }
    }

    /// Returns the time of day, which may jump.
    pub fn get_system_time(&self) -> SystemTime {
        self.environment.get_system_time()
    }

    /// Returns a random number generator that the environment has seeded.
    pub(crate) fn create_generator(&self) -> StdRng {
        let words: [[u8; 8]; 4] = std::array::from_fn(|_| self.environment.generate_random().to_le_bytes());
        StdRng::from_seed(words.as_flattened().try_into().expect("four words have 32 bytes"))
    }

    /// Starts a background job on the workers, with the default of `T` as its state.
    pub(crate) fn spawn_job<S: Send + Sync + 'static, T: Default + Send + 'static>(
        &self,
        spec: JobSpec,
        service: &Arc<S>,
        run_step: impl for<'a> JobStep<'a, S, T>,
    ) {
        self.environment.spawn_task(
            Executor::Workers,
            self.jobs.register_job(spec, service.clone(), T::default(), run_step),
        );
    }

    /// Starts `task`, which is a part of one request or one step of a job, on the workers.
    pub(crate) fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> TaskHandle<T> {
        let (sender, handle) = TaskHandle::create_channel();
        self.environment.spawn_task(Executor::Workers, Box::pin(async move { _ = sender.send(task.await) }));
        handle
    }

    /// Starts `task` on a low-priority thread.
    pub fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> TaskHandle<T> {
        self.run_in_pool(BlockingPool::LowPriority, task)
    }

    pub(crate) fn run_in_pool<T: Send + 'static>(
        &self,
        pool: BlockingPool,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> TaskHandle<T> {
        let (sender, handle) = TaskHandle::create_channel();
        self.environment.spawn_blocking(pool, Box::new(move || _ = sender.send(task())));
        handle
    }

    /// Creates a file for a pack that is larger than [`MAX_INLINE_PACK_SIZE`](crate::MAX_INLINE_PACK_SIZE).
    pub fn create_spool_file(&self) -> io::Result<refquorum_git::SpoolFile> {
        self.storage.create_spool_file()
    }

    /// Refuses new writes while the disk is behind.
    pub fn check_load(&self) -> Result<()> {
        if self.storage.is_overloaded() {
            let backlog_bytes = self.storage.get_backlog_bytes();
            return Err(Error::Overloaded(format!("the disk of this node is {backlog_bytes} bytes behind")));
        }
        Ok(())
    }
}
