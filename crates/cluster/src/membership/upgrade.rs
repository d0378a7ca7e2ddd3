//! Raises the cluster version in two writes of the map: prepared, and after the confirmations active.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_membership::{PeerObserver, SYSTEM_GROUP, UpgradeBlocker, View};
use refquorum_placement::ClusterMap;
use refquorum_types::{ClusterVersion, NodeId, QUORUM_SIZE};
use tokio::time::Instant;

use super::MembershipDriver;
use crate::environment::BlockingPool;
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::{Credential, Error, Result};

const TARGET_VERSION: ClusterVersion = ClusterVersion::NEWEST;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The wait for the first report of a node that has just started, or has just adopted a map.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(15);
pub(super) const UPGRADE_JOB: JobSpec =
    JobSpec::new("upgrade").with_retry(RETRY_INTERVAL, "cannot activate the prepared cluster version yet");

/// Repeats `check` until it succeeds, or returns its error after `timeout`.
async fn poll_check(timeout: Duration, check: impl Fn() -> Result<()>) -> Result<()> {
    let deadline = Instant::now() + timeout;
    loop {
        match check() {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            result => return result,
        }
    }
}

impl MembershipDriver {
    /// Returns the newest version once every responsive node has it active. After an unknown outcome, the voters of the
    /// system group complete the upgrade.
    pub async fn upgrade_cluster(self: &Arc<Self>, credential: Credential) -> Result<ClusterVersion> {
        if self.context.require_map()?.prepared_version < TARGET_VERSION {
            poll_check(REPORT_TIMEOUT, || self.check_support(&*self.context.require_map()?)).await?;
            self.prepare_version(credential).await?;
        }
        poll_check(ACTIVATION_TIMEOUT, || self.check_completion()).await?;
        Ok(TARGET_VERSION)
    }

    /// Activates the prepared version, which an earlier release may have chosen, while this node votes in the system group.
    pub(super) async fn advance_upgrade(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let membership = &self.context.membership;
        let mut view_changes = membership.view_changes.subscribe();
        let is_responsible = |_: &()| {
            let versions = membership.get_versions();
            versions.active < versions.prepared && membership.get_voting_group(SYSTEM_GROUP).is_some()
        };
        view_changes.wait_for(is_responsible).await.ok();
        self.activate_version().await?;
        Ok(NextStep::After(POLL_INTERVAL))
    }

    async fn prepare_version(self: &Arc<Self>, credential: Credential) -> Result<()> {
        let edit = |map: &ClusterMap| match map.prepared_version < TARGET_VERSION {
            true => self.check_support(map).map(|()| Some(map.prepare_version(TARGET_VERSION))),
            false => Ok(None),
        };
        self.update_map(credential, edit).await.map(drop)
    }

    /// The confirmations count only for the map of the same view, because its dead nodes are those that the voters fence.
    async fn activate_version(self: &Arc<Self>) -> Result<()> {
        let view = self.context.membership.get_view();
        if self.find_missing_confirmations(&view).is_none() {
            let is_confirmed = |map: &ClusterMap| {
                map.version == view.state.get_map_version() && map.cluster_version < map.prepared_version
            };
            self.update_map(Credential::for_node(), |map| {
                Ok(is_confirmed(map).then(|| map.activate_version(map.prepared_version)))
            })
            .await?;
        }
        Ok(())
    }

    /// A confirmation is durable, so it also counts after its node has become unreachable.
    fn find_missing_confirmations(&self, view: &View) -> Option<UpgradeBlocker> {
        let (peers, map) = (&self.context.membership.peers, view.state.map.as_ref()?);
        view.find_upgrade_blocker(&*self.context, map, |node| {
            peers.test_report(node, |report| report.versions.prepared >= map.prepared_version)
        })
    }

    fn check_support(&self, map: &ClusterMap) -> Result<()> {
        let context = &*self.context;
        let has_support = |node| context.test_peer(node, |report| report.supported_version >= TARGET_VERSION);
        let describe_node = |node| match context.is_node_responsive(node) {
            true => format!("{} runs an older release", map.get_node_name(node)),
            false => format!("{} is unreachable", map.get_node_name(node)),
        };
        match context.membership.get_view().find_upgrade_blocker(context, map, has_support) {
            None => Ok(()),
            Some(UpgradeBlocker::Nodes(nodes)) => Err(Error::InvalidRequest(format!(
                "cluster_version={TARGET_VERSION} needs the support of every node that is not dead: {}",
                Vec::from_iter(nodes.into_iter().map(describe_node)).join(", ")
            ))),
            Some(UpgradeBlocker::Group(group)) => Err(context.build_no_quorum_error(format_args!(
                "group {} has fewer than {QUORUM_SIZE} voters that support cluster_version={TARGET_VERSION}",
                group.0
            ))),
        }
    }

    fn check_completion(&self) -> Result<()> {
        let (context, map) = (&self.context, self.context.require_map()?);
        let format_names =
            |nodes: &[NodeId]| Vec::from_iter(nodes.iter().map(|node| map.get_node_name(*node))).join(", ");
        let detail = if map.cluster_version >= TARGET_VERSION {
            let mut nodes: Vec<_> = map.nodes.iter().map(|node| node.id).collect();
            nodes.retain(|node| context.test_peer(*node, |report| report.versions.active < TARGET_VERSION));
            if nodes.is_empty() {
                return Ok(());
            }
            format!("active, but not yet adopted by {}", format_names(&nodes))
        } else {
            let condition = match self.find_missing_confirmations(&context.membership.get_view()) {
                Some(UpgradeBlocker::Nodes(nodes)) => {
                    format!("these nodes run this release or are dead: {}", format_names(&nodes))
                }
                Some(UpgradeBlocker::Group(group)) => format!("group {} has a majority", group.0),
                None => "group 0 has committed the next map".into(),
            };
            format!("prepared, and becomes active once {condition}")
        };
        Err(Error::OutcomeUnknown(format!("cluster_version={TARGET_VERSION} is {detail}")))
    }

    /// Returns the highest version that this node and the reports of the founders in `map` support.
    pub(super) fn find_common_version(&self, map: &ClusterMap) -> ClusterVersion {
        let (peers, own_version) =
            (&self.context.membership.peers, self.context.environment.get_founding_version());
        map.nodes.iter().filter_map(|node| peers.get_supported_version(node.id)).fold(own_version, Ord::min)
    }

    /// Must precede the adoption of `version` as prepared.
    pub(super) async fn raise_format(&self, version: ClusterVersion) -> io::Result<()> {
        if self.context.has_prepared_version(version) {
            return Ok(());
        }
        let storage = self.context.storage.clone();
        self.context.run_in_pool(BlockingPool::NormalPriority, move || storage.raise_format(version)).await
    }
}
