//! Records the renamed repositories that were purged under a name. An excluded node can later save a bundle of one under
//! an earlier name, which a repeated purge must report.

use bytes::Bytes;
use refquorum_types::{ClusterVersion, RefName, RepositoryId, RepositoryName};

use super::{MAX_ATTEMPT_COUNT, build_contention_error};
use crate::collector::bundle_files::{RepositoryHash, hash_repository};
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::{Credential, Repositories, Result};

/// A register beside the catalog entry: a sequence of [`RepositoryHash`], newest first. Needs cluster version 7.
const PURGED_IDS_NAME: &str = "purged-ids";
const MAX_HASH_COUNT: usize = 1024;

fn decode_hashes(data: Option<&Bytes>) -> Vec<RepositoryHash> {
    data.map_or_else(Vec::new, |data| data.as_chunks().0.to_vec())
}

impl Repositories {
    fn build_purged_ids_read(&self, name: &RepositoryName) -> Result<ReadRegister> {
        Ok(ReadRegister {
            repository: self.get_catalog_id(name)?,
            name: RefName::from_trusted(PURGED_IDS_NAME),
        })
    }

    pub(super) async fn read_purged_ids(&self, name: &RepositoryName) -> Result<Vec<RepositoryHash>> {
        Ok(decode_hashes(self.replicas.read_register(self.build_purged_ids_read(name)?).await?.as_ref()))
    }

    pub(super) async fn record_purged_ids(
        &self,
        credential: Credential,
        name: &RepositoryName,
        purged: &[RepositoryId],
    ) -> Result<()> {
        let mut repositories = Vec::new();
        for repository in purged {
            let root = self.read_root(repository).await?;
            if root.value.get_record().is_some_and(|record| record.entry.rename_nonce.is_some()) {
                repositories.push(root.repository);
            }
        }
        if repositories.is_empty() || !self.context.has_version(ClusterVersion::V7) {
            return Ok(());
        }
        for _ in 0..MAX_ATTEMPT_COUNT {
            let read = self.build_purged_ids_read(name)?;
            let expected = self.replicas.read_register(read.clone()).await?;
            let hashes = repositories.iter().map(hash_repository).chain(decode_hashes(expected.as_ref()));
            let new = Some(hashes.take(MAX_HASH_COUNT).flatten().collect());
            let ReadRegister { repository, name } = read;
            let swap = SwapRegister { repository, name, expected, new, removes_descendants: false };
            if self.replicas.swap_register(credential, swap).await? {
                return Ok(());
            }
        }
        Err(build_contention_error(name))
    }
}
