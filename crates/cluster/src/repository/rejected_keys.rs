//! Makes the rejection of a keyed update of refs final for all of its attempts. Needs cluster version 8.
//!
//! A rejected attempt stores a mark in the [archive](crate::tables::receipt_archive) of a majority. Every attempt takes
//! the snapshot of its transaction, and then searches a majority for that mark. One that misses it therefore has a
//! snapshot from before the mark, and cannot commit once one of its registers has changed. After the mark, the rejected
//! attempt reads the refs. If they conflict with the update, such a change has happened, and otherwise it rewrites the
//! register of the receipts. Only then does it look for the receipt. So the losers of a race write no register.

use std::sync::Arc;

use futures_util::StreamExt;
use refquorum_replication::{Command, Selector, UpdateRequest};
use refquorum_storage::{SpaceUse, StateBatch};
use refquorum_types::{ClusterVersion, NodeId, QUORUM_SIZE, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Repositories;
use super::receipts::build_register_name;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::receipt_archive::{add_rejection, build_rejection_key};
use crate::{Credential, Error, RefError, RefUpdate, Repository, RequestDigest, Result, Writer};

/// Asks a voter whether it has the mark of a rejected request. With `stores_mark`, it first stores one durably.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ExchangeRejection {
    repository: RepositoryId,
    digest: RequestDigest,
    stores_mark: bool,
}

impl Rpc for ExchangeRejection {
    const PATH: &'static str = "/exchange-rejection";
    type Service = Repositories;
    type Response = bool;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<bool> {
        let Repositories { context, replicas, .. } = &**repositories;
        let (storage, repository) = (&context.storage, &self.repository);
        let handle = replicas.open_voting_replica(repository).await?;
        storage.wait_until_indexed(storage.get_recovered_position()).await;
        let has_mark = storage.get_state(repository, &build_rejection_key(self.digest))?.is_some();
        if self.stores_mark && !has_mark {
            if handle.transfer.gate.is_deleted() || !storage.get_disk_space().has_room(0, SpaceUse::RefUpdate)
            {
                return Err(
                    "the repository is deleted, or the disk has no space for the mark of a rejection".into(),
                );
            }
            let mut batch = StateBatch::new();
            add_rejection(&mut batch, self.digest, context);
            storage.wait_until_indexed(storage.append_batch(repository, batch)).await;
        }
        // A node that has lost its seat meanwhile may have removed the mark.
        replicas.open_voting_replica(repository).await?;
        Ok(has_mark || self.stores_mark)
    }
}

impl RefError {
    /// Returns whether the error must be made final. A write rule or a size limit concerns only one attempt, because it
    /// also prevents the rewrite of a register. The remaining errors fail every attempt.
    pub(super) fn needs_mark(&self) -> bool {
        use RefError::*;
        matches!(
            self,
            Stale { .. } | NameConflict { .. } | MissingObject { .. } | DeletesDefaultBranch | RejectedKey
        )
    }
}

impl Repository {
    async fn exchange_rejection(&self, digest: RequestDigest, stores_mark: bool) -> Result<bool> {
        let request = ExchangeRejection { repository: self.handle.id.clone(), digest, stores_mark };
        let responses = self.repositories.call_all_voters(self.handle.id.group, request);
        let marks: Vec<_> = responses.take(QUORUM_SIZE).collect().await;
        if marks.len() < QUORUM_SIZE {
            let action = if stores_mark { "stored the rejection" } else { "searched for a rejection" };
            let cause = format!("fewer than {QUORUM_SIZE} replicas {action} of the idempotency key");
            return Err(self.repositories.context.build_no_quorum_error(cause));
        }
        Ok(marks.contains(&true))
    }

    /// Returns whether an attempt with `digest` may have been rejected. Call it after the snapshot of a transaction.
    pub(super) async fn has_rejected_attempt(&self, digest: RequestDigest) -> Result<bool> {
        let may_have_marks = self.repositories.context.has_prepared_version(ClusterVersion::V8);
        Ok(may_have_marks && Box::pin(self.exchange_rejection(digest, false)).await?)
    }

    /// Ensures that no attempt of `updates` with `digest` commits from now on. Afterwards, this replica has or has evicted
    /// the receipt of one that has committed.
    pub async fn prevent_later_attempts(&self, updates: &[RefUpdate], digest: RequestDigest) -> Result<()> {
        if !self.repositories.context.has_version(ClusterVersion::V8) {
            return Ok(());
        }
        self.exchange_rejection(digest, true).await?;
        let name = build_register_name(&updates[0].name);
        let names = updates.iter().map(|update| &update.name).chain([&name]);
        let registers = self.read_refs(Vec::from_iter(names.cloned().map(Selector::Name))).await?.0;
        let commands = updates.iter().map(RefUpdate::build_command).collect();
        if !(UpdateRequest { commands, ..UpdateRequest::default() })
            .find_register_rejections(&registers)
            .is_empty()
        {
            return Ok(());
        }
        let value = registers.get_value(name.as_str()).cloned();
        let commands = vec![Command { name, expected: value.clone(), new: value }];
        // The node that has proxied the request must not take this transaction for that of the request.
        let mut writer = Writer::new(Credential::for_node(), None);
        writer.is_admin = true;
        match self.update_refs_and_registers(&writer, &[], commands, None, true, None).await?.remove(0) {
            Ok(()) | Err(RefError::Stale { .. }) => Ok(()),
            Err(error) => Err(Error::Overloaded(format!("cannot make the rejection final: {error}"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use refquorum_types::RefName;

    use super::*;
    use crate::test_node::TestNode;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn rewrites_the_receipts_only_if_an_earlier_snapshot_can_still_commit() {
        let nodes = TestNode::start_cluster().await;
        let repository = &TestNode::create_repository(&nodes).await[0];
        let (name, digest) = (RefName::from_trusted("refs/heads/a"), RequestDigest::from_bytes(b""));
        let get_version =
            || repository.handle.get_registers().get_version(build_register_name(&name).as_str());
        let stale_oid = repository.get_object_format().to_hash_kind().null();
        for (old_oid, expected) in [(Some(stale_oid), false), (None, true)] {
            let (version, update) = (get_version(), RefUpdate { name: name.clone(), old_oid, new_oid: None });
            repository.prevent_later_attempts(&[update], digest).await.unwrap();
            assert_eq!(get_version() > version, expected, "old_oid={old_oid:?}");
            assert!(repository.has_rejected_attempt(digest).await.unwrap());
        }
    }
}
