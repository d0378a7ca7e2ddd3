//! A node of release 0.6.0 asks its peers whether the retention of a deleted repository has ended.

use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{NodeId, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::Repositories;
use crate::rpc::{Rpc, RpcResult};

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
        // Without an age, only a retention of 0 has provably elapsed.
        Ok(repositories.context.config.retention.is_zero())
    }
}
