//! Reports the state of each replica of a repository.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_placement::Node;
use refquorum_types::{NodeId, RepositoryId, RepositoryName};
use serde::{Deserialize, Serialize};

use super::Repositories;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::{Error, Repository, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReplicaState {
    Voting,
    Joining,
    Unreachable,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaDescription {
    pub node: String,
    pub site: String,
    pub state: ReplicaState,
    /// A hash of the replica's own refs and their versions. `None` if the replica is unreachable.
    pub ref_digest: Option<u128>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct InspectReplica(RepositoryId);

impl Rpc for InspectReplica {
    const PATH: &'static str = "/inspect-replica";
    const TIMEOUT: Duration = Duration::from_secs(1);
    type Service = Repositories;
    type Response = (ReplicaState, u128);

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        // The refs in memory include commits that the log has not synced, and the replica acknowledges none.
        if repositories.context.has_reported_stall() {
            return Err("the node has a stalled disk".into());
        }
        let is_voting = repositories.context.membership.get_voting_seats(&self.0).is_some()
            && !repositories.context.incomplete_replicas.contains_replica(&self.0);
        Ok((
            if is_voting { ReplicaState::Voting } else { ReplicaState::Joining },
            repositories.replicas.get_local_digest(&self.0)?,
        ))
    }
}

impl Repository {
    /// Returns the sorted names of the nodes that hold the repository.
    pub fn list_replica_names(&self) -> Vec<String> {
        self.repositories.list_replica_nodes(&self.handle.id).into_iter().map(|node| node.name).collect()
    }

    /// Asks each replica for its own state. This needs no majority.
    pub async fn describe_replicas(&self) -> Vec<ReplicaDescription> {
        self.repositories.describe_replicas(&self.handle.id).await
    }
}

impl Repositories {
    fn list_replica_nodes(&self, repository: &RepositoryId) -> Vec<Node> {
        let Some(map) = self.context.membership.get_map() else { return Vec::new() };
        let seats = map.get_group(repository.group).into_iter().flat_map(|group| group.seats);
        let mut nodes: Vec<Node> = seats.filter_map(|seat| map.get_node(seat.node).cloned()).collect();
        nodes.sort_by(|left, right| left.name.cmp(&right.name));
        nodes
    }

    /// Like [`Repository::describe_replicas`], after opening `name` has failed with `error`. That of a renamed
    /// repository can need the majorities of two groups. Returns `error` unless one of them is missing.
    pub async fn describe_unopened_replicas(
        self: &Arc<Self>,
        name: &RepositoryName,
        error: Error,
    ) -> Result<Vec<ReplicaDescription>> {
        if !matches!(error, Error::NoQuorum(_)) || error.is_divergence() {
            return Err(error);
        }
        Ok(self.describe_replicas(&self.find_unconfirmed_repository(name).await.ok_or(error)?).await)
    }

    async fn describe_replicas(self: &Arc<Self>, repository: &RepositoryId) -> Vec<ReplicaDescription> {
        let describe_replica = |node: Node| async move {
            let response = match self.context.is_node_responsive(node.id) {
                true => self.call_node(node.id, InspectReplica(repository.clone())).await.ok(),
                false => None,
            };
            let (state, ref_digest) = response.unzip();
            ReplicaDescription {
                node: node.name,
                site: node.site,
                state: state.unwrap_or(ReplicaState::Unreachable),
                ref_digest,
            }
        };
        join_all(self.list_replica_nodes(repository).into_iter().map(describe_replica)).await
    }
}
