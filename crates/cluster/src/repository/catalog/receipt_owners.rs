//! Leads from a name to the repositories that have the receipts of its keyed ref writes. Needs cluster version 8.
//!
//! A repository records itself beside the catalog entry before its first such write under a name. So the next owner of the
//! name, and a request that finds no owner, reads every repository in which an earlier attempt can have committed.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::future::try_join_all;
use quick_cache::sync::Cache;
use refquorum_replication::Value;
use refquorum_types::encoding::{decode_for_update, decode_value, encode_value};
use refquorum_types::{RefName, RepositoryId, RepositoryKey, RepositoryName};
use serde::{Deserialize, Serialize};

use super::{CACHED_NAME_COUNT, MAX_ATTEMPT_COUNT, build_contention_error};
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::repository::landing_receipts::build_landing_register_name;
use crate::repository::receipts::build_register_name;
use crate::tables::registers::receipts::{decode_receipts, list_next_evictions};
use crate::{Credential, Receipt, Repositories, Repository, RequestDigest, Result};

/// A register beside the catalog entry: a list of [`ReceiptOwner`], newest first.
const OWNERS_NAME: &str = "receipt-owners";
const MAX_OWNER_COUNT: usize = 16;
/// The retention of a receipt, and a margin for the clocks.
const SEARCH_DURATION: Duration = Duration::from_hours(25);

#[derive(Clone, Serialize, Deserialize)]
pub struct ReceiptOwner {
    repository: RepositoryId,
    /// When the next owner has recorded itself.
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

impl Repository {
    /// Records this repository as the owner of its name, and returns the earlier ones that may have valid receipts.
    pub async fn record_receipt_owner(&self, credential: Credential) -> Result<Vec<ReceiptOwner>> {
        let (repositories, key) = (&self.repositories, (self.get_name().clone(), self.get_token_key()));
        let mut owners = match repositories.former_owners.0.get(&key) {
            Some(owners) => owners,
            None => {
                self.confirm_root().await?;
                let owners =
                    repositories.add_receipt_owner(credential, self.get_name(), self.get_id()).await?;
                repositories.former_owners.0.insert(key, owners.clone());
                owners
            }
        };
        owners.retain(|owner| owner.may_have_receipts(repositories.context.estimate_cluster_time()));
        Ok(owners)
    }
}

impl Repositories {
    fn build_owners_read(&self, name: &RepositoryName) -> Result<ReadRegister> {
        Ok(ReadRegister { repository: self.get_catalog_id(name)?, name: RefName::from_trusted(OWNERS_NAME) })
    }

    /// Returns the other owners.
    async fn add_receipt_owner(
        &self,
        credential: Credential,
        name: &RepositoryName,
        repository: &RepositoryId,
    ) -> Result<Vec<ReceiptOwner>> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let read = self.build_owners_read(name)?;
            let expected = self.replicas.read_register(read.clone()).await?;
            let mut owners: Vec<ReceiptOwner> =
                expected.as_ref().map_or(Ok(Vec::new()), |bytes| decode_for_update(bytes))?;
            if owners.first().is_some_and(|owner| owner.repository == *repository) {
                return Ok(owners.split_off(1));
            }
            let now = self.context.estimate_cluster_time();
            owners.retain(|owner| owner.repository != *repository && owner.may_have_receipts(now));
            owners.iter_mut().for_each(|owner| owner.end_time = owner.end_time.or(Some(now)));
            owners.insert(0, ReceiptOwner { repository: repository.clone(), end_time: None });
            owners.truncate(MAX_OWNER_COUNT);
            let (ReadRegister { repository, name }, new) = (read, Some(encode_value(&owners).into()));
            let swap = SwapRegister { repository, name, expected, new, removes_descendants: false };
            if self.replicas.swap_register(credential, swap).await? {
                return Ok(owners.split_off(1));
            }
        }
        Err(build_contention_error(name))
    }

    /// Returns the repositories that may have valid receipts of `name`.
    pub async fn list_receipt_owners(&self, name: &RepositoryName) -> Result<Vec<ReceiptOwner>> {
        let bytes = self.replicas.read_register(self.build_owners_read(name)?).await?;
        let mut owners: Vec<ReceiptOwner> = bytes.map_or(Ok(Vec::new()), |bytes| decode_value(&bytes))?;
        owners.retain(|owner| owner.may_have_receipts(self.context.estimate_cluster_time()));
        Ok(owners)
    }

    /// Searches `owners` for the receipt of a write whose first ref, or with `is_landing` whose target, is `ref_name`.
    pub async fn find_former_receipt(
        self: &Arc<Self>,
        owners: &[ReceiptOwner],
        ref_name: &RefName,
        is_landing: bool,
        digest: RequestDigest,
    ) -> Result<Option<Receipt>> {
        let name =
            &if is_landing { build_landing_register_name(ref_name) } else { build_register_name(ref_name) };
        let search_owner = |repository: RepositoryId| async move {
            let read = ReadRegister { repository: repository.clone(), name: name.clone() };
            let value = self.replicas.read_register(read).await?.map(Value::Data);
            let mut receipts = decode_receipts(value.as_ref())?;
            if !list_next_evictions(name, value.as_ref()).is_empty() {
                receipts.extend(self.search_archives(&repository, vec![digest]).await?);
            }
            Result::<_>::Ok(receipts)
        };
        let receipts =
            try_join_all(owners.iter().map(|owner| search_owner(owner.repository.clone()))).await?;
        let now = self.context.estimate_cluster_time();
        let is_valid = |receipt: &Receipt| receipt.digest == digest && now < receipt.time + SEARCH_DURATION;
        Ok(receipts.into_iter().flatten().find(is_valid))
    }
}
