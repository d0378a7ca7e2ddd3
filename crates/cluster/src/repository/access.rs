//! Checks for revocations where no read of the request does.

use refquorum_replication::ReadError;
use refquorum_scheduler::{Phase, start_phase};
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
    /// Makes updates fail once a revocation of either id is acknowledged.
    pub fn set_token_ids(&mut self, token_ids: [Option<u128>; 2]) {
        self.token_ids = token_ids;
    }

    /// Returns once this node's revocation list is current, and fails if it has the token.
    pub async fn check_token(&self) -> Result<()> {
        self.confirm_revocations().await?;
        match self.repositories.context.is_any_token_revoked(self.token_ids) {
            true => Err(Error::RevokedToken),
            false => Ok(()),
        }
    }

    /// Returns once this node's revocation list is current. Readers with different tokens can share `self`, so each
    /// checks its own token afterwards.
    pub(crate) async fn confirm_revocations(&self) -> Result<()> {
        let _timer = start_phase(Phase::Barrier);
        match self.repositories.replicas.confirm_revocations(&self.handle).await {
            Ok(()) => Ok(()),
            Err(ReadError::NotVoter) => Err(Error::Moved),
            Err(error) => Err(Error::NoQuorum(error.to_string())),
        }
    }
}
