//! Runs the operator's recovery of groups that have permanently lost their majority.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_membership::{ClusterInventory, Inventory, RecoveredGroup, RecoveryPlan};
use refquorum_placement::ClusterMap;
use refquorum_types::{ClusterVersion, NodeId};
use serde::{Deserialize, Serialize};

use super::unreadable_refs::{DamageReport, RelatedRef, UnreadableRef};
use crate::membership::MembershipDriver;
use crate::membership::administration::find_node;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Credential, Error, RelatedRefsAction, Result};

#[derive(Debug, Serialize)]
pub struct RecoveryReport {
    /// The version of the map that contains the recovery, or `None` if it needs none or a confirmation.
    pub map_version: Option<u64>,
    /// The groups with fewer than three intact replicas.
    pub groups: Vec<RecoveredGroup>,
    pub unreadable_refs: Vec<UnreadableRef>,
    pub related_refs: Vec<RelatedRef>,
    /// No group has three intact replicas, so only a new token key ends every revoked token.
    pub may_lose_revocations: bool,
    /// The recovery invalidates all earlier tokens except admin tokens.
    pub ends_issued_tokens: bool,
}

/// What the operator allows a recovery to do with the `related_refs` of its report.
#[derive(Clone, Copy, Debug, Default)]
pub struct RelatedRefsChoice {
    pub action: Option<RelatedRefsAction>,
    /// Lets [`RelatedRefsAction::Revert`] keep the refs that it cannot revert.
    pub keeps_unrevertible_refs: bool,
}

impl RelatedRefsChoice {
    /// Rejects a recovery that may split a push without the operator's confirmation.
    pub(super) fn check_related_refs(self, related_refs: &[RelatedRef]) -> Result<()> {
        let (first, remedy) = match self.action {
            None => (
                related_refs.first(),
                "pass --related-refs revert if those pushes were atomic, or else --related-refs keep",
            ),
            Some(RelatedRefsAction::Revert) if !self.keeps_unrevertible_refs => (
                related_refs.iter().find(|related| !related.is_revertible),
                "a source cannot revert it; pass --keep-unrevertible-refs to keep the values of those refs, which \
                 can leave a part of an atomic push",
            ),
            Some(_) => return Ok(()),
        };
        let Some(RelatedRef { name, .. }) = first else { return Ok(()) };
        Err(Error::InvalidRequest(format!(
            "a push with an unreadable value also wrote {name} or may have, and the command without \
             --accept-data-loss lists all such refs; {remedy}"
        )))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListOccupancies {
    /// That of the recovery which may name the receiver as a source. The receiver records it before it answers.
    pub generation: Option<u64>,
}

impl Rpc for ListOccupancies {
    const PATH: &'static str = "/list-occupancies";
    const TIMEOUT: Duration = Duration::from_secs(5);
    type Service = MembershipDriver;
    type Response = Inventory;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Inventory> {
        if let Some(generation) = self.generation {
            driver.update_state(move |state| state.reported_generations.insert(generation)).await;
        }
        Ok(driver.build_inventory())
    }
}

impl MembershipDriver {
    pub(crate) fn build_inventory(&self) -> Inventory {
        let state = &self.context.membership.view.load().state;
        Inventory::new(state, self.build_registration(state))
    }

    /// Fails if a removed node that is not in `lost_node_names` has offered a later map than `map`. It may have been added
    /// again, and then has updates that no source has. No token key of this node has signed that offer.
    fn check_removed_nodes(&self, map: &ClusterMap, lost_node_names: &[String]) -> Result<()> {
        for (node, version) in &*self.refused_offers.lock() {
            let is_lost = lost_node_names.iter().any(|name| NodeId::from_name(name) == *node);
            if *version > map.version && map.removed_nodes.contains(node) && !is_lost {
                return Err(Error::InvalidRequest(format!(
                    "the removed node with id {node} offers a later map; if it was added \
                     again, install the current token key file on all nodes; otherwise name it as lost"
                )));
            }
        }
        Ok(())
    }

    async fn plan_recovery(
        self: &Arc<Self>,
        lost_node_names: &[String],
        generation: Option<u64>,
    ) -> Result<(Arc<ClusterMap>, RecoveryPlan)> {
        let (context, map) = (&self.context, self.context.require_map()?);
        self.check_removed_nodes(&map, lost_node_names)?;
        let is_listed = |name: &&String| !map.removed_nodes.contains(&NodeId::from_name(name));
        let lost_nodes = lost_node_names
            .iter()
            .filter(is_listed)
            .map(|name| find_node(&map, name))
            .collect::<Result<_>>()?;
        let view = context.membership.view.load_full();
        let nodes = map.nodes.iter().map(|node| node.id).filter(|node| view.is_reachable(&**context, *node));
        let build_request = || ListOccupancies { generation };
        let requests =
            nodes.map(async |node| Some((node, self.call_node(node, build_request()).await.ok()?)));
        let inventories = join_all(requests).await.into_iter().flatten().collect();
        let plan = ClusterInventory { map: map.clone(), inventories, lost_nodes }.plan_recovery()?;
        Ok((map, plan))
    }

    /// Describes the groups with fewer than three intact replicas, and restarts them if `accepts_data_loss`.
    /// `lost_node_names` are unreachable nodes whose data is discarded. This needs no majority of voters.
    /// With `skips_verification`, the sources verify only the repositories in which one of them knows of damage.
    pub async fn recover_groups(
        self: &Arc<Self>,
        credential: Credential,
        lost_node_names: &[String],
        accepts_data_loss: bool,
        skips_verification: bool,
        choice: RelatedRefsChoice,
    ) -> Result<RecoveryReport> {
        let (context, mut generation) = (&self.context, self.context.environment.generate_random());
        if !skips_verification && context.has_version(ClusterVersion::V8) {
            // A source may restart during the verification, so the recovery itself has a later plan.
            let (_, plan) = self.plan_recovery(lost_node_names, None).await?;
            self.verify_recovery_sources(&plan).await.map_err(|error| {
                Error::NoQuorum(format!(
                    "cannot verify the objects of a source, which --skip-verification omits: {error}"
                ))
            })?;
        }
        let (mut map, mut plan) =
            self.plan_recovery(lost_node_names, accepts_data_loss.then_some(generation)).await?;
        let damage = (self.check_recovery_sources(&plan, accepts_data_loss, choice).await)
            .map_err(|error| Error::NoQuorum(format!("cannot verify the objects of a source: {error}")))?;
        if damage.is_some() {
            // The check can take long enough for a source to restart. An image from before its changes must not pass as
            // a source, so the nodes record another generation.
            generation = context.environment.generate_random();
            (map, plan) =
                self.plan_recovery(lost_node_names, accepts_data_loss.then_some(generation)).await?;
        }
        let (groups, (DamageReport { unreadable_refs, related_refs }, reverted_groups)) =
            (plan.describe_groups(), damage.unwrap_or_default());
        if accepts_data_loss {
            choice.check_related_refs(&related_refs)?;
        }
        let report = RecoveryReport {
            map_version: None,
            groups,
            unreadable_refs,
            related_refs,
            may_lose_revocations: plan.may_lose_revocations(),
            ends_issued_tokens: plan.ends_issued_tokens(),
        };
        if !accepts_data_loss || report.groups.is_empty() {
            return Ok(report);
        }
        let Some(plan) = plan.omit_running_recoveries(&reverted_groups) else {
            return Ok(RecoveryReport { map_version: Some(map.version), ..report });
        };
        let map_version = if plan.bypasses_register() {
            let map = Arc::new(plan.edit_map(&map, generation)?);
            // The list of a returning disk must not replace one with later revocations.
            let mut revocations = context.membership.view.load().state.revocations.clone();
            Arc::make_mut(&mut revocations).version = map.version.max(revocations.version + 1);
            let revocations = (!context.membership.revocations.has_batch()).then_some(revocations);
            self.broadcast_update(Some(map.clone()), revocations).await?;
            map.version
        } else {
            self.update_map(credential, |map| Ok(Some(plan.edit_map(map, generation)?))).await?
        };
        tracing::warn!(
            group_count = report.groups.len(),
            map_version,
            "recovering groups; acknowledged updates may be lost"
        );
        Ok(RecoveryReport { map_version: Some(map_version), ..report })
    }
}
