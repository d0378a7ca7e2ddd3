//! Ends a token's access at its expiry, its revocation or the removal of its key, also for a request that began
//! earlier.

use std::sync::Arc;

use refquorum_cluster::{Error as ClusterError, TokenCheck};
use refquorum_config::SIGNATURE_HEADER;
use refquorum_types::RepositoryName;

use crate::call::{Call, parse_repository_name};
use crate::error::{Error, Result};
use crate::node::Server;
use crate::route::AdminRoute;
use crate::token::Claims;

/// Checks the token against this node's keys, cluster time and revocation list. After a read, that list is current.
/// Only the node that the client called checks the expiry, so that it can proxy an upload that began in time.
pub(crate) fn check_token(server: &Server, claims: &Claims, checks_expiry: bool) -> Result<()> {
    server.tokens.check_verifying_key(claims)?;
    let context = &server.cluster.context;
    let time_range = checks_expiry.then(|| context.get_token_time_range());
    if let Some(time_range) = &time_range {
        claims.check_expiry(*time_range.start())?;
    }
    if context.is_token_revoked(claims.get_id(), claims.get_expiry_time()) {
        return Err(ClusterError::RevokedToken.into());
    }
    if time_range.is_some_and(|time_range| claims.check_expiry(*time_range.end()).is_err()) {
        return Err(build_unconfirmed_expiry_error());
    }
    Ok(())
}

/// Like [`check_token`], but first measures the clocks if the token may have expired during a suspension of this node.
pub(crate) async fn check_arriving_token(
    server: &Server,
    claims: &Claims,
    checks_expiry: bool,
) -> Result<()> {
    let context = &server.cluster.context;
    let is_unconfirmed = checks_expiry
        && context.may_have_skipped_time(claims.get_exact_expiry_time())
        && Box::pin(context.require_new_measurement()).await.is_err();
    check_token(server, claims, checks_expiry)?;
    if is_unconfirmed { Err(build_unconfirmed_expiry_error()) } else { Ok(()) }
}

fn build_unconfirmed_expiry_error() -> Error {
    let cause =
        "the token has expired by the clock of this node or of two peers, but too few clocks confirm that";
    ClusterError::NoQuorum(cause.into()).into()
}

impl Call<'_> {
    /// See [`check_token`].
    pub fn check_token(&self) -> Result<()> {
        check_token(self.server, self.claims, self.checks_expiry)
    }

    /// See [`check_arriving_token`]. Follows a wait that a suspension may have interrupted.
    pub async fn check_arriving_token(&self) -> Result<()> {
        check_arriving_token(self.server, self.claims, self.checks_expiry).await
    }

    /// Returns [`Self::check_token`] for the cluster to call after each wait of a write.
    pub fn build_token_check(&self) -> TokenCheck {
        let (server, claims, checks_expiry) = (self.server.clone(), self.claims.clone(), self.checks_expiry);
        Arc::new(move || {
            check_token(&server, &claims, checks_expiry).map_err(|error| match error {
                Error::Cluster(error @ ClusterError::NoQuorum(_)) => error,
                error => ClusterError::InvalidToken(error.to_string()),
            })
        })
    }

    /// Without a majority, this node may lack the revocation of the token. A destructive request that needs none
    /// must therefore be signed with a token key, which no token reveals.
    pub fn check_signature(&self) -> Result<()> {
        let signature = self.head.headers.get(SIGNATURE_HEADER).and_then(|value| value.to_str().ok());
        let result = match signature {
            Some(signature) => self.server.tokens.verify_request(signature, self.head.uri.path(), &self.body),
            None => Err("this request must be signed with a token key: pass --token-key-file".into()),
        };
        result.map_err(|reason| Error::from_forbidden(format_args!("header {SIGNATURE_HEADER}: {reason}")))
    }

    /// Asks a majority that `route` needs anyway whether the token is revoked.
    pub async fn confirm_admin_token(&self, route: AdminRoute<'_>) -> Result<()> {
        let name = match route {
            // These open the repository, which reads it.
            AdminRoute::IssueToken | AdminRoute::ListUnclonableRefs(_) | AdminRoute::CollectGarbage(_) => {
                return Ok(());
            }
            // These must work without a majority. See `check_signature`.
            AdminRoute::DescribeCluster | AdminRoute::DeclareNodeLost(_) | AdminRoute::RecoverGroups => {
                return Ok(());
            }
            // The check depends on the `id` in the body.
            AdminRoute::ResolveDivergence => return Ok(()),
            AdminRoute::CreateRepository(name)
            | AdminRoute::UpdateRepository(name)
            | AdminRoute::DeleteRepository(name)
            | AdminRoute::UndeleteRepository(name)
            | AdminRoute::RenameRepository(name) => parse_repository_name(name).ok(),
            AdminRoute::ListAllRepositories
            | AdminRoute::ListRepositories { .. }
            | AdminRoute::RevokeToken
            | AdminRoute::ListRevocations
            | AdminRoute::UpgradeCluster
            | AdminRoute::DrainNode(_)
            | AdminRoute::ReplaceNode(_)
            | AdminRoute::ActivateNode(_)
            | AdminRoute::RemoveNode(_)
            | AdminRoute::CreateDedication(_)
            | AdminRoute::ListDivergences
            | AdminRoute::DeleteGroupDedication(_)
            | AdminRoute::DeleteDedication(_) => None,
        };
        match self.confirm_token(name.as_ref()).await {
            // The listing must show a divergence of the system registers, which then have no majority.
            Err(Error::Cluster(error)) if route == AdminRoute::ListDivergences && error.is_divergence() => {
                Ok(())
            }
            result => result,
        }
    }

    /// Asks a majority of the group of `name`, or without a name, of the system group, whether the token is revoked.
    pub async fn confirm_token(&self, name: Option<&RepositoryName>) -> Result<()> {
        let (id, expires_at) = (self.claims.get_id(), self.claims.get_expiry_time());
        self.server.cluster.repositories.check_token(name, id, expires_at).await?;
        self.check_token()
    }
}
