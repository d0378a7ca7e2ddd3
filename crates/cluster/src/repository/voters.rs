//! Sends one request to the voters of a group.

use std::sync::Arc;

use futures_util::{Stream, StreamExt};
use refquorum_types::{GroupId, NodeId};

use crate::Repositories;
use crate::replica_host::majority_read::call_nodes;
use crate::rpc::Rpc;

impl Repositories {
    /// Like [`call_nodes`], for the other voters of `group`.
    pub(crate) fn call_voters<R: Rpc<Service = Self> + Clone + Sync>(
        self: &Arc<Self>,
        group: GroupId,
        request: R,
    ) -> impl Stream<Item = (NodeId, R::Response)> {
        call_nodes(self, self.context.list_responsive_replicas(group).into_iter().collect(), request)
    }

    /// Like [`Self::call_voters`], but includes this node if it is a voter.
    pub(crate) fn call_all_voters<R: Rpc<Service = Self> + Clone + Sync>(
        self: &Arc<Self>,
        group: GroupId,
        request: R,
    ) -> impl Stream<Item = R::Response> {
        call_nodes(self, self.context.list_coordinators(group).collect(), request)
            .map(|(_, response)| response)
    }
}
