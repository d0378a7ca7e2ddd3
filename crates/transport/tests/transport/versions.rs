//! Connections between nodes of different releases.

use std::ops::RangeInclusive;

use refquorum_transport::TransportOptions;
use refquorum_transport::body::create_empty_body;

use crate::credentials::Authority;
use crate::fixture::{Node, create_options, wait_until};

async fn start_nodes(east_versions: RangeInclusive<u16>, west_versions: RangeInclusive<u16>) -> [Node; 2] {
    let authority = Authority::new("ca");
    let start_node = |name, protocol_versions| {
        Node::start_node(TransportOptions { protocol_versions, ..create_options(&authority, name) })
    };
    let (east, west) = (start_node("east-1", east_versions).await, start_node("west-1", west_versions).await);
    east.transport.set_peers(vec![west.peer.clone()]);
    west.transport.set_peers(vec![east.peer.clone()]);
    [east, west]
}

#[tokio::test]
async fn selects_the_newest_common_version() {
    for (east_versions, west_versions, expected) in [(3..=3, 3..=4, 3), (3..=5, 4..=10, 5), (4..=4, 3..=4, 4)]
    {
        let [east, west] = start_nodes(east_versions, west_versions).await;
        for (node, peer) in [(&east, &west), (&west, &east)] {
            node.deliver_frame(peer, "frame").await;
            node.assert_echo(peer).await;
            assert_eq!(node.transport.get_protocol_version(peer.id), Some(expected));
        }
    }
}

#[tokio::test]
async fn refuses_a_peer_without_a_common_version() {
    let [east, west] = start_nodes(3..=4, 5..=6).await;
    for (node, peer, expected) in [(&east, &west, "versions, 3 to 4"), (&west, &east, "versions, 5 to 6")] {
        let error = node.post_body(peer, "/echo", create_empty_body()).await.unwrap_err();
        assert!(!error.may_have_been_sent() && error.to_string().contains(expected), "{error}");
        assert_eq!(node.transport.get_protocol_version(peer.id), None);
    }
}

#[tokio::test]
async fn closes_only_the_connections_of_a_retired_version() {
    for (west_versions, is_closed) in [(3..=3, true), (3..=4, false)] {
        let [east, west] = start_nodes(3..=4, west_versions).await;
        let directions = [(&east, &west), (&west, &east)];
        for (node, peer) in directions {
            node.deliver_frame(peer, "frame").await;
            node.assert_echo(peer).await;
        }
        east.transport.retire_protocol_versions(4);
        for (node, peer) in directions {
            let is_unresponsive = || node.transport.get_round_trip(peer.id).is_none();
            wait_until("the frame connection has its expected state", || is_unresponsive() == is_closed)
                .await;
            let result = node.post_body(peer, "/echo", create_empty_body()).await;
            assert_eq!(result.is_err(), is_closed);
        }
    }
}
