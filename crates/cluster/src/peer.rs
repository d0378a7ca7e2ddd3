//! Dispatches the frames, heartbeats and requests of peers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response, Uri};
use refquorum_transport::{Body, BoxFuture, PeerHandler};
use refquorum_types::{LogPosition, NodeId};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::Cluster;
use crate::anti_entropy::ListChanges;
use crate::attachment::store_attachment;
use crate::claims::{ClaimTransaction, SettleTransaction};
use crate::clone_tips::RecordCloneTips;
use crate::inspection::InspectReplica;
use crate::listing::ListNames;
use crate::membership::{
    DescribeNode, ExportHistory, ExportPacks, ExportSeat, FetchState, ListOccupancies, OfferState,
    RegisterNode, Report,
};
use crate::peer_history::ListRefChanges;
use crate::proxy::HOP_COUNT_HEADER;
use crate::register::{ReadRegister, SwapRegister};
use crate::repair::ReadEntry;
use crate::replicas::{Envelope, Event, ReplicaHandle};
use crate::rpc::{Rpc, RpcResult, build_response, decode_value, encode_value, serve_rpc};
use crate::transfer::{PACK_PATH, PullObjects};
use crate::transfer_plan::ListHistory;

/// How long a frame of a newer epoch waits for this node to adopt that epoch.
const EPOCH_TIMEOUT: Duration = Duration::from_millis(200);

/// Bounds the frames that wait for a large replica to load, or for their epoch. Further ones are dropped.
static WAITING_FRAMES: Semaphore = Semaphore::const_new(1024);

#[derive(Serialize, Deserialize)]
struct Heartbeat {
    ballot_round: u64,
    indexed_position: LogPosition,
    membership: Report,
}

pub(crate) struct PeerEndpoint(pub Arc<Cluster>);

impl PeerHandler for PeerEndpoint {
    fn handle_frame(&self, sender: NodeId, header: Bytes, attachment: Bytes) {
        if let Err(error) = self.0.receive_frame(sender, &header, attachment) {
            tracing::warn!(%sender, %error, "dropped a message");
        }
    }

    fn build_heartbeat(&self, receiver: NodeId) -> Bytes {
        let shared = &self.0.shared;
        let heartbeat = Heartbeat {
            ballot_round: shared.ballot_clock.get_round(),
            indexed_position: shared.storage.get_indexed_position(),
            membership: shared.membership.build_report(receiver),
        };
        encode_value(&heartbeat).into()
    }

    fn handle_heartbeat(&self, sender: NodeId, payload: Bytes) {
        match decode_value::<Heartbeat>(&payload) {
            Ok(heartbeat) => {
                self.0.handle_report(sender, heartbeat.membership);
                if !self.0.shared.membership.is_foreign_peer(sender) {
                    self.0.shared.ballot_clock.observe_round(heartbeat.ballot_round);
                    self.0.anti_entropy.record_position(sender, heartbeat.indexed_position);
                }
            }
            Err(error) => tracing::warn!(%sender, %error, "dropped a heartbeat"),
        }
    }

    fn handle_request(&self, caller: NodeId, request: Request<Body>) -> BoxFuture<'static, Response<Body>> {
        let cluster = self.0.clone();
        if cluster.shared.membership.is_foreign_peer(caller) {
            return Box::pin(async { build_response(Err("the caller belongs to another cluster".into())) });
        }
        match request.headers().contains_key(HOP_COUNT_HEADER) {
            true => Box::pin(async move { cluster.serve_proxied_request(caller, request).await }),
            false => {
                Box::pin(async move { build_response(cluster.serve_peer_request(caller, request).await) })
            }
        }
    }

    fn spawn_short_request(&self, uri: &Uri, task: BoxFuture<'static, ()>) {
        match self.0.proxy_handler.get() {
            Some(handler) => handler.spawn_short_request(uri, task),
            None => drop(self.0.runtime.spawn(task)),
        }
    }
}

impl Cluster {
    fn receive_frame(
        self: &Arc<Self>,
        sender: NodeId,
        header: &[u8],
        attachment: Bytes,
    ) -> std::io::Result<()> {
        let envelope: Envelope = decode_value(header)?;
        let (membership, group, epoch) = (&self.shared.membership, envelope.0.group, envelope.1);
        envelope.3.into_iter().for_each(|position| membership.raise_peer_mark(sender, position));
        let is_current = membership.get_voting_group(group).is_some_and(|group| group.epoch == epoch);
        if membership.is_foreign_peer(sender) || !(is_current || membership.is_future_epoch(group, epoch)) {
            return Ok(());
        }
        if is_current && let Some(handle) = self.try_open_replica(&envelope.0)? {
            self.deliver_message(&handle, sender, envelope, attachment);
        } else if let Ok(permit) = WAITING_FRAMES.try_acquire() {
            let cluster = self.clone();
            self.runtime.spawn(async move {
                let membership = &cluster.shared.membership;
                if !is_current {
                    tokio::time::timeout(EPOCH_TIMEOUT, membership.wait_for_epoch(sender, group, epoch))
                        .await
                        .ok();
                    if membership.get_voting_group(group).is_none() {
                        return;
                    }
                }
                match cluster.open_replica(&envelope.0).await {
                    Ok(handle) => cluster.deliver_message(&handle, sender, envelope, attachment),
                    Err(error) => tracing::error!(repository = ?envelope.0, %error, "cannot load a replica"),
                }
                cluster.shared.transport.flush();
                drop(permit);
            });
        }
        Ok(())
    }

    fn deliver_message(
        self: &Arc<Self>,
        handle: &Arc<ReplicaHandle>,
        sender: NodeId,
        envelope: Envelope,
        attachment: Bytes,
    ) {
        let (_, epoch, message, _) = envelope;
        let objects = if attachment.is_empty() {
            None
        } else if self.shared.storage.is_overloaded() {
            // A replica whose disk cannot keep up stops voting, and catches up later.
            return;
        } else {
            store_attachment(handle, attachment, std::time::Instant::now())
        };
        self.submit_without_flush(handle, [Event::Message { sender, epoch, message, objects }]);
    }

    async fn serve_peer_request(self: &Arc<Self>, caller: NodeId, request: Request<Body>) -> RpcResult<Body> {
        let (parts, body) = request.into_parts();
        match parts.uri.path() {
            PACK_PATH => self.serve_pack(body).await,
            PullObjects::PATH => serve_rpc::<PullObjects>(self, caller, body).await,
            ListHistory::PATH => serve_rpc::<ListHistory>(self, caller, body).await,
            RecordCloneTips::PATH => serve_rpc::<RecordCloneTips>(self, caller, body).await,
            ListChanges::PATH => serve_rpc::<ListChanges>(self, caller, body).await,
            ListNames::PATH => serve_rpc::<ListNames>(self, caller, body).await,
            ReadRegister::PATH => serve_rpc::<ReadRegister>(self, caller, body).await,
            SwapRegister::PATH => serve_rpc::<SwapRegister>(self, caller, body).await,
            ClaimTransaction::PATH => serve_rpc::<ClaimTransaction>(self, caller, body).await,
            SettleTransaction::PATH => serve_rpc::<SettleTransaction>(self, caller, body).await,
            ListRefChanges::PATH => serve_rpc::<ListRefChanges>(self, caller, body).await,
            InspectReplica::PATH => serve_rpc::<InspectReplica>(self, caller, body).await,
            FetchState::PATH => serve_rpc::<FetchState>(self, caller, body).await,
            OfferState::PATH => serve_rpc::<OfferState>(self, caller, body).await,
            RegisterNode::PATH => serve_rpc::<RegisterNode>(self, caller, body).await,
            DescribeNode::PATH => serve_rpc::<DescribeNode>(self, caller, body).await,
            ListOccupancies::PATH => serve_rpc::<ListOccupancies>(self, caller, body).await,
            ExportHistory::PATH => serve_rpc::<ExportHistory>(self, caller, body).await,
            ExportSeat::PATH => serve_rpc::<ExportSeat>(self, caller, body).await,
            ExportPacks::PATH => serve_rpc::<ExportPacks>(self, caller, body).await,
            ReadEntry::PATH => serve_rpc::<ReadEntry>(self, caller, body).await,
            path => Err(format!("unknown peer request {path:?}").into()),
        }
    }
}
