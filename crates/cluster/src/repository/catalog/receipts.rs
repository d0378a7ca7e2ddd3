//! Makes catalog operations idempotent. See `journal/idempotency-header.md`.
//!
//! A receipt is a register beside the entry of the requested name. A creation writes both in one transaction. Any
//! other operation takes effect in a root, which can be in another group, so it writes a [`PendingReceipt`] into that
//! root. **Whoever replaces the root, or the entry that leads to it, first publishes that receipt to its register.**
//!
//! An attempt looks for the receipt after it has read the root that it will swap. It therefore either finds the
//! receipt of a duplicate, or its swap fails.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use refquorum_replication::UpdateRequest;
use refquorum_types::encoding::{decode_value, encode_value};
use refquorum_types::{NodeId, ObjectFormat, RefName, RepositoryId, RepositoryName};
use serde::{Deserialize, Serialize};

use super::{RepositorySettings, refuse_if_unknown};
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::repository::receipts::{SWEPT_REGISTER_COUNT, iterate_registers};
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::registers::catalog::{MutableSettings, PendingReceipt, Root, RootRecord};
use crate::{Credential, Error, Repositories, RequestDigest, Result};

/// The client of a catalog operation.
#[derive(Clone, Copy)]
pub struct CatalogRequest {
    pub credential: Credential,
    /// Of the operations with one digest and name, at most one takes effect. Requires cluster version 7.
    pub digest: Option<RequestDigest>,
}

impl From<Credential> for CatalogRequest {
    fn from(credential: Credential) -> Self {
        Self { credential, digest: None }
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

    pub fn into_settings(self) -> (RepositorySettings, MutableSettings) {
        let Self { object_format, default_branch, settings, .. } = self;
        (RepositorySettings { default_branch, object_format }, settings)
    }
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

    /// Returns the creation of the register for the receipt in `record`, if it has one.
    pub(super) fn build_receipt_swap(&self, record: &RootRecord) -> Result<Option<SwapRegister>> {
        let Some(PendingReceipt { name, digest }) = &record.receipt else { return Ok(None) };
        Ok(Some(SwapRegister {
            repository: self.get_catalog_id(name)?,
            name: digest.build_register_name(),
            expected: None,
            new: Some(encode_value(&CatalogResult::from_record(record)).into()),
            removes_descendants: false,
        }))
    }

    /// Ensures that the receipt in `root`, if it has one, is in its register.
    pub(super) async fn publish_receipt(&self, root: &Root) -> Result<()> {
        if let Some(record) = root.get_record()
            && let Some(swap) = self.build_receipt_swap(record)?
        {
            let swap = self.replicas.swap_register(Credential::for_node(), swap);
            Box::pin(swap).await.map_err(refuse_if_unknown)?;
        }
        Ok(())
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
    pub(super) async fn find_result_among(
        &self,
        receipt: Option<PendingReceipt>,
        records: &[&RootRecord],
    ) -> Result<Option<CatalogResult>> {
        let Some(PendingReceipt { name, digest }) = &receipt else { return Ok(None) };
        if let Some(record) = records.iter().find(|record| record.receipt == receipt) {
            return Ok(Some(CatalogResult::from_record(record)));
        }
        let read =
            ReadRegister { repository: self.get_catalog_id(name)?, name: digest.build_register_name() };
        Ok(self.read_catalog_register(read).await?.0.map(|bytes| decode_value(&bytes)).transpose()?)
    }

    /// Returns the result of a duplicate of `request` that took effect before the call. It is not a purge.
    pub(super) async fn find_result(
        &self,
        request: CatalogRequest,
        name: &RepositoryName,
    ) -> Result<Option<CatalogResult>> {
        if request.digest.is_none() {
            return Ok(None);
        }
        let resolution = self.resolve_name(name).await?;
        let record = resolution.as_ref().and_then(|resolution| resolution.root.value.get_record());
        self.find_result_among(request.build_receipt(name), record.as_slice()).await
    }

    /// Runs `operation`, and replaces its rejection by the result of a duplicate, which may have caused it.
    pub(super) async fn run_operation(
        &self,
        request: CatalogRequest,
        name: &RepositoryName,
        operation: impl Future<Output = Result<CatalogResult>>,
    ) -> Result<CatalogResult> {
        match operation.await {
            Err(
                error @ (Error::RepositoryNotFound(_)
                | Error::DeletedRepositoryNotFound(_)
                | Error::RepositoryExists(_)),
            ) => self.find_result(request, name).await?.ok_or(error),
            result => result,
        }
    }
}
