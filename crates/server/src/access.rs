//! Authorizes the administrative routes. Ends a token's access at its expiry, its revocation or the removal of its key,
//! also for a request that began earlier.

use refquorum_config::SIGNATURE_HEADER;
use refquorum_types::RepositoryName;

use crate::call::{Call, decode_component, parse_repository_name};
use crate::error::{Error, Result};
use crate::route::{AdminRoute, AdminScope, Route};
use crate::token::{ALL_OWNERS, Claims, Operation};

/// Checks the operation of `route`, and the owner in its path. The handler checks an owner in the body.
/// A route that is not listed here needs an admin token.
pub(crate) fn check_admin_route(claims: &Claims, route: Route<'_>) -> Result<()> {
    use AdminRoute::*;
    let (operation, path) = match route {
        Route::Admin(IssueToken | RevokeToken) => {
            return claims.check_operation(Operation::IssueTokens, None);
        }
        Route::Admin(ReadEvents) => return claims.check_operation(Operation::Read, None),
        Route::Admin(ListAllRepositories) => (Operation::Read, ALL_OWNERS),
        Route::Admin(ListRepositories { owner }) => (Operation::Read, owner),
        Route::Admin(CreateRepository(name)) => (Operation::Create, name),
        Route::Admin(RenameRepository(name)) => (Operation::Rename, name),
        Route::Admin(UpdateRepository(name)) => (Operation::Configure, name),
        Route::Admin(DeleteRepository(name) | UndeleteRepository(name)) => (Operation::Delete, name),
        _ => return claims.check_admin(),
    };
    claims.check_operation(operation, String::from_utf8_lossy(&decode_component(path)).split('/').next())
}

impl Call<'_> {
    /// Checks the token against this node's keys, cluster time and revocation list. After a read, that list is current.
    pub fn check_token(&self) -> Result<()> {
        Ok(self.server.cluster.context.check_credential(self.credential)?)
    }

    /// Like [`Self::check_token`], after a wait that a suspension may have interrupted.
    pub async fn check_arriving_token(&self) -> Result<()> {
        Ok(self.server.cluster.context.check_arriving_credential(self.credential).await?)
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

    /// For a read of this node's state that repairs nothing. Without a majority, a signature replaces the confirmation.
    pub async fn confirm_token_unless_signed(&self) -> Result<()> {
        let signature = self.head.headers.get(SIGNATURE_HEADER).and_then(|value| value.to_str().ok());
        let target = self.head.uri.path_and_query().map_or("", |target| target.as_str());
        match signature
            .is_some_and(|signature| self.server.tokens.verify_request(signature, target, &self.body).is_ok())
        {
            true => Ok(()),
            false => self.confirm_token(None).await,
        }
    }

    /// Asks a majority that a route with `scope` needs anyway whether the token is revoked.
    pub async fn confirm_admin_token(&self, scope: AdminScope<'_>) -> Result<()> {
        match scope {
            AdminScope::CalledNode | AdminScope::SystemRepair | AdminScope::OpenedRepository => Ok(()),
            AdminScope::System => self.confirm_token(None).await,
            AdminScope::DivergedSystem => match self.confirm_token(None).await {
                Err(Error::Cluster(error)) if error.is_divergence() => Ok(()),
                result => result,
            },
            AdminScope::Catalog(name) => {
                self.confirm_token(name.and_then(|name| parse_repository_name(name).ok()).as_ref()).await
            }
        }
    }

    /// Asks a majority of the group of `name`, or without a name, of the system group, whether the token is revoked,
    /// and confirms that it has not expired.
    pub async fn confirm_token(&self, name: Option<&RepositoryName>) -> Result<()> {
        let context = &self.server.cluster.context;
        let credential = self.credential.with_expiry_rule(context.require_fresh_clocks());
        self.server.cluster.repositories.check_revocation(credential, name).await?;
        Ok(context.confirm_credential(credential).await?)
    }
}
