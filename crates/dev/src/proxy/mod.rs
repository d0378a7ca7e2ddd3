//! A TCP proxy that adds the delay between sites to peer traffic, and partitions it.
//!
//! Each node has one listener, at its advertised peer address. The connection's [`Preamble`] names the source,
//! which selects the delay. Worker threads then forward the bytes, each with its own epoll set and timerfd.
//! `journal/delay-proxy.md` has the measured accuracy.

mod connection;
mod pipe;
pub(crate) mod shards;
mod socket;
#[cfg(test)]
mod tests;
mod worker;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_transport::{ConnectionKind, Preamble};
use refquorum_types::NodeId;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use self::connection::{Connection, Route};
use self::worker::{Command, WorkerHandle};
use crate::Partition;
use crate::node_config::get_core_count;
use crate::up::report_event;

/// The site that is `far_rtt` away from every other site.
const FAR_SITE: &str = "far";
const PREAMBLE_TIMEOUT: Duration = Duration::from_secs(60);
const LISTEN_BACKLOG: u32 = 4096;

/// Assigns connections to its workers in turn.
struct WorkerPool {
    workers: Vec<WorkerHandle>,
    connection_count: AtomicUsize,
}

impl WorkerPool {
    fn start_threads(thread_name: &str) -> io::Result<Self> {
        let thread_count = (get_core_count() / 4).clamp(1, 8);
        let workers =
            (0..thread_count).map(|_| WorkerHandle::start_thread(thread_name)).collect::<io::Result<_>>()?;
        Ok(Self { workers, connection_count: AtomicUsize::new(0) })
    }

    fn add_connection(&self, connection: Connection) -> io::Result<()> {
        let index = self.connection_count.fetch_add(1, Ordering::Relaxed) % self.workers.len();
        self.workers[index].send_command(Command::AddConnection(Box::new(connection)))
    }
}

struct Network {
    near_rtt: Duration,
    far_rtt: Duration,
    sites: Mutex<HashMap<NodeId, String>>,
    frame_pool: WorkerPool,
    /// HTTP connections have their own threads, so that a bulk transfer does not delay frames.
    http_pool: WorkerPool,
}

/// Forwards connections until the Tokio runtime on which its listeners were added shuts down.
pub struct DelayProxy(Arc<Network>);

impl DelayProxy {
    pub fn start_threads(near_rtt: Duration, far_rtt: Duration) -> io::Result<Self> {
        let frame_pool = WorkerPool::start_threads("proxy-frames")?;
        let http_pool = WorkerPool::start_threads("proxy-http")?;
        Ok(Self(Arc::new(Network { near_rtt, far_rtt, sites: Mutex::default(), frame_pool, http_pool })))
    }

    /// Connections from a node are accepted only after its site is set.
    pub fn set_site(&self, node_name: &str, site: &str) {
        self.0.sites.lock().insert(NodeId::from_name(node_name), site.into());
    }

    /// Forwards connections from `listen_address` to `node_address`, and returns the bound address.
    pub fn add_listener(
        &self,
        node_name: &str,
        listen_address: SocketAddr,
        node_address: SocketAddr,
    ) -> io::Result<SocketAddr> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(listen_address)?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let bound_address = listener.local_addr()?;
        let node = NodeId::from_name(node_name);
        tokio::spawn(Arc::clone(&self.0).accept_connections(listener, node, node_address));
        Ok(bound_address)
    }

    /// Holds all traffic across `partition`, and releases any other held traffic.
    /// No byte crosses the partition after this returns.
    pub fn set_partition(&self, partition: &Partition) -> io::Result<()> {
        let (completion_guard, completion) = mpsc::channel();
        for worker in self.0.frame_pool.workers.iter().chain(&self.0.http_pool.workers) {
            worker.send_command(Command::SetPartition(partition.clone(), completion_guard.clone()))?;
        }
        drop(completion_guard);
        let Err(mpsc::RecvError) = completion.recv();
        Ok(())
    }
}

impl Network {
    async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        destination: NodeId,
        node_address: SocketAddr,
    ) {
        loop {
            match listener.accept().await {
                Ok((stream, _)) => {
                    let routing = Arc::clone(&self).route_connection(stream, destination, node_address);
                    // A connection without a valid preamble from a known node is closed.
                    tokio::spawn(tokio::time::timeout(PREAMBLE_TIMEOUT, routing));
                }
                Err(error) => {
                    report_event(format_args!("the delay proxy for {node_address} cannot accept: {error}"));
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }

    async fn route_connection(
        self: Arc<Self>,
        mut stream: TcpStream,
        destination: NodeId,
        node_address: SocketAddr,
    ) -> io::Result<()> {
        let mut bytes = [0; Preamble::LENGTH];
        stream.read_exact(&mut bytes).await?;
        let Preamble { kind, source } = Preamble::parse_bytes(&bytes).map_err(io::Error::other)?;
        let round_trip = self.find_round_trip(source, destination).ok_or(io::ErrorKind::NotFound)?;
        let route = Route { source, destination, node_address, round_trip };
        let connection = Connection::new(mio::net::TcpStream::from_std(stream.into_std()?), route, &bytes);
        match kind {
            ConnectionKind::Frames => self.frame_pool.add_connection(connection),
            ConnectionKind::Http => self.http_pool.add_connection(connection),
        }
    }

    fn find_round_trip(&self, source: NodeId, destination: NodeId) -> Option<Duration> {
        let sites = self.sites.lock();
        Some(match (sites.get(&source)?.as_str(), sites.get(&destination)?.as_str()) {
            (source_site, destination_site) if source_site == destination_site => Duration::ZERO,
            (FAR_SITE, _) | (_, FAR_SITE) => self.far_rtt,
            _ => self.near_rtt,
        })
    }
}
