//! Deletes, undeletes and purges repositories.
//!
//! The repositories that were deleted under one name form a stack. The entry leads to its top, and each root to
//! the predecessor. Only an undeletion takes a repository off the stack, and it first replaces the entry.
//! Purges and expiry proceed from the bottom, so no retained repository lies below a permanently deleted one.

use std::collections::BTreeSet;
use std::sync::Arc;

use refquorum_types::{RepositoryId, RepositoryName};

use super::receipts::{CatalogRequest, CatalogResult};
use super::resolution::ObservedRoot;
use super::{MAX_ATTEMPT_COUNT, RepositorySettings, build_contention_error};
use crate::tables::registers::catalog::{RepositoryState, Root, RootRecord};
use crate::{Credential, Error, ForkNames, Repositories, Result};

/// The repositories of a name that a purge removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PurgeScope {
    All,
    /// Excludes the repository that has the name now.
    DeletedOnly,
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
        let operation = Box::pin(async {
            for _ in 0..MAX_ATTEMPT_COUNT {
                let resolution = self.resolve_valid_name(name).await?;
                if let Some(result) = self.find_result(request, name).await? {
                    return Ok(result);
                }
                let record = RootRecord {
                    state: RepositoryState::Retained,
                    receipt: request.build_receipt(name),
                    ..resolution.build_record()
                };
                let result = CatalogResult::from_record(&record);
                if self.swap_record(credential, &resolution.root, record).await? {
                    self.names.0.remove(name);
                    return Ok(result);
                }
            }
            Err(build_contention_error(name))
        });
        self.run_operation(request, name, operation).await.map(drop)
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
        let operation = Box::pin(async {
            for _ in 0..MAX_ATTEMPT_COUNT {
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
                if let Some(result) = self.find_result(request, name).await? {
                    return Ok(result);
                }
                // An undeletion of the same repository needs no fence, because its entry is equivalent.
                if self.expire_if_due(credential, &root).await.map_err(super::refuse_if_unknown)?
                    || (root.repository != resolution.entry.repository
                        && !self.fence_entry(credential, &resolution).await?)
                {
                    continue;
                }
                record.state = RepositoryState::Live;
                record.entry.undelete_count += 1;
                record.entry.undelete_nonce = self.context.environment.generate_random();
                record.receipt = request.build_receipt(name);
                let result = CatalogResult::from_record(&record);
                if self.assign_name(credential, Some(resolution.entry_bytes), &root, record).await? {
                    return Ok(result);
                }
            }
            Err(build_contention_error(name))
        });
        self.run_operation(request, name, operation).await.map(|result| result.into_settings().0)
    }

    /// Permanently deletes the repositories of `name`, and erases their objects from every disk. If a node could
    /// not erase them, the purge has taken effect but fails, and a repetition completes it. Returns their forks.
    ///
    /// A client can observe that a repository is purged only when it is the top of the stack and the name is free.
    /// All below it were purged earlier, so the purge appears atomic, even if it stops halfway.
    pub async fn purge_repositories(
        self: &Arc<Self>,
        request: impl Into<CatalogRequest>,
        name: &RepositoryName,
        scope: PurgeScope,
    ) -> Result<ForkNames> {
        let request @ CatalogRequest { credential, .. } = request.into();
        self.start_receipt_sweep(request, name)?;
        'attempts: for _ in 0..MAX_ATTEMPT_COUNT {
            let Some(stack) = self.read_checked_names(self.read_stack(name, scope)).await? else { continue };
            let records: Vec<_> = stack.iter().map(|(_, record)| record).collect();
            if let Some(result) = self.find_result_among(request.build_receipt(name), &records).await? {
                return self.complete_purge(credential, name, result.repository).await;
            }
            if stack.is_empty() {
                let live = self.resolve_name(name).await?.filter(|resolution| resolution.is_valid());
                let purged_ids = self.read_purged_ids(name).await?;
                self.collector
                    .check_bundles_of_name(name, purged_ids, live.map(|live| live.entry.repository))
                    .await?;
                return Err(Error::RepositoryNotFound(name.clone()));
            }
            let mut purged = Vec::new();
            for (index, (root, record)) in stack.into_iter().enumerate().rev() {
                let result = if request.digest.is_some() {
                    // Rewriting even a purged root fails a duplicate for which that root is the top of the stack.
                    let receipt = request.build_receipt(name).filter(|_| index == 0);
                    let record = RootRecord { state: RepositoryState::Purged, receipt, ..record.clone() };
                    self.swap_record(credential, &root, record).await
                } else {
                    self.purge_repository(credential, root, &record, scope).await
                };
                match result {
                    Ok(false) if request.digest.is_some() => continue 'attempts,
                    Ok(is_purged) => purged.extend(is_purged.then_some(record.entry.repository)),
                    Err(error) if purged.is_empty() => return Err(error),
                    Err(error) => {
                        let message = format!("only some repositories of {name} are purged: {error}");
                        return Err(Error::OutcomeUnknown(message));
                    }
                }
            }
            if !purged.is_empty() {
                self.names.0.remove(name);
                return self.erase_purged(credential, name, purged).await;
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
    ) -> Result<ForkNames> {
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
    ) -> Result<ForkNames> {
        for repository in &purged {
            self.count_erasure(credential, repository).await.map_err(|error| {
                Error::OutcomeUnknown(format!("{name} is purged, but not erased: {error}; repeat the purge"))
            })?;
        }
        self.collector.erase_garbage(purged.clone(), None).await.map_err(|failures| {
            Error::OutcomeUnknown(format!(
                "{name} is purged, but {failures}; repeat the purge, with deleted_only if the name is in use again"
            ))
        })?;
        let forks = self.erase_interrupted_forks(purged.clone()).await.map_err(|error| {
            Error::OutcomeUnknown(format!(
                "{name} is purged, but the check of its forks failed: {error}; repeat the purge, with deleted_only if the name is in use again"
            ))
        })?;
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
