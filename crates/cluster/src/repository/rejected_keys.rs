//! Makes the rejection of a keyed ref transaction, commit or merge final for all of its attempts. Needs cluster version 8.
//!
//! A rejected attempt stores a mark in the [archive](crate::tables::receipt_archive) of a majority. Every attempt takes
//! the snapshot of its transaction, and then searches a majority for that mark. One that misses it therefore has a
//! snapshot from before the mark, and cannot commit once one of its registers has changed. After the mark, the rejected
//! attempt reads the refs. If they conflict with the update, such a change has happened, and otherwise it rewrites the
//! register of the receipts. Only then does it look for the receipt. So the losers of a race write no register.
//!
//! That read also confirms the name, so a [later owner](super::catalog::receipt_owners) of the name finds the mark.

use std::sync::Arc;

use refquorum_replication::{Command, Registers, Selector, UpdateRequest};
use refquorum_storage::{SpaceUse, StateBatch};
use refquorum_types::{ClusterVersion, Epoch, NodeId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Repositories;
use super::landing_receipts::build_landing_register_name;
use super::receipts::build_register_name;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::receipt_archive::{add_rejection, build_rejection_key};
use crate::{Credential, Error, Receipt, RefError, RefUpdate, Repository, RequestDigest, Result, Writer};

/// Identifies a ref transaction, commit or merge that has an idempotency key.
#[derive(Clone)]
pub struct KeyedWrite {
    pub digest: RequestDigest,
    /// The first ref of a transaction, the ref of a commit, or the target of a merge.
    pub ref_name: RefName,
    pub is_landing: bool,
    /// An equal request to an earlier repository of the name was another write.
    pub ignores_former_owners: bool,
    /// That of the header `Idempotency-Key`, if `digest` is that of the field `idempotency_key`. The field identifies the
    /// request within one repository, and the header in the other owners of the name. Needs cluster version 8.
    pub header_digest: Option<RequestDigest>,
}

impl KeyedWrite {
    /// Returns the digest under which a later owner of the name searches for a rejection.
    pub(super) fn get_rejection_digest(&self) -> RequestDigest {
        self.header_digest.unwrap_or(self.digest)
    }

    /// Returns the name of the register of receipts, which the transaction of every attempt writes.
    pub(super) fn build_register_name(&self) -> RefName {
        (if self.is_landing { build_landing_register_name } else { build_register_name })(&self.ref_name)
    }
}

/// The keys of one transaction, none of which may have a mark.
#[derive(Default)]
pub(crate) struct KeyCheck {
    pub digests: Vec<RequestDigest>,
    /// The register of their receipts, and its version before a search that has found no mark.
    pub searched_register: Option<(RefName, u64)>,
}

/// Asks a voter which of `digests` have the mark of a rejection. With `stores_marks`, it first stores the marks durably.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ExchangeRejections {
    repository: RepositoryId,
    digests: Vec<RequestDigest>,
    stores_marks: bool,
}

impl Rpc for ExchangeRejections {
    const PATH: &'static str = "/exchange-rejections";
    type Service = Repositories;
    type Response = (Epoch, Vec<RequestDigest>);

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        repositories.execute_in_one_epoch(&self.repository, || self.exchange_marks(repositories)).await
    }
}

impl ExchangeRejections {
    async fn exchange_marks(&self, repositories: &Repositories) -> RpcResult<Vec<RequestDigest>> {
        let Repositories { context, replicas, .. } = repositories;
        let (storage, repository) = (&context.storage, &self.repository);
        let handle = replicas.open_voting_replica(repository).await?;
        storage.wait_until_indexed(storage.get_recovered_position()).await;
        let (mut marked_digests, mut batch) = (Vec::new(), StateBatch::new());
        for &digest in &self.digests {
            let has_mark = storage.get_state(repository, &build_rejection_key(digest))?.is_some();
            if self.stores_marks && !has_mark {
                add_rejection(&mut batch, digest, context);
            }
            marked_digests.extend((has_mark || self.stores_marks).then_some(digest));
        }
        if !batch.is_empty() {
            if handle.transfer.gate.is_deleted() || !storage.get_disk_space().has_room(0, SpaceUse::RefUpdate)
            {
                return Err(
                    "the repository is deleted, or the disk has no space for the mark of a rejection".into(),
                );
            }
            storage.wait_until_indexed(storage.append_batch(repository, batch)).await;
        }
        Ok(marked_digests)
    }
}

impl Repository {
    async fn exchange_rejections(
        &self,
        digests: Vec<RequestDigest>,
        stores_marks: bool,
    ) -> Result<Vec<RequestDigest>> {
        let request = ExchangeRejections { repository: self.handle.id.clone(), digests, stores_marks };
        let action = match stores_marks {
            true => "stored the rejection of the idempotency key",
            false => "searched for a rejection of the idempotency key",
        };
        Ok(self.repositories.call_majority(self.handle.id.group, request, action).await?.concat())
    }

    /// Returns those of `digests` of which an attempt may have been rejected.
    pub(crate) async fn find_rejected_keys(&self, digests: Vec<RequestDigest>) -> Result<Vec<RequestDigest>> {
        if digests.is_empty() || !self.repositories.context.has_prepared_version(ClusterVersion::V8) {
            return Ok(Vec::new());
        }
        Box::pin(self.exchange_rejections(digests, false)).await
    }

    /// Returns whether a transaction with the snapshot `registers` must not be proposed.
    pub(super) async fn has_rejected_key(&self, check: &KeyCheck, registers: &Registers) -> Result<bool> {
        let is_unchanged =
            |(name, version): &(RefName, u64)| registers.get_version(name.as_str()) == *version;
        Ok(!check.searched_register.as_ref().is_some_and(is_unchanged)
            && !self.find_rejected_keys(check.digests.clone()).await?.is_empty())
    }

    /// Ensures that no attempt of `write` commits from now on, and returns the receipt of one that has committed in this
    /// repository. `updates` are empty, or those of `write` if a conflict with the refs has caused its rejection.
    pub async fn finalize_rejection(
        &self,
        write: &KeyedWrite,
        updates: &[RefUpdate],
    ) -> Result<Option<Receipt>> {
        if self.repositories.context.has_version(ClusterVersion::V8) {
            self.prevent_later_attempts(write, updates).await?;
        } else {
            self.read_refs([Selector::Name(write.build_register_name())]).await?;
        }
        self.find_write_receipt(write).await
    }

    /// Call it before this repository answers `write` from a receipt. If that has another `header_digest`, a mark for the
    /// header of `write` leads a later owner of the name to it.
    pub async fn record_repetition(&self, write: &KeyedWrite) -> Result<()> {
        let Some(digest) = write.header_digest.filter(|_| !write.ignores_former_owners) else {
            return Ok(());
        };
        if self.find_write_receipt(write).await?.is_none_or(|receipt| receipt.header_digest != Some(digest)) {
            self.exchange_rejections(vec![digest], true).await?;
            // This read confirms the name, so every later owner finds the mark.
            self.read_refs([]).await?;
        }
        Ok(())
    }

    async fn find_write_receipt(&self, write: &KeyedWrite) -> Result<Option<Receipt>> {
        if write.is_landing {
            let branch = self.read_branch_state(&write.ref_name).await?;
            return Ok(self.find_landing_receipts(&branch, vec![write.digest]).await?.first().copied());
        }
        self.find_any_receipt(&write.ref_name, write.digest).await
    }

    /// Afterwards, this replica has or has evicted the receipt of an attempt that has committed.
    async fn prevent_later_attempts(&self, write: &KeyedWrite, updates: &[RefUpdate]) -> Result<()> {
        self.exchange_rejections([write.digest].into_iter().chain(write.header_digest).collect(), true)
            .await?;
        let name = write.build_register_name();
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
    use refquorum_replication::{UpdateOutcome, Value};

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
            let write = KeyedWrite {
                digest,
                ref_name: name.clone(),
                is_landing: false,
                ignores_former_owners: false,
                header_digest: None,
            };
            assert_eq!(repository.finalize_rejection(&write, &[update]).await.unwrap(), None);
            assert_eq!(get_version() > version, expected, "old_oid={old_oid:?}");
            assert!(repository.find_rejected_keys(vec![digest]).await.unwrap().contains(&digest));
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn fails_a_batch_whose_key_was_rejected_after_its_search() {
        let nodes = TestNode::start_cluster().await;
        let repository = &TestNode::create_repository(&nodes).await[0];
        let (ref_name, digest) = (RefName::from_trusted("refs/heads/a"), RequestDigest::from_bytes(b""));
        let write = KeyedWrite {
            digest,
            ref_name,
            is_landing: true,
            ignores_former_owners: false,
            header_digest: None,
        };
        let name = write.build_register_name();
        let version = repository.handle.get_registers().get_version(name.as_str());
        let check = KeyCheck { digests: vec![digest], searched_register: Some((name.clone(), version)) };
        repository.finalize_rejection(&write, &[]).await.unwrap();
        let command = Command { name, expected: None, new: Some(Value::Data("receipts".into())) };
        let results = repository
            .update_keyed_refs(&TestNode::build_writer(), &[], vec![command], None, check, None)
            .await;
        assert_eq!(results.unwrap(), [Err(RefError::RejectedKey)]);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn finalizes_a_rejection_at_the_size_limit() {
        let nodes = TestNode::start_cluster_with(async |mut config| {
            config.limits.max_refs_size = 8 << 20;
            crate::Cluster::start_node(config).await.unwrap()
        })
        .await;
        let repository = &TestNode::create_repository(&nodes).await[0];
        let (name, new) = (RefName::from_trusted("refs/.filler"), Some(Value::Data(vec![0; 8 << 20].into())));
        let commands = vec![Command { name, expected: None, new }];
        let request = UpdateRequest { commands, ignores_size_limit: true, ..UpdateRequest::default() };
        let outcome = repository.repositories.replicas.update_registers(&repository.handle, request).await;
        assert_eq!(outcome, UpdateOutcome::Committed);
        let (ref_name, digest) = (RefName::from_trusted("refs/heads/a"), RequestDigest::from_bytes(b""));
        let updates = [RefUpdate { name: ref_name.clone(), old_oid: None, new_oid: None }];
        let result =
            repository.update_refs_once(&TestNode::build_writer(), &updates, None, digest).await.unwrap();
        assert!(matches!(result, Err((_, RefError::TooManyRefs { .. }))), "result={result:?}");
        let write = KeyedWrite {
            digest,
            ref_name,
            is_landing: false,
            ignores_former_owners: false,
            header_digest: None,
        };
        assert_eq!(repository.finalize_rejection(&write, &[]).await.unwrap(), None);
    }
}
