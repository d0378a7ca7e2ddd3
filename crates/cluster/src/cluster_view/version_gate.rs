//! Wraps the peer network, so that a node processes a frame, request or response only once it has adopted the
//! [`Versions`] of its sender, and ignores a sender that an activation has not waited for. See `docs/formats.md`.
//!
//! A message has a tag with the versions of its sender, until both nodes have sent them in heartbeats. A receiver that
//! has lost them since its report has also restarted, and learns them from the first heartbeat of the new connection.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response, StatusCode, Uri};
use refquorum_membership::{Versions, View};
use refquorum_transport::{
    Body, BoxFuture, Credentials, Frame, Peer, PeerHandler, RequestError, Statistics, TransportError,
};
use refquorum_types::{ClusterVersion, NodeId};
use tokio::sync::{Semaphore, watch};

use super::Membership;
use crate::encoding::{decode_prefix, encode_value};
use crate::environment::{Environment, Executor, PeerNetwork};
use crate::rpc::{build_response, read_value};

pub(crate) const FETCH_STATE_PATH: &str = "/fetch-state";
pub(crate) const OFFER_STATE_PATH: &str = "/offer-state";
/// Precedes the tag of a frame. No encoded header starts with this overlong varint.
const TAG_MARKER: &[u8] = &[0x81, 0];
/// `PREPARED,ACTIVE`.
const TAG_HEADER: HeaderName = HeaderName::from_static("refquorum-versions");
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(5);
/// Further frames are dropped, which the protocol tolerates.
const MAX_WAITING_FRAME_COUNT: usize = 1024;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct PeerState {
    /// Those of the latest heartbeat from the peer.
    versions: Versions,
    /// Those of the latest heartbeat to the peer.
    announced_versions: Versions,
}

/// A copy of the latest reports that the path of every frame can read without a lock.
#[derive(Default)]
pub(crate) struct PeerVersions(ArcSwap<BTreeMap<NodeId, PeerState>>);

impl PeerVersions {
    pub fn record_report(&self, peer: NodeId, versions: Versions) {
        self.update_state(peer, |state| PeerState { versions, ..state });
    }

    fn update_state(&self, peer: NodeId, update: impl Fn(PeerState) -> PeerState) {
        let state = self.get_state(peer);
        if update(state) != state {
            self.0.rcu(|states| {
                let mut states = BTreeMap::clone(states);
                let state = states.entry(peer).or_default();
                *state = update(*state);
                states
            });
        }
    }

    fn get_state(&self, peer: NodeId) -> PeerState {
        self.0.load().get(&peer).copied().unwrap_or_default()
    }
}

struct Gate {
    network: Arc<dyn PeerNetwork>,
    environment: Arc<dyn Environment>,
    view: Arc<ArcSwap<View>>,
    view_changes: watch::Sender<()>,
    newer_peer: watch::Sender<Option<NodeId>>,
    peers: Arc<PeerVersions>,
    frame_permits: Arc<Semaphore>,
}

impl Membership {
    pub fn add_version_gate(
        &self,
        network: Arc<dyn PeerNetwork>,
        environment: Arc<dyn Environment>,
    ) -> Arc<dyn PeerNetwork> {
        network.retire_protocol_versions(self.get_versions().prepared.0);
        Arc::new(GatedNetwork(Arc::new(Gate {
            network,
            environment,
            view: self.view.clone(),
            view_changes: self.view_changes.clone(),
            newer_peer: self.newer_peer.clone(),
            peers: self.peer_versions.clone(),
            frame_permits: Arc::new(Semaphore::new(MAX_WAITING_FRAME_COUNT)),
        })))
    }
}

/// These requests deliver the map for which the other messages wait.
fn is_state_exchange(request: &Request<Body>) -> bool {
    [FETCH_STATE_PATH, OFFER_STATE_PATH].contains(&request.uri().path())
}

/// Refuses a request before its execution. The caller sees [`RequestError::NotSent`].
pub(crate) fn build_fenced_response(reason: String) -> Response<Body> {
    let mut response = build_response(Err(reason.into()));
    *response.status_mut() = StatusCode::UPGRADE_REQUIRED;
    response
}

/// Also removes a header that a client has sent with a proxied request.
fn set_tag(headers: &mut HeaderMap, tag: Option<Versions>) {
    match tag {
        Some(Versions { prepared, active }) => {
            let value = HeaderValue::try_from(format!("{prepared},{active}"));
            headers.insert(TAG_HEADER, value.expect("digits are a valid header value"))
        }
        None => headers.remove(TAG_HEADER),
    };
}

fn take_tag(headers: &mut HeaderMap) -> Option<Versions> {
    let value = headers.remove(TAG_HEADER)?;
    let (prepared, active) = value.to_str().ok()?.split_once(',')?;
    let parse_version = |text: &str| text.parse().ok().map(ClusterVersion);
    Some(Versions { prepared: parse_version(prepared)?, active: parse_version(active)? })
}

impl Gate {
    fn get_versions(&self) -> Versions {
        self.view.load().state.get_versions()
    }

    /// Returns this node's versions if `peer` may lack them, or may not know that this node has them.
    fn select_tag(&self, peer: NodeId) -> Option<Versions> {
        let PeerState { versions, announced_versions } = self.peers.get_state(peer);
        Some(self.get_versions()).filter(|own| *own > versions.min(announced_versions))
    }

    /// No heartbeat precedes a request on its connection. It therefore also has a tag if this node may have missed an
    /// upgrade, or if `receiver` may have restarted from an older disk since its last report.
    fn select_request_tag(&self, receiver: NodeId) -> Option<Versions> {
        Some(self.get_versions())
            .filter(|own| {
                own.active < ClusterVersion::NEWEST || self.network.get_round_trip(receiver).is_none()
            })
            .or_else(|| self.select_tag(receiver))
    }

    fn add_frame_tag(&self, receiver: NodeId, header: Bytes) -> Bytes {
        match self.select_tag(receiver) {
            Some(tag) => [TAG_MARKER, &encode_value(&tag), &header].concat().into(),
            None => header,
        }
    }

    /// Returns the versions of `sender` if this node lacks them.
    fn find_missing_versions(&self, sender: NodeId, tag: Option<Versions>) -> Option<Versions> {
        let versions = tag.unwrap_or_default().max(self.peers.get_state(sender).versions);
        (versions > self.get_versions()).then_some(versions)
    }

    async fn adopt_versions(&self, sender: NodeId, versions: Versions) -> Result<(), String> {
        self.newer_peer.send_replace(Some(sender));
        let mut view_changes = self.view_changes.subscribe();
        let adoption = view_changes.wait_for(|()| self.get_versions() >= versions);
        let result = tokio::time::timeout(ADOPTION_TIMEOUT, adoption).await.map(drop);
        result
            .map_err(|_| format!("no cluster map with {versions:?} was adopted within {ADOPTION_TIMEOUT:?}"))
    }

    async fn admit_request(&self, caller: NodeId, tag: Option<Versions>) -> Result<(), String> {
        if let Some(versions) = self.find_missing_versions(caller, tag) {
            self.adopt_versions(caller, versions).await?;
        }
        match tag.filter(|tag| self.view.load().state.is_fenced_sender(caller, *tag)) {
            Some(tag) => Err(format!("the calling node has missed an upgrade, and has {tag:?}")),
            None => Ok(()),
        }
    }
}

struct GatedHandler {
    gate: Arc<Gate>,
    inner: Arc<dyn PeerHandler>,
}

impl PeerHandler for GatedHandler {
    fn handle_frame(&self, sender: NodeId, header: Bytes, attachment: Bytes) {
        let (tag, header) = match header.strip_prefix(TAG_MARKER).map(decode_prefix::<Versions>) {
            None => (None, header),
            Some(Ok((tag, remainder))) => (Some(tag), header.slice_ref(remainder)),
            Some(Err(error)) => return tracing::warn!(%sender, %error, "dropped a message"),
        };
        // A heartbeat precedes all frames of its connection.
        let versions = tag.unwrap_or_else(|| self.gate.peers.get_state(sender).versions);
        let view = self.gate.view.load();
        if view.state.is_fenced_sender(sender, versions) {
            return;
        }
        if versions <= view.state.get_versions() {
            drop(view);
            return self.inner.handle_frame(sender, header, attachment);
        }
        let Ok(permit) = self.gate.frame_permits.clone().try_acquire_owned() else { return };
        let (gate, inner) = (self.gate.clone(), self.inner.clone());
        let delivery = async move {
            if gate.adopt_versions(sender, versions).await.is_ok() {
                inner.handle_frame(sender, header, attachment);
                gate.network.flush();
            }
            drop(permit);
        };
        self.gate.environment.spawn_task(Executor::Workers, Box::pin(delivery));
    }

    fn build_heartbeat(&self, receiver: NodeId) -> Bytes {
        let (announced_versions, payload) = (self.gate.get_versions(), self.inner.build_heartbeat(receiver));
        self.gate.peers.update_state(receiver, |state| PeerState { announced_versions, ..state });
        payload
    }

    fn handle_heartbeat(&self, sender: NodeId, payload: Bytes) {
        self.inner.handle_heartbeat(sender, payload);
    }

    fn handle_request(
        &self,
        caller: NodeId,
        mut request: Request<Body>,
    ) -> BoxFuture<'static, Response<Body>> {
        if is_state_exchange(&request) {
            return self.inner.handle_request(caller, request);
        }
        let (gate, inner) = (self.gate.clone(), self.inner.clone());
        Box::pin(async move {
            let tag = take_tag(request.headers_mut());
            let mut response = match gate.admit_request(caller, tag).await {
                Ok(()) => inner.handle_request(caller, request).await,
                Err(reason) => build_fenced_response(reason),
            };
            let caller_versions = tag.unwrap_or_else(|| gate.peers.get_state(caller).versions);
            set_tag(response.headers_mut(), Some(gate.get_versions()).filter(|own| *own > caller_versions));
            response
        })
    }

    fn spawn_short_request(&self, uri: &Uri, task: BoxFuture<'static, ()>) {
        self.inner.spawn_short_request(uri, task);
    }
}

struct GatedNetwork(Arc<Gate>);

/// Implements methods of [`PeerNetwork`] by those of the wrapped network.
macro_rules! delegate_methods {
    ($($method:ident($($name:ident: $type:ty),*) $(-> $result:ty)?;)*) => {$(
        fn $method(&self, $($name: $type),*) $(-> $result)? {
            self.0.network.$method($($name),*)
        }
    )*};
}

impl PeerNetwork for GatedNetwork {
    fn start_serving(&self, inner: Arc<dyn PeerHandler>) {
        self.0.network.start_serving(Arc::new(GatedHandler { gate: self.0.clone(), inner }));
    }

    fn enqueue_frame(&self, receiver: NodeId, mut frame: Frame) -> bool {
        frame.header = self.0.add_frame_tag(receiver, frame.header);
        self.0.network.enqueue_frame(receiver, frame)
    }

    fn send_request(
        &self,
        node: NodeId,
        mut request: Request<Body>,
    ) -> BoxFuture<'_, Result<Response<Body>, RequestError>> {
        let gate = &self.0;
        if is_state_exchange(&request) {
            return gate.network.send_request(node, request);
        }
        set_tag(request.headers_mut(), gate.select_request_tag(node));
        Box::pin(async move {
            let mut response = gate.network.send_request(node, request).await?;
            let adoption = match gate.find_missing_versions(node, take_tag(response.headers_mut())) {
                Some(versions) => gate.adopt_versions(node, versions).await,
                None => Ok(()),
            };
            if response.status() == StatusCode::UPGRADE_REQUIRED {
                let reason = read_value(response.into_body()).await.unwrap_or_else(|error| error.to_string());
                return Err(RequestError::NotSent { node, reason });
            }
            adoption.map(|()| response).map_err(|reason| RequestError::MaybeSent { node, reason })
        })
    }

    delegate_methods! {
        set_peers(peers: Vec<Peer>);
        flush();
        request_heartbeats();
        get_round_trip(node: NodeId) -> Option<Duration>;
        get_write_delay() -> Duration;
        probe_peer(node: NodeId, timeout: Duration) -> BoxFuture<'_, bool>;
        reload_credentials(credentials: &Credentials) -> Result<(), TransportError>;
        retire_protocol_versions(min_version: u16);
        get_local_address() -> SocketAddr;
        get_statistics() -> Statistics;
        drain_connections() -> BoxFuture<'_, ()>;
        shutdown() -> BoxFuture<'_, ()>;
    }
}

#[cfg(test)]
mod tests;
