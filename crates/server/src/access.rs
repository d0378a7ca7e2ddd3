//! Authorizes the administrative routes, and ends a token's access at its expiry or revocation, also for a request
//! that began earlier.

use refquorum_cluster::Error as ClusterError;
use refquorum_types::RepositoryName;

use crate::call::{Call, parse_repository_name};
use crate::error::Result;
use crate::node::Server;
use crate::route::AdminRoute;
use crate::token::{ALL_OWNERS, Claims, Operation};

/// Every route that is not listed needs an admin token. A handler checks the names in its body.
pub(crate) fn authorize_admin_route(claims: &Claims, route: AdminRoute<'_>) -> Result<()> {
    let (operation, name) = match route {
        _ if claims.is_admin() => return Ok(()),
        AdminRoute::IssueToken | AdminRoute::RevokeToken => {
            return claims.check_operation(Operation::IssueTokens, None);
        }
        AdminRoute::ListRepositories { owner } => {
            return claims.check_operation(Operation::Read, Some(owner));
        }
        AdminRoute::ListAllRepositories | AdminRoute::ReadEvents => {
            return claims.check_operation(Operation::Read, Some(ALL_OWNERS));
        }
        AdminRoute::CreateRepository(name) => (Operation::Create, name),
        AdminRoute::UpdateRepository(name) => (Operation::Configure, name),
        AdminRoute::RenameRepository(name) => (Operation::Rename, name),
        AdminRoute::DeleteRepository(name) | AdminRoute::UndeleteRepository(name) => {
            (Operation::Delete, name)
        }
        _ => return claims.check_admin(),
    };
    // The handler rejects an invalid name.
    claims
        .check_operation(operation, parse_repository_name(name).ok().as_ref().map(RepositoryName::get_owner))
}

/// Checks the token against this node's clock and revocation list. After a read, that list is current.
/// Only the node that the client called checks the expiry, so that it can proxy an upload that began in time.
pub(crate) fn check_token(server: &Server, claims: &Claims, hop_count: u8) -> Result<()> {
    if hop_count == 0 {
        claims.check_expiry()?;
    }
    match server.cluster.context.is_any_token_revoked(claims.list_revocation_ids()) {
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
            AdminRoute::CreateCluster
            | AdminRoute::DescribeCluster
            | AdminRoute::DeclareNodeLost(_)
            | AdminRoute::RecoverGroups => {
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
            | AdminRoute::IssueServiceToken
            | AdminRoute::RevokeToken
            | AdminRoute::ReadEvents
            | AdminRoute::DrainNode(_)
            | AdminRoute::ReplaceNode(_)
            | AdminRoute::ActivateNode(_)
            | AdminRoute::RemoveNode(_)
            | AdminRoute::CreateDedication(_)
            | AdminRoute::ListDivergences
            | AdminRoute::ResolveDivergence
            | AdminRoute::DescribeLoad
            | AdminRoute::DescribeRoutes
            | AdminRoute::DeleteDedication(_) => None,
        };
        Ok(self.server.cluster.repositories.check_token(name.as_ref(), self.claims.get_id()).await?)
    }
}
