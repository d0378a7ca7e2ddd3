//! Refuses purges and undeletions until the names are repaired after a recovery. Until then, a name may lead to only
//! some of its deleted repositories.

use std::sync::Arc;
use std::time::Duration;

use refquorum_types::{Epoch, NodeId};
use serde::{Deserialize, Serialize};

use super::name_repair::list_unchecked_groups;
use crate::encoding::encode_value;
use crate::repository::group_query::GroupResponse;
use crate::rpc::{Rpc, RpcResult};
use crate::{Error, Repositories, Result};

/// The key, in the node's metadata, of the latest recovery epoch under which a majority of every group was checked.
const CONFIRMED_EPOCH_KEY: &[u8] = b"confirmed_repository_check";

/// Asks for the groups whose names the receiver has checked under `recovery_epoch`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListCheckedGroups {
    recovery_epoch: Epoch,
}

impl Rpc for ListCheckedGroups {
    const PATH: &'static str = "/checked-groups";
    const TIMEOUT: Duration = Duration::from_secs(1);
    type Service = Repositories;
    type Response = GroupResponse<()>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (context, mut groups) = (&repositories.context, Vec::new());
        let view = context.membership.get_view();
        if view.recovery_epoch == Some(self.recovery_epoch) {
            let unchecked_groups = list_unchecked_groups(&context.storage, &view)?;
            groups = context.membership.list_voting_groups();
            groups.retain(|(group, _)| {
                view.voting_groups.contains_group(*group) && unchecked_groups.binary_search(group).is_err()
            });
        }
        Ok((groups, ()))
    }
}

fn build_unchecked_error() -> Error {
    Error::Overloaded("the check of the repository names after a recovery is not complete".into())
}

impl Repositories {
    pub(super) fn has_confirmed_name_check(&self, recovery_epoch: Epoch) -> Result<bool> {
        Ok(self.context.storage.get_metadata(CONFIRMED_EPOCH_KEY)? == Some(encode_value(&recovery_epoch)))
    }

    /// Returns the latest recovery epoch, or fails unless a majority of every group has checked its names under it.
    pub(super) async fn confirm_name_check(self: &Arc<Self>) -> Result<Option<Epoch>> {
        let Some(recovery_epoch) = self.context.membership.get_recovery_epoch() else { return Ok(None) };
        if !self.has_confirmed_name_check(recovery_epoch)? {
            let request = ListCheckedGroups { recovery_epoch };
            self.query_all_groups(request).await.map_err(|_| build_unchecked_error())?;
            self.context.storage.put_metadata(CONFIRMED_EPOCH_KEY, Some(&encode_value(&recovery_epoch)));
        }
        Ok(Some(recovery_epoch))
    }

    /// Runs `read_catalog`, and fails unless each name led to all of its deleted repositories meanwhile.
    pub(super) async fn read_checked_names<T>(
        self: &Arc<Self>,
        read_catalog: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let recovery_epoch = self.confirm_name_check().await?;
        let value = read_catalog.await?;
        let is_current = self.context.membership.get_recovery_epoch() == recovery_epoch;
        is_current.then_some(value).ok_or_else(build_unchecked_error)
    }
}
