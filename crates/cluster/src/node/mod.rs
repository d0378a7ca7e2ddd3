//! Connects the components of a node, and starts and stops them.

#[cfg(test)]
mod golden_tests;
mod metrics;
pub(crate) mod peer;

use std::path::Path;
use std::sync::Arc;

use refquorum_config::NodeConfig;
use refquorum_git::packed::PackSize;
use refquorum_storage::{PackingOptions, ScrubRate, StorageOptions};
use refquorum_transport::{Credentials, Transport, TransportOptions};

use self::peer::PeerEndpoint;
use crate::anti_entropy::AntiEntropy;
use crate::environment::{Environment, PeerNetwork, SystemEnvironment, VmGeneration};
use crate::membership::open_storage;
use crate::object_transfer::ObjectTransfer;
use crate::object_transfer::repair::RepairQueue;
use crate::replica_host::ReplicaHost;
use crate::rpc::{Router, Service};
use crate::{Divergences, MembershipDriver, NodeContext, Proxy, Repositories, StartError};

/// One node of the cluster. Each component uses only those before it.
pub struct Cluster {
    pub context: Arc<NodeContext>,
    transfer: Arc<ObjectTransfer>,
    pub(crate) replicas: Arc<ReplicaHost>,
    anti_entropy: Arc<AntiEntropy>,
    pub membership: Arc<MembershipDriver>,
    pub repositories: Arc<Repositories>,
    pub divergences: Arc<Divergences>,
    pub proxy: Proxy,
    router: Router,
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

pub(crate) fn read_credentials(config: &NodeConfig) -> Result<Credentials, StartError> {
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
    /// Opens the storage and connects to the peers. [`NodeContext::is_ready`] tells when the node votes.
    pub async fn start_node(config: NodeConfig) -> Result<Arc<Self>, StartError> {
        let vm_generation = VmGeneration::open_configured(config.vmclock_file.as_deref())?;
        let mut environment = SystemEnvironment::start_threads(config.worker_threads)?;
        environment.vm_generation = vm_generation;
        let options = TransportOptions {
            frame_runtime: Some(environment.frame_runtime.clone()),
            ..TransportOptions::new(
                &config.name,
                config.peer_network.listen_address,
                read_credentials(&config)?,
            )
        };
        let transport = Arc::new(Transport::bind_listener(options).await?);
        Self::start_in_environment(config, Arc::new(environment), transport).await
    }

    /// Like [`Self::start_node`], with the given clock, threads and peers.
    pub async fn start_in_environment(
        config: NodeConfig,
        environment: Arc<dyn Environment>,
        transport: Arc<dyn PeerNetwork>,
    ) -> Result<Arc<Self>, StartError> {
        let repairs = Arc::new(RepairQueue::default());
        let storage = open_storage(
            repairs.install_callbacks(build_storage_options(&config)),
            environment.get_system_time(),
        )?;
        let context = NodeContext::begin_run(config, environment, storage, transport).await?;
        let transfer = Arc::new(ObjectTransfer::new(context.clone(), repairs)?);
        let replicas = Arc::new(ReplicaHost::new(transfer.clone()));
        let anti_entropy = Arc::new(AntiEntropy::new(replicas.clone()));
        let membership = Arc::new(MembershipDriver::new(replicas.clone()));
        let repositories = Arc::new(Repositories::new(replicas.clone()));
        let proxy = Proxy::new(repositories.claims.clone(), transfer.clone());
        let divergences = Arc::new(Divergences::new(replicas.clone()));
        let mut router = Router::default();
        context.add_routes(&mut router);
        transfer.add_routes(&mut router);
        replicas.add_routes(&mut router);
        anti_entropy.add_routes(&mut router);
        membership.add_routes(&mut router);
        repositories.add_routes(&mut router);
        divergences.add_routes(&mut router);
        let cluster = Arc::new(Self {
            context,
            transfer,
            replicas,
            anti_entropy,
            membership,
            repositories,
            divergences,
            proxy,
            router,
        });
        cluster.replicas.start_tasks()?;
        cluster.context.transport.start_serving(Arc::new(PeerEndpoint(cluster.clone())));
        cluster.membership.start_tasks();
        cluster.context.spawn_task(cluster.context.clone().run_clock_measurements());
        cluster.context.spawn_task(cluster.context.clone().run_running_time_log());
        cluster.transfer.start_tasks();
        cluster.anti_entropy.start_tasks();
        cluster.repositories.start_tasks();
        cluster.divergences.start_tasks();
        Ok(cluster)
    }

    /// Refuses new requests of peers, and waits until those in progress have their responses.
    pub async fn drain_peer_requests(&self) {
        self.context.transport.drain_connections().await;
    }

    /// Closes the peer connections and checkpoints the storage. The process exits afterwards.
    pub async fn stop_node(&self) {
        self.context.transport.shutdown().await;
        self.context.log_running_time();
        let storage = self.context.storage.clone();
        self.context.run_blocking(move || storage.close_storage()).await;
    }

    /// Reads the peer certificate files again, for new connections.
    pub fn reload_credentials(&self) -> Result<(), StartError> {
        Ok(self.context.transport.reload_credentials(&read_credentials(&self.context.config)?)?)
    }
}
