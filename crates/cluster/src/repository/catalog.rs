//! Maps names to repositories, and creates, renames and deletes them.
//!
//! Each name has a catalog entry: one register in the group that the name hashes to. Each Git repository
//! has a root register, `refs`, which overlaps all of its refs and holds its current name. **An entry is
//! valid only while the root agrees with it.** Every read and update of refs covers the root, so an
//! outdated entry, cached or stored, never leads to a wrong answer.

use std::io;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use quick_cache::sync::Cache;
use rand::RngExt;
use refquorum_replication::Value;
use refquorum_storage::Storage;
use refquorum_types::{GroupId, ObjectFormat, RefName, RepositoryId, RepositoryKey, RepositoryName};
use serde::{Deserialize, Serialize};

use super::Repositories;
use crate::encoding::{decode_value, encode_value};
use crate::replica_host::read_stored_value;
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::{Error, Repository, Result};

pub(crate) static ROOT_NAME: LazyLock<RefName> = LazyLock::new(|| RefName::from_trusted("refs"));
static ENTRY_NAME: LazyLock<RefName> = LazyLock::new(|| RefName::from_trusted("entry"));
const CACHED_NAME_COUNT: usize = 32_768;
/// Bounds the retries of an operation that races with others on the same name.
const MAX_ATTEMPT_COUNT: usize = 16;

/// The properties of a repository that are fixed at its creation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RepositorySettings {
    /// A full name, such as `refs/heads/main`.
    pub default_branch: RefName,
    pub object_format: ObjectFormat,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CatalogEntry {
    pub name: RepositoryName,
    pub repository: RepositoryId,
    pub default_branch: RefName,
    /// Unique to one attempt to rename the repository to `name`. `None` for the name of its creation.
    rename_nonce: Option<u64>,
}

/// The value of the root register. It is absent until the first rename or the deletion.
#[derive(Serialize, Deserialize)]
enum Root {
    /// `nonce` makes each value unique, so that a rewrite fails the renames in progress.
    Named {
        name: RepositoryName,
        nonce: u64,
    },
    /// Like an absent root, for the same purpose.
    Unchanged {
        nonce: u64,
    },
    Deleted,
}

fn decode_root(root: Option<&Bytes>) -> Option<Root> {
    root.map_or(Some(Root::Unchanged { nonce: 0 }), |bytes| decode_value(bytes).ok())
}

pub(crate) fn is_deletion_marker(name: &RefName, value: Option<&Value>) -> bool {
    *name == *ROOT_NAME && matches!(decode_root(value.and_then(Value::get_data)), Some(Root::Deleted))
}

impl CatalogEntry {
    pub fn is_valid(&self, root: Option<&Bytes>) -> bool {
        match decode_root(root) {
            Some(Root::Unchanged { .. }) => self.rename_nonce.is_none(),
            Some(Root::Named { name, .. }) => name == self.name,
            Some(Root::Deleted) | None => false,
        }
    }
}

/// Returns the name of a repository by this node's stored state, which may be outdated. It may scan a whole group.
pub(crate) fn find_stored_name(
    storage: &Storage,
    repository: &RepositoryId,
) -> io::Result<Option<RepositoryName>> {
    if let RepositoryKey::CatalogEntry(name) = &repository.key {
        return Ok(Some(name.clone()));
    }
    let root = read_stored_value(storage, repository, &ROOT_NAME)?;
    if let Some(Root::Named { name, .. }) = decode_root(root.as_ref().and_then(Value::get_data)) {
        return Ok(Some(name));
    }
    for name in storage.list_catalog_names(repository.group, "", None, usize::MAX)? {
        let catalog_id =
            RepositoryId { group: repository.group, key: RepositoryKey::CatalogEntry(name.clone()) };
        if let Some(Value::Data(bytes)) = read_stored_value(storage, &catalog_id, &ENTRY_NAME)?
            && decode_value::<CatalogEntry>(&bytes)?.repository == *repository
        {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

/// An entry and the root of its repository, read in that order.
struct Resolution {
    entry: CatalogEntry,
    entry_bytes: Bytes,
    root: Option<Bytes>,
}

impl Resolution {
    fn is_valid(&self) -> bool {
        self.entry.is_valid(self.root.as_ref())
    }
}

pub(crate) struct NameCache(Cache<RepositoryName, Arc<CatalogEntry>>);

impl Default for NameCache {
    fn default() -> Self {
        Self(Cache::new(CACHED_NAME_COUNT))
    }
}

fn build_contention_error(name: &RepositoryName) -> Error {
    Error::Overloaded(format!("concurrent requests keep changing the repository {name}"))
}

impl Repositories {
    pub(super) fn get_catalog_id(&self, name: &RepositoryName) -> Result<RepositoryId> {
        let map = self.context.require_map()?;
        Ok(RepositoryId {
            group: map.get_group_for_name(name),
            key: RepositoryKey::CatalogEntry(name.clone()),
        })
    }

    pub(crate) fn build_elsewhere_error(&self, group: GroupId) -> Error {
        Error::Elsewhere(self.context.list_responsive_replicas(group))
    }

    /// Opens the local replica of a repository for a request that has passed `hop_count` other nodes.
    /// Only the result of a read or an update through it proves that the repository exists.
    pub async fn open_repository(
        self: &Arc<Self>,
        name: &RepositoryName,
        hop_count: u8,
    ) -> Result<Repository> {
        let mut known_entry = self.names.0.get(name);
        if known_entry.is_none() {
            let catalog_id = self.get_catalog_id(name)?;
            if self.context.membership.get_voting_group(catalog_id.group).is_some() {
                let value = read_stored_value(&self.context.storage, &catalog_id, &ENTRY_NAME)?;
                let bytes = value.as_ref().and_then(Value::get_data);
                known_entry = bytes.map(|bytes| decode_value(bytes)).transpose()?.map(Arc::new);
                known_entry.iter().for_each(|entry| self.names.0.insert(name.clone(), entry.clone()));
            }
        }
        if let Some(entry) = known_entry {
            match self.open_entry(entry, hop_count).await {
                Ok(repository) if repository.has_valid_root() => return Ok(repository),
                // Only the other replicas could tell that the entry is outdated.
                Ok(_) | Err(Error::Elsewhere(_)) => drop(self.names.0.remove(name)),
                Err(error) => return Err(error),
            }
        }
        let name_group = self.get_catalog_id(name)?.group;
        if hop_count == 0 && self.context.membership.get_voting_group(name_group).is_none() {
            return Err(self.build_elsewhere_error(name_group));
        }
        let entry = Arc::new(self.resolve_valid_name(name).await?.entry);
        self.names.0.insert(name.clone(), entry.clone());
        self.open_entry(entry, hop_count).await
    }

    async fn open_entry(self: &Arc<Self>, entry: Arc<CatalogEntry>, hop_count: u8) -> Result<Repository> {
        if self.context.membership.get_voting_group(entry.repository.group).is_none() {
            return Err(self.build_elsewhere_error(entry.repository.group));
        }
        if hop_count == 0 && self.transfer.repairs.is_damaged(&entry.repository) {
            return Err(self.build_elsewhere_error(entry.repository.group));
        }
        let handle = self.replicas.open_replica(&entry.repository).await?;
        handle.default_branch.get_or_init(|| entry.default_branch.clone());
        Ok(Repository {
            repositories: self.clone(),
            handle,
            entry,
            hop_count,
            proxied_write: None,
            token_id: None,
            has_full_barrier: false,
        })
    }

    async fn resolve_name(self: &Arc<Self>, name: &RepositoryName) -> Result<Option<Resolution>> {
        let request = ReadRegister { repository: self.get_catalog_id(name)?, name: ENTRY_NAME.clone() };
        let Some(entry_bytes) = self.replicas.read_register(request).await? else { return Ok(None) };
        let entry: CatalogEntry = decode_value(&entry_bytes)?;
        let root = self
            .replicas
            .read_register(ReadRegister { repository: entry.repository.clone(), name: ROOT_NAME.clone() })
            .await?;
        Ok(Some(Resolution { entry, entry_bytes, root }))
    }

    async fn resolve_valid_name(self: &Arc<Self>, name: &RepositoryName) -> Result<Resolution> {
        self.resolve_name(name)
            .await?
            .filter(Resolution::is_valid)
            .ok_or_else(|| Error::RepositoryNotFound(name.clone()))
    }

    pub async fn find_repository_group(self: &Arc<Self>, name: &RepositoryName) -> Result<GroupId> {
        Ok(self.resolve_valid_name(name).await?.entry.repository.group)
    }

    pub(crate) async fn has_repository(self: &Arc<Self>, name: &RepositoryName) -> Result<bool> {
        Ok(self.resolve_name(name).await?.is_some_and(|resolution| resolution.is_valid()))
    }

    async fn swap_entry(
        self: &Arc<Self>,
        name: &RepositoryName,
        expected: Option<Bytes>,
        new: Option<&CatalogEntry>,
    ) -> Result<bool> {
        let (repository, new) = (self.get_catalog_id(name)?, new.map(|entry| encode_value(entry).into()));
        self.replicas
            .swap_register(SwapRegister {
                repository,
                name: ENTRY_NAME.clone(),
                expected,
                new,
                removes_descendants: false,
            })
            .await
    }

    async fn swap_root(self: &Arc<Self>, resolution: &Resolution, new: Root) -> Result<bool> {
        let request = SwapRegister {
            repository: resolution.entry.repository.clone(),
            name: ROOT_NAME.clone(),
            expected: resolution.root.clone(),
            removes_descendants: matches!(new, Root::Deleted),
            new: Some(encode_value(&new).into()),
        };
        self.replicas.swap_register(request).await
    }

    /// Returns the entry that a new owner of `name` replaces. An invalid entry may belong to a rename in
    /// progress, so the root of its repository is rewritten first, which makes that rename fail.
    async fn prepare_entry_replacement(self: &Arc<Self>, name: &RepositoryName) -> Result<Option<Bytes>> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let Some(resolution) = self.resolve_name(name).await? else { return Ok(None) };
            let nonce = self.context.environment.generate_random();
            let new_root = match decode_root(resolution.root.as_ref()) {
                _ if resolution.is_valid() => return Err(Error::RepositoryExists(name.clone())),
                Some(Root::Deleted) | None => return Ok(Some(resolution.entry_bytes)),
                Some(Root::Unchanged { .. }) => Root::Unchanged { nonce },
                Some(Root::Named { name, .. }) => Root::Named { name, nonce },
            };
            if self.swap_root(&resolution, new_root).await.map_err(refuse_if_unknown)? {
                return Ok(Some(resolution.entry_bytes));
            }
        }
        Err(build_contention_error(name))
    }

    pub async fn create_repository(
        self: &Arc<Self>,
        name: &RepositoryName,
        settings: RepositorySettings,
    ) -> Result<()> {
        self.context.check_load()?;
        let key = RepositoryKey::Git {
            object_format: settings.object_format,
            serial: self.context.create_generator().random(),
        };
        let repository = RepositoryId { group: self.get_catalog_id(name)?.group, key };
        let entry = CatalogEntry {
            name: name.clone(),
            repository,
            default_branch: settings.default_branch,
            rename_nonce: None,
        };
        let mut expected = None;
        for _ in 0..MAX_ATTEMPT_COUNT {
            if self.swap_entry(name, expected, Some(&entry)).await? {
                self.names.0.insert(name.clone(), Arc::new(entry));
                return Ok(());
            }
            expected = self.prepare_entry_replacement(name).await?;
        }
        Err(build_contention_error(name))
    }

    /// Deletes the refs at once. Each replica then collects the objects in the background.
    pub async fn delete_repository(self: &Arc<Self>, name: &RepositoryName) -> Result<()> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let resolution = self.resolve_valid_name(name).await?;
            if self.swap_root(&resolution, Root::Deleted).await? {
                self.remove_invalid_entry(resolution).await;
                return Ok(());
            }
        }
        Err(build_contention_error(name))
    }

    /// Renames atomically: the write of the root invalidates the old entry and validates the new one.
    pub async fn rename_repository(
        self: &Arc<Self>,
        name: &RepositoryName,
        new_name: &RepositoryName,
    ) -> Result<()> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            self.resolve_valid_name(name).await?;
            let expected = self.prepare_entry_replacement(new_name).await?;
            // The root is read before the new entry is written, so whoever finds that entry can fail this rename.
            let resolution = self.resolve_valid_name(name).await?;
            let nonce = self.context.environment.generate_random();
            let new_entry = CatalogEntry {
                name: new_name.clone(),
                repository: resolution.entry.repository.clone(),
                default_branch: resolution.entry.default_branch.clone(),
                rename_nonce: Some(nonce),
            };
            if self.swap_entry(new_name, expected, Some(&new_entry)).await.map_err(refuse_if_unknown)?
                && self.swap_root(&resolution, Root::Named { name: new_name.clone(), nonce }).await?
            {
                self.remove_invalid_entry(resolution).await;
                return Ok(());
            }
        }
        Err(build_contention_error(name))
    }

    /// A failure is harmless: the next owner of the name replaces the entry.
    async fn remove_invalid_entry(self: &Arc<Self>, resolution: Resolution) {
        let name = &resolution.entry.name;
        self.names.0.remove(name);
        if let Err(error) = self.swap_entry(name, Some(resolution.entry_bytes), None).await {
            tracing::debug!(%name, %error, "cannot remove an invalid catalog entry");
        }
    }
}

/// For a preparatory write, which has no visible effect whether or not it happened.
fn refuse_if_unknown(error: Error) -> Error {
    match error {
        Error::OutcomeUnknown(_) => Error::from_refused_update(),
        error => error,
    }
}
