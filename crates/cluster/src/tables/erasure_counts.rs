//! The erasures that a replica has completed.

use std::io;

use refquorum_storage::Storage;
use refquorum_types::RepositoryId;

use super::keys::COLLECTED_COUNT_KEY;
use crate::encoding::decode_value;

pub(crate) fn read_stored_count(storage: &Storage, repository: &RepositoryId, key: &[u8]) -> io::Result<u64> {
    storage.get_state(repository, key)?.map_or(Ok(0), |bytes| decode_value(&bytes))
}

/// Returns the erasure count up to which the replica has removed the objects.
pub(crate) fn read_collected_count(storage: &Storage, repository: &RepositoryId) -> io::Result<u64> {
    read_stored_count(storage, repository, COLLECTED_COUNT_KEY)
}
