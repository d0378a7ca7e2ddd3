//! Starts a node, reloads its keys on SIGHUP, and stops it on SIGTERM or SIGINT.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use refquorum_cluster::Cluster;
use refquorum_config::{NodeConfig, TokenKeys};
use tokio::signal::unix::{SignalKind, signal};

use crate::blocking::BlockingTasks;
use crate::budget::Budgets;
use crate::catalog_limits::CatalogLimits;
use crate::clone_queue::CloneQueues;
use crate::connection::{ConnectionTable, Executors};
use crate::error::NodeError;
use crate::hot_repositories::HotRepositories;
use crate::listener::{accept_connections, bind_listener};
use crate::metrics::Metrics;
use crate::peer_requests::PeerRequestHandler;
use crate::proxy_pacing::ProxyPacer;
use crate::state::{Server, Shutdown};
use crate::tls::load_acceptor;
use crate::token::TokenAuthority;

/// How long requests in progress may take after SIGTERM or SIGINT.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);

impl Server {
    /// A file that fails to load leaves its previous content in use.
    fn reload_files(&self) {
        let config = &self.cluster.context.config;
        let reload_certificate = || match config.http.tls.as_ref().zip(self.tls_acceptor.as_ref()) {
            Some((files, acceptor)) => load_acceptor(files).map(|loaded| *acceptor.write() = loaded),
            None => Ok(()),
        };
        let replace_keys = |keys| {
            self.cluster.context.set_token_keys(&keys);
            self.tokens.replace_keys(keys);
        };
        let token_keys = TokenKeys::load_file(&config.token_key_file);
        let results = [
            ("token keys", token_keys.map(replace_keys).map_err(NodeError::from)),
            ("HTTPS certificate", reload_certificate()),
            ("peer certificates", self.cluster.reload_credentials().map_err(NodeError::from)),
        ];
        for (subject, result) in results {
            match result {
                Ok(()) => tracing::info!("reloaded the {subject}"),
                Err(error) => tracing::error!(%error, "cannot reload the {subject}"),
            }
        }
    }
}

/// Runs a node until SIGTERM or SIGINT. A second signal skips the wait for requests in progress.
/// An earlier SIGUSR1 announces a shutdown of the machine, for which the node writes a shutdown ticket.
pub async fn run_node(config: NodeConfig) -> Result<(), NodeError> {
    let install_handler = |kind| signal(kind).map_err(NodeError::Signal);
    let mut hangups = install_handler(SignalKind::hangup())?;
    let mut machine_shutdowns = install_handler(SignalKind::user_defined1())?;
    let token_keys = TokenKeys::load_file(&config.token_key_file)?;
    let tls_acceptor = config.http.tls.as_ref().map(load_acceptor).transpose()?.map(RwLock::new);
    let address = config.http.listen_address;
    let connections = ConnectionTable::new(&config.limits);
    let executors =
        Executors::start_threads(config.worker_threads, tls_acceptor.is_some()).map_err(NodeError::Thread)?;
    let cluster = Cluster::start_node(config).await?;
    cluster.context.set_token_keys(&token_keys);

    let (mut terminations, mut interrupts) =
        (install_handler(SignalKind::terminate())?, install_handler(SignalKind::interrupt())?);
    let mut wait_for_stop_signal = async || {
        tokio::select! {
            _ = terminations.recv() => {}
            _ = interrupts.recv() => {}
        }
    };
    let listener = bind_listener(address).map_err(|reason| NodeError::Listen { address, reason })?;
    let server = Arc::new(Server {
        metrics: Metrics::new(&cluster),
        budgets: Budgets::new(&cluster.context.config, cluster.context.memory_budget.clone()),
        blocking_tasks: BlockingTasks::new(cluster.clone()),
        clone_queues: CloneQueues::new(cluster.context.config.worker_threads),
        proxy_pacer: ProxyPacer::new(cluster.context.config.worker_threads),
        hot_repositories: HotRepositories::new(
            cluster.context.config.worker_threads,
            cluster.repositories.has_contention.clone(),
        ),
        cluster,
        tokens: TokenAuthority::new(token_keys),
        tls_acceptor,
        connections,
        executors,
        catalog_limits: CatalogLimits::default(),
        shutdown: Shutdown::default(),
    });
    server.cluster.proxy.set_handler(Box::new(PeerRequestHandler(server.clone())));
    let acceptor = tokio::spawn(accept_connections(server.clone(), listener));
    tracing::info!(%address, is_https = server.tls_acceptor.is_some(), "listening for clients");

    let reload_on_hangups = async {
        while hangups.recv().await.is_some() {
            server.reload_files();
        }
    };
    // These run on the main thread, so a queue on the workers does not delay them.
    let background = async {
        tokio::join!(
            reload_on_hangups,
            server.connections.run_eviction(),
            server.executors.measure_queue_delays()
        )
    };
    tokio::select! {
        _ = background => {}
        () = wait_for_stop_signal() => {}
    }
    tracing::info!("shutting down");
    server.cluster.context.announce_shutdown();
    // The requests of clients may need calls from peers.
    let drain_all_requests = async {
        server.shutdown.drain_requests(&server.connections).await;
        server.cluster.drain_peer_requests().await;
    };
    tokio::select! {
        () = drain_all_requests => {}
        () = wait_for_stop_signal() => {}
        () = tokio::time::sleep(SHUTDOWN_TIMEOUT) => {
            tracing::warn!("requests are still in progress after {SHUTDOWN_TIMEOUT:?}");
        }
    }
    acceptor.abort();
    server.cluster.stop_node().await;
    if tokio::time::timeout(Duration::ZERO, machine_shutdowns.recv()).await.is_ok() {
        server.cluster.write_shutdown_ticket().await;
    } else {
        tracing::info!(
            "no SIGUSR1 has announced a shutdown of the machine, so the node writes no shutdown ticket"
        );
    }
    Ok(())
}
