//! Raises the version horizon, and drops refs from it once three replicas have deleted their entries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use refquorum_replication::Value;
use refquorum_types::{NodeId, QUORUM_SIZE, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_for_update, encode_value};
use crate::rpc::{Rpc, RpcResult};
use crate::tables::registers::version_horizon::{
    MAX_HORIZON_SIZE, RefHorizon, VERSION_HORIZON_NAME, VersionHorizon, estimate_ref_size,
};
use crate::{ConfirmedRepository, Repositories, Result};

/// Makes a voter durably delete the entries that a committed horizon truncates.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DeleteTruncatedEntries(RepositoryId, VersionHorizon);

impl Rpc for DeleteTruncatedEntries {
    const PATH: &'static str = "/delete-purged-entries";
    const TIMEOUT: Duration = Duration::from_hours(1);
    type Service = Repositories;
    type Response = ();

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<()> {
        let Self(repository, horizon) = self;
        repositories
            .replicas
            .read_as_voter(&repository, move |replica| horizon.delete_truncated_entries(replica))
            .await
    }
}

impl ConfirmedRepository {
    /// Commits the horizons of `refs`, whose size is at most [`MAX_HORIZON_SIZE`].
    pub(super) async fn raise_version_horizon(&self, refs: &BTreeMap<RefName, RefHorizon>) -> Result<()> {
        let (repositories, repository) = (&self.repositories, &self.handle.id);
        let build_value = |old: Option<Value>| async move {
            let old_data = old.as_ref().and_then(Value::get_data);
            let old_horizon: VersionHorizon =
                old_data.map(|data| decode_for_update(data)).transpose()?.unwrap_or_default();
            let mut merged_refs = old_horizon.refs.clone();
            for (name, horizon) in refs {
                merged_refs.insert(name.clone(), old_horizon.get_ref_horizon(name).max(*horizon));
            }
            if merged_refs.keys().map(estimate_ref_size).sum::<usize>() > MAX_HORIZON_SIZE {
                let request = DeleteTruncatedEntries(repository.clone(), old_horizon);
                let count = repositories.call_all_voters(repository.group, request).count().await;
                if count < QUORUM_SIZE {
                    let cause =
                        format!("{count} of the required {QUORUM_SIZE} replicas deleted purged entries");
                    return Err(repositories.context.build_no_quorum_error(cause));
                }
                merged_refs.clone_from(refs);
            }
            let truncation_id = Some(repositories.context.environment.generate_random());
            Ok(Some(encode_value(&VersionHorizon { truncation_id, refs: merged_refs }).into()))
        };
        self.update_horizon_register(VERSION_HORIZON_NAME, build_value).await
    }
}
