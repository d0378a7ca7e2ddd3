//! Reads the digests of consecutive repositories in one scan, without a lookup per repository, and the hashes of
//! their ranges.

use std::collections::BTreeMap;
use std::io;

use refquorum_types::{GroupId, LogPosition, RepositoryId};

use crate::index::IndexWriter;
use crate::index::keys::{Key, Table, decode_repository};
use crate::index::range_hashes::{RepositoryRange, hash_digest, hash_entry};
use crate::queries::{MAX_SKIPPED_KEY_COUNT, create_key_after};
use crate::record::{decode_value, encode_value};
use crate::{KeyValue, Storage};

const PAGE_LENGTH: usize = 4096;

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
        self.summarize_prefix(&Key::new(Table::State).add_group(group), start_after, limit, key_prefixes)
    }

    /// Like [`Self::summarize_repositories`] with the summarized prefixes, for only the sorted `ranges`.
    pub fn summarize_ranges(
        &self,
        group: GroupId,
        ranges: &[RepositoryRange],
        start_after: Option<&RepositoryId>,
        limit: usize,
    ) -> io::Result<Vec<RepositorySummary>> {
        let (mut summaries, key_prefixes) = (Vec::new(), self.engine.options.summarized_key_prefixes);
        let first_range = start_after.map(RepositoryRange::from_repository);
        for range in ranges.iter().filter(|range| Some(**range) >= first_range) {
            let (prefix, limit) = (range.create_state_prefix(group), limit - summaries.len());
            if limit > 0 {
                summaries.extend(self.summarize_prefix(&prefix, start_after, limit, key_prefixes)?);
            }
        }
        Ok(summaries)
    }

    /// Returns a hash of the indexed summaries of each range of `group` that has any, from one snapshot.
    pub fn list_range_hashes(&self, group: GroupId) -> io::Result<BTreeMap<RepositoryRange, u128>> {
        let items = self.engine.index.scan_prefix(&Key::new(Table::RangeHash).add_group(group), None);
        items
            .map(|item| {
                item.and_then(|(key, hash)| Ok((RepositoryRange::from_key(&key), decode_value(&hash)?)))
            })
            .collect()
    }

    /// Computes the hashes of a storage that an older release has written. It must precede the start of the indexer.
    pub(crate) fn initialize_range_hashes(&self) -> io::Result<()> {
        let (index, key_prefixes) = (&self.engine.index, self.engine.options.summarized_key_prefixes);
        let (marker_key, marker) = (Key::new(Table::RangeHash), encode_value(&key_prefixes));
        if index.get_bytes(&marker_key)?.is_some_and(|stored| stored[..] == marker[..]) {
            return Ok(());
        }
        let (mut hashes, mut start_after) = (BTreeMap::<Key, u128>::new(), None);
        loop {
            let page = self.summarize_prefix(
                &Key::new(Table::State),
                start_after.as_ref(),
                PAGE_LENGTH,
                key_prefixes,
            )?;
            for RepositorySummary { repository, entries, digest } in &page {
                let range = RepositoryRange::from_repository(repository);
                let hash = hashes.entry(range.create_hash_key(repository.group)).or_default();
                *hash ^= hash_digest(&Key::for_digest(repository), digest.unwrap_or(0));
                entries
                    .iter()
                    .for_each(|(key, value)| *hash ^= hash_entry(&Key::for_state(repository, key), value));
            }
            let Some(last) = page.into_iter().nth(PAGE_LENGTH - 1) else { break };
            start_after = Some(last.repository);
        }
        let mut writer = IndexWriter::new(index);
        for item in index.scan_prefix(&marker_key, None) {
            writer.delete_key(Key::from_parts(&item?.0, &[]));
        }
        hashes
            .into_iter()
            .filter(|(_, hash)| *hash != 0)
            .for_each(|(key, hash)| writer.put_value(key, &hash));
        writer.put_bytes(marker_key, &marker);
        writer.publish_writes()
    }

    fn summarize_prefix(
        &self,
        prefix: &Key,
        start_after: Option<&RepositoryId>,
        limit: usize,
        key_prefixes: &[&[u8]],
    ) -> io::Result<Vec<RepositorySummary>> {
        let scan_group = |start_after: Option<&RepositoryId>| {
            self.engine.index.scan_prefix(prefix, start_after.map(create_key_after).as_deref())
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
