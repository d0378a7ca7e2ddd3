//! Reads the digests of consecutive repositories in one scan, without a lookup per repository.

use std::io;

use refquorum_types::{GroupId, LogPosition, RepositoryId};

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
}

impl Storage {
    /// Describes the repositories that [`Self::list_repositories`] lists. `key_prefixes` are sorted and disjoint.
    pub fn summarize_repositories(
        &self,
        group: GroupId,
        start_after: Option<&RepositoryId>,
        limit: usize,
        key_prefixes: &[&[u8]],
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
            let (mut entries, mut digest) = (Vec::new(), None);
            for key_count in 0.. {
                let Some((key, value)) = &item else { break };
                if key_count > MAX_SKIPPED_KEY_COUNT {
                    let pages = key_prefixes
                        .iter()
                        .map(|prefix| self.scan_state(&repository, prefix, None, usize::MAX));
                    entries = pages.collect::<io::Result<Vec<_>>>()?.concat();
                    digest = self.get_digest(&repository)?;
                    items = scan_group(Some(&repository));
                    item = items.next().transpose()?;
                    break;
                }
                match key.strip_prefix(&state_prefix[..]) {
                    Some(key) if key_prefixes.iter().any(|prefix| key.starts_with(prefix)) => {
                        entries.push((key.to_vec(), value.to_vec()));
                    }
                    Some(_) => {}
                    None if key[..] == digest_key[..] => {
                        digest = Some(decode_value::<(LogPosition, u128)>(value)?.1)
                    }
                    None => break,
                }
                item = items.next().transpose()?;
            }
            summaries.push(RepositorySummary { repository, entries, digest });
        }
        Ok(summaries)
    }
}
