//! The list of revoked tokens: a system register of which every node keeps a durable copy.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use refquorum_membership::{Pruning, Revocations, StateUpdate, View};
use refquorum_types::{ClusterVersion, GroupId, NodeId, QUORUM_SIZE};
use tokio::time::Instant;

use super::MembershipDriver;
use crate::cluster_view::REVOCATION_REGISTER;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::replica_host::revocation::CONFIRMATION_LIFETIME;
use crate::{Credential, Error, Result};

const MAJORITY_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const COMMIT_RETRY_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const REVOCATION_COMMIT_JOB: JobSpec = JobSpec::new("revocation_commit")
    .with_retry(COMMIT_RETRY_INTERVAL, "cannot commit the merged revocation list")
    .allow_transient_failures();
pub(super) const REVOCATION_AGE_JOB: JobSpec = JobSpec::new("revocation_age");

impl MembershipDriver {
    /// Revokes `tokens`, each an id with its Unix time of expiry. After a success, no node serves a new request with
    /// one. After an unknown outcome, call [`Self::keep_revocation`]. `is_restore` raises the limit of the list.
    pub async fn revoke_tokens(
        self: &Arc<Self>,
        credential: Credential,
        tokens: &[(u128, u64)],
        is_restore: bool,
    ) -> Result<()> {
        let version = self.commit_revocations(credential, tokens, is_restore).await?;
        self.wait_until_enforced(version).await
    }

    /// Returns the id and the expiry time of each unexpired token whose revocation was acknowledged before the call.
    pub async fn list_revoked_tokens(self: &Arc<Self>) -> Result<Vec<(u128, u64)>> {
        let adopted = self.context.membership.view.load().state.revocations.clone();
        let read = self.update_system_register(
            Credential::for_node(),
            REVOCATION_REGISTER,
            adopted,
            |list| list.version,
            |_| Ok(None),
        );
        Ok(read.await?.list_tokens())
    }

    /// Durably adds `tokens` to this node's list, from which it is committed once a majority is reachable.
    pub async fn keep_revocation(self: &Arc<Self>, tokens: &[(u128, u64)]) {
        let own_update = self.context.membership.view.load().state.build_update(u64::MAX, u64::MAX);
        let revocations = Some(Arc::new(Revocations::from_tokens(tokens)));
        self.adopt_update(StateUpdate { revocations, ..own_update.unwrap_or_default() }).await;
    }

    /// Commits the entries of this node's list that the register may lack.
    pub(super) async fn commit_merged_revocations(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let membership = &self.context.membership;
        let mut view_changes = membership.view_changes.subscribe();
        view_changes
            .wait_for(|()| membership.view.load().state.revocations.has_uncommitted_entries)
            .await
            .ok();
        self.commit_revocations(Credential::for_node(), &[], false).await?;
        Ok(NextStep::After(COMMIT_RETRY_INTERVAL))
    }

    /// Records when this node adopts each age of the list.
    pub(super) async fn observe_revocation_age(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let membership = &self.context.membership;
        let get_age = || membership.view.load().state.revocations.age_minutes;
        let mut view_changes = membership.view_changes.subscribe();
        view_changes.wait_for(|()| self.context.has_version(ClusterVersion::V7)).await.ok();
        let age_minutes = get_age();
        *membership.observed_revocation_age.lock() = Some((age_minutes, Instant::now()));
        view_changes.wait_for(|()| get_age() != age_minutes).await.ok();
        Ok(NextStep::Immediately)
    }

    fn select_pruning(&self) -> Pruning {
        match *self.context.membership.observed_revocation_age.lock() {
            Some((age_minutes, adopted_at)) => Pruning::from_observation(age_minutes, adopted_at.elapsed()),
            None if self.context.has_prepared_version(ClusterVersion::V7) => {
                Pruning::ByDeadline { age_minutes: 0 }
            }
            None => Pruning::ByTimeOfDay,
        }
    }

    /// Adds this node's entries and `tokens` to the register, broadcasts the list, and returns its version.
    async fn commit_revocations(
        self: &Arc<Self>,
        credential: Credential,
        tokens: &[(u128, u64)],
        is_restore: bool,
    ) -> Result<u64> {
        let adopted = self.context.membership.view.load().state.revocations.clone();
        let now = self.context.get_confirmed_time().duration_since(SystemTime::UNIX_EPOCH);
        let (now, pruning) = (now.unwrap_or_default().as_secs(), self.select_pruning());
        let bypass_version = self.context.require_map()?.bypass_version;
        let edit_list = |list: &Revocations| {
            Ok(list.build_next_version(
                &adopted,
                tokens.iter().copied(),
                now,
                pruning,
                bypass_version,
                is_restore,
            )?)
        };
        let revocations = self
            .update_system_register(
                credential,
                REVOCATION_REGISTER,
                adopted.clone(),
                |list| list.version,
                edit_list,
            )
            .await?;
        let version = revocations.version;
        self.broadcast_update(None, Some(revocations)).await?;
        Ok(version)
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

    /// Only voters count. The previous occupant of a seat that is being copied may still be part of a majority.
    fn find_group_without_revocations(&self, view: &View, version: u64) -> Option<GroupId> {
        view.state.map.as_ref()?.iterate_groups().find_map(|(id, group)| {
            let holders = group.seats.iter().filter(|seat| {
                self.has_revocations(view, seat.node, version)
                    && view.is_confirmed_voter(&*self.context, id, seat.node)
            });
            (holders.count() < QUORUM_SIZE).then_some(id)
        })
    }

    fn has_revocations(&self, view: &View, node: NodeId, version: u64) -> bool {
        match node == self.context.node_id {
            true => view.state.revocations.version >= version,
            false => {
                self.context.membership.peers.test_report(node, |report| report.revocation_version >= version)
            }
        }
    }
}
