//! Dispatches the frames, heartbeats and requests of peers.

use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use http::{Request, Response, Uri};
use refquorum_membership::Report;
use refquorum_storage::DiskSpace;
use refquorum_transport::{Body, BoxFuture, PeerHandler};
use refquorum_types::{LogPosition, NodeId};
use serde::{Deserialize, Serialize};

use super::Cluster;
use crate::cluster_view::health::HealthReport;
use crate::cluster_view::relays::Connectivity;
use crate::cluster_view::version_gate::{FETCH_STATE_PATH, OFFER_STATE_PATH, build_fenced_response};
use crate::encoding::{decode_value, encode_value};
use crate::event_log::clock::Stamp;
use crate::proxy::HOP_COUNT_HEADER;
use crate::rpc::build_response;

#[derive(Serialize, Deserialize)]
struct Heartbeat {
    ballot_round: u64,
    indexed_position: LogPosition,
    disk_space: DiskSpace,
    membership: Report,
    connectivity: Connectivity,
    advertised_address: String,
    cluster_time: Option<SystemTime>,
    #[serde(with = "refquorum_types::added_field")]
    has_incomplete_replicas: bool,
    #[serde(with = "refquorum_types::added_field")]
    event_stamp: Stamp,
    #[serde(with = "refquorum_types::added_field")]
    is_shutting_down: bool,
    #[serde(with = "refquorum_types::added_field")]
    expired_event_stamp: Stamp,
    #[serde(with = "refquorum_types::added_field")]
    has_congested_reads: bool,
}

#[cfg(test)]
refquorum_golden::register_type!("heartbeat", Heartbeat);

pub(crate) struct PeerEndpoint(pub Arc<Cluster>);

impl PeerHandler for PeerEndpoint {
    fn handle_frame(&self, sender: NodeId, header: Bytes, attachment: Bytes) {
        if self.0.membership.is_removed_node(sender) {
            return;
        }
        match self.0.replicas.receive_frame(sender, &header, attachment) {
            Ok(()) => {}
            // The protocol tolerates the loss of any message.
            Err(error) if error.kind() == std::io::ErrorKind::Unsupported => {
                tracing::debug!(%sender, %error, "dropped a message of a newer version");
            }
            Err(error) => tracing::warn!(%sender, %error, "dropped a message"),
        }
    }

    fn build_heartbeat(&self, receiver: NodeId) -> Bytes {
        let context = &self.0.context;
        context.environment.exit_if_resumed();
        let health = context.build_health_report();
        let heartbeat = Heartbeat {
            ballot_round: context.ballot_clock.get_round(),
            indexed_position: context.storage.get_indexed_position(),
            connectivity: context.build_connectivity(),
            disk_space: health.disk_space,
            membership: context.membership.build_report(receiver),
            advertised_address: context.config.peer_network.advertised_address.clone(),
            cluster_time: context.get_min_cluster_time(),
            has_incomplete_replicas: health.has_incomplete_replicas,
            event_stamp: context.export_event_stamp(),
            is_shutting_down: health.is_shutting_down,
            expired_event_stamp: context.event_log.expired_stamps.get_stamp(context.node_id),
            has_congested_reads: self.0.replicas.has_congested_reads(),
        };
        encode_value(&heartbeat).into()
    }

    fn handle_heartbeat(&self, sender: NodeId, payload: Bytes) {
        if self.0.membership.is_removed_node(sender) {
            return;
        }
        match decode_value::<Heartbeat>(&payload) {
            Ok(heartbeat) => {
                self.0.membership.handle_report(sender, heartbeat.membership);
                if !self.0.context.membership.is_foreign_peer(sender) {
                    self.0.membership.record_peer_address(sender, heartbeat.advertised_address);
                    self.0.context.ballot_clock.observe_round(heartbeat.ballot_round);
                    self.0.context.observe_peer_time(sender, heartbeat.cluster_time);
                    self.0.context.event_log.clock.observe_stamp(heartbeat.event_stamp);
                    self.0.context.event_log.expired_stamps.set_stamp(sender, heartbeat.expired_event_stamp);
                    let health = HealthReport {
                        has_stalled_disk: heartbeat.connectivity.has_stalled_disk,
                        is_shutting_down: heartbeat.is_shutting_down,
                        disk_space: heartbeat.disk_space,
                        has_incomplete_replicas: heartbeat.has_incomplete_replicas,
                    };
                    self.0.context.record_health(sender, health, &heartbeat.connectivity);
                    self.0.context.record_connectivity(sender, heartbeat.connectivity);
                    self.0.anti_entropy.record_position(sender, heartbeat.indexed_position);
                    self.0.anti_entropy.record_congestion(sender, heartbeat.has_congested_reads);
                    self.0.transfer.record_disk_space(sender, heartbeat.disk_space);
                    let may_lack_objects =
                        heartbeat.has_incomplete_replicas || self.0.transfer.is_peer_in_reserve(sender);
                    self.0.context.incomplete_replicas.record_peer(sender, may_lack_objects);
                }
            }
            Err(error) => tracing::warn!(%sender, %error, "dropped a heartbeat"),
        }
    }

    fn handle_request(&self, caller: NodeId, request: Request<Body>) -> BoxFuture<'static, Response<Body>> {
        let cluster = self.0.clone();
        cluster.context.environment.exit_if_resumed();
        if cluster.membership.is_foreign_caller(caller) {
            return Box::pin(async { build_response(Err("the caller belongs to another cluster".into())) });
        }
        let is_proxied = request.headers().contains_key(HOP_COUNT_HEADER);
        // The map tells the caller of its removal. Its offer needs a signature.
        if cluster.membership.is_removed_node(caller)
            && (is_proxied || ![FETCH_STATE_PATH, OFFER_STATE_PATH].contains(&request.uri().path()))
        {
            let reason = "the calling node was removed, and joins only after `refquorum cluster activate`";
            return Box::pin(async { build_fenced_response(reason.into()) });
        }
        match is_proxied {
            true => Box::pin(async move { cluster.proxy.serve_proxied_request(caller, request).await }),
            false => cluster.router.serve_request(caller, request),
        }
    }

    fn spawn_short_request(&self, uri: &Uri, task: BoxFuture<'static, ()>) {
        self.0.proxy.spawn_short_request(uri, task);
    }
}

#[cfg(test)]
mod mixed_version_tests;
#[cfg(test)]
mod upgrade_tests;
