//! The public handle.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use http::{Request, Response};
use parking_lot::Mutex;
use refquorum_types::NodeId;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::client::send_request;
use crate::frame::FrameKind;
use crate::link::{Link, run_ticker};
use crate::server::run_server;
use crate::session::run_link;
use crate::shared::{Shared, TaskSet};
use crate::tls::TlsContext;
use crate::{
    Body, Credentials, Frame, Peer, PeerHandler, RequestError, Statistics, TransportError, TransportOptions,
};

const LISTEN_BACKLOG: u32 = 4096;

/// A node's connections to its peers. Clones share the same connections. Every method may be called from any thread.
///
/// After `start_serving`, the connections stay open until `shutdown`, even if every clone is dropped.
#[derive(Clone)]
pub struct Transport {
    shared: Arc<Shared>,
    control: Arc<Control>,
}

struct Control {
    node_name: String,
    local_address: SocketAddr,
    lifecycle: Mutex<Lifecycle>,
}

enum Lifecycle {
    Bound { listener: TcpListener, peers: Vec<Peer> },
    Started { handler: Arc<dyn PeerHandler>, link_tasks: HashMap<NodeId, AbortHandle> },
    Stopped,
}

impl Transport {
    /// Validates the credentials and binds the peer port. HTTP connections run on the current runtime.
    pub async fn bind_listener(options: TransportOptions) -> Result<Self, TransportError> {
        let TransportOptions {
            node_name, listen_address: address, heartbeat_interval, silence_timeout, ..
        } = options;
        if !(Duration::from_millis(1)..=silence_timeout / 4).contains(&heartbeat_interval) {
            return Err(TransportError::InvalidHeartbeatInterval { heartbeat_interval, silence_timeout });
        }
        let tls = TlsContext::from_credentials(&node_name, &options.credentials)?;
        let (listener, local_address) =
            bind_listener(address).map_err(|source| TransportError::Bind { address, source })?;
        let shared = Shared {
            node: NodeId::from_name(&node_name),
            protocol_versions: watch::Sender::new(options.protocol_versions),
            heartbeat_interval,
            silence_timeout,
            max_queue_bytes: options.max_queue_bytes,
            start_time: Instant::now(),
            tls: watch::Sender::new(Arc::new(tls)),
            links: Default::default(),
            pacer: Default::default(),
            drain: Default::default(),
            connections: Default::default(),
            has_heartbeat_request: Default::default(),
            counters: Default::default(),
            tasks: TaskSet::new(Handle::current()),
            frame_tasks: TaskSet::new(options.frame_runtime.unwrap_or_else(Handle::current)),
        };
        let lifecycle = Mutex::new(Lifecycle::Bound { listener, peers: Vec::new() });
        Ok(Self {
            shared: Arc::new(shared),
            control: Arc::new(Control { node_name, local_address, lifecycle }),
        })
    }

    /// Starts to accept and open connections. Panics if it is called twice or after `shutdown`.
    pub fn start_serving(&self, handler: Arc<dyn PeerHandler>) {
        let mut lifecycle = self.control.lifecycle.lock();
        let started = Lifecycle::Started { handler: handler.clone(), link_tasks: HashMap::default() };
        let Lifecycle::Bound { listener, peers } = std::mem::replace(&mut *lifecycle, started) else {
            panic!("the transport of node {} was already started or shut down", self.control.node_name);
        };
        self.update_links(&mut lifecycle, peers);
        self.shared.frame_tasks.spawn_task(run_ticker(self.shared.clone()));
        let shared = self.shared.clone();
        self.shared.frame_tasks.spawn_task(async move { shared.pacer.run_cycles().await });
        self.shared.tasks.spawn_task(run_server(self.shared.clone(), listener, handler));
    }

    /// Replaces the peer list, before or after `start_serving`. An entry for this node is ignored.
    ///
    /// A peer whose entry is unchanged keeps its connections.
    pub fn set_peers(&self, peers: Vec<Peer>) {
        self.update_links(&mut self.control.lifecycle.lock(), peers);
    }

    fn update_links(&self, lifecycle: &mut Lifecycle, new_peers: Vec<Peer>) {
        let (handler, link_tasks) = match lifecycle {
            Lifecycle::Bound { peers, .. } => return *peers = new_peers,
            Lifecycle::Started { handler, link_tasks } => (handler, link_tasks),
            Lifecycle::Stopped => return,
        };
        let mut peers: HashMap<_, _> =
            new_peers.into_iter().map(|peer| (NodeId::from_name(&peer.name), peer)).collect();
        peers.remove(&self.shared.node);
        let mut links = self.shared.links.write();
        for (node, link) in links.extract_if(|node, link| peers.get(node) != Some(&link.peer)) {
            link_tasks.remove(&node).inspect(|task| task.abort());
            let silence_timeout = self.shared.silence_timeout;
            self.shared.tasks.spawn_task(async move {
                tokio::time::sleep(silence_timeout).await;
                link.fail_requests();
            });
        }
        for (node, peer) in peers {
            links.entry(node).or_insert_with(|| {
                let (connection_sender, connection_receiver) = mpsc::channel(1);
                let link = Arc::new(Link::new(peer, &self.shared, connection_sender));
                let task = self.shared.frame_tasks.spawn_task(run_link(
                    self.shared.clone(),
                    link.clone(),
                    handler.clone(),
                    connection_receiver,
                ));
                link_tasks.extend(task.map(|task| (node, task)));
                link
            });
        }
    }

    /// Replaces the credentials. On an error, the previous ones stay in use.
    ///
    /// Each frame connection is replaced once its successor is open, and requests in flight continue. Connections
    /// with a peer that the new CA bundle does not trust close after 1 s. To replace a CA, reload all nodes three times:
    /// with both CAs in the bundle, then with their new certificates, then without the old CA.
    pub fn reload_credentials(&self, credentials: &Credentials) -> Result<(), TransportError> {
        self.shared
            .tls
            .send_replace(Arc::new(TlsContext::from_credentials(&self.control.node_name, credentials)?));
        Ok(())
    }

    /// Stops offering the versions below `min_version`, and closes their connections. The others stay open.
    pub fn retire_protocol_versions(&self, min_version: u16) {
        self.shared.protocol_versions.send_if_modified(|versions| {
            let is_raised = *versions.start() < min_version;
            *versions = min_version.max(*versions.start())..=*versions.end();
            is_raised
        });
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.control.local_address
    }

    /// Queues `frame`. The caller calls `flush` after it has released its locks.
    ///
    /// Returns false if the frame was dropped: `to` is not a connected peer, it is silent, its queue is full, or the
    /// frame exceeds `MAX_FRAME_LENGTH`. A queued frame is still lost if the connection fails.
    pub fn enqueue_frame(&self, to: NodeId, frame: Frame) -> bool {
        let links = self.shared.links.read();
        links.get(&to).is_some_and(|link| self.shared.enqueue_frame(link, FrameKind::Protocol, frame))
    }

    /// Writes the queued frames of all peers from the calling thread, without blocking. Cheap if nothing is queued.
    ///
    /// While the network is congested, it leaves them to the next write cycle.
    pub fn flush(&self) {
        self.shared.pacer.flush();
    }

    /// Sends every peer a heartbeat within four intervals. Call it when the payload has a change that peers wait for.
    pub fn request_heartbeats(&self) {
        self.shared.has_heartbeat_request.store(true, Relaxed);
    }

    /// Returns the recent minimum round trip to `node`.
    ///
    /// Returns `None` if the nodes are disconnected, if either does not list the other, or if `node` has not responded
    /// to a frame, a request or a heartbeat for three intervals and a round trip.
    pub fn get_round_trip(&self, node: NodeId) -> Option<Duration> {
        self.shared.links.read().get(&node)?.get_round_trip()
    }

    /// Returns the version of the latest frame connection to `node`. The next one may have another.
    pub fn get_protocol_version(&self, node: NodeId) -> Option<u16> {
        let version = self.shared.links.read().get(&node)?.protocol_version.load(Relaxed);
        (version != 0).then_some(version)
    }

    /// Returns the time that write cycles may add to a round trip: one cycle at each of the two nodes.
    pub fn get_write_delay(&self) -> Duration {
        2 * self.shared.pacer.get_cycle()
    }

    /// Returns whether `node` sends a frame or echoes a heartbeat within `timeout` and a quarter of the heartbeat interval.
    ///
    /// Concurrent probes share heartbeats, so any number of them add at most four per interval.
    pub async fn probe_peer(&self, node: NodeId, timeout: Duration) -> bool {
        let Some(link) = self.shared.get_link(node) else { return false };
        link.probe_peer(self.shared.heartbeat_interval / 4, timeout).await
    }

    /// Sends `request`, whose URI is a path and query, to a node in the peer list. The transport must be started.
    ///
    /// The request and both bodies fail when the peer is unresponsive for the silence timeout, or when their connection
    /// has lost bytes. There is no other timeout, so a responsive peer may take any time to answer.
    pub async fn send_request(
        &self,
        to: NodeId,
        request: Request<Body>,
    ) -> Result<Response<Body>, RequestError> {
        let Some(link) = self.shared.get_link(to) else {
            let reason = "the node is not in the peer list, or the transport is not running".to_owned();
            return Err(RequestError::NotSent { node: to, reason });
        };
        send_request(&self.shared, &link, request).await
    }

    pub fn get_statistics(&self) -> Statistics {
        self.shared.counters.get_statistics(self.shared.pacer.get_cycle())
    }

    /// Refuses new HTTP connections, and waits until the peers have received their responses and closed the others.
    /// Frames continue.
    pub async fn drain_connections(&self) {
        crate::drain::drain_connections(&self.shared).await;
    }

    /// Closes the port and all connections, and releases the handler.
    pub async fn shutdown(&self) {
        let lifecycle = std::mem::replace(&mut *self.control.lifecycle.lock(), Lifecycle::Stopped);
        drop(lifecycle);
        let links = std::mem::take(&mut *self.shared.links.write());
        self.shared.tasks.shutdown().await;
        self.shared.frame_tasks.shutdown().await;
        for link in links.values() {
            link.outbox.drop_connection();
        }
    }
}

fn bind_listener(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit this. It releases the connection of a lost node that is not in the peer list.
    socket.set_keepalive(true)?;
    socket.bind(address)?;
    let local_address = socket.local_addr()?;
    Ok((socket.listen(LISTEN_BACKLOG)?, local_address))
}
