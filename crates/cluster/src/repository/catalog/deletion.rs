//! Deletes, undeletes and purges repositories.
//!
//! The repositories that were deleted under one name form a stack. The entry leads to its top, and each root to
//! the predecessor. Only an undeletion takes a repository off the stack, and it first replaces the entry.
//! Purges and expiry proceed from the bottom, so no retained repository lies below a permanently deleted one.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::Arc;

use refquorum_types::{ClusterVersion, Epoch, RepositoryId, RepositoryName};

use super::backoff::Backoff;
use super::receipts::{CatalogRequest, CatalogResult, ReceiptState};
use super::resolution::ObservedRoot;
use super::{MAX_ATTEMPT_COUNT, RepositorySettings, build_contention_error};
use crate::tables::registers::catalog::{DeletionPosition, RepositoryState, Root, RootRecord};
use crate::{Credential, Error, Relatives, Repositories, Result};

/// The repositories of a name that a purge removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PurgeScope {
    All,
    /// Excludes the repository that has the name now.
    DeletedOnly,
}

/// What a purge has left to erase.
enum PurgedRepositories {
    /// Those that this attempt has purged, oldest first.
    Listed(Vec<RepositoryId>),
    /// The top of the stack that a duplicate has purged, and its predecessors.
    Chain(RepositoryId),
}

impl From<CatalogResult> for PurgedRepositories {
    fn from(result: CatalogResult) -> Self {
        Self::Chain(result.repository)
    }
}

/// Without `deleted_only`, the repetition would also purge a repository that has got the name since.
fn build_erasure_error(name: &RepositoryName, cause: impl Display) -> Error {
    Error::OutcomeUnknown(format!("{name} is purged, but {cause}; repeat the purge with deleted_only"))
}

impl Repositories {
    /// Frees the name at once. The repository keeps its refs, history and objects until it expires or is purged.
    pub async fn delete_repository(
        self: &Arc<Self>,
        request: impl Into<CatalogRequest>,
        name: &RepositoryName,
    ) -> Result<()> {
        let request @ CatalogRequest { credential, .. } = request.into();
        self.start_receipt_sweep(request, name)?;
        let run_attempt = || async {
            for _ in 0..MAX_ATTEMPT_COUNT {
                let recovery_epoch = self.get_name_recovery_epoch(name)?;
                let resolution = self.resolve_valid_name(name).await?;
                if self.get_name_recovery_epoch(name)? != recovery_epoch {
                    continue;
                }
                let position = DeletionPosition { recovery_epoch, entry_version: resolution.entry_version };
                let request = CatalogRequest { ignores_receipt_limit: true, ..request };
                if let Some(result) = self.admit_attempt(request, name).await? {
                    return Ok(result);
                }
                let record = RootRecord {
                    state: RepositoryState::Retained,
                    receipt: request.build_receipt(name),
                    deletion_position: self.context.has_version(ClusterVersion::V8).then_some(position),
                    ..resolution.build_record()
                };
                let result = CatalogResult::from_record(&record);
                if self.swap_record(credential, &resolution.root, record).await? {
                    self.names.0.remove(name);
                    return Ok(result);
                }
            }
            Err(build_contention_error(name))
        };
        self.run_operation(request, name, run_attempt).await.map(drop)
    }

    fn get_name_recovery_epoch(&self, name: &RepositoryName) -> Result<Option<Epoch>> {
        let map = self.context.require_map()?;
        Ok(map.recoveries.get(&map.get_group_for_name(name)).map(|recovery| recovery.epoch))
    }

    /// Restores the retained repository that was last deleted under `name`.
    pub async fn undelete_repository(
        self: &Arc<Self>,
        request: impl Into<CatalogRequest>,
        name: &RepositoryName,
    ) -> Result<RepositorySettings> {
        let request @ CatalogRequest { credential, .. } = request.into();
        self.start_receipt_sweep(request, name)?;
        let build_absence_error = || Error::DeletedRepositoryNotFound(name.clone());
        let run_attempt = || async {
            let mut backoff = Backoff::default();
            for _ in 0..MAX_ATTEMPT_COUNT {
                backoff.delay_attempt(&self.context).await;
                let resolution = self.read_checked_names(self.resolve_name(name)).await?;
                let resolution = resolution.ok_or_else(build_absence_error)?;
                if resolution.is_valid() {
                    return Err(Error::RepositoryExists(name.clone()));
                }
                let deleted = self.read_deleted(name, resolution.get_last_deleted()).await?;
                let Some((root, mut record)) =
                    deleted.filter(|(_, record)| record.state == RepositoryState::Retained)
                else {
                    if self.is_resolution_current(&resolution).await? {
                        return Err(build_absence_error());
                    }
                    continue;
                };
                if let Some(result) = self.admit_attempt(request, name).await? {
                    return Ok(result);
                }
                // An undeletion of the same repository needs no fence, because its entry is equivalent.
                if self.expire_if_due(credential, &root).await.map_err(super::refuse_if_unknown)?
                    || (root.repository != resolution.entry.repository
                        && !self.fence_entry(credential, &resolution).await?)
                {
                    continue;
                }
                (record.state, record.deletion_position) = (RepositoryState::Live, None);
                record.entry.undelete_count += 1;
                record.entry.undelete_nonce = self.context.environment.generate_random();
                record.receipt = request.build_receipt(name);
                let result = CatalogResult::from_record(&record);
                if self.assign_name(credential, Some(resolution.entry_bytes), &root, record).await? {
                    return Ok(result);
                }
            }
            Err(build_contention_error(name))
        };
        self.run_operation(request, name, run_attempt).await.map(|result| result.into_settings().0)
    }

    /// Permanently deletes the repositories of `name`, and erases their objects from every disk. If a node could
    /// not erase them, the purge has taken effect but fails, and a repetition completes it. Returns their relatives.
    ///
    /// A client can observe that a repository is purged only when it is the top of the stack and the name is free.
    /// All below it were purged earlier, so the purge appears atomic, even if it stops halfway.
    pub async fn purge_repositories(
        self: &Arc<Self>,
        request: impl Into<CatalogRequest>,
        name: &RepositoryName,
        scope: PurgeScope,
    ) -> Result<Relatives> {
        let request @ CatalogRequest { credential, .. } = request.into();
        self.start_receipt_sweep(request, name)?;
        let run_attempt = || async {
            let mut has_effect = false;
            self.purge_stack(request, name, scope, &mut has_effect).await.map_err(|error| match has_effect {
                true => {
                    Error::OutcomeUnknown(format!("only some repositories of {name} are purged: {error}"))
                }
                false => error,
            })
        };
        match self.run_operation(request, name, run_attempt).await? {
            PurgedRepositories::Listed(purged) => self.erase_purged(credential, name, purged).await,
            PurgedRepositories::Chain(top) => {
                self.complete_purge(credential, name, top).await.map_err(|error| match error {
                    Error::OutcomeUnknown(_) => error,
                    error => build_erasure_error(name, format_args!("not erased: {error}")),
                })
            }
        }
    }

    /// Writes the roots of a purge, and sets `has_effect` after the first.
    async fn purge_stack(
        self: &Arc<Self>,
        request: CatalogRequest,
        name: &RepositoryName,
        scope: PurgeScope,
        has_effect: &mut bool,
    ) -> Result<PurgedRepositories> {
        let credential = request.credential;
        let mut backoff = Backoff::default();
        'attempts: for _ in 0..MAX_ATTEMPT_COUNT {
            backoff.delay_attempt(&self.context).await;
            let Some(stack) = self.read_checked_names(self.read_stack(name, scope)).await? else { continue };
            if stack.is_empty() {
                if let Some(receipt) = request.build_receipt(name)
                    && let ReceiptState::Committed(result) = self.read_receipt_of_name(&receipt).await?
                {
                    crate::repetition::record_repetition();
                    return Ok((*result).into());
                }
                let live = self.resolve_name(name).await?.filter(|resolution| resolution.is_valid());
                let purged_ids = self.read_purged_ids(name).await?;
                self.collector
                    .check_bundles_of_name(name, purged_ids, live.map(|live| live.entry.repository))
                    .await?;
                return Err(Error::RepositoryNotFound(name.clone()));
            }
            let records: Vec<_> = stack.iter().map(|(_, record)| record).collect();
            if let Some(result) = self.admit_attempt_among(request, name, &records).await? {
                return Ok(result.into());
            }
            let mut purged = Vec::new();
            for (index, (root, record)) in stack.into_iter().enumerate().rev() {
                let is_purged = if request.digest.is_some() {
                    // Rewriting even a purged root fails a duplicate for which that root is the top of the stack.
                    let receipt = request.build_receipt(name).filter(|_| index == 0);
                    let record = RootRecord { state: RepositoryState::Purged, receipt, ..record.clone() };
                    self.swap_record(credential, &root, record).await?
                } else {
                    self.purge_repository(credential, root, &record, scope).await?
                };
                if is_purged {
                    *has_effect = true;
                    purged.push(record.entry.repository);
                } else if request.digest.is_some() {
                    continue 'attempts;
                }
            }
            if !purged.is_empty() {
                self.names.0.remove(name);
                return Ok(PurgedRepositories::Listed(purged));
            }
        }
        Err(build_contention_error(name))
    }

    /// Erases what an earlier purge of `top` and its predecessors has not erased yet.
    async fn complete_purge(
        self: &Arc<Self>,
        credential: Credential,
        name: &RepositoryName,
        top: RepositoryId,
    ) -> Result<Relatives> {
        let chain = self.read_deleted_chain(name, Some(top.clone())).await?.into_iter();
        let purged = chain.filter(|(root, _)| root.value.is_permanently_deleted());
        let purged: Vec<_> = purged.map(|(root, _)| root.repository).rev().collect();
        if purged.is_empty() {
            return self.erase_interrupted_forks(vec![top]).await;
        }
        self.erase_purged(credential, name, purged).await
    }

    /// Returns the repositories of `name` as of one moment, newest first, or `None` after a concurrent change.
    async fn read_stack(
        &self,
        name: &RepositoryName,
        scope: PurgeScope,
    ) -> Result<Option<Vec<(ObservedRoot, RootRecord)>>> {
        let Some(resolution) = self.resolve_name(name).await? else { return Ok(Some(Vec::new())) };
        let mut stack = self.read_deleted_chain(name, resolution.get_last_deleted().cloned()).await?;
        if !self.is_resolution_current(&resolution).await? {
            return Ok(None);
        }
        if resolution.is_valid() && scope == PurgeScope::All {
            let record = resolution.build_record();
            stack.insert(0, (resolution.root, record));
        }
        Ok(Some(stack))
    }

    /// Returns `next` and its predecessors, as far as they are deleted under `name`.
    pub(super) async fn read_deleted_chain(
        &self,
        name: &RepositoryName,
        mut next: Option<RepositoryId>,
    ) -> Result<Vec<(ObservedRoot, RootRecord)>> {
        // The recovery of one group from an old copy can close a cycle.
        let (mut chain, mut visited) = (Vec::new(), BTreeSet::new());
        while let Some((root, record)) = self.read_deleted(name, next.as_ref()).await?
            && visited.insert(root.repository.clone())
        {
            next = record.entry.predecessor.clone();
            chain.push((root, record));
        }
        Ok(chain)
    }

    /// Returns false if the repository has left `scope` or was renamed since `root` and `record` were read.
    async fn purge_repository(
        &self,
        credential: Credential,
        mut root: ObservedRoot,
        record: &RootRecord,
        scope: PurgeScope,
    ) -> Result<bool> {
        let is_excluded = |current: &RootRecord| {
            !current.entry.has_same_naming(&record.entry)
                || (current.state == RepositoryState::Live && scope == PurgeScope::DeletedOnly)
        };
        for _ in 0..MAX_ATTEMPT_COUNT {
            if root.value.get_record().is_some_and(is_excluded) {
                return Ok(false);
            }
            let purged_record = RootRecord { state: RepositoryState::Purged, ..record.clone() };
            if root.value.is_permanently_deleted()
                || self.swap_record(credential, &root, purged_record).await?
            {
                return Ok(true);
            }
            root = self.read_root(&root.repository).await?;
        }
        Err(build_contention_error(&record.entry.name))
    }

    async fn erase_purged(
        self: &Arc<Self>,
        credential: Credential,
        name: &RepositoryName,
        purged: Vec<RepositoryId>,
    ) -> Result<Relatives> {
        for repository in &purged {
            self.count_erasure(credential, repository)
                .await
                .map_err(|error| build_erasure_error(name, format_args!("not erased: {error}")))?;
        }
        let erasure = self.collector.erase_garbage(purged.clone(), None).await;
        let (_, forks) = self
            .complete_erasure(purged.clone(), erasure)
            .await
            .map_err(|cause| build_erasure_error(name, cause))?;
        let remove_records = async {
            self.record_purged_ids(credential, name, &purged).await?;
            for repository in &purged {
                self.swap_root(credential, &self.read_root(repository).await?, Root::Deleted).await?;
            }
            self.remove_unused_entry(credential, name).await
        };
        // After a failure, the next purge of the name only erases more than it has to.
        if let Err(error) = remove_records.await {
            tracing::debug!(%name, %error, "cannot remove the records of purged repositories");
        }
        Ok(forks)
    }
}
