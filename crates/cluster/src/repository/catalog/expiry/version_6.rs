//! In cluster version 6, each replica measures the retention of a deleted repository by its own time of day.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use refquorum_types::{NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::Repositories;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::deletion::version_6::read_local_deletion;

/// Asks whether `retention` has elapsed since the receiver applied a deletion.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CheckExpiry {
    repository: RepositoryId,
    undelete_count: u64,
}

impl Rpc for CheckExpiry {
    const PATH: &'static str = "/check-expiry";
    const TIMEOUT: Duration = Duration::from_millis(500);
    type Service = Repositories;
    type Response = bool;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<bool> {
        let context = &repositories.context;
        Ok(read_local_deletion(&context.storage, &self.repository)?.is_some_and(|deletion| {
            context.deletes_by_date()
                && deletion.undelete_count == self.undelete_count
                && deletion.applied_at + context.config.retention <= context.get_system_time()
        }))
    }
}

impl Repositories {
    pub(super) async fn is_expired_by_dates(
        self: &Arc<Self>,
        repository: &RepositoryId,
        undelete_count: u64,
    ) -> bool {
        let request = CheckExpiry { repository: repository.clone(), undelete_count };
        let voters = self.context.list_coordinators(repository.group);
        let responses = join_all(voters.map(|node| self.call_node(node, request.clone()))).await;
        responses.iter().filter(|response| matches!(response, Ok(true))).count() >= QUORUM_SIZE
    }
}
