//! A reader's position in the event log of every node.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use refquorum_types::NodeId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Stamp;
use crate::encoding::{decode_value, encode_value};

/// With at most 15 bytes each, the text stays below 4 KiB.
const MAX_LAGGING_NODE_COUNT: usize = 192;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventCursor {
    pub(super) cluster_id: u64,
    /// The hash of the repository, for the feed of a single one.
    pub(super) repository_hash: Option<u64>,
    /// The reader has had the entries up to here from each node that is not in `lags`.
    pub(super) position: Stamp,
    /// How far the other nodes are behind `position`. Nodes with an equal key share the larger lag.
    lags: BTreeMap<[u8; 4], Stamp>,
    /// The entries up to here may not have been delivered, although the position of their node has passed them.
    pub(super) delivered_since: Stamp,
    /// Change with the nodes that hold the seats, and with any epoch.
    pub(super) nodes_hash: u64,
    pub(super) epoch_sum: u64,
}

fn build_node_key(node: NodeId) -> [u8; 4] {
    (node.0 as u32).to_le_bytes()
}

impl EventCursor {
    pub(super) fn new(cluster_id: u64, repository_hash: Option<u64>, position: Stamp) -> Self {
        let lags = BTreeMap::new();
        Self { cluster_id, repository_hash, position, lags, delivered_since: 0, nodes_hash: 0, epoch_sum: 0 }
    }

    pub(super) fn get_position(&self, node: NodeId) -> Stamp {
        self.position.saturating_sub(self.lags.get(&build_node_key(node)).copied().unwrap_or(0))
    }

    /// With too many different positions, the highest are lowered, which repeats events and misses none.
    pub(super) fn set_positions(&mut self, mut positions: Vec<(Stamp, NodeId)>) {
        positions.sort_unstable();
        self.position =
            positions.get(MAX_LAGGING_NODE_COUNT).or(positions.last()).map_or(0, |(stamp, _)| *stamp);
        let lagging = positions.into_iter().rev().filter(|(stamp, _)| *stamp < self.position);
        self.lags = lagging.map(|(stamp, node)| (build_node_key(node), self.position - stamp)).collect();
    }
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    (xxh3_64(bytes) as u32).to_le_bytes()
}

impl fmt::Display for EventCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = encode_value(self);
        formatter.write_str(&URL_SAFE_NO_PAD.encode([&compute_checksum(&bytes), &bytes[..]].concat()))
    }
}

impl FromStr for EventCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let decode_cursor = |bytes: Vec<u8>| {
            let (checksum, bytes) = bytes.split_first_chunk()?;
            (*checksum == compute_checksum(bytes)).then(|| decode_value(bytes).ok())?
        };
        URL_SAFE_NO_PAD
            .decode(text)
            .ok()
            .and_then(decode_cursor)
            .ok_or("expected the next_cursor of an earlier response")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stays_within_4_kib_and_never_raises_a_position() {
        for node_count in [1, 5, 193, 194, 1000] {
            let build_position =
                |index: u64| (u64::MAX / 1000 * index, NodeId::from_name(&index.to_string()));
            let positions: Vec<_> = (0..node_count).map(build_position).collect();
            let mut cursor = EventCursor::new(u64::MAX, Some(u64::MAX), 0);
            (cursor.delivered_since, cursor.nodes_hash, cursor.epoch_sum) = (u64::MAX, u64::MAX, u64::MAX);
            cursor.set_positions(positions.clone());
            let text = cursor.to_string();
            assert!(text.len() <= 4096, "node_count={node_count}, length={}", text.len());
            assert_eq!(text.parse(), Ok(cursor.clone()));
            assert!(text[1..].parse::<EventCursor>().is_err());
            let max_position = build_position(MAX_LAGGING_NODE_COUNT as u64).0;
            for (position, node) in positions {
                assert_eq!(cursor.get_position(node), position.min(max_position), "node_count={node_count}");
            }
        }
    }
}
