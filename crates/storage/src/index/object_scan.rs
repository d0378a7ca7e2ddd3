//! Scans the object keys of a repository in no particular order, which avoids sorting those in memtables.

use std::io;

use super::Index;
use super::memtable::hash_key;
use crate::pacing::Pacer;

impl Index {
    /// Passes each object key with `prefix`, which is that of one repository, and its value to `visit_item`
    /// at most once. It may miss keys that are written after its start, including those of moved entries.
    pub fn visit_objects(
        &self,
        prefix: &[u8],
        page_length: usize,
        pacer: &Pacer,
        mut visit_item: impl FnMut(&[u8], &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let memtables: Vec<_> = self.get_view().iterate_memtables().cloned().collect();
        // The first of the memtables that has a key decides it.
        let mut visit_unless_newer = |newer_count: usize, key: &[u8], value: &[u8]| {
            let hash = hash_key(key);
            let is_newer = memtables[..newer_count].iter().any(|newer| newer.find_value(key, hash).is_some());
            if is_newer { Ok(()) } else { visit_item(key, value) }
        };
        for (index, memtable) in memtables.iter().enumerate() {
            memtable.visit_objects(prefix, |key, value| visit_unless_newer(index, key, value))?;
        }
        self.visit_sorted_pages(prefix, page_length, pacer, |page| {
            page.iter().try_for_each(|(key, value)| visit_unless_newer(memtables.len(), key, value))
        })
    }
}
