//! Revokes tokens: commits them to a log of which every node keeps a durable copy. See `docs/revocations.md`.

mod pending;
mod quota;
mod register;
mod sequencer;
mod transfer;
mod version_6;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use refquorum_membership::{RevocationLog, Revocations, RevokedToken, View};
use refquorum_types::{ClusterVersion, GroupId, NodeId, QUORUM_SIZE};
use tokio::time::Instant;

use self::sequencer::{RequestQueue, RevocationRequest};
use super::MembershipDriver;
use crate::replica_host::revocation::CONFIRMATION_LIFETIME;
use crate::rpc::Router;
use crate::{Credential, Error, Result};

const MAJORITY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds a page of a copy, and the tokens that are combined into one batch or one response.
const MAX_MESSAGE_TOKEN_COUNT: usize = 8192;

#[derive(Default)]
pub(super) struct RevocationTasks {
    queue: RequestQueue,
    /// Held during a copy of a whole log.
    copy_lock: tokio::sync::Mutex<()>,
    /// Notified when a request with an unknown outcome has been stored.
    stored_requests: tokio::sync::Notify,
    quotas: parking_lot::Mutex<quota::RevocationQuotas>,
}

pub(super) fn add_routes(driver: &Arc<MembershipDriver>, router: &mut Router) {
    router.add_rpc::<RevocationRequest>(driver);
    router.add_rpc::<transfer::FetchBatches>(driver);
    router.add_rpc::<transfer::FetchPage>(driver);
    router.add_rpc::<transfer::OfferBatch>(driver);
}

pub(super) fn start_jobs(driver: &Arc<MembershipDriver>) {
    let context = &driver.context;
    context.spawn_job(pending::REVOCATION_COMMIT_JOB, driver, MembershipDriver::commit_merged_revocations);
    context.spawn_job(pending::REVOCATION_RETRY_JOB, driver, MembershipDriver::retry_stored_revocations);
    context.spawn_job(sequencer::REVOCATION_BATCH_JOB, driver, MembershipDriver::commit_queued_revocations);
    context.spawn_job(transfer::REVOCATION_FETCH_JOB, driver, MembershipDriver::fetch_announced_revocations);
}

/// A snapshot of the revoked tokens.
pub enum RevocationListing {
    List(Arc<Revocations>),
    Log { log: Arc<RevocationLog>, unix_time: u64 },
}

impl RevocationListing {
    /// The order is that of the ids.
    pub fn iterate_tokens(&self) -> Box<dyn Iterator<Item = RevokedToken> + '_> {
        match self {
            Self::List(list) => Box::new(list.list_tokens().into_iter()),
            Self::Log { log, unix_time } => Box::new(log.iterate_unexpired_tokens(*unix_time)),
        }
    }
}

impl MembershipDriver {
    /// Revokes `tokens`. After a success, no node serves a new request with one. After an unknown outcome, call
    /// [`Self::keep_revocation`]. With `is_restore`, the tokens are from an export, and the list of version 6 accepts more.
    pub async fn revoke_tokens(
        self: &Arc<Self>,
        credential: Credential,
        tokens: &[RevokedToken],
        is_restore: bool,
    ) -> Result<()> {
        if let Some(version) = self.commit_list(credential, tokens, is_restore).await? {
            return self.wait_until_enforced(version).await;
        }
        self.submit_revocation(RevocationRequest::new(credential, tokens)).await
    }

    /// Must precede the revocation of `token` by the service token `caller_id`. An admin token has no limit.
    pub fn admit_revocation(&self, caller_id: u128, token: RevokedToken) -> Result<()> {
        if self.context.membership.revocations.get_log().has_capacity(token.0) {
            return Ok(());
        }
        let (node_count, now) = (self.context.require_map()?.nodes.len(), self.get_confirmed_unix_time());
        self.revocations.quotas.lock().admit_token(caller_id, token, node_count, now).map_err(|quota| {
            Error::InvalidRequest(format!(
                "the revocation log is full, and this service token has added its quota of {quota} further entries \
                 through this node; use an admin token, or rotate the token key"
            ))
        })
    }

    /// The result has each unexpired token whose revocation was acknowledged before the call.
    pub async fn list_revoked_tokens(self: &Arc<Self>) -> Result<RevocationListing> {
        // If the log has not begun after this read, the list was not sealed before it.
        let list = self.read_list().await?;
        let store = &self.context.membership.revocations;
        let has_log = self.context.has_version(ClusterVersion::V7)
            && (self.read_latest_batch().await?.is_some() || store.has_batch());
        Ok(match has_log {
            true => {
                RevocationListing::Log { log: store.get_log(), unix_time: self.get_confirmed_unix_time() }
            }
            false => RevocationListing::List(list),
        })
    }

    fn get_confirmed_unix_time(&self) -> u64 {
        self.context.get_confirmed_time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
    }

    async fn wait_until_enforced(&self, version: u64) -> Result<()> {
        let get_view = || self.context.membership.view.load_full();
        let deadline = Instant::now() + MAJORITY_TIMEOUT;
        while let Some(group) = self.find_group_without_revocations(&get_view(), version) {
            if Instant::now() >= deadline {
                return Err(Error::OutcomeUnknown(format!(
                    "the revocation keeps spreading, but has not reached a majority of placement group {}",
                    group.0
                )));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        // The margin covers clocks that run at different rates.
        let deadline = Instant::now() + CONFIRMATION_LIFETIME * 5 / 4;
        let has_outdated_node = |view: &View| {
            view.state
                .map
                .iter()
                .flat_map(|map| &map.nodes)
                .any(|node| !self.has_revocations(view, node.id, version))
        };
        while Instant::now() < deadline && has_outdated_node(&get_view()) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn find_group_without_revocations(&self, view: &View, version: u64) -> Option<GroupId> {
        let map = view.state.map.as_ref()?;
        let nodes = map.nodes.iter().map(|node| node.id);
        let holders: BTreeSet<_> = nodes.filter(|node| self.has_revocations(view, *node, version)).collect();
        let mut groups = map.iterate_groups().map(|(id, _)| id);
        groups.find(|group| !self.has_voting_majority(view, *group, |node| holders.contains(&node)))
    }

    /// Only voters count. The previous occupant of a seat that is being copied may still be part of a majority.
    fn has_voting_majority(&self, view: &View, group: GroupId, is_holder: impl Fn(NodeId) -> bool) -> bool {
        let seats = view.get_group(group).into_iter().flat_map(|group| group.seats);
        let mut holders = seats
            .filter(|seat| is_holder(seat.node) && view.is_confirmed_voter(&*self.context, group, seat.node));
        holders.nth(QUORUM_SIZE - 1).is_some()
    }

    /// An answer under a later map than that of `view` does not count, because a successor may have copied the
    /// node's seat before the node had `version`.
    fn has_revocations(&self, view: &View, node: NodeId, version: u64) -> bool {
        let (membership, map_version) = (&self.context.membership, view.state.get_map_version());
        if node == self.context.node_id {
            return membership.get_revocation_version() >= version
                && membership.view.load().state.get_map_version() == map_version;
        }
        let acknowledgement = membership.revocations.acknowledgements.lock().get(&node).copied();
        let is_sufficient =
            |(own_version, own_map_version)| own_version >= version && own_map_version <= map_version;
        acknowledgement.is_some_and(|answer| is_sufficient(answer) && answer.1 == map_version)
            || membership.peers.test_report(node, |report| {
                let version = report.revocation_version.max(report.revocation_position.get_version());
                is_sufficient((version, report.map_version))
            })
    }
}
