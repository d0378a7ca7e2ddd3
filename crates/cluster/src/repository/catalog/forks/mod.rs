//! Creates forks. See `docs/forks.md`.
//!
//! A fork is in the group of its source, and gets its name as in a rename. **One transaction writes its root and its
//! branch**, so a name leads either to the complete fork or to none. The steps before it are invisible:
//!
//! 1. Commit the register of its sources, through which their erasures find it.
//! 2. Store its objects on a majority.
//! 3. Beside these two, write the catalog entry, which is invalid without the root.

pub(crate) mod erasure;
pub(crate) mod staging;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use futures_util::future::{OptionFuture, try_join};
use rand::RngExt;
use refquorum_replication::{Command, Rejection, UpdateOutcome, UpdateRequest, Value};
use refquorum_storage::Pin;
use refquorum_types::encoding::encode_value;
use refquorum_types::{
    ClusterVersion, ObjectId, RefName, RefTarget, RepositoryId, RepositoryKey, RepositoryName,
};

use self::staging::StageFork;
use super::backoff::Backoff;
use super::receipts::{CatalogRequest, CatalogResult};
use super::resolution::ObservedRoot;
use super::{MAX_ATTEMPT_COUNT, RepositorySettings, build_contention_error, refuse_if_unknown};
use crate::object_transfer::fork_objects::ForkContent;
use crate::replica_host::register_space::RegisterChange;
use crate::tables::registers::catalog::{
    CatalogEntry, FORK_SOURCES_NAME, MutableSettings, ROOT_NAME, RepositoryState, Root, RootRecord,
};
use crate::{Credential, Error, Repositories, Repository, Result};

/// What a fork starts from.
pub struct ForkSource {
    pub repository: Repository,
    pub commit: ObjectId,
    /// A merge base of `commit` and the source's default branch. The replicas pack the history up to it.
    pub merge_base: Option<ObjectId>,
    /// They keep `commit`, and so delay an erasure of it until that can find the fork.
    pub pins: Vec<Pin>,
}

impl Repositories {
    /// Makes final the rejection of a fork whose source is invalid for `reason`, and returns `None`. Returns the result of
    /// an earlier attempt of `request` instead, which needs no source any more.
    pub async fn reject_fork(
        self: &Arc<Self>,
        request: CatalogRequest,
        name: &RepositoryName,
        reason: &str,
    ) -> Result<Option<RepositorySettings>> {
        if request.digest.is_none() {
            return Ok(None);
        }
        self.start_receipt_sweep(request, name)?;
        let run_attempt = || async {
            // This fails an attempt that has resolved the source earlier, and has already looked for the receipt.
            match self.prepare_entry_replacement(request.credential, name).await {
                Ok(_) | Err(Error::RepositoryExists(_)) => Err(Error::InvalidRequest(format!(
                    "an earlier attempt with this Idempotency-Key was rejected: {reason}"
                ))),
                Err(error) => Err(error),
            }
        };
        match self.run_operation(request, name, run_attempt).await {
            Err(Error::InvalidRequest(_)) => Ok(None),
            result => result.map(|result: CatalogResult| Some(result.into_settings().0)),
        }
    }

    /// Creates `name`, whose only ref is `default_branch` with the commit of `source`.
    pub async fn create_fork(
        self: &Arc<Self>,
        request: impl Into<CatalogRequest>,
        name: &RepositoryName,
        default_branch: RefName,
        source: ForkSource,
    ) -> Result<RepositorySettings> {
        self.context.require_version(ClusterVersion::V7, "a fork")?;
        let request = request.into();
        self.start_receipt_sweep(request, name)?;
        self.context.check_load()?;
        let run_attempt = || self.run_fork(request, name, default_branch.clone(), &source);
        self.run_operation(request, name, run_attempt).await.map(|result| result.into_settings().0)
    }

    async fn run_fork(
        self: &Arc<Self>,
        request: CatalogRequest,
        name: &RepositoryName,
        default_branch: RefName,
        ForkSource { repository: source, commit, merge_base, .. }: &ForkSource,
    ) -> Result<CatalogResult> {
        let credential = request.credential;
        // This read follows the pin, so it shows an `allow_fsck_errors` that has admitted a pinned object.
        let read_source = try_join(source.read_refs([]), self.list_fork_sources(source));
        let (mut free_name, (snapshot, serials)) =
            try_join(self.prepare_entry_replacement(credential, name), read_source).await?;
        let allow_fsck_errors = source.check_name(&snapshot.0)?.allow_fsck_errors;
        let key = RepositoryKey::Git {
            object_format: source.get_object_format(),
            serial: self.context.create_generator().random(),
        };
        let fork = RepositoryId { group: source.get_id().group, key };
        let content = ForkContent {
            commit: *commit,
            branch: default_branch.clone(),
            shared_history: merge_base.map(|oid| (source.get_default_branch().clone(), oid)),
        };
        let staging = StageFork { source: source.get_id().clone(), fork: fork.clone(), content };
        let mut staging = Some(async {
            self.record_fork_sources(credential, &fork, serials.clone()).await?;
            self.stage_fork(staging).await
        });
        let (mut root, mut pins) =
            (ObservedRoot { repository: fork.clone(), value: Root::ABSENT, bytes: None }, Vec::new());
        let mut backoff = Backoff::default();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let entry = CatalogEntry {
                name: name.clone(),
                repository: fork.clone(),
                default_branch: default_branch.clone(),
                rename_nonce: None,
                predecessor: free_name.last_deleted,
                undelete_count: 0,
                undelete_nonce: self.context.environment.generate_random(),
                rename_count: 0,
                has_only_valid_objects: source.entry.has_only_valid_objects,
                initial_transfer_state: None,
                former_names: None,
                is_fork: true,
                created_at: self.get_creation_time(),
            };
            let write_entry = async {
                let swap = self.swap_entry(credential, name, free_name.entry_bytes, Some(&entry));
                let is_swapped = swap.await.map_err(refuse_if_unknown)?;
                // Whoever has replaced the entry of an earlier duplicate has published its receipt.
                Ok::<_, Error>((is_swapped, self.admit_attempt(request, name).await?))
            };
            let (pin, written) = tokio::join!(OptionFuture::from(staging.take()), write_entry);
            let (is_swapped, earlier_result) = written?;
            if let Some(result) = earlier_result {
                return Ok(result);
            }
            pins.extend(pin.transpose()?);
            let record = RootRecord {
                entry,
                state: RepositoryState::Live,
                settings: MutableSettings { allow_fsck_errors, ..MutableSettings::default() },
                receipt: request.build_receipt(name),
                deletion_position: None,
                write_count: 0,
            };
            let result = CatalogResult::from_record(&record);
            if is_swapped && self.commit_fork(credential, &root, record, *commit, &serials).await? {
                return Ok(result);
            }
            backoff.delay_attempt(&self.context).await;
            free_name = self.prepare_entry_replacement(credential, name).await?;
            // The root is read before the entry is written, so whoever finds that entry can fail this attempt.
            root = self.read_root(&fork).await?;
        }
        Err(build_contention_error(name))
    }

    /// Writes the root, the default branch, and again the sources. Returns false if another request for the name has rewritten the root.
    async fn commit_fork(
        &self,
        credential: Credential,
        old_root: &ObservedRoot,
        record: RootRecord,
        commit: ObjectId,
        serials: &[u8],
    ) -> Result<bool> {
        let (context, replicas) = (self.context.clone(), &self.replicas);
        let handle = replicas.open_voting_replica(&old_root.repository).await.map_err(|_| Error::Moved)?;
        let (branch, nonce) = (record.entry.default_branch.clone(), context.environment.generate_random());
        let root = encode_value(&Root::Recorded { record: Box::new(record), nonce });
        let sources = Some(Value::Data(serials.to_vec().into()));
        let commands = vec![
            Command {
                name: ROOT_NAME.clone(),
                expected: old_root.bytes.clone().map(Value::Data),
                new: Some(Value::Data(root.into())),
            },
            Command {
                name: branch,
                expected: None,
                new: Some(Value::Object(RefTarget { oid: commit, peeled: None })),
            },
            // No replica then has the fork without its sources, so no recovery separates them.
            Command { name: FORK_SOURCES_NAME.clone(), expected: sources.clone(), new: sources },
        ];
        replicas.check_update_space(handle.id.group, RegisterChange::from_commands(&handle.id, &commands))?;
        context.require_change_date().await?;
        replicas.confirm_revocations(&handle).await.map_err(|error| context.build_no_quorum_error(error))?;
        let actor = context.build_actor(&credential);
        let is_token_valid = move || context.check_credential(credential).is_ok();
        let authorization = Some(replicas.build_authorization(&handle, is_token_valid));
        let request = UpdateRequest { commands, actor, authorization, ..UpdateRequest::default() };
        match replicas.update_registers(&handle, request).await {
            UpdateOutcome::Committed => Ok(true),
            UpdateOutcome::Rejected(rejections)
                if matches!(rejections[..], [(0, Rejection::Stale { .. })]) =>
            {
                Ok(false)
            }
            UpdateOutcome::Superseded if let Err(error) = self.context.check_credential(credential) => {
                Err(error)
            }
            UpdateOutcome::Rejected(_) | UpdateOutcome::Superseded | UpdateOutcome::Refused => {
                Err(self.context.build_no_quorum_error(Error::describe_refused_update()))
            }
            UpdateOutcome::Unknown => Err(Error::from_unknown_update()),
        }
    }
}
