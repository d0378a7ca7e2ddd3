//! Connects [`NodeBarriers`] to the transport, the index and the replicas. Its frames have an empty header.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use refquorum_replication::{NodeBarrierAction, NodeBarriers, NodeMessage, ScanPage, ScanRequest, Timestamp};
use refquorum_transport::Frame;
use refquorum_types::NodeId;
use serde::{Deserialize, Serialize};

use super::records::read_scan_page;
use super::{Event, ReplicaHost};
use crate::encoding::{decode_value, encode_value};
use crate::rpc::{Rpc, RpcResult, Service};

/// A peer whose log grows is asked for its changes at this interval, even if no read uses it.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct NodeEnvelope {
    message: NodeMessage,
    revocation_version: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ScanGroup(ScanRequest);

impl Rpc for ScanGroup {
    const PATH: &'static str = "/scan-group";
    type Service = ReplicaHost;
    type Response = ScanPage;

    async fn execute(self, replicas: &Arc<ReplicaHost>, caller: NodeId) -> RpcResult<ScanPage> {
        let (context, Self(request)) = (replicas.context.clone(), self);
        let (group, epoch) = (request.group, request.epoch);
        let check_epoch = || match replicas.context.membership.get_voting_epoch(group) == Some(epoch) {
            true => Ok(()),
            false => Err(format!("the node does not vote for all of {group:?} in {epoch:?}")),
        };
        check_epoch()?;
        context.node_barriers.lock().add_subscription(caller, group);
        context.storage.wait_until_indexed(context.storage.get_last_position()).await;
        let page = replicas.context.run_blocking(move || read_scan_page(&context.storage, &request)).await?;
        // The removal of a lost seat may have overlapped the scan.
        check_epoch()?;
        Ok(page)
    }
}

impl ReplicaHost {
    pub(crate) fn receive_node_frame(self: &Arc<Self>, sender: NodeId, payload: &[u8]) -> io::Result<()> {
        let NodeEnvelope { message, revocation_version } = decode_value(payload)?;
        let membership = &self.context.membership;
        if !membership.is_foreign_peer(sender) {
            self.observe_revocation_version(sender, revocation_version);
            self.drive_node_barriers(|barriers, now| {
                barriers.handle_message(sender, message, now, |group| membership.get_voting_epoch(group));
            });
        }
        Ok(())
    }

    /// Follows a heartbeat which shows that the log of `peer` has grown.
    pub(crate) fn poll_changes(self: &Arc<Self>, peer: NodeId) {
        if self.drive_node_barriers(|barriers, now| barriers.poll_peer(peer, POLL_INTERVAL, now)) {
            self.context.transport.flush();
        }
    }

    /// Runs `step` and performs all queued actions. Returns whether that may have queued frames.
    pub(super) fn drive_node_barriers(
        self: &Arc<Self>,
        step: impl FnOnce(&mut NodeBarriers, Timestamp),
    ) -> bool {
        let mut barriers = self.context.node_barriers.lock();
        step(&mut barriers, self.context.started_at.elapsed());
        let actions = barriers.take_actions();
        drop(barriers);
        let has_actions = !actions.is_empty();
        actions.into_iter().for_each(|action| self.perform_node_action(action));
        has_actions
    }

    fn perform_node_action(self: &Arc<Self>, action: NodeBarrierAction) {
        match action {
            NodeBarrierAction::Send(peer, message) => {
                let revocation_version = self.context.membership.get_revocation_version();
                let attachment = encode_value(&NodeEnvelope { message, revocation_version }).into();
                self.context.transport.enqueue_frame(peer, Frame { header: Bytes::new(), attachment });
            }
            NodeBarrierAction::Deliver(repository, result) => {
                if let Some(handle) = self.table.find_replica(&repository) {
                    self.submit_events(&handle, [Event::NodeBarrierResult(result)]);
                }
            }
            NodeBarrierAction::StartTimer(peer, delay) => {
                let replicas = self.clone();
                self.context.spawn_task(async move {
                    tokio::time::sleep(delay).await;
                    if replicas.drive_node_barriers(|barriers, now| barriers.send_deferred_request(peer, now))
                    {
                        replicas.context.transport.flush();
                    }
                });
            }
            NodeBarrierAction::Scan(peer, request) => {
                let replicas = self.clone();
                self.context.spawn_task(async move {
                    let page = replicas.scan_peer(peer, request.clone()).await;
                    let page = page.inspect_err(|error| tracing::debug!(%peer, %error, "a scan failed")).ok();
                    replicas.context.node_barriers.lock().handle_scan_end(peer, &request, page);
                });
            }
        }
    }

    /// Returns the part of a page of `peer` that does not match the local digests.
    async fn scan_peer(self: &Arc<Self>, peer: NodeId, request: ScanRequest) -> RpcResult<ScanPage> {
        let (mut page, replicas) = (self.call_node(peer, ScanGroup(request)).await?, self.clone());
        self.context.counters.scanned_repositories.inc_by(page.summaries.len() as u64);
        let select_differences = move || {
            for (repository, summary) in std::mem::take(&mut page.summaries) {
                if !summary.matches_digest(replicas.get_local_digest(&repository)?) {
                    page.summaries.push((repository, summary));
                }
            }
            Ok(page)
        };
        self.context.run_blocking(select_differences).await
    }
}
