//! Checks a token where no read of the request does, and again after the waits of a write.

use std::sync::Arc;

use refquorum_replication::{Authorization, ReadError};
use refquorum_types::{RepositoryId, RepositoryName};

use super::{Repositories, Repository};
use crate::{Error, Result};

/// Fails if the token of a request is invalid by this node's keys, clock and revocation list.
pub type TokenCheck = Arc<dyn Fn() -> Result<()> + Send + Sync>;

impl Repositories {
    /// Fails if a revocation of the token was acknowledged before the call. It needs a majority of the group of
    /// `name`, or without a name, of the system group.
    pub async fn check_token(
        &self,
        name: Option<&RepositoryName>,
        token_id: u128,
        expires_at: u64,
    ) -> Result<()> {
        let repository = name.map_or(Ok(RepositoryId::SYSTEM), |name| self.get_catalog_id(name))?;
        self.replicas.check_token(repository, token_id, expires_at).await
    }
}

impl Repository {
    /// Makes updates fail if `check` does before they are proposed.
    pub fn set_token_check(&mut self, check: TokenCheck) {
        self.token_check = Some(check);
    }

    /// Returns once this node's revocation list is current, and fails if the token is invalid.
    pub(super) async fn check_token(&self) -> Result<()> {
        match self.repositories.replicas.confirm_revocations(&self.handle).await {
            Ok(()) => self.token_check.as_ref().map_or(Ok(()), |check| check()),
            Err(ReadError::NotVoter) => Err(Error::Moved),
            Err(error) => Err(self.repositories.context.build_no_quorum_error(error)),
        }
    }

    /// Repeats the check after the replica's own waits for a lock and a ballot.
    pub(super) fn build_authorization(&self) -> Option<Authorization> {
        let check = self.token_check.clone()?;
        Some(self.repositories.replicas.build_authorization(&self.handle, move || check().is_ok()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use refquorum_replication::{Command, UpdateOutcome, UpdateRequest, Value};
    use refquorum_types::{ObjectFormat, RefName};

    use super::*;
    use crate::test_node::TestNode;
    use crate::{NodeCommand, RepositorySettings, WriterToken};

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn proposes_nothing_without_the_authorization() {
        let nodes = TestNode::start_cluster().await;
        let (repositories, name) =
            (&nodes[0].cluster.repositories, RepositoryName::parse_str("a/b").unwrap());
        let default_branch = RefName::from_trusted("refs/heads/main");
        let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
        repositories.create_repository(&name, settings).await.unwrap();
        let mut repository = repositories.open_repository(&name, 0).await.unwrap();
        let checks: [(TokenCheck, _); 2] = [
            (Arc::new(|| Err(Error::RevokedToken)), UpdateOutcome::Superseded),
            (Arc::new(|| Ok(())), UpdateOutcome::Committed),
        ];
        for (check, expected) in checks {
            repository.set_token_check(check);
            let (name, new) = (RefName::from_trusted("refs/.test"), Some(Value::Data("value".into())));
            let commands = vec![Command { name, expected: None, new }];
            let request = UpdateRequest {
                commands,
                authorization: repository.build_authorization(),
                ..UpdateRequest::default()
            };
            assert_eq!(repositories.replicas.update_registers(&repository.handle, request).await, expected);
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn proposes_no_later_step_of_a_request_after_the_revocation() {
        let nodes = TestNode::start_cluster().await;
        let (cluster, token) = (&nodes[0].cluster, WriterToken { id: 1, expires_at: u64::MAX });
        let (repositories, name) = (&cluster.repositories, RepositoryName::parse_str("a/b").unwrap());
        let default_branch = RefName::from_trusted("refs/heads/main");
        let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
        let run_steps = async {
            repositories.create_repository(&name, settings).await.unwrap();
            let mut repository = repositories.open_repository(&name, 0).await.unwrap();
            nodes[1].cluster.membership.revoke_token(token.id, token.expires_at).await.unwrap();
            repository.set_token_check(Arc::new(|| Err(Error::RevokedToken)));
            [
                repository.collect_garbage(Some(Duration::ZERO)).await.map(drop),
                repositories.delete_repository(&name).await,
                cluster.membership.change_node("e", NodeCommand::Replace).await.map(drop),
            ]
        };
        let results = token.authorize_writes(run_steps).await;
        assert!(
            results.iter().all(|result| matches!(result, Err(Error::RevokedToken))),
            "results={results:?}"
        );
        repositories.find_repository(&name).await.unwrap();
    }
}
