//! The values of the catalog's two kinds of registers.

use std::io;
use std::sync::LazyLock;
use std::time::SystemTime;

use bytes::Bytes;
use refquorum_replication::Value;
use refquorum_storage::Storage;
use refquorum_types::{Epoch, RefName, RepositoryId, RepositoryKey, RepositoryName, TransferState};
use serde::{Deserialize, Serialize};

use super::protected_refs::ProtectedRefs;
use super::records::read_stored_value;
use crate::RequestDigest;
use crate::encoding::decode_value;

pub(crate) static ROOT_NAME: LazyLock<RefName> = LazyLock::new(|| RefName::from_trusted("refs"));
pub(crate) static ENTRY_NAME: LazyLock<RefName> = LazyLock::new(|| RefName::from_trusted("entry"));
/// A register that only grows: the serials of the direct and indirect sources of a fork, oldest first, or the origin
/// of a restored repository. It is outside the directory of the root, so that it outlasts an expiry. Needs cluster version 7.
pub(crate) static FORK_SOURCES_NAME: LazyLock<RefName> =
    LazyLock::new(|| RefName::from_trusted("fork-sources"));

/// The settings that can change after the creation of a repository. They are part of its root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MutableSettings {
    /// The limit of the repository's `stored_bytes`.
    pub max_stored_size: Option<u64>,
    /// Overrides the default branch of the creation, which is in the catalog entry.
    #[serde(with = "refquorum_types::added_field")]
    pub default_branch: Option<RefName>,
    #[serde(with = "refquorum_types::added_field")]
    pub transfer_state: Option<TransferState>,
    /// Lets an import store objects that fail Git's fsck. It is never cleared, because pushes rely on it to tell
    /// whether stored objects are valid. Needs cluster version 7.
    #[serde(with = "refquorum_types::added_field")]
    pub allow_fsck_errors: bool,
    /// The refs that only an admin token deletes or rewrites. Needs cluster version 7.
    #[serde(with = "refquorum_types::added_field")]
    pub protected_refs: ProtectedRefs,
    /// Only an admin token updates refs. Needs cluster version 7.
    #[serde(with = "refquorum_types::added_field")]
    pub read_only: bool,
    /// It changes neither the version of the settings nor an export, and causes no event. Needs cluster version 8.
    #[serde(with = "refquorum_types::added_field")]
    pub import_checkpoint: Option<ImportCheckpoint>,
}

impl MutableSettings {
    /// Ignores `import_checkpoint`.
    pub(crate) fn has_same_settings(&self, other: &Self) -> bool {
        Self { import_checkpoint: other.import_checkpoint, ..self.clone() } == *other
    }
}

/// The refs that the last import or restore has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportCheckpoint {
    /// Only the importing client interprets it.
    pub refs_checksum: u128,
    /// A cluster time that precedes every change that `refs_checksum` omits.
    pub time: SystemTime,
    /// How long `time` precedes the write of the checkpoint.
    #[serde(with = "refquorum_types::added_field")]
    pub initial_age_milliseconds: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CatalogEntry {
    pub name: RepositoryName,
    pub repository: RepositoryId,
    pub default_branch: RefName,
    /// Unique to one attempt to rename the repository to `name`. `None` for the name of its creation.
    pub(crate) rename_nonce: Option<u64>,
    /// The repository that was last deleted under `name` before this one got the name.
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) predecessor: Option<RepositoryId>,
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) undelete_count: u64,
    /// Unique to one attempt to undelete the repository or to name a fork, so that no entry is ever written twice.
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) undelete_nonce: u64,
    /// Omits the renames under disk formats 2 and 3.
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) rename_count: u32,
    /// False if version 0.1.0, whose validation had fewer rules, may have created the repository.
    #[serde(with = "refquorum_types::added_field")]
    pub has_only_valid_objects: bool,
    /// Applies until the root has a record, because a creation writes only the entry.
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) initial_transfer_state: Option<TransferState>,
    /// For events. It omits the renames before cluster version 7.
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) former_names: Option<FormerNames>,
    /// A fork is in the group of its source, and exists only once its root has a record. Needs cluster version 7.
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) is_fork: bool,
    /// The cluster time of the creation. `None` if that preceded cluster version 8.
    #[serde(with = "refquorum_types::added_field")]
    pub(crate) created_at: Option<SystemTime>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FormerNames {
    pub first: RepositoryName,
    pub previous: RepositoryName,
}

#[cfg(test)]
refquorum_golden::register_type!("catalog-entry", CatalogEntry);

/// The value of the root register. Except in a fork, it is absent until the first rename, deletion or change of the settings.
/// Each `nonce` makes a value unique, so that a rewrite fails the renames and undeletions in progress.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Root {
    /// Version 0.1.0 renamed the repository.
    Named {
        name: RepositoryName,
        nonce: u64,
    },
    /// Like an absent root.
    Unchanged {
        nonce: u64,
    },
    /// The final value: the repository has no refs and no history.
    Deleted,
    Recorded {
        record: Box<RootRecord>,
        nonce: u64,
    },
}

#[cfg(test)]
refquorum_golden::register_type!("root", Root);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RootRecord {
    /// The entry that is valid, or that was valid until the deletion.
    pub entry: CatalogEntry,
    pub state: RepositoryState,
    pub settings: MutableSettings,
    #[serde(with = "refquorum_types::added_field")]
    pub receipt: Option<PendingReceipt>,
    /// `None` for a live repository, and for a deletion before cluster version 8.
    #[serde(with = "refquorum_types::added_field")]
    pub deletion_position: Option<DeletionPosition>,
    /// A lower bound of the number of writes of the root, including this one. Only `swap_root` raises it, from cluster
    /// version 8 on.
    #[serde(with = "refquorum_types::added_field")]
    pub write_count: u64,
}

/// Orders the deletions under one name, also if a recovery has lost those between them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct DeletionPosition {
    /// That of the latest recovery of the name's group, after which versions repeat.
    pub recovery_epoch: Option<Epoch>,
    /// Each repository that gets the name raises the version of its entry.
    pub entry_version: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RepositoryState {
    Live,
    /// Deleted, but with its refs, history and objects.
    Retained,
    /// Like [`Root::Deleted`], except that some node may not have erased the bytes yet.
    Purged,
}

impl Root {
    pub const ABSENT: Self = Self::Unchanged { nonce: 0 };

    pub fn decode_bytes(bytes: Option<&Bytes>) -> io::Result<Self> {
        bytes.map_or(Ok(Self::ABSENT), |bytes| decode_value(bytes))
    }

    pub fn decode_register(value: Option<&Value>) -> io::Result<Self> {
        Self::decode_bytes(value.and_then(Value::get_data))
    }

    pub fn get_record(&self) -> Option<&RootRecord> {
        match self {
            Self::Recorded { record, .. } => Some(record),
            Self::Named { .. } | Self::Unchanged { .. } | Self::Deleted => None,
        }
    }

    pub fn get_write_count(&self) -> u64 {
        self.get_record().map_or(0, |record| record.write_count)
    }

    pub fn get_name(&self) -> Option<&RepositoryName> {
        match self {
            Self::Named { name, .. } => Some(name),
            _ => self.get_record().map(|record| &record.entry.name),
        }
    }

    pub fn get_retained_record(&self) -> Option<&RootRecord> {
        self.get_record().filter(|record| record.state == RepositoryState::Retained)
    }

    pub fn is_permanently_deleted(&self) -> bool {
        matches!(self, Self::Deleted)
            || self.get_record().is_some_and(|record| record.state == RepositoryState::Purged)
    }

    pub fn get_settings(&self, entry: &CatalogEntry) -> MutableSettings {
        match self.get_record() {
            Some(record) => record.settings.clone(),
            None => MutableSettings { transfer_state: entry.initial_transfer_state, ..Default::default() },
        }
    }

    /// Every change of the settings draws a new random nonce.
    pub fn get_nonce(&self) -> u64 {
        match self {
            Self::Named { nonce, .. } | Self::Unchanged { nonce } | Self::Recorded { nonce, .. } => *nonce,
            Self::Deleted => 0,
        }
    }

    pub fn validates_entry(&self, entry: &CatalogEntry) -> bool {
        match self {
            Self::Unchanged { .. } => {
                entry.rename_nonce.is_none() && entry.undelete_count == 0 && !entry.is_fork
            }
            Self::Named { name, .. } => *name == entry.name && entry.undelete_count == 0,
            Self::Recorded { record, .. } => {
                record.state == RepositoryState::Live && record.entry.is_equivalent(entry)
            }
            Self::Deleted => false,
        }
    }
}

/// Returns whether a register is the root of a repository that has been purged or has expired.
pub(crate) fn is_deletion_marker(name: &RefName, value: Option<&Value>) -> bool {
    *name == *ROOT_NAME && Root::decode_register(value).is_ok_and(|root| root.is_permanently_deleted())
}

/// Returns the default branch in the value of a root, which has one only if it was changed after the creation.
pub(crate) fn find_changed_default_branch(root: Option<&Value>) -> Option<RefName> {
    Root::decode_register(root).ok()?.get_record()?.settings.default_branch.clone()
}

/// The result may be outdated.
pub(crate) fn read_stored_root(storage: &Storage, repository: &RepositoryId) -> io::Result<Root> {
    Root::decode_register(read_stored_value(storage, repository, &ROOT_NAME)?.as_ref())
}

/// Returns the name of a repository by this node's stored state, which may be outdated. It may scan a whole group.
pub(crate) fn find_stored_name(
    storage: &Storage,
    repository: &RepositoryId,
) -> io::Result<Option<RepositoryName>> {
    if let RepositoryKey::CatalogEntry(name) = &repository.key {
        return Ok(Some(name.clone()));
    }
    if let Some(name) = read_stored_root(storage, repository)?.get_name() {
        return Ok(Some(name.clone()));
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

impl CatalogEntry {
    /// Returns the name of the events that were recorded before the root had one.
    pub(crate) fn get_creation_name(&self) -> &RepositoryName {
        self.former_names.as_ref().map_or(&self.name, |names| &names.first)
    }

    /// Returns the `former_names` of the entry after a rename.
    pub(crate) fn build_former_names(&self) -> FormerNames {
        FormerNames { first: self.get_creation_name().clone(), previous: self.name.clone() }
    }

    /// Returns the settings in `root`, if that validates the entry.
    pub fn find_settings(&self, root: Option<&Bytes>) -> Option<MutableSettings> {
        match Root::decode_bytes(root).ok().filter(|root| root.validates_entry(self))? {
            Root::Recorded { record, .. } => Some(record.settings),
            _ => Some(MutableSettings::default()),
        }
    }

    /// Returns whether no rename lies between two entries of one repository.
    pub(crate) fn has_same_naming(&self, other: &Self) -> bool {
        self.rename_nonce == other.rename_nonce && self.name == other.name
    }

    /// Concurrent undeletions write equivalent entries.
    pub(crate) fn is_equivalent(&self, other: &Self) -> bool {
        self.has_same_naming(other) && self.undelete_count == other.undelete_count
    }

    /// Returns the key of the repository, with a serial that each undeletion and rename changes.
    pub(crate) fn get_token_key(&self) -> RepositoryKey {
        let mut key = self.repository.key.clone();
        if let RepositoryKey::Git { serial, .. } = &mut key {
            let masks = self.undelete_count.to_le_bytes().into_iter().chain(self.rename_count.to_le_bytes());
            serial.iter_mut().zip(masks).for_each(|(byte, mask)| *byte ^= mask);
        }
        key
    }

    /// Returns the number of renames and undeletions, each of which ends the repository's tokens.
    pub(crate) fn get_naming_count(&self) -> u32 {
        self.rename_count.saturating_add(self.undelete_count.try_into().unwrap_or(u32::MAX))
    }
}

/// Returns the [`CatalogEntry::get_naming_count`] at which `repository` had `token_key`, or `None` for the key of another
/// repository. Serials are random, so such a key has a result with a probability of 2^-33.
pub(crate) fn decode_naming_count(repository: &RepositoryId, token_key: &RepositoryKey) -> Option<u32> {
    let (RepositoryKey::Git { serial, .. }, RepositoryKey::Git { serial: token_serial, .. }) =
        (&repository.key, token_key)
    else {
        return None;
    };
    let masks: [u8; 12] = std::array::from_fn(|index| serial[index] ^ token_serial[index]);
    let undelete_count = u32::try_from(u64::from_le_bytes(*masks.first_chunk()?)).ok()?;
    undelete_count.checked_add(u32::from_le_bytes(*masks.last_chunk()?))
}

/// Identifies the request that has written a root.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingReceipt {
    /// For a rename, the old name.
    pub name: RepositoryName,
    pub digest: RequestDigest,
}
