//! Maps names to repositories, and creates, renames and deletes them.
//!
//! Each name has a catalog entry: one register in the group that the name hashes to. Each Git repository
//! has a root register, `refs`, which overlaps all of its refs and holds its current name. **An entry is
//! valid only while the root agrees with it.** Every read and update of refs covers the root, so an
//! outdated entry, cached or stored, never leads to a wrong answer.

mod backoff;
mod deletion;
pub(crate) mod discarded_names;
pub(crate) mod expiry;
pub(crate) mod forks;
pub(crate) mod name_check;
pub(crate) mod name_repair;
pub(crate) mod nameless;
mod purged_ids;
pub(super) mod receipt_owners;
pub(super) mod receipts;
mod rejections;
pub(crate) mod renamed;
mod resolution;

use std::sync::Arc;

use quick_cache::sync::Cache;
use rand::RngExt;
use refquorum_replication::Value;
use refquorum_types::{
    Epoch, GroupId, ObjectFormat, RefName, RepositoryId, RepositoryKey, RepositoryName, TransferState,
};

use self::backoff::Backoff;
pub use self::deletion::PurgeScope;
use self::receipts::{CatalogRequest, CatalogResult};
pub(super) use self::resolution::NameObservation;
use super::Repositories;
use crate::encoding::{decode_value, encode_value};
use crate::tables::registers::catalog::{
    CatalogEntry, ENTRY_NAME, MutableSettings, ROOT_NAME, RepositoryState, Root, RootRecord,
    find_changed_default_branch,
};
use crate::tables::registers::fork_sources::Serial;
use crate::tables::registers::records::read_stored_value;
use crate::{Error, RefSnapshot, Repository, Result};

const CACHED_NAME_COUNT: usize = 32_768;
/// Bounds the retries of an operation that races with others on the same name.
const MAX_ATTEMPT_COUNT: usize = 16;

/// The properties that a repository gets at its creation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RepositorySettings {
    /// A full name, such as `refs/heads/main`.
    pub default_branch: RefName,
    pub object_format: ObjectFormat,
}

/// Each entry has the recovery epoch from before it was read. A recovery can discard an entry that its root validates.
pub(crate) struct NameCache(Cache<RepositoryName, (Option<Epoch>, Arc<CatalogEntry>)>);

impl Default for NameCache {
    fn default() -> Self {
        Self(Cache::new(CACHED_NAME_COUNT))
    }
}

fn build_contention_error(name: &RepositoryName) -> Error {
    Error::Overloaded(format!("concurrent requests keep changing the repository {name}"))
}

/// For a preparatory write, which has no visible effect whether or not it happened.
fn refuse_if_unknown(error: Error) -> Error {
    match error {
        Error::OutcomeUnknown(_) => Error::from_refused_update(),
        error => error,
    }
}

/// The serial tells apart two repositories of one name whose roots are absent.
fn format_settings_version(repository: &RepositoryId, root: &Root) -> String {
    let RepositoryKey::Git { serial, .. } = &repository.key else {
        unreachable!("only a Git repository has a root")
    };
    serial.iter().chain(&root.get_nonce().to_be_bytes()).map(|byte| format!("{byte:02x}")).collect()
}

impl Repository {
    /// Returns the settings in `snapshot`, and their `expected_version` for [`Repositories::update_settings`].
    pub fn get_versioned_settings(&self, snapshot: &RefSnapshot) -> Result<(MutableSettings, String)> {
        let root = Root::decode_register(snapshot.0.get_value(ROOT_NAME.as_str()))?;
        Ok((root.get_settings(&self.entry), format_settings_version(&self.entry.repository, &root)))
    }

    /// Returns the settings of the local replica, which are at least as new as its last read.
    pub fn get_settings(&self) -> MutableSettings {
        let root = Root::decode_register(self.handle.get_registers().get_value(ROOT_NAME.as_str()));
        // A root that cannot be decoded validates no entry, so the request fails at its read or update.
        root.map(|root| root.get_settings(&self.entry)).unwrap_or_default()
    }

    /// Returns what binds a token to this repository until its next rename or deletion.
    pub fn get_token_key(&self) -> RepositoryKey {
        self.entry.get_token_key()
    }
}

/// Returns [`MutableSettings::allow_fsck_errors`] of the repository that has `registers`.
pub(crate) fn allows_fsck_errors(registers: &refquorum_replication::Registers) -> bool {
    let root = Root::decode_register(registers.get_value(ROOT_NAME.as_str()));
    root.iter().filter_map(Root::get_record).any(|record| record.settings.allow_fsck_errors)
}

impl Repositories {
    pub(crate) fn build_elsewhere_error(&self, group: GroupId) -> Error {
        Error::Elsewhere(self.context.list_proxy_targets(group))
    }

    /// Opens the local replica of a repository for a request that has passed `hop_count` other nodes.
    /// Only a read through it proves that the repository exists: see [`Repository::confirm_root`].
    pub async fn open_repository(
        self: &Arc<Self>,
        name: &RepositoryName,
        hop_count: u8,
    ) -> Result<Repository> {
        let recovery_epoch = self.context.membership.get_recovery_epoch();
        let mut known_entry =
            self.names.0.get(name).and_then(|(epoch, entry)| (epoch == recovery_epoch).then_some(entry));
        if known_entry.is_none() {
            known_entry = self.read_stored_entry(name)?.map(Arc::new);
            known_entry
                .iter()
                .for_each(|entry| self.names.0.insert(name.clone(), (recovery_epoch, entry.clone())));
        }
        if let Some(entry) = known_entry.filter(|_| !self.context.diverged_names.contains_name(name)) {
            match self.open_entry(entry, hop_count).await {
                Ok(repository) if repository.has_valid_root() => return Ok(repository),
                // Only the other replicas could tell that the entry is outdated.
                Ok(_) | Err(Error::Elsewhere(_)) => drop(self.names.0.remove(name)),
                Err(error) => return Err(error),
            }
        }
        let name_group = self.get_catalog_id(name)?.group;
        self.context.check_connectivity(name_group, hop_count)?;
        // Only the called node can select a relay, so in a partial partition it must learn the repository's group.
        let needs_group = hop_count == 0
            && !self.context.peer_connectivity.is_uniform()
            && self.context.reaches_majority(name_group);
        let entry = if needs_group { self.read_entry(name).await? } else { None };
        match entry.map(|entry| entry.repository.group).filter(|group| *group != name_group) {
            Some(group) => self.context.check_connectivity(group, hop_count)?,
            None if hop_count == 0 && self.context.membership.get_voting_group(name_group).is_none() => {
                return Err(self.build_elsewhere_error(name_group));
            }
            None => {}
        }
        let entry = Arc::new(self.resolve_valid_name(name).await?.entry);
        self.names.0.insert(name.clone(), (recovery_epoch, entry.clone()));
        self.open_entry(entry, hop_count).await
    }

    /// Returns the cached entry of `name` if its repository is in another group, whose replicas may not reach the name's.
    pub fn encode_cached_entry(&self, name: &RepositoryName) -> Option<Vec<u8>> {
        let (recovery_epoch, entry) = self.names.0.get(name)?;
        (entry.repository.group != self.get_catalog_id(name).ok()?.group)
            .then(|| encode_value(&(recovery_epoch, &*entry)))
    }

    /// Caches a peer's result of [`Self::encode_cached_entry`], unless this node can read the entry itself. Like any
    /// cached entry, it is used only while the root validates it.
    pub fn cache_peer_entry(&self, bytes: &[u8]) -> Result<()> {
        let (recovery_epoch, entry): (Option<Epoch>, CatalogEntry) = decode_value(bytes)?;
        if recovery_epoch == self.context.membership.get_recovery_epoch()
            && !self.context.reaches_majority(self.get_catalog_id(&entry.name)?.group)
        {
            self.names.0.insert(entry.name.clone(), (recovery_epoch, Arc::new(entry)));
        }
        Ok(())
    }

    /// Returns the entry in this node's index, if it votes for `name`. The entry may be outdated.
    fn read_stored_entry(&self, name: &RepositoryName) -> Result<Option<CatalogEntry>> {
        let catalog_id = self.get_catalog_id(name)?;
        if self.context.membership.get_voting_group(catalog_id.group).is_none() {
            return Ok(None);
        }
        let value = read_stored_value(&self.context.storage, &catalog_id, &ENTRY_NAME)?;
        Ok(value.as_ref().and_then(Value::get_data).map(|bytes| decode_value(bytes)).transpose()?)
    }

    /// Returns the repository to which `name` last led, without the majority that would confirm it.
    pub(super) async fn find_unconfirmed_repository(&self, name: &RepositoryName) -> Option<RepositoryId> {
        let entry = match self.read_stored_entry(name).ok()? {
            None if self.context.reaches_majority(self.get_catalog_id(name).ok()?.group) => {
                self.read_entry(name).await.ok()?
            }
            entry => entry,
        };
        Some(entry?.repository)
    }

    async fn open_entry(self: &Arc<Self>, mut entry: Arc<CatalogEntry>, hop_count: u8) -> Result<Repository> {
        self.context.check_connectivity(entry.repository.group, hop_count)?;
        if self.context.membership.get_voting_seats(&entry.repository).is_none() {
            return Err(self.build_elsewhere_error(entry.repository.group));
        }
        if hop_count == 0 && self.context.storage.has_damaged_objects(&entry.repository) {
            return Err(self.build_elsewhere_error(entry.repository.group));
        }
        let handle = self.replicas.open_replica(&entry.repository).await?;
        let default_branch =
            find_changed_default_branch(handle.get_registers().get_value(ROOT_NAME.as_str()));
        if let Some(default_branch) = default_branch {
            Arc::make_mut(&mut entry).default_branch = default_branch;
        }
        handle.default_branch.get_or_init(|| entry.default_branch.clone());
        Ok(Repository {
            repositories: self.clone(),
            handle,
            entry,
            hop_count,
            root_check: Arc::default(),
            has_full_barrier: false,
        })
    }

    pub async fn find_repository(&self, name: &RepositoryName) -> Result<RepositoryId> {
        Ok(self.resolve_valid_name(name).await?.entry.repository)
    }

    pub async fn create_repository(
        self: &Arc<Self>,
        request: impl Into<CatalogRequest>,
        name: &RepositoryName,
        settings: RepositorySettings,
    ) -> Result<()> {
        self.create_repository_in_state(request, name, settings, None, None).await
    }

    /// The erasures in the repositories that have `origin` name the new one, and its erasures name those.
    pub async fn create_repository_in_state(
        self: &Arc<Self>,
        request: impl Into<CatalogRequest>,
        name: &RepositoryName,
        settings: RepositorySettings,
        initial_transfer_state: Option<TransferState>,
        origin: Option<Serial>,
    ) -> Result<()> {
        if origin.is_some() {
            self.context.require_version(refquorum_types::ClusterVersion::V8, "origin_id")?;
        }
        self.check_transfer_state(initial_transfer_state)?;
        let request @ CatalogRequest { credential, .. } = request.into();
        self.start_receipt_sweep(request, name)?;
        self.context.check_load()?;
        let key = RepositoryKey::Git {
            object_format: settings.object_format,
            serial: self.context.create_generator().random(),
        };
        let entry = CatalogEntry {
            name: name.clone(),
            repository: RepositoryId { group: self.get_catalog_id(name)?.group, key },
            default_branch: settings.default_branch,
            rename_nonce: None,
            predecessor: None,
            undelete_count: 0,
            undelete_nonce: 0,
            rename_count: 0,
            has_only_valid_objects: true,
            initial_transfer_state,
            former_names: None,
            is_fork: false,
            created_at: self.get_creation_time(),
        };
        if let Some(origin) = origin {
            self.record_fork_sources(credential, &entry.repository, origin.repeat(2)).await?;
        }
        let record = RootRecord {
            entry,
            state: RepositoryState::Live,
            settings: MutableSettings::default(),
            receipt: request.build_receipt(name),
            deletion_position: None,
            write_count: 0,
        };
        let recovery_epoch = self.context.membership.get_recovery_epoch();
        let run_attempt = || async {
            let (mut record, mut expected) = (record.clone(), None);
            let result = CatalogResult::from_record(&record);
            let build_receipt_swap =
                |receipt| self.build_receipt_swap(&receipt, None, Some(result.encode_register()));
            let receipt_swap = request.build_receipt(name).map(build_receipt_swap).transpose()?;
            let mut backoff = Backoff::default();
            for _ in 0..MAX_ATTEMPT_COUNT {
                let swap = self.build_entry_swap(name, expected, Some(&record.entry))?;
                if self.replicas.swap_registers(credential, swap, receipt_swap.clone()).await? {
                    self.names.0.insert(name.clone(), (recovery_epoch, Arc::new(record.entry)));
                    return Ok(result);
                }
                backoff.delay_attempt(&self.context).await;
                let free_name = self.prepare_entry_replacement(credential, name).await?;
                if let Some(result) = self.admit_attempt(request, name).await? {
                    return Ok(result);
                }
                (expected, record.entry.predecessor) = (free_name.entry_bytes, free_name.last_deleted);
            }
            Err(build_contention_error(name))
        };
        self.run_operation(request, name, run_attempt).await.map(drop)
    }

    /// Renames atomically: the write of the root invalidates the old entry and validates the new one.
    pub async fn rename_repository(
        self: &Arc<Self>,
        request: impl Into<CatalogRequest>,
        name: &RepositoryName,
        new_name: &RepositoryName,
    ) -> Result<()> {
        let request @ CatalogRequest { credential, .. } = request.into();
        self.start_receipt_sweep(request, name)?;
        let run_attempt = || async {
            let mut backoff = Backoff::default();
            for _ in 0..MAX_ATTEMPT_COUNT {
                backoff.delay_attempt(&self.context).await;
                let source = self.resolve_valid_name(name).await?.entry;
                let free_name = self.prepare_entry_replacement(credential, new_name).await;
                // Both names have existed together only if the source has kept `name` throughout.
                if matches!(free_name, Err(Error::RepositoryExists(_))) {
                    let current = self.resolve_valid_name(name).await?.entry;
                    if current.repository != source.repository || !current.is_equivalent(&source) {
                        continue;
                    }
                }
                let free_name = free_name?;
                // The root is read before the new entry is written, so whoever finds that entry can fail this rename.
                let resolution = self.resolve_valid_name(name).await?;
                if let Some(result) = self.admit_attempt(request, name).await? {
                    return Ok(result);
                }
                // After the rename, only the old entry has the predecessor.
                if resolution.has_outdated_predecessor {
                    let swap = self.swap_entry(
                        credential,
                        name,
                        Some(resolution.entry_bytes),
                        Some(&resolution.entry),
                    );
                    swap.await.map_err(refuse_if_unknown)?;
                    continue;
                }
                let entry = CatalogEntry {
                    name: new_name.clone(),
                    rename_nonce: Some(self.context.environment.generate_random()),
                    predecessor: free_name.last_deleted,
                    rename_count: resolution.entry.rename_count.wrapping_add(1),
                    former_names: (self.context.has_version(refquorum_types::ClusterVersion::V7))
                        .then(|| resolution.entry.build_former_names()),
                    ..resolution.entry.clone()
                };
                let record =
                    RootRecord { entry, receipt: request.build_receipt(name), ..resolution.build_record() };
                let result = CatalogResult::from_record(&record);
                let had_entry = free_name.entry_bytes.is_some();
                let swap = self.swap_entry(credential, new_name, free_name.entry_bytes, Some(&record.entry));
                if !swap.await.map_err(refuse_if_unknown)? {
                    continue;
                }
                // An absent entry is a value that repeats, so another repository may have had `new_name` since the read.
                // Concurrent renames find an entry, and would keep failing each other during this read.
                if !had_entry && let Some(result) = self.admit_attempt_among(request, name, &[]).await? {
                    return Ok(result);
                }
                if self.swap_record(credential, &resolution.root, record).await? {
                    self.names.0.remove(name);
                    if let Err(error) =
                        self.move_receipt(&result.repository, request.build_receipt(name)).await
                    {
                        tracing::debug!(%name, %error, "cannot publish the receipt of a rename, so the old entry stays");
                        return Ok(result);
                    }
                    // Otherwise only the old entry leads to the repositories that were deleted under `name`, or
                    // leads a listing to a repository that keeps being renamed.
                    if resolution.entry.predecessor.is_none() && resolution.entry.rename_nonce.is_none() {
                        self.remove_entry(credential, resolution).await;
                    }
                    return Ok(result);
                }
            }
            Err(build_contention_error(name))
        };
        self.run_operation(request, name, run_attempt).await.map(drop)
    }

    /// Applies `edit_settings` atomically, and returns all settings as they then are. Fails with
    /// [`Error::StaleSettings`] if the repository has another version than `expected_version`.
    pub async fn update_settings(
        self: &Arc<Self>,
        request: impl Into<CatalogRequest>,
        name: &RepositoryName,
        expected_version: Option<&str>,
        edit_settings: impl Fn(&mut MutableSettings),
    ) -> Result<(RepositorySettings, MutableSettings)> {
        let request @ CatalogRequest { credential, .. } = request.into();
        self.start_receipt_sweep(request, name)?;
        let run_attempt = || async {
            for _ in 0..MAX_ATTEMPT_COUNT {
                let resolution = self.resolve_valid_name(name).await?;
                let version = format_settings_version(&resolution.root.repository, &resolution.root.value);
                if expected_version.is_some_and(|expected| expected != version) {
                    return Err(Error::StaleSettings(name.clone()));
                }
                if let Some(result) = self.admit_attempt(request, name).await? {
                    return Ok(result);
                }
                let (root, mut record) = (&resolution.root, resolution.build_record());
                record.receipt = request.build_receipt(name);
                edit_settings(&mut record.settings);
                self.check_transfer_state(record.settings.transfer_state)?;
                let result = CatalogResult::from_record(&record);
                let old_settings = root.value.get_settings(&resolution.entry);
                let is_applied = if !record.settings.has_same_settings(&old_settings) {
                    self.swap_record(credential, root, record).await?
                } else if record.receipt.is_some() || record.settings != old_settings {
                    // A duplicate must not undo a later change. The version of the settings stays.
                    let new = Root::Recorded { record: Box::new(record), nonce: root.value.get_nonce() };
                    self.swap_root(credential, root, new).await?
                } else {
                    true
                };
                if is_applied {
                    return Ok(result);
                }
            }
            Err(build_contention_error(name))
        };
        self.run_operation(request, name, run_attempt).await.map(CatalogResult::into_settings)
    }
}
