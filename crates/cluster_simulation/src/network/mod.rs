//! The network between the simulated nodes: who listens, who reaches whom, delays and losses.

mod endpoint;
mod requests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use refquorum_replication::Message;
use refquorum_types::encoding::decode_prefix;
use refquorum_types::{Epoch, NodeId, RepositoryId};
use serde::Deserialize;

pub use self::endpoint::{Endpoint, EndpointHandle};
use crate::executor::is_process_alive;
use crate::random::{sample_bool, sample_duration};

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);
/// The probability that a connection survives one `RETRANSMISSION_INTERVAL` of a partition.
const RETRANSMISSION_PROBABILITY: f64 = 0.7;
const MAX_LONG_DELAY: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    /// One way, between the far site and the others.
    pub far_delay: Duration,
    pub max_jitter: Duration,
    /// Applies to each frame, request and response.
    pub loss_probability: f64,
    pub long_delay_probability: f64,
}

/// Returns whether the message from the first node to the second is lost.
pub type LossFilter = Box<dyn Fn(NodeId, NodeId, &Message) -> bool + Send>;

/// The first fields of a frame's header.
#[derive(Deserialize)]
struct EnvelopePrefix {
    _repository: RepositoryId,
    _epoch: Epoch,
    message: Message,
}

#[derive(Default)]
pub struct Network {
    pub conditions: Mutex<Conditions>,
    /// Each pair has a sender and a receiver.
    pub blocked_links: Mutex<BTreeSet<(NodeId, NodeId)>>,
    /// Requests with such a path are not sent, neither from nor to the node.
    pub blocked_requests: Mutex<Vec<(NodeId, &'static str)>>,
    /// Limits `blocked_requests` to those that name this repository.
    pub blocked_repository: Mutex<Option<refquorum_types::RepositoryId>>,
    /// Requests with such a path to the node wait at their sender.
    pub delayed_requests: Mutex<Vec<(NodeId, &'static str)>>,
    /// These nodes exchange the messages of release 0.7.0 for a read of their event log.
    pub legacy_event_sources: Mutex<Vec<NodeId>>,
    pub loss_filter: Mutex<Option<LossFilter>>,
    /// The port of each node that has left port 1. A process reads the addresses at its start.
    pub ports: Mutex<BTreeMap<NodeId, u16>>,
    listeners: Mutex<BTreeMap<NodeId, Weak<Endpoint>>>,
}

/// One direction between two nodes.
#[derive(Clone)]
struct Route {
    network: Arc<Network>,
    sender: NodeId,
    receiver: NodeId,
    is_far: bool,
}

impl Network {
    pub fn get_address(&self, name: &str) -> String {
        format!("{name}:{}", self.ports.lock().get(&NodeId::from_name(name)).unwrap_or(&1))
    }

    fn find_listener(&self, node: NodeId) -> Option<Arc<Endpoint>> {
        self.listeners.lock().get(&node)?.upgrade().filter(|endpoint| is_process_alive(endpoint.process))
    }
}

impl Route {
    fn reverse_direction(&self) -> Self {
        Self { sender: self.receiver, receiver: self.sender, ..self.clone() }
    }

    fn is_blocked(&self) -> bool {
        self.network.blocked_links.lock().contains(&(self.sender, self.receiver))
    }

    fn get_min_delay(&self) -> Duration {
        if self.is_far { self.network.conditions.lock().far_delay } else { Duration::from_millis(1) }
    }

    fn sample_delay(&self) -> Duration {
        let Conditions { max_jitter, long_delay_probability, .. } = *self.network.conditions.lock();
        self.get_min_delay()
            + sample_duration(if sample_bool(long_delay_probability) { MAX_LONG_DELAY } else { max_jitter })
    }

    fn sample_loss(&self) -> bool {
        sample_bool(self.network.conditions.lock().loss_probability)
    }

    fn matches_loss_filter(&self, header: &[u8]) -> bool {
        self.network.loss_filter.lock().as_ref().is_some_and(|is_lost| {
            let (envelope, _): (EnvelopePrefix, _) = decode_prefix(header).expect("a frame has an envelope");
            is_lost(self.sender, self.receiver, &envelope.message)
        })
    }

    /// Waits for the end of a partition, as TCP does, and returns false if the connection fails first.
    async fn wait_until_open(&self) -> bool {
        while self.is_blocked() && sample_bool(RETRANSMISSION_PROBABILITY) {
            tokio::time::sleep(RETRANSMISSION_INTERVAL).await;
        }
        !self.is_blocked()
    }
}
