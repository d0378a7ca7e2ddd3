//! Reports the state of each replica of a repository.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_placement::Node;
use refquorum_types::{NodeId, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Repositories;
use crate::Repository;
use crate::rpc::{Rpc, RpcResult, Service};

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
        let is_voting = repositories.context.membership.get_voting_seats(&self.0).is_some()
            && !repositories.context.incomplete_replicas.contains_replica(&self.0);
        Ok((
            if is_voting { ReplicaState::Voting } else { ReplicaState::Joining },
            repositories.replicas.get_local_digest(&self.0)?,
        ))
    }
}

impl Repository {
    fn list_replica_nodes(&self) -> Vec<Node> {
        let Some(map) = self.repositories.context.membership.get_map() else { return Vec::new() };
        let seats = map.get_group(self.handle.id.group).into_iter().flat_map(|group| group.seats);
        let mut nodes: Vec<Node> = seats.filter_map(|seat| map.get_node(seat.node).cloned()).collect();
        nodes.sort_by(|left, right| left.name.cmp(&right.name));
        nodes
    }

    /// Returns the sorted names of the nodes that hold the repository.
    pub fn list_replica_names(&self) -> Vec<String> {
        self.list_replica_nodes().into_iter().map(|node| node.name).collect()
    }

    /// Asks each replica for its own state. This needs no majority.
    pub async fn describe_replicas(&self) -> Vec<ReplicaDescription> {
        let describe_replica = |node: Node| async move {
            let response = match self.repositories.context.is_node_responsive(node.id) {
                true => {
                    self.repositories.call_node(node.id, InspectReplica(self.handle.id.clone())).await.ok()
                }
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
        join_all(self.list_replica_nodes().into_iter().map(describe_replica)).await
    }
}
