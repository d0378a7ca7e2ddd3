//! The transport of one simulated process: ordered frame connections, heartbeats and failure detection.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response};
use parking_lot::Mutex;
use refquorum_cluster::environment::PeerNetwork;
use refquorum_config::NodeConfig;
use refquorum_transport::{
    Body, BoxFuture, Credentials, Frame, Peer, PeerHandler, RequestError, Statistics, TransportError,
};
use refquorum_types::NodeId;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Network, Route};
use crate::executor::{ProcessId, add_to_trace, spawn_task};
use crate::random::choose_item;

pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// Ticks beyond the peer's heartbeat period after which it is unresponsive.
const MAX_MISSED_TICK_COUNT: u32 = 3;
/// Ticks without a message after which frames are dropped and requests fail.
const SILENCE_TICK_COUNT: u32 = 20;

enum Message {
    Frame(Frame),
    /// The payload, and the ticks until the next heartbeat.
    Heartbeat(Bytes, u32),
}

struct Connection {
    route: Route,
    /// Each message has its time of arrival.
    sender: mpsc::UnboundedSender<(Instant, Message)>,
}

#[derive(Default)]
struct Link {
    address: String,
    connection: Option<Connection>,
    /// Set while the peer lists this node.
    round_trip: Option<Duration>,
    heartbeat_period: u32,
    missed_tick_count: u32,
}

impl Link {
    fn send_message(&self, message: Message) -> bool {
        self.connection.as_ref().is_some_and(|Connection { route, sender }| {
            sender.send((Instant::now() + route.sample_delay(), message)).is_ok()
        })
    }
}

pub struct Endpoint {
    pub(super) network: Arc<Network>,
    pub(super) process: ProcessId,
    pub(super) node: NodeId,
    address: String,
    is_far: bool,
    /// A task of the process owns the handler, which owns this endpoint.
    handler: OnceLock<Weak<dyn PeerHandler>>,
    links: Mutex<BTreeMap<NodeId, Link>>,
    has_heartbeat_request: AtomicBool,
}

pub struct EndpointHandle(pub Arc<Endpoint>);

impl Endpoint {
    pub fn new(network: Arc<Network>, process: ProcessId, config: &NodeConfig) -> Self {
        let (node, is_far) = (NodeId::from_name(&config.name), config.site == "far");
        let address = config.peer_network.advertised_address.clone();
        let (handler, links, has_heartbeat_request) = Default::default();
        Self { network, process, node, address, is_far, handler, links, has_heartbeat_request }
    }

    pub(super) fn get_handler(&self) -> Arc<dyn PeerHandler> {
        self.handler.get().and_then(Weak::upgrade).expect("a running listener has a handler")
    }

    pub(super) fn build_route(&self, receiver: &Self) -> Route {
        let (network, is_far) = (self.network.clone(), self.is_far != receiver.is_far);
        Route { network, sender: self.node, receiver: receiver.node, is_far }
    }

    /// A node that is not in the peer list is silent too.
    pub(super) fn is_silent(&self, peer: NodeId) -> bool {
        self.links.lock().get(&peer).is_none_or(|link| link.missed_tick_count > SILENCE_TICK_COUNT)
    }

    /// Returns whether this node can open a connection to `listener`.
    pub(super) fn has_address_of(&self, listener: &Self) -> bool {
        self.links.lock().get(&listener.node).is_some_and(|link| link.address == listener.address)
    }

    async fn run_ticker(self: Arc<Self>, handler: Arc<dyn PeerHandler>) {
        // A peer in a large cluster gets a heartbeat only at some ticks.
        let period: u32 = choose_item(&[1, 4, 4, 8]);
        for tick_index in 0_u32.. {
            let is_requested = self.has_heartbeat_request.swap(false, Ordering::Relaxed);
            let peers: Vec<_> = self.links.lock().keys().copied().collect();
            for peer in peers {
                // A heartbeat is the first message of each connection.
                if self.tick_link(peer) || is_requested || tick_index.is_multiple_of(period) {
                    let heartbeat = Message::Heartbeat(handler.build_heartbeat(peer), period);
                    self.links.lock()[&peer].send_message(heartbeat);
                }
            }
            sleep(TICK_INTERVAL).await;
        }
    }

    /// Returns whether it has opened a connection.
    fn tick_link(self: &Arc<Self>, peer: NodeId) -> bool {
        let mut links = self.links.lock();
        let link = links.get_mut(&peer).expect("the peer is listed");
        link.missed_tick_count += 1;
        link.connection.take_if(|connection| connection.sender.is_closed());
        if link.connection.is_none()
            && let Some(listener) = self.network.find_listener(peer)
            // Frames and heartbeats of both directions share the connection that either node opens.
            && (link.address == listener.address || listener.has_address_of(self))
            && let route = self.build_route(&listener)
            && !route.is_blocked()
        {
            let (sender, receiver) = mpsc::unbounded_channel();
            spawn_task(listener.process, listener.serve_connection(self.clone(), receiver));
            link.connection = Some(Connection { route, sender });
            return true;
        }
        false
    }

    async fn serve_connection(
        self: Arc<Self>,
        peer: Arc<Self>,
        mut messages: mpsc::UnboundedReceiver<(Instant, Message)>,
    ) {
        let (route, handler) = (peer.build_route(&self), self.get_handler());
        let is_listed = || self.links.lock().contains_key(&peer.node);
        let was_listed = is_listed();
        while let Some((arrival_time, message)) = messages.recv().await {
            sleep_until(arrival_time).await;
            if !route.wait_until_open().await || is_listed() != was_listed {
                return;
            }
            if !was_listed {
                // The echo keeps the requests of an unlisted node from failing.
                if !route.reverse_direction().is_blocked() {
                    peer.update_link(self.node, |link| (link.round_trip, link.missed_tick_count) = (None, 0));
                }
                continue;
            }
            self.update_link(peer.node, |link| link.missed_tick_count = 0);
            match message {
                Message::Frame(Frame { header, attachment }) => {
                    add_to_trace(&header);
                    handler.handle_frame(peer.node, header, attachment);
                }
                Message::Heartbeat(payload, period) => {
                    add_to_trace(&payload);
                    handler.handle_heartbeat(peer.node, payload);
                    self.update_link(peer.node, |link| {
                        (link.round_trip, link.heartbeat_period) = (Some(2 * route.get_min_delay()), period);
                    });
                }
            }
        }
    }

    fn update_link(&self, peer: NodeId, update: impl FnOnce(&mut Link)) {
        self.links.lock().entry(peer).and_modify(update);
    }
}

impl PeerNetwork for EndpointHandle {
    fn start_serving(&self, handler: Arc<dyn PeerHandler>) {
        self.0.handler.get_or_init(|| Arc::downgrade(&handler));
        self.0.network.listeners.lock().insert(self.0.node, Arc::downgrade(&self.0));
        spawn_task(self.0.process, self.0.clone().run_ticker(handler));
    }

    fn set_peers(&self, peers: Vec<Peer>) {
        let mut links = self.0.links.lock();
        let peers = peers.into_iter().map(|peer| (NodeId::from_name(&peer.name), peer.address));
        let take_link = |(node, address): (NodeId, String)| {
            let link = links.remove(&node).filter(|link| link.address == address);
            (node, link.unwrap_or(Link { address, ..Link::default() }))
        };
        *links = peers.filter(|(node, _)| *node != self.0.node).map(take_link).collect();
    }

    fn enqueue_frame(&self, to: NodeId, frame: Frame) -> bool {
        !self.0.is_silent(to) && {
            let link = &self.0.links.lock()[&to];
            let is_lost = |Connection { route, .. }: &Connection| {
                route.sample_loss() || route.matches_loss_filter(&frame.header)
            };
            link.connection.as_ref().is_some_and(is_lost) || link.send_message(Message::Frame(frame))
        }
    }

    fn flush(&self) {}

    fn request_heartbeats(&self) {
        self.0.has_heartbeat_request.store(true, Ordering::Relaxed);
    }

    fn get_round_trip(&self, node: NodeId) -> Option<Duration> {
        let links = self.0.links.lock();
        let link = links.get(&node).filter(|link| link.connection.is_some())?;
        link.round_trip.filter(|_| link.missed_tick_count <= link.heartbeat_period + MAX_MISSED_TICK_COUNT)
    }

    fn get_write_delay(&self) -> Duration {
        Duration::ZERO
    }

    fn probe_peer(&self, node: NodeId, timeout: Duration) -> BoxFuture<'_, bool> {
        Box::pin(self.0.probe_peer(node, timeout))
    }

    fn send_request(
        &self,
        to: NodeId,
        request: Request<Body>,
    ) -> BoxFuture<'_, Result<Response<Body>, RequestError>> {
        Box::pin(self.0.send_request(to, request))
    }

    fn reload_credentials(&self, _credentials: &Credentials) -> Result<(), TransportError> {
        Ok(())
    }

    fn get_local_address(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, 0).into()
    }

    fn get_statistics(&self) -> Statistics {
        Statistics::default()
    }

    fn shutdown(&self) -> BoxFuture<'_, ()> {
        self.0.network.listeners.lock().remove(&self.0.node);
        self.0.links.lock().clear();
        Box::pin(std::future::ready(()))
    }
}
