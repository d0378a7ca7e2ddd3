//! Connects the components of a node, and starts and stops them.

#[cfg(test)]
mod golden_tests;
mod metrics;
pub(crate) mod peer;

use std::path::Path;
use std::sync::Arc;

use refquorum_config::NodeConfig;
use refquorum_transport::{Credentials, Transport, TransportOptions};

use self::peer::PeerEndpoint;
use crate::anti_entropy::AntiEntropy;
use crate::data_directory::{build_storage_options, open_storage};
use crate::environment::{Environment, PeerNetwork, SystemEnvironment, VmGeneration};
use crate::events::{self, Events};
use crate::landing::Landings;
use crate::object_transfer::ObjectTransfer;
use crate::object_transfer::repair::RepairQueue;
use crate::replica_host::ReplicaHost;
use crate::rpc::{Router, Service};
use crate::{
    Divergences, MembershipDriver, NodeContext, Proxy, Repositories, StartError, anti_entropy, cluster_clock,
    maintenance, membership, migration, object_transfer, recovery, replica_host, repository, retention,
    seat_copy,
};

/// One node of the cluster. Each component uses only those before it.
pub struct Cluster {
    pub context: Arc<NodeContext>,
    transfer: Arc<ObjectTransfer>,
    pub(crate) replicas: Arc<ReplicaHost>,
    pub(crate) anti_entropy: Arc<AntiEntropy>,
    pub membership: Arc<MembershipDriver>,
    pub repositories: Arc<Repositories>,
    pub divergences: Arc<Divergences>,
    pub events: Arc<Events>,
    pub landings: Arc<Landings>,
    pub proxy: Proxy,
    router: Router,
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
        let proxy = Proxy::new(repositories.intents.clone(), transfer.clone());
        let divergences = Arc::new(Divergences::new(replicas.clone()));
        let events = Arc::new(Events::new(replicas.clone()));
        let landings = Arc::new(Landings::new(repositories.clone()));
        let mut router = Router::default();
        context.add_routes(&mut router);
        transfer.add_routes(&mut router);
        replicas.add_routes(&mut router);
        anti_entropy.add_routes(&mut router);
        membership.add_routes(&mut router);
        seat_copy::add_routes(&membership, &mut router);
        recovery::add_routes(&membership, &mut router);
        repositories.add_routes(&mut router);
        landings.add_routes(&mut router);
        divergences.add_routes(&mut router);
        events.add_routes(&mut router);
        let cluster = Arc::new(Self {
            context,
            transfer,
            replicas,
            anti_entropy,
            membership,
            repositories,
            divergences,
            events,
            landings,
            proxy,
            router,
        });
        replica_host::start_jobs(&cluster.replicas)?;
        cluster.context.transport.start_serving(Arc::new(PeerEndpoint(cluster.clone())));
        migration::start_jobs(&cluster.membership, &cluster.repositories, &cluster.divergences);
        membership::start_jobs(&cluster.membership);
        recovery::start_jobs(&cluster.membership);
        seat_copy::start_jobs(&cluster.membership);
        cluster_clock::start_jobs(&cluster.context);
        retention::start_jobs(&cluster.context);
        object_transfer::start_jobs(&cluster.transfer);
        anti_entropy::start_jobs(&cluster.anti_entropy);
        repository::start_jobs(&cluster.repositories);
        maintenance::start_jobs(&cluster.repositories);
        events::start_jobs(&cluster.events);
        Ok(cluster)
    }

    /// Refuses new requests of peers, and waits until those in progress have their responses.
    pub async fn drain_peer_requests(&self) {
        self.events.refuse_peer_readers();
        self.transfer.cancel_incoming_streams();
        self.context.transport.drain_connections().await;
    }

    /// Closes the peer connections, cancels the jobs and checkpoints the storage. The process exits afterwards.
    pub async fn stop_node(&self) {
        self.context.transport.shutdown().await;
        self.context.jobs.cancel_jobs();
        self.context.log_running_time();
        let storage = self.context.storage.clone();
        self.context.run_blocking(move || storage.close_storage()).await;
    }

    /// Follows [`Self::stop_node`] at a shutdown of the machine, so that the next start needs no merge.
    pub async fn write_shutdown_ticket(&self) {
        let membership = self.membership.clone();
        match self.context.run_blocking(move || membership.write_ticket()).await {
            Ok(true) => tracing::info!("wrote a shutdown ticket"),
            Ok(false) => tracing::info!("only a voter of cluster version 7 writes a shutdown ticket"),
            Err(error) => tracing::warn!(%error, "cannot write a shutdown ticket"),
        }
    }

    /// Reads the peer certificate files again, for new connections.
    pub fn reload_credentials(&self) -> Result<(), StartError> {
        Ok(self.context.transport.reload_credentials(&read_credentials(&self.context.config)?)?)
    }
}
