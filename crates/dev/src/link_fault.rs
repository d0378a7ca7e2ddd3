//! Packet loss and a bandwidth limit on the peer traffic between two sets of nodes.

use anyhow::{Result, ensure};
use refquorum_types::NodeId;
use serde::{Deserialize, Serialize};

/// The default affects no link.
#[derive(clap::Args, Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkFault {
    /// The nodes at one end
    #[arg(value_name = "NODE,NODE...", value_delimiter = ',', required = true)]
    pub nodes: Vec<String>,
    /// The nodes at the other end [default: all others]
    #[arg(long = "to", value_name = "NODE,NODE...", value_delimiter = ',')]
    pub peers: Vec<String>,
    /// The share of the packets that is lost in each direction
    #[arg(long, default_value_t = 0.0, value_name = "PERCENT")]
    pub loss_percent: f64,
    /// The limit of all connections together, in each direction
    #[arg(long = "mbit", value_name = "MBIT_PER_SECOND")]
    pub megabits_per_second: Option<f64>,
}

impl LinkFault {
    pub fn check_values(&self) -> Result<()> {
        let loss_percent = self.loss_percent;
        ensure!((0.0..=20.0).contains(&loss_percent), "the loss is {loss_percent}%, expected 0 to 20");
        if let Some(rate) = self.megabits_per_second {
            ensure!((0.01..=1e5).contains(&rate), "the limit is {rate} Mbit/s, expected 0.01 to 100000");
        }
        Ok(())
    }

    /// Returns 0 for traffic from `nodes` to `peers`, 1 for the reverse, and `None` for any other.
    pub(crate) fn find_direction(&self, source: NodeId, destination: NodeId) -> Option<usize> {
        let has_node = |names: &[String], node| names.iter().any(|name| NodeId::from_name(name) == node);
        let is_peer =
            |node| !has_node(&self.nodes, node) && (self.peers.is_empty() || has_node(&self.peers, node));
        [(source, destination), (destination, source)]
            .into_iter()
            .position(|(node, peer)| has_node(&self.nodes, node) && is_peer(peer))
    }
}
