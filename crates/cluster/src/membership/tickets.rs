//! Writes and redeems this node's shutdown ticket, and grants those of its peers.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures_util::future::join_all;
use refquorum_membership::{Grant, GrantRequest, GrantResponses, RedemptionStep, ShutdownTicket};
use refquorum_types::{ClusterVersion, NodeId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::MembershipDriver;
use crate::cluster_view::ticket_file::TicketFile;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::rpc::{Rpc, RpcResult, Service};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The time in which running peers connect and complete two rounds. A node keeps its continuity id for that long.
const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// The time for which a group that a merge would restore waits for the last machine.
const SHORT_BOOT_TIMEOUT: Duration = Duration::from_secs(15);
/// The same while several machines are absent. It covers the differences between the boot times of servers.
const LONG_BOOT_TIMEOUT: Duration = Duration::from_secs(300);
pub(super) const REDEMPTION_JOB: JobSpec = JobSpec::new("ticket_redemption");

/// The response follows the sync of the grant.
#[derive(Serialize, Deserialize)]
pub(crate) struct GrantTicket(GrantRequest);

impl Rpc for GrantTicket {
    const PATH: &'static str = "/grant-ticket";
    const TIMEOUT: Duration = Duration::from_secs(5);
    type Service = MembershipDriver;
    type Response = Option<Grant>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Option<Grant>> {
        let own_nonce = driver.get_process_nonce();
        Ok(driver.update_state(move |state| state.grant_ticket(self.0, own_nonce)).await)
    }
}

/// The times since which every attempt has advised to discard the ticket.
#[derive(Default)]
pub(super) struct DiscardTimes {
    immediate_since: Option<Instant>,
    /// Each of these also covers the advice with a shorter timeout.
    short_timeout_since: Option<Instant>,
    long_timeout_since: Option<Instant>,
}

impl DiscardTimes {
    /// Returns whether the node discards its ticket now.
    fn record_step(&mut self, step: RedemptionStep) -> bool {
        let update_time = |since: &mut Option<Instant>, is_advised: bool, timeout| {
            *since = is_advised.then(|| since.unwrap_or_else(Instant::now));
            since.is_some_and(|time| time.elapsed() >= timeout)
        };
        let has_short_timeout =
            matches!(step, RedemptionStep::Discard | RedemptionStep::DiscardAfterShortTimeout);
        update_time(&mut self.immediate_since, step == RedemptionStep::Discard, GRACE_PERIOD)
            | update_time(&mut self.short_timeout_since, has_short_timeout, SHORT_BOOT_TIMEOUT)
            | update_time(&mut self.long_timeout_since, step != RedemptionStep::Retry, LONG_BOOT_TIMEOUT)
    }
}

impl MembershipDriver {
    fn get_process_nonce(&self) -> u64 {
        *self.process_nonce.get_or_init(|| self.context.environment.generate_random())
    }

    /// Blocks, and returns whether the node could create a ticket. The storage must be closed.
    pub(crate) fn write_ticket(&self) -> io::Result<bool> {
        let (context, membership) = (&self.context, &self.context.membership);
        let view = membership.get_view();
        let ticket = view.create_ticket(&membership.peers.list_contacts());
        let Some(ticket) = ticket.filter(|_| context.has_version(ClusterVersion::V7)) else {
            return Ok(false);
        };
        membership.advance_mark(context.storage.get_durable_position());
        let mark = membership.marks.get_mark(view.state.identity.storage_id);
        // The witness would verify a copy without the ticket, which could then vote while the ticket is unused.
        fs::remove_file(&context.config.witness_file)?;
        TicketFile { ticket, mark }.write_file(&context.config.data_directory).map(|()| true)
    }

    async fn request_grants(self: &Arc<Self>, ticket: &ShutdownTicket) -> GrantResponses {
        let requests = ticket.build_requests(self.get_process_nonce());
        let requests: Vec<_> = requests.filter(|(peer, _)| self.context.is_node_available(*peer)).collect();
        let calls = requests.into_iter().map(|(peer, request)| async move {
            tokio::select! {
                biased;
                result = self.call_node(peer, GrantTicket(request)) => Some((peer, result.ok()?)),
                _ = self.context.wait_until_unavailable(peer) => None,
            }
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    pub(super) async fn run_redemption(self: &Arc<Self>, job: &mut Job<DiscardTimes>) -> JobResult {
        let (context, membership) = (&*self.context, &self.context.membership);
        let Some(ticket) = membership.get_view().state.tickets.pending_ticket.clone() else {
            return Ok(NextStep::Never);
        };
        let rounds = [self.request_grants(&ticket).await, self.request_grants(&ticket).await];
        let map_versions = rounds[1].iter().filter_map(|(peer, grant)| Some(((*grant)?.map_version, *peer)));
        if let Some((map_version, peer)) = map_versions.max()
            && map_version > membership.get_view().state.get_map_version()
        {
            // After a failure, the grants under later maps do not count in this attempt.
            self.fetch_state(peer).await.ok();
        }
        let (view, random_id) = (membership.get_view(), context.environment.generate_random());
        match view.select_redemption_step(context, &rounds) {
            RedemptionStep::Redeem => {
                if view.has_redeeming_peer(context) {
                    tokio::time::sleep(GRACE_PERIOD).await;
                }
                tracing::info!("the peers have granted the shutdown ticket");
                self.update_state(move |state| state.redeem_ticket(random_id)).await;
            }
            step => {
                if job.state.record_step(step) {
                    tracing::warn!(
                        "the peers have not granted the shutdown ticket; merging from them before voting"
                    );
                    self.update_state(move |state| state.discard_ticket(random_id)).await;
                }
            }
        }
        Ok(NextStep::After(RETRY_INTERVAL))
    }
}
