//! Reads of the index. They see a record once it is indexed, and may block on disk reads.

use std::collections::BTreeMap;
use std::io;
use std::time::SystemTime;

use refquorum_types::{GroupId, LogPosition, RepositoryId, RepositoryKey, RepositoryName};
use serde::{Deserialize, Serialize};

use crate::Storage;
use crate::batch::{from_unix_ms, to_unix_ms};
use crate::index::keys::{Key, Table, decode_number, decode_repository};
use crate::record::decode_value;

/// Keys of one repository that a listing steps over before it seeks to the next repository.
pub(crate) const MAX_SKIPPED_KEY_COUNT: usize = 32;
/// A collection reads no live segment, but its roots include the ref history of the default branch.
const SEGMENT_COST_DIVISOR: u64 = 16;

/// A key and its value.
pub type KeyValue = (Vec<u8>, Vec<u8>);

/// The latest digest change of one repository.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub position: LogPosition,
    pub repository: RepositoryId,
    pub digest: u128,
}

/// A repository that awaits [`Storage::collect_garbage`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DueCollection {
    pub repository: RepositoryId,
    pub due_time: SystemTime,
    /// What the cost of the collection follows, which includes only a fraction of the segments.
    pub usage: ObjectUsage,
}

/// The indexed objects of one repository.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectUsage {
    pub object_count: u64,
    pub stored_bytes: u64,
    /// Bytes stored since the start of the last collection.
    pub added_bytes: u64,
}

impl Storage {
    pub fn get_state(&self, repository: &RepositoryId, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.engine.index.get_bytes(&Key::for_state(repository, key))?.map(|value| value.to_vec()))
    }

    /// Returns up to `limit` keys that start with `key_prefix`, in order, from one snapshot.
    /// `start_after` and the returned keys include the prefix.
    pub fn scan_state(
        &self,
        repository: &RepositoryId,
        key_prefix: &[u8],
        start_after: Option<&[u8]>,
        limit: usize,
    ) -> io::Result<Vec<KeyValue>> {
        if self.engine.index.get_latest::<()>(&Key::for_repository(Table::Existence, repository))?.is_none() {
            return Ok(Vec::new());
        }
        self.scan_namespace(&Key::for_state(repository, &[]), key_prefix, start_after, limit)
    }

    pub fn get_digest(&self, repository: &RepositoryId) -> io::Result<Option<u128>> {
        let value = self.engine.index.get_bytes(&Key::for_digest(repository))?;
        value.map(|value| decode_value(&value).map(|(_, digest): (LogPosition, _)| digest)).transpose()
    }

    /// Lists, in order, the repositories of `group` that have a state key or a digest.
    pub fn list_repositories(
        &self,
        group: GroupId,
        start_after: Option<&RepositoryId>,
        limit: usize,
    ) -> io::Result<Vec<RepositoryId>> {
        let start_after = start_after.map(create_key_after);
        self.scan_repositories(&Key::new(Table::State).add_group(group), start_after.as_deref(), limit)
    }

    /// Like [`Self::list_repositories`], for all groups.
    pub fn list_all_repositories(
        &self,
        start_after: Option<&RepositoryId>,
        limit: usize,
    ) -> io::Result<Vec<RepositoryId>> {
        self.scan_repositories(&Key::new(Table::State), start_after.map(create_key_after).as_deref(), limit)
    }

    /// Lists, in order, the names of the catalog entries of `group` that start with `name_prefix`.
    pub fn list_catalog_names(
        &self,
        group: GroupId,
        name_prefix: &str,
        start_after: Option<&str>,
        limit: usize,
    ) -> io::Result<Vec<RepositoryName>> {
        let create_key = |name| Key::new(Table::State).add_group(group).add_catalog_prefix(name);
        // A stored name ends with 0, so 1 sorts after all of its keys and before every longer name.
        let start_after = start_after.map(|name| create_key(name).add_bytes(&[1]));
        let repositories = self.scan_repositories(&create_key(name_prefix), start_after.as_deref(), limit)?;
        let get_name = |repository: RepositoryId| match repository.key {
            RepositoryKey::CatalogEntry(name) => Some(name),
            RepositoryKey::System | RepositoryKey::Git { .. } => None,
        };
        Ok(repositories.into_iter().filter_map(get_name).collect())
    }

    /// Lists, by position, each repository whose latest indexed digest change is later than `after`.
    pub fn list_changes(&self, after: LogPosition, limit: usize) -> io::Result<Vec<Change>> {
        let start_after = Key::new(Table::Change).add_number(after.0);
        let items = self.engine.index.scan_prefix(&Key::new(Table::Change), Some(&start_after)).take(limit);
        items
            .map(|item| {
                let (key, value) = item?;
                let (repository, digest) = decode_value(&value)?;
                Ok(Change { position: LogPosition(decode_number(&key[1..])?), repository, digest })
            })
            .collect()
    }

    pub fn get_metadata(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self
            .engine
            .index
            .get_bytes(&Key::new(Table::Metadata).add_bytes(key))?
            .map(|value| value.to_vec()))
    }

    pub fn scan_metadata(&self, key_prefix: &[u8]) -> io::Result<Vec<KeyValue>> {
        self.scan_metadata_page(key_prefix, None, usize::MAX)
    }

    /// Like [`Self::scan_state`], for the node's metadata.
    pub fn scan_metadata_page(
        &self,
        key_prefix: &[u8],
        start_after: Option<&[u8]>,
        limit: usize,
    ) -> io::Result<Vec<KeyValue>> {
        self.scan_namespace(&Key::new(Table::Metadata), key_prefix, start_after, limit)
    }

    /// Lists the scheduled collections that are due at `now`, earliest first.
    pub fn list_due_collections(
        &self,
        now: SystemTime,
        start_after: Option<&DueCollection>,
        limit: usize,
    ) -> io::Result<Vec<DueCollection>> {
        let mut collections = Vec::new();
        let start_after =
            start_after.map(|last| Key::for_due_collection(to_unix_ms(last.due_time), &last.repository));
        for item in
            self.engine.index.scan_prefix(&Key::new(Table::DueQueue), start_after.as_deref()).take(limit)
        {
            let (key, _) = item?;
            let due_ms = decode_number(&key[1..])?;
            if due_ms > to_unix_ms(now) {
                break;
            }
            let repository = decode_repository(&key[1 + size_of::<u64>()..])?;
            let usage = self.engine.index.get_object_usage(&repository)?.add_tiers(SEGMENT_COST_DIVISOR);
            collections.push(DueCollection { repository, due_time: from_unix_ms(due_ms), usage });
        }
        Ok(collections)
    }

    /// Lists up to `limit` repositories whose collections are due at `min_due_time` or later.
    pub fn list_collections_from(
        &self,
        min_due_time: SystemTime,
        limit: usize,
    ) -> io::Result<Vec<RepositoryId>> {
        let start_after = Key::new(Table::DueQueue).add_number(to_unix_ms(min_due_time));
        let prefix = Key::new(Table::DueQueue);
        let items = self.engine.index.scan_prefix(&prefix, Some(&start_after[..])).take(limit);
        items.map(|item| decode_repository(&item?.0[start_after.len()..])).collect()
    }

    pub fn get_object_usage(&self, repository: &RepositoryId) -> io::Result<ObjectUsage> {
        Ok(self.engine.index.get_object_usage(repository)?.add_tiers(1))
    }

    /// Returns the stored bytes of the objects of each group. Blocks for a scan of one row per repository.
    pub fn compute_group_sizes(&self) -> io::Result<BTreeMap<GroupId, u64>> {
        let mut sizes = BTreeMap::new();
        for item in self.engine.index.scan_prefix(&Key::new(Table::Usage), None) {
            let repository = decode_repository(&item?.0[1..])?;
            *sizes.entry(repository.group).or_default() += self.get_object_usage(&repository)?.stored_bytes;
        }
        Ok(sizes)
    }

    fn scan_namespace(
        &self,
        namespace: &[u8],
        key_prefix: &[u8],
        start_after: Option<&[u8]>,
        limit: usize,
    ) -> io::Result<Vec<KeyValue>> {
        let start_after = start_after.map(|key| [namespace, key].concat());
        let items = self.engine.index.scan_prefix(&[namespace, key_prefix].concat(), start_after.as_deref());
        items
            .take(limit)
            .map(|item| item.map(|(key, value)| (key[namespace.len()..].to_vec(), value.to_vec())))
            .collect()
    }

    /// Lists the distinct repositories under `prefix` in a table whose keys start with a repository.
    pub(crate) fn scan_repositories(
        &self,
        prefix: &[u8],
        start_after: Option<&[u8]>,
        limit: usize,
    ) -> io::Result<Vec<RepositoryId>> {
        let mut repositories = Vec::new();
        let mut items = self.engine.index.scan_prefix(prefix, start_after);
        let mut skipped_count = 0;
        while repositories.len() < limit
            && let Some(item) = items.next()
        {
            let repository = decode_repository(&item?.0[1..])?;
            if repositories.last() != Some(&repository) {
                repositories.push(repository);
                skipped_count = 0;
            } else if skipped_count < MAX_SKIPPED_KEY_COUNT {
                skipped_count += 1;
            } else {
                items = self.engine.index.scan_prefix(prefix, Some(&create_key_after(&repository)));
            }
        }
        Ok(repositories)
    }
}

/// Returns a key between the state keys of `repository` and those of the next repository.
/// No other table that is listed has several keys per repository.
pub(crate) fn create_key_after(repository: &RepositoryId) -> Key {
    Key::for_repository(Table::State, repository).add_bytes(&[u8::MAX])
}
