//! Checks for revocations where no read of the request does.

use refquorum_replication::ReadError;
use refquorum_types::{RepositoryId, RepositoryName};

use super::{Repositories, Repository};
use crate::{Error, Result};

impl Repositories {
    /// Fails if a revocation of the token was acknowledged before the call. It needs a majority of the group of
    /// `name`, or without a name, of the system group.
    pub async fn check_token(&self, name: Option<&RepositoryName>, token_id: u128) -> Result<()> {
        let repository = name.map_or(Ok(RepositoryId::SYSTEM), |name| self.get_catalog_id(name))?;
        self.replicas.check_token(repository, token_id).await
    }
}

impl Repository {
    /// Makes updates and long polls fail once a revocation of the token is acknowledged.
    pub fn set_token_id(&mut self, token_id: u128) {
        self.token_id = Some(token_id);
    }

    /// Returns once this node's revocation list is current, and fails if it has the token.
    pub async fn check_token(&self) -> Result<()> {
        let Repositories { context, replicas, .. } = &*self.repositories;
        match replicas.confirm_revocations(&self.handle).await {
            Ok(()) if self.token_id.is_some_and(|id| context.is_token_revoked(id)) => {
                Err(Error::RevokedToken)
            }
            Ok(()) => Ok(()),
            Err(ReadError::NotVoter) => Err(Error::Moved),
            Err(error) => Err(context.build_no_quorum_error(error)),
        }
    }
}
