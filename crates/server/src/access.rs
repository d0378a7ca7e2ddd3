//! Ends a token's access at its expiry or revocation, also for a request that began earlier.

use refquorum_cluster::Error as ClusterError;

use crate::call::{Call, parse_repository_name};
use crate::error::Result;
use crate::node::Server;
use crate::route::AdminRoute;
use crate::token::Claims;

/// Checks the token against this node's clock and revocation list. After a read, that list is current.
/// Only the node that the client called checks the expiry, so that it can proxy an upload that began in time.
pub(crate) fn check_token(server: &Server, claims: &Claims, hop_count: u8) -> Result<()> {
    if hop_count == 0 {
        claims.check_expiry()?;
    }
    match server.cluster.context.is_token_revoked(claims.get_id()) {
        true => Err(ClusterError::RevokedToken.into()),
        false => Ok(()),
    }
}

impl Call<'_> {
    /// See [`check_token`].
    pub fn check_token(&self) -> Result<()> {
        check_token(self.server, self.claims, self.hop_count)
    }

    /// Asks a majority that `route` needs anyway whether the token is revoked.
    pub async fn confirm_admin_token(&self, route: AdminRoute<'_>) -> Result<()> {
        let name = match route {
            // This reads the repository.
            AdminRoute::IssueToken => return Ok(()),
            // These must work without a majority.
            AdminRoute::DescribeCluster | AdminRoute::DeclareNodeLost(_) | AdminRoute::RecoverGroups => {
                return Ok(());
            }
            AdminRoute::CreateRepository(name)
            | AdminRoute::UpdateRepository(name)
            | AdminRoute::DeleteRepository(name)
            | AdminRoute::UndeleteRepository(name)
            | AdminRoute::RenameRepository(name)
            | AdminRoute::ListUnclonableRefs(name)
            | AdminRoute::CollectGarbage(name) => parse_repository_name(name).ok(),
            AdminRoute::ListAllRepositories
            | AdminRoute::ListRepositories { .. }
            | AdminRoute::RevokeToken
            | AdminRoute::DrainNode(_)
            | AdminRoute::ReplaceNode(_)
            | AdminRoute::ActivateNode(_)
            | AdminRoute::RemoveNode(_)
            | AdminRoute::CreateDedication(_)
            | AdminRoute::ListDivergences
            | AdminRoute::ResolveDivergence
            | AdminRoute::DeleteGroupDedication(_)
            | AdminRoute::DeleteDedication(_) => None,
        };
        Ok(self.server.cluster.repositories.check_token(name.as_ref(), self.claims.get_id()).await?)
    }
}
