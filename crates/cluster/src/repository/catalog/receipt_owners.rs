//! Leads from a name to the repositories that have the receipts and rejections of its keyed ref writes. Needs cluster version 8.
//!
//! A repository records itself beside the catalog entry before its first such write under a name. So the next owner of the
//! name, and a request that finds no owner, reads every repository in which an earlier attempt can have ended.
//!
//! A request that finds no owner stores its rejection beside the entry, and lists the entry among the owners. It then
//! resolves the name again. If the name is still free, every earlier attempt has an outdated root, and the next owner
//! finds the rejection. Otherwise the request starts again, and the present owner decides it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use quick_cache::sync::Cache;
use refquorum_replication::Value;
use refquorum_types::encoding::{decode_for_update, encode_value};
use refquorum_types::{
    ClusterVersion, NodeId, QUORUM_SIZE, RefName, RepositoryId, RepositoryKey, RepositoryName,
};
use serde::{Deserialize, Serialize};

use super::receipts::{CatalogRequest, ReceiptState};
use super::rejections::{Rejection, StoredRejection};
use super::{CACHED_NAME_COUNT, MAX_ATTEMPT_COUNT, build_contention_error};
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::rpc::{Rpc, RpcResult};
use crate::tables::receipt_archive::{build_rejection_key, find_stored_receipts};
use crate::tables::registers::catalog::PendingReceipt;
use crate::tables::registers::receipts::{decode_receipts, hash_repository_name};
use crate::{Credential, Error, KeyedWrite, Receipt, Repositories, Repository, RequestDigest, Result};

/// A register beside the catalog entry: a list of [`ReceiptOwner`], newest first.
const OWNERS_NAME: &str = "receipt-owners";
const MAX_OWNER_COUNT: usize = 16;
/// The retention of a receipt, and a margin for the clocks.
const SEARCH_DURATION: Duration = Duration::from_hours(25);
/// A rejection beside the entry renews the entry's `end_time` if that is older than this, which the margin covers.
const RENEWAL_INTERVAL: Duration = Duration::from_mins(10);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ReceiptOwner {
    /// A Git repository, or the catalog entry if requests were rejected while the name was free.
    repository: RepositoryId,
    /// When the next owner has recorded itself, or for the catalog entry about the time of its last rejection.
    end_time: Option<SystemTime>,
}

#[cfg(test)]
refquorum_golden::register_type!("receipt-owners", Vec<ReceiptOwner>);

impl ReceiptOwner {
    fn may_have_receipts(&self, now: SystemTime) -> bool {
        self.end_time.is_none_or(|end_time| now < end_time + SEARCH_DURATION)
    }
}

/// The other owners of a name, which cannot change while a repository keeps its token key.
pub(crate) struct FormerOwnerCache(Cache<(RepositoryName, RepositoryKey), Vec<ReceiptOwner>>);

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

/// Asks a voter for the receipts of a request, newest first, and whether it has the mark of a rejection.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SearchFormerOwner {
    repository: RepositoryId,
    register_name: RefName,
    digest: RequestDigest,
}

impl Rpc for SearchFormerOwner {
    const PATH: &'static str = "/search-former-owner";
    type Service = Repositories;
    type Response = (Vec<Receipt>, bool);

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let Self { repository, register_name, digest } = self;
        // A voter of a purge still has the register, or has archived it.
        let read = repositories.replicas.read_as_voter(&repository, move |replica| {
            let mark = replica.storage.get_state(replica.repository, &build_rejection_key(digest))?;
            Ok((find_stored_receipts(replica, &register_name, digest)?, mark.is_some()))
        });
        read.await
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
            Some(owners) => owners,
            None => {
                let owners = Box::pin(self.record_receipt_owner(credential)).await?;
                repositories.former_owners.0.insert(key, owners.clone());
                owners
            }
        };
        if owners.is_empty() {
            return Ok(None);
        }
        Box::pin(repositories.search_owners(self.get_name(), &owners, write)).await
    }

    /// Returns the other owners.
    async fn record_receipt_owner(&self, credential: Credential) -> Result<Vec<ReceiptOwner>> {
        let (repositories, name, repository) = (&self.repositories, self.get_name(), self.get_id());
        self.confirm_root().await?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let (expected, mut owners) = repositories.read_owners(name).await?;
            if owners.first().is_some_and(|owner| owner.repository == *repository) {
                return Ok(owners.split_off(1));
            }
            if !owners.is_empty() {
                // The list may already have a later owner, which must not get an `end_time`.
                self.read_refs([]).await?;
            }
            let now = repositories.context.estimate_cluster_time();
            owners.retain(|owner| owner.repository != *repository && owner.may_have_receipts(now));
            owners.iter_mut().for_each(|owner| owner.end_time = owner.end_time.or(Some(now)));
            owners.insert(0, ReceiptOwner { repository: repository.clone(), end_time: None });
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

    async fn read_owners(&self, name: &RepositoryName) -> Result<(Option<Bytes>, Vec<ReceiptOwner>)> {
        let bytes = self.replicas.read_register(self.build_owners_read(name)?).await?;
        let owners = bytes.as_ref().map_or(Ok(Vec::new()), |bytes| decode_for_update(bytes))?;
        Ok((bytes, owners))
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
        for _ in 0..MAX_ATTEMPT_COUNT {
            let ((expected, mut owners), now) =
                (self.read_owners(name).await?, self.context.estimate_cluster_time());
            let is_recent = |owner: &ReceiptOwner| {
                owner.repository == catalog_id
                    && owner.end_time.is_some_and(|time| now < time + RENEWAL_INTERVAL)
            };
            if owners.iter().any(is_recent) {
                return Ok(());
            }
            // The first owner may still have the name, so it keeps its index and its `end_time`.
            owners.retain(|owner| owner.repository != catalog_id);
            owners.push(ReceiptOwner { repository: catalog_id.clone(), end_time: Some(now) });
            if self.swap_owners(credential, name, expected, &mut owners).await? {
                return Ok(());
            }
        }
        Err(build_contention_error(name))
    }

    /// Returns the receipt of `write`, which has found no repository of `name`, if an attempt has committed. With
    /// `rejecting_request`, a result of `None` is final for all attempts, and otherwise for those that name one repository.
    pub async fn finalize_missing_repository(
        self: &Arc<Self>,
        name: &RepositoryName,
        write: &KeyedWrite,
        rejecting_request: Option<CatalogRequest>,
    ) -> Result<Option<Receipt>> {
        if !self.context.has_version(ClusterVersion::V8) {
            return Ok(None);
        }
        let find_receipt =
            async || match self.search_owners(name, &self.read_owners(name).await?.1, write).await? {
                Some(FormerAttempt::Committed(receipt)) => Result::<_>::Ok(Some(receipt)),
                Some(FormerAttempt::Rejected) | None => Ok(None),
            };
        let (receipt, pending) =
            (find_receipt().await?, PendingReceipt { name: name.clone(), digest: write.digest });
        let Some(request) = rejecting_request.filter(|_| receipt.is_none()) else { return Ok(receipt) };
        self.start_receipt_sweep(CatalogRequest { digest: Some(write.digest), ..request }, name)?;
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
        find_receipt().await
    }

    /// A receipt takes precedence, because an attempt stores its rejection before it knows of a commit.
    async fn search_owners(
        self: &Arc<Self>,
        name: &RepositoryName,
        owners: &[ReceiptOwner],
        write: &KeyedWrite,
    ) -> Result<Option<FormerAttempt>> {
        let (now, name_hash) = (self.context.estimate_cluster_time(), hash_repository_name(name));
        let owners = owners.iter().filter(|owner| owner.may_have_receipts(now));
        let results = try_join_all(owners.map(|owner| self.search_owner(&owner.repository, write))).await?;
        let is_valid = |receipt: &&Receipt| {
            receipt.digest == write.digest
                && receipt.name_hash.is_none_or(|hash| hash == name_hash)
                && now < receipt.time + SEARCH_DURATION
        };
        let receipt = results.iter().flat_map(|(receipts, _)| receipts).find(is_valid);
        let has_rejection = results.iter().any(|(_, has_rejection)| *has_rejection);
        Ok(receipt
            .copied()
            .map(FormerAttempt::Committed)
            .or(has_rejection.then_some(FormerAttempt::Rejected)))
    }

    /// Returns receipts that include those of `write` in `repository`, and whether that has a rejection of `write`.
    async fn search_owner(
        self: &Arc<Self>,
        repository: &RepositoryId,
        write: &KeyedWrite,
    ) -> Result<(Vec<Receipt>, bool)> {
        let read_register =
            |name| self.replicas.read_register(ReadRegister { repository: repository.clone(), name });
        if let RepositoryKey::CatalogEntry(_) = repository.key {
            return Ok((Vec::new(), read_register(write.digest.build_register_name()).await?.is_some()));
        }
        // The voters may not have applied the last commit, which only a read of the register is certain to return.
        let register_name = write.build_register_name();
        let mut receipts =
            decode_receipts(read_register(register_name.clone()).await?.map(Value::Data).as_ref())?;
        let request =
            SearchFormerOwner { repository: repository.clone(), register_name, digest: write.digest };
        let responses: Vec<_> =
            self.call_all_voters(repository.group, request).take(QUORUM_SIZE).collect().await;
        if responses.len() < QUORUM_SIZE {
            let cause =
                format!("fewer than {QUORUM_SIZE} replicas searched an earlier repository of the name");
            return Err(self.context.build_no_quorum_error(cause));
        }
        receipts.extend(responses.iter().flat_map(|(receipts, _)| receipts));
        Ok((receipts, responses.iter().any(|(_, has_mark)| *has_mark)))
    }
}
