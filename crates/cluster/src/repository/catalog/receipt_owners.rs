//! Leads from a name to the repositories that have the receipts and rejections of its keyed ref writes. Needs cluster version 8.
//!
//! A repository records itself beside the catalog entry before its first such write under a name. So the next owner of the
//! name, and a request that finds no owner, reads every repository in which an earlier attempt can have ended.
//!
//! A request that finds no owner stores its rejection beside the entry, and lists the entry among the owners. It then
//! resolves the name again. If the name is still free, every earlier attempt has an outdated root, and the next owner
//! finds the rejection. Otherwise the request starts again, and the present owner decides it.
//!
//! Each end of an owner and each such rejection changes the list, so the age of its value is a lower bound of theirs.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::future::try_join_all;
use quick_cache::sync::Cache;
use refquorum_replication::Value;
use refquorum_types::encoding::{decode_for_update, encode_value};
use refquorum_types::{ClusterVersion, Epoch, NodeId, RefName, RepositoryId, RepositoryKey, RepositoryName};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::receipts::{CatalogRequest, ReceiptState};
use super::rejections::{Rejection, StoredRejection};
use super::{CACHED_NAME_COUNT, MAX_ATTEMPT_COUNT, build_contention_error};
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::rpc::{Rpc, RpcResult};
use crate::tables::receipt_archive::{build_rejection_key, find_stored_receipts};
use crate::tables::registers::catalog::{PendingReceipt, decode_naming_count};
use crate::tables::registers::receipts::{OWNERS_NAME, decode_receipts};
use crate::{Credential, Error, KeyedWrite, Receipt, Repositories, Repository, RequestDigest, Result};

const MAX_OWNER_COUNT: usize = 16;
/// The retention of a receipt, and a margin for the duration of a request.
const SEARCH_DURATION: Duration = Duration::from_hours(25);
/// A node reads a cached list with former owners again after this time, because they may have expired.
const REFRESH_INTERVAL: Duration = Duration::from_mins(10);

/// The register [`OWNERS_NAME`] has a list of these, newest first.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReceiptOwner {
    /// A Git repository, or the catalog entry if requests were rejected while the name was free.
    repository: RepositoryId,
    /// When the next owner has recorded itself, or for the catalog entry the time of its last rejection. It can only
    /// delay the expiry.
    end_time: Option<SystemTime>,
    /// That of the repository when it has last recorded itself. A receipt with a higher one was stored under another name.
    #[serde(with = "refquorum_types::added_field")]
    naming_count: u32,
}

#[cfg(test)]
refquorum_golden::register_type!("receipt-owners", Vec<ReceiptOwner>);

/// The other owners of a name, and the time of their read. They can only expire while a repository keeps its token key.
pub(crate) struct FormerOwnerCache(Cache<(RepositoryName, RepositoryKey), (Vec<ReceiptOwner>, Instant)>);

impl Default for FormerOwnerCache {
    fn default() -> Self {
        Self(Cache::new(CACHED_NAME_COUNT))
    }
}

/// What an attempt has left before the present owner of the name, if there is one, has got that name.
pub enum FormerAttempt {
    Committed(Receipt),
    /// The attempt may have stopped before its rejection was final, so call [`Repository::finalize_rejection`].
    Rejected,
}

/// What the owners of a name have stored for a request.
#[derive(Default)]
struct OwnerSearchResult {
    /// The receipt with which an attempt of the request has been answered.
    receipt: Option<Receipt>,
    /// The newest receipt of a request with an equal field `idempotency_key` and another header.
    field_receipt: Option<Receipt>,
    has_rejection: bool,
}

/// Asks a voter for the receipts of a request, newest first, and whether it has the mark of a rejection.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SearchFormerOwner {
    repository: RepositoryId,
    register_name: RefName,
    digest: RequestDigest,
    /// Replaces `digest` for the mark.
    #[serde(with = "refquorum_types::added_field")]
    header_digest: Option<RequestDigest>,
}

impl Rpc for SearchFormerOwner {
    const PATH: &'static str = "/search-former-owner";
    type Service = Repositories;
    type Response = (Epoch, (Vec<Receipt>, bool));

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        // A voter of a purge still has the register, or has archived it.
        let search_replica = || {
            let (register_name, digest) = (self.register_name.clone(), self.digest);
            let mark_key = build_rejection_key(self.header_digest.unwrap_or(digest));
            repositories.replicas.read_as_voter(&self.repository, move |replica| {
                let mark = replica.storage.get_state(replica.repository, &mark_key)?;
                Ok((find_stored_receipts(replica, &register_name, digest)?, mark.is_some()))
            })
        };
        repositories.execute_in_one_epoch(&self.repository, search_replica).await
    }
}

impl Repository {
    /// Records this repository as the owner of its name, and searches the earlier ones. Call it before `write` can take effect.
    pub async fn find_former_attempt(
        &self,
        credential: Credential,
        write: &KeyedWrite,
    ) -> Result<Option<FormerAttempt>> {
        let (repositories, key) = (&self.repositories, (self.get_name().clone(), self.get_token_key()));
        if !repositories.context.has_version(ClusterVersion::V8) {
            return Ok(None);
        }
        let owners = match repositories.former_owners.0.get(&key) {
            Some((owners, read_at)) if owners.is_empty() || read_at.elapsed() < REFRESH_INTERVAL => owners,
            _ => {
                let owners = Box::pin(self.record_receipt_owner(credential)).await?;
                repositories.former_owners.0.insert(key, (owners.clone(), Instant::now()));
                owners
            }
        };
        if owners.is_empty() || write.ignores_former_owners {
            return Ok(None);
        }
        let OwnerSearchResult { receipt, has_rejection, .. } =
            Box::pin(repositories.search_owners(&owners, write)).await?;
        // A receipt takes precedence, because an attempt stores its rejection before it knows of a commit.
        Ok(receipt.map(FormerAttempt::Committed).or(has_rejection.then_some(FormerAttempt::Rejected)))
    }

    /// Returns the other owners.
    async fn record_receipt_owner(&self, credential: Credential) -> Result<Vec<ReceiptOwner>> {
        let (repositories, name, repository) = (&self.repositories, self.get_name(), self.get_id());
        let naming_count = self.get_naming_count();
        self.confirm_root().await?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (expected, mut owners) = repositories.read_owners(name).await?;
            if owners
                .first()
                .is_some_and(|owner| owner.repository == *repository && owner.naming_count >= naming_count)
            {
                return Ok(owners.split_off(1));
            }
            if !owners.is_empty() {
                // The list may already have a later owner, which must not get an `end_time`.
                self.read_refs([]).await?;
            }
            let now = repositories.context.estimate_cluster_time();
            owners.retain(|owner| owner.repository != *repository);
            owners.iter_mut().for_each(|owner| owner.end_time = owner.end_time.or(Some(now)));
            owners.insert(0, ReceiptOwner { repository: repository.clone(), end_time: None, naming_count });
            if repositories.swap_owners(credential, name, expected, &mut owners).await? {
                return Ok(owners.split_off(1));
            }
        }
        Err(build_contention_error(name))
    }
}

impl Repositories {
    fn build_owners_read(&self, name: &RepositoryName) -> Result<ReadRegister> {
        Ok(ReadRegister { repository: self.get_catalog_id(name)?, name: RefName::from_trusted(OWNERS_NAME) })
    }

    /// Returns the value of the register, and its owners that have not expired.
    async fn read_owners(&self, name: &RepositoryName) -> Result<(Option<Bytes>, Vec<ReceiptOwner>)> {
        let read = self.build_owners_read(name)?;
        let Some(bytes) = self.replicas.read_register(read.clone()).await? else {
            return Ok((None, Vec::new()));
        };
        let mut owners: Vec<ReceiptOwner> = decode_for_update(&bytes)?;
        let now = self.context.estimate_cluster_time();
        let is_overdue =
            |owner: &ReceiptOwner| owner.end_time.is_some_and(|time| time + SEARCH_DURATION <= now);
        if owners.iter().any(is_overdue) && self.is_register_expired(read, bytes.clone()).await {
            owners.retain(|owner| !is_overdue(owner));
        }
        Ok((Some(bytes), owners))
    }

    /// Returns whether three replicas have each had `bytes` in the register for [`SEARCH_DURATION`] of running time.
    async fn is_register_expired(
        &self,
        ReadRegister { repository, name }: ReadRegister,
        bytes: Bytes,
    ) -> bool {
        let registers = vec![(name, Value::Data(bytes))];
        !Box::pin(self.collector.select_expired_registers(&repository, registers, SEARCH_DURATION))
            .await
            .is_empty()
    }

    /// Truncates `owners` to [`MAX_OWNER_COUNT`] repositories, and writes them.
    async fn swap_owners(
        &self,
        credential: Credential,
        name: &RepositoryName,
        expected: Option<Bytes>,
        owners: &mut Vec<ReceiptOwner>,
    ) -> Result<bool> {
        let (ReadRegister { repository, name }, mut owner_count) = (self.build_owners_read(name)?, 0);
        owners.retain(|owner| {
            owner_count += usize::from(owner.repository != repository);
            owner.repository == repository || owner_count <= MAX_OWNER_COUNT
        });
        let new = Some(encode_value(owners).into());
        let swap = SwapRegister { repository, name, expected, new, removes_descendants: false };
        self.replicas.swap_register(credential, swap).await
    }

    /// Makes the later owners of `name` search for the rejections beside its entry.
    async fn record_entry_as_owner(&self, credential: Credential, name: &RepositoryName) -> Result<()> {
        let catalog_id = self.get_catalog_id(name)?;
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            let (expected, mut owners) = self.read_owners(name).await?;
            let entry = owners.iter().find(|owner| owner.repository == catalog_id);
            // The write that has failed the previous swap has restarted the age of the list.
            if attempt_index > 0 && entry.is_some() {
                return Ok(());
            }
            // The value must change even if the time of day stands still.
            let now = self.context.estimate_cluster_time();
            let is_unchanged = entry.is_some_and(|entry| entry.end_time == Some(now));
            let end_time = Some(now + Duration::from_nanos(is_unchanged.into()));
            // The first owner may still have the name, so it keeps its index and its `end_time`.
            owners.retain(|owner| owner.repository != catalog_id);
            owners.push(ReceiptOwner { repository: catalog_id.clone(), end_time, naming_count: 0 });
            if self.swap_owners(credential, name, expected, &mut owners).await? {
                return Ok(());
            }
        }
        Err(build_contention_error(name))
    }

    /// Returns the receipt of `write`, which has found no repository of `name`, if an attempt has committed. With
    /// `rejecting_request`, a result of `None` is final for all attempts, and otherwise for those that name one repository.
    /// With `token_key`, it finds only the receipts that the repository of that key has stored until the key's end.
    pub async fn finalize_missing_repository(
        self: &Arc<Self>,
        name: &RepositoryName,
        write: &KeyedWrite,
        token_key: Option<&RepositoryKey>,
        rejecting_request: Option<CatalogRequest>,
    ) -> Result<Option<Receipt>> {
        if !self.context.has_version(ClusterVersion::V8) {
            return Ok(None);
        }
        let find_receipt = async || {
            let mut owners = self.read_owners(name).await?.1;
            if let Some(token_key) = token_key {
                owners = Vec::from_iter(owners.into_iter().filter_map(|owner| {
                    Some(ReceiptOwner {
                        naming_count: decode_naming_count(&owner.repository, token_key)?,
                        ..owner
                    })
                }));
            }
            self.search_owners(&owners, write).await
        };
        let digest = write.get_rejection_digest();
        let (result, pending) = (find_receipt().await?, PendingReceipt { name: name.clone(), digest });
        // A later owner ignores `field_receipt`, so only the rejection prevents it from executing `write`.
        let Some(request) = rejecting_request.filter(|_| result.receipt.is_none()) else {
            return Ok(result.receipt.or(result.field_receipt));
        };
        self.start_receipt_sweep(CatalogRequest { digest: Some(digest), ..request }, name)?;
        self.record_entry_as_owner(request.credential, name).await?;
        if let ReceiptState::Absent { registers_size } = self.read_receipt(&pending, &[]).await? {
            self.check_receipt_limit(request, name, registers_size)?;
            // Only another attempt's rejection can fail the swap.
            let rejection = StoredRejection::Final(Rejection::RepositoryNotFound(name.clone()));
            self.swap_receipt(&pending, None, Some(rejection.encode_register())).await?;
        }
        if self.resolve_name(name).await?.is_some_and(|resolution| resolution.is_valid()) {
            return Err(Error::Moved);
        }
        find_receipt().await.map(|result| result.receipt.or(result.field_receipt))
    }

    /// Ignores the receipts that `owners` have stored under a later name.
    async fn search_owners(
        self: &Arc<Self>,
        owners: &[ReceiptOwner],
        write: &KeyedWrite,
    ) -> Result<OwnerSearchResult> {
        let results =
            try_join_all(owners.iter().map(|owner| self.search_owner(&owner.repository, write))).await?;
        let mut result = OwnerSearchResult::default();
        for (owner, (receipts, has_mark)) in owners.iter().zip(results) {
            result.has_rejection |= has_mark;
            for receipt in receipts.into_iter().filter(|receipt| receipt.naming_count <= owner.naming_count) {
                // A mark beside the receipt is that of `Repository::record_repetition`, or of a rejection that has found it.
                if has_mark || write.header_digest.is_none_or(|digest| receipt.header_digest == Some(digest))
                {
                    result.receipt.get_or_insert(receipt);
                } else {
                    result.field_receipt.get_or_insert(receipt);
                }
            }
        }
        Ok(result)
    }

    /// Returns the receipts of `write` in `repository`, and whether that has a rejection of `write`.
    async fn search_owner(
        self: &Arc<Self>,
        repository: &RepositoryId,
        write: &KeyedWrite,
    ) -> Result<(Vec<Receipt>, bool)> {
        let read_register =
            |name| self.replicas.read_register(ReadRegister { repository: repository.clone(), name });
        if let RepositoryKey::CatalogEntry(_) = repository.key {
            return Ok((
                Vec::new(),
                read_register(write.get_rejection_digest().build_register_name()).await?.is_some(),
            ));
        }
        // The voters may not have applied the last commit, which only a read of the register is certain to return.
        let register_name = write.build_register_name();
        let bytes = read_register(register_name.clone()).await?;
        let mut receipts = decode_receipts(bytes.clone().map(Value::Data).as_ref())?;
        let read = ReadRegister { repository: repository.clone(), name: register_name.clone() };
        let request = SearchFormerOwner {
            repository: repository.clone(),
            register_name,
            digest: write.digest,
            header_digest: write.header_digest,
        };
        let responses = self
            .call_majority(repository.group, request, "searched an earlier repository of the name")
            .await?;
        receipts.extend(responses.iter().flat_map(|(receipts, _)| receipts));
        receipts.retain(|receipt| receipt.digest == write.digest);
        // No sweep deletes the receipts of an idle repository. The dates can only delay their expiry.
        let now = self.context.estimate_cluster_time();
        if let Some(bytes) = bytes.filter(|_| !receipts.is_empty())
            && receipts.iter().all(|receipt| receipt.time + SEARCH_DURATION <= now)
            && self.is_register_expired(read, bytes).await
        {
            receipts.clear();
        }
        Ok((receipts, responses.iter().any(|(_, has_mark)| *has_mark)))
    }
}

#[cfg(test)]
mod tests {
    use refquorum_types::ObjectFormat;

    use super::*;
    use crate::RepositorySettings;
    use crate::retention::tests::{set_replica_row_ages, wait_for_all_voters};
    use crate::test_node::TestNode;

    /// Deletes `repository`, and returns the next owner of its name after that has recorded itself.
    async fn replace_repository(repository: &Repository) -> Repository {
        let (repositories, name, credential) =
            (&repository.repositories, repository.get_name(), Credential::for_node());
        repositories.delete_repository(credential, name).await.unwrap();
        let default_branch = RefName::from_trusted("refs/heads/main");
        let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
        repositories.create_repository(credential, name, settings).await.unwrap();
        let successor = repositories.open_repository(name, 0).await.unwrap();
        successor.record_receipt_owner(credential).await.unwrap();
        successor
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn delayed_attempt_does_not_end_a_later_owner() {
        let nodes = TestNode::start_cluster().await;
        let repository = &TestNode::create_repository(&nodes).await[0];
        repository.confirm_root().await.unwrap();
        let successor = replace_repository(repository).await;
        let error = repository.record_receipt_owner(Credential::for_node()).await.err();
        assert!(matches!(error, Some(Error::Moved)), "error={error:?}");
        let owners = repository.repositories.read_owners(repository.get_name()).await.unwrap().1;
        assert_eq!(
            Vec::from_iter(owners.iter().map(|owner| (&owner.repository, owner.end_time))),
            [(successor.get_id(), None)]
        );
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn drops_an_overdue_owner_once_three_replicas_have_observed_the_age_of_the_list() {
        let nodes = TestNode::start_cluster().await;
        let replicas = TestNode::create_repository(&nodes).await;
        wait_for_all_voters(&replicas).await;
        let (repositories, name, credential) =
            (&replicas[0].repositories, replicas[0].get_name(), Credential::for_node());
        replicas[0].record_receipt_owner(credential).await.unwrap();
        replace_repository(&replicas[0]).await;
        let (expected, mut owners) = repositories.read_owners(name).await.unwrap();
        owners[1].end_time = Some(SystemTime::UNIX_EPOCH);
        assert!(repositories.swap_owners(credential, name, expected, &mut owners).await.unwrap());
        let read = repositories.build_owners_read(name).unwrap();
        for (replica, expected_count) in replicas.iter().zip([2, 2, 1]) {
            replica.repositories.replicas.read_register(read.clone()).await.unwrap();
            set_replica_row_ages(&replica.repositories.context, &read.repository, SEARCH_DURATION).await;
            assert_eq!(repositories.read_owners(name).await.unwrap().1.len(), expected_count);
        }
    }
}
