//! The state that all requests of a node share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use refquorum_cluster::Cluster;
use refquorum_config::Limits;
use tokio::sync::watch;

use crate::blocking::BlockingTasks;
use crate::budget::Budgets;
use crate::catalog_limits::CatalogLimits;
use crate::clone_queue::CloneQueues;
use crate::connection::{ConnectionTable, Executors};
use crate::hot_repositories::HotRepositories;
use crate::metrics::Metrics;
use crate::proxy_pacing::ProxyPacer;
use crate::tls::TlsAcceptor;
use crate::token::TokenAuthority;

pub(crate) struct Server {
    pub cluster: Arc<Cluster>,
    pub tokens: TokenAuthority,
    pub tls_acceptor: Option<RwLock<TlsAcceptor>>,
    pub connections: Arc<ConnectionTable>,
    pub executors: Executors,
    pub hot_repositories: HotRepositories,
    pub proxy_pacer: ProxyPacer,
    pub catalog_limits: CatalogLimits,
    pub budgets: Budgets,
    pub blocking_tasks: BlockingTasks,
    pub clone_queues: CloneQueues,
    pub metrics: Metrics,
    pub shutdown: Shutdown,
}

#[derive(Default)]
pub(crate) struct Shutdown {
    has_started: AtomicBool,
    sender: watch::Sender<bool>,
}

/// Delays the exit of the node until it is dropped.
pub(crate) struct ShutdownGuard(watch::Receiver<bool>);

impl Shutdown {
    pub fn has_started(&self) -> bool {
        self.has_started.load(Ordering::SeqCst)
    }

    /// Returns `None` once the shutdown has started.
    pub fn create_guard(&self) -> Option<ShutdownGuard> {
        Some(ShutdownGuard(self.sender.subscribe())).filter(|_| !self.has_started())
    }

    /// Starts the shutdown and waits until every guard is dropped.
    pub async fn drain_requests(&self, connections: &ConnectionTable) {
        self.has_started.store(true, Ordering::SeqCst);
        self.sender.send_replace(true);
        connections.close_all_connections();
        self.sender.closed().await;
    }
}

impl ShutdownGuard {
    pub async fn wait_for_shutdown(&mut self) {
        self.0.wait_for(|has_started| *has_started).await.ok();
    }
}

impl Server {
    pub fn get_limits(&self) -> &Limits {
        &self.cluster.context.config.limits
    }
}
