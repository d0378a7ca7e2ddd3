//! One hash per range of repositories, which the index keeps current with each change of their summaries.
//!
//! It is the XOR of a hash of each digest and of each state key with one of the summarized prefixes. Two nodes thus find
//! the ranges in which they differ without a scan.

use std::io;

use refquorum_types::{GroupId, LogPosition, RepositoryId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::keys::{Key, Table, decode_repository};
use crate::record::decode_value;

/// The table and the group.
const GROUP_PREFIX_LENGTH: usize = 1 + size_of::<u32>();

/// The repositories of a group that have the same kind and the same first byte of their name or serial.
/// Ranges have the order of their repositories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RepositoryRange([u8; 2]);

impl RepositoryRange {
    pub fn from_repository(repository: &RepositoryId) -> Self {
        Self::from_key(&Key::for_digest(repository))
    }

    /// `key` is that of a digest or of a range.
    pub(crate) fn from_key(key: &[u8]) -> Self {
        Self([key[GROUP_PREFIX_LENGTH], key[GROUP_PREFIX_LENGTH + 1]])
    }

    pub(crate) fn create_hash_key(self, group: GroupId) -> Key {
        Key::new(Table::RangeHash).add_group(group).add_bytes(&self.0)
    }

    pub(crate) fn create_state_prefix(self, group: GroupId) -> Key {
        let is_system = self == Self::from_repository(&RepositoryId::SYSTEM);
        Key::new(Table::State).add_group(group).add_bytes(&self.0[..if is_system { 1 } else { 2 }])
    }
}

/// A key that the hash of a range covers.
pub(super) struct SummarizedKey {
    pub hash_key: Key,
    is_digest: bool,
}

impl SummarizedKey {
    pub fn from_key(key: &[u8], summarized_prefixes: &[&[u8]]) -> io::Result<Option<Self>> {
        if key[0] != Table::State as u8 {
            return Ok(None);
        }
        let repository = decode_repository(&key[1..])?;
        let digest_key = Key::for_digest(&repository);
        let (is_digest, state_key) = (*key == *digest_key, &key[digest_key.len()..]);
        Ok((is_digest || summarized_prefixes.iter().any(|prefix| state_key.starts_with(prefix))).then(|| {
            Self {
                hash_key: RepositoryRange::from_key(&digest_key).create_hash_key(repository.group),
                is_digest,
            }
        }))
    }

    pub fn hash_value(&self, key: &[u8], value: Option<&[u8]>) -> io::Result<u128> {
        Ok(match value {
            None => 0,
            Some(value) if self.is_digest => hash_digest(key, decode_value::<(LogPosition, u128)>(value)?.1),
            Some(value) => hash_entry(key, value),
        })
    }
}

/// A digest of zero is that of a repository without registers.
pub fn hash_digest(key: &[u8], digest: u128) -> u128 {
    if digest == 0 { 0 } else { hash_entry(key, &digest.to_le_bytes()) }
}

pub fn hash_entry(key: &[u8], value: &[u8]) -> u128 {
    let mut hasher = Xxh3::new();
    [&key.len().to_le_bytes()[..], key, value].into_iter().for_each(|bytes| hasher.update(bytes));
    hasher.digest128()
}
