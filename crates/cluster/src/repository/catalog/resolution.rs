//! The reads and writes of entries and roots, of which each catalog operation consists.

use bytes::Bytes;
use refquorum_types::encoding::{decode_for_update, decode_value, encode_value};
use refquorum_types::{ClusterVersion, RepositoryId, RepositoryKey, RepositoryName};

use super::{MAX_ATTEMPT_COUNT, build_contention_error, refuse_if_unknown};
use crate::replica_host::register::{ReadRegister, SwapRegister, VersionedRegister};
use crate::tables::registers::catalog::{
    CatalogEntry, ENTRY_NAME, FORK_SOURCES_NAME, ROOT_NAME, RepositoryState, Root, RootRecord,
};
use crate::{Credential, Error, Repositories, Result};

/// The result of a read of a root.
pub(super) struct ObservedRoot {
    pub repository: RepositoryId,
    pub value: Root,
    pub bytes: Option<Bytes>,
}

/// An entry and the root of its repository, read in that order.
pub(super) struct Resolution {
    /// A valid entry has the `predecessor` of its root, which a repair after a recovery may have changed.
    pub entry: CatalogEntry,
    pub entry_bytes: Bytes,
    pub entry_version: u64,
    /// Whether `entry_bytes` has another `predecessor` than `entry`.
    pub has_outdated_predecessor: bool,
    pub root: ObservedRoot,
}

/// What a listing learns from one name.
pub(crate) struct NameObservation {
    pub entry_version: u64,
    /// The live repository to which the entry leads, with the name that it has now.
    pub repository: Option<(RepositoryName, RepositoryId)>,
}

impl Resolution {
    /// Returns the name of the repository if it is live and the entry or the root has that name.
    fn find_current_name(&self) -> Option<&RepositoryName> {
        let record = self.root.value.get_record().filter(|record| record.state == RepositoryState::Live);
        self.is_valid().then_some(&self.entry.name).or(record.map(|record| &record.entry.name))
    }

    pub fn is_valid(&self) -> bool {
        self.root.value.validates_entry(&self.entry)
    }

    /// Returns the record that is equivalent to a valid resolution.
    pub fn build_record(&self) -> RootRecord {
        let settings = self.root.value.get_settings(&self.entry);
        RootRecord {
            entry: self.entry.clone(),
            state: RepositoryState::Live,
            settings,
            receipt: None,
            deletion_position: None,
            write_count: 0,
        }
    }

    /// Returns the repository that was last deleted under the name. It may have expired.
    pub fn get_last_deleted(&self) -> Option<&RepositoryId> {
        let is_deleted = |record: &RootRecord| {
            record.state != RepositoryState::Live && record.entry.has_same_naming(&self.entry)
        };
        match self.root.value.get_record().is_some_and(is_deleted) {
            true => Some(&self.entry.repository),
            false => self.entry.predecessor.as_ref(),
        }
    }
}

/// A name that no repository can get while its entry is `entry_bytes`.
#[derive(Default)]
pub(super) struct FreeName {
    pub entry_bytes: Option<Bytes>,
    pub last_deleted: Option<RepositoryId>,
}

impl Repositories {
    pub(crate) fn get_catalog_id(&self, name: &RepositoryName) -> Result<RepositoryId> {
        let map = self.context.require_map()?;
        Ok(RepositoryId {
            group: map.get_group_for_name(name),
            key: RepositoryKey::CatalogEntry(name.clone()),
        })
    }

    /// Fails if the value is from a recovery that this node has yet to learn of.
    pub(super) async fn read_catalog_register(&self, request: ReadRegister) -> Result<VersionedRegister> {
        let register = self.replicas.read_versioned_register(request).await?;
        if register.recovery_epoch > self.context.membership.get_recovery_epoch() {
            return Err(Error::NoQuorum("the cluster map of this node lacks the latest recovery".into()));
        }
        Ok(register)
    }

    pub(super) async fn read_root(&self, repository: &RepositoryId) -> Result<ObservedRoot> {
        let request = ReadRegister { repository: repository.clone(), name: ROOT_NAME.clone() };
        let bytes = self.read_catalog_register(request).await?.value;
        let value = bytes.as_ref().map_or(Ok(Root::ABSENT), |bytes| decode_for_update(bytes))?;
        Ok(ObservedRoot { repository: repository.clone(), value, bytes })
    }

    /// Reads only the entry, which may be invalid.
    pub(super) async fn read_entry(&self, name: &RepositoryName) -> Result<Option<CatalogEntry>> {
        let request = ReadRegister { repository: self.get_catalog_id(name)?, name: ENTRY_NAME.clone() };
        Ok(self.read_catalog_register(request).await?.value.map(|bytes| decode_value(&bytes)).transpose()?)
    }

    pub(super) async fn resolve_name(&self, name: &RepositoryName) -> Result<Option<Resolution>> {
        Ok(self.resolve_versioned_name(name).await?.0)
    }

    /// Also returns the version of the entry's register.
    async fn resolve_versioned_name(&self, name: &RepositoryName) -> Result<(Option<Resolution>, u64)> {
        let request = ReadRegister { repository: self.get_catalog_id(name)?, name: ENTRY_NAME.clone() };
        let VersionedRegister { value: entry_bytes, version, .. } =
            self.read_catalog_register(request).await?;
        let Some(entry_bytes) = entry_bytes else { return Ok((None, version)) };
        let mut entry: CatalogEntry = decode_for_update(&entry_bytes)?;
        let (root, mut has_outdated_predecessor) = (self.read_root(&entry.repository).await?, false);
        if let Some(record) = root.value.get_record().filter(|_| root.value.validates_entry(&entry)) {
            has_outdated_predecessor = entry.predecessor != record.entry.predecessor;
            entry.predecessor = record.entry.predecessor.clone();
        }
        Ok((
            Some(Resolution { entry, entry_bytes, entry_version: version, has_outdated_predecessor, root }),
            version,
        ))
    }

    pub(crate) async fn observe_name(&self, name: &RepositoryName) -> Result<NameObservation> {
        let (resolution, entry_version) = self.resolve_versioned_name(name).await?;
        let repository = resolution.and_then(|resolution| {
            Some((resolution.find_current_name()?.clone(), resolution.entry.repository))
        });
        Ok(NameObservation { entry_version, repository })
    }

    pub(super) async fn resolve_valid_name(&self, name: &RepositoryName) -> Result<Resolution> {
        self.resolve_name(name)
            .await?
            .filter(Resolution::is_valid)
            .ok_or_else(|| Error::RepositoryNotFound(name.clone()))
    }

    /// Returns whether neither register has changed since `resolution` was read. Their values never repeat.
    pub(super) async fn is_resolution_current(&self, resolution: &Resolution) -> Result<bool> {
        Ok(self.resolve_name(&resolution.entry.name).await?.is_some_and(|current| {
            current.entry_bytes == resolution.entry_bytes && current.root.bytes == resolution.root.bytes
        }))
    }

    pub(super) async fn swap_entry(
        &self,
        credential: Credential,
        name: &RepositoryName,
        expected: Option<Bytes>,
        new: Option<&CatalogEntry>,
    ) -> Result<bool> {
        self.replicas.swap_register(credential, self.build_entry_swap(name, expected, new)?).await
    }

    pub(super) fn build_entry_swap(
        &self,
        name: &RepositoryName,
        expected: Option<Bytes>,
        new: Option<&CatalogEntry>,
    ) -> Result<SwapRegister> {
        Ok(SwapRegister {
            repository: self.get_catalog_id(name)?,
            name: ENTRY_NAME.clone(),
            expected,
            new: new.map(|entry| encode_value(entry).into()),
            removes_descendants: false,
        })
    }

    pub(super) async fn swap_root(
        &self,
        credential: Credential,
        old: &ObservedRoot,
        mut new: Root,
    ) -> Result<bool> {
        if let Root::Recorded { record, .. } = &mut new
            && self.context.has_version(ClusterVersion::V8)
        {
            record.write_count = old.value.get_write_count() + 1;
        }
        let sources_swap = self.build_sources_swap(old, &new).await?;
        self.publish_receipt(&old.value).await?;
        let request = SwapRegister {
            repository: old.repository.clone(),
            name: ROOT_NAME.clone(),
            expected: old.bytes.clone(),
            removes_descendants: new.is_permanently_deleted(),
            new: Some(encode_value(&new).into()),
        };
        self.replicas.swap_registers(credential, request, sources_swap).await
    }

    /// The write that records the checkpoint of a restore includes the origins. No replica then has the finished
    /// repository without them, so no recovery separates the two.
    async fn build_sources_swap(&self, old: &ObservedRoot, new: &Root) -> Result<Option<SwapRegister>> {
        let get_checkpoint =
            |root: &Root| root.get_record().and_then(|record| record.settings.import_checkpoint);
        if get_checkpoint(new).is_none() || get_checkpoint(new) == get_checkpoint(&old.value) {
            return Ok(None);
        }
        Ok(self.read_fork_sources(&old.repository).await?.map(|sources| SwapRegister {
            repository: old.repository.clone(),
            name: FORK_SOURCES_NAME.clone(),
            expected: Some(sources.clone()),
            new: Some(sources),
            removes_descendants: false,
        }))
    }

    pub(super) async fn swap_record(
        &self,
        credential: Credential,
        old: &ObservedRoot,
        record: RootRecord,
    ) -> Result<bool> {
        self.swap_root(
            credential,
            old,
            Root::Recorded { record: Box::new(record), nonce: self.context.environment.generate_random() },
        )
        .await
    }

    /// Writes the entry of `record`, and then the root that validates it.
    pub(super) async fn assign_name(
        &self,
        credential: Credential,
        old_entry_bytes: Option<Bytes>,
        old_root: &ObservedRoot,
        record: RootRecord,
    ) -> Result<bool> {
        let entry = &record.entry;
        Ok(self
            .swap_entry(credential, &entry.name, old_entry_bytes, Some(entry))
            .await
            .map_err(refuse_if_unknown)?
            && self.swap_record(credential, old_root, record).await?)
    }

    /// Ensures that an invalid entry stays invalid, or returns false if its root has changed. The entry may belong
    /// to a rename or an undeletion in progress, which a rewrite of the root makes fail. Afterwards, no receipt
    /// depends on the entry.
    pub(super) async fn fence_entry(&self, credential: Credential, resolution: &Resolution) -> Result<bool> {
        let mut root = resolution.root.value.clone();
        match &mut root {
            Root::Deleted => return Ok(true),
            Root::Recorded { record, .. } if record.entry.is_equivalent(&resolution.entry) => {
                return self.publish_receipt(&resolution.root.value).await.map(|()| true);
            }
            Root::Named { nonce, .. } | Root::Unchanged { nonce } | Root::Recorded { nonce, .. } => {
                *nonce = self.context.environment.generate_random();
            }
        }
        self.swap_root(credential, &resolution.root, root).await.map_err(refuse_if_unknown)
    }

    pub(super) async fn prepare_entry_replacement(
        &self,
        credential: Credential,
        name: &RepositoryName,
    ) -> Result<FreeName> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let Some(resolution) = self.resolve_name(name).await? else { return Ok(FreeName::default()) };
            if resolution.is_valid() {
                return Err(Error::RepositoryExists(name.clone()));
            }
            if self.fence_entry(credential, &resolution).await? {
                let last_deleted = resolution.get_last_deleted().cloned();
                return Ok(FreeName { entry_bytes: Some(resolution.entry_bytes), last_deleted });
            }
        }
        Err(build_contention_error(name))
    }

    /// Removes an entry that cannot become valid. A failure is harmless: the next owner of the name replaces it.
    pub(super) async fn remove_entry(&self, credential: Credential, resolution: Resolution) {
        let name = &resolution.entry.name;
        if let Err(error) = self.swap_entry(credential, name, Some(resolution.entry_bytes), None).await {
            tracing::debug!(%name, %error, "cannot remove an invalid catalog entry");
        }
    }

    /// Removes the entry of `name` if it leads to no repository, live or deleted.
    pub(super) async fn remove_unused_entry(
        &self,
        credential: Credential,
        name: &RepositoryName,
    ) -> Result<()> {
        let resolution = self.resolve_name(name).await?.filter(|resolution| !resolution.is_valid());
        if let Some(resolution) = resolution
            && self.read_deleted(name, resolution.get_last_deleted()).await?.is_none()
            && self.fence_entry(credential, &resolution).await?
        {
            self.remove_entry(credential, resolution).await;
        }
        Ok(())
    }

    /// Reads the root of `repository`, and returns it with its record if it is retained or purged under `name`.
    pub(super) async fn read_deleted(
        &self,
        name: &RepositoryName,
        repository: Option<&RepositoryId>,
    ) -> Result<Option<(ObservedRoot, RootRecord)>> {
        let Some(repository) = repository else { return Ok(None) };
        let root = self.read_root(repository).await?;
        let is_deleted =
            |record: &&RootRecord| record.state != RepositoryState::Live && record.entry.name == *name;
        Ok(root.value.get_record().filter(is_deleted).cloned().map(|record| (root, record)))
    }
}
