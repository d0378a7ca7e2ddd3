//! Reads the digests of consecutive repositories in one scan, without a lookup per repository.

use std::io;

use refquorum_types::{GroupId, LogPosition, RepositoryId};
use xxhash_rust::xxh3::xxh3_128;

use crate::index::keys::{Key, Table, decode_repository};
use crate::queries::{MAX_SKIPPED_KEY_COUNT, create_key_after};
use crate::record::decode_value;
use crate::{KeyValue, Storage};

#[derive(Debug, PartialEq, Eq)]
pub struct RepositorySummary {
    pub repository: RepositoryId,
    /// The state keys that have one of the requested prefixes.
    pub entries: Vec<KeyValue>,
    /// At least as new as `entries`.
    pub digest: Option<u128>,
    /// The XOR of the hashes of the state keys that have `hashed_prefix`, or 0 without one.
    pub key_hash: u128,
}

impl Storage {
    /// Describes the repositories that [`Self::list_repositories`] lists. `key_prefixes` are sorted, and
    /// disjoint from each other and from `hashed_prefix`.
    pub fn summarize_repositories(
        &self,
        group: GroupId,
        start_after: Option<&RepositoryId>,
        limit: usize,
        key_prefixes: &[&[u8]],
        hashed_prefix: Option<&[u8]>,
    ) -> io::Result<Vec<RepositorySummary>> {
        let scan_group = |start_after: Option<&RepositoryId>| {
            let (prefix, start_after) =
                (Key::new(Table::State).add_group(group), start_after.map(create_key_after));
            self.engine.index.scan_prefix(&prefix, start_after.as_deref())
        };
        let (mut summaries, mut items) = (Vec::new(), scan_group(start_after));
        let mut item = items.next().transpose()?;
        while let Some((key, _)) = item.as_ref().filter(|_| summaries.len() < limit) {
            let repository = decode_repository(&key[1..])?;
            let (digest_key, state_prefix) = (Key::for_digest(&repository), Key::for_state(&repository, &[]));
            let (mut entries, mut digest, mut key_hash) = (Vec::new(), None, 0);
            for key_count in 0.. {
                let Some((key, value)) = &item else { break };
                if key_count > MAX_SKIPPED_KEY_COUNT {
                    let pages = key_prefixes
                        .iter()
                        .map(|prefix| self.scan_state(&repository, prefix, None, usize::MAX));
                    entries = pages.collect::<io::Result<Vec<_>>>()?.concat();
                    digest = self.get_digest(&repository)?;
                    key_hash =
                        hashed_prefix.map_or(Ok(0), |prefix| self.hash_state_keys(&repository, prefix))?;
                    items = scan_group(Some(&repository));
                    item = items.next().transpose()?;
                    break;
                }
                match key.strip_prefix(&state_prefix[..]) {
                    Some(key) if key_prefixes.iter().any(|prefix| key.starts_with(prefix)) => {
                        entries.push((key.to_vec(), value.to_vec()));
                    }
                    Some(key) if hashed_prefix.is_some_and(|prefix| key.starts_with(prefix)) => {
                        key_hash ^= xxh3_128(key)
                    }
                    Some(_) => {}
                    None if key[..] == digest_key[..] => {
                        digest = Some(decode_value::<(LogPosition, u128)>(value)?.1)
                    }
                    None => break,
                }
                item = items.next().transpose()?;
            }
            summaries.push(RepositorySummary { repository, entries, digest, key_hash });
        }
        Ok(summaries)
    }

    fn hash_state_keys(&self, repository: &RepositoryId, key_prefix: &[u8]) -> io::Result<u128> {
        let namespace_length = Key::for_state(repository, &[]).len();
        let mut items = self.engine.index.scan_prefix(&Key::for_state(repository, key_prefix), None);
        items.try_fold(0, |key_hash, item| Ok(key_hash ^ xxh3_128(&item?.0[namespace_length..])))
    }
}
