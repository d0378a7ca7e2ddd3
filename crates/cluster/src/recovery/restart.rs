//! Exchanges the messages with which the members of the system group agree on a map while that group has no majority.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use refquorum_membership::{RestartPlan, RestartPromise, SYSTEM_GROUP};
use refquorum_placement::ClusterMap;
use refquorum_replication::{Ballot, SeatCopy, Value};
use refquorum_types::{NodeId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::command::ListOccupancies;
use crate::cluster_view::MAP_REGISTER;
use crate::encoding::{decode_for_update, decode_value, encode_value};
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::membership::MembershipDriver;
use crate::rpc::{Rpc, RpcResult, Service};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
pub(super) const SYSTEM_GROUP_RESTART_JOB: JobSpec = JobSpec::new("system_group_restart")
    .with_start_delay(POLL_INTERVAL)
    .with_retry(POLL_INTERVAL, "cannot restart group 0 yet")
    .allow_transient_failures();

#[derive(Serialize, Deserialize)]
pub(crate) struct PromiseRestart {
    cluster_id: u64,
    base_version: u64,
    version: u64,
}

fn decode_map(name: &RefName, value: &Option<Value>) -> Option<io::Result<Arc<ClusterMap>>> {
    let bytes = value.as_ref().filter(|_| name.as_str() == MAP_REGISTER)?.get_data()?;
    Some(decode_value(bytes))
}

impl Rpc for PromiseRestart {
    const PATH: &'static str = "/promise-restart";
    type Service = MembershipDriver;
    type Response = RestartPromise<Ballot>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let Self { cluster_id, base_version, version } = self;
        let accepted_map = driver
            .update_state(move |state| state.promise_restart(cluster_id, base_version, version))
            .await?;
        let (inventory, mut copy) = (driver.build_inventory(), SeatCopy::default());
        if driver.context.membership.view.load().state.get_mergeable_occupancy(SYSTEM_GROUP).is_some() {
            let reader = driver.clone();
            copy = driver.context.run_blocking(move || reader.read_seat_copy(&RepositoryId::SYSTEM)).await?;
        }
        let committed_map =
            copy.registers.iter().find_map(|(name, register)| decode_map(name, &register.value));
        let voted_maps = copy.votes.iter().filter_map(|vote| {
            let map =
                vote.transaction.writes.iter().find_map(|write| decode_map(&write.name, &write.value))?;
            Some(map.map(|map| (vote.ballot, map)))
        });
        let voted_maps = voted_maps.collect::<io::Result<_>>()?;
        Ok(RestartPromise { inventory, accepted_map, committed_map: committed_map.transpose()?, voted_maps })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AcceptRestart(Arc<ClusterMap>);

impl Rpc for AcceptRestart {
    const PATH: &'static str = "/accept-restart";
    type Service = MembershipDriver;
    type Response = ();

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<()> {
        Ok(driver.update_state(move |state| state.accept_restart(self.0)).await?)
    }
}

impl MembershipDriver {
    pub(super) async fn run_planned_restart(self: &Arc<Self>, _: &mut Job) -> JobResult {
        let plan = self.context.membership.view.load().plan_restart(&*self.context);
        if let Some(plan) = plan {
            self.restart_system_group(&plan).await?;
        }
        Ok(NextStep::After(POLL_INTERVAL))
    }

    async fn restart_system_group(self: &Arc<Self>, plan: &RestartPlan) -> RpcResult<()> {
        let (cluster_id, base_version) = (plan.base.cluster_id, plan.base.version);
        let version =
            plan.select_version(&self.call_members(plan, || ListOccupancies { generation: None }).await?)?;
        let promises =
            self.call_members(plan, || PromiseRestart { cluster_id, base_version, version }).await?;
        let map = Arc::new(plan.build_map(version, &promises)?);
        decode_for_update::<ClusterMap>(&encode_value(&map))?;
        self.call_members(plan, || AcceptRestart(map.clone())).await?;
        tracing::info!(version, "the members of group 0 have agreed on a cluster map");
        Ok(self.broadcast_update(Some(map), None).await?)
    }

    async fn call_members<R: Rpc<Service = Self> + Sync>(
        self: &Arc<Self>,
        plan: &RestartPlan,
        build_request: impl Fn() -> R,
    ) -> RpcResult<Vec<R::Response>> {
        Ok(try_join_all(plan.members.iter().map(|node| self.call_node(*node, build_request()))).await?)
    }
}
