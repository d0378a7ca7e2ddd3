//! Makes catalog operations idempotent. See `journal/idempotency-header.md`.
//!
//! A receipt is a register beside the entry of the requested name. A creation writes both in one transaction. Any
//! other operation takes effect in a root, which can be in another group, so it writes a [`PendingReceipt`] into that
//! root. **Whoever replaces the root, or the entry that leads to it, first publishes that receipt to its register.**
//!
//! An attempt looks for the receipt after it has read the root that it will swap. It therefore either finds the
//! receipt of a duplicate, or its swap fails. The same register holds the [rejection](super::rejections) of a request.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use refquorum_replication::UpdateRequest;
use refquorum_types::encoding::{decode_value, encode_value};
use refquorum_types::{ClusterVersion, NodeId, ObjectFormat, RefName, RepositoryId, RepositoryName};
use serde::{Deserialize, Serialize};

use super::rejections::{Rejection, StoredRejection};
use super::{MAX_ATTEMPT_COUNT, RepositorySettings, build_contention_error, refuse_if_unknown};
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::repository::receipts::{SWEPT_REGISTER_COUNT, iterate_registers};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::registers::catalog::{MutableSettings, PendingReceipt, Root, RootRecord};
use crate::{Credential, Error, Repositories, RequestDigest, Result};

/// The receipts of one name may take `max_refs_size` divided by this.
const RECEIPT_LIMIT_DIVISOR: u64 = 8;

/// The client of a catalog operation.
#[derive(Clone, Copy)]
pub struct CatalogRequest {
    pub credential: Credential,
    /// Of the operations with one digest and name, at most one takes effect. Requires cluster version 7.
    pub digest: Option<RequestDigest>,
    /// Set for an admin token, so that the receipts of other tokens cannot block it.
    pub ignores_receipt_limit: bool,
}

impl From<Credential> for CatalogRequest {
    fn from(credential: Credential) -> Self {
        Self { credential, digest: None, ignores_receipt_limit: false }
    }
}

impl CatalogRequest {
    pub(super) fn build_receipt(self, name: &RepositoryName) -> Option<PendingReceipt> {
        self.digest.map(|digest| PendingReceipt { name: name.clone(), digest })
    }
}

/// The value of a receipt's register: the repository directly after the operation.
#[derive(Serialize, Deserialize)]
pub(super) struct CatalogResult {
    object_format: ObjectFormat,
    default_branch: RefName,
    settings: MutableSettings,
    pub repository: RepositoryId,
}

#[cfg(test)]
refquorum_golden::register_type!("catalog-result", CatalogResult);

impl CatalogResult {
    pub fn from_record(RootRecord { entry, settings, .. }: &RootRecord) -> Self {
        Self {
            object_format: entry.repository.get_object_format(),
            default_branch: settings.default_branch.as_ref().unwrap_or(&entry.default_branch).clone(),
            settings: settings.clone(),
            repository: entry.repository.clone(),
        }
    }

    pub fn encode_register(&self) -> Bytes {
        encode_value(self).into()
    }

    pub fn into_settings(self) -> (RepositorySettings, MutableSettings) {
        let Self { object_format, default_branch, settings, .. } = self;
        (RepositorySettings { default_branch, object_format }, settings)
    }
}

/// What the earlier attempts of a request have stored.
pub(super) enum ReceiptState {
    /// `registers_size` is that of all registers of the name.
    Absent {
        registers_size: u64,
    },
    /// Has the value of the register.
    ProposedRejection(Bytes),
    Rejected(Rejection),
    Committed(Box<CatalogResult>),
}

/// Deletes the expired ones among the receipts of a name that follow `digest`, which are a random sample.
#[derive(Serialize, Deserialize)]
pub(crate) struct SweepReceipts {
    catalog_id: RepositoryId,
    digest: RequestDigest,
}

impl Rpc for SweepReceipts {
    const PATH: &'static str = "/sweep-receipts";
    type Service = Repositories;
    type Response = ();

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<()> {
        let handle = repositories.replicas.open_voting_replica(&self.catalog_id).await?;
        let (registers, cursor) = (handle.get_registers(), self.digest.build_register_name());
        let sample = iterate_registers(&registers, &cursor)
            .take(SWEPT_REGISTER_COUNT)
            .map(|(name, value)| (name.clone(), value.clone()))
            .collect();
        let commands = repositories.select_expired_receipts(&self.catalog_id, sample).await?;
        if !commands.is_empty() {
            repositories
                .replicas
                .update_registers(&handle, UpdateRequest { commands, ..UpdateRequest::default() })
                .await;
        }
        Ok(())
    }
}

impl Repositories {
    /// Bounds the receipts of `name`, to which `request` may add one. The next request makes up for a failure.
    pub(super) fn start_receipt_sweep(
        self: &Arc<Self>,
        request: CatalogRequest,
        name: &RepositoryName,
    ) -> Result<()> {
        let Some(digest) = request.digest else { return Ok(()) };
        let (repositories, catalog_id) = (self.clone(), self.get_catalog_id(name)?);
        if let Some(node) = self.context.list_coordinators(catalog_id.group).next() {
            self.context.spawn_task(async move {
                if let Err(error) = repositories.call_node(node, SweepReceipts { catalog_id, digest }).await {
                    tracing::debug!(%error, "cannot delete the expired receipts of a name");
                }
            });
        }
        Ok(())
    }

    pub(super) fn build_receipt_swap(
        &self,
        PendingReceipt { name, digest }: &PendingReceipt,
        expected: Option<Bytes>,
        new: Option<Bytes>,
    ) -> Result<SwapRegister> {
        let (repository, name) = (self.get_catalog_id(name)?, digest.build_register_name());
        Ok(SwapRegister { repository, name, expected, new, removes_descendants: false })
    }

    /// Returns false unless the register of `receipt` had the value `expected`.
    pub(super) async fn swap_receipt(
        &self,
        receipt: &PendingReceipt,
        expected: Option<Bytes>,
        new: Option<Bytes>,
    ) -> Result<bool> {
        let swap = self.build_receipt_swap(receipt, expected, new)?;
        Box::pin(self.replicas.swap_register(Credential::for_node(), swap)).await.map_err(refuse_if_unknown)
    }

    /// Ensures that the receipt in `root`, if it has one, is in its register.
    pub(super) async fn publish_receipt(&self, root: &Root) -> Result<()> {
        let Some(record @ RootRecord { receipt: Some(receipt), .. }) = root.get_record() else {
            return Ok(());
        };
        let mut expected = None;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let new = Some(CatalogResult::from_record(record).encode_register());
            if self.swap_receipt(receipt, expected, new).await?
                || !self.context.has_version(ClusterVersion::V8)
            {
                return Ok(());
            }
            expected = match self.read_receipt(receipt, &[]).await? {
                ReceiptState::Absent { .. } => None,
                ReceiptState::ProposedRejection(bytes) => Some(bytes),
                ReceiptState::Rejected(_) | ReceiptState::Committed(_) => return Ok(()),
            };
        }
        Err(build_contention_error(&receipt.name))
    }

    /// Moves `receipt` from the root of a renamed repository to its register, so that the next write of the root does
    /// not need the group of the old name. The nonce stays, because it is the version of the settings.
    pub(super) async fn move_receipt(
        &self,
        repository: &RepositoryId,
        receipt: Option<PendingReceipt>,
    ) -> Result<()> {
        if receipt.is_none() {
            return Ok(());
        }
        let root = self.read_root(repository).await?;
        let mut new = root.value.clone();
        if let Root::Recorded { record, .. } = &mut new
            && record.receipt.take() == receipt
        {
            self.swap_root(Credential::for_node(), &root, new).await?;
        }
        Ok(())
    }

    /// Looks for `receipt` in `records`, which the caller has read, and then in its register.
    pub(super) async fn read_receipt(
        &self,
        receipt: &PendingReceipt,
        records: &[&RootRecord],
    ) -> Result<ReceiptState> {
        if let Some(record) = records.iter().find(|record| record.receipt.as_ref() == Some(receipt)) {
            return Ok(ReceiptState::Committed(Box::new(CatalogResult::from_record(record))));
        }
        let (repository, name) = (self.get_catalog_id(&receipt.name)?, receipt.digest.build_register_name());
        let register = self.read_catalog_register(ReadRegister { repository, name }).await?;
        let Some(bytes) = register.value else {
            return Ok(ReceiptState::Absent { registers_size: register.registers_size });
        };
        Ok(match StoredRejection::decode_register(&bytes)? {
            Some(StoredRejection::Proposed { .. }) => ReceiptState::ProposedRejection(bytes),
            Some(StoredRejection::Final(rejection)) => ReceiptState::Rejected(rejection),
            None => ReceiptState::Committed(Box::new(decode_value(&bytes)?)),
        })
    }

    /// Looks for `receipt` in the root to which its name leads, and then in its register.
    pub(super) async fn read_receipt_of_name(&self, receipt: &PendingReceipt) -> Result<ReceiptState> {
        let resolution = self.resolve_name(&receipt.name).await?;
        let record = resolution.as_ref().and_then(|resolution| resolution.root.value.get_record());
        self.read_receipt(receipt, record.as_slice()).await
    }

    /// A rejection would have to be final, which needs a receipt too, so the error is a refusal.
    pub(super) fn check_receipt_limit(
        &self,
        request: CatalogRequest,
        name: &RepositoryName,
        registers_size: u64,
    ) -> Result<()> {
        let max_size = self.context.config.limits.max_refs_size / RECEIPT_LIMIT_DIVISOR;
        if registers_size > max_size && !request.ignores_receipt_limit {
            return Err(Error::Overloaded(format!(
                "the idempotency receipts of 24 hours of {name} exceed {max_size} bytes (max_refs_size / \
                 {RECEIPT_LIMIT_DIVISOR}); omit the header Idempotency-Key, or use an admin token"
            )));
        }
        Ok(())
    }

    /// Returns the result or the rejection of a duplicate of `request`, or `None` if this attempt may take effect. Call it
    /// once the reads of the attempt have passed its checks. `records` are those that may have the pending receipt.
    pub(super) async fn admit_attempt_among(
        &self,
        request: CatalogRequest,
        name: &RepositoryName,
        records: &[&RootRecord],
    ) -> Result<Option<CatalogResult>> {
        let Some(receipt) = request.build_receipt(name) else { return Ok(None) };
        for _ in 0..MAX_ATTEMPT_COUNT {
            match self.read_receipt(&receipt, records).await? {
                ReceiptState::Absent { registers_size } => {
                    return self.check_receipt_limit(request, name, registers_size).map(|()| None);
                }
                ReceiptState::ProposedRejection(bytes) => {
                    if self.swap_receipt(&receipt, Some(bytes), None).await? {
                        return Ok(None);
                    }
                }
                ReceiptState::Rejected(rejection) => return Err(rejection.into()),
                ReceiptState::Committed(result) => {
                    crate::repetition::record_repetition();
                    return Ok(Some(*result));
                }
            }
        }
        Err(build_contention_error(name))
    }

    /// Like [`Self::admit_attempt_among`], for a request other than a purge.
    pub(super) async fn admit_attempt(
        &self,
        request: CatalogRequest,
        name: &RepositoryName,
    ) -> Result<Option<CatalogResult>> {
        if request.digest.is_none() {
            return Ok(None);
        }
        let resolution = self.resolve_name(name).await?;
        let record = resolution.as_ref().and_then(|resolution| resolution.root.value.get_record());
        self.admit_attempt_among(request, name, record.as_slice()).await
    }
}
